//! A network of real node processes on one host, for `keelway dev`, tests and benchmarks.
//!
//! ```text
//! FOLDER/network.bin          the founding policy. It is written last, and marks the folder as whole
//! FOLDER/keys/                the steward's and the operators' keys
//! FOLDER/NODE/node.toml       with node.key, node.log, node.pid and data/ beside it
//! FOLDER/NODE/card.toml       if the node joined after the founding
//! ```
//!
//! All state is in that folder, so any process can attach to a running network. Every call blocks,
//! and may be made from any thread.

mod command;
mod devnet;
mod faults;
mod grow;
mod layout;
mod ports;
mod process;
mod roster;

pub use command::{Args, run};
pub use devnet::Devnet;
pub use layout::{DevNode, Spec};
pub use ports::{reclaim, reserve};
