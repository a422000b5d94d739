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
/// So many of those are remembered.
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

    pub fn arrived(&mut self, from: PublicKey, sounding: Sounding, is_link_clear: bool) {
        let take = |ranges: &mut VecDeque<Range>| {
            ranges.remove(ranges.iter().position(|range| (range.to, range.sounding) == (from, sounding))?)
        };
        let is_used = self.bytes >= self.most_bytes() / 2;
        let counted = take(&mut self.ranges).inspect(|range| self.bytes -= range.bytes);
        if let Some(range) = counted.or_else(|| take(&mut self.lapsed))
            && is_used
            && is_link_clear
        {
            self.earned_bytes = MOST_BYTES.min(self.earned_bytes + range.bytes);
        }
    }

    /// The link is full.
    pub fn halve(&mut self) {
        self.earned_bytes /= 2;
    }

    pub fn lapse(&mut self, now: Duration) {
        while let Some(range) = self.ranges.pop_front_if(|range| range.sent_at + LAPSES_AFTER <= now) {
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
        self.ranges.front().filter(|_| !self.has_room()).map(|range| range.sent_at + LAPSES_AFTER)
    }

    fn most_bytes(&self) -> usize {
        LEAST_BYTES + self.earned_bytes
    }
}
