//! How much each of a receiver's senders may have outstanding.
//!
//! The receiver alone knows whether a delay is its own queue, so it decides. It keeps a pool, which is about what all
//! senders together should have outstanding, and grants every sender the share of it that the heaviest one has of the
//! traffic. Light senders never reach that, and heavy ones split the rest evenly.
//!
//! The pool shrinks only for a standing queue, which is work that the receiver had no room for at every batch of a whole
//! round. Less credit shortens no other wait, so a pause, a burst, distance, a slow disk or a late thread holds nobody
//! back. A cut that goes too deep empties the queue, and so ends the cutting.

use foldhash::HashMap;
use std::hash::Hash;
use std::time::Duration;

/// Work may queue at the receiver for this long, or for a fifth of an answer's time if that is longer. That much keeps it
/// busy between the senders' bursts.
const LEAST_TARGET: Duration = Duration::from_millis(10);
/// What each sender has sent counts half as much after this, or after two answers if they take longer.
const HALF_LIFE: Duration = Duration::from_millis(250);
/// A queue that has been this long, for as long, is no burst. A cut takes half of a short queue away, and more of this.
const LONG_QUEUE: Duration = Duration::from_millis(200);
/// No cut leaves a sender less than the first credit over this, unless that is over twice an even share of the pool.
const FLOOR_DIVISOR: usize = 4;
/// After this many calm rounds in a row, the pool grows twice as much in each as in the last.
const STEADY_ROUNDS: u32 = 2;

/// The bounds of a [`Pool`].
#[derive(Clone, Copy, Debug)]
pub struct Bounds {
    /// What any sender may have outstanding while there is no standing queue, and before it has been granted anything.
    pub first_bytes: usize,
    /// The largest pool.
    pub most_bytes: usize,
}

pub struct Pool<Sender> {
    /// None while there has been no standing queue for some time.
    bytes: Option<usize>,
    /// What has lately been taken from each sender, from the heaviest, and from all.
    recent: HashMap<Sender, usize>,
    heaviest: usize,
    total: usize,
    /// What is left of the last receiver's grant, which stands for the traffic that this one has not seen.
    inherited: usize,
    faded_at: Duration,
    /// About how long a batch takes to be answered.
    service: Duration,
    /// How long the senders say that an answer takes them, with the queue here. It is zero unless they wait for credit.
    trip: Duration,
    round: Round,
    /// Since when every batch has had a long queue at the receiver itself.
    long_since: Option<Duration>,
    /// The rounds in a row with hardly any queue.
    calm_rounds: u32,
}

#[derive(Default)]
struct Round {
    began: Duration,
    bytes: usize,
    shortest_queue: Option<Duration>,
}

impl<Sender: Eq + Hash> Pool<Sender> {
    /// The pool of a receiver that takes over from one that granted `credit`.
    pub fn new(credit: usize, now: Duration) -> Self {
        Self {
            bytes: None,
            recent: HashMap::default(),
            heaviest: 0,
            total: 0,
            inherited: credit,
            faded_at: now,
            service: Duration::ZERO,
            trip: Duration::ZERO,
            round: Round { began: now, ..Round::default() },
            long_since: None,
            calm_rounds: 0,
        }
    }

    /// A batch begins, which will be answered after about `service`. The senders' answers take `trip`, if they have said.
    pub fn begin(&mut self, service: Duration, trip: Duration, now: Duration) {
        (self.service, self.trip) = (service, trip);
        let half_lives =
            now.saturating_sub(self.faded_at).as_millis() / HALF_LIFE.max(2 * service).max(trip).as_millis();
        let halvings = half_lives.min(31) as u32;
        if halvings > 0 {
            self.recent.retain(|_, bytes| {
                *bytes >>= halvings;
                *bytes > 0
            });
            for bytes in [&mut self.heaviest, &mut self.total, &mut self.inherited] {
                *bytes >>= halvings;
            }
            self.faded_at = now;
        }
    }

    /// The batch takes this much of a sender's work.
    pub fn took(&mut self, sender: Sender, bytes: usize) {
        let recent = self.recent.entry(sender).or_default();
        *recent += bytes;
        (self.heaviest, self.total) = (self.heaviest.max(*recent), self.total + bytes);
        self.round.bytes += bytes;
    }

