//! Runs real nodes and real clients on one thread, over a simulated network, disks and clocks.
//!
//! One seed decides everything: the cluster's shape, its limits, the workload, the faults, and the
//! order of every message and job. So a failing seed fails the same way each time.
//!
//! [`run`] plays one seed: a storm of writes and faults, then healing, a demand for progress, and
//! the checker. [`run_restores`] plays an operator's backups and restores instead.
//! A test that needs one exact sequence of events scripts a [`World`] itself.

#![cfg(feature = "marks")]

mod agenda;
mod churn;
mod dice;
mod driver;
mod faults;
mod host;
mod judge;
mod liar;
mod net;
mod new_eras;
mod new_keys;
mod operators;
mod plan;
mod post;
mod processors;
mod releases;
mod restores;
mod revival;
mod rogue;
mod rooms;
mod script;
mod signer;
mod stewards;
mod storm;
mod sweep;
mod tally;
mod trace;
mod truth;
mod upgrades;
mod user;
mod witness;
mod workload;
mod world;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

pub use dice::{ms, us};
pub use host::Paused;
pub use liar::Overheard;
pub use net::Party;
pub use plan::Plan;
pub use post::{Envelope, KINDS, Kind, Letter};
pub use processors::Processors;
pub use restores::run_restores;
pub use script::App;
pub use signer::sign_with_nonce;
pub use stewards::{DraftPlan, Kwb, PlanInputs, Scene, SignedPlan};
pub use storm::{Summary, run, run_in_full};
pub use sweep::Sweep;
pub use tally::{Line, Tally};
pub use trace::Detail;
pub use world::{Failure, World};
