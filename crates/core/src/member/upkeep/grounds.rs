//! The most that a namespace's trims and retentions, past and present, can have let go.
//!
//! A majority works out each floor before it is committed. A member that later has only one node's word for a floor
//! cannot repeat that, but it can see that nothing in the policy explains the floor. These bounds are never below a
//! floor that a sound committee has agreed, since that was worked out for a time which the log has reached.

use super::changes;
pub(crate) use crate::messages::notes::Grounds;
use keelway_format::{Change, Entry, NsId, Retention, Seq, Time};
use keelway_store::{self as store, Disk, StoreError};

/// How far the stamp of a floor's batch may be behind the time for which the floor was worked out.
pub(crate) const STAMP_LAG_MS: u64 = 5_000;
/// One answer ends once this many policy entries have been read for it.
const READ_PER_ANSWER: usize = 1 << 16;

impl Grounds {
    pub const ANY: Self = Self { below: Seq::MAX, aged: Time(0) };

    /// Whether they explain a gap up to entry `last`, which was stamped `since` or later.
    pub fn explain(self, last: Seq, since: Time) -> bool {
        last < self.below || since < self.aged
    }
}

/// The entries of a namespace that are in a leader's log, and perhaps not in its index.
#[derive(Default)]
pub(crate) struct Unapplied {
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
    entries: usize,
}

impl History {
    fn read(disk: &Disk, ns: NsId, unapplied: &[Entry], now: Time) -> Result<Self, StoreError> {
        let (mut history, mut from) = (Self::default(), Some(1));
        while let Some(first) = from {
            let (entries, more) = store::read_policy(disk, ns, first, Seq::MAX)?;
            entries.iter().for_each(|entry| history.fold(entry));
            from = entries.last().filter(|_| more).map(|last| last.seq + 1);
        }
        unapplied.iter().for_each(|entry| history.fold(entry));
        history.end_retention(Seq::MAX, now);
        Ok(history)
    }

    fn fold(&mut self, entry: &Entry) {
        self.entries += 1;
        for change in changes(entry) {
            match *change {
                Change::Trim { floor } => self.trimmed = self.trimmed.max(floor.min(entry.seq)),
                Change::Delete => self.trimmed = entry.seq + 1,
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

/// The grounds for what this disk has dropped of the first few namespaces, at the log time `now`.
pub(crate) fn for_gaps(
    disk: &Disk,
    namespaces: Vec<(NsId, Option<Unapplied>)>,
    now: Time,
) -> Result<Vec<(NsId, Grounds)>, StoreError> {
    let (mut all, mut read) = (Vec::new(), 0);
    for (ns, unapplied) in namespaces {
        let Some(Unapplied { changes, bytes }) = unapplied else {
            all.push((ns, Grounds::ANY));
            continue;
        };
        let held = store::held_bytes(disk, ns)? + bytes;
        let History { trimmed, aged, sized, entries, .. } = History::read(disk, ns, &changes, now)?;
        let sized = sized.filter(|(fewest, _)| *fewest <= held).map_or(0, |(_, until)| until);
        all.push((ns, Grounds { below: trimmed.max(sized), aged }));
        read += entries;
        if read >= READ_PER_ANSWER {
            break;
        }
    }
    Ok(all)
}

/// `floor`, or as much of it as this disk's copy of the namespace explains at the log time `now`.
pub(crate) fn explained(disk: &Disk, ns: NsId, floor: Seq, now: Time) -> Result<Seq, StoreError> {
    let History { trimmed, aged, sized, .. } = History::read(disk, ns, &[], now)?;
    let most = store::highest_floor(disk, ns, floor, |extent, bytes_after| match sized {
        _ if extent.time < aged => extent.last() + 1,
        Some((fewest, until)) if fewest <= bytes_after => until.min(extent.last() + 1),
        // Another member's runs may be cut within this one.
        Some((fewest, until)) if fewest <= bytes_after + u64::from(extent.len) => until.min(extent.last()),
        _ => 0,
    })?;
    Ok(floor.min(most.max(trimmed)))
}
