//! A node's state, for its operator.

use crate::{ClockFault, Counters, LeaderChanges, ReplicaStatus, Traffic};
use keelway_format::PublicKey;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    pub node: PublicKey,
    /// Whether every committee on which this node votes has a leader, and has let it rejoin.
    pub ready: bool,
    pub draining: bool,
    /// Whether a checkpoint of the index that something waits for, such as a drain, is unfinished.
    #[serde(default)]
    pub syncing: bool,
    /// Whether this node's copy of the roster has it as a peer, and how many entries that copy holds.
    pub listed: bool,
    pub roster_size: u64,
    /// Whether its key has no vote, is shut out, and may have been replaced.
    #[serde(default)]
    pub key_is_spent: bool,
    #[serde(default)]
    pub roster_root: Option<keelway_format::Hash>,
    /// The highest version that it speaks.
    pub version: u16,
    /// The version that every node must speak, by its copy of the roster.
    #[serde(default)]
    pub network_version: u16,
    /// The version that a release must speak in order to open its data folder.
    #[serde(default)]
    pub data_version: u16,
    pub namespaces_awake: usize,
    pub sessions: usize,
    /// Those of them that other gateways have steered here.
    pub visitors: usize,
    pub disk_free_bytes: Option<u64>,
    /// Whether the disk is down to its reserve, which leaves no room for data.
    pub disk_full: bool,
    pub journal_bytes: u64,
    /// The applied Raft entries that it holds in memory for members that lag.
    #[serde(default)]
    pub backlog_bytes: u64,
    /// How long the flush that is out has taken so far.
    pub flush_age_ms: u64,
    #[serde(default)]
    pub clock_faults: Vec<ClockFault>,
    /// The peers that have lately answered a ping, and how long ago.
    #[serde(default)]
    pub answered_ms_ago: BTreeMap<PublicKey, u64>,
    pub counters: Counters,
    #[serde(default)]
    pub leader_changes: LeaderChanges,
    pub traffic: Traffic,
    /// The retired nodes that are still in the address book.
    pub retired: Vec<PublicKey>,
    /// The operators' names, by this node's copy of the roster.
    pub operators: BTreeMap<PublicKey, String>,
    pub replicas: Vec<ReplicaStatus>,
    /// The latest charters of those committees whose logs here end before them.
    #[serde(default)]
    pub unreached: Vec<Charted>,
}

/// Some of a committee's children in which a node has no vote.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Children {
    pub children: Vec<Charted>,
    /// Where the list goes on.
    pub next: Option<keelway_format::Prefix>,
}

impl Children {
    /// How many children one call looks at.
    pub const MOST: usize = 2048;
}

/// A committee, by the latest charter that the node knows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Charted {
    pub committee: keelway_format::Prefix,
    pub generation: u64,
    pub members: Vec<PublicKey>,
    pub outgoing: Vec<PublicKey>,
}

impl From<&keelway_format::Charter> for Charted {
    fn from(charter: &keelway_format::Charter) -> Self {
        let nodes = |members: &[keelway_format::Member]| members.iter().map(|member| member.node).collect();
        let (members, outgoing) = (nodes(&charter.members), nodes(&charter.outgoing));
        Self { committee: charter.committee, generation: charter.generation, members, outgoing }
    }
}
