//! Chooses what the new committee [withholds](Withheld) from each namespace: the last entries that some node had stored
//! and did not know to be committed.

use super::Backups;
use crate::backup::read::{Copy, Data};
use crate::backup::{Claim, Note};
use crate::holdings::Beyond;
use crate::plan::revocations::Lost;
use crate::withheld::Withheld;
use keelway_format::{
    Action, Change, Directory, Entry, Era, Hash, Hashed, NsId, Owners, Prefix, Run, Seq, Time, Write,
    check_writes,
};
use keelway_log::{Decision, Known, Log};
use keelway_marks::rule;
use std::collections::BTreeMap;

/// What the backups note of one namespace, by their positions.
#[derive(Default)]
pub(super) struct Tails {
    unsettled: BTreeMap<usize, BTreeMap<Seq, Run>>,
    withheld: BTreeMap<usize, Withheld>,
    /// The last run in the seed so far.
    last_seeded: Option<Run>,
}

/// For each backup and each committee in its present era, the time before which the backup lacks nothing of it.
pub(super) type Settled = BTreeMap<(usize, Prefix), Time>;

impl<R> Backups<R> {
    pub(super) fn tails(&self, directory: &Directory) -> (BTreeMap<NsId, Tails>, Settled) {
        let (mut tails, mut settled) = (BTreeMap::<NsId, Tails>::new(), Settled::new());
        for (at, reader) in self.readers.iter().enumerate() {
            for note in &reader.notes {
                match *note {
                    Note::Unsettled(ref one) => {
                        let runs = tails.entry(one.ns).or_default().unsettled.entry(at).or_default();
                        runs.insert(one.first, one.run.clone());
                    }
                    Note::Withheld(ref one) => {
                        _ = tails.entry(one.ns).or_default().withheld.insert(at, one.clone())
                    }
                    Note::Settled { committee, era, time } if era == directory.era_at(&committee) => {
                        let latest = settled.entry((at, committee)).or_default();
                        *latest = time.max(*latest);
                    }
                    _ => {}
                }
            }
        }
        (tails, settled)
    }

    /// What each backup notes beyond its copies, in the range of each new committee.
    pub(super) fn beyond(
        &self,
        owner_of: impl Fn(NsId) -> Option<Prefix>,
    ) -> BTreeMap<(Prefix, usize), Beyond> {
        let mut all = BTreeMap::<_, Beyond>::new();
        for (at, reader) in self.readers.iter().enumerate() {
            for note in &reader.notes {
                match note {
                    Note::Unsettled(one) if let Some(owner) = owner_of(one.ns) => {
                        all.entry((owner, at)).or_default().unsettled.push(one.clone())
                    }
                    Note::Withheld(one) if let Some(owner) = owner_of(one.ns) => {
                        all.entry((owner, at)).or_default().withheld.push(one.clone())
                    }
                    _ => {}
                }
            }
        }
        all
    }
}

impl Tails {
    pub fn see_seeded(&mut self, data: &Data) {
        if let Data::Entries(entries) = data {
            self.last_seeded = entries.runs.last().cloned();
        }
    }

    /// Whether an earlier recovery has barred a recovery key.
    pub fn has_bars(&self) -> bool {
        self.withheld.values().any(|one| one.heirs.is_some())
    }

    pub fn lift_bars(&mut self, is_lifted: impl Fn(&Withheld) -> bool) {
        self.withheld.values_mut().filter(|one| is_lifted(one)).for_each(|one| one.heirs = None);
    }

    /// The changes that stopped replicas have left, and that no other note shows.
    pub fn changes(&self) -> impl Iterator<Item = Write> {
        let runs = self.withheld.values().flat_map(|one| &one.tail);
        runs.flat_map(|run| run.writes().unwrap_or_default())
    }

