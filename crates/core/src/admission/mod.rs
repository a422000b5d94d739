//! Decides what a node takes on. None of it bears on what a namespace accepts: followers never repeat
//! it, and its answers are "busy" or "not yet", never a refusal. `docs/limits.md` lists the limits.

mod apps;
mod barred;
mod budget;
mod quarantine;

pub use apps::AppStatus;
pub(crate) use apps::{Apps, Standing, frees_or_guards};
pub(crate) use barred::Barred;
pub(crate) use budget::Budget;
pub use budget::Rate;
pub(crate) use quarantine::Quarantine;

use crate::intake::{Ask, What};
use keelway_format::{Action, Change, Write};

pub(crate) fn is_revocation(write: &Write) -> bool {
    matches!(&write.body.action, Action::Change(change) if matches!(**change, Change::Revoke { .. }))
}

/// Whether it is a revocation that waits for no other write, and so may overtake them all.
pub(crate) fn is_urgent(ask: &Ask) -> bool {
    matches!(&ask.what, What::Write(write) if is_revocation(write) && write.body.after.is_none())
}
