//! A read that passes over entries: to a start that it must search for, or from each newest entry to the next.
//!
//! A jump loses the tree that ties one page to the next. So after a recovery only the policy says whether the entries
//! that were given remain, as it does for any cursor without a root.

use super::Reader;
use crate::job::Opened;
use crate::lineage::Lineage;
use crate::read::{Read, Start};
use crate::search::{Goal, Search};
use keelway_format::{Entry, Seq, Time};
use std::time::Duration;

/// A follow that gives only the newest data entry. It asks its gateway for one at a time, and only once its consumer
/// has dealt with the last.
#[derive(Default)]
pub(crate) struct Pace {
    every: Duration,
    /// When the consumer may have the next entry.
    due: Duration,
    /// Whether it has found an entry since that was set.
    has_found: bool,
    /// The size that it knew of when it asked, until a page comes.
    asking: Option<Seq>,
    /// Whether the gateway knows what it wants.
    is_told: bool,
}

/// What such a follow needs next.
#[derive(Default)]
pub(crate) struct Wants {
    /// To tell its gateway that it wants the newest entry after this one.
    pub after: Option<Seq>,
    pub wake_at: Option<Duration>,
}

impl Pace {
    pub fn of(read: &Read) -> Option<Box<Self>> {
        read.latest.map(|every| Box::new(Self { every, asking: Some(0), ..Self::default() }))
    }
}

impl Read {
    /// The same read, with the start that its other fields imply. Every read passes through here, so no caller can
    /// make one skip what follows a saved place.
    pub(crate) fn settled(mut self) -> Self {
        if let Start::After(cursor) = &mut self.from {
            self.since = cursor.waits_for();
            cursor.root = cursor.root.filter(|_| self.since.is_none());
        }
        let latest = self.latest.filter(|_| self.follow);
        let from = match self.from {
            Start::At(..=1) | Start::Earliest | Start::Last if latest.is_some() => Start::LastData,
            Start::At(..=1) if self.since.is_some() => Start::Earliest,
            Start::After(mut cursor) if latest.is_some() && !cursor.is_ahead() => {
                cursor.root = None;
                Start::After(cursor)
            }
            from => from,
        };
        Self { from, latest, ..self }
    }
}

impl Reader {
    pub fn is_searching(&self) -> bool {
        self.search.is_some()
    }

    pub(super) fn searches_for_start(&self) -> bool {
        self.is_searching() && (self.read.from == Start::LastData || self.resumes_wait())
    }

    /// Whether it is about to go on from a place that waits for a time. It first moves past the older entries, so
    /// that the place does not age out with them.
    pub(super) fn resumes_wait(&self) -> bool {
        matches!(self.read.from, Start::After(_))
            && self.read.since.is_some()
            && !self.is_announced
            && !self.is_paced()
    }

    pub fn is_paced(&self) -> bool {
        self.pace.is_some()
    }

    pub fn is_asking(&self) -> bool {
        self.pace.as_ref().is_some_and(|pace| pace.asking.is_some())
    }

    pub fn alarm(&self) -> Option<Duration> {
        self.pace.as_ref().map(|pace| pace.due)
    }

    /// A new grant begins with nothing said to the gateway.
    pub fn granted(&mut self) {
        self.pace.iter_mut().for_each(|pace| pace.is_told = false);
    }

    /// Searches for the start, if the first head does not give it.
    pub(super) fn search_start(&mut self, size: Seq, now: Time) {
        let end = size.min(self.last());
        let (goal, after) = match (self.read.from, self.read.since) {
            (Start::LastData, _) => (Goal::LastData, 0),
            (Start::Earliest, Some(time)) => (Goal::Time(time), 0),
            (Start::After(cursor), Some(time)) if self.resumes_wait() => {
                (Goal::Time(time), if time > now { cursor.seq.max(end) } else { cursor.seq })
            }
            _ => return,
        };
        self.pace.iter_mut().for_each(|pace| pace.asking = None);
        self.search = Some(Search::new(goal, after, end));
    }

