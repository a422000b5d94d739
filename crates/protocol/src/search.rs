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
    /// The last entry that is known to be older than the time. Unlike `low`, it takes no trim for proof.
    pub older: Seq,
    /// The best entry so far, and its page.
    pub found: Option<(Seq, Opened)>,
}

impl Search {
    /// Searches the entries after `after`, up to `end`.
    pub fn new(goal: Goal, after: Seq, end: Seq) -> Box<Self> {
        Box::new(Self { goal, low: after, high: end, stride: 1, end, older: after, found: None })
    }

    /// The entries to read next. None once it is over.
    pub fn next(&self) -> Option<RangeInclusive<Seq>> {
        let left = self.high.checked_sub(self.low).filter(|left| *left > 0)?;
        Some(match self.goal {
            Goal::LastData => self.high + 1 - self.stride.min(left)..=self.high,
            Goal::Time(_) => self.high - left / 2..=self.high - left / 2,
        })
    }

    /// Takes any page. An answer to [`Search::next`] may be cut short, or run on.
    pub fn take(&mut self, opened: Opened) {
        let is_open = |entry: &&Entry| self.low < entry.seq && entry.seq <= self.high;
        let open = Vec::from_iter(opened.entries.iter().filter(is_open));
        let (Some(first), Some(last)) = (open.first().map(|one| one.seq), open.last().map(|one| one.seq))
        else {
            return;
        };
        match self.goal {
            Goal::Time(time) => match open.iter().find(|entry| entry.time >= time).map(|entry| entry.seq) {
                Some(seq) => {
                    if seq > first {
                        (self.low, self.older) = (seq - 1, seq - 1);
                    }
                    (self.high, self.found) = (seq - 1, Some((seq, opened)));
                }
                None => (self.low, self.older) = (last, last),
            },
            Goal::LastData if last < self.high => self.stride = last + 1 - first,
            Goal::LastData => match open.iter().rfind(|entry| entry.write.payload().is_some()) {
                Some(&&Entry { seq, .. }) => (self.low, self.found) = (self.high, Some((seq, opened))),
                None => (self.high, self.stride) = (first - 1, LONGEST_STRIDE.min(GROWTH * self.stride)),
            },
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
