//! The large ranges that have been sent and have not arrived.
//!
//! A sounding of the fellow members can pass ranges that wait in other connections' buffers, and then shows a clear link.
//! So each large range is followed by a sounding of its own gateway, and more are let out only as those come back.

use super::Sounding;
use keelway_format::PublicKey;
use keelway_marks::rule;
use std::collections::VecDeque;
use std::time::Duration;

const LEAST_BYTES: usize = 256 << 10;
const MOST_BYTES: usize = 1 << 30;
/// After this long a range no longer counts, and nor do its gateway's next until it has arrived. So a gateway that is
/// slow or silent stops no other.
const LAPSES_AFTER: Duration = Duration::from_secs(1);
/// The node's own link may be the slow part. So a range counts for up to this long while that link is not clear, or if
/// the quickest of the last few took a third as long.
const LAPSES_AT_LAST: Duration = Duration::from_secs(10);
const TRIPS_KEPT: usize = 4;
/// So many lapsed ranges are remembered.
const MOST_LAPSED: usize = 256;

struct Range {
    to: PublicKey,
    sounding: Sounding,
    sent_at: Duration,
    bytes: usize,
}

#[derive(Default)]
pub(super) struct Flight {
    ranges: VecDeque<Range>,
    lapsed: VecDeque<Range>,
    bytes: usize,
    /// How much more than the least may be out.
    earned_bytes: usize,
    /// How long the last few took to arrive.
    trips: VecDeque<Duration>,
    /// Until when the link counts as not clear.
    pub slow_until: Duration,
}

impl Flight {
    pub fn has_room(&self) -> bool {
        self.bytes < self.most_bytes() || !rule("core.ranges_must_arrive")
    }

    /// Returns the sounding that must follow the range.
    pub fn send(&mut self, to: PublicKey, bytes: usize, now: Duration) -> Sounding {
        let sounding = Sounding::behind_range(now);
        let range = Range { to, sounding, sent_at: now, bytes };
        if self.lapsed.iter().any(|late| late.to == to) {
            self.lapsed.push_back(range);
        } else {
            self.ranges.push_back(range);
            self.bytes += bytes;
        }
        sounding
    }

    pub fn arrived(&mut self, from: PublicKey, sounding: Sounding, now: Duration) {
        let take = |ranges: &mut VecDeque<Range>| {
            ranges.remove(ranges.iter().position(|range| (range.to, range.sounding) == (from, sounding))?)
        };
        let is_used = self.bytes >= self.most_bytes() / 2;
        let counted = take(&mut self.ranges).inspect(|range| self.bytes -= range.bytes);
        let Some(range) = counted.or_else(|| take(&mut self.lapsed)) else { return };
        // Soundings come back in order, so any earlier one is lost. It would leave this gateway's ranges uncounted for good.
        self.lapsed.retain(|late| late.to != from || late.sent_at >= range.sent_at);
        let took = now - range.sent_at;
        self.trips.push_front(took);
        self.trips.truncate(TRIPS_KEPT);
        if is_used && self.slow_until <= now && took < LAPSES_AFTER {
            self.earned_bytes = MOST_BYTES.min(self.earned_bytes + range.bytes);
        }
    }

    /// The link is full.
    pub fn halve(&mut self) {
        self.earned_bytes /= 2;
    }

    pub fn lapse(&mut self, now: Duration) {
        while self.next_lapse().is_some_and(|at| at <= now)
            && let Some(range) = self.ranges.pop_front()
        {
            self.bytes -= range.bytes;
            self.lapsed.push_back(range);
        }
        self.lapsed.drain(..self.lapsed.len().saturating_sub(MOST_LAPSED));
    }

    pub fn forget(&mut self, node: PublicKey) {
        self.ranges.retain(|range| range.to != node);
        self.lapsed.retain(|range| range.to != node);
        self.bytes = self.ranges.iter().map(|range| range.bytes).sum();
    }

    /// When there may be room again. None if there is now.
    pub fn deadline(&self) -> Option<Duration> {
        self.next_lapse().filter(|_| !self.has_room())
    }

    fn next_lapse(&self) -> Option<Duration> {
        let sent_at = self.ranges.front()?.sent_at;
        let usual = self.trips.iter().min().map_or(Duration::ZERO, |quickest| 3 * *quickest);
        let at = (sent_at + usual).max(self.slow_until + LAPSES_AFTER);
        Some(at.clamp(sent_at + LAPSES_AFTER, sent_at + LAPSES_AT_LAST))
    }

    fn most_bytes(&self) -> usize {
        LEAST_BYTES + self.earned_bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pages_that_take_seconds_on_a_thin_link_go_one_at_a_time() {
        let (gateway, s) = (PublicKey([1; 32]), Duration::from_secs);
        // The soundings show the first page's delay, and miss the later ones'.
        let mut flight = Flight { slow_until: s(4), ..Flight::default() };
        for sent_at in [0, 4, 8].map(s) {
            assert!(flight.has_room());
            let sounding = flight.send(gateway, 1 << 20, sent_at);
            flight.lapse(sent_at + s(3));
            assert!(!flight.has_room());
            flight.arrived(gateway, sounding, sent_at + s(4));
        }
        flight.send(gateway, 1 << 20, s(12));
        assert_eq!(flight.deadline(), Some(s(12) + LAPSES_AT_LAST));
    }

    #[test]
    fn a_gateways_ranges_count_again_though_one_sounding_never_came_back() {
        let (mut flight, gateway, s) = (Flight::default(), PublicKey([1; 32]), Duration::from_secs);
        flight.send(gateway, 1 << 20, s(0));
        flight.lapse(s(20));
        let next = flight.send(gateway, 1 << 20, s(20));
        assert!(flight.has_room());
        flight.arrived(gateway, next, s(21));
        flight.send(gateway, 1 << 20, s(22));
        assert!(!flight.has_room());
    }
}
