//! A node's state, for its operator.

use keelway_format::PublicKey;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    pub node: PublicKey,
    /// Whether every committee on which this node votes has a leader, and has let it rejoin.
    pub ready: bool,
    pub draining: bool,
    /// Whether this node's copy of the roster has it as a peer, and how many entries that copy holds.
    pub listed: bool,
    pub roster_size: u64,
    pub version: u16,
    pub namespaces_awake: usize,
    pub sessions: usize,
    pub disk_free_bytes: Option<u64>,
    /// Whether the disk is down to its reserve, which leaves no room for data.
    pub disk_full: bool,
    pub journal_bytes: u64,
    /// How long the flush that is out has taken so far.
    pub flush_age_ms: u64,
    pub counters: Counters,
    #[serde(default)]
    pub leader_changes: LeaderChanges,
    pub traffic: Traffic,
    /// The operators' names, by this node's copy of the roster.
    pub operators: BTreeMap<PublicKey, String>,
    pub replicas: Vec<ReplicaStatus>,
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

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReplicaStatus {
    /// The prefix, as it is printed.
    pub committee: String,
    pub generation: u64,
    pub term: u64,
    pub leader: Option<PublicKey>,
    pub leads: bool,
    pub gated: bool,
    pub catching_up: bool,
    /// Whether an operator chose its members.
    pub pinned: bool,
    pub members: Vec<PublicKey>,
    /// The former members, while they are being changed.
    pub outgoing: Vec<PublicKey>,
    pub learners: Vec<PublicKey>,
    /// The members whose answers it lacks for a quorum.
    pub waits_for: Vec<PublicKey>,
    /// While it leads, the last index that it knows each voter to have checked and flushed.
    pub stored: BTreeMap<PublicKey, u64>,
    pub last_index: u64,
    pub commit: u64,
    pub applied: u64,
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
    /// Received from a leader's deputy, and found good.
    pub sealed_pages: u64,
    /// Left to deputies while leading.
    pub ranges_referred: u64,
    /// On a gateway's complaint, while leading.
    pub deputies_replaced: u64,
    /// Copies of live pages that were left out to spare replication, while leading.
    pub pages_withheld: u64,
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
