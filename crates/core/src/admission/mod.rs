//! Decides what a node takes on. None of it bears on what a namespace accepts: followers never repeat
//! it, and its answers are "busy" or "not yet", never a refusal. `docs/limits.md` lists the limits.

mod apps;
mod barred;
mod budget;
mod deferred;
mod lines;
mod quarantine;
mod urgency;

pub use apps::AppStatus;
pub(crate) use apps::{Apps, Standing};
pub(crate) use barred::Barred;
pub(crate) use budget::Budget;
pub use budget::Rate;
pub(crate) use deferred::Deferred;
pub(crate) use lines::{Lines, Place};
pub(crate) use quarantine::Quarantine;
pub(crate) use urgency::{Passes, Urgency, is_revocation, may_be_urgent};

use crate::Session;
use crate::host::Asker;
use keelway_format::PublicKey;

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
