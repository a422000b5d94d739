//! How much a braid may have in flight on a long path, and when it needs more strands for that.
//!
//! A connection's window cannot tell random losses from those of a path that is full. More strands cure the first, and
//! would only add losses to the second. So the strands beyond the first are used only while all together have little
//! more in flight than the path has lately delivered in a round trip. That allowance grows with each round trip on a
//! path that has room, and stays at a short queue on one that has none.
//!
//! That queue may still be too long, or be shared. Far more packets are then lost than any sound path loses. The
//! strands heed that as one connection would: the allowance is cut, and comes back slowly at first. From
//! then on it is also used evenly over each round trip, since a burst alone may overflow a short queue.

use crate::tcp::Path;
use std::time::Duration;
use tokio::time::Instant;

/// The allowance is so many times the most that a round trip has delivered.
const GAIN: f64 = 1.5;
/// That most counts for one to two of these periods, and the shortest round trip likewise.
const PERIOD: Duration = Duration::from_secs(1);
/// The path overflows once so many more packets have lately been lost than this share. A loss fades by a quarter in each
/// round trip.
const EXCESS_PACKETS: f64 = 5.0;
const RANDOM_LOSS: f64 = 0.03;
/// What an overflow leaves of the allowance. It then grows by a packet for so much of the round trips' square.
const LEFT: f64 = 0.7;
const SQUARED_ROUNDS_PER_PACKET: f64 = 8.0;
/// The losses of one overflow are found over so many round trips.
const OVERFLOW_ROUNDS: f64 = 2.0;
/// After an overflow, no more of the allowance than this is used at once.
const BURST_SHARE: f64 = 0.125;
/// A new strand takes about so many round trips to carry its first piece.
const DIAL_ROUND_TRIPS: u32 = 4;
/// A braid spreads its pieces for this long after its leading strand last lacked room.
const LASTS: Duration = Duration::from_secs(10);

/// The greatest value of the present period and the one before it.
struct Greatest {
    values: [f64; 2],
    began: Instant,
}

impl Greatest {
    /// Returns whether a period has begun.
    fn note(&mut self, value: f64, now: Instant) -> bool {
        let is_new = now >= self.began + PERIOD;
        if is_new {
            (self.values, self.began) = ([value, self.values[0]], now);
        }
        self.values[0] = self.values[0].max(value);
        is_new
    }

    fn get(&self) -> f64 {
        self.values[0].max(self.values[1])
    }
}

/// What some strands have done between two looks, and what they have in flight at the second.
#[derive(Clone, Copy, Default)]
pub struct Packets {
    pub delivered: usize,
    pub lost: isize,
    pub flying: usize,
}

impl std::ops::AddAssign for Packets {
    fn add_assign(&mut self, other: Self) {
        self.delivered += other.delivered;
        self.lost += other.lost;
        self.flying += other.flying;
    }
}

pub struct Spread {
    /// What was left of the allowance when the path last overflowed, and the round trips since.
    overflow: Option<(f64, f64)>,
    excess_packets: f64,
    packets_per_s: Greatest,
    round_trips_per_s: Greatest,
    /// When the present round trip began, and the packets that have been delivered since.
    round: (Instant, Packets),
    /// When the strands were last looked at, and how many packets of the allowance have not been used since.
    pub looked_at: Instant,
    pub spare_packets: usize,
    /// Whether a write waits for room, and for how long such writes have lacked only a strand.
    pub is_waited_for: bool,
    waited: Duration,
    asks_again_at: Instant,
    pub needed_at: Instant,
}

impl Spread {
    pub fn new(lead: &Path, now: Instant) -> Self {
        let greatest = |value| Greatest { values: [value; 2], began: now };
        Self {
            packets_per_s: greatest(0.0),
            round_trips_per_s: greatest(1.0 / lead.usual_round_trip().as_secs_f64()),
            round: (now, Packets::default()),
            overflow: None,
            excess_packets: 0.0,
            looked_at: now,
            spare_packets: 0,
            is_waited_for: false,
            waited: Duration::ZERO,
            asks_again_at: now,
            needed_at: now,
        }
    }

    /// With the path's jitter, and without a queue.
    fn round_trip(&self) -> Duration {
        Duration::from_secs_f64(1.0 / self.round_trips_per_s.get())
    }

    /// When to look at the strands again. The kernel tells nobody that a window has opened.
    pub fn next_look(&self, is_writing: bool) -> Instant {
        let looks = if is_writing { 32 } else { 4 };
        self.looked_at + (self.round_trip() / looks).max(Duration::from_millis(1))
    }

    pub fn is_over(&self, now: Instant) -> bool {
        now >= self.needed_at + LASTS
    }

