//! The most that a namespace's trims and retentions, past and present, can have let go.
//!
//! A majority works out each floor before it is committed. A member that later has only one node's word for a floor
//! cannot repeat that, but it can see that nothing in the policy explains the floor. These bounds are never below a
//! floor that a sound committee has agreed, since that was worked out for a time which the log has reached.
//! They count the bytes of changes too, as floors that 0.5.0 and earlier agreed did.

use super::changes;
use crate::messages::copies::Leave;
use keelway_format::{Change, Entry, NsId, Retention, Seq, Time};
use keelway_log::Policy;
use keelway_marks::rule;
use keelway_recover::leave::{join, keep};
use keelway_store::{self as store, Disk, StoreError};

/// How far the stamp of a floor's batch may be behind the time for which the floor was worked out.
pub(crate) const STAMP_LAG_MS: u64 = 5_000;
/// One answer ends once this many policy entries have been read for it, or this many are in it.
const READ_PER_ANSWER: usize = 1 << 16;
const SENT_PER_ANSWER: usize = 1 << 10;

/// Why a node's disk may lack the first entries of a namespace.
#[derive(Clone)]
pub struct Grounds {
    /// The signed entries that give them.
    pub leave: Vec<Entry>,
    /// A trim or a limit on bytes explains a gap below this.
    below: Seq,
    /// A limit on age explains the loss of what was stamped before this.
    aged: Time,
}

impl Grounds {
    /// Whether they explain a gap up to entry `last`, which was stamped `since` or later.
    pub(crate) fn explain(&self, last: Seq, since: Time) -> bool {
        last < self.below || since < self.aged
    }
}

/// The entries of a namespace that are in a leader's log, and perhaps not in its index.
#[derive(Default)]
pub struct Unapplied {
    pub changes: Vec<Entry>,
    pub bytes: u64,
}

#[derive(Default)]
struct History {
    retention: Retention,
    trimmed: Seq,
    aged: Time,
    /// The lowest limit on bytes, and the entry that ended the last one.
    sized: Option<(u64, Seq)>,
}

impl History {
    fn of(entries: &[Entry], now: Time) -> Self {
        let mut history = Self::default();
        entries.iter().for_each(|entry| history.fold(entry));
        history.end_retention(Seq::MAX, now);
        history
    }

    fn fold(&mut self, entry: &Entry) {
        for change in changes(entry) {
            match *change {
                Change::Trim { floor } => self.trimmed = self.trimmed.max(floor.min(entry.seq)),
                Change::Delete => self.trimmed = entry.seq.saturating_add(1),
                _ if let Some(retention) = self.retention.after(change) => {
                    self.end_retention(entry.seq, entry.time);
                    self.retention = retention;
                }
                _ => {}
            }
        }
    }

    fn end_retention(&mut self, seq: Seq, time: Time) {
        if let Some(age_ms) = self.retention.max_age_ms {
            self.aged = self.aged.max(Time(time.plus_ms(STAMP_LAG_MS).0.saturating_sub(age_ms)));
        }
        if let Some(bytes) = self.retention.max_bytes {
            let (fewest, until) = self.sized.unwrap_or((bytes, seq));
            self.sized = Some((fewest.min(bytes), until.max(seq)));
        }
    }
}

/// Those of the policy entries on this disk that [`keep`] keeps. It adds the number that it has read to `read`.
fn bearing(disk: &Disk, ns: NsId, read: &mut usize) -> Result<Vec<Entry>, StoreError> {
    let (mut kept, mut from) = (Vec::new(), Some(1));
    while let Some(first) = from {
        let (entries, more) = store::read_policy(disk, ns, first, Seq::MAX)?;
        (from, *read) = (entries.last().filter(|_| more).map(|last| last.seq + 1), *read + entries.len());
        entries.into_iter().for_each(|entry| keep(&mut kept, entry));
    }
    Ok(kept)
}

/// This disk's leave for what it has dropped of the first few namespaces.
pub(crate) fn leave(disk: &Disk, namespaces: Vec<(NsId, Unapplied)>) -> Result<Vec<Leave>, StoreError> {
    let (mut all, mut read, mut sent) = (Vec::new(), 0, 0);
    for (ns, Unapplied { changes, bytes }) in namespaces {
        let mut entries = bearing(disk, ns, &mut read)?;
        changes.into_iter().for_each(|entry| keep(&mut entries, entry));
        // A recovery may have lost the trim that this disk's floor rests on.
        join(&mut entries, store::kept_leave(disk, ns)?);
        sent += entries.len();
        all.push(Leave { ns, entries, bytes: store::held_bytes(disk, ns)? + bytes });
        if read >= READ_PER_ANSWER || sent >= SENT_PER_ANSWER {
            break;
        }
    }
    Ok(all)
}

/// The grounds that another node's leave gives at the log time `now`. This disk's own entries go first, and a later one
/// counts only if it is none of those again, and its signers had the right.
pub(crate) fn check(disk: &Disk, leave: Vec<Leave>, now: Time) -> Result<Vec<(NsId, Grounds)>, StoreError> {
    let mut all = Vec::new();
    for Leave { ns, entries, bytes } in leave {
        let (mut last, mut known, mut policy) = (store::size(disk, ns)?, bearing(disk, ns, &mut 0)?, None);
        known.iter().for_each(|entry| Policy::fold(&mut policy, &entry.write, entry.seq));
        for entry in entries {
            let is_signed = || keelway_recover::leave::may_follow(ns, (&known, policy.as_deref()), &entry);
            if last < entry.seq && (is_signed() || !rule("core.leave_is_signed")) {
                last = entry.seq;
                Policy::fold(&mut policy, &entry.write, entry.seq);
                known.push(entry);
            }
        }
        let History { trimmed, aged, sized, .. } = History::of(&known, now);
        let sized = sized.filter(|(fewest, _)| *fewest <= bytes).map_or(0, |(_, until)| until);
        all.push((ns, Grounds { leave: known, below: trimmed.max(sized), aged }));
    }
    Ok(all)
}

/// `floor`, or as much of it as this disk's copy of the namespace explains at the log time `now`.
pub(crate) fn explained(disk: &Disk, ns: NsId, floor: Seq, now: Time) -> Result<Seq, StoreError> {
    let History { trimmed, aged, sized, .. } = History::of(&bearing(disk, ns, &mut 0)?, now);
    let most = store::highest_floor(disk, ns, floor, |extent, bytes_after| match sized {
        _ if extent.time < aged => extent.last() + 1,
        Some((fewest, until)) if fewest <= bytes_after => until.min(extent.last() + 1),
        // Another member's runs may be cut within this one.
        Some((fewest, until)) if fewest <= bytes_after + u64::from(extent.len) => until.min(extent.last()),
        _ => 0,
    })?;
    Ok(floor.min(most.max(trimmed)))
}
