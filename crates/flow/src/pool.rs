//! How much each of a receiver's senders may have outstanding.
//!
//! The receiver alone knows whether a delay is its own queue, so it decides. It keeps a pool, which is about what all
//! senders together should have outstanding, and grants every sender the share of it that the heaviest one has of the
//! traffic. Light senders never reach that, and heavy ones split the rest evenly.
//!
//! The pool shrinks only for a standing queue, which is one that no batch of a whole round has found short. So a pause
//! or a burst holds nobody back, and neither does distance.

use std::collections::BTreeMap;
use std::time::Duration;

/// How long work may wait at the receiver. That much keeps it busy between the senders' bursts.
const TARGET_WAIT: Duration = Duration::from_millis(10);
/// What each sender has sent counts half as much after this.
const HALF_LIFE: Duration = Duration::from_millis(250);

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
    recent: BTreeMap<Sender, usize>,
    heaviest: usize,
    total: usize,
    faded_at: Duration,
    round: Round,
    /// The rounds in a row with hardly any queue. The pool grows twice as much after each.
    calm_rounds: u32,
}

#[derive(Default)]
struct Round {
    began: Duration,
    bytes: usize,
    shortest_wait: Option<Duration>,
}

impl<Sender> Default for Pool<Sender> {
    fn default() -> Self {
        Self {
            bytes: None,
            recent: BTreeMap::new(),
            heaviest: 0,
            total: 0,
            faded_at: Duration::ZERO,
            round: Round::default(),
            calm_rounds: 0,
        }
    }
}

impl<Sender: Ord> Pool<Sender> {
    /// The receiver has taken this much of a sender's work into a batch.
    pub fn took(&mut self, sender: Sender, bytes: usize, now: Duration) {
        let halvings = (now.saturating_sub(self.faded_at).as_millis() / HALF_LIFE.as_millis()).min(31) as u32;
        if halvings > 0 {
            self.recent.retain(|_, bytes| {
                *bytes >>= halvings;
                *bytes > 0
            });
            (self.heaviest, self.total) = (self.heaviest >> halvings, self.total >> halvings);
            self.faded_at = now;
        }
        let recent = self.recent.entry(sender).or_default();
        *recent += bytes;
        (self.heaviest, self.total) = (self.heaviest.max(*recent), self.total + bytes);
        self.round.bytes += bytes;
    }

    /// A batch is made. Its work had waited for `wait` on average, and batches are answered after about `service`.
    pub fn batched(&mut self, wait: Duration, service: Duration, bounds: Bounds, now: Duration) {
        let shortest =
            *self.round.shortest_wait.insert(self.round.shortest_wait.map_or(wait, |known| known.min(wait)));
        let span = now.saturating_sub(self.round.began);
        // A round lasts until the senders have heard of the last one, and what they sent then has got through the queue.
        if span < 2 * service + shortest + TARGET_WAIT {
            return;
        }
        let taken = std::mem::replace(&mut self.round, Round { began: now, ..Round::default() }).bytes;
        let taken_in = |time: Duration| (taken as f64 * time.div_duration_f64(span)) as usize;
        self.bytes = match (shortest.checked_sub(TARGET_WAIT), self.bytes) {
            (Some(excess), known) => {
                self.calm_rounds = 0;
                let outstanding = known.unwrap_or(bounds.most_bytes).min(taken_in(shortest + 2 * service));
                Some(outstanding.saturating_sub(taken_in(excess) / 2).max(taken_in(service + TARGET_WAIT)))
            }
            (None, Some(known)) => {
                self.calm_rounds = if shortest < TARGET_WAIT / 2 { self.calm_rounds + 1 } else { 0 };
                let step = taken_in(TARGET_WAIT - shortest) << self.calm_rounds.saturating_sub(1).min(16);
                Some(known + step + 1).filter(|grown| *grown < bounds.most_bytes && *grown < 2 * self.total)
            }
            (None, None) => None,
        };
    }

    /// What each sender may have outstanding. One that uses it all gets about three times as much a round trip later.
    pub fn credit(&self, bounds: Bounds) -> usize {
        let pool = self.bytes.unwrap_or(bounds.most_bytes).min(2 * self.total);
        let share = (pool as u128 * self.heaviest as u128 / self.total.max(1) as u128) as usize;
        if self.bytes.is_some() { share } else { share.max(bounds.first_bytes) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::VecDeque;

    /// A receiver that takes 100 units a millisecond, from senders that each offer so many, over `trip_ms` there and
    /// back. Returns the units taken from each in the second second, and the longest wait at the receiver in it.
    fn run(offered: &[usize], trip_ms: u64) -> (Vec<usize>, u64) {
        let (bounds, ms) = (Bounds { first_bytes: 128, most_bytes: 30_000 }, Duration::from_millis);
        let (mut pool, mut queue, mut answers) =
            (Pool::default(), VecDeque::new(), VecDeque::<(u64, usize, usize)>::new());
        let (mut held, mut out, mut taken) = [(); 3].map(|()| vec![0; offered.len()]).into();
        let (mut credit, mut longest) = (bounds.first_bytes, 0);
        for now in 0..2000 {
            while let Some((_, sender, granted)) = answers.pop_front_if(|(at, ..)| *at <= now) {
                (out[sender], credit) = (out[sender] - 1, granted);
            }
            for (sender, count) in offered.iter().enumerate() {
                held[sender] += count;
                while held[sender] > 0 && out[sender] < credit.max(1) {
                    (held[sender], out[sender]) = (held[sender] - 1, out[sender] + 1);
                    queue.push_back((now, sender));
                }
            }
            let batch: Vec<(u64, usize)> = queue.drain(..queue.len().min(100)).collect();
            let Some((came, _)) = batch.first() else { continue };
            batch.iter().for_each(|(_, sender)| pool.took(*sender, 1, ms(now)));
            pool.batched(ms(now - came), ms(trip_ms / 2), bounds, ms(now));
            answers.extend(batch.iter().map(|(_, sender)| (now + trip_ms, *sender, pool.credit(bounds))));
            if now >= 1000 {
                batch.iter().for_each(|(_, sender)| taken[*sender] += 1);
                longest = longest.max(now - came);
            }
        }
        (taken, longest)
    }

    #[test]
    fn ten_times_the_capacity_keeps_the_receiver_busy_and_its_queue_short() {
        for trip_ms in [2, 50] {
            let (taken, longest_ms) = run(&[[50; 20].as_slice(), &[1]].concat(), trip_ms);
            assert!(taken.iter().sum::<usize>() >= 95_000 && longest_ms <= 40, "{taken:?}, {longest_ms} ms");
            assert!(taken[20] >= 950, "the light sender is not held back: {taken:?}");
        }
    }

    #[test]
    fn one_heavy_sender_among_many_light_ones_gets_what_it_offers() {
        let (taken, longest_ms) = run(&[[60].as_slice(), &[1; 30]].concat(), 100);
        assert!(taken[0] >= 60_000 && longest_ms <= 100, "{taken:?}, {longest_ms} ms");
    }
}
