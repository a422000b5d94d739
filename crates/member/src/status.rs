//! A member's state, for its operator.

use crate::Now;
use crate::clocks::{JUMP_BELIEVED_AFTER, REPORTED_MS};
use crate::committees::Committees;
use crate::host::Host;
use keelway_format::{Prefix, PublicKey};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Something that is wrong with the time. A negative `ahead_ms` means behind.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "fault", rename_all = "snake_case")]
pub enum ClockFault {
    /// This node's clock has jumped, and the node does not believe it yet.
    Jumped { node: PublicKey, ahead_ms: i64 },
    /// A member's clock is not at the time of a committee that this node leads, or this node's is not at its peers'.
    Differs { node: PublicKey, ahead_ms: i64 },
    /// The log time of such a committee is ahead of its members' clocks.
    LogAhead { committee: Prefix, ahead_ms: i64 },
}

impl ClockFault {
    /// One for each node, and one for the first committee whose log time is ahead.
    pub fn all(committees: &Committees, host: &Host, now: Now) -> Vec<Self> {
        let own = host.clocks.jump_ms(now).map(|ahead_ms| Self::Jumped { node: host.out.me, ahead_ms });
        let led = committees.iter().flat_map(|replica| replica.clock_faults(&host.clocks, now));
        // Each operator watches only its own nodes.
        let outvoted = (host.clocks.outvoted_by_ms(now))
            .filter(|ms| {
                ms.unsigned_abs() > REPORTED_MS && keelway_marks::rule("core.wrong_clocks_report_themselves")
            })
            .map(|ahead_ms| Self::Differs { node: host.out.me, ahead_ms });
        let mut named = std::collections::BTreeSet::new();
        own.into_iter().chain(led).chain(outvoted).filter(|fault| named.insert(fault.node())).collect()
    }

    /// The node whose clock it is.
    pub fn node(&self) -> Option<PublicKey> {
        match *self {
            Self::Jumped { node, .. } | Self::Differs { node, .. } => Some(node),
            Self::LogAhead { .. } => None,
        }
    }

    /// The cause and its cure, for an operator who knows nodes by `name`.
    pub fn explain(&self, name: impl Fn(&PublicKey) -> String) -> String {
        let span =
            |ms: i64| format!("{} s {}", ms.unsigned_abs() / 1000, if ms < 0 { "behind" } else { "ahead" });
        match *self {
            Self::Jumped { node, ahead_ms } => format!(
                "the clock of {} has jumped {}. The node believes a jump after {} minutes or a reboot: \
                 if the clock is wrong, set it right before either",
                name(&node),
                span(ahead_ms),
                JUMP_BELIEVED_AFTER.as_secs() / 60
            ),
            Self::Differs { node, ahead_ms } => format!(
                "the clock of {} is {}, by its peers' time: check NTP on it and on them",
                name(&node),
                span(ahead_ms)
            ),
            Self::LogAhead { committee, ahead_ms } => format!(
                "the time of committee {committee} is {}, by its members' clocks, and cannot go back. If the clocks \
                 are right now, set closing times and expiries that much later",
                span(ahead_ms)
            ),
        }
    }
}

/// Totals since the node started, by cause. Each change is counted on one node.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LeaderChanges {
    /// Won here, for want of a leader.
    pub elections: BTreeMap<String, u64>,
    /// Committees that this node gave to another member on purpose.
    pub handovers: BTreeMap<String, u64>,
}

/// What this node certified as a leader in the last whole second. Anybody may be shown it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Traffic {
    pub writes_per_s: u64,
    pub hottest: Vec<Hot>,
    /// That second and the few before it, oldest first.
    pub seconds: Vec<Second>,
}

