//! What a node puts off while it has just started, and its copy of the roster [may lag](crate::View::may_lag).
//!
//! That copy may lack the network's version and its later operators, and on a new disk it is empty. So the node answers
//! "busy" where it would blame the version or a ticket.

use crate::host::Host;
use crate::versions;
use keelway_format::{Action, Decline, NotYet, Ticket, Write};
use keelway_marks::mark;

pub const BUSY: Decline = Decline::Busy { retry_ms: 100 };
/// Anybody can show a ticket, and each of these may cost a check of its signature.
const MOST_TICKETS: usize = 1024;

/// The tickets that the copy could not vouch for. A client shows its own only once on a connection.
#[derive(Default)]
pub struct Unjudged(Vec<Ticket>);

/// What a leader answers in place of `why`.
pub(crate) fn put_off(why: Decline, may_lag: bool) -> Decline {
    use NotYet::{NetworkOutdated, NoTicket, OverQuota, TicketLapsed};
    match why {
        Decline::NotYet(NetworkOutdated | NoTicket | TicketLapsed | OverQuota) if may_lag => BUSY,
        _ => why,
    }
}

impl Host {
    /// Whether this node, as a gateway, must answer [`BUSY`].
    pub fn awaits_roster(&self, write: &Write) -> bool {
        let lacks_ticket = || {
            let is_its =
                |ticket: &Ticket| write.signatures().next().is_some_and(|(app, _)| app == ticket.app);
            matches!(write.body.action, Action::Create(_)) && self.unjudged.0.iter().any(is_its)
        };
        self.view.may_lag && (versions::is_too_new(write, self.version()) || lacks_ticket())
    }

    pub(crate) fn judge_later(&mut self, ticket: Ticket) {
        let Unjudged(tickets) = &mut self.unjudged;
        if self.view.may_lag && tickets.len() < MOST_TICKETS && !tickets.contains(&ticket) {
            mark("core.ticket_awaits_roster");
            tickets.push(ticket);
        }
    }

    /// The copy has caught up.
    pub fn judge_tickets(&mut self) {
        std::mem::take(&mut self.unjudged.0).into_iter().for_each(|ticket| _ = self.show_ticket(ticket));
    }
}
