//! What is left of a copy that has gaps.

use super::read::{BackupError, Copy, Data, Reader};
use super::{Claim, Drops, Entries, Gap};
use keelway_format::{Action, Entry, Frontier, Hash, Hashed, Run, Seq};
use keelway_log::{Folded, Log};
use std::collections::BTreeSet;
use std::io::{Read, Seek};

/// Works out the claim of the first part of a copy, from that part's data.
pub(crate) struct Shortened<'a> {
    pub whole: &'a Claim,
    trimmed: (Frontier, Folded),
    /// The first entry that the data has.
    first: Seq,
    log: Option<Log>,
    roots: Option<&'a BTreeSet<(Seq, Hash)>>,
    /// The greatest size at which it had one of those roots.
    pub proved: Seq,
}

impl<'a> Shortened<'a> {
    pub fn new(whole: &'a Claim) -> Self {
        Self { whole, trimmed: Default::default(), first: 1, log: None, roots: None, proved: 0 }
    }

    pub fn seeking(self, roots: &'a BTreeSet<(Seq, Hash)>) -> Self {
        Self { roots: Some(roots), ..self }
    }

    fn compare_root(&mut self) {
        let (Some(roots), log) = (self.roots, &*self.log()) else { return };
        let size = log.size();
        if roots
            .range((size, Hash::default())..(size + 1, Hash::default()))
            .any(|(_, root)| *root == log.tree().root())
        {
            self.proved = size;
        }
    }

    pub fn log(&mut self) -> &mut Log {
        self.log.get_or_insert_with(|| {
            let (tree, policy) = std::mem::take(&mut self.trimmed);
            Log::of(Default::default(), self.whole.ns, tree, policy)
        })
    }

    /// It believes the data, which a [`Checker`](super::check::Checker) must then hold against the claim.
    pub fn take(&mut self, data: Data) {
        match data {
            Data::Remains(part) if part.tree.size() < Seq::MAX / 2 => {
                self.first = part.tree.size() + 1;
                self.trimmed.0 = part.tree;
                part.policy.iter().for_each(|entry| self.trimmed.1.add(entry));
            }
            Data::Remains(_) => {}
            Data::Entries(entries) => {
                let Ok(runs) = entries.runs.iter().map(Run::writes).collect::<Result<Vec<_>, _>>() else {
                    return;
                };
                for (run, writes) in entries.runs.iter().zip(runs) {
                    for write in writes {
                        self.log().append(&Hashed::new(write), run.time, |_, _| ());
                        self.compare_root();
                    }
                }
            }
        }
    }

    /// None if the part is empty, or if neither its own entries nor one of the `leaves` lets it start where it does.
    pub fn claim<'l>(mut self, leaves: impl Iterator<Item = &'l [Entry]>) -> Option<Claim> {
        let (whole, first, log) = (self.whole, self.first, &*self.log());
        let (size, policy, leaves) = (log.size(), log.policy()?, Vec::from_iter(leaves));
        let with_leave = |floor| match policy.may_start_at(floor) {
            true => Some((floor, Vec::new())),
            false => Some((
                floor,
                leaves.iter().find(|leave| crate::leave::allows(whole.ns, leave, floor))?.to_vec(),
            )),
        };
        let (floor, leave) =
            with_leave(whole.floor.max(first).min(size + 1)).or_else(|| with_leave(first))?;
        Some(Claim {
            size,
            root: log.tree().root(),
            resumed: policy.era(),
            floor,
            is_retained: policy.floor() < floor,
            head: whole.head.clone().filter(|head| head.item.size <= size),
            is_usable: true,
            drops: Drops { leave, ..whole.drops },
            ..*whole
        })
    }
}

impl<R: Read + Seek> Reader<R> {
    /// The claim that fits what [`Reader::read`] gives, if that is of any use.
    pub fn claim_before_gap(&mut self, copy: &Copy) -> Result<Option<Claim>, BackupError> {
        if !copy.is_damaged() {
            return Ok(copy.claim.is_usable.then(|| copy.claim.clone()));
        }
        let mut shortened = Shortened::new(&copy.claim);
        self.read(
            copy,
            |error| error,
            |data| {
                shortened.take(data);
                Ok(())
            },
        )?;
        Ok(shortened.claim([&self.stock(copy)?.leave[..]].into_iter()))
    }
}

impl Entries {
    pub fn last(&self) -> Seq {
        self.first + self.runs.iter().map(|run| Seq::from(run.count)).sum::<Seq>() - 1
    }

    /// Those of them that are in `gap`, if any are, and the rest of an atomic batch that it ends in.
    pub fn within(&self, gap: Gap) -> Option<Self> {
        let mut opened = self.open().ok()?;
        opened.retain(|entry| (gap.first..=gap.last).contains(&entry.seq));
        let is_old = |entry: &&Entry| Some(entry.seq) <= self.old_through && entry.write.is_old_use();
        let old_through = opened.iter().rfind(is_old).map(|entry| entry.seq);
        Some(Self { first: opened.first()?.seq, runs: runs(&opened), old_through })
    }
}

/// Those of the policy entries that are kept as they were written. An invitation's use is not.
pub(crate) fn whole_entries(mut policy: Vec<Entry>) -> Vec<Entry> {
    policy.retain(|entry| !matches!(entry.write.body.action, Action::Data { .. }));
    policy
}

pub(crate) fn runs(entries: &[Entry]) -> Vec<Run> {
    let run = |entries: &[Entry]| Run::of(entries[0].time, entries.iter().map(|entry| &entry.write));
    entries.chunk_by(|a, b| a.time == b.time).map(run).collect()
}
