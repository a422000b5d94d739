//! Decides what a node takes on. None of it bears on what a namespace accepts: followers never repeat
//! it, and its answers are "busy" or "not yet", never a refusal. `docs/limits.md` has the main limits.

mod allowances;
mod apps;
mod loans;
mod rates;
mod recall;
mod renewals;
mod tickets;
mod traffic;
mod urgency;

pub(crate) use crate::messages::notes::TicketCursor;
pub use apps::AppStatus;
pub(crate) use apps::{Apps, Told};
pub(crate) use renewals::TICKETS_PER_MESSAGE;
pub(crate) use tickets::Standing;
pub(crate) use urgency::Urgency;
