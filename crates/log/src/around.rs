//! Who may write one entry, from policy entries that are seen once and in order.

use crate::closing::ClosingBounds;
use crate::policy::Policy;
use keelway_format::{Author, Entry, Era, Head, PublicKey, Seq, Time};

/// Whether a key may write data at some number.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MayWrite {
    Yes,
    /// If the entry is stamped before this closing time, which policy entries cannot tell.
    Before(Time),
    /// If the soft close has not come, which depends on the time of a data entry.
    WhileOpen,
    NotWriter,
    /// The namespace was recovered in `era`, and takes nothing but its owners' `Resume`.
    Frozen {
        era: Era,
    },
    /// Its owners have resumed it in `era` for themselves alone. Grants stand, and count again once it is opened.
    Shut {
        era: Era,
    },
    Revoked {
        at: Seq,
    },
    Closed,
    Deleted {
        at: Seq,
    },
}

/// What the policy entries before and after one number say of it.
#[derive(Clone, Default)]
pub struct Around {
    /// None for the number after the head.
    seq: Option<Seq>,
    policy: Option<Box<Policy>>,
    closing: ClosingBounds,
    /// The time of the last entry before it.
    before: Time,
    /// The first entry that is not before it, and how many of those are no data.
    after: Option<Entry>,
    changes: Seq,
}

impl Around {
    pub fn new(seq: Option<Seq>) -> Self {
        Self { seq, ..Self::default() }
    }

    /// Takes in the next policy entry, which must have been checked.
    pub fn see(&mut self, entry: &Entry) {
        if self.seq.is_none_or(|seq| entry.seq < seq) {
            Policy::fold(&mut self.policy, &entry.write, entry.seq);
            self.closing.see(entry);
            self.before = entry.time;
        } else {
            self.after.get_or_insert_with(|| entry.clone());
            self.changes += Seq::from(entry.write.body.action.invitation().is_none());
        }
    }

    /// As of the head that proves the entries. None if no known policy governs the number.
    pub fn may_write(&self, key: &PublicKey, head: Head, head_era: Era) -> Option<MayWrite> {
        let seq = Some(self.seq.unwrap_or(head.size + 1)).filter(|seq| seq.saturating_sub(1) <= head.size)?;
        let (policy, after) = (self.policy.as_deref()?, self.after.as_ref());
        let this = after.filter(|entry| entry.seq == seq);
        let invited = this.is_some_and(|entry| {
            entry.write.body.action.invitation().is_some() && entry.write.author() == Author::Key(*key)
        });
        let (earliest, latest) = if seq > head.size {
            (head.time, Time(u64::MAX))
        } else {
            (this.map_or(self.before, |entry| entry.time), after.map_or(head.time, |entry| entry.time))
        };
        let is_soft = policy.closing.extend_ms.is_some();
        let is_closed = if seq + self.changes <= head.size {
            // No data follows a close.
            Some(false)
        } else {
            self.closing.at(&Head { size: seq - 1, time: earliest, ..head }, 0).state().closed
        };
        // A freeze is no entry. It shows in the head's certificate, or in the `Resume` that ended it.
        let era = match this.and_then(|entry| entry.write.resumed_era()) {
            Some(era) => era,
            _ if seq > head.size => head_era,
            _ => policy.era(),
        };
        Some(if let Some(at) = policy.deleted_at() {
            MayWrite::Deleted { at }
        } else if policy.is_frozen(era) {
            MayWrite::Frozen { era }
        } else if let Some(at) = policy.revoked_at(key) {
            MayWrite::Revoked { at }
        } else if is_closed == Some(true) {
            MayWrite::Closed
        } else if !invited && !policy.may_write(key, Time(0)) {
            if policy.is_shut() { MayWrite::Shut { era } } else { MayWrite::NotWriter }
        } else if is_soft {
            is_closed.map_or(MayWrite::WhileOpen, |_| MayWrite::Yes)
        } else {
            policy.closing_time().filter(|closing| *closing <= latest).map_or(MayWrite::Yes, MayWrite::Before)
        })
    }
}
