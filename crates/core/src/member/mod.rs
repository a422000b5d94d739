//! All that a node does as a member or a leader of committees.

pub(crate) mod admission;
pub(crate) mod approval;
pub(crate) mod backlog;
pub(crate) mod bodies;
pub(crate) mod candidate;
pub(crate) mod checks;
pub(crate) mod clocks;
pub(crate) mod committees;
pub(crate) mod doubts;
pub(crate) mod frontend;
pub(crate) mod heads;
pub(crate) mod hottest;
pub(crate) mod ids;
pub(crate) mod lead;
pub(crate) mod parked;
pub(crate) mod reads;
pub(crate) mod recovery;
pub(crate) mod replica;
pub(crate) mod spaces;
pub(crate) mod storage;
pub(crate) mod upkeep;

/// What the catch-ups of all this node's replicas share.
#[derive(Default)]
pub(crate) struct CatchUp {
    pub lookahead: replica::Lookahead,
    pub arrivals: replica::Arrivals,
    /// See [`crate::record::Row::Approvals`].
    pub approvals: std::collections::BTreeMap<keelway_format::Prefix, bytes::Bytes>,
}
