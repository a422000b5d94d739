//! The shapes of the changes of policy that may go ahead of other writes. Whether one does depends on its signers'
//! rights, which only the leader can judge.

use keelway_format::{Action, Change, Write, WriteId};

/// A grant or revocation of more keys than this is a long list.
const FEW_KEYS: usize = 128;

fn change(write: &Write) -> Option<&Change> {
    match &write.body.action {
        Action::Change(change) => Some(change),
        _ => None,
    }
}

/// A withdrawal counts as one.
pub fn is_revocation(write: &Write) -> bool {
    matches!(change(write), Some(Change::Revoke { .. } | Change::Withdraw { .. }))
}

pub fn is_long_list(write: &Write) -> bool {
    change(write).is_some_and(|change| change.listed_keys().len() > FEW_KEYS)
}

/// Whether the right signers would make it urgent: it is a change that waits for no other write, and no bulk grant.
/// A part of a long list names the part before it, but is sent only once that is saved.
pub fn may_be_urgent(write: &Write) -> bool {
    change(write).is_some()
        && write.body.order.predecessor().is_none_or(|before| matches!(before.id, WriteId::Named { .. }))
        && (is_revocation(write) || !is_long_list(write))
}
