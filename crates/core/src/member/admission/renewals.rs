//! Takes an app's new ticket to every committee that orders one of its namespaces, whichever node it was shown to.
//!
//! A node passes each ticket that is news to it on to its neighbours. One that was away misses that, so a leader asks
//! its neighbours before it says that a ticket has lapsed.

use crate::host::Host;
use crate::message::Message;
use foldhash::HashMap;
use keelway_format::{PublicKey, Ticket};
use keelway_marks::rule;
use std::time::Duration;

/// How long the app's writes wait for the answers.
const WAIT: Duration = Duration::from_millis(300);
const ASK_EVERY: Duration = Duration::from_secs(10);
/// Each may cost its receiver a signature check.
pub(crate) const TICKETS_PER_MESSAGE: usize = 128;

#[derive(Default)]
pub(super) struct Renewals {
    unsent: Vec<Ticket>,
    unasked: Vec<PublicKey>,
    asked_at: HashMap<PublicKey, Duration>,
}

impl Renewals {
    pub fn pass_on(&mut self, ticket: Ticket) {
        self.unsent.extend(rule("core.tickets_are_passed_on").then_some(ticket));
    }

    /// The app has a write, and no ticket in force here. Returns whether the write should wait.
    pub fn seek(&mut self, app: PublicKey, now: Duration) -> bool {
        if self.asked_at.get(&app).is_none_or(|at| *at + ASK_EVERY <= now) {
            self.asked_at.insert(app, now);
            self.unasked.extend(rule("core.renewals_are_sought").then_some(app));
        }
        now < self.asked_at[&app] + WAIT
    }
}

impl Host {
    pub fn spread_tickets(&mut self) {
        let Renewals { unsent, unasked, .. } = &mut self.apps.renewals;
        let news = unsent.chunks(TICKETS_PER_MESSAGE).map(|tickets| Message::Tickets(tickets.to_vec()));
        for message in news.chain(unasked.drain(..).map(Message::TicketsOf)) {
            self.control.reports.answering().for_each(|node| self.out.send(node, message.clone()));
        }
        unsent.clear();
    }
}
