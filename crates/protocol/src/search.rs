//! Finds an entry by reading a few others. Each of those is proved, so no node can mislead the search.

use crate::job::Opened;
use keelway_format::{Entry, Seq, Time};
use std::ops::RangeInclusive;

/// Each step back over entries that are not data reads this many times more of them.
const GROWTH: u64 = 4;
const LONGEST_STRIDE: u64 = 4096;

#[derive(Clone, Copy)]
pub(crate) enum Goal {
    LastData,
    /// The first entry that is stamped at or after this.
    Time(Time),
}

pub(crate) struct Search {
    goal: Goal,
    /// The entries that it has yet to rule out are those after `low`, up to `high`.
    low: Seq,
    high: Seq,
    stride: u64,
    /// The last entry that it covers.
    pub end: Seq,
    /// The best entry so far, and its page.
    pub found: Option<(Seq, Opened)>,
}

pub(crate) fn last_data(entries: &[Entry]) -> Option<&Entry> {
    entries.iter().rfind(|entry| entry.write.payload().is_some())
}

impl Search {
    /// Searches the entries after `after`, up to `end`.
    pub fn new(goal: Goal, after: Seq, end: Seq) -> Box<Self> {
        Box::new(Self { goal, low: after, high: end, stride: 1, end, found: None })
    }

    /// The entries to read next. None once it is over.
    pub fn next(&self) -> Option<RangeInclusive<Seq>> {
        let left = self.high.checked_sub(self.low).filter(|left| *left > 0)?;
        Some(match self.goal {
            Goal::LastData => self.high + 1 - self.stride.min(left)..=self.high,
            Goal::Time(_) => self.high - left / 2..=self.high - left / 2,
        })
    }

    /// Takes the answer to [`Search::next`], which may be cut short.
    pub fn take(&mut self, opened: Opened) {
        let Some(first) = opened.entries.first() else { return };
        match (self.goal, last_data(&opened.entries)) {
            (Goal::Time(time), _) if first.time < time => self.low = first.seq,
            (Goal::Time(_), _) => (self.high, self.found) = (first.seq - 1, Some((first.seq, opened))),
            _ if opened.page.last() < self.high => self.stride = opened.entries.len() as u64,
            (_, Some(data)) => (self.low, self.found) = (self.high, Some((data.seq, opened))),
            (_, None) => (self.high, self.stride) = (first.seq - 1, LONGEST_STRIDE.min(GROWTH * self.stride)),
        }
    }

    /// Rules out the entries below `floor`, and returns whether the next to read was among them.
    pub fn skip_to(&mut self, floor: Seq) -> bool {
        let moves = self.next().is_some_and(|next| floor > *next.start());
        if moves {
            self.low = floor - 1;
        }
        moves
    }
}
