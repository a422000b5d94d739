//! The beat on which a node's leaders make their batches, and the tick on which it may read requests.
//!
//! Whatever it holds, a batch costs each member a flush and a signature, and each gateway a message. So after a round of
//! batches, the leaders here wait for as long as one more round would take of one processor. Then all of them go in one
//! turn, and share its flush and its packets. Leaders that have few writes between them never wait.

use crate::Tuning;
use foldhash::HashMap;
use keelway_flow::Budget;
use keelway_format::PublicKey;
use std::time::Duration;

/// What a batch costs for each member, and a round for each gateway that has several requests in it. A gateway with
/// only one would be sent its message in any case, so waiting saves it nothing.
const MEMBER_COST: Duration = Duration::from_micros(300);
const GATEWAY_COST: Duration = Duration::from_micros(150);
/// After a round with no more writes than this, the wait ends with its first certificate. So writers that each wait for
/// a receipt before they go on are not slowed down.
const FEW_WRITES: usize = 3;
/// A tick is worth its wait only if it gathers more requests than this.
const FEW_REQUESTS: u32 = 2;
/// Requests are dense only until none has come for this many ticks.
const EMPTY_TICKS: u32 = 8;
/// A high load, and a leader's word of it, count for this long. A stall on the writes' way makes them seem few, and
/// gathering is never needed more than just after one.
const BUSY_FOR: Duration = Duration::from_secs(1);

/// Whether more writes than [`Tuning::busy_writes`] have lately been offered, however many have been served.
#[derive(Default)]
pub(crate) struct Load {
    writes: Budget,
    busy_until: Duration,
}

impl Load {
    pub fn busy(now: Duration) -> Self {
        Self { writes: Budget::default(), busy_until: now + BUSY_FOR }
    }

    pub fn add_write(&mut self, tuning: &Tuning, now: Duration) {
        self.writes.spend(tuning.busy_writes, now);
        if self.writes.is_spent(tuning.busy_writes, now) {
            self.busy_until = now + BUSY_FOR;
        }
    }

    pub fn is_busy(&self, now: Duration) -> bool {
        now < self.busy_until
    }
}

#[derive(Default)]
pub struct Beat {
    pub(crate) load: Load,
    round: Round,
    /// Of the last whole round.
    length: Duration,
    /// The gateways that have asked since the last batch, and whether each has done so more than once.
    gateways: HashMap<PublicKey, bool>,
    /// Saves a look-up for the rest of a bundle.
    last_with_several: Option<PublicKey>,
}

/// The batches of one turn.
#[derive(Default)]
struct Round {
    at: Duration,
    cost: Duration,
    writes: usize,
}

impl Beat {
    pub(crate) fn asked(&mut self, gateway: PublicKey) {
        if self.last_with_several != Some(gateway) {
            let has_several =
                self.gateways.entry(gateway).and_modify(|has_several| *has_several = true).or_default();
            self.last_with_several = has_several.then_some(gateway);
        }
    }

    pub(crate) fn proposed(&mut self, writes: usize, members: usize, tuning: &Tuning, now: Duration) {
        if self.round.at != now {
            self.length = std::mem::replace(&mut self.round, Round { at: now, ..Round::default() }).cost;
        }
        self.last_with_several = None;
        let gateways = self.gateways.drain().filter(|(_, has_several)| *has_several).count();
        let cost = MEMBER_COST * members as u32 + GATEWAY_COST * gateways as u32;
        self.round.cost = tuning.longest_beat.min(self.round.cost + cost);
        self.round.writes += writes;
    }

    pub(crate) fn certified(&mut self, proposed_at: Duration) {
        if self.round.at == proposed_at && self.round.writes <= FEW_WRITES {
            self.round.cost = Duration::ZERO;
        }
    }

    /// When a leader here may next make a batch.
    pub fn next_at(&self, now: Duration) -> Duration {
        if self.round.at == now || !self.load.is_busy(now) {
            now
        } else {
            now.max(self.round.at + self.round.cost)
        }
    }

    pub fn length(&self) -> Duration {
        self.length
    }
}

/// How long a node counts as having a part in a busy committee, after the last sign of that.
pub const LIVELY_FOR: Duration = Duration::from_secs(5);

