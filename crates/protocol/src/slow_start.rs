//! How many entries a group's pages have, until its link has shown that it carries large ones quickly.
//!
//! A worker's verdicts queue behind its pages. On a thin link two full pages take longer than its lease.

use std::time::Duration;

const FIRST_ENTRIES: u64 = 32;
/// Smaller pages would set light entries apart, whose quick answers would widen the window for the heavy ones.
const LEAST_ENTRIES: u64 = 4;
/// The most by which one page raises the limit, since the next entries may be far larger.
const GROWTH: u64 = 16;
/// A page should take about this long, but may always weigh this much.
const PAGE_TIME: Duration = Duration::from_secs(1);
const LEAST_WEIGHT: u64 = 128 << 10;
/// A link that carries a page of this weight in that time needs no limit.
const PROVING_WEIGHT: u64 = 512 << 10;

pub(crate) struct SlowStart {
    /// None once there is no limit.
    entries: Option<u64>,
}

impl SlowStart {
    pub fn new(is_limited: bool) -> Self {
        Self { entries: is_limited.then_some(FIRST_ENTRIES) }
    }

    pub fn most_entries(&self) -> u64 {
        self.entries.unwrap_or(u64::MAX)
    }

    /// A page has come after `waited`. One with few entries raises no limit.
    pub fn measure(&mut self, entries: u64, weight: u64, waited: Duration) {
        let is_proof = weight >= PROVING_WEIGHT && waited <= PAGE_TIME;
        let in_time = entries * PAGE_TIME.as_millis() as u64 / (waited.as_millis() as u64).max(1);
        let fit = in_time.max(entries * LEAST_WEIGHT / weight.max(1)).max(LEAST_ENTRIES);
        self.entries = self.entries.filter(|_| !is_proof).map(|most| match weight > LEAST_WEIGHT {
            true => fit.min(most.max(GROWTH * entries)),
            false => most.max(fit.min(GROWTH * entries)),
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The entries of the first pages, on a link with this round trip and rate.
    fn pages(entry_bytes: u64, trip_ms: u64, bytes_per_ms: u64) -> [u64; 4] {
        let mut start = SlowStart::new(true);
        [(); 4].map(|()| {
            let entries = start.most_entries().min((1 << 20) / entry_bytes);
            let waited = Duration::from_millis(trip_ms + entries * entry_bytes / bytes_per_ms);
            start.measure(entries, 2 * entries * entry_bytes, waited);
            entries
        })
    }

    #[test]
    fn pages_stay_short_on_a_thin_link_and_are_soon_full_on_any_other() {
        assert_eq!(pages(10_000, 0, 100), [32, 10, 10, 10]);
        assert_eq!(pages(10_000, 50, 10_000), [32, 104, 104, 104]);
        assert_eq!(pages(200, 50, 10_000), [32, 512, 5242, 5242]);
        assert_eq!(pages(200, 2000, 10_000), [32, 327, 327, 327]);
    }
}
