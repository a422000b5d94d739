//! A whole node as one state machine, with no I/O, clock, threads or ambient randomness.
//!
//! The driver feeds [`Input`]s to a [`Node`], polls it, and carries out the [`Output`]s. Anything
//! slow is a [`Job`], whose result comes back as an input, late and in any order.
//!
//! A write passes through these modules in turn:
//!
//! 1. `intake` checks its signature, on the gateway and again on the leader;
//! 2. `gateway` sends it to the leader, and again to the next leader if need be;
//! 3. `lead` queues it, numbers it against the tip in `spaces`, and puts it in a `batch`;
//! 4. `replica` replicates the batch, which followers check in `candidate` and `storage` flushes;
//! 5. `lead` gathers the members' signatures, and sends out receipts and pages, or has a `deputy` send the pages.
//!
//! Beside that path, `roster` keeps the address book, and `repair` mends and balances committees.
//!
//! `admission` decides what the gateway and the leader take on, and `docs/limits.md` lists its limits.
//!
//! # What the driver owes
//! Messages to a peer arrive in order, or else both ends get [`Input::PeerDown`], before any message
//! of a later connection. Silence is noticed here.

mod admission;
mod api;
mod backlog;
mod batch;
mod candidate;
mod chains;
mod clocks;
mod committees;
mod deputy;
mod doubts;
mod gateway;
mod host;
mod hottest;
mod ids;
mod intake;
mod job;
mod lead;
mod liveness;
mod message;
mod node;
mod reads;
mod record;
mod recovery;
mod repair;
mod replica;
mod roster;
mod spaces;
mod status;
mod storage;
mod strain;
mod tuning;
mod upkeep;
mod watchdog;

pub use admission::{AppStatus, Rate};
pub use api::{Command, CommandError, Config, Event, Input, Now, Output, Session};
pub use batch::Batch;
pub use job::{Done, Job, Lane};
pub use keelway_store::{Disk, StoreError};
pub use message::PeerMessage;
pub use node::Node;
pub use roster::Introduction;
pub use status::{ClockFault, Counters, Hot, LeaderChanges, ReplicaStatus, Status, Traffic};
pub use tuning::{Repair, Tuning, VERSION};
