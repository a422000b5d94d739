//! Raft for one replica, with pre-vote, learners, joint consensus, leadership transfer and the restart gate.
//!
//! [`Raft`] has no I/O, clock or ambient randomness. Its host gives it inputs, calls [`Raft::drain`], carries
//! out the [`Effect`]s in order, and calls [`Raft::tick`] at [`Raft::deadline`]. Time is a `Duration` since any
//! fixed origin.
//!
//! # Guarantees
//! - A committed entry is never lost or changed, even if members come back from old copies of their disks, as
//!   long as one member that held it still does.
//! - Whatever must wait for a flush is held back here, so the host may send each message at once.
//! - Messages may be lost, repeated or reordered, and none causes a panic.
//! - An idle replica has no deadline and sends nothing. A lone entry costs a follower an append, an answer and a notice.
//!
//! # What the host owes
//! - **Failure detection.** There are no heartbeats. Call [`Raft::suspect`] whenever [`Raft::leader`] names a
//!   member that is not known to be alive: a late message can bring a dead leader back.
//! - **Start IDs.** Take the [next](StartId::next) [`StartId`] unless the disk is provably the one last used.
//! - **Clearances.** Whenever [`Raft::wants_clearance`], ask outside the committee, and then call [`Raft::clear`].
//! - **Saves in order.** What survives a crash is a prefix of the `Save*` effects.
//! - **Births and removals.** Never create a replica because of a message, nor over a tombstone (trap 29).
//!   If a replica was created empty and its birth is replayed later, give the birth to [`Raft::restore`].
//! - **Catch-up.** The log is a window in memory. State from before it travels out of band.
//!
//! Members are trusted to follow the protocol: a lying member can stall or fork its committee.

mod clearance;
mod config;
mod disk;
mod dispute;
mod dormant;
mod effect;
mod election;
mod follower;
mod gate;
mod leader;
mod log;
mod membership;
mod message;
mod peer;
mod rejection;
mod replica;
mod start;
mod timing;

pub use config::{Config, MAX_MEMBERS, Member};
pub use dormant::{Legacy, Outline};
pub use effect::{Effect, Vote};
pub use election::Vacancy;
pub use gate::{Gate, Proven, Standing};
pub use log::{Base, Entry};
pub use membership::ChangeError;
pub use message::{Ballot, Message};
pub use peer::Progress;
pub use replica::Raft;
pub use start::{Provenance, StartId};
pub use timing::Timing;

/// A period with at most one leader.
pub type Term = u64;
/// A position in a committee's log.
pub type Index = u64;