    /// The batch is made. Its work had waited for `wait` on average, and for `queue` of that because there was no room.
    /// It will wait `on_links` more in a queue that other traffic may have caused.
    pub fn end(
        &mut self,
        (wait, queue): (Duration, Duration),
        on_links: Duration,
        bounds: Bounds,
        now: Duration,
    ) {
        let service = self.service + wait.saturating_sub(queue);
        self.long_since = (queue >= LONG_QUEUE).then(|| self.long_since.unwrap_or(now));
        let queue = queue + on_links;
        // The first cut has none before it to wait for, and a slow receiver's round would take seconds.
        let is_urgent =
            self.bytes.is_none() && self.long_since.is_some_and(|since| since + LONG_QUEUE <= now);
        let shortest = self.round.shortest_queue.filter(|_| !is_urgent);
        let queue = *self.round.shortest_queue.insert(shortest.map_or(queue, |known| known.min(queue)));
        let span = now.saturating_sub(self.round.began);
        let trip = self.trip.saturating_sub(queue);
        let (least_trip, trip) = (trip.max(service), trip.max(2 * service));
        let target = LEAST_TARGET.max(least_trip / 5);
        // A round lasts until the senders have heard of the last one, and what they sent then has got through the queue.
        if span < if is_urgent { LONG_QUEUE } else { trip + queue + target } {
            return;
        }
        let taken = std::mem::replace(&mut self.round, Round { began: now, ..Round::default() }).bytes;
        let taken_in = |time: Duration| (taken as f64 * time.div_duration_f64(span)) as usize;
        let (known, largest) = (self.in_use(bounds), bounds.most_bytes.min(2 * self.total));
        if let Some(excess) = queue.checked_sub(target) {
            // The first cut guesses what is outstanding. Later ones take only the queue away, since the guess may
            // leave out the senders' own distance.
            let outstanding = if self.bytes.is_some() { known } else { known.min(taken_in(queue + trip)) };
            let cut = taken_in(excess - (excess / 2).min(LONG_QUEUE / 2));
            self.bytes = Some(outstanding.saturating_sub(cut).max(taken_in(least_trip + target)));
            (self.calm_rounds, self.inherited) = (0, 0);
        } else if self.bytes.is_some() {
            let step = taken_in(target - queue) << self.calm_rounds.saturating_sub(STEADY_ROUNDS).min(16);
            self.bytes = Some(known + step + 1).filter(|grown| *grown < largest);
            self.calm_rounds = if queue < target / 2 { self.calm_rounds + 1 } else { 0 };
        }
    }

    /// About what all senders together may have outstanding.
    pub fn in_use(&self, bounds: Bounds) -> usize {
        self.bytes.unwrap_or(bounds.most_bytes).min(2 * self.total)
    }

    /// Whether so much has lately been sent that a cut could hold a sender back.
    pub fn is_in_demand(&self, bounds: Bounds) -> bool {
        self.total >= bounds.first_bytes / FLOOR_DIVISOR
    }

