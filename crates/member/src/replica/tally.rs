//! Checks that a copy of trimmed entries brings the ID of every one of them, past those that its source may have forgotten.
//!
//! Each entry has exactly one ID, or is in its atomic batch's span. If a source had lost one, its write would count as new on every
//! member that copied from there, and could land twice.

use keelway_format::{Seq, limits::BATCH_ENTRIES};
use keelway_store::Remains;
use std::collections::BTreeMap;

const CHUNK_WORDS: usize = 64;
const CHUNK_ENTRIES: Seq = 64 * CHUNK_WORDS as Seq;

/// The entries whose IDs have come so far. It takes a bit for each, since they come in no order and may repeat.
#[derive(Default)]
pub(super) struct Tally {
    chunks: BTreeMap<Seq, Box<[u64; CHUNK_WORDS]>>,
}

impl Tally {
    /// Counts a part of the copy of the entries from `from` on. Returns false if it is the last, and an ID is missing.
    pub fn add(&mut self, from: Seq, part: &Remains) -> bool {
        let last = part.tree.size();
        let covered = part.ids.iter().flat_map(|(_, seen)| seen.covers().take(BATCH_ENTRIES as usize));
        for seq in covered.filter(|seq| (from..=last).contains(seq)) {
            let chunk = self.chunks.entry(seq / CHUNK_ENTRIES).or_insert_with(|| Box::new([0; CHUNK_WORDS]));
            let (word, bit) = (&mut chunk[(seq % CHUNK_ENTRIES / 64) as usize], 1 << (seq % 64));
            *word |= bit;
        }
        let excused = part.forgotten.through.max(from.saturating_sub(1)).min(last);
        part.next.is_some() || std::mem::take(self).count_after(excused) >= last - excused
    }

    fn count_after(self, excused: Seq) -> Seq {
        let words =
            self.chunks.into_iter().flat_map(|(at, chunk)| (at * CHUNK_ENTRIES..).step_by(64).zip(*chunk));
        let after = |(first, word): (Seq, u64)| {
            word.unbounded_shr(excused.saturating_add(1).saturating_sub(first).min(64) as u32)
        };
        words.map(after).map(|word| Seq::from(word.count_ones())).sum()
    }
}
