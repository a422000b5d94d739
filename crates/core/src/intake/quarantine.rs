//! Keeps those who have sent a bad signature out of everybody else's batches.
//!
//! One bad signature makes a whole batch be checked again singly. So for a while its sender's requests
//! wait in a line of their own, which has one worker and a small budget, and holds up no other.

use super::{Checked, Sender, Side, Unchecked};
use crate::job::Work;
use crate::outbox::Outbox;
use foldhash::HashMap;
use keelway_flow::{Budget, Rate};
use keelway_format::PublicKey;
use keelway_marks::{mark, rule};
use keelway_peer::Asker;
use std::time::Duration;

/// How long after its last bad signature a sender is kept apart.
const TERM: Duration = Duration::from_secs(30);
const EACH: Rate = Rate::new(50, 64);
/// About a tenth of a core.
const ALL: Rate = Rate::new(2000, 512);
const WAITING_BYTES: usize = 4 << 20;

#[derive(Default)]
struct Suspect {
    until: Duration,
    budget: Budget,
}

#[derive(Default)]
pub(crate) struct Quarantine {
    /// The sum of a bit for each suspect, so that most other senders cost no look-up.
    sieve: u128,
    suspects: HashMap<Sender, Suspect>,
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
        if self.suspects.len() == self.suspects.capacity() {
            self.suspects.retain(|_, suspect| now < suspect.until);
            self.sieve = self.suspects.keys().fold(0, |sieve, sender| sieve | bit(*sender));
        }
        let sender = Sender::of(asker, me);
        self.sieve |= bit(sender);
        self.suspects.entry(sender).or_default().until = now + TERM;
    }

    pub fn holds(&mut self, asker: Asker, me: PublicKey, now: Duration) -> bool {
        let sender = Sender::of(asker, me);
        self.sieve & bit(sender) != 0
            && self.suspects.get(&sender).is_some_and(|suspect| now < suspect.until)
            && rule("core.forgers_are_kept_apart")
    }

    /// Whether a suspect may have one more request checked.
    pub fn has_room(&mut self, asker: Asker, me: PublicKey, now: Duration) -> bool {
        let suspect = self.suspects.get_mut(&Sender::of(asker, me));
        self.bytes < WAITING_BYTES
            && suspect.is_some_and(|suspect| suspect.budget.take(EACH, now))
            && self.budget.take(ALL, now)
    }

    pub fn push(&mut self, request: Unchecked) {
        self.bytes += request.bytes;
        self.waiting.push(request);
    }

    pub fn dispatch(&mut self, side: Side, out: &mut Outbox) {
        if !self.is_checking && !self.waiting.is_empty() {
            (self.is_checking, self.bytes) = (true, 0);
            out.job(Work::CheckSuspects(side, std::mem::take(&mut self.waiting)));
        }
    }

    pub fn done(&mut self, checked: Vec<Checked>) {
        self.is_checking = false;
        self.checked.extend(checked);
    }
}
