//! A gateway's load, and its guess at that of its neighbours.
//!
//! **Load** is counted in receipts a second, to which live pages add.

use keelway_format::wire::Verdicts;
use keelway_format::{Page, Seq, Verdict};
use std::time::Duration;

/// A live page counts as one receipt, and as one more for each so many bytes.
const BYTES_PER_RECEIPT: usize = 16 << 10;
/// A neighbour is taken to have up to this many times its even share of a log's writes.
const UNEVENNESS: usize = 2;
/// But no less than this gateway's over this, since all the writers may be near.
const LEAST_DIVISOR: usize = 8;

#[derive(Clone, Copy, Default)]
pub(super) struct Load {
    receipts: usize,
    pages: usize,
    /// The lowest and the highest number that was given. Within one log they show what all gateways have sent.
    numbers: Option<(Seq, Seq)>,
    span: Duration,
}

impl Load {
    /// That of so many writes with no answer. They say nothing of the neighbours, who are taken to have the least.
    pub fn offered(writes: usize, span: Duration) -> Self {
        Self { receipts: writes, pages: 0, numbers: Some((0, writes as Seq)), span }
    }

    /// Returns what they count for, as does [`Load::add_page`].
    pub fn add_receipts(&mut self, batch: &Verdicts) -> usize {
        self.receipts += batch.verdicts.len();
        for judged in &batch.verdicts {
            if let Verdict::Saved(seq) = judged.verdict {
                self.add_number(seq);
            }
        }
        batch.verdicts.len()
    }

    fn add_number(&mut self, seq: Seq) {
        self.numbers = Some(self.numbers.map_or((seq, seq), |(low, high)| (low.min(seq), high.max(seq))));
    }

    pub fn add_page(&mut self, page: &Page) -> usize {
        let units = 1 + page.payload_bytes() / BYTES_PER_RECEIPT;
        self.pages += units;
        units
    }

    /// Ends a count that has taken `span`, and starts the next.
    pub fn take(&mut self, span: Duration) -> Self {
        Self { span, ..std::mem::take(self) }
    }

    pub fn own(&self) -> usize {
        self.per_s(self.receipts + self.pages)
    }

    /// A gateway that has the busiest bidders would otherwise want far more hubs than its neighbours do.
    pub fn of_a_neighbour(&self, nodes: usize) -> usize {
        let all = self.numbers.map_or(0, |(low, high)| usize::try_from(high - low).unwrap_or(usize::MAX));
        // Fewer numbers than receipts are those of several logs, which say nothing.
        let share = if all < self.receipts { self.receipts } else { all.saturating_mul(UNEVENNESS) / nodes };
        self.per_s(share.clamp(self.receipts / LEAST_DIVISOR, self.receipts) + self.pages)
    }

    /// What a count as long as this one has at that load.
    pub fn units_at(&self, load: usize) -> usize {
        load * self.span.as_millis() as usize / 1000
    }

    fn per_s(&self, count: usize) -> usize {
        (count * 1000).checked_div(self.span.as_millis() as usize).unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_neighbour_is_taken_to_be_as_busy_unless_the_numbers_show_otherwise() {
        // So many receipts in a second, whose numbers are so far apart, among 1,000 nodes.
        for (receipts, apart, guess) in
            [(40, 40_000, 40), (400, 40_000, 80), (800, 800, 100), (400, 3, 400), (400, Seq::MAX - 1, 400)]
        {
            let mut count = Load { receipts, ..Load::default() };
            [1 + apart, 1].into_iter().for_each(|seq| count.add_number(seq));
            let load = count.take(Duration::from_secs(1));
            assert_eq!((load.own(), load.of_a_neighbour(1000), count.own()), (receipts, guess, 0));
        }
    }
}
