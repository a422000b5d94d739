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
        for (start, end) in part.ids.iter().map(|(_, seen)| seen.covers().into_inner()) {
            self.set(start.max(from), end.min(last).min(start.saturating_add(Seq::from(BATCH_ENTRIES) - 1)));
        }
        let excused = part.forgotten.through.max(from.saturating_sub(1)).min(last);
        part.next.is_some() || std::mem::take(self).count_after(excused) >= last - excused
    }

    /// Sets these entries' bits a word at a time, since this runs on the core's thread.
    fn set(&mut self, first: Seq, last: Seq) {
        for word in (first / 64..=last / 64).filter(|_| first <= last) {
            let (low, high) = (first.max(word * 64) % 64, last.min(word * 64 + 63) % 64);
            let chunk =
                self.chunks.entry(word / CHUNK_WORDS as Seq).or_insert_with(|| Box::new([0; CHUNK_WORDS]));
            chunk[word as usize % CHUNK_WORDS] |= (u64::MAX << low) & (u64::MAX >> (63 - high));
        }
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

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{RngExt, SeedableRng, rngs::ChaCha8Rng};
    use std::collections::BTreeSet;

    #[test]
    fn it_counts_as_a_set_of_numbers_does() {
        for seed in 0..200 {
            let (mut random, mut tally, mut all) =
                (ChaCha8Rng::seed_from_u64(seed), Tally::default(), BTreeSet::new());
            for _ in 0..seed % 20 {
                let first: Seq = random.random_range(1..9_000);
                let last = first - 1 + random.random_range(0..[3, 70, 1_024][seed as usize % 3]);
                tally.set(first, last);
                all.extend(first..=last);
            }
            let excused = random.random_range(0..9_000);
            assert_eq!(tally.count_after(excused), all.range(excused + 1..).count() as Seq, "seed {seed}");
        }
    }
}
