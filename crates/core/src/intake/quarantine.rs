//! Keeps those who have sent a bad signature out of everybody else's batches.
//!
//! One bad signature makes a whole batch be checked again singly. So for a while its sender's requests
//! wait in a line of their own, which has one worker and a small budget, and holds up no other.
//!
//! A gateway passes some writes on unchecked until it hears of a forgery. So at first a leader blames only the connection
//! that the forgery came from, and it blames the gateway if forgeries go on.

use super::Work;
use super::{Checked, Sender, Side, Unchecked};
use foldhash::HashMap;
use keelway_flow::{Budget, Rate};
use keelway_format::PublicKey;
use keelway_marks::{mark, rule};
use keelway_peer::{Asker, Session};
use std::time::Duration;

/// How long after its last bad signature a sender is kept apart.
const TERM: Duration = Duration::from_secs(30);
/// How long after its first forgery a gateway has to begin checking everything.
const GRACE: Duration = Duration::from_secs(3);
const EACH: Rate = Rate::new(50, 64);
/// About a tenth of a core.
const ALL: Rate = Rate::new(2000, 512);
const WAITING_BYTES: usize = 4 << 20;

/// A sender, or one of a gateway's connections.
type Culprit = (Sender, Option<Session>);

#[derive(Default)]
struct Suspect {
    since: Duration,
    is_held: bool,
    until: Duration,
    budget: Budget,
}

#[derive(Default)]
pub(crate) struct Quarantine {
    /// The sum of a bit for each suspect, so that most other senders cost no look-up.
    sieve: u128,
    suspects: HashMap<Culprit, Suspect>,
    budget: Budget,
    waiting: Vec<Unchecked>,
    bytes: usize,
    is_checking: bool,
    pub checked: Vec<Checked>,
}

fn bit(sender: Sender) -> u128 {
    match sender {
        Sender::Client(session) => 1 << (session.0 % 128),
        Sender::Gateway(key, _) => 1 << (key.0[0] % 128),
    }
}

impl Quarantine {
    pub fn accuse(&mut self, asker: Asker, me: PublicKey, now: Duration) {
        mark("core.sender_quarantined");
        if self.suspects.len() + 2 > self.suspects.capacity() {
            self.suspects.retain(|_, suspect| now < suspect.until);
            self.suspects.reserve(self.suspects.len() + 2);
            self.sieve = self.suspects.keys().fold(0, |sieve, (sender, _)| sieve | bit(*sender));
        }
        let sender = Sender::of(asker, me);
        self.sieve |= bit(sender);
        for (session, grace) in [(Some(asker.session.connection()), Duration::ZERO), (None, GRACE)] {
            let suspect = self.suspects.entry((sender, session)).or_default();
            if suspect.until <= now {
                suspect.since = now;
            }
            (suspect.is_held, suspect.until) = (suspect.since + grace <= now, now + TERM);
        }
    }

    /// False only if it holds none of the sender's connections.
    pub fn may_hold(&self, sender: Sender) -> bool {
        self.sieve & bit(sender) != 0
    }

    fn culprit(&self, asker: Asker, me: PublicKey, now: Duration) -> Option<Culprit> {
        let sender = Some(Sender::of(asker, me)).filter(|sender| self.may_hold(*sender))?;
        let is_held =
            |culprit: &Culprit| self.suspects.get(culprit).is_some_and(|one| one.is_held && now < one.until);
        [(sender, None), (sender, Some(asker.session.connection()))].into_iter().find(is_held)
    }

    pub fn holds(&mut self, asker: Asker, me: PublicKey, now: Duration) -> bool {
        self.culprit(asker, me, now).is_some() && rule("core.forgers_are_kept_apart")
    }

    /// Whether a suspect may have one more request checked.
    pub fn has_room(&mut self, asker: Asker, me: PublicKey, now: Duration) -> bool {
        let suspect = self.culprit(asker, me, now).and_then(|culprit| self.suspects.get_mut(&culprit));
        self.bytes < WAITING_BYTES
            && suspect.is_some_and(|suspect| suspect.budget.take(EACH, now))
            && self.budget.take(ALL, now)
    }

    pub fn push(&mut self, request: Unchecked) {
        self.bytes += request.bytes;
        self.waiting.push(request);
    }

    pub fn dispatch(&mut self, side: Side) -> Option<Work> {
        (!self.is_checking && !self.waiting.is_empty()).then(|| {
            (self.is_checking, self.bytes) = (true, 0);
            Work { side, ticket: None, requests: std::mem::take(&mut self.waiting) }
        })
    }

    pub fn done(&mut self, checked: Vec<Checked>) {
        self.is_checking = false;
        self.checked.extend(checked);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_forgery_is_held_against_the_later_requests_of_its_connection() {
        let (mut quarantine, me) = (Quarantine::default(), PublicKey([1; 32]));
        quarantine.accuse(Asker::direct(me, Session(7).nth(1)), me, TERM);
        let held = [7, 8].map(|number| quarantine.holds(Asker::direct(me, Session(number).nth(2)), me, TERM));
        assert_eq!(held, [true, false]);
    }

    #[test]
    fn a_forgery_is_blamed_on_its_connection_and_on_its_gateway_only_if_more_follow() {
        let (mut quarantine, me) = (Quarantine::default(), PublicKey([1; 32]));
        let asker = |session| Asker::direct(PublicKey([2; 32]), Session(session));
        let mut held_after = |forger, now| {
            quarantine.accuse(asker(forger), me, now);
            [forger, 0].map(|session| quarantine.holds(asker(session), me, now))
        };
        assert_eq!(held_after(1, TERM), [true, false]);
        assert_eq!(held_after(2, TERM + GRACE / 2), [true, false]);
        assert_eq!(held_after(3, TERM + GRACE), [true, true]);
        assert_eq!(held_after(4, 3 * TERM), [true, false]);
    }
}
