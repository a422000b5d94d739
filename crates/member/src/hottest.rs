//! The namespaces in which this node numbers the most writes, and how long their batches take.
//!
//! This is the Space-Saving algorithm, begun afresh for each second of the log's time: a namespace with no slot takes the
//! lightest one's, and inherits its weight. So any with over one [`SLOTS`]th of the writes holds a slot.
//! Only the writes since it took the slot are reported, so a rate may be too low and is never too high.
//! It costs one look through the slots for each section of a batch, and its size is fixed.

use crate::Now;
use crate::messages::batch::Section;
use crate::spaces::Spaces;
use crate::status::{Hot, Second, Traffic};
use keelway_format::{NsId, Time};
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

const SLOTS: usize = 32;
/// How many of the last second are named as the hottest. The seconds themselves list every slot.
const HOTTEST: usize = 8;
/// Enough for a console that asks each node of a large network every ten seconds.
const REPORTED_SECONDS: u64 = 12;
/// Committees whose times differ need windows of their own.
const WINDOWS: usize = 32;
/// A second is reported this long after its end, when its batches are committed.
const SETTLE_MS: u64 = 200;
/// Waits are counted in buckets a quarter of a doubling wide, from 64 µs to about 4 s.
const BUCKETS: usize = 64;
const FIRST_BUCKET_LOG2_US: u32 = 6;

impl Hot {
    /// How much of a private namespace's ID is shown: too little to ask about it.
    pub const PRIVATE_DIGITS: usize = 8;
}

#[derive(Default)]
pub struct Hottest {
    /// Each with its second, in the order in which they began.
    windows: std::collections::VecDeque<(u64, Window)>,
    /// The last batch's stamp, and when it was made.
    latest: Option<(Time, Duration)>,
}

#[derive(Default)]
struct Window {
    writes: u64,
    /// The start of each slot's ID, and its weight. They are apart from the rest so that a search is short.
    weights: Vec<(u64, u64)>,
    slots: Vec<(NsId, [u32; BUCKETS])>,
    /// The names of the public namespaces in the slots. They are noted as batches are committed, because a
    /// namespace may be asleep, and its policy out of memory, by the time it is reported.
    names: BTreeMap<NsId, String>,
}

impl Hottest {
    /// A batch is committed `took` after it was made.
    pub(crate) fn committed(&mut self, sections: &[Section], took: Duration, now: Duration, spaces: &Spaces) {
        let mut sections = sections.iter().filter(|section| section.accepted.count > 0).peekable();
        let Some(time) = sections.peek().map(|section| section.time) else { return };
        self.latest = Some((time, now.saturating_sub(took)));
        let at = self.windows.iter().rposition(|(second, _)| *second == time.0 / 1000).unwrap_or_else(|| {
            self.windows.drain(..usize::from(self.windows.len() == WINDOWS));
            self.windows.push_back((time.0 / 1000, Window::default()));
            self.windows.len() - 1
        });
        let (window, bucket) = (&mut self.windows[at].1, bucket(took));
        sections.for_each(|section| window.add(section.ns, section.accepted.count, bucket));
        window.note_names(spaces);
    }

    /// The last whole seconds since the node started. While it leads, they go by the log's time and not by its own clock.
    pub fn report(&self, now: Now) -> Traffic {
        let ms_since = |then: Duration| now.elapsed.saturating_sub(then).as_millis() as u64;
        let recent = self.latest.filter(|(_, made)| ms_since(*made) < 1000 * REPORTED_SECONDS);
        let time = recent.map_or(now.wall, |(stamp, made)| stamp.plus_ms(ms_since(made)));
        let (started, end) =
            (time.0.saturating_sub(ms_since(Duration::ZERO)), time.0.saturating_sub(SETTLE_MS) / 1000);
        let second = |at: u64| {
            let window = self.windows.iter().find(|(second, _)| *second == at).map(|(_, window)| window);
            Second {
                at,
                writes: window.map_or(0, |one| one.writes),
                hottest: window.map_or(Vec::new(), Window::describe),
            }
        };
        let seconds = Vec::from_iter(
            (started.div_ceil(1000).max(end.saturating_sub(REPORTED_SECONDS))..end).map(second),
        );
        let (writes_per_s, hottest) = seconds
            .last()
            .map(|last| (last.writes, last.hottest.iter().take(HOTTEST).cloned().collect()))
            .unwrap_or_default();
        Traffic { writes_per_s, hottest, seconds }
    }
}

impl Window {
    fn describe(&self) -> Vec<Hot> {
        let describe = |(ns, writes_per_s, p99_us): (NsId, u32, u32)| {
            let name = self.names.get(&ns).cloned();
            let id = if name.is_some() { ns.to_string() } else { format!("{ns:.0$}", Hot::PRIVATE_DIGITS) };
            Hot { id, name, writes_per_s, p99_us }
        };
        self.top().into_iter().map(describe).collect()
    }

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
        top
    }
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
    fn a_second_accounts_for_every_write_while_the_slots_suffice() {
        let mut window = Window::default();
        (0..SLOTS as u32).for_each(|busy| window.add(ns(busy), 5, 0));
        assert_eq!(
            window.describe().iter().map(|hot| u64::from(hot.writes_per_s)).sum::<u64>(),
            window.writes
        );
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
    fn only_whole_seconds_are_reported_by_the_logs_time() {
        let (mut hottest, spaces, at) = (Hottest::default(), Spaces::default(), Duration::from_millis);
        let mut section = Section::new(ns(7), 1, Time(105_500));
        (section.accepted.count, section.accepted.writes) = (3, 3);
        hottest.committed(&[section], at(0), at(5_500), &spaces);
        let report = |ms| hottest.report(Now { elapsed: at(ms), wall: Time(ms) });
        assert_eq!([5_900, 6_300, 7_300].map(|now| report(now).writes_per_s), [0, 3, 0]);
        assert_eq!(report(6_300).hottest[0].id, "00000007");
        let seconds = Vec::from_iter(report(7_300).seconds.iter().map(|second| (second.at, second.writes)));
        assert_eq!(seconds, [(100, 0), (101, 0), (102, 0), (103, 0), (104, 0), (105, 3), (106, 0)]);
    }
}
