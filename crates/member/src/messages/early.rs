//! The stretches of a committee's log time whose stamps may be early.
//!
//! An early stamp ends nothing too soon, but it makes its entries look old. So the log says where a doubt about the
//! time began and ended, and how wide it was. A retention counts the age of an entry in between from the latest that
//! it can have been written.

use borsh::io::{Read, Result, Write};
use borsh::{BorshDeserialize, BorshSerialize};
use keelway_format::Time;
use keelway_marks::rule;

/// Past this many, two neighbours become one.
const MOST: usize = 32;
/// The end of a doubt that goes on.
const OPEN: Time = Time(u64::MAX);
/// What is stored ahead of a time that has stretches with it. It is no time, and a time alone is stored as it is.
const MARK: Time = Time(u64::MAX);

/// Each first stamp in doubt, the next that was sure, and the most that any between is early by. Oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct EarlyStamps(Vec<(Time, Time, u64)>);

impl EarlyStamps {
    pub fn is_open(&self) -> bool {
        self.0.last().is_some_and(|(_, to, _)| *to == OPEN)
    }

    /// A batch with this stamp may have been made up to `width_ms` later.
    pub fn open(&mut self, time: Time, width_ms: u64) {
        if let Some((_, OPEN, widest_ms)) = self.0.last_mut() {
            *widest_ms = width_ms.max(*widest_ms);
            return;
        }
        if self.0.len() >= MOST {
            // That keeps some entries longer, and by the smallest part of their age that it can.
            let part = |at: usize| {
                let from = self.0[at].0.0;
                self.0[at + 1].1.0.saturating_sub(from) as f64 / (time.0.saturating_sub(from) + 1) as f64
            };
            let at =
                (0..self.0.len() - 1).min_by(|one, other| part(*one).total_cmp(&part(*other))).unwrap_or(0);
            let ((_, to, later_ms), (from, _, earlier_ms)) = (self.0.remove(at + 1), self.0[at]);
            self.0[at] = (from, to, earlier_ms.max(later_ms));
        }
        self.0.push((time, OPEN, width_ms));
    }

    /// The same for every batch from this earlier stamp on. The stretches that reach so far become part of it.
    pub(crate) fn open_since(&mut self, mut since: Time, mut width_ms: u64) {
        while let Some((from, _, earlier_ms)) = self.0.pop_if(|(_, to, _)| since <= *to) {
            (since, width_ms) = (since.min(from), width_ms.max(earlier_ms));
        }
        self.open(since, width_ms);
    }

    /// Every earlier batch was surely made by this time.
    pub fn close(&mut self, time: Time) {
        self.0.last_mut().filter(|(_, to, _)| *to == OPEN).into_iter().for_each(|(_, to, _)| *to = time);
    }

    /// Whether a doubt goes on that has been over twice as wide as this.
    pub(crate) fn is_far_wider_than(&self, width_ms: u64) -> bool {
        self.0.last().is_some_and(|(_, to, widest_ms)| *to == OPEN && widest_ms / 2 > width_ms)
    }

    /// The batch with this stamp, and so every earlier one, was surely made within `width_ms` of it.
    pub(crate) fn narrow(&mut self, time: Time, width_ms: u64) {
        if self.is_far_wider_than(width_ms) {
            self.close(time.plus_ms(width_ms));
            self.open(time, width_ms);
        }
    }

    /// Whatever is stamped before the result was surely written before `time`.
    pub(crate) fn surely_before(&self, time: Time) -> Time {
        let Some((from, _, width_ms)) = self.0.iter().find(|(_, to, _)| time <= *to) else { return time };
        let by_width = rule("core.doubts_have_a_width").then_some(Time(time.0.saturating_sub(*width_ms)));
        time.min(*from).max(by_width.unwrap_or_default())
    }

    pub(crate) fn write_with(&self, time: Time, writer: &mut impl Write) -> Result<()> {
        if self.0.is_empty() { time.serialize(writer) } else { (MARK, &self.0, time).serialize(writer) }
    }

    pub(crate) fn read_with_time(reader: &mut impl Read) -> Result<(Self, Time)> {
        match Time::deserialize_reader(reader)? {
            MARK => Ok((Self(Vec::deserialize_reader(reader)?), Time::deserialize_reader(reader)?)),
            time => Ok((Self::default(), time)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn joining_stretches_never_makes_an_entry_look_older() {
        let mut early = EarlyStamps::default();
        for start in (1..=1000).map(|doubt| 1000 * doubt) {
            early.open(Time(start), 1);
            early.open(Time(start + 5), u64::MAX);
            assert_eq!(early.surely_before(Time(2 * start)), Time(start));
            early.close(Time(start + 10));
        }
        assert_eq!(early.0.len(), MOST);
        for start in (1..=1000).map(|doubt| 1000 * doubt) {
            let before = early.surely_before(Time(start + 10)).0;
            assert!(before <= start && start - before <= 1_000_000 - start, "{start} counts as {before}");
        }
        assert_eq!(early.surely_before(Time(999)), Time(999));
        assert_eq!(early.surely_before(Time(1_000_011)), Time(1_000_011));
    }

    #[test]
    fn joined_stretches_keep_the_greatest_width_wherever_it_was() {
        const WIDE_MS: u64 = 1 << 30;
        for wide in 1..=2 * MOST as u64 {
            let mut early = EarlyStamps::default();
            for doubt in 1..=4 * MOST as u64 {
                // A doubt's width can grow and shrink while it lasts.
                for width_ms in [1, if doubt == wide { WIDE_MS } else { 2 }, 1] {
                    early.open(Time(1000 * doubt), width_ms);
                }
                early.close(Time(1000 * doubt + 500));
            }
            let before = early.surely_before(Time(1000 * wide + 400));
            assert!(before <= Time(1000 * wide), "an entry of doubt {wide} counts as older than {before:?}");
        }
    }

    #[test]
    fn a_narrowed_doubt_holds_earlier_entries_until_the_latest_that_they_were_written() {
        let mut early = EarlyStamps::default();
        early.open(Time(1_000), 1 << 30);
        early.narrow(Time(2_000), 100);
        let before = [2_100, 2_101, 5_000].map(|time| early.surely_before(Time(time)).0);
        assert_eq!((before, early.is_open()), ([1_000, 2_001, 4_900], true));
    }

    #[test]
    fn a_doubt_that_reaches_back_takes_in_those_that_it_meets() {
        let mut early =
            EarlyStamps(vec![(Time(1), Time(2), 5), (Time(10), Time(20), 90), (Time(30), OPEN, 6)]);
        early.open_since(Time(15), 40);
        assert_eq!(early.0, [(Time(1), Time(2), 5), (Time(10), OPEN, 90)]);
    }

    #[test]
    fn a_time_with_no_stretches_is_stored_as_a_bare_one() {
        for early in [EarlyStamps::default(), EarlyStamps(vec![(Time(1), Time(2), 5), (Time(3), OPEN, 6)])] {
            let mut bytes = Vec::new();
            early.write_with(Time(7), &mut bytes).unwrap();
            assert_eq!(bytes == keelway_format::encode(&Time(7)), early.0.is_empty());
            assert_eq!(EarlyStamps::read_with_time(&mut &bytes[..]).unwrap(), (early, Time(7)));
        }
    }
}
