//! When each write of a stream is meant to be sent, by which key and to which namespace.
//!
//! Each second gets exactly its share of the rate, at random moments within it. That is a Poisson
//! stream with its count fixed, so writes clump as independent bidders' do.

use crate::time::{Moment, Window};
use crate::workload::{Pick, Writes};
use rand::RngExt;
use rand::rngs::ChaCha20Rng;
use rand_distr::Zipf;
use rayon::prelude::*;

/// A curve is followed in steps of this length.
const STEP_S: f64 = 0.25;
/// Keeps the nonces of an instant burst apart.
const MOST_PER_MICROSECOND: u64 = 100_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Intent {
    pub at: Moment,
    pub ns: u32,
    pub key: u32,
    pub payload_bytes: u32,
}

/// In order of time.
pub fn intents(
    writes: &Writes,
    window: Window,
    namespaces: usize,
    keys: usize,
    rng: &mut ChaCha20Rng,
) -> Vec<Intent> {
    let (pick_ns, pick_key) = (
        Picker::new(writes.pick_namespaces, namespaces, writes.skew),
        Picker::new(writes.pick_keys, keys, writes.skew),
    );
    let sizes = writes.payload as u32..=writes.payload_up_to.unwrap_or(writes.payload) as u32;
    let moments = moments(writes, window, rng);
    let intent = |(nth, at): (usize, Moment)| {
        let progress = window.seconds(at) / window.seconds(window.end);
        let (ns, key) = (pick_ns.pick(nth, progress, rng), pick_key.pick(nth, progress, rng));
        Intent { at, ns, key, payload_bytes: rng.random_range(sizes.clone()) }
    };
    moments.into_iter().enumerate().map(intent).collect()
}

fn moments(writes: &Writes, window: Window, rng: &mut ChaCha20Rng) -> Vec<Moment> {
    let mut moments = Vec::new();
    let mut scatter = |from: f64, to: f64, count: usize| {
        let (from, to) = (window.at(from).0, window.at(to).0);
        let to = to.max(from + 1 + count as u64 / MOST_PER_MICROSECOND);
        moments.extend((0..count).map(|_| Moment(rng.random_range(from..to))));
    };
    let until = writes.until.unwrap_or(window.seconds(window.end));
    let (mut from, mut owed) = (writes.from.unwrap_or(window.seconds(Moment(0))), 0.0);
    while from < until {
        let to = until.min(((from / STEP_S).floor() + 1.0) * STEP_S);
        owed += rate(writes, (from + to) / 2.0) * (to - from);
        let count = (owed + 1e-6).floor();
        scatter(from, to, count as usize);
        (from, owed) = (to, owed - count);
    }
    writes.bursts.iter().for_each(|burst| scatter(burst.at, burst.at + burst.within, burst.count));
    moments.par_sort_unstable();
    moments
}

fn rate(writes: &Writes, time: f64) -> f64 {
    let next = writes.curve.partition_point(|point| point.0 <= time);
    match (writes.curve[..next].last(), writes.curve.get(next)) {
        (Some(a), Some(b)) => a.1 + (b.1 - a.1) * (time - a.0) / (b.0 - a.0),
        (Some(edge), None) | (None, Some(edge)) => edge.1,
        (None, None) => writes.rate,
    }
}

struct Picker {
    pick: Pick,
    count: u32,
    zipf: Zipf<f64>,
}

impl Picker {
    fn new(pick: Pick, count: usize, skew: f64) -> Self {
        Self {
            pick,
            count: count as u32,
            zipf: Zipf::new(count as f64, skew).expect("count and skew were checked"),
        }
    }

    fn pick(&self, nth: usize, progress: f64, rng: &mut ChaCha20Rng) -> u32 {
        let position = match self.pick {
            _ if self.count == 1 => 0,
            Pick::Zipf => rng.sample(self.zipf) as u32 - 1,
            Pick::Uniform => rng.random_range(0..self.count),
            Pick::Each => (nth % self.count as usize) as u32,
            Pick::InTurn => (progress * f64::from(self.count)) as u32,
        };
        position.min(self.count - 1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::cast::Seed;

    fn schedule(keys: &str) -> (Window, Vec<Intent>) {
        let writes = toml::from_str(&format!("name = 'bids'\nto = 'room'\n{keys}")).unwrap();
        let window = Window { start: Moment(2_000_000), end: Moment(6_000_000) };
        (window, intents(&writes, window, 1, 1000, &mut Seed(1).rng("test", "")))
    }

    fn per_second(keys: &str) -> [usize; 4] {
        let (window, intents) = schedule(keys);
        assert!(intents.is_sorted_by_key(|intent| intent.at));
        std::array::from_fn(|second| {
            intents.iter().filter(|intent| window.second(intent.at) == Some(second)).count()
        })
    }

    #[test]
    fn each_second_gets_its_share_of_rates_curves_and_bursts() {
        assert_eq!(per_second("rate = 333"), [333; 4]);
        assert_eq!(per_second("rate = 10\nfrom = 1\nuntil = 2.5"), [0, 10, 5, 0]);
        assert_eq!(per_second("curve = [[1, 100], [2, 300], [3, 300], [3, 0]]"), [100, 200, 300, 0]);
        assert_eq!(per_second("rate = 1\nbursts = [{ at = 2, count = 50, within = 1 }]"), [1, 1, 51, 1]);
    }

    #[test]
    fn zipf_favours_the_first_keys_and_each_uses_every_key_once() {
        let uses = |keys: &str, key| schedule(keys).1.iter().filter(|intent| intent.key == key).count();
        assert!(uses("rate = 2000", 0) > 5 * uses("rate = 2000", 9));
        let once = "bursts = [{ at = 0, count = 1000 }]\npick_keys = 'each'";
        assert!([0, 500, 999].iter().all(|key| uses(once, *key) == 1));
    }
}
