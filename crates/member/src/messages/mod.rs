//! Every type that one node sends to another or puts in its journal. They import nothing else from this crate.

pub mod batch;
pub mod cold;
pub(crate) mod copies;
pub(crate) mod early;
pub mod introduction;
pub(crate) mod joined;
pub(crate) mod ledger;
pub(crate) mod loans;
pub(crate) mod manifest;
pub(crate) mod notes;
pub mod peer;
#[cfg(test)]
mod pinned;
pub mod record;