    /// The creation of a namespace that no backup has a copy of. Entry 1 holds no data, so it need not be held back.
    pub fn creation(&self, ns: NsId, network: NsId) -> Option<Entry> {
        self.candidates().filter_map(|(_, runs)| runs.get(&1).cloned()).find_map(|run| {
            let write = Hashed::new(sound(&run, ns).into_iter().next()?);
            let is_accepted = Log::new(network, ns).judge(&write, run.time, Known::NEW) == Decision::Accept;
            is_accepted.then_some(Entry { seq: 1, time: run.time, write: write.write })
        })
    }

    fn candidates(&self) -> impl Iterator<Item = (Option<usize>, BTreeMap<Seq, Run>)> {
        let runs = |one: &Withheld| one.numbered().map(|(first, run)| (first, run.clone())).collect();
        let unsettled = self.unsettled.iter().map(|(at, runs)| (Some(*at), runs.clone()));
        unsettled.chain(self.withheld.values().map(move |one| (None, runs(one))))
    }

    /// The latest tail that continues `seed`. `copies` are those that it holds all of. `settled` gives the time before
    /// which a backup lacks nothing of the namespace's committee.
    pub fn best(
        &self,
        seed: &Claim,
        copies: &[(usize, &Copy)],
        settled: impl Fn(usize) -> Option<Time>,
    ) -> Vec<Run> {
        let is_whole = |(_, copy): &&(usize, &Copy)| copy.claim.is_usable && !copy.is_damaged();
        let dead_before = copies.iter().filter(is_whole).filter_map(|(at, _)| settled(*at)).max();
        let unsettled = self.unsettled.iter().filter_map(|(at, runs)| {
            let runs = runs.iter().map(|(first, run)| (*first, run));
            let tail = self.after(seed, last_in(*at, copies, seed)?, runs)?;
            // A later batch was committed without it.
            (Some(tail.first()?.time) >= dead_before || !rule("recover.dead_tails_are_left_out"))
                .then_some(tail)
        });
        let held = self.noted(seed, copies).filter_map(|one| self.after(seed, one.size, one.numbered()));
        let merit = |tail: &Vec<Run>| {
            (tail.last().map(|run| run.time), tail.iter().map(|run| run.count).sum::<u32>())
        };
        unsettled.chain(held).max_by_key(merit).unwrap_or_default()
    }

    /// What the backups withhold just after their copies.
    fn noted(&self, seed: &Claim, copies: &[(usize, &Copy)]) -> impl Iterator<Item = &Withheld> {
        let noted = self.withheld.iter().filter(|(at, one)| last_in(**at, copies, seed) == Some(one.size));
        noted.map(|(_, one)| one)
    }

    /// What to withhold from `seed` in `era`. `kept` is as in [`Withheld`], and the rest as for [`Self::best`].
    pub fn choose(
        &self,
        (seed, era): (&Claim, Era),
        copies: &[(usize, &Copy)],
        settled: impl Fn(usize) -> Option<Time>,
        (lost, kept): (&Lost, Seq),
    ) -> Withheld {
        let (ns, size, tail) = (seed.ns, seed.size, self.best(seed, copies, settled));
        // A namespace that was still frozen keeps what the earlier plan knew.
        let earlier = self.noted(seed, copies).filter(|one| one.size == size).max_by_key(|one| one.era);
        let kept = earlier.map_or(kept, |one| one.kept.clamp(1, kept));
        let handovers = match (earlier, lost.handovers()) {
            (Some(one), handovers) if handovers.is_empty() => one.handovers.clone(),
            (_, handovers) => handovers,
        };
        let is_sound = |run: &Run| sound(run, ns).len() as u32 == run.count;
        let handovers = Vec::from_iter(handovers.into_iter().filter(is_sound));
        let barred = self.withheld.values().filter(|one| one.heirs.is_some()).max_by_key(|one| one.era);
        let heirs = heirs(tail.iter().chain(&handovers))
            .or_else(|| barred?.heirs.clone())
            .filter(|_| rule("recover.replaced_recovery_keys_are_barred"));
        let mut withheld = Withheld { ns, era, size, kept, heirs, ..Withheld::default() };
        // Nothing may come between a batch that was cut and the entry that says so.
        if kept == size {
            withheld.handovers = handovers;
            withheld.last_words =
                earlier.iter().fold(lost.last_words.clone(), |words, one| one.last_words.and(words));
            withheld.tail = if rule("recover.tails_are_withheld") { tail } else { Vec::new() };
            withheld.shorten();
            withheld.successors = successors(&withheld.tail);
        }
        withheld
    }

