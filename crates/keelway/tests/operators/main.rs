//! What operators do, and what committees do for themselves, on real node processes.
//!
//! `KEELWAY_FULL_SIZE=1` grows the network to 100 nodes.

mod addresses;
mod backups;
mod cold;
mod commands;
mod health;
mod host;
mod keys;
mod leaving;
mod load;
mod logs;
mod names;
mod recoveries;
mod repair;
mod restores;
mod rosters;
mod settings;
#[allow(dead_code, reason = "the client commands' tests use the rest")]
#[path = "../cli/shell.rs"]
mod shell;
mod slowness;
mod surroundings;
mod tls;
mod twins;
