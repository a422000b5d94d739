//! A whole node as one state machine, with no I/O, clock, threads or ambient randomness.
//!
//! The driver feeds [`Input`]s to a [`Node`], polls it, and carries out the [`Output`]s. Anything
//! slow is a [`Job`], whose result comes back as an input, late and in any order.
//!
//! A write passes through these parts in turn:
//!
//! 1. `intake` checks its signature, on the gateway and again on the leader;
//! 2. [`keelway_gateway`] sends it to a member, whose `frontend` forwards it unless that member leads;
//! 3. `lead` queues it, numbers it against the tip in `spaces`, and puts it in a batch;
//! 4. `replica` replicates the batch, which followers check in `candidate` and `storage` flushes, and makes a
//!    certificate of the members' signatures;
//! 5. each member's `frontend` sends its own gateways their receipts and their pages.
//!
//! From `frontend` on, those are parts of [`keelway_member`]. Its `admission` decides what the gateway and the leader
//! take on, and `crates/core/README.md` lists its limits.
//!
//! Beside that path, `control` keeps the address book, and mends and balances committees. `restore` guards cold starts
//! and carries out recoveries.
//!
//! # What the driver owes
//! Messages to a peer arrive in order, or else both ends get [`Input::PeerDown`], before any message
//! of a later connection. Silence is noticed here.

mod api;
mod control;
mod edge;
mod host;
mod intake;
mod job;
mod node;
mod replay;
mod restore;
mod status;

pub use api::{Command, Config, Input, Output};
pub use job::{Done, Job};
pub use keelway_flow::{Rate, Stage, Trace, Waits};
pub use keelway_member::admission::AppStatus;
pub use keelway_member::job::Lane;
pub use keelway_member::link::liveness::RECEIVING_EVERY;
pub use keelway_member::messages::batch::Batch;
pub use keelway_member::messages::introduction::{Introduction, Rebuff};
pub use keelway_member::messages::peer::PeerMessage;
pub use keelway_member::status::{
    Awaited, ClockFault, Counters, Hot, LeaderChanges, ReplicaStatus, Second, Traffic,
};
pub use keelway_member::{CommandError, Event, Now, Repair, Tuning};
pub use keelway_peer::{Packer, Session, Unpacker};
pub use keelway_raft::Provenance;
pub use keelway_store::{Disk, StoreError};
pub use node::{Depths, Node};
pub use restore::backup::{JournalTail, begin_backup};
pub use status::{Charted, Children, Status};
