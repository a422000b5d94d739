//! The namespaces in which this node numbers the most writes, and how long their batches take.
//!
//! This is the Space-Saving algorithm, begun afresh each second: a namespace with no slot takes the
//! lightest one's, and inherits its weight. So any with over one [`SLOTS`]th of the writes holds a slot.
//! Only the writes since it took the slot are reported, so a rate may be too low and is never too high.
//! It costs one look through the slots for each section of a batch, and its size is fixed.

use crate::batch::Section;
use crate::spaces::Spaces;
use crate::status::{Hot, Traffic};
use keelway_format::NsId;
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

const SLOTS: usize = 32;
const REPORTED: usize = 8;
const WINDOW: Duration = Duration::from_secs(1);
/// Waits are counted in buckets a quarter of a doubling wide, from 64 µs to about 4 s.
const BUCKETS: usize = 64;
const FIRST_BUCKET_LOG2_US: u32 = 6;
/// How much of a private namespace's ID is shown: too little to ask about it.
const PRIVATE_DIGITS: usize = 8;

#[derive(Default)]
pub(crate) struct Hottest {
    running: Window,
    last: Window,
}

#[derive(Default)]
struct Window {
    number: u128,
    writes: u64,
    /// The start of each slot's ID, and its weight. They are apart from the rest so that a search is short.
    weights: Vec<(u64, u64)>,
    slots: Vec<(NsId, [u32; BUCKETS])>,
    /// The names of the public namespaces in the slots. They are noted as batches are certified, because a
    /// namespace may be asleep, and its policy out of memory, by the time it is reported.
    names: BTreeMap<NsId, String>,
}

impl Hottest {
    /// A batch is certified `took` after it was made.
    pub fn certified(&mut self, sections: &[Section], took: Duration, now: Duration, spaces: &Spaces) {
        if self.running.number != window_at(now) {
            self.last = std::mem::take(&mut self.running);
            self.running.number = window_at(now);
        }
        let bucket = bucket(took);
        for section in sections.iter().filter(|section| section.accepted.count > 0) {
            self.running.add(section.ns, section.accepted.count, bucket);
        }
        self.running.note_names(spaces);
    }

    /// The last whole second.
    pub fn report(&self, now: Duration) -> Traffic {
        let is_last = |window: &&Window| window.number + 1 == window_at(now);
        let Some(window) = [&self.running, &self.last].into_iter().find(is_last) else {
            return Traffic::default();
        };
        let describe = |(ns, writes_per_s, p99_us): (NsId, u32, u32)| {
            let name = window.names.get(&ns).cloned();
            let id = if name.is_some() { ns.to_string() } else { format!("{ns:.PRIVATE_DIGITS$}") };
            Hot { id, name, writes_per_s, p99_us }
        };
        Traffic { writes_per_s: window.writes, hottest: window.top().into_iter().map(describe).collect() }
    }
}

impl Window {
    fn add(&mut self, ns: NsId, writes: u32, bucket: usize) {
        let start = u64::from_le_bytes(*ns.0.first_chunk().expect("an ID has 32 bytes"));
        let held = self.weights.iter().position(|slot| slot.0 == start);
        let at = held.unwrap_or_else(|| self.vacate());
        if held.is_none() || self.slots[at].0 != ns {
            self.names.remove(&self.slots[at].0);
            self.slots[at] = (ns, [0; BUCKETS]);
        }
        self.weights[at] = (start, self.weights[at].1 + u64::from(writes));
        self.slots[at].1[bucket] += writes;
        self.writes += u64::from(writes);
    }

    fn note_names(&mut self, spaces: &Spaces) {
        for (ns, policy) in self.slots.iter().filter_map(|(ns, _)| Some((*ns, spaces.policy(*ns)?))) {
            if policy.is_public() {
                self.names.entry(ns).or_insert_with(|| policy.name().into());
            } else {
                self.names.remove(&ns);
            }
        }
    }

    fn vacate(&mut self) -> usize {
        if self.slots.len() < SLOTS {
            self.weights.push((0, 0));
            self.slots.push((NsId::default(), [0; BUCKETS]));
            return self.slots.len() - 1;
        }
        (0..SLOTS).min_by_key(|at| self.weights[*at].1).expect("there are slots")
    }

    /// Each with its writes and its p99.
    fn top(&self) -> Vec<(NsId, u32, u32)> {
        let sum_up = |(ns, buckets): &(NsId, [u32; BUCKETS])| {
            let (writes, mut slower) = (buckets.iter().sum::<u32>(), 0);
            let p99 = buckets.iter().rposition(|count| {
                slower += count;
                slower > writes / 100
            });
            (*ns, writes, p99.map_or(0, bucket_end_us))
        };
        let mut top: Vec<_> = self.slots.iter().map(sum_up).collect();
        top.sort_unstable_by_key(|(ns, writes, _)| (Reverse(*writes), *ns));
        top.truncate(REPORTED);
        top
    }
}

fn window_at(now: Duration) -> u128 {
    now.as_millis() / WINDOW.as_millis()
}

fn bucket(took: Duration) -> usize {
    let micros = took.as_micros().max(1 << FIRST_BUCKET_LOG2_US);
    let quarter = (micros >> (micros.ilog2() - 2)) as u32 - 4;
    ((4 * (micros.ilog2() - FIRST_BUCKET_LOG2_US) + quarter) as usize).min(BUCKETS - 1)
}

fn bucket_end_us(bucket: usize) -> u32 {
    (5 + bucket as u32 % 4) << (bucket as u32 / 4 + FIRST_BUCKET_LOG2_US - 2)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ns(number: u32) -> NsId {
        let mut id = [1; 32];
        id[..4].copy_from_slice(&number.to_be_bytes());
        NsId(id)
    }

    #[test]
    fn a_hot_namespace_stands_out_of_a_crowd_and_is_never_overcounted() {
        let mut window = Window::default();
        for round in 0..10_000 {
            (1..=20).for_each(|quiet| window.add(ns(20 * round + quiet), 1, 0));
            window.add(ns(0), 1, 0);
        }
        let top = window.top();
        assert_eq!((top[0].0, window.slots.len(), window.writes), (ns(0), SLOTS, 210_000));
        assert!((9_900..=10_000).contains(&top[0].1) && top[1..].iter().all(|quiet| quiet.1 == 1));
    }

    #[test]
    fn p99_counts_writes_and_is_at_most_a_quarter_too_high() {
        for micros in [64, 100, 999, 1_024, 2_500, 700_000, 3_000_000] {
            let mut window = Window::default();
            window.add(ns(0), 980, 0);
            window.add(ns(0), 10, bucket(Duration::from_micros(micros.into())));
            window.add(ns(0), 10, bucket(Duration::MAX));
            assert!((micros..=micros + micros / 4).contains(&window.top()[0].2), "{micros}");
        }
    }

    #[test]
    fn only_the_last_whole_second_is_reported() {
        let (mut hottest, spaces, at) = (Hottest::default(), Spaces::default(), Duration::from_millis);
        let mut section = Section::new(ns(7), 1, Default::default());
        section.accepted.count = 3;
        hottest.certified(&[section], at(1), at(5_500), &spaces);
        let rates = [5_900, 6_100, 7_100].map(|now| hottest.report(at(now)).writes_per_s);
        assert_eq!(rates, [0, 3, 0]);
        assert_eq!(hottest.report(at(6_100)).hottest[0].id, "00000007");
    }
}
