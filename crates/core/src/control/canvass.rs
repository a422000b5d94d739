//! Asks around for news of the roster and of decrees, so that no group of nodes hears only itself.
//!
//! A peer names its decrees before it answers anything, and its answer has the size of its roster. So it is enough to
//! ask. A **round** goes through the address book, in an order of this node's own, until enough peers have answered.
//!
//! A decree may have replaced a node's committees while it was off. So its first round is made at once, and it signs no
//! batch until that is over. A node that hears too few asks ever more, and in the end everybody, unless it is itself run
//! late: nodes that start together on crowded hosts would then all dial each other.
//!
//! Later rounds take one turn in each review, and speed up where peers are silent.

use crate::host::Host;
use keelway_format::{Era, PublicKey};
use keelway_marks::{mark, rule};
use keelway_member::Output;
use keelway_member::committees::Committees;
use keelway_member::messages::peer::Message;
use keelway_roster::placement::{salt, scramble};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// The answers that end a round. Each peer that is asked costs a link.
const ENOUGH: usize = 16;
/// The first round gives up on silent peers after so many turns. A node that stalls meanwhile loses only one.
const FIRST_TURNS: u32 = 3;
/// From the last of those on, each turn asks this many times as many peers for each answer that it lacks.
const WIDENING: usize = 4;
/// A turn after which more peers are asked lasts this many times the node's patience, and this many turns at most.
const PATIENCES_PER_TURN: u32 = 8;
const LONGEST_TURN: u32 = 20;
/// It waits longer for a decree that a peer has named, but that peer may be lying.
const RUMOUR_TURNS: u32 = 30;
/// The most eras of one peer's that the first round waits for.
const ERAS_AWAITED: usize = 64;

#[derive(Default)]
pub(crate) struct Canvass {
    has_made_first_round: bool,
    turns: u32,
    turn_began: Duration,
    due: Duration,
    /// The rest of the round, from last to first.
    unasked: Vec<PublicKey>,
    answers: usize,
    /// Those that may still answer, and whether a link to each has broken since it was asked.
    awaited: BTreeMap<PublicKey, bool>,
    /// How many could not be reached in this turn.
    failures: usize,
    /// The first round's last turn in which a peer was asked.
    asked_in: u32,
    /// The decrees that peers have named during the first round.
    rumoured: BTreeSet<Era>,
    /// The nodes that are no peers, and have answered an introduction, each with how many decrees this node then had.
    pub introduced_to: BTreeSet<(usize, PublicKey)>,
}

impl Canvass {
    pub fn deadline(&self) -> Duration {
        self.due
    }

    pub fn awaits(&self, node: &PublicKey) -> bool {
        self.awaited.contains_key(node)
    }

    pub fn answered(&mut self, node: PublicKey) {
        self.answers += usize::from(self.awaited.remove(&node).is_some());
    }

    pub fn hear_of(&mut self, eras: &[Era]) {
        if !self.has_made_first_round {
            self.rumoured.extend(eras.iter().rev().take(ERAS_AWAITED));
        }
    }

    /// How many of those asked have stayed silent, unless enough others have answered.
    fn take_unheard(&mut self) -> usize {
        let unheard = std::mem::take(&mut self.awaited).len() + std::mem::take(&mut self.failures);
        if self.answers < ENOUGH { unheard } else { 0 }
    }

    fn next(&mut self, count: usize) -> Vec<PublicKey> {
        self.unasked.split_off(self.unasked.len().saturating_sub(count))
    }
}

impl Host {
    pub fn canvass(&mut self, committees: &mut Committees) {
        if self.control.canvass.has_made_first_round {
            self.take_later_turn();
        } else if !rule("core.starts_ask_for_decrees") || self.take_first_turn() {
            let period = self.tuning.repair.review_every;
            let (due, turns) = (self.now.elapsed + period + self.stagger(period), self.out.me.0[0].into());
            let failures = self.control.canvass.take_unheard();
            self.control.canvass =
                Canvass { has_made_first_round: true, due, turns, failures, ..Canvass::default() };
            self.view.may_sign = true;
            committees.visit(|_| true);
        }
    }

    /// The first break may be that of a link to this node's last process, so only the second counts.
    pub fn canvass_again(&mut self, node: PublicKey) {
        let canvass = &mut self.control.canvass;
        let Some(has_broken) = canvass.awaited.get_mut(&node) else { return };
        if std::mem::replace(has_broken, true) {
            canvass.awaited.remove(&node);
            canvass.failures += 1;
        } else {
            self.ask_for_news(node);
        }
    }

