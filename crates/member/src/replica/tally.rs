//! Checks that a copy of trimmed entries brings the ID of every one of them.
//!
//! Each entry has exactly one ID. If a source had lost one, its write would count as new on every
//! member that copied from there, and could land twice.

use keelway_format::Seq;
use keelway_store::Remains;
use std::collections::BTreeMap;

const CHUNK_WORDS: usize = 64;
const CHUNK_ENTRIES: Seq = 64 * CHUNK_WORDS as Seq;

/// The entries whose IDs have come so far. It takes a bit for each, since they come in no order and may repeat.
#[derive(Default)]
pub(super) struct Tally {
    chunks: BTreeMap<Seq, Box<[u64; CHUNK_WORDS]>>,
    count: Seq,
}

impl Tally {
    /// Counts a part of the copy of the entries from `from` on. Returns false if it is the last, and an ID is missing.
    pub fn add(&mut self, from: Seq, part: &Remains) -> bool {
        let last = part.tree.size();
        let ids = part.ids.iter().filter(|(_, seen)| !seen.is_signing());
        for seq in ids.map(|(_, seen)| seen.seq).filter(|seq| (from..=last).contains(seq)) {
            let chunk = self.chunks.entry(seq / CHUNK_ENTRIES).or_insert_with(|| Box::new([0; CHUNK_WORDS]));
            let (word, bit) = (&mut chunk[(seq % CHUNK_ENTRIES / 64) as usize], 1 << (seq % 64));
            self.count += Seq::from(*word & bit == 0);
            *word |= bit;
        }
        part.next.is_some() || std::mem::take(self).count > last - from
    }
}
