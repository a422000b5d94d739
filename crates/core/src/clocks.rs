//! What time it is, when any clock may be wrong.
//!
//! Log time never goes back, and it closes, expires and drops things for good. So a time enters a log
//! only if a majority of the committee's clocks have reached it, and a node does not believe a jump of
//! its own clock until the jump has lasted. `journal/agreed-time.md` has the reasons.

use crate::Now;
use crate::host::Outbox;
use crate::message::Message;
use foldhash::HashMap;
use keelway_format::{Member, PublicKey, Time};
use keelway_marks::{mark, rule};
use keelway_raft::Config;
use std::time::Duration;

/// Clocks that differ by no more than this agree, and a step that is no longer is believed at once.
pub(crate) const TOLERANCE_MS: u64 = 1_000;
/// How long a jump must last before the node believes it.
pub(crate) const JUMP_BELIEVED_AFTER: Duration = Duration::from_secs(600);
/// How often a node tells the time to a peer that talks to it.
pub(crate) const TELL_EVERY: Duration = Duration::from_secs(10);
/// How long what a peer has told counts as its clock.
const READING_LIFE: Duration = Duration::from_secs(30);
/// Log time that runs on by itself loses one part in this many, which is more than any monotonic clock gains.
const RUN_ON_LOSS: u64 = 1024;

/// A time, and the moment at which it was that time by this node's monotonic clock.
#[derive(Clone, Copy)]
struct Reading {
    time: Time,
    at: Duration,
}

impl Reading {
    fn of(now: Now) -> Self {
        Self { time: now.wall, at: now.elapsed }
    }

    fn age_ms(self, now: Duration) -> u64 {
        now.saturating_sub(self.at).as_millis() as u64
    }

    fn time(self, now: Duration) -> Time {
        self.time.plus_ms(self.age_ms(now))
    }

    fn agrees_with(self, now: Now) -> bool {
        self.time(now.elapsed).0.abs_diff(now.wall.0) <= TOLERANCE_MS
    }
}

#[derive(Default)]
struct Peer {
    heard: Option<Reading>,
    told: Option<Reading>,
}

/// This node's clock and those of its peers.
pub(crate) struct Clocks {
    me: PublicKey,
    /// The wall clock as it was before any jump that is not believed yet.
    steady: Reading,
    /// The wall clock just after that jump.
    jumped: Option<Reading>,
    peers: HashMap<PublicKey, Peer>,
}

impl Clocks {
    pub fn new(me: PublicKey, now: Now) -> Self {
        Self { me, steady: Reading::of(now), jumped: None, peers: HashMap::default() }
    }

    /// Compares the wall clock with the monotonic one.
    pub fn watch(&mut self, now: Now) {
        self.jumped.take_if(|jumped| !jumped.agrees_with(now));
        let has_lasted = self.jumped.is_some_and(|jumped| jumped.at + JUMP_BELIEVED_AFTER <= now.elapsed);
        if self.steady.agrees_with(now) || has_lasted || !rule("core.jumps_must_last") {
            (self.steady, self.jumped) = (Reading::of(now), None);
        } else if self.jumped.is_none() {
            mark("core.clock_jumped");
            self.jumped = Some(Reading::of(now));
        }
    }

    /// The time by this node. After a jump it is the earlier of the two candidates, which ends nothing too soon.
    pub fn own(&self, now: Now) -> Time {
        if self.steady.agrees_with(now) { now.wall } else { now.wall.min(self.steady.time(now.elapsed)) }
    }

    /// How far the wall clock is ahead of the time by this node, after a jump that is not believed yet.
    pub fn jump_ms(&self, now: Now) -> Option<i64> {
        Some(ahead_ms(now.wall, self.own(now))).filter(|ms| *ms > 0)
    }

    /// Tells `peer` the time, unless it was told less than `every` ago and that still holds.
    pub fn tell(&mut self, peer: PublicKey, every: Duration, now: Now, out: &mut Outbox) {
        let own = Now { wall: self.own(now), ..now };
        let told = &mut self.peers.entry(peer).or_default().told;
        if !told.is_some_and(|told| now.elapsed < told.at + every && told.agrees_with(own)) {
            *told = Some(Reading::of(own));
            out.send(peer, Message::Clock(own.wall));
        }
    }

    pub fn hear(&mut self, peer: PublicKey, time: Time, now: Duration) {
        self.peers.entry(peer).or_default().heard = Some(Reading { time, at: now });
    }

    /// What `peer` was last told may have been lost.
    pub fn link_broke(&mut self, peer: PublicKey) {
        self.peers.entry(peer).and_modify(|peer| peer.told = None);
    }

    /// A time that `node`'s clock has reached. It is early by as long as the node's word took to come.
    pub fn of(&self, node: PublicKey, now: Now) -> Option<Time> {
        if node == self.me {
            return Some(self.own(now));
        }
        let heard = self.peers.get(&node)?.heard.filter(|heard| now.elapsed < heard.at + READING_LIFE)?;
        Some(heard.time(now.elapsed))
    }

    /// The latest time that the clocks of a majority of the voters have reached, if so many are known.
    pub fn agreed(&self, config: &Config<Member>, now: Now) -> Option<Time> {
        if !rule("core.time_needs_a_majority") {
            return Some(self.own(now));
        }
        let reached = config.quorum_index(|voter| (self.of(voter.node, now).map_or(0, |time| time.0), true));
        (reached > 0).then_some(Time(reached))
    }
}

pub(crate) fn ahead_ms(time: Time, of: Time) -> i64 {
    (i128::from(time.0) - i128::from(of.0)).clamp(i64::MIN.into(), i64::MAX.into()) as i64
}

/// One committee's log time. It never goes back, and it runs on by the monotonic clock when the members'
/// clocks are behind it, so deadlines still pass.
pub(crate) struct LogClock {
    /// The time of the last checked batch.
    pub tip: Time,
    /// The latest time that the committee is known to have reached.
    reached: Reading,
}

impl LogClock {
    pub fn new(tip: Time, now: Duration) -> Self {
        Self { tip, reached: Reading { time: tip, at: now } }
    }

    /// The time that a batch made now would carry.
    pub fn read(&self, now: Duration) -> Time {
        let age_ms = if rule("core.log_time_runs_on") { self.reached.age_ms(now) } else { 0 };
        self.reached.time.plus_ms(age_ms - age_ms / RUN_ON_LOSS)
    }

    /// A batch with this time is now the last checked one.
    pub fn set(&mut self, time: Time, now: Duration) {
        if time > self.read(now) {
            self.reached = Reading { time, at: now };
        }
        self.tip = time;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DAY_MS: u64 = 86_400_000;

    fn at(seconds: u64, off_ms: u64) -> Now {
        Now { elapsed: Duration::from_secs(seconds), wall: Time(DAY_MS + 1000 * seconds + off_ms) }
    }

    #[test]
    fn a_jump_is_believed_only_once_that_very_jump_has_lasted() {
        let mut clocks = Clocks::new(PublicKey::default(), at(0, 0));
        let mut believed_off_ms = |seconds, off_ms| {
            clocks.watch(at(seconds, off_ms));
            clocks.own(at(seconds, off_ms)).0 - at(seconds, 0).wall.0
        };
        assert_eq!(believed_off_ms(10, 5_000), 0);
        assert_eq!(believed_off_ms(609, DAY_MS), 0);
        assert_eq!(believed_off_ms(1208, DAY_MS), 0);
        assert_eq!(believed_off_ms(1209, DAY_MS), DAY_MS);
        assert_eq!(believed_off_ms(1210, 0), 0);
    }
}
