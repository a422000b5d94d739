//! A follow that gives only the newest data entry, at its consumer's own rate.
//!
//! It asks its gateway for one entry at a time, and only while the consumer waits for one. A gateway knows only what
//! has passed through it since the follow's grant, so after each grant the follow searches the entries before that.

use crate::job::Opened;
use crate::read::Batch;
use crate::search::{Goal, Search, last_data};
use keelway_format::{Seq, Time};
use std::time::Duration;

/// An entry that a gateway has owed for this long is not just on its way.
const WITHHELD_MS: u64 = 2_000;

#[derive(Default)]
pub(crate) struct Sampler {
    every: Duration,
    /// When the consumer may have the next entry.
    due: Duration,
    /// Whether it will be woken then.
    is_asleep: bool,
    /// Up to here, no data entry is newer than `newest` or the last one delivered.
    known: Seq,
    /// The largest head of a grant, up to which the gateway owes nothing.
    granted: Seq,
    newest: Option<Batch>,
    is_asking: bool,
    /// The time of the last grant, if an audit brought that while it was asking.
    audited_at: Option<Time>,
}

pub(crate) enum Step {
    Wait,
    Sleep(Duration),
    Search(Box<Search>),
    Ask,
    Deliver(Batch),
}

impl Sampler {
    pub fn new(every: Duration) -> Box<Self> {
        Box::new(Self { every, ..Self::default() })
    }

    /// Forgets all but its pace.
    pub fn reset(&mut self) {
        *self = Self { every: self.every, due: self.due, is_asleep: self.is_asleep, ..Self::default() };
    }

    /// Takes a page that came under the follow's own tag: the entry that it asked for, or else a grant.
    pub fn take(&mut self, opened: &Opened, is_audit: bool) {
        self.audited_at =
            (std::mem::take(&mut self.is_asking) && is_audit).then_some(opened.page.head.item.time);
        if opened.entries.is_empty() {
            self.granted = self.granted.max(opened.page.head.item.size);
        }
        self.offer(opened);
    }

    /// Whether a page of a search shows that the gateway has kept an entry back.
    pub fn was_owed(&self, opened: &Opened) -> bool {
        last_data(&opened.entries)
            .zip(self.audited_at)
            .is_some_and(|(data, now)| data.seq > self.known && data.time.plus_ms(WITHHELD_MS) < now)
    }

    pub fn conclude(&mut self, search: &Search) {
        search.found.iter().for_each(|(_, opened)| self.offer(opened));
        self.known = self.known.max(search.end);
    }

    fn offer(&mut self, opened: &Opened) {
        if let Some(data) = last_data(&opened.entries).filter(|data| data.seq > self.known) {
            self.known = data.seq;
            self.newest = Some(Batch { entries: vec![data.clone()], page: opened.page.clone() });
        }
    }

    /// When it has asked to be woken, if it has not been yet.
    pub fn alarm(&self) -> Option<Duration> {
        self.is_asleep.then_some(self.due)
    }

    /// What to do for a consumer that has had entry `position`, and waits for another.
    pub fn step(&mut self, position: Seq, now: Duration) -> Step {
        if now < self.due {
            return if std::mem::replace(&mut self.is_asleep, true) {
                Step::Wait
            } else {
                Step::Sleep(self.due)
            };
        }
        (self.is_asleep, self.known) = (false, self.known.max(position));
        if self.granted > self.known {
            Step::Search(Search::new(Goal::LastData, self.known, self.granted))
        } else if let Some(batch) = self.newest.take().filter(|batch| batch.entries[0].seq > position) {
            self.due = now.saturating_add(self.every);
            Step::Deliver(batch)
        } else if std::mem::replace(&mut self.is_asking, true) {
            Step::Wait
        } else {
            Step::Ask
        }
    }
}
