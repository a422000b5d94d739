//! Backups and plans of a network on paper. The simulator and the operators' tests apply plans to real nodes.

mod backups;
mod notes;
mod paper;
mod plans;
mod repeats;
mod splices;
#[path = "../../../format/tests/support/mod.rs"]
mod support;
