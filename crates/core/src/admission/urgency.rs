//! Which changes of policy go ahead of other writes.
//!
//! Urgency comes from the signers' rights, which only the leader can judge. A gateway does not hold the
//! policy, so it lets each connection put a little before the leader at once, and bars the keys that the
//! leader turns away. Whatever else has the shape of a change waits as data does.

use crate::intake::{Ask, What};
use crate::spaces::Tip;
use keelway_format::{Action, Change, Hashed, Time, Write};
use keelway_log::Decision;
use keelway_marks::rule;

/// A grant or revocation of more keys than this is a long list.
const FEW_KEYS: usize = 128;
/// A connection gets no further pass while it has this much out on passes.
const CONNECTION_PASS_BYTES: usize = 16 << 10;
/// No long list gets a pass while a node has this much out on passes.
const NODE_PASS_BYTES: usize = 1 << 20;

fn change(write: &Write) -> Option<&Change> {
    match &write.body.action {
        Action::Change(change) => Some(change),
        _ => None,
    }
}

pub(crate) fn is_revocation(write: &Write) -> bool {
    matches!(change(write), Some(Change::Revoke { .. }))
}

pub(super) fn is_long_list(write: &Write) -> bool {
    matches!(change(write), Some(Change::Grant { keys, .. } | Change::Revoke { keys, .. }) if keys.len() > FEW_KEYS)
}

/// Whether the right signers would make it urgent: it is a change that waits for no other write, and no bulk grant.
pub(crate) fn may_be_urgent(write: &Write) -> bool {
    change(write).is_some() && write.body.after.is_none() && (is_revocation(write) || !is_long_list(write))
}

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
    /// For a write that [`may_be_urgent`]. `tip` is None while the namespace is asleep.
    pub fn of(write: &Hashed, tip: Option<&Tip>, time: Time) -> Self {
        if !rule("core.urgency_comes_from_rights") {
            return if is_revocation(write) { Self::Revocation } else { Self::Ordinary };
        }
        let is_accepted = |tip: &&Tip| tip.judge(write, time) == Decision::Accept;
        match tip.filter(is_accepted).and_then(|tip| tip.log.policy()) {
            Some(policy) if policy.takes_rights_away(&write.body.action) => Self::Revocation,
            Some(policy) if policy.is_governed_by(write) && !is_long_list(write) => Self::Change,
            _ => Self::Ordinary,
        }
    }
}

/// The bytes of the changes that a connection, or a whole gateway, has sent past its own queues.
#[derive(Default)]
pub(crate) struct Passes(usize);

impl Passes {
    /// Whether a connection that has these passes out may have one for `ask`.
    pub fn allow(&self, ask: &Ask, node: &Self) -> bool {
        let What::Write(write) = &ask.what else { return false };
        may_be_urgent(write)
            && ((self.0 < CONNECTION_PASS_BYTES && (node.0 < NODE_PASS_BYTES || !is_long_list(write)))
                || !rule("core.urgency_comes_from_rights"))
    }

    pub fn take(&mut self, ask: &Ask, node: &mut Self) {
        (self.0, node.0) = (self.0 + ask.bytes, node.0 + ask.bytes);
    }

    pub fn give_back(&mut self, ask: &Ask, node: &mut Self) {
        (self.0, node.0) = (self.0 - ask.bytes, node.0 - ask.bytes);
    }
}
