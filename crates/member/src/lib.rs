//! All that a node does as a member or a leader of committees, with no I/O, clock, threads or ambient randomness.
//!
//! It cannot see the node's clients, how the roster is read, self-repair, cold starts or recoveries. What it needs of
//! them comes in as a [`View`], and what they need of it goes out as [`Effect`]s. Where one of them must decide, a call
//! ends early and the node makes the next: see [`replica::Replica::advance`] and [`committees::Admission`].

pub mod admission;
mod api;
mod approval;
mod backlog;
mod bodies;
pub mod candidate;
mod chains;
pub mod checks;
pub mod clocks;
pub mod committees;
pub mod doubts;
pub mod frontend;
mod heads;
pub mod host;
mod hottest;
mod ids;
pub mod job;
pub mod lead;
mod leaps;
pub mod link;
pub mod messages;
pub mod outbox;
mod outside;
mod parked;
pub mod reads;
pub mod recovery;
pub mod replica;
mod spaces;
pub mod status;
pub mod steering;
pub mod storage;
mod tuning;
pub mod unread;
pub mod upkeep;
pub mod versions;

pub use api::{CommandError, Event, Now, Output};
pub use leaps::has_leapt;
pub use outside::{Effect, Leftovers, RangeId, View};
pub use tuning::{Repair, Tuning};

use job::Lane;
use messages::peer::PeerMessage;
use status::{Awaited, Counters, LeaderChanges};

/// What the catch-ups of all this node's replicas share.
#[derive(Default)]
pub struct CatchUp {
    pub(crate) lookahead: replica::Lookahead,
    pub arrivals: replica::Arrivals,
    /// See [`crate::messages::record::Row::Approvals`].
    pub(crate) approvals: std::collections::BTreeMap<keelway_format::Prefix, bytes::Bytes>,
}
