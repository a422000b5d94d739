//! Takes an app's new ticket to every committee that orders one of its namespaces, whichever node it was shown to.
//!
//! A node passes each ticket that is news to it on to its neighbours. One that was away misses that, so a leader asks
//! its neighbours before it says that a ticket has lapsed. An operator can sign tickets for any number of invented
//! apps, so each has its own bounded share of the checks, the messages and the memory.

use crate::host::Host;
use crate::messages::peer::Message;
use foldhash::HashMap;
use keelway_flow::{Budget, Rate};
use keelway_format::{PublicKey, Ticket};
use keelway_marks::{mark, rule};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// How long the app's writes wait for the answers.
const WAIT: Duration = Duration::from_millis(300);
const ASK_EVERY: Duration = Duration::from_secs(10);
/// Each may cost its receiver a signature check.
pub const TICKETS_PER_MESSAGE: usize = 128;
/// How fast one operator's tickets leave the node that was shown them. The others wait there.
const STARTED: Rate = Rate::new(2, 64);
/// How fast a node takes them from other nodes. It drops the others unchecked.
const PASSED_ON: Rate = Rate::new(8, 256);
/// So many of an operator's are remembered, which outlasts their way through the network by minutes.
const REMEMBERED: usize = 1024;

/// One operator's tickets on their way.
#[derive(Default)]
struct Issuer {
    unstarted: BTreeMap<PublicKey, Ticket>,
    started: Budget,
    passed_on: Budget,
    /// By app, and those apps from the oldest on.
    heard: HashMap<PublicKey, Ticket>,
    order: VecDeque<PublicKey>,
}

impl Issuer {
    fn has_heard(&self, ticket: &Ticket) -> bool {
        self.heard.get(&ticket.app).is_some_and(|heard| heard.issued >= ticket.issued)
    }

    fn remember(&mut self, ticket: Ticket) {
        if self.heard.insert(ticket.app, ticket).is_none() {
            self.order.push_back(ticket.app);
        }
        if self.order.len() > REMEMBERED {
            self.heard.remove(&self.order.pop_front().expect("there are many"));
        }
    }
}

#[derive(Default)]
pub(super) struct Renewals {
    issuers: BTreeMap<PublicKey, Issuer>,
    /// When the next ticket may start, if any waits to.
    start_at: Option<Duration>,
    unsent: Vec<Ticket>,
    unasked: Vec<PublicKey>,
    asked_at: HashMap<PublicKey, Duration>,
}

impl Renewals {
    /// A client has shown a genuine ticket that is news here.
    pub fn start(&mut self, ticket: Ticket) {
        let issuer = self.issuers.entry(ticket.operator).or_default();
        if !issuer.has_heard(&ticket) && rule("core.tickets_are_passed_on") {
            issuer.unstarted.insert(ticket.app, ticket);
            self.start_at = Some(Duration::ZERO);
        }
    }

    /// The app has a write, and no ticket in force here. Returns whether the write should wait.
    pub fn seek(&mut self, app: PublicKey, now: Duration) -> bool {
        if self.asked_at.get(&app).is_none_or(|at| *at + ASK_EVERY <= now) {
            self.asked_at.insert(app, now);
            self.unasked.extend(rule("core.renewals_are_sought").then_some(app));
        }
        self.is_sought(app, now)
    }

    fn is_sought(&self, app: PublicKey, now: Duration) -> bool {
        self.asked_at.get(&app).is_some_and(|at| now < *at + WAIT)
    }

    fn start_due(&mut self, now: Duration) {
        for issuer in self.issuers.values_mut() {
            while !issuer.started.is_spent(STARTED, now)
                && let Some((_, ticket)) = issuer.unstarted.pop_first()
            {
                if !issuer.has_heard(&ticket) {
                    issuer.started.spend(STARTED, now);
                    issuer.remember(ticket);
                    self.unsent.push(ticket);
                }
            }
        }
        let waiting = self.issuers.values().filter(|issuer| !issuer.unstarted.is_empty());
        self.start_at = waiting.map(|issuer| issuer.started.ready_at(STARTED)).min();
    }
}

impl Host {
    /// All that this node holds for the app, has been shown, or has heard lately.
    pub fn tickets_of(&self, app: PublicKey) -> Vec<Ticket> {
        let heard = self.apps.renewals.issuers.values().filter_map(|issuer| issuer.heard.get(&app).copied());
        self.apps.tickets_of(app).into_iter().chain(heard).collect()
    }

    /// Takes a ticket that a neighbour has passed on. Returns false if checking it was work wasted.
    pub fn hear_of_ticket(&mut self, ticket: Ticket) -> bool {
        if !self.may_count(&ticket) {
            return true;
        }
        let (now, is_renewal) = (self.now.elapsed, self.apps.is_renewal(&ticket));
        let is_sought = is_renewal && self.apps.renewals.is_sought(ticket.app, now);
        let issuer = self.apps.renewals.issuers.entry(ticket.operator).or_default();
        let is_over = issuer.passed_on.is_spent(PASSED_ON, now) && rule("core.passed_tickets_are_bounded");
        let goes_on = !issuer.has_heard(&ticket) && !is_over;
        if !(goes_on || is_sought) {
            return true;
        } else if !ticket.claim(self.directory.network()).holds() {
            return false;
        }
        if goes_on {
            mark("core.ticket_passed_on");
            issuer.passed_on.spend(PASSED_ON, now);
            issuer.remember(ticket);
            self.apps.renewals.unsent.push(ticket);
        }
        if is_renewal {
            self.apps.hold(ticket);
            self.storage.touch();
        }
        true
    }

    /// A ticket that waits goes in the first turn after its time, and a node with neighbours is never long without one.
    pub fn spread_tickets(&mut self) {
        let (renewals, now) = (&mut self.apps.renewals, self.now.elapsed);
        if renewals.start_at.is_some_and(|at| at <= now) {
            renewals.start_due(now);
        }
        let Renewals { unsent, unasked, .. } = renewals;
        let news = unsent.chunks(TICKETS_PER_MESSAGE).map(|tickets| Message::Tickets(tickets.to_vec()));
        for message in news.chain(unasked.drain(..).map(Message::TicketsOf)) {
            self.steering.reports.answering().for_each(|node| self.out.send(node, message.clone()));
        }
        unsent.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use keelway_format::Time;

    #[test]
    fn a_flood_of_tickets_leaves_slowly_and_takes_bounded_room_and_holds_up_no_other_operator() {
        let ticket = |operator, app: u16| {
            let app = PublicKey(std::array::from_fn(|at| app.to_be_bytes()[at % 2]));
            Ticket { operator: PublicKey([operator; 32]), ..Ticket::draft(app, Time(1), Time(2)) }
        };
        let mut renewals = Renewals::default();
        (0..3_000).for_each(|app| renewals.start(ticket(1, app)));
        renewals.start(ticket(2, 0));
        renewals.start_due(Duration::from_secs(100));
        assert!(renewals.unsent.len() < 70 && renewals.unsent.contains(&ticket(2, 0)));
        (100..2_000).for_each(|second| renewals.start_due(Duration::from_secs(second)));
        assert_eq!((renewals.unsent.len(), renewals.start_at), (3_001, None));
        assert_eq!(renewals.issuers[&PublicKey([1; 32])].heard.len(), REMEMBERED);
    }
}
