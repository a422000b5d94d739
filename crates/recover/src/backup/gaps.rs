//! What is left of a copy that has gaps.

use super::read::{BackupError, Copy, Data, Reader};
use super::{Claim, Entries, Gap};
use keelway_format::{Entry, Frontier, Hashed, Run, Seq, Write};
use keelway_log::Log;
use std::io::{Read, Seek};

/// Works out the claim of the first part of a copy, from that part's data.
pub(crate) struct Shortened<'a> {
    pub whole: &'a Claim,
    trimmed: (Frontier, Vec<Entry>),
    floor: Seq,
    log: Option<Log>,
}

impl<'a> Shortened<'a> {
    pub fn new(whole: &'a Claim) -> Self {
        Self { whole, trimmed: Default::default(), floor: whole.floor, log: None }
    }

    pub fn log(&mut self) -> &mut Log {
        self.log.get_or_insert_with(|| {
            let (tree, policy) = std::mem::take(&mut self.trimmed);
            Log::restore(Default::default(), self.whole.ns, tree, policy)
        })
    }

    /// It believes the data, which a [`Checker`](super::check::Checker) must then hold against the claim.
    pub fn take(&mut self, data: Data) {
        match data {
            Data::Remains(part) if part.tree.size() <= self.whole.size => {
                self.floor = self.floor.max(part.tree.size() + 1);
                self.trimmed.0 = part.tree;
                self.trimmed.1.extend(part.policy);
            }
            Data::Remains(_) => {}
            Data::Entries(entries) => {
                for Entry { write, time, .. } in entries.open().unwrap_or_default() {
                    self.log().append(&Hashed::new(write), time, |_, _| ());
                }
            }
        }
    }

    /// None if the part is empty, or lacks the trim that allows its floor.
    pub fn claim(mut self) -> Option<Claim> {
        let (whole, floor, log) = (self.whole, self.floor, &*self.log());
        let (size, floor) = (log.size(), floor.min(log.size() + 1));
        let policy =
            log.policy().filter(|policy| policy.may_start_at(floor) || whole.has_leave_for(floor))?;
        Some(Claim {
            size,
            root: log.tree().root(),
            resumed: policy.era(),
            floor,
            is_retained: policy.floor() < floor,
            head: whole.head.clone().filter(|head| head.item.size <= size),
            drops: whole.drops.clone(),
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
        Ok(shortened.claim())
    }
}

impl Copy {
    /// Whether it has all the entries of another copy's gap, or their remains if that gap comes first.
    pub fn fills(&self, gap: Gap) -> bool {
        self.claim.is_usable
            && self.claim.floor <= if gap.first == 1 { gap.last + 1 } else { gap.first }
            && gap.last <= self.claim.size
            && self.gaps.iter().all(|own| own.last < gap.first || gap.last < own.first)
    }
}

impl Entries {
    /// Those of them that are in `gap`, if any are.
    pub fn within(&self, gap: Gap) -> Option<Self> {
        let count: Seq = self.runs.iter().map(|run| Seq::from(run.count)).sum();
        let overlaps = self.first <= gap.last && gap.first < self.first.saturating_add(count);
        let mut opened = overlaps.then(|| self.open())?.ok()?;
        opened.retain(|entry| (gap.first..=gap.last).contains(&entry.seq));
        let is_old = |entry: &&Entry| Some(entry.seq) <= self.old_through && entry.write.is_old_use();
        let old_through = opened.iter().rfind(is_old).map(|entry| entry.seq);
        Some(Self { first: opened.first()?.seq, runs: runs(&opened), old_through })
    }
}

pub(crate) fn runs(entries: &[Entry]) -> Vec<Run> {
    let run = |entries: &[Entry]| {
        let mut writes = Vec::new();
        entries.iter().for_each(|entry| keelway_format::encode_into::<Write>(&entry.write, &mut writes));
        Run { time: entries[0].time, count: entries.len() as u32, writes: writes.into() }
    };
    entries.chunk_by(|a, b| a.time == b.time).map(run).collect()
}