    /// The sound entries past `seed` among runs that follow a copy of `last` entries. None if the seed has others under
    /// their numbers.
    fn after<'a>(
        &self,
        seed: &Claim,
        last: Seq,
        runs: impl Iterator<Item = (Seq, &'a Run)>,
    ) -> Option<Vec<Run>> {
        let (mut next, mut tail) = (last + 1, Vec::new());
        for (first, run) in runs.filter(|(first, _)| *first > last) {
            if first != next {
                break;
            }
            next = next.checked_add(run.count.into())?;
            let seeded = (seed.size + 1).saturating_sub(first);
            if (1..=run.count.into()).contains(&seeded) {
                let ours = self.last_seeded.as_ref()?;
                let theirs = run.decode().ok()?.into_iter().nth(seeded as usize - 1)?;
                (ours.time == run.time && ours.decode().ok()?.last()?.hash() == theirs.hash())
                    .then_some(())?;
            }
            if seeded < run.count.into() {
                let rest = run.skip(seeded).ok()?;
                let writes = sound(&rest, seed.ns);
                let count = writes.iter().map(|write| write.body.action.entries()).sum();
                let bytes: usize = writes.iter().map(Write::encoded_len).sum();
                tail.extend((count > 0).then(|| Run { count, writes: rest.writes.slice(..bytes), ..rest }));
                if count < rest.count {
                    break;
                }
            }
        }
        Some(tail)
    }
}

/// The last entry of the copy in the backup at this position, if `copies` has that.
fn last_in(at: usize, copies: &[(usize, &Copy)], seed: &Claim) -> Option<Seq> {
    let copy = copies.iter().find(|(backup, _)| *backup == at);
    copy.map(|(_, copy)| copy.last()).or((seed.size == 1).then_some(0))
}

/// A run's writes, up to the first that is damaged or must not be saved unasked. The leader judges their rights.
fn sound(run: &Run, ns: NsId) -> Vec<Write> {
    let writes = Vec::from_iter(Hashed::all(run.writes().unwrap_or_default()));
    let is_sound = |(write, checked): &(Hashed, Result<(), _>)| {
        let is_deletion = write.body.action.changes() == [Change::Delete];
        checked.is_ok()
            && write.body.ns == ns
            && write.is_whole()
            && write.resumed_era().is_none()
            && !is_deletion
    };
    let checked = check_writes(writes.iter());
    writes.into_iter().zip(checked).take_while(is_sound).map(|(write, _)| write.write).collect()
}

fn successors(tail: &[Run]) -> Option<Owners> {
    let writes = tail.iter().flat_map(|run| run.writes().unwrap_or_default());
    let named = writes.filter_map(|write| match write.body.action.changes() {
        [Change::SetOwners(owners) | Change::Recover(owners)] => Some(owners.clone()),
        _ => None,
    });
    named.last()
}

/// The commitments under which a takeover counts after these changes, if they replace the log's own.
fn heirs<'a>(runs: impl Iterator<Item = &'a Run>) -> Option<Vec<Hash>> {
    let (mut latest, mut taken_over) = (None, None);
    for write in runs.flat_map(|run| run.writes().unwrap_or_default()) {
        match &write.body.action {
            // Those who took over must be able to do so again, since the log names the former owners.
            Action::Change(change) if let Change::Recover(owners) = &**change => {
                (latest, taken_over) = (Some(None), Some(owners.commitment()))
            }
            Action::Change(change) if let Change::SetOwners(_) = **change => taken_over = None,
            Action::Change(change) => latest = change.recovery().or(latest),
            _ => {}
        }
    }
    latest.map(|latest| latest.into_iter().chain(taken_over).collect())
}
