//! Which tickets an operator stands behind: those of its present key and of its former ones, less those withdrawn.

use crate::Roster;
use keelway_format::{PublicKey, Ticket};

impl Roster {
    /// The last key that has replaced this operator's key, or that key itself.
    pub fn latest_key(&self, operator: PublicKey) -> PublicKey {
        let next = |key: &PublicKey| self.successions.operators.get(key).map(|(next, _)| *next);
        std::iter::successors(Some(operator), next).last().unwrap_or(operator)
    }

    /// The present operator whose ticket this is. A former key's counts only if it is dated before that was replaced.
    pub fn issuer(&self, ticket: &Ticket) -> Option<PublicKey> {
        let is_in_time =
            self.successions.operators.get(&ticket.operator).is_none_or(|(_, until)| ticket.issued <= *until);
        Some(self.latest_key(ticket.operator)).filter(|key| is_in_time && self.operators.contains_key(key))
    }

    /// Whether its operator has withdrawn it: by naming its app, or the former key that signed it.
    pub fn is_withdrawn(&self, ticket: &Ticket) -> bool {
        let signers = |named: PublicKey| {
            let all = self.withdrawals.range((named, PublicKey([0; 32]))..=(named, PublicKey([255; 32])));
            all.filter(|(_, through)| ticket.issued <= **through).map(|((_, signer), _)| *signer)
        };
        let mut signers =
            signers(ticket.app).chain(signers(ticket.operator).filter(|key| *key != ticket.operator));
        signers.any(|signer| self.latest_key(signer) == self.latest_key(ticket.operator))
    }
}
