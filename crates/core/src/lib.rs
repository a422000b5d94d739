//! A whole node as one state machine, with no I/O, clock, threads or ambient randomness.
//!
//! The driver feeds [`Input`]s to a [`Node`], polls it, and carries out the [`Output`]s. Anything
//! slow is a [`Job`], whose result comes back as an input, late and in any order.
//!
//! A write passes through these parts in turn:
//!
//! 1. `intake` checks its signature, on the gateway and again on the leader;
//! 2. [`keelway_gateway`] sends it to a member, whose `frontend` forwards it unless that member leads;
//! 3. `lead` queues it, numbers it against the tip in `spaces`, and puts it in a `batch`;
//! 4. `replica` replicates the batch, which followers check in `candidate` and `storage` flushes, and makes a
//!    certificate of the members' signatures;
//! 5. each member's `frontend` sends its own gateways their receipts, and their pages through [`keelway_feed`].
//!
//! Beside that path, `roster` keeps the address book, and `repair` mends and balances committees.
//!
//! `admission` decides what the gateway and the leader take on, and `docs/limits.md` lists its limits.
//!
//! # What the driver owes
//! Messages to a peer arrive in order, or else both ends get [`Input::PeerDown`], before any message
//! of a later connection. Silence is noticed here.

mod api;
mod chains;
mod control;
mod edge;
mod host;
mod intake;
mod job;
mod link;
mod member;
mod messages;
mod node;
mod outbox;
mod restore;
mod status;
mod tuning;

pub(crate) use control::{repair, roster};
pub(crate) use link::{liveness, strain, uplink};
pub(crate) use member::{
    admission, backlog, candidate, clocks, committees, doubts, frontend, hottest, ids, lead, parked, reads,
    recovery, replica, spaces, storage, upkeep,
};
pub(crate) use messages::{batch, peer as message, record};

pub use admission::AppStatus;
pub use api::{Command, CommandError, Config, Event, Input, Now, Output};
pub use batch::Batch;
pub use job::{Done, Job, Lane};
pub use keelway_flow::Rate;
pub use keelway_peer::{Packer, Session, Unpacker};
pub use keelway_raft::Provenance;
pub use keelway_store::{Disk, StoreError};
pub use liveness::RECEIVING_EVERY;
pub use message::PeerMessage;
pub use messages::introduction::{Introduction, Rebuff};
pub use node::Node;
pub use restore::backup::{JournalTail, begin_backup};
pub use status::{
    Awaited, Charted, Children, ClockFault, Counters, Hot, LeaderChanges, ReplicaStatus, Second, Status,
    Traffic,
};
pub use tuning::{Repair, Tuning, VERSION};