    /// Gives a page back, unless the read goes by jumps now.
    pub(super) fn offer(&mut self, opened: Opened) -> Option<Opened> {
        if self.is_asking() {
            self.search_up_to(opened.end.left.size());
        }
        match &mut self.search {
            Some(search) => search.take(opened),
            None if self.pace.is_none() => return Some(opened),
            None => {}
        }
        None
    }

    fn search_up_to(&mut self, end: Seq) {
        let (position, end) = (self.delivered(), end.min(self.last()));
        if let Some(pace) = self.pace.as_mut().filter(|_| end > position) {
            (pace.asking, self.search) = (None, Some(Search::new(Goal::LastData, position, end)));
        }
    }

    /// Jumps to what a search has found, once it is over.
    pub fn conclude_search(&mut self) {
        // A page that was not opened has still shown the size.
        if self.has_started()
            && self.pace.as_ref().and_then(|pace| pace.asking).is_some_and(|size| size < self.size)
        {
            self.search_up_to(self.size);
        }
        let Some(search) = self.search.take_if(|search| search.next().is_none()) else { return };
        let position = match &search.found {
            // A saved place passes no trimmed entry that may have reached the time.
            _ if self.resumes_wait() => search.older,
            Some((seq, _)) => seq - 1,
            None => search.end,
        };
        if self.era > 0 && position <= 1 {
            self.lineage = Lineage::ORIGINAL;
        } else if self.lineage.written_in() < self.era && position > self.delivered() {
            self.lineage = Lineage::default();
        }
        (self.position, self.witness) = (Some(position), None);
        if self.is_announced {
            self.read.from = Start::At(position + 1);
        }
        if !self.is_announced && self.read.from == Start::Earliest {
            // The floor may be at this entry, or reach it soon. So the read goes on as one from the floor does.
            self.has_moved = position < self.size;
        } else if let Some((seq, mut opened)) = search.found {
            if let Some(pace) = &mut self.pace {
                opened.entries.retain(|entry| entry.seq <= seq);
                pace.has_found = true;
            }
            self.early_bytes += crate::read::weight(&opened.page);
            self.early.insert(opened.page.first(), opened);
        }
    }

    /// The read's time, if entries from before it may follow its start. `now` is the time of its first head.
    pub(super) fn waits_for(&self, now: Time) -> Option<Time> {
        self.read.since.filter(|time| *time > now || !matches!(self.read.from, Start::Earliest | Start::Next))
    }

    /// Drops the entries that are older than the read wants.
    pub(super) fn pass_older(&mut self, entries: &mut Vec<Entry>) {
        let older = entries.drain(..entries.partition_point(|entry| Some(entry.time) < self.read.since));
        if !self.lineage.is_empty() {
            self.lineage = older.fold(self.lineage, |lineage, entry| lineage.after(&entry));
        }
    }

    /// The read begins again.
    pub(super) fn stop_jumping(&mut self) {
        self.search = None;
        if let Some(pace) = &mut self.pace {
            (pace.asking, self.witness) = (Some(0), None);
        }
    }

    pub fn wants(&mut self, now: Duration, is_granted: bool) -> Wants {
        let (position, is_idle) = (self.delivered(), self.search.is_none() && self.early.is_empty());
        let (Some(pace), mut wants) = (&mut self.pace, Wants::default()) else { return Wants::default() };
        if std::mem::take(&mut pace.has_found) {
            pace.due = now.saturating_add(pace.every);
        }
        if is_idle && pace.asking.is_none() && self.unconsumed_bytes == 0 {
            if now < pace.due {
                wants.wake_at = Some(pace.due);
            } else {
                (pace.asking, pace.is_told) = (Some(self.size), false);
            }
        }
        if is_granted && !std::mem::replace(&mut pace.is_told, true) {
            wants.after = Some(pace.asking.map_or(Read::NOTHING_YET, |_| position));
        }
        wants
    }
}
