//! Which entries a copy has, and where in its file, so that a plan can take any of them.

use super::gaps::{runs, whole_entries};
use super::read::{Copy, Reader};
use super::{Entries, Gap, Record};
use crate::frames::FileError;
use crate::leave::Gathering;
use keelway_format::{Entry, Seq};
use std::io::{Read, Seek};
use std::ops::RangeInclusive;

#[derive(Default)]
pub(crate) struct Stock {
    /// How many entries its remains stand for.
    pub trimmed: Seq,
    /// In order.
    stretches: Vec<Stretch>,
    /// The numbers of its atomic batches, in order.
    batches: Vec<RangeInclusive<Seq>>,
    /// What its entries on either side of any gap add up to, with the leave that it claims.
    pub leave: Vec<Entry>,
}

/// Consecutive entries in one frame.
#[derive(Clone, Copy)]
pub(crate) struct Stretch {
    pub seqs: Gap,
    frame: u64,
}

impl Stock {
    /// Its first entries past `size`.
    pub fn after(&self, size: Seq) -> Option<Stretch> {
        let mut next = *self.stretches.get(self.stretches.partition_point(|one| one.seqs.last <= size))?;
        next.seqs.first = next.seqs.first.max(size + 1);
        Some(next)
    }

    /// The last entry of the write that has entry `seq`.
    pub fn end_of_write(&self, seq: Seq) -> Seq {
        let batch = self.batches.get(self.batches.partition_point(|batch| *batch.end() < seq));
        batch.filter(|batch| batch.contains(&seq)).map_or(seq, |batch| *batch.end())
    }

    fn add(&mut self, entry: Entry, frame: u64, leave: &mut Gathering) {
        match self.stretches.last_mut() {
            Some(last) if entry.seq <= last.seqs.last => return,
            Some(last) if (last.frame, last.seqs.last + 1) == (frame, entry.seq) => last.seqs.last += 1,
            _ => self.stretches.push(Stretch { seqs: Gap { first: entry.seq, last: entry.seq }, frame }),
        }
        self.batches
            .extend(Some(entry.span()).filter(|all| *all.start() < entry.seq && *all.end() == entry.seq));
        leave.add(entry);
    }
}

impl<R: Read + Seek> Reader<R> {
    pub fn stock(&mut self, copy: &Copy) -> Result<Stock, FileError> {
        let (mut stock, mut leave, mut from) = (Stock::default(), Gathering::default(), copy.earlier.start);
        while from < copy.data.end {
            self.frames.go_to(from)?;
            let entries = match self.frames.next()? {
                Record::Remains(part) if part.tree.size() <= copy.claim.size => {
                    stock.trimmed = part.tree.size();
                    whole_entries(part.policy)
                }
                Record::Entries(entries) if copy.data.contains(&from) => entries.open().unwrap_or_default(),
                _ => Vec::new(),
            };
            let entries = entries.into_iter().filter(|entry| (1..=copy.last()).contains(&entry.seq));
            entries.for_each(|entry| stock.add(entry, from, &mut leave));
            from = self.frames.end;
        }
        stock.leave = leave.join(copy.claim.drops.leave.clone());
        Ok(stock)
    }

    pub fn read_stretch(&mut self, Stretch { seqs, frame }: Stretch) -> Result<Entries, FileError> {
        self.frames.go_to(frame)?;
        let entries = match self.frames.next()? {
            Record::Entries(entries) => entries.within(seqs),
            Record::Remains(mut part) => {
                part.policy.retain(|entry| (seqs.first..=seqs.last).contains(&entry.seq));
                Some(Entries { first: seqs.first, runs: runs(&part.policy), old_through: None })
            }
            _ => None,
        };
        entries.ok_or_else(|| self.frames.damaged())
    }
}