/// Whether requests may wait unread, so that one wake-up serves several.
#[derive(Default)]
pub struct Tick {
    /// The pace of a busy committee of which this node is a member, and when it was heard.
    pace: Option<(Duration, Duration)>,
    last_request_at: Duration,
    /// A running mean of the time between requests.
    gap: Duration,
}

impl Tick {
    pub(crate) fn hear_pace(&mut self, pace: Option<Duration>, now: Duration) {
        self.pace = pace.map(|pace| (pace, now)).or(self.pace);
    }

    /// A stall ends no committee's being busy, so this lasts for some seconds.
    pub fn is_member_of_busy(&self, now: Duration) -> bool {
        self.pace.is_some_and(|(_, at)| now < at + LIVELY_FOR)
    }

    /// A client's request has come, or a gateway's bundle.
    pub fn request(&mut self, now: Duration) {
        let gap = now.saturating_sub(std::mem::replace(&mut self.last_request_at, now));
        self.gap = Duration::from_nanos((15 * self.gap.as_nanos() as u64 + gap.as_nanos() as u64) / 16);
    }

    /// Zero unless a leader has lately called its committee busy, and a tick would gather several requests.
    /// `sent` is the pace at which the gateway here last sent to a busy committee, and when.
    pub fn length(&self, sent: Option<(Duration, Duration)>, now: Duration) -> Duration {
        let fresh = |(pace, at)| (now < at + BUSY_FOR).then_some(pace);
        // A beat is two paces. A gateway's tick is a little longer, so that the next receipts end it.
        let length = self.pace.and_then(fresh).or(sent.and_then(fresh).map(|pace: Duration| pace * 5 / 2));
        length
            .filter(|length| {
                FEW_REQUESTS * self.gap < *length && now < self.last_request_at + EMPTY_TICKS * *length
            })
            .unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    #[test]
    fn the_wait_follows_what_a_round_costs_and_a_lone_writer_has_none() {
        let wait_after = |earlier_writes, committees: usize, gateways: u8| {
            let mut beat = Beat::default();
            (0..earlier_writes).for_each(|_| beat.load.add_write(&Tuning::default(), MS));
            (0..gateways).chain(0..200).for_each(|gateway| beat.asked(PublicKey([gateway; 32])));
            for _ in 0..committees {
                assert_eq!(beat.next_at(MS), MS);
                beat.proposed(gateways.into(), 3, &Tuning::default(), MS);
            }
            beat.certified(MS);
            beat.next_at(MS + MS / 2) - (MS + MS / 2)
        };
        let wait = |committees, gateways| wait_after(1000, committees, gateways);
        assert!(wait(1, 1).is_zero() && wait_after(0, 4, 4).is_zero());
        assert!(!wait(1, 4).is_zero() && wait(1, 4) < wait(1, 20) && wait(1, 4) < wait(4, 4));
        assert_eq!(wait(100, 100), Tuning::default().longest_beat - MS / 2);
    }

    #[test]
    fn gathering_outlasts_a_stall() {
        let (mut load, mut tick) = (Load::default(), Tick::default());
        (0..1000).for_each(|_| load.add_write(&Tuning::default(), MS));
        tick.hear_pace(Some(2 * MS), MS);
        (0..=5000).for_each(|at| tick.request(at * MS / 10));
        assert!(load.is_busy(500 * MS) && tick.length(None, 500 * MS) == 2 * MS);
        assert!(!load.is_busy(2000 * MS));
    }

    #[test]
    fn requests_wait_only_on_a_leaders_word_and_while_they_are_dense() {
        let after_requests = |gap: Duration| {
            let mut tick = Tick::default();
            (0..=100).for_each(|at| tick.request(at * gap));
            let (sent, now) = (Some((2 * MS, 100 * gap)), 100 * gap);
            [tick.length(None, now), tick.length(sent, now), tick.length(sent, now + 100 * MS)]
        };
        assert_eq!(after_requests(MS), [Duration::ZERO, 5 * MS, Duration::ZERO]);
        assert_eq!(after_requests(30 * MS), [Duration::ZERO; 3]);
    }
}
