//! The readings of members' clocks that followers have asked for, each for one bundle of timed writes.
//!
//! A follower asks as it sends the bundle, so they reach the leader at about the same time. A reading for one bundle
//! was taken after every write in that bundle existed, and after those in the follower's earlier ones.
//! `journal/closing-time.md` has the figures.

use keelway_format::{Member, PublicKey, Time, limits};
use keelway_marks::rule;
use keelway_raft::Config;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// The most bundles of one follower that wait for readings, and the most readings that wait for its bundles.
const UNMATCHED: usize = 64;
/// A follower that has asked for no reading for this long is forgotten.
const IDLE_AFTER: Duration = Duration::from_secs(1);

/// For each of some followers, the moment until which the writes that came through it are known to be timely.
pub(super) type Cleared = [Option<(PublicKey, Duration)>; limits::MEMBERS - 1];

/// By follower.
#[derive(Default)]
pub struct Readings(BTreeMap<PublicKey, Way>);

#[derive(Default)]
struct Way {
    heard_at: Duration,
    /// Each bundle's nonce, and when it came.
    bundles: VecDeque<(u64, Duration)>,
    /// The readings that have overtaken their bundles.
    early: VecDeque<(u64, PublicKey, Time)>,
    /// Each voter's last reading, and when its bundle came.
    read: BTreeMap<PublicKey, (Time, Duration)>,
}

impl Readings {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Notes each bundle from `follower`, with its nonce and the follower's own reading if it has asked for any.
    pub fn bundle_came(&mut self, follower: PublicKey, asked: Option<(u64, Time)>, now: Duration) {
        self.0.retain(|_, way| now < way.heard_at + IDLE_AFTER);
        if let Some(way) = self.0.get_mut(&follower) {
            // Writes are told apart by when they came, so readings for a bundle that came at this same moment lapse.
            way.bundles.pop_front_if(|(_, came_at)| *came_at == now);
            let before = now.saturating_sub(Duration::from_nanos(1));
            way.read.values_mut().for_each(|(_, came_at)| *came_at = before.min(*came_at));
        }
        let Some((nonce, time)) = asked else { return };
        let way = self.0.entry(follower).or_default();
        way.heard_at = now;
        way.bundles.push_front((nonce, now));
        way.bundles.truncate(UNMATCHED);
        let early = way.early.iter().filter(|(of, ..)| *of == nonce).map(|(_, voter, time)| (*voter, *time));
        way.read.extend(early.chain([(follower, time)]).map(|(voter, time)| (voter, (time, now))));
    }

    pub fn hear(&mut self, (follower, nonce): (PublicKey, u64), voter: PublicKey, time: Time, now: Duration) {
        let way = self.0.entry(follower).or_default();
        way.heard_at = now;
        if let Some((_, came_at)) = way.bundles.iter().find(|(of, _)| *of == nonce) {
            way.read.insert(voter, (time, *came_at));
        } else {
            way.early.push_front((nonce, voter, time));
            way.early.truncate(UNMATCHED);
        }
    }

    /// How far a quorum has read its clocks for each follower, and found them no later than `bound`. The leader `me`
    /// reads `own` now.
    pub(super) fn cleared(
        &self,
        config: &Config<Member>,
        (me, own): (PublicKey, Time),
        bound: Time,
    ) -> Cleared {
        let mut ways = self.0.iter().map(|(follower, way)| {
            let last = way.bundles.front().map(|(_, came_at)| (own, *came_at));
            let ns = config.quorum_index(|voter| {
                let reading = if voter.node == me { last } else { way.read.get(&voter.node).copied() };
                let is_timely = |time| time <= bound || !rule("core.readings_on_the_way_are_compared");
                (reading.filter(|(time, _)| is_timely(*time)).map_or(0, |(_, at)| at.as_nanos() as u64), true)
            });
            (*follower, Duration::from_nanos(ns))
        });
        std::array::from_fn(|_| ways.next())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reading_clears_its_own_bundle_in_either_order_and_no_later_one() {
        let member =
            |number| Member { number, node: PublicKey([number as u8; 32]), disk: Default::default() };
        let config = Config { voters: (0..5).map(member).collect(), ..Config::default() };
        let ([me, follower, other], at) =
            ([0, 1, 2].map(|number| member(number).node), Duration::from_millis);
        let until = |readings: &Readings| readings.cleared(&config, (me, Time(1)), Time(9))[0].unwrap().1;
        let mut readings = Readings::default();
        readings.hear((follower, 1), other, Time(1), at(1));
        readings.bundle_came(follower, Some((1, Time(1))), at(2));
        readings.bundle_came(follower, Some((2, Time(1))), at(3));
        assert_eq!(until(&readings), at(2));
        readings.hear((follower, 2), other, Time(1), at(3));
        assert_eq!(until(&readings), at(3));
        readings.bundle_came(follower, None, at(3));
        readings.hear((follower, 2), other, Time(1), at(4));
        assert!(until(&readings) < at(3));
    }
}
