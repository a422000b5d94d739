//! Limits what any node of the roster can make this one do with a short question.
//!
//! Whoever wants a chain, a listing or a hearing asks again, so such questions are dropped past a budget. News that
//! must be acted on cannot be dropped, but acting on it once for all the inputs of a poll is enough.

use crate::host::Host;
use crate::messages::peer::Message;
use keelway_flow::{Budget, Rate};
use keelway_format::PublicKey;
use keelway_marks::{mark, rule};
use std::collections::{BTreeMap, BTreeSet};

/// For each peer. Every answer counts as at least one.
const ANSWERS_KIB: Rate = Rate::new(1024, 16 << 10);
/// Budgets that are whole are forgotten once there are this many, or twice as many as the last time left.
const FIRST_SWEEP: usize = 64;

/// What makes a node look at all its replicas.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Round {
    Reask,
    Report,
}

#[derive(Default)]
pub struct Favours {
    budgets: BTreeMap<PublicKey, Budget>,
    sweep_at: usize,
    /// Those that were made since the node last sent anything.
    rounds: BTreeSet<(PublicKey, Round)>,
    /// The size of the answers to look-ups that were made since then, and the connections that have had one.
    pub(crate) located_bytes: usize,
    pub(crate) located_for: BTreeSet<(PublicKey, keelway_peer::Session)>,
}

impl Favours {
    pub fn polled(&mut self) {
        self.rounds.clear();
        self.located_for.clear();
        self.located_bytes = 0;
    }
}

impl Host {
    /// Whether to pass over a peer's message.
    pub fn ignores(&mut self, from: PublicKey, message: &Message) -> bool {
        let round = match message {
            Message::ChainAfter(..)
            | Message::RollCall(_)
            | Message::WhatIsLeft(..)
            | Message::Describe(_)
            | Message::TicketsOf(_)
            | Message::WhichTicket(_) => {
                return !self.may_oblige(from);
            }
            Message::ReaskAll => Round::Reask,
            Message::HowAreYou(_) => Round::Report,
            _ => return false,
        };
        !self.link.favours.rounds.insert((from, round)) && rule("core.one_round_for_each_poll")
    }

    pub fn may_oblige(&self, node: PublicKey) -> bool {
        let budget = self.link.favours.budgets.get(&node);
        let is_spent = budget.is_some_and(|budget| budget.is_spent(ANSWERS_KIB, self.now.elapsed));
        if is_spent {
            mark("core.peer_asks_too_much");
        }
        !(is_spent && rule("core.answers_to_peers_have_a_budget"))
    }

    /// Sends `node` an answer, at the cost of its budget.
    pub fn oblige(&mut self, node: PublicKey, answer: Message) {
        self.charge_for(node, &answer);
        self.out.send(node, answer);
    }

    pub fn charge_for(&mut self, node: PublicKey, answer: &impl borsh::BorshSerialize) {
        let (Favours { budgets, sweep_at, .. }, now) = (&mut self.link.favours, self.now.elapsed);
        if budgets.len() >= FIRST_SWEEP.max(*sweep_at) {
            budgets.retain(|_, budget| !budget.is_whole(now));
            *sweep_at = 2 * budgets.len();
        }
        let bytes = borsh::object_length(answer).expect("a message has a length");
        budgets.entry(node).or_default().spend_kib(bytes, ANSWERS_KIB, now);
    }
}
