//! The most that a namespace's trims and retentions, past and present, can have let go.
//!
//! A majority works out each floor before it is committed. A member that later has only one node's word for a floor
//! cannot repeat that, but it can see that nothing in the policy explains the floor. These bounds are never below a
//! floor that a sound committee has agreed, since that was worked out for a time which the log has reached.
//! They count the bytes of changes too, as floors that 0.5.0 and earlier agreed did.

use super::changes;
use super::floors::Given;
use crate::messages::copies::Leave;
use borsh::{BorshDeserialize, BorshSerialize};
use keelway_format::{Change, Entry, NsId, Retention, Seq, Time};
use keelway_marks::rule;
use keelway_recover::leave::{Gathering, Rights};
use keelway_store::{self as store, Disk, Fold, Folding, Slot, StoreError};

/// How far the stamp of a floor's batch may be behind the time for which the floor was worked out.
pub(crate) const STAMP_LAG_MS: u64 = 5_000;
/// One answer ends once this many bytes of policy entries have been read for it.
const READ_PER_ANSWER: u64 = 8 << 20;
/// It takes no second leave that would bring its entries past this size.
const BYTES_PER_ANSWER: usize = 1 << 20;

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

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct History {
    retention: Retention,
    trimmed: Seq,
    aged: Time,
    /// The lowest limit on bytes, and the entry that ended the last one.
    sized: Option<(u64, Seq)>,
}

impl History {
    fn at(mut self, now: Time) -> Self {
        self.end_retention(Seq::MAX, now);
        self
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

impl Fold for History {
    const SLOT: Option<Slot> = Some(Slot::Retention);

    fn new(_: NsId) -> Self {
        Self::default()
    }

    fn add(&mut self, entry: Entry) {
        self.fold(&entry);
    }
}

/// What a policy holds for a leave: the entries that make one, and the rights by which another's is judged.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Evidence {
    gathering: Gathering,
    rights: Rights,
}

impl Fold for Evidence {
    const SLOT: Option<Slot> = Some(Slot::Leave);

    fn new(ns: NsId) -> Self {
        Self { gathering: Gathering::default(), rights: Rights::new(ns) }
    }

