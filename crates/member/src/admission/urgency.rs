//! Which changes of policy go ahead of other writes at the leader.
//!
//! Urgency comes from the signers' rights. Whatever else has the shape of a change waits as data does.

use crate::spaces::Tip;
use keelway_format::{Hashed, Time};
use keelway_marks::rule;
use keelway_peer::{is_long_list, is_revocation};

/// A write's place in its namespace's queue at the leader.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Urgency {
    /// It takes away rights that were granted. Nothing goes before it, so no key can put off its own revocation.
    Revocation,
    /// Any other change by the owners or an admin, but for a long list.
    Change,
    Ordinary,
}

impl Urgency {
    /// For a write that [`keelway_peer::may_be_urgent`]. `tip` is None while the namespace is asleep.
    pub fn of(write: &Hashed, tip: Option<&Tip>, time: Time) -> Self {
        if !rule("core.urgency_comes_from_rights") {
            return if is_revocation(write) { Self::Revocation } else { Self::Ordinary };
        }
        let is_accepted = |tip: &&Tip| tip.allows(write, time, None);
        match tip.filter(is_accepted).and_then(|tip| tip.log.policy()) {
            Some(policy) if policy.takes_rights_away(&write.body.action) => Self::Revocation,
            Some(policy) if policy.is_governed_by(write) && !is_long_list(write) => Self::Change,
            _ => Self::Ordinary,
        }
    }
}
