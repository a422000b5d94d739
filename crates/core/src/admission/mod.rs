//! Decides what a node takes on. None of it bears on what a namespace accepts: followers never repeat
//! it, and its answers are "busy" or "not yet", never a refusal. `docs/limits.md` lists the limits.

mod apps;
mod barred;
mod budget;
mod deferred;
mod lines;
mod quarantine;

pub use apps::AppStatus;
pub(crate) use apps::{Apps, Standing, frees_or_guards};
pub(crate) use barred::Barred;
pub(crate) use budget::Budget;
pub use budget::Rate;
pub(crate) use deferred::Deferred;
pub(crate) use lines::{Lines, Place};
pub(crate) use quarantine::Quarantine;

use crate::Session;
use crate::host::Asker;
use crate::intake::{Ask, What};
use keelway_format::{Action, Change, PublicKey, Write};

/// A client of this node, or another node, which should have checked what it forwards.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Sender {
    Client(Session),
    Gateway(PublicKey),
}

impl Sender {
    pub fn of(asker: Asker, me: PublicKey) -> Self {
        if asker.gateway == me { Self::Client(asker.session) } else { Self::Gateway(asker.gateway) }
    }
}

pub(crate) fn is_revocation(write: &Write) -> bool {
    matches!(&write.body.action, Action::Change(change) if matches!(**change, Change::Revoke { .. }))
}

/// Whether it is a revocation that waits for no other write, and so may overtake them all.
pub(crate) fn is_urgent_write(write: &Write) -> bool {
    is_revocation(write) && write.body.after.is_none()
}

pub(crate) fn is_urgent(ask: &Ask) -> bool {
    matches!(&ask.what, What::Write(write) if is_urgent_write(write))
}
