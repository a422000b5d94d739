//! Finds the queue that stands on a leader's links to its followers.
//!
//! A batch is as late behind a slow disk as behind a full link, and less credit helps only the link. An echo passes the
//! link and no disk, so it tells the two apart. A path that has grown longer delays echoes too, and only a cut tells that
//! from a queue: a delay that outlasts a few round trips of cuts is taken for distance.

use keelway_format::Member;
use keelway_marks::rule;
use std::collections::BTreeMap;
use std::time::Duration;

/// An echo that is late by less than the first may have met late threads or a longer path. A queue on a full link soon
/// grows past that, and then counts until it is under the second.
const QUEUE_BEGINS: Duration = Duration::from_millis(200);
const QUEUE_ENDS: Duration = Duration::from_millis(50);
/// An echo that has been out for this long counts before it is back. A queue that grows fast would otherwise be seen
/// only once it had been passed, and a follower behind a stalled link would keep its last quick echoes for ever.
const OVERDUE: Duration = Duration::from_millis(500);
/// Cuts have this many of the longest round trip to end a queue.
const TRIPS_TO_DRAIN: u32 = 5;

#[derive(Default)]
pub(super) struct Links {
    /// Each follower's last three round trips. On a long path, two in a row are often late by chance.
    trips: Vec<(Member, [Duration; 3])>,
    /// When each follower was first sent an echo since it last answered one.
    owed: BTreeMap<Member, Duration>,
    /// The round trip to a majority, if it has been found to be longer than the quickest batch with no queue.
    distance: Duration,
    /// While there is a queue: since when, and the longest round trip in that time.
    standing: Option<(Duration, Duration)>,
    pub queue: Duration,
}

impl Links {
    pub fn sent_echo(&mut self, follower: Member, now: Duration) {
        self.owed.entry(follower).or_insert(now);
        if self.trips.iter().all(|(member, _)| *member != follower) {
            self.trips.push((follower, Default::default()));
        }
    }

    pub fn echoed(&mut self, follower: Member, took: Duration) {
        self.owed.remove(&follower);
        match self.trips.iter_mut().find(|(member, _)| *member == follower) {
            Some((_, trips)) => *trips = [trips[1], trips[2], took],
            None => self.trips.push((follower, [Duration::ZERO, Duration::ZERO, took])),
        }
    }

    /// Finds by how much a round trip to a majority of so many voters has stayed longer than the `quickest` batch.
    pub fn review(&mut self, voters: usize, quickest: Duration, now: Duration) {
        let overdue = |follower| {
            let age = self.owed.get(follower).map(|since| now - *since);
            age.filter(|age| *age >= OVERDUE && rule("core.overdue_echoes_count")).unwrap_or_default()
        };
        let mut trips =
            Vec::from_iter(self.trips.iter().map(|(one, [a, b, c])| overdue(one).max(*a.min(b).min(c))));
        trips.sort_unstable();
        let Some(&trip) = (voters / 2).checked_sub(1).and_then(|last| trips.get(last)) else { return };
        let has_outlasted =
            self.standing.is_some_and(|(since, longest)| since + TRIPS_TO_DRAIN * longest <= now);
        self.distance = if has_outlasted { trip } else { self.distance.min(trip) };
        let queue = trip.saturating_sub(self.distance.max(quickest));
        let least = if self.standing.is_some() { QUEUE_ENDS } else { QUEUE_BEGINS };
        let (since, longest) = self.standing.unwrap_or((now, trip));
        self.standing = (queue >= least).then_some((since, longest.max(trip)));
        self.queue = self.standing.map_or(Duration::ZERO, |_| queue);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use keelway_format::PublicKey;

    #[test]
    fn an_echo_that_stays_out_shows_a_queue_although_the_last_ones_were_quick() {
        let (mut links, ms) = (Links::default(), Duration::from_millis);
        let follower = Member { number: 1, node: PublicKey([1; 32]), disk: Default::default() };
        (0..3).for_each(|_| links.echoed(follower, ms(30)));
        let queues = [100, 500, 900].map(|now| {
            links.sent_echo(follower, ms(now));
            links.review(3, ms(30), ms(now));
            links.queue
        });
        assert_eq!(queues, [ms(0), ms(0), ms(770)]);
    }

    #[test]
    fn an_echo_that_never_comes_back_shows_a_queue() {
        keelway_marks::fails_without("core.overdue_echoes_count", || {
            let (mut links, ms) = (Links::default(), Duration::from_millis);
            let follower = Member { node: Default::default(), disk: Default::default(), number: 1 };
            (0..3).for_each(|_| links.echoed(follower, ms(10)));
            links.sent_echo(follower, ms(100));
            let queues = [200, 700].map(|now| {
                links.review(3, ms(10), ms(now));
                links.queue
            });
            assert_eq!(queues, [ms(0), ms(590)]);
        });
    }
}
