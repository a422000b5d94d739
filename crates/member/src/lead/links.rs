//! Finds the queue that stands on a leader's links to its followers.
//!
//! A batch is as late behind a slow disk as behind a full link, and less credit helps only the link. An echo passes the
//! link and no disk, so it tells the two apart.

use keelway_format::Member;
use std::time::Duration;

/// An echo that is late by less than this may only have met late threads.
const LEAST_QUEUE: Duration = Duration::from_millis(50);

/// Each follower's last two round trips.
#[derive(Default)]
pub(super) struct Links(Vec<(Member, [Duration; 2])>);

impl Links {
    pub fn echoed(&mut self, follower: Member, took: Duration) {
        match self.0.iter_mut().find(|(member, _)| *member == follower) {
            Some((_, trips)) => *trips = [trips[1], took],
            None => self.0.push((follower, [Duration::ZERO, took])),
        }
    }

    /// By how much a round trip to a majority of so many voters has stayed longer than the `quickest` batch.
    pub fn queue(&self, voters: usize, quickest: Duration) -> Duration {
        let mut trips = Vec::from_iter(self.0.iter().map(|(_, [one, other])| *one.min(other)));
        trips.sort_unstable();
        let majoritys = (voters / 2).checked_sub(1).and_then(|last| trips.get(last));
        let queue = majoritys.map_or(Duration::ZERO, |trip| trip.saturating_sub(quickest));
        if queue < LEAST_QUEUE { Duration::ZERO } else { queue }
    }
}