    /// Takes what all strands have done since the last look. Returns whether to double them, which it does once writes
    /// have lately waited for a round trip with allowance to spare.
    pub fn look(&mut self, lead: &Path, packets: Packets, now: Instant) -> bool {
        let since = std::mem::replace(&mut self.looked_at, now);
        if self.is_waited_for && self.spare_packets > 0 && lead.is_full() && now >= self.asks_again_at {
            self.waited += now - since;
        }
        self.round_trips_per_s.note(1.0 / lead.usual_round_trip().as_secs_f64(), now);
        self.round.1 += packets;
        if now >= self.round.0 + self.round_trip() {
            self.end_round(now);
        }
        let allowed = self.ceiling().min(GAIN * self.most_packets());
        let even = allowed * (now - since).div_duration_f64(self.round_trip());
        let paced = (self.spare_packets as f64 + even).min(allowed * BURST_SHARE).max(even).ceil();
        let most = if self.overflow.is_some() { paced as usize } else { usize::MAX };
        self.spare_packets = (allowed as usize).saturating_sub(packets.flying).min(most);
        let asks = self.waited >= self.round_trip();
        if asks {
            (self.waited, self.asks_again_at) = (Duration::ZERO, now + DIAL_ROUND_TRIPS * self.round_trip());
        }
        asks
    }

    fn end_round(&mut self, now: Instant) {
        let (began, round) = std::mem::replace(&mut self.round, (now, Packets::default()));
        let (delivered, lost) = (round.delivered as f64, round.lost as f64);
        if self.packets_per_s.note(delivered / (now - began).as_secs_f64(), now) {
            self.waited = Duration::ZERO;
        }
        self.excess_packets = (0.75 * self.excess_packets + lost - RANDOM_LOSS * delivered).max(0.0);
        self.overflow.iter_mut().for_each(|(_, rounds)| *rounds += 1.0);
        if self.overflow.is_some_and(|(_, rounds)| rounds <= OVERFLOW_ROUNDS) {
            self.excess_packets = 0.0;
        } else if self.excess_packets >= EXCESS_PACKETS {
            self.overflow = Some((LEFT * self.most_packets().min(self.ceiling()), 0.0));
            self.excess_packets = 0.0;
        }
    }

    /// The most that a round trip has lately delivered.
    fn most_packets(&self) -> f64 {
        self.packets_per_s.get() / self.round_trips_per_s.get()
    }

    fn ceiling(&self) -> f64 {
        self.overflow.map_or(f64::MAX, |(left, rounds)| left + rounds * rounds / SQUARED_ROUNDS_PER_PACKET)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::peers::braid::MOST_STRANDS;
    use rand::{RngExt, SeedableRng, rngs::ChaCha8Rng};

    const ROUND_TRIP: Duration = Duration::from_millis(32);

    /// What each round trip sent and delivered, and its strands. Writes always wait, and each strand's window holds 12
    /// packets. The path carries `capacity` in a round trip and queues half as many, and loses a share of the rest.
    fn rounds(capacity: usize, loss: f64) -> Vec<(usize, usize, usize)> {
        let path = Path { round_trip: ROUND_TRIP, least_round_trip: ROUND_TRIP, ..Path::default() };
        let (mut now, mut random) = (Instant::now(), ChaCha8Rng::seed_from_u64(1));
        let mut spread = Spread { is_waited_for: true, ..Spread::new(&path, now) };
        let (mut strands, mut flying, mut queued) = (1, 0, 0);
        let round = |_| {
            let sent = (flying + spread.spare_packets).clamp(12, 12 * strands).saturating_sub(queued);
            let kept = (0..sent).filter(|_| !random.random_bool(loss)).count().min(capacity * 3 / 2 - queued);
            let delivered = (queued + kept).min(capacity);
            (flying, queued, now) = (queued + sent, queued + kept - delivered, now + ROUND_TRIP);
            if spread.look(&path, Packets { delivered, lost: (sent - kept) as isize, flying }, now) {
                strands = MOST_STRANDS.min(2 * strands);
            }
            flying = flying.min(spread.ceiling() as usize);
            (sent, delivered, strands)
        };
        (0..2000).map(round).collect()
    }

    #[test]
    fn a_path_that_only_loses_packets_is_filled_within_a_second_and_stays_full() {
        for loss in [0.0, 0.001, 0.01] {
            let rounds = rounds(10_000, loss);
            assert!(rounds[31..].iter().all(|(sent, ..)| *sent == 12 * MOST_STRANDS), "{loss}");
        }
    }

    #[test]
    fn a_thin_path_gets_few_strands_and_loses_little() {
        for capacity in [8, 20, 50] {
            let rounds = rounds(capacity, 0.0);
            let sum = |part: fn(&(usize, usize, usize)) -> usize| rounds.iter().map(part).sum::<usize>();
            assert!(sum(|round| round.0) < sum(|round| round.1) * 102 / 100, "{capacity}");
            assert!(sum(|round| round.1) > capacity * rounds.len() * 9 / 10, "{capacity}");
            assert!(rounds.iter().all(|(.., strands)| 12 * strands <= 4 * capacity), "{capacity}");
        }
    }

    #[test]
    fn heavy_losses_leave_only_the_leading_strand() {
        assert!(rounds(10_000, 0.3)[100..].iter().all(|(sent, ..)| *sent < 24));
    }
}
