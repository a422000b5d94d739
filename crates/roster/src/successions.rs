//! Keys that have been replaced, and the tickets that an operator stands behind under its present and former keys.

use crate::{Folded, Listing, Record, Roster, Standing};
use keelway_format::{Change, Grants, NodeInfo, PublicKey, Ticket, Time};
use std::collections::BTreeMap;

/// The keys that have been replaced, each with the next. A key that has been replaced never comes back.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Successions {
    pub nodes: BTreeMap<PublicKey, PublicKey>,
    /// With the time of the change.
    pub operators: BTreeMap<PublicKey, (PublicKey, Time)>,
}

impl Successions {
    /// Takes in a record that has counted.
    pub(crate) fn note(&mut self, record: &Record, time: Time) {
        match *record {
            Record::NodeKey { old, new, .. } => _ = self.nodes.insert(old, new),
            Record::OperatorKey { old, new } => _ = self.operators.insert(old, (new, time)),
            _ => {}
        }
    }
}

impl Roster {
    /// The key under which the data folder of `node` goes on, if that is another.
    pub fn heir(&self, node: PublicKey) -> Option<PublicKey> {
        self.heirs(node).last()
    }

    /// Each key that has replaced this one of a node, in their order.
    pub fn heirs(&self, node: PublicKey) -> impl Iterator<Item = PublicKey> {
        std::iter::successors(Some(node), |key| self.successions.nodes.get(key).copied()).skip(1)
    }

    /// The latest key of a node, which stands for all that it has had.
    pub fn node_of(&self, key: PublicKey) -> PublicKey {
        self.heir(key).unwrap_or(key)
    }

    /// This key of an operator, and then each that has replaced it.
    fn keys_from(&self, operator: PublicKey) -> impl Iterator<Item = PublicKey> {
        let next = |key: &PublicKey| self.successions.operators.get(key).map(|(next, _)| *next);
        std::iter::successors(Some(operator), next)
    }

    /// The last key that has replaced this operator's key, or that key itself.
    pub fn latest_key(&self, operator: PublicKey) -> PublicKey {
        self.keys_from(operator).last().unwrap_or(operator)
    }

    /// What the stewards sign to remove the operator whose latest key this is. It retires all its nodes, and ends the
    /// grants of every key that it has had.
    pub fn dismissal(&self, operator: PublicKey) -> Change {
        let former = self.successions.operators.keys().filter(|key| self.latest_key(**key) == operator);
        Change::Revoke {
            keys: [&operator].into_iter().chain(former).copied().collect(),
            grants: Grants::Fall,
        }
    }

    /// Whether `ticket` gives way to `other`, which the same operator has signed with another of its keys.
    pub fn is_replaced_by(&self, ticket: &Ticket, other: &Ticket) -> bool {
        let rank = |one: &Ticket| {
            let is_latest = self.latest_key(one.operator) == one.operator;
            (self.has_issuer(one) && !self.is_withdrawn(one), one.issued, is_latest)
        };
        ticket.operator != other.operator
            && self.latest_key(ticket.operator) == self.latest_key(other.operator)
            && rank(ticket) < rank(other)
    }

    /// Whether a present operator stands behind this ticket. A former key's counts only if it is dated before that
    /// was replaced.
    pub fn has_issuer(&self, ticket: &Ticket) -> bool {
        self.successions.operators.get(&ticket.operator).is_none_or(|(_, until)| ticket.issued <= *until)
            && self.operators.contains_key(&self.latest_key(ticket.operator))
    }

    /// Whether its operator has withdrawn it: by naming its app, or the former key that signed it. No key withdraws
    /// what a later one has signed, since it may have been replaced because it had leaked.
    pub fn is_withdrawn(&self, ticket: &Ticket) -> bool {
        let signers = |named: PublicKey| {
            let all = self.withdrawals.range((named, PublicKey([0; 32]))..=(named, PublicKey([255; 32])));
            all.filter(|(_, through)| ticket.issued <= **through).map(|((_, signer), _)| *signer)
        };
        let mut signers =
            signers(ticket.app).chain(signers(ticket.operator).filter(|key| *key != ticket.operator));
        signers.any(|signer| self.keys_from(ticket.operator).any(|key| key == signer))
    }

    /// Whether `old` is an operator's present key, and `new` has never been another than its next.
    pub fn may_succeed(&self, old: PublicKey, new: PublicKey) -> bool {
        let is_replaced = |key| self.successions.operators.contains_key(key);
        old != new && self.operators.contains_key(&old) && !is_replaced(&old) && !is_replaced(&new)
    }

    pub(crate) fn replace_operator(&mut self, old: PublicKey, new: PublicKey) -> Folded {
        let name = self.operators.remove(&old).expect("the record was checked");
        self.operators.insert(new, name);
        let mut folded = Folded::default();
        for Listing { info, .. } in self.nodes.values_mut().filter(|one| one.info.operator == old) {
            info.operator = new;
            folded.nodes.push(info.key);
        }
        folded
    }

    pub(crate) fn replace_node(&mut self, old: PublicKey, new: PublicKey, url: String) {
        let former = self.nodes.get_mut(&old).expect("the record was checked");
        let standing = std::mem::replace(&mut former.standing, Standing::Retired);
        let info = NodeInfo { key: new, url, ..former.info.clone() };
        // A URL may end with the node's key, which is no part of its place.
        let is_moved = info.url.split('#').next() != former.info.url.split('#').next();
        let since = if is_moved { Some(self.size) } else { self.url_since.get(&old).copied() };
        self.url_since.extend(since.map(|since| (new, since)));
        self.nodes.insert(new, Listing { info, standing });
    }
}
