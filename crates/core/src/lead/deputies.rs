//! Which followers may stand in for the leader toward a gateway, and whether replication has room to spare.
//!
//! The one measure of a follower is how it keeps up with the log. One that lags, for whatever reason,
//! gets no readers until it has caught up, so readers cannot be what keeps it behind.

use crate::deputy::SINCE;
use crate::host::Host;
use crate::replica::Replica;
use keelway_format::{Member, PublicKey};
use keelway_marks::{mark, rule};
use keelway_raft::Index;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// For how many pulses a member that lagged gets no readers, and a committee that was slow counts as such.
const CAUTION_PULSES: u32 = 2;
/// For how many a deputy is kept from a gateway that has complained of it.
const SHUN_PULSES: u32 = 60;
/// The quickest flight is remembered for one to two of these.
const ERA: Duration = Duration::from_secs(30);

/// How far a deputy is from a gateway.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Distance {
    SameNode,
    SameSite,
    Far,
}

impl Distance {
    pub fn between(one: PublicKey, other: PublicKey, host: &Host) -> Self {
        let site = |node| host.nodes.get(&node).map(|info| &info.site);
        match () {
            () if one == other => Self::SameNode,
            () if site(one) == site(other) => Self::SameSite,
            () => Self::Far,
        }
    }
}

#[derive(Default)]
pub(super) struct Deputies {
    /// The batches that were certified too lately for every member to hold them.
    recent: VecDeque<(Duration, Index)>,
    /// The last one before those.
    owed: Index,
    benched: BTreeMap<PublicKey, Duration>,
    /// By gateway and deputy, with when it ends.
    shunned: BTreeMap<(PublicKey, PublicKey), Duration>,
    /// In this era and the last.
    quickest: [Option<Duration>; 2],
    era_ends_at: Duration,
    strained_until: Duration,
}

/// Whether a node is known to understand deputies. If that is not known, it is asked.
pub(super) fn understands(node: PublicKey, host: &mut Host) -> bool {
    if host.tuning.version < SINCE || node == host.out.me {
        return false;
    }
    let version = host.reports.latest(&node).map(|report| report.version);
    if version.is_none() {
        let (every, roster_size) = (host.tuning.pulse_every, host.folded.roster.size);
        host.reports.ask(node, every, roster_size, host.now.elapsed, &mut host.out);
    }
    version >= Some(SINCE) || !rule("core.deputies_wait_for_versions")
}

impl Deputies {
    pub fn certified(&mut self, index: Index, took: Duration, host: &Host) {
        let (now, lag) = (host.now.elapsed, host.tuning.deputy_lag);
        self.recent.push_back((now, index));
        while let Some((_, index)) = self.recent.pop_front_if(|(at, _)| *at + lag <= now) {
            self.owed = index;
        }
        if now >= self.era_ends_at {
            (self.quickest, self.era_ends_at) = ([None, self.quickest[0]], now + ERA);
            self.shunned.retain(|_, until| now < *until);
            self.benched.retain(|_, until| now < *until);
        }
        self.quickest[0] = Some(self.quickest[0].map_or(took, |known| known.min(took)));
        if self.is_past_quickest(took, lag / 2) {
            self.strained_until = now + CAUTION_PULSES * host.tuning.pulse_every;
        }
    }

    /// Whether batches have lately taken far longer than they can, as they do when links are full.
    pub fn is_strained(&self, now: Duration) -> bool {
        now < self.strained_until
    }

    /// Whether this mean time of flight suggests that batches wait behind something.
    pub fn are_queueing(&self, flight_time: Duration, host: &Host) -> bool {
        self.is_past_quickest(flight_time, host.tuning.deputy_lag / 10)
    }

    fn is_past_quickest(&self, took: Duration, margin: Duration) -> bool {
        self.quickest.iter().flatten().any(|quickest| took > 2 * *quickest + margin)
    }

    /// The followers that keep up.
    pub fn fit(&mut self, replica: &Replica, host: &mut Host) -> Vec<Member> {
        let now = host.now.elapsed;
        let is_fit = |member: &Member| {
            let lags = replica.raft.progress(*member).is_none_or(|progress| progress.matched < self.owed);
            if lags && member.node != host.out.me && rule("core.lagging_deputies_are_benched") {
                mark("core.deputy_benched");
                self.benched.insert(member.node, now + CAUTION_PULSES * host.tuning.pulse_every);
            }
            self.benched.get(&member.node).is_none_or(|until| *until <= now) && understands(member.node, host)
        };
        replica.raft.config().voters.iter().copied().filter(is_fit).collect()
    }

    pub fn may_serve(&self, deputy: PublicKey, gateway: PublicKey, now: Duration) -> bool {
        self.shunned.get(&(gateway, deputy)).is_none_or(|until| *until <= now)
    }

    pub fn shun(&mut self, deputy: PublicKey, gateway: PublicKey, host: &mut Host) {
        if rule("core.complaints_are_heard") {
            let until = host.now.elapsed + SHUN_PULSES * host.tuning.pulse_every;
            host.counters.deputies_replaced += u64::from(self.may_serve(deputy, gateway, host.now.elapsed));
            self.shunned.insert((gateway, deputy), until);
        }
    }
}
