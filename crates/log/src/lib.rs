//! Who may write what, decided from a namespace's own entries and nothing else.
//!
//! [`Log::judge`] is the one accept function: leaders, followers and auditors all run it.
//! `docs/rights.md` states its rules in words.

mod accept;
mod grants;
mod log;
mod policy;
mod rights;
mod table;

pub use accept::{Decision, Known};
pub use grants::{GRANTS_PER_ROLE, Right};
pub use log::Log;
pub use policy::Policy;
