//! Finds all that a journal proves, for the backup of a node whose index is damaged.
//!
//! The index still speaks for each namespace whose rows can be read. The others come from the batches of the whole
//! journal, which has lost what the cleaner has moved or erased. Their entries are held in memory.
//!
//! A recovery gives numbers again, so a journal that has seen one may hold several histories of a namespace. There an
//! entry counts only if a certified head bears it out, or if it was committed in the latest era and goes on from the index.

use super::backup::JournalTail;
use super::salvage::{Batches, Salvage};
use borsh::BorshDeserialize;
use bytes::Bytes;
use keelway_format::{Certified, Era, Head, NsId, Prefix, Run, Seq, Write};
use keelway_member::messages::batch::{Batch, Op, Section};
use keelway_member::messages::record::{Record, Step};
use keelway_raft::Index;
use keelway_recover::{Committed, Unapplied};
use keelway_store::{self as store, Disk, Salvaged, StoreError};
use std::collections::BTreeMap;

impl JournalTail {
    /// As [`JournalTail::read`], from the journal's first record on. `damage` is what is wrong with the index.
    pub fn read_without_index(disk: &Disk, prefix: Prefix, damage: String) -> Result<Self, StoreError> {
        let is_old = store::skipped_0_3(disk).unwrap_or(false);
        let (copies, unapplied, salvage) = Default::default();
        let mut search = Search { disk, prefix, is_old, era: 0, copies, unapplied, salvage };
        store::salvage_journal(disk, |record| search.take(record))?;
        let (logs, _) = std::mem::take(&mut search.salvage).finish();
        logs.into_values().for_each(|batches| search.take_batches(batches));
        let (unapplied, unsettled) = search.finish();
        Ok(Self { unapplied, unsettled, damage: Some(damage) })
    }
}

struct Search<'a> {
    disk: &'a Disk,
    prefix: Prefix,
    is_old: bool,
    /// The latest that the journal has shown so far.
    era: Era,
    copies: BTreeMap<NsId, Found>,
    unapplied: Unapplied,
    salvage: Salvage,
}

/// What the journal has of one namespace beyond what the index gives.
#[derive(Default)]
struct Found {
    /// The size of the index's copy, unless some of its rows are damaged.
    indexed: Option<Seq>,
    /// By first number, each with whether it is known to be committed.
    runs: BTreeMap<Seq, (Committed, bool)>,
    heads: Vec<Certified<Head>>,
    /// The floor that the log has agreed for a retention.
    floor: Seq,
}