    /// What each sender may have outstanding. One that uses it all gets about three times as much a round trip later.
    pub fn credit(&self, bounds: Bounds) -> usize {
        let share = self.in_use(bounds) as u128 * self.heaviest as u128 / self.total.max(1) as u128;
        let floor = self.bytes.map_or(bounds.first_bytes, |bytes| {
            (bounds.first_bytes / FLOOR_DIVISOR).min(2 * bytes / self.recent.len().max(1))
        });
        (share as usize).max(floor).max(self.inherited)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::VecDeque;

    /// With a bid as the unit, these are about the default bounds.
    const BOUNDS: Bounds = Bounds { first_bytes: 128, most_bytes: 30_000 };

    /// A receiver and its senders, by the millisecond.
    #[derive(Clone, Copy)]
    struct Scene {
        /// The most that a batch takes, and how often one is made.
        batch: usize,
        every_ms: u64,
        /// From a unit's sending until it is ready for a batch, however little is sent.
        step_ms: u64,
        /// From a batch to its answer at the receiver, and at the sender.
        service_ms: u64,
        trip_ms: u64,
    }

    const NEAR: Scene = Scene { batch: 100, every_ms: 1, step_ms: 0, service_ms: 1, trip_ms: 2 };

    /// What happened in the second half of a run.
    #[derive(Debug)]
    struct Tally {
        taken: Vec<usize>,
        longest_wait_ms: u64,
        most_held: usize,
    }

    /// Each sender offers `offered(sender, now)` units in each millisecond.
    fn run(scene: Scene, senders: usize, ms_in_all: u64, offered: impl Fn(usize, u64) -> usize) -> Tally {
        let ms = Duration::from_millis;
        let (mut pool, mut queue, mut answers) =
            (Pool::new(0, ms(0)), VecDeque::new(), VecDeque::<(u64, usize, usize)>::new());
        let (mut held, mut out, taken) = [(); 3].map(|()| vec![0; senders]).into();
        let (mut credit, mut tally) =
            (vec![BOUNDS.first_bytes; senders], Tally { taken, longest_wait_ms: 0, most_held: 0 });
        for now in 0..ms_in_all {
            let counts = now >= ms_in_all / 2;
            while let Some((_, sender, granted)) = answers.pop_front_if(|(at, ..)| *at <= now) {
                (out[sender], credit[sender]) = (out[sender] - 1, granted);
            }
            for sender in 0..senders {
                held[sender] += offered(sender, now);
                while held[sender] > 0 && out[sender] < credit[sender] {
                    (held[sender], out[sender]) = (held[sender] - 1, out[sender] + 1);
                    queue.push_back((now, sender));
                }
                tally.most_held = tally.most_held.max(if counts { held[sender] } else { 0 });
            }
            let ready = queue.partition_point(|(sent, _)| sent + scene.step_ms <= now);
            if ready == 0 || now % scene.every_ms != 0 {
                continue;
            }
            let batch: Vec<(u64, usize)> = queue.drain(..ready.min(scene.batch)).collect();
            pool.begin(ms(scene.service_ms), ms(0), ms(now));
            batch.iter().for_each(|(_, sender)| pool.took(*sender, 1));
            let wait = ms(now - batch[0].0);
            pool.end((wait, wait * u32::from(ready > scene.batch)), ms(0), BOUNDS, ms(now));
            answers
                .extend(batch.iter().map(|(_, sender)| (now + scene.trip_ms, *sender, pool.credit(BOUNDS))));
            if counts {
                batch.iter().for_each(|(_, sender)| tally.taken[*sender] += 1);
                tally.longest_wait_ms = tally.longest_wait_ms.max(now - batch[0].0);
            }
        }
        tally
    }

    #[test]
    fn ten_times_the_capacity_keeps_the_receiver_busy_and_its_queue_short() {
        for trip_ms in [2, 50] {
            let scene = Scene { service_ms: trip_ms / 2, trip_ms, ..NEAR };
            let tally = run(scene, 21, 2000, |sender, _| if sender < 20 { 50 } else { 1 });
            assert!(tally.taken.iter().sum::<usize>() >= 95_000 && tally.longest_wait_ms <= 40, "{tally:?}");
            assert!(tally.taken[20] >= 950, "the light sender is not held back: {tally:?}");
        }
    }

    #[test]
    fn a_full_receiver_stays_busy_with_slow_steps() {
        for (step_ms, service_ms, trip_ms) in [(30, 1, 2), (20, 30, 70)] {
            let tally = run(Scene { step_ms, service_ms, trip_ms, ..NEAR }, 20, 6000, |_, _| 50);
            assert!(tally.taken.iter().sum::<usize>() >= 300_000 * 85 / 100, "{step_ms}: {tally:?}");
        }
    }

    #[test]
    fn one_heavy_sender_among_many_light_ones_gets_what_it_offers() {
        let scene = Scene { service_ms: 50, trip_ms: 100, ..NEAR };
        let tally = run(scene, 31, 2000, |sender, _| if sender == 0 { 60 } else { 1 });
        assert!(tally.taken[0] >= 60_000 && tally.longest_wait_ms <= 100, "{tally:?}");
    }

    #[test]
    fn a_crowd_that_doubles_its_rate_never_waits_however_slow_the_steps_are() {
        for step_ms in [0, 30, 300] {
            let scene = Scene { batch: 1800, every_ms: 4, step_ms, service_ms: 30, trip_ms: 100 };
            let offered = |sender: usize, now: u64| {
                usize::from((now + sender as u64).is_multiple_of(if now < 2000 { 30 } else { 15 }))
            };
            assert_eq!(run(scene, 1200, 4000, offered).most_held, 0);
        }
    }

    #[test]
    fn a_crowd_does_not_swamp_a_slow_receiver_for_long() {
        let scene = Scene { batch: 150, every_ms: 10, step_ms: 0, service_ms: 300, trip_ms: 400 };
        let offered = |sender: usize, now: u64| usize::from((now + sender as u64).is_multiple_of(30));
        let Tally { taken, longest_wait_ms, .. } = run(scene, 1200, 10_000, offered);
        assert!(taken.iter().sum::<usize>() == 75_000 && longest_wait_ms <= 500, "{longest_wait_ms}");
    }

    #[test]
    fn slow_answers_hold_no_steady_sender_back() {
        let scene = Scene { batch: 1800, every_ms: 75, step_ms: 0, service_ms: 900, trip_ms: 1200 };
        assert_eq!(run(scene, 2, 20_000, |_, _| 1).most_held, 0);
    }

    #[test]
    fn a_new_receiver_grants_what_the_last_did_until_it_knows_better() {
        let (mut pool, ms) = (Pool::<()>::new(5000, Duration::ZERO), Duration::from_millis);
        pool.begin(ms(30), ms(0), ms(100));
        assert_eq!(pool.credit(BOUNDS), 5000);
        pool.begin(ms(30), ms(0), ms(5000));
        assert_eq!(pool.credit(BOUNDS), BOUNDS.first_bytes);
    }
}
