//! The connections whose writes a gateway passes on without checking their signatures.
//!
//! Every member checks every write, so a gateway's check only shields the leader, where one forgery makes a whole job be
//! checked singly. A gateway has few writes to check together, though, so its check costs as much as three members'.
//! A connection therefore earns unchecked writes to busy committees by having writes saved there. Once a leader finds a
//! forgery, the gateway checks everything again, for longer than leaders remember that.

use foldhash::HashMap;
use keelway_marks::rule;
use keelway_peer::Session;
use std::time::Duration;

/// The unchecked writes that a saved one earns, and how many a connection may save up.
const EARNED: u32 = 2;
const MOST: u32 = 1024;
const WARY_FOR: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct Goodwill {
    balances: HashMap<Session, u32>,
    wary_until: Duration,
}

impl Goodwill {
    pub fn earn(&mut self, session: Session) {
        let balance = self.balances.entry(session).or_default();
        *balance = MOST.min(*balance + EARNED);
    }

    /// Whether one more of the connection's writes may go unchecked.
    pub fn spend(&mut self, session: Session, now: Duration) -> bool {
        let balance =
            self.balances.get_mut(&session).filter(|balance| **balance > 0 && self.wary_until <= now);
        balance.map(|balance| *balance -= 1).is_some()
    }

    pub fn hear_of_forgery(&mut self, now: Duration) {
        if rule("gateway.a_forgery_ends_goodwill") {
            self.wary_until = now + WARY_FOR;
        }
    }

    pub fn close(&mut self, session: Session) {
        self.balances.remove(&session);
    }
}
