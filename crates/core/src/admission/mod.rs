//! Decides what a node takes on. None of it bears on what a namespace accepts: followers never repeat
//! it, and its answers are "busy" or "not yet", never a refusal. `docs/limits.md` lists the limits.

mod allowances;
mod apps;
mod deferred;
mod lines;
mod quarantine;
mod recall;
mod tickets;
mod urgency;

pub(crate) use crate::messages::notes::TicketCursor;
pub use apps::AppStatus;
pub(crate) use apps::{Apps, Told};
pub(crate) use deferred::Deferred;
pub(crate) use lines::{Lines, Place};
pub(crate) use quarantine::Quarantine;
pub(crate) use tickets::Standing;
pub(crate) use urgency::Urgency;

use keelway_format::PublicKey;
use keelway_peer::{Asker, Session};

/// A client of this node, or another node, which should have checked what it forwards.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Sender {
    Client(Session),
    /// With the follower that forwarded the request unchecked. So a forger harms neither that follower's other gateways,
    /// nor can a follower harm a gateway that does not use it.
    Gateway(PublicKey, Option<PublicKey>),
}

impl Sender {
    pub fn of(asker: Asker, me: PublicKey) -> Self {
        let is_client = asker.gateway == me && asker.via.is_none();
        if is_client { Self::Client(asker.session) } else { Self::Gateway(asker.gateway, asker.via) }
    }
}