    /// Returns whether the first round is over.
    fn take_first_turn(&mut self) -> bool {
        let (now, mut peers) = (self.now.elapsed, Vec::new());
        if self.control.canvass.turns == 0 {
            self.begin_round();
            peers = self.roster_keepers();
            self.control.canvass.unasked.retain(|node| !peers.contains(node));
        }
        let canvass = &mut self.control.canvass;
        let (turn, lacking) =
            (self.member.tuning.listen / FIRST_TURNS, ENOUGH.saturating_sub(canvass.answers));
        let stretched = (PATIENCES_PER_TURN * self.member.link.strain.patience(now)).min(LONGEST_TURN * turn);
        let would_ask_more = canvass.turns > 0 && lacking > 0 && !canvass.unasked.is_empty();
        if canvass.due <= now && would_ask_more && now < canvass.turn_began + stretched {
            mark("core.starved_start_waits");
            canvass.due = (canvass.turn_began + stretched).min(now + turn);
        }
        let is_due = canvass.due <= now;
        let lacks_decree = canvass.rumoured.iter().any(|era| self.member.directory.decree(*era).is_none());
        let last_turn = if lacks_decree { RUMOUR_TURNS } else { FIRST_TURNS.max(canvass.asked_in + 2) };
        if is_due && canvass.turns >= last_turn {
            mark("core.start_gives_up_on_silent_peers");
            return true;
        } else if is_due {
            (canvass.turns, canvass.turn_began, canvass.due) = (canvass.turns + 1, now, now + turn);
        }
        let goes_on = canvass.turns < FIRST_TURNS || rule("core.starts_ask_everybody");
        if is_due && goes_on {
            let width = WIDENING.saturating_pow((canvass.turns + 1).saturating_sub(FIRST_TURNS));
            peers.extend(canvass.next(lacking.saturating_mul(width)));
        } else if canvass.awaited.is_empty() {
            peers.extend(canvass.next(lacking));
        }
        if !peers.is_empty() {
            canvass.asked_in = canvass.turns;
        }
        self.await_news(peers);
        self.control.canvass.awaited.is_empty() && !lacks_decree
    }

    fn take_later_turn(&mut self) {
        let (now, canvass) = (self.member.now.elapsed, &mut self.control.canvass);
        if now < canvass.due {
            return;
        }
        (canvass.turns, canvass.due) =
            (canvass.turns.wrapping_add(1), now + self.member.tuning.repair.review_every);
        let turn = canvass.turns as usize;
        let (unheard, patience) = (canvass.take_unheard(), self.member.link.strain.patience(now));
        let is_starved = PATIENCES_PER_TURN * patience > self.member.tuning.repair.review_every;
        let count = if is_starved { 1 } else { 1 + 2 * unheard };
        if canvass.unasked.is_empty() || canvass.answers >= ENOUGH || count >= self.nodes.len() {
            self.begin_round();
        }
        if rule("core.peers_are_asked_in_turn") {
            let peers = self.control.canvass.next(count);
            self.await_news(peers);
            // A node that some peer refuses goes by the word of them all.
            let wanted = if self.is_refused_by_any() { ENOUGH } else { 1 };
            in_turn(self.roster_keepers(), turn, wanted).for_each(|node| self.ask_for_news(node));
        }
        if rule("core.lost_nodes_are_called") {
            let lost = self.directory.decrees().flat_map(|known| known.decree.lost.iter().copied());
            in_turn(self.peers_among(lost), turn, ENOUGH).for_each(|node| self.tell_eras(node));
            self.call_retired(turn);
        }
    }

    /// A node that is retired or unlisted takes no link, so it gets the decree with an introduction. Any informed node
    /// may be the only one that reaches it, so all call it until it has answered.
    fn call_retired(&mut self, turn: usize) {
        let (folded, decrees) = (&self.control.folded, self.member.directory.decrees().count());
        let lost = self.directory.decrees().flat_map(|known| known.decree.lost.iter().copied());
        let is_due = |node: &PublicKey| {
            folded.last_known(node).is_some()
                && !self.is_peer(node)
                && !self.control.canvass.introduced_to.contains(&(decrees, *node))
                && *node != self.out.me
        };
        let due = Vec::from_iter(BTreeSet::from_iter(lost.filter(is_due)));
        let calls = in_turn(due, turn, ENOUGH).filter_map(|node| folded.last_known(&node));
        self.member.out.outputs.extend(calls.map(|info| Output::Introduce(Box::new(info.clone()))));
    }

    fn begin_round(&mut self) {
        let (mut peers, salt) = (self.peers_among(self.nodes.keys().copied()), salt(&self.out.me.0));
        peers.sort_by_key(|node| std::cmp::Reverse(scramble(salt, *node)));
        (self.control.canvass.unasked, self.control.canvass.answers) = (peers, 0);
    }

    /// The other members of the roster's committee.
    fn roster_keepers(&self) -> Vec<PublicKey> {
        self.peers_among(self.directory.owner(self.directory.network()).everyone().map(|member| member.node))
    }

    fn peers_among(&self, nodes: impl Iterator<Item = PublicKey>) -> Vec<PublicKey> {
        Vec::from_iter(BTreeSet::from_iter(nodes.filter(|node| *node != self.out.me && self.is_peer(node))))
    }

    fn await_news(&mut self, peers: Vec<PublicKey>) {
        for node in peers {
            self.control.canvass.awaited.insert(node, false);
            self.ask_for_news(node);
        }
    }

    fn ask_for_news(&mut self, node: PublicKey) {
        self.member.out.send(node, Message::HowAreYou(self.control.folded.roster.size));
        self.member.clocks.tell_in_passing(node, self.member.now, &mut self.member.out);
    }
}

/// Up to `count` of the nodes, and the next so many in the next turn.
fn in_turn(nodes: Vec<PublicKey>, turn: usize, count: usize) -> impl Iterator<Item = PublicKey> {
    let (first, count) = ((turn * count).checked_rem(nodes.len()).unwrap_or(0), count.min(nodes.len()));
    nodes.into_iter().cycle().skip(first).take(count)
}
