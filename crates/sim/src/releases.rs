//! Which entries of each era's log came from a survivor's tail, by the seeds that nodes have been sent.
//!
//! A log says that an era begins with such entries, and nothing tells whether another log has the very same ones. So a
//! reader must undo its own and read them again. That holds only between two logs that did not get the entry from one
//! and the same `Resume`.

use keelway_format::{Era, Hash, NsId, Run, Seq, Write};
use keelway_recover::{Piece, SeedPart};
use std::collections::BTreeMap;

#[derive(Default)]
pub(crate) struct Releases {
    /// By the era of a log, the era of the earlier `Resume` that released each of its numbers.
    inherited: BTreeMap<(NsId, Era, Seq), Era>,
    /// The write that each era holds back under each number.
    withheld: BTreeMap<(NsId, Era, Seq), Hash>,
}

impl Releases {
    pub fn see_seed(&mut self, era: Era, part: &SeedPart) {
        let writes = |run: &Run| run.decode().unwrap_or_default();
        for piece in &part.pieces {
            match piece {
                Piece::Remains(part) => {
                    part.policy.iter().for_each(|one| self.inherit(era, one.seq, &one.write))
                }
                Piece::Entries { first, runs, .. } => (*first..)
                    .zip(runs.iter().flat_map(writes))
                    .for_each(|(seq, one)| self.inherit(era, seq, &one)),
                Piece::Withheld(held) => {
                    let tail = (held.size + 1..).zip(held.tail.iter().flat_map(writes));
                    self.withheld.extend(tail.map(|(seq, write)| ((held.ns, era, seq), write.hash())));
                }
                _ => {}
            }
        }
    }

    fn inherit(&mut self, era: Era, seq: Seq, write: &Write) {
        if let (Some(by), Some(kept), None) = (write.resumed_era(), write.body.kept(), write.body.expect_seq)
        {
            self.inherited.extend((kept + 1..seq).map(|seq| ((write.body.ns, era, seq), by)));
        }
    }

    /// Whether a reader that had this entry in the first era may be told to undo it in the second, though it is there.
    pub fn may_return(&self, ns: NsId, (seq, write): (Seq, Hash), eras: [Era; 2]) -> bool {
        let [then, now] = eras.map(|era| {
            let is_own = self.withheld.get(&(ns, era, seq)) == Some(&write);
            is_own.then_some(era).or(self.inherited.get(&(ns, era, seq)).copied())
        });
        then != now
    }
}
