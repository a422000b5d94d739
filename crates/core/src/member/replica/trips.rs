//! The round trips that a member measured while neither it nor the other end led.

use crate::lead::RoundTrips;
use keelway_format::Member;
use std::collections::BTreeMap;
use std::time::Duration;

/// Routes change, so a member's round trips are forgotten this long after the last.
const LASTS: Duration = Duration::from_secs(600);

/// Each member's, and when the last was measured.
#[derive(Default)]
pub(super) struct Trips(BTreeMap<Member, (RoundTrips, Duration)>);

impl Trips {
    pub fn remember(&mut self, member: Member, took_us: u64, now: Duration) {
        self.0.retain(|_, (_, at)| now < *at + LASTS);
        let (trips, at) = self.0.entry(member).or_default();
        trips.add(Duration::from_micros(took_us));
        *at = now;
    }

    /// The median in microseconds, since one lucky trip would be told again at every survey.
    pub fn recall(&self, member: Member, now: Duration) -> Option<u64> {
        let (trips, _) = self.0.get(&member).filter(|(_, at)| now < *at + LASTS)?;
        Some(trips.median()?.as_micros() as u64)
    }
}
