//! The round trips between a busy committee's members, and which member would lead it fastest.
//!
//! A write goes from its member to the leader, and is certified about one round trip to a majority later. So the
//! longest path under a leader is half its round trip to the farthest writers, plus its round trip to a majority.
//! Under a closing time, a write from the leader's own site first waits for a majority's clocks. So its path is two
//! round trips to a majority, which is mostly the longest.
//!
//! Only writers in a member's own site count. Others leave whichever member leads, so the lead would chase them for ever.

use keelway_format::{Member, PublicKey};
use keelway_marks::rule;
use std::collections::BTreeMap;
use std::time::Duration;

/// The first surveys come quickly, since the first round trip on a link includes its dial.
const FIRST_SURVEYS: u32 = 3;
/// A leader under which the committee turns busy goes on at that pace, and then halves it at each survey. It should hand
/// over as early as it can, and the opening's dials may spoil the first round trips.
const OPENING_SURVEYS: u32 = 10;
const FIRST_GAP: Duration = Duration::from_millis(200);
const LATER_GAP: Duration = Duration::from_secs(5);
/// A member's writers count if they send more than one write in this many.
const WRITERS_SHARE: u64 = 50;
/// Members that are this close together can share their site's readers.
const SAME_SITE: Duration = Duration::from_millis(5);
/// A leader with no such neighbour serves its site's readers itself, on the link that carries its batches.
const LONELY_PENALTY_PERCENT: u32 = 15;
/// A change of leader holds writes up for a few round trips, which alone can spoil an auction's tail. So the path must
/// shrink by this much, and by a fifth, which is more than queues add to the shortest of a few round trips.
const LEAST_GAIN: Duration = Duration::from_millis(5);

#[derive(Default)]
pub(super) struct Distances {
    /// The two shortest seen in this term, by the members' numbers, lower first.
    round_trips: BTreeMap<(u32, u32), (Duration, Option<Duration>)>,
    /// Since the last survey, by the member that took them, or None if they came from another site than its own.
    writes: Vec<(Option<PublicKey>, u64)>,
    /// How many timed writes have come since then.
    pub timed_writes: u64,
    surveys: u32,
    next_at: Duration,
    is_opening: bool,
}

fn pair(one: Member, other: Member) -> (u32, u32) {
    (one.number.min(other.number), one.number.max(other.number))
}

impl Distances {
    pub fn new(is_opening: bool) -> Self {
        Self { is_opening, ..Self::default() }
    }

    pub fn measured(&mut self, one: Member, other: Member, round_trip: Duration) {
        let add = |(first, second): &mut (Duration, Option<Duration>)| {
            // A member tells what it recalls at every survey, and one lucky trip must not count as two.
            if round_trip == *first {
                return;
            }
            let longer = round_trip.max(*first);
            (*first, *second) =
                (round_trip.min(*first), Some(second.map_or(longer, |known| known.min(longer))));
        };
        self.round_trips.entry(pair(one, other)).and_modify(add).or_insert((round_trip, None));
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

    /// Ends a period. Returns the member that should lead in place of `me`, of those that `may_lead`.
    pub fn review(
        &mut self,
        me: Member,
        voters: &[Member],
        may_lead: impl Fn(Member) -> bool,
        now: Duration,
    ) -> Option<Member> {
        self.surveys += 1;
        self.next_at = now
            + match self.surveys {
                ..=FIRST_SURVEYS => FIRST_GAP,
                ..OPENING_SURVEYS if self.is_opening => FIRST_GAP,
                surveys if self.is_opening && rule("core.opening_surveys_thin_out") => {
                    LATER_GAP.min(FIRST_GAP * (1 << (surveys - OPENING_SURVEYS).min(8)))
                }
                _ => LATER_GAP,
            };
        let writes = std::mem::take(&mut self.writes);
        let all: u64 = writes.iter().map(|(_, count)| count).sum();
        let has_writers = |voter: &Member| {
            writes.iter().any(|(via, count)| *via == Some(voter.node) && count * WRITERS_SHARE > all)
        };
        let writers: Vec<Member> = voters.iter().copied().filter(has_writers).collect();
        let is_timed =
            2 * std::mem::take(&mut self.timed_writes) > all && rule("core.paths_count_the_clocks");
        let path = |leader| self.path(me, leader, voters, (&writers, is_timed));
        let own = path(me).filter(|_| self.surveys > FIRST_SURVEYS && all > 0)?;
        let others = voters.iter().copied().filter(|voter| *voter != me && may_lead(*voter));
        let (path, best) = others.filter_map(|voter| Some((path(voter)?, voter))).min()?;
        (path + LEAST_GAIN.max(own / 5) <= own).then_some(best)
    }

    /// None if a distance that it needs is not known. Another member than `me` is judged by its second best round trips,
    /// or jitter would pass the lead back and forth among equals.
    fn path(
        &self,
        me: Member,
        leader: Member,
        voters: &[Member],
        (writers, is_timed): (&[Member], bool),
    ) -> Option<Duration> {
        let to = |other: &Member| {
            if *other == leader {
                Some(Duration::ZERO)
            } else {
                let (first, second) = *self.round_trips.get(&pair(leader, *other))?;
                // What is told of a trip to `me` is the shortest that is recalled, so no second may ever come.
                let is_recalled = *other == me && rule("core.recalled_trips_need_no_second");
                let second = second.or(is_recalled.then_some(first));
                if leader == me || !rule("core.jitter_moves_no_leader") { Some(first) } else { second }
            }
        };
        let mut trips: Vec<Duration> = voters.iter().filter_map(to).collect();
        trips.sort_unstable();
        let majority = *trips.get(voters.len() / 2)?;
        let until_numbered = |trip: Duration| if is_timed && trip <= SAME_SITE { majority } else { trip / 2 };
        let waits =
            writers.iter().map(|writer| to(writer).map(until_numbered)).collect::<Option<Vec<_>>>()?;
        let path = waits.into_iter().max().unwrap_or_default() + majority;
        let is_lonely = trips.get(1).is_some_and(|nearest| *nearest > SAME_SITE);
        Some(if is_lonely { path * (100 + LONELY_PENALTY_PERCENT) / 100 } else { path })
    }
}