/// The entries that were stamped in one second, and that this node certified as a leader.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Second {
    /// Since the Unix epoch.
    pub at: u64,
    pub writes: u64,
    pub hottest: Vec<Hot>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Hot {
    /// A private namespace has only the start of its ID here, and no name.
    pub id: String,
    pub name: Option<String>,
    pub writes_per_s: u32,
    /// From a write's numbering to its certificate.
    pub p99_us: u32,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ReplicaStatus {
    /// The prefix, as it is printed.
    pub committee: String,
    pub generation: u64,
    pub term: u64,
    pub leader: Option<PublicKey>,
    pub leads: bool,
    pub gated: bool,
    /// Whether it is gated on data that is a copy.
    #[serde(default)]
    pub copied: bool,
    /// Whether it is gated on data that has been moved here, and so takes no vouch.
    #[serde(default)]
    pub arrived: bool,
    pub catching_up: bool,
    /// Whether it lacks committed entries, and has no room for them on its disk.
    #[serde(default)]
    pub too_full: bool,
    /// Whether the log says that an operator chose the members in `aim`.
    pub pinned: bool,
    pub members: Vec<PublicKey>,
    /// The former members, while they are being changed.
    pub outgoing: Vec<PublicKey>,
    pub learners: Vec<PublicKey>,
    /// The members that it has, or is on its way to. A leader shows them before they are in the log.
    #[serde(default)]
    pub aim: Vec<PublicKey>,
    /// The members whose answers it lacks for a quorum.
    pub waits_for: Vec<PublicKey>,
    /// What it waits for outside its committee.
    #[serde(default)]
    pub awaits: Option<Awaited>,
    /// While it leads, the last index that it knows each voter to have checked and flushed.
    pub stored: BTreeMap<PublicKey, u64>,
    pub last_index: u64,
    pub commit: u64,
    pub applied: u64,
    /// The namespaces' entries in its log past that. It does not know them to be committed, so no backup holds them.
    #[serde(default)]
    pub unsettled_entries: u64,
    pub log_time_ms: u64,
}

/// Totals since the node started.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Counters {
    /// From this node's own clients.
    pub requests: u64,
    pub invalid_requests: u64,
    pub busy_answers: u64,
    /// Checked apart from the rest, because their senders had sent a bad signature.
    pub quarantined_requests: u64,
    /// Kept at this gateway for a while, so as not to swamp their leader.
    pub writes_held: u64,
    /// Sent to leaders for all the waiting readers of a public namespace at once.
    pub crowd_queries: u64,
    /// Received from a relay, and found good.
    pub relayed_pages: u64,
    pub relays_replaced: u64,
    /// How often this gateway has left a member for a better one.
    pub members_left: u64,
    /// Sent by this gateway a second time, because a member had failed or had dropped them.
    pub requests_resent: u64,
    /// Copies of live pages that this node has sent to gateways as a member.
    pub pages_sent: u64,
    /// Told to prefer another member, because this one lagged or its link was needed for batches.
    pub gateways_sent_away: u64,
    /// Made while leading.
    pub batches: u64,
    /// Numbered while leading.
    pub writes_accepted: u64,
    /// Committed here, leading or not.
    pub entries_applied: u64,
    pub flushes: u64,
    pub terms_led: u64,
    pub batches_rejected: u64,
    pub catch_up_bytes: u64,
}

/// What a committee waits for outside itself, before it starts cold or ends a move.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "for", rename_all = "snake_case")]
pub enum Awaited {
    Roster,
    /// `among` has the first few of those that have not answered.
    Outsiders {
        more: usize,
        among: Vec<PublicKey>,
    },
    /// Too many outsiders have answered from new disks for the rest to be enough. The first few are named.
    Vouching {
        on_new_disks: Vec<PublicKey>,
    },
    /// The nodes of dormant seats have not said what those hold. The first few are named, by their new keys.
    NewKeys {
        among: Vec<PublicKey>,
    },
    Listening,
    Decree,
    Opening,
    Record,
    Keepers {
        among: Vec<PublicKey>,
    },
}

impl Awaited {
    /// Whether the committee saves nothing meanwhile. Otherwise only a move waits.
    pub fn is_cold(&self) -> bool {
        !matches!(self, Self::Opening | Self::Record | Self::Keepers { .. })
    }

    /// The rest of a sentence that begins with the committee's name.
    pub fn explain(&self, name: impl Fn(&PublicKey) -> String) -> String {
        let names = |nodes: &[PublicKey]| Vec::from_iter(nodes.iter().map(&name)).join(", ");
        match self {
            Self::Roster => {
                "has restarted cold, and waits for the roster to show that it has not moved: start the \
                             members of the roster's committee"
                    .into()
            }
            Self::Outsiders { more, among } => format!(
                "holds the roster and has restarted cold, and waits for {more} more of the nodes outside it to say \
                 that it has not moved: start or reconnect those that have not answered, such as {}",
                names(among)
            ),
            Self::Vouching { on_new_disks } => format!(
                "holds the roster and has restarted cold, and too few nodes outside it can say that it has not moved, \
                 since some run on new disks, such as {}: it needs `keelway node vouch` on a majority of its members, \
                 or the stewards' recovery if their disks were restored from copies",
                names(on_new_disks)
            ),
            Self::NewKeys { among } => format!(
                "has restarted cold, and waits for the members that are replacing their keys: start or reconnect {}. \
                 If they answer, the other members' disks are older than theirs, and the stewards must recover it",
                names(among)
            ),
            Self::Listening => {
                "has restarted cold, and listens for a few seconds in case it has moved".into()
            }
            Self::Decree => {
                "has restarted on data that is older than a decree: start members that hold later data, \
                             or have the stewards recover it"
                    .into()
            }
            Self::Opening => {
                "cannot end its move until it has read the roster: if the network has never been \
                              opened, run `keelway network open`"
                    .into()
            }
            Self::Record => {
                "cannot end its move until the roster has recorded it, and till then needs a majority of its old \
                 members too: check the roster's committee".into()
            }
            Self::Keepers { among } => format!(
                "cannot end its move until that is stored by half of each set of nodes that has been outside it: start \
                 or retire those that lack it, such as {}",
                names(among)
            ),
        }
    }
}

impl std::fmt::Display for Awaited {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&self.explain(PublicKey::to_string))
    }
}
