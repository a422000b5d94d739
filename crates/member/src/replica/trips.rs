//! The round trips that a member measured while neither it nor the other end led.

use keelway_format::Member;
use std::time::Duration;

/// Routes change, so a round trip is forgotten after this long.
const LASTS: Duration = Duration::from_secs(600);

/// Each member's shortest, in microseconds, and when that was measured.
#[derive(Default)]
pub(super) struct Trips(Vec<(Member, u64, Duration)>);

impl Trips {
    pub fn remember(&mut self, member: Member, took_us: u64, now: Duration) {
        if self.recall(member, now).is_some_and(|shortest| shortest < took_us) {
            return;
        }
        self.0.retain(|(known, _, at)| *known != member && now < *at + LASTS);
        self.0.push((member, took_us, now));
    }

    pub fn recall(&self, member: Member, now: Duration) -> Option<u64> {
        self.0
            .iter()
            .find(|(known, _, at)| *known == member && now < *at + LASTS)
            .map(|(_, took_us, _)| *took_us)
    }
}
