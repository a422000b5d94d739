//! Who may write what, decided from a namespace's own entries and nothing else.
//!
//! [`Log::judge`] is the one accept function: leaders, followers and auditors all run it.
//! `crates/log/README.md` states its rules in words. [`PolicyTrail`] runs it over policy entries alone,
//! for those who may not see the data, and [`audit`] over a file, for those who trust no node.

mod accept;
mod around;
pub mod audit;
mod closing;
mod cost;
mod early_close;
mod eras;
mod grants;
mod log;
mod losses;
mod policy;
mod readings;
mod repeats;
mod replay;
mod resumption;
mod revokers;
mod rights;
mod roster;
mod summary;
mod table;
mod trail;
mod writers;

pub use accept::{Decision, Known};
pub use around::{Around, MayWrite};
pub use closing::{ClosingBounds, ClosingState};
pub use cost::{FREE_ITEMS_IN_A_ROW, guard};
pub use early_close::{CLOSE_SLACK_MS, closing_at, may_move_close, saved_as};
pub use eras::{Eras, era_begins_at};
pub use grants::{GRANTS_PER_ROLE, Right};
pub use log::{Folded, Log, Savepoint};
pub use losses::Loss;
pub use policy::Policy;
pub use repeats::repeats;
pub use replay::{BadEntry, Fault};
pub use resumption::Resumption;
pub use revokers::Revoker;
pub use roster::harms_roster;
pub use summary::{Holder, Summary};
pub use trail::{PolicyStream, PolicyTrail, TrailError};
pub use writers::Limits;