impl Search<'_> {
    fn take(&mut self, record: Salvaged) {
        let (is_sound, bytes) = match &record {
            Salvaged::Sound(bytes) => (true, bytes.clone()),
            Salvaged::Damaged(bytes) => (false, bytes.clone()),
            Salvaged::Missing => (false, Bytes::new()),
        };
        let mut rest = &bytes[..];
        let (before, after) = match Record::deserialize(&mut rest) {
            Ok(record @ (Record::Heads(..) | Record::UncheckedHeads(_))) if is_sound => {
                return self.take_heads(record);
            }
            Ok(Record::Import) => {
                self.take_batch(&Batch::parse(bytes.slice_ref(rest)).unwrap_or_default(), is_sound);
                (None, None)
            }
            Ok(Record::Replica(committee, step)) if is_sound => match step {
                Step::Create(seat, _) => {
                    self.settle(Some((committee, Index::MAX)));
                    self.see_era(seat.era());
                    (None, None)
                }
                Step::Retire | Step::Discard | Step::Abandon => (Some((committee, Index::MAX)), None),
                Step::Restore(origin) => (Some((committee, origin.base.index)), None),
                Step::Commit { index, .. } => (None, Some((committee, index))),
                Step::Vote(_) | Step::Entry { .. } | Step::Cut { .. } => (None, None),
            },
            _ => (None, None),
        };
        self.settle(before);
        self.salvage.replay(record, false);
        self.settle(after);
    }

    /// What was committed before an era began may have been left out of it.
    fn see_era(&mut self, era: Era) {
        if era > self.era {
            self.era = era;
            for found in self.copies.values_mut() {
                found.runs.values_mut().for_each(|(_, is_committed)| *is_committed = false);
                found.floor = 0;
            }
        }
    }

    /// Takes a committee's batches up to an index, once no later record can tell more of them.
    fn settle(&mut self, through: Option<(Prefix, Index)>) {
        if let Some((committee, index)) = through {
            let batches = self.salvage.settle_through(committee, index);
            self.take_batches(batches);
        }
    }

    fn take_batches(&mut self, Batches { committed, doubted, .. }: Batches) {
        doubted.iter().for_each(|batch| self.take_batch(batch, false));
        committed.iter().for_each(|batch| self.take_batch(batch, true));
    }

    fn take_batch(&mut self, batch: &Batch, is_committed: bool) {
        let is_old = self.is_old;
        for (section @ &Section { ns, first, .. }, at) in batch.sections() {
            let mut run = batch.entries((section, at));
            if run.count > 0
                && let Some(found) = self.found(ns)
                && Some(first.saturating_add(Seq::from(run.count) - 1)) > found.indexed
                && (is_committed || run.decode().is_ok())
            {
                // A copy, so that one run does not keep a whole segment in memory.
                run.writes = Bytes::copy_from_slice(&run.writes);
                let entries = Committed { ns, first, run, old_through: batch.old_through(ns, is_old) };
                found.insert(entries, is_committed);
            }
        }
        for op in batch.header.ops.iter().filter(|_| is_committed) {
            match *op {
                Op::Ticket(ref ticket) if !self.unapplied.tickets.contains(ticket) => {
                    self.unapplied.tickets.push(**ticket)
                }
                Op::Trim { ns, floor, .. } => {
                    self.found(ns).into_iter().for_each(|found| found.floor = floor.max(found.floor))
                }
                _ => {}
            }
        }
    }

    fn take_heads(&mut self, record: Record) {
        for head in record.heads() {
            self.see_era(head.certificate.statement.era());
            if let Some(found) = self.found(head.item.ns).filter(|found| Some(head.item.size) > found.indexed)
            {
                found.heads.push(head);
            }
        }
    }

    fn found(&mut self, ns: NsId) -> Option<&mut Found> {
        let new = || Found { indexed: store::size_if_whole(self.disk, ns).ok(), ..Found::default() };
        self.prefix.covers(ns).then(|| self.copies.entry(ns).or_insert_with(new))
    }

    /// Returns the entries that count, and how many others there are.
    fn finish(self) -> (Unapplied, u64) {
        let Self { disk, era, copies, mut unapplied, .. } = self;
        let mut doubted = Vec::new();
        for (ns, found) in copies {
            // What is left of the index's copy serves better, if the journal has lost some of those entries.
            let partial = || store::size(disk, ns).ok().filter(|size| found.unbroken() < *size);
            let indexed = found.indexed.or_else(partial);
            if indexed.is_none() {
                unapplied.unindexed.insert(ns);
            }
            let heads = found.heads.into_iter().filter(|head| Some(head.item.size) > indexed);
            heads.for_each(|head| unapplied.heads.add(head));
            let is_one_history = era == 0 || indexed > Some(0);
            for (entries, is_committed) in found.runs.into_values() {
                if is_committed && is_one_history { unapplied.add(entries) } else { doubted.push(entries) }
            }
            if found.floor > 0 {
                unapplied.raise_floor(ns, found.floor);
            }
        }
        unapplied.has_gaps = true;
        let unsettled = unapplied.add_certified(disk, doubted);
        (unapplied, unsettled)
    }
}

fn end_of(entries: &Committed) -> Seq {
    entries.first.saturating_add(entries.run.count.into())
}

impl Found {
    /// How many entries it has from entry 1 on, with no gap.
    fn unbroken(&self) -> Seq {
        let next = |next: Seq, (one, _): &(Committed, bool)| {
            if one.first <= next { next.max(end_of(one)) } else { next }
        };
        self.runs.values().fold(1, next) - 1
    }

    /// Entries with another stamp under the same numbers are of another history, and the later one stands.
    fn insert(&mut self, new: Committed, is_committed: bool) {
        let earlier = self.runs.range(..end_of(&new)).rev().map(|(_, one)| one);
        let overlapped = Vec::from_iter(earlier.take_while(|(old, _)| end_of(old) > new.first));
        let differs = overlapped.iter().any(|(old, _)| old.run.time != new.run.time);
        let outweighs = |(old, is_sure): &&(Committed, bool)| match differs {
            true => *is_sure && !is_committed,
            false => old.first <= new.first && end_of(&new) <= end_of(old) && *is_sure >= is_committed,
        };
        if overlapped.iter().any(outweighs) {
            return;
        }
        if differs {
            self.runs.split_off(&new.first);
            if let Some((old, _)) =
                self.runs.values_mut().next_back().filter(|(old, _)| end_of(old) > new.first)
            {
                old.run = first_of(&old.run, (new.first - old.first) as usize);
            }
        }
        self.runs.insert(new.first, (new, is_committed));
    }
}

/// The writes that lie wholly among the run's first `count` entries.
fn first_of(run: &Run, count: usize) -> Run {
    let (writes, mut entries) = (run.writes().unwrap_or_default(), 0);
    let fits = |write: &&Write| {
        entries += write.body.action.entries() as usize;
        entries <= count
    };
    Run::of(run.time, writes.iter().take_while(fits))
}