    fn add(&mut self, entry: Entry) {
        self.rights.learn(&entry);
        self.gathering.add(entry);
    }
}

/// This disk's leave for what it has dropped of the first few namespaces. That of the first may be only a part.
/// It has no entry up to `after`.
pub(crate) fn leave(
    disk: &Disk,
    namespaces: Vec<(NsId, Unapplied)>,
    after: Seq,
) -> Result<Vec<Leave>, StoreError> {
    let (mut all, mut read, mut sent) = (Vec::new(), 0, 0);
    for (ns, Unapplied { changes, bytes }) in namespaces {
        let own = Folding::<Evidence>::of_all(disk, ns)?;
        read += own.unstored_bytes();
        let mut gathering = own.sum.gathering;
        changes.into_iter().for_each(|entry| gathering.add(entry));
        // A recovery may have lost the trim that this disk's floor rests on.
        let mut entries = gathering.join(store::kept_leave(disk, ns)?);
        entries.retain(|entry| after < entry.seq);
        let mut leave = Leave { ns, entries, bytes: store::held_bytes(disk, ns)? + bytes };
        if rule("core.leaves_are_bounded") {
            leave.cut();
            sent += leave.entry_bytes();
        }
        if sent > BYTES_PER_ANSWER && !all.is_empty() {
            break;
        }
        all.push(leave);
        if read >= READ_PER_ANSWER || sent > BYTES_PER_ANSWER {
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
        let (mut last, mut later) = (store::size(disk, ns)?, Vec::new());
        let Evidence { gathering: own, mut rights } = Folding::of_all(disk, ns)?.sum;
        let mut history: History = Folding::of_all(disk, ns)?.sum;
        for entry in entries {
            if last < entry.seq && (rights.admit(&entry) || !rule("core.leave_is_signed")) {
                last = entry.seq;
                rights.learn(&entry);
                history.fold(&entry);
                later.push(entry);
            }
        }
        let History { trimmed, aged, sized, .. } = history.at(now);
        let sized = sized.filter(|(fewest, _)| *fewest <= bytes).map_or(0, |(_, until)| until);
        all.push((ns, Grounds { leave: own.join(later), below: trimmed.max(sized), aged }));
    }
    Ok(all)
}

/// `floor`, or as much of it as this disk's copy of the namespace explains at the log time `now`.
pub(crate) fn explained(disk: &Disk, ns: NsId, floor: Seq, now: Time) -> Result<Seq, StoreError> {
    explained_by(Folding::of_all(disk, ns)?.sum, disk, (ns, floor, now))
}

/// The same, if `history` is that of all its policy entries.
pub(super) fn explained_by(
    history: History,
    disk: &Disk,
    (ns, floor, now): Given,
) -> Result<Seq, StoreError> {
    let History { trimmed, aged, sized, .. } = history.at(now);
    let most = store::highest_floor(disk, ns, floor, |extent, bytes_after| match sized {
        _ if extent.time < aged => extent.last() + 1,
        Some((fewest, until)) if fewest <= bytes_after => until.min(extent.last() + 1),
        // Another member's runs may be cut within this one.
        Some((fewest, until)) if fewest <= bytes_after + u64::from(extent.len) => until.min(extent.last()),
        _ => 0,
    })?;
    Ok(floor.min(most.max(trimmed)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use keelway_format::{Action, Body, FirstPolicy, PublicKey, Setting, WriteId};
    use keelway_log::Policy;
    use rand::{RngExt, SeedableRng, rngs::ChaCha8Rng};

    /// A seeded policy of trims and retentions.
    fn policy(seed: u64) -> Vec<Entry> {
        let first = FirstPolicy::plain(NsId([9; 32]), PublicKey([1; 32]), "queue");
        let (ns, mut random) = (first.id(), ChaCha8Rng::seed_from_u64(seed));
        let entry = |seq: Seq| {
            let dice = random.random::<[u8; 3]>().map(u64::from);
            let limit = |die: u64| (die > 80).then_some(die * 1_000);
            let action = Action::change(match dice[0] % 4 {
                0 => Change::Trim { floor: dice[1] % 40 },
                1 => Change::set([Setting::MaxAge(limit(dice[1]))]),
                2 => Change::set([Setting::MaxBytes(limit(dice[1]))]),
                _ => {
                    Change::SetRetention(Retention { max_age_ms: limit(dice[1]), max_bytes: limit(dice[2]) })
                }
            });
            let action = if seq == 1 { Action::Create(Box::new(first.clone())) } else { action };
            let body = Body::new(ns, WriteId::Auto { deadline: Time(0), nonce: seq }, action);
            Entry { seq, time: Time(1_000_000 + seq * 10_000), write: body.with_shares(Vec::new()) }
        };
        (1..=1 + seed % 100).map(entry).collect()
    }

    fn fold<'a>(entries: impl Iterator<Item = &'a Entry>) -> (History, Option<Seq>) {
        let (mut history, mut policy) = (History::default(), None);
        for entry in entries {
            history.fold(entry);
            Policy::fold(&mut policy, &entry.write, entry.seq);
        }
        let barred = policy.and_then(|policy| (1..200).find(|floor| !policy.may_start_at(*floor)));
        (history.at(Time(2_010_000)), barred)
    }

    #[test]
    fn a_few_entries_explain_all_that_a_whole_policy_does() {
        for seed in 0..1_000 {
            let (all, mut gathering) = (policy(seed), Gathering::default());
            all.iter().for_each(|entry| gathering.add(entry.clone()));
            let leave = gathering.join(Vec::new());
            assert!(leave.len() <= 12, "seed {seed}");
            let (whole, barred) = fold(all.iter());
            for size in (1..=all.len()).step_by(1 + all.len() / 4) {
                let later = leave.iter().filter(|entry| entry.seq > size as Seq);
                let (short, barred_by_leave) = fold(all[..size].iter().chain(later));
                assert_eq!(
                    (short.trimmed, short.sized, barred_by_leave),
                    (whole.trimmed, whole.sized, barred)
                );
                assert!(short.aged >= whole.aged, "seed {seed}");
            }
        }
    }
}
