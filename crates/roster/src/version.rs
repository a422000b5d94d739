//! The versions that nodes speak. Clients have [their own](keelway_format::version).
//!
//! One number covers the messages between nodes, the entries of committees' logs, the roster's records and a node's
//! own records. A release writes nothing of its version until the stewards have raised the network to it, so until
//! then any node can go back to the release before. `journal/rolling-upgrades.md` says how to add a version.

use keelway_format::FirstPolicy;
use std::ops::RangeInclusive;

pub type Version = u16;

/// That of every network which an earlier release has founded, until it is raised.
pub const FIRST: Version = 9;
/// The first that is raised with the nodes running, and the oldest that others can talk to.
pub const V0_6: Version = 10;
/// The first with [atomic batches](keelway_format::AtomicBatch).
pub const BATCHES: Version = 11;
/// The first with [withdrawals](keelway_format::Change::Withdraw).
pub const WITHDRAWALS: Version = 12;
/// That of release 0.7.0.
pub const V0_7: Version = 13;
/// The highest that this release speaks.
pub const LATEST: Version = V0_7;

const NAME_START: &str = "roster v";

/// The versions in which a release talks to other nodes: its own and the one before.
pub fn on_links(spoken: Version) -> RangeInclusive<Version> {
    (spoken - 1).max(V0_6)..=spoken
}

/// What to call the roster of a network that is to start at `version`. Every client can decode a name, and the
/// network's ID covers it.
pub fn roster_name(version: Version) -> String {
    format!("{NAME_START}{version}")
}

/// The version at which a network starts.
pub fn founded_at(founding: &FirstPolicy) -> Version {
    founding.name.strip_prefix(NAME_START).and_then(|number| number.parse().ok()).unwrap_or(FIRST)
}
