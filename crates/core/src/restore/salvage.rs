//! Finds the committed batches in a journal that has lost some of its records.
//!
//! A lost record may have replaced entries that are still to be read. So across a loss only terms count: an entry is
//! committed if a later one of its own term is.

use borsh::BorshDeserialize;
use keelway_format::{Era, Prefix};
use keelway_member::messages::batch::Batch;
use keelway_member::messages::record::{Checkpoint, Record, Step};
use keelway_raft::{Index, Term};
use keelway_recover::UnfiledHeads;
use keelway_store::{Disk, Salvaged, StoreError};
use std::collections::BTreeMap;

/// One committee's batches past the checkpoint.
#[derive(Default)]
pub(super) struct Batches {
    pub era: Era,
    /// In order.
    pub committed: Vec<Batch>,
    /// They are damaged, or not known to be committed.
    pub doubted: Vec<Batch>,
}

#[derive(Default)]
pub(super) struct Salvage {
    logs: BTreeMap<Prefix, Log>,
    heads: UnfiledHeads,
    losses: u64,
}

#[derive(Default)]
struct Log {
    batches: Batches,
    entries: BTreeMap<Index, Found>,
    /// The last entry of each term that is known to be committed.
    commits: BTreeMap<Term, Index>,
}

struct Found {
    term: Term,
    batch: Batch,
    losses_before: u64,
}

impl Salvage {
    pub fn restore(
        &mut self,
        disk: &Disk,
        committee: Prefix,
        checkpoint: Checkpoint,
    ) -> Result<(), StoreError> {
        self.logs.entry(committee).or_default().batches.era = checkpoint.seat.era();
        for at in checkpoint.tail {
            self.replay(keelway_store::salvage_record(disk, at)?, true);
        }
        Ok(())
    }

    /// `is_listed` says that a checkpoint names the record.
    pub fn replay(&mut self, record: Salvaged, is_listed: bool) {
        let is_sound = matches!(record, Salvaged::Sound(_));
        self.losses += u64::from(!is_sound);
        let (Salvaged::Sound(bytes) | Salvaged::Damaged(bytes)) = record else { return };
        let mut rest = &bytes[..];
        let (committee, step) = match Record::deserialize(&mut rest) {
            Ok(Record::Replica(committee, step)) => (committee, step),
            Ok(Record::Copy(committee, step)) if is_listed => (committee, step),
            Ok(record @ (Record::Heads(..) | Record::UncheckedHeads(_))) if is_sound => {
                return record.heads().for_each(|head| self.heads.add(head));
            }
            // No batch is in pieces.
            Ok(Record::Piece { .. }) | Err(_) => return self.losses += 1,
            Ok(
                Record::Import
                | Record::DataVersion(_)
                | Record::Needs { .. }
                | Record::Copy(..)
                | Record::Heads(..)
                | Record::UncheckedHeads(_),
            ) => return,
        };
        let log = self.logs.entry(committee).or_default();
        let batch = || Batch::parse(bytes.slice_ref(rest)).unwrap_or_default();
        match step {
            Step::Entry { .. } if !is_sound => log.batches.doubted.push(batch()),
            _ if !is_sound => {}
            Step::Entry { index, term, config } => {
                let batch = if config.is_none() { batch() } else { Batch::default() };
                log.entries.split_off(&index);
                log.entries.insert(index, Found { term, batch, losses_before: self.losses });
            }
            Step::Cut { from } => drop(log.entries.split_off(&from)),
            Step::Commit { index, term } => log.commit(index, term),
            Step::Restore(origin) => log.entries.retain(|index, _| *index > origin.base.index),
            Step::Create(seat, _) => {
                *log = Log::default();
                log.batches.era = seat.era();
            }
            Step::Retire | Step::Discard | Step::Abandon => *log = Log::default(),
            Step::Vote(_) => {}
        }
    }

    /// Takes out the committee's batches up to `index`.
    pub fn settle_through(&mut self, committee: Prefix, index: Index) -> Batches {
        self.logs.entry(committee).or_default().settle_through(index)
    }

    pub fn finish(self) -> (BTreeMap<Prefix, Batches>, UnfiledHeads) {
        let settle = |(committee, mut log): (Prefix, Log)| (committee, log.settle_through(Index::MAX));
        (self.logs.into_iter().map(settle).collect(), self.heads)
    }
}

impl Log {
    fn commit(&mut self, index: Index, term: Term) {
        let last = self.commits.entry(term).or_default();
        *last = index.max(*last);
    }

    fn settle_through(&mut self, last: Index) -> Batches {
        let mut successor = None;
        let settled = Vec::from_iter(self.entries.extract_if(..=last, |_, _| true));
        for (index, Found { term, batch, losses_before }) in settled.into_iter().rev() {
            if self.commits.get(&term) >= Some(&index) || successor == Some((index + 1, losses_before)) {
                self.commit(index, term);
                self.batches.committed.push(batch);
                successor = Some((index, losses_before));
            } else {
                self.batches.doubted.push(batch);
            }
        }
        self.batches.committed.reverse();
        let next = Batches { era: self.batches.era, ..Batches::default() };
        std::mem::replace(&mut self.batches, next)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn committed(steps: &[Option<Step>]) -> usize {
        let (mut salvage, root) = (Salvage::default(), Prefix::default());
        let sound = |step| Salvaged::Sound(keelway_format::encode(&Record::Replica(root, step)).into());
        steps.iter().for_each(|step| salvage.replay(step.clone().map_or(Salvaged::Missing, sound), false));
        salvage.finish().0[&root].committed.len()
    }

    #[test]
    fn an_entry_that_a_lost_record_may_have_replaced_is_not_taken_for_committed() {
        let entry = |index, term| Some(Step::Entry { index, term, config: None });
        let commit = |index, term| Some(Step::Commit { index, term });
        assert_eq!(committed(&[entry(1, 1), None, entry(3, 1), entry(4, 1), commit(3, 1)]), 2);
        assert_eq!(committed(&[entry(1, 1), None, entry(2, 2), commit(2, 2)]), 1);
        assert_eq!(committed(&[entry(1, 1), None, entry(3, 1), entry(4, 2), commit(4, 2)]), 3);
    }
}
