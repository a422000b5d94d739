//! Decides what a node takes on. None of it bears on what a namespace accepts: followers never repeat
//! it, and its answers are "busy" or "not yet", never a refusal. `crates/core/README.md` lists the limits.

mod allowances;
mod apps;
mod loans;
mod rates;
mod recall;
mod renewals;
mod tickets;
mod traffic;
mod trims;
mod urgency;

pub(crate) use crate::messages::notes::TicketCursor;
pub use apps::AppStatus;
pub use apps::Apps;
pub(crate) use apps::Told;
pub(crate) use rates::Pending;
pub use renewals::TICKETS_PER_MESSAGE;
pub use tickets::Standing;
pub(crate) use urgency::Urgency;
