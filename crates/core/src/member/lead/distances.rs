//! The round trips between a busy committee's members, and which member would lead it fastest.
//!
//! A write goes from its member to the leader, and is certified about one round trip to a majority later. So the
//! longest path under a leader is half its round trip to the farthest writers, plus its round trip to a majority.
//!
//! Only writers in a member's own site count. Others leave whichever member leads, so the lead would chase them for ever.

use keelway_format::{Member, PublicKey};
use keelway_marks::rule;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// The first choice rests on this many surveys in quick succession. A few round trips would mislead, since delays vary
/// and the first on a link includes its dial.
const FIRST_SURVEYS: usize = 32;
const FIRST_GAP: Duration = Duration::from_millis(20);
/// Writes do not count during this many of them, while the gateways settle on their members.
const SETTLING_SURVEYS: usize = 20;
const LATER_GAP: Duration = Duration::from_secs(5);
/// A member's writers count if they send more than one write in this many.
const WRITERS_SHARE: u64 = 50;
/// Members that are this close together can share their site's readers.
const SAME_SITE: Duration = Duration::from_millis(5);
/// A leader with no such neighbour serves its site's readers itself, on the link that carries its batches.
const LONELY_PENALTY_PERCENT: u32 = 15;
/// A change of leader holds writes up for a few round trips, so the path must shrink by this much, and by a tenth.
const LEAST_GAIN: Duration = Duration::from_millis(3);

/// The latest round trips between two members, and the shortest of all.
#[derive(Default)]
pub(crate) struct RoundTrips {
    latest: VecDeque<Duration>,
    shortest: Option<Duration>,
}

impl RoundTrips {
    pub fn add(&mut self, trip: Duration) {
        if !rule("core.jitter_moves_no_leader") {
            *self = Self::default();
        }
        self.latest.push_front(trip);
        self.latest.truncate(FIRST_SURVEYS);
        self.shortest = Some(self.shortest.map_or(trip, |known| known.min(trip)));
    }

    fn shortest(&self) -> Option<Duration> {
        self.shortest
    }

    pub fn median(&self) -> Option<Duration> {
        self.sorted().get(self.latest.len().saturating_sub(1) / 2).copied()
    }

    /// Their mean, without the slowest eighth, which may have met a dial or a stall.
    fn usual(&self) -> Option<Duration> {
        let count = self.latest.len() - self.latest.len() / 8;
        self.sorted()[..count].iter().sum::<Duration>().checked_div(count as u32)
    }

    fn sorted(&self) -> Vec<Duration> {
        let mut trips = Vec::from(self.latest.clone());
        trips.sort_unstable();
        trips
    }
}

#[derive(Default)]
pub(super) struct Distances {
    /// Those of this term, by the members' numbers, lower first.
    round_trips: BTreeMap<(u32, u32), RoundTrips>,
    /// Since the last choice, by the member that took them, or None if they came from another site than its own.
    writes: Vec<(Option<PublicKey>, u64)>,
    surveys: usize,
    next_at: Duration,
}

fn pair(one: Member, other: Member) -> (u32, u32) {
    (one.number.min(other.number), one.number.max(other.number))
}

impl Distances {
    pub fn measured(&mut self, one: Member, other: Member, round_trip: Duration) {
        self.round_trips.entry(pair(one, other)).or_default().add(round_trip);
    }

    pub fn count_writes(&mut self, via: Option<PublicKey>, count: usize) {
        match self.writes.iter_mut().find(|(member, _)| *member == via) {
            Some((_, total)) => *total += count as u64,
            None => self.writes.push((via, count as u64)),
        }
    }

    pub fn is_due(&self, now: Duration) -> bool {
        self.next_at <= now
    }

    /// When the next of the first surveys is due. Later ones can wait for a write.
    pub fn deadline(&self) -> Option<Duration> {
        (self.surveys <= FIRST_SURVEYS).then_some(self.next_at)
    }

    /// Ends a period. Returns the member that should lead in place of `me`, of those that `may_lead`.
    pub fn review(
        &mut self,
        me: Member,
        voters: &[Member],
        may_lead: impl Fn(Member) -> bool,
        now: Duration,
    ) -> Option<Member> {
        self.surveys += 1;
        if self.surveys == SETTLING_SURVEYS {
            self.writes.clear();
        }
        if self.surveys <= FIRST_SURVEYS {
            self.next_at = now + FIRST_GAP;
            return None;
        }
        self.next_at = now + LATER_GAP;
        let writes = std::mem::take(&mut self.writes);
        let all: u64 = writes.iter().map(|(_, count)| count).sum();
        let has_writers = |voter: &Member| {
            writes.iter().any(|(via, count)| *via == Some(voter.node) && count * WRITERS_SHARE > all)
        };
        let writers: Vec<Member> = voters.iter().copied().filter(has_writers).collect();
        let path = |leader, measure| self.path(leader, measure, voters, &writers);
        let others = voters.iter().copied().filter(|voter| all > 0 && *voter != me && may_lead(*voter));
        let (_, best) = others.filter_map(|voter| Some((path(voter, RoundTrips::usual)?, voter))).min()?;
        // The shortest trips are a matter of luck where delays vary, and a busy leader's usual ones pass its own queue.
        let gains = |measure| {
            let paths = path(best, measure).zip(path(me, measure));
            paths.is_some_and(|(path, own)| path + LEAST_GAIN.max(own / 10) <= own)
        };
        (gains(RoundTrips::usual) && gains(RoundTrips::shortest)).then_some(best)
    }

    /// None if a distance that it needs is not known.
    fn path(
        &self,
        leader: Member,
        measure: fn(&RoundTrips) -> Option<Duration>,
        voters: &[Member],
        writers: &[Member],
    ) -> Option<Duration> {
        let to = |other: &Member| {
            if *other == leader {
                Some(Duration::ZERO)
            } else {
                measure(self.round_trips.get(&pair(leader, *other))?)
            }
        };
        let farthest =
            writers.iter().map(to).collect::<Option<Vec<_>>>()?.into_iter().max().unwrap_or_default();
        let mut trips: Vec<Duration> = voters.iter().filter_map(to).collect();
        trips.sort_unstable();
        let path = farthest / 2 + *trips.get(voters.len() / 2)?;
        let is_lonely = trips.get(1).is_some_and(|nearest| *nearest > SAME_SITE);
        Some(if is_lonely { path * (100 + LONELY_PENALTY_PERCENT) / 100 } else { path })
    }
}
