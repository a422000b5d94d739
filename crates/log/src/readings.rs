//! Holds back a change that was planned from a reading of the policy, once that reading is out of date.
//!
//! Clients read, decide and write, and may be paused in between. Such a write names its [`Reading`]. Only leaders
//! apply this rule, so no entry that has a number is judged by it.

use crate::{Log, Policy};
use borsh::{BorshDeserialize, BorshSerialize};
use keelway_format::{Action, Change, NotYet, Original, Reading, Seq, Setting, Write};

/// The last entries that can outdate a reading. Data, grants, guests and plain withdrawals are not among them, so
/// they starve no change.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct LastChanges {
    /// Of the closing time, its extension or its limit.
    closing: Seq,
    /// By the owners, of what an app's sweeps copy and may later have to copy otherwise.
    copied: Seq,
}

impl Policy {
    /// Notes a change that is about to be folded in.
    pub(crate) fn outdate_readings(&mut self, change: &Change, write: &Write, seq: Seq) {
        let is_copied = match change {
            Change::Recover(_) => true,
            _ if !self.owners().are_signers(&write.signers) => false,
            Change::SetOwners(_) | Change::Withdraw { copy_of: Some(Original::App { .. }), .. } => true,
            // A handover's withdrawal names a reading. The namespace's own names none.
            Change::Withdraw { .. } => write.body.order.has_missed(Reading { era: self.era(), seq }),
            _ => change.settings().iter().any(|one| matches!(one, Setting::Recovery(_) | Setting::App(_))),
        };
        if is_copied {
            self.last_changes.copied = seq;
        }
        if change.sets_closing() {
            self.last_changes.closing = seq;
        }
    }
}

impl Log {
    /// Why a leader holds back a change that the accept function takes, if it does. Every client can read both answers.
    pub fn holds_back(&self, write: &Write) -> Option<NotYet> {
        let Action::Change(change) = &write.body.action else { return None };
        let policy = self.policy()?;
        let LastChanges { closing, copied } = policy.last_changes;
        let last = Reading { era: policy.era(), seq: if change.sets_closing() { closing } else { copied } };
        match write.body.order.has_missed(last) {
            true => Some(NotYet::NotEntitled),
            false => self.closes_early(write),
        }
    }
}
