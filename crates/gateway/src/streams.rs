//! Each followed namespace as one ordered stream, whichever way its pages come.
//!
//! The gateway has a cursor, which outlasts a change of relay, member or leader. A page that is ahead of it waits here,
//! and the member is asked for what lies between. So readers see no gap, and none of them has to ask.
//!
//! The member sends the news that a reader has ended before any later entry, and the next page straight from itself.
//! No relayed page can therefore reach the cursor before that news, which takes effect at its own place in the stream.
//!
//! If the member cannot close a gap, or the stream stands still, it skips ahead and its readers ask for themselves.
//! It skips only as far as the member's own messages reach, since those are in order with its news.

use crate::recent::memory_bytes;
use foldhash::HashMap;
use keelway_format::{Era, NsId, Page, PublicKey, SealKey, Seq};
use keelway_marks::{mark, rule};
use keelway_peer::{Reader, Terms};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

/// How long a stream that is behind may stand still.
const PATIENCE: Duration = Duration::from_secs(2);
/// The same, while its source's pages come late, since the answer to its question waits behind them.
const LONG_PATIENCE: Duration = Duration::from_secs(6);
/// What may wait behind the gaps of all streams.
const MOST_HELD_BYTES: usize = 64 << 20;

pub(crate) struct Stream {
    pub source: PublicKey,
    pub era: Era,
    /// What the source seals its relayed pages with.
    pub key: Option<SealKey>,
    /// The entry after which the source sends what lies before its next grant, unasked.
    pub promised: Option<Seq>,
    /// The first entry that the reader of its next grant may have, if it has said.
    pub floor: Option<Seq>,
    /// The last entry that has gone to the readers. None until a follow is granted.
    cursor: Option<Seq>,
    behind: Option<Box<Behind>>,
}

/// What waits for the cursor.
#[derive(Default)]
struct Behind {
    /// By the size before them.
    pages: BTreeMap<Seq, (Arc<Page>, Terms)>,
    /// The readers that may have nothing after an entry, in order.
    ends: VecDeque<(Seq, Vec<Reader>)>,
    /// The latest empty page from the source.
    head: Option<Arc<Page>>,
    /// How far the source's own messages reach.
    vouched: Seq,
    /// The cursor when the source was asked, until it has answered.
    asked: Option<Seq>,
    asks_once: bool,
    gives_up: bool,
    /// When it last moved, and when it skips ahead.
    moved_at: Duration,
    due: Duration,
}

/// What a stream does next.
pub(crate) enum Step {
    Page(Arc<Page>, Terms),
    /// The readers must ask for the entries up to this head themselves.
    Head(Arc<Page>),
    /// These readers have ended. They lack some of what they are owed, if it says so.
    End {
        readers: Vec<Reader>,
        is_short: bool,
    },
    Ask {
        had: Seq,
        until: Seq,
    },
}

#[derive(Default)]
pub(crate) struct Streams {
    all: HashMap<NsId, Stream>,
    due: BTreeSet<(Duration, NsId)>,
    held_bytes: usize,
}

impl Stream {
    pub fn is_behind(&self) -> bool {
        self.behind.is_some()
    }
}

impl Behind {
    fn reach(&mut self, head: &Arc<Page>) {
        self.vouched = self.vouched.max(head.last());
        if self.head.as_ref().is_none_or(|known| known.last() < head.last()) {
            self.head = Some(head.clone());
        }
    }
}

impl Streams {
    pub fn get(&self, ns: NsId) -> Option<&Stream> {
        self.all.get(&ns)
    }

    pub fn cursor(&self, ns: NsId) -> Option<Seq> {
        self.all.get(&ns)?.cursor
    }

    /// The stream comes from this source now. Its cursor holds for as long as the era does.
    pub fn heed(&mut self, ns: NsId, source: PublicKey, era: Era) -> &mut Stream {
        let new = Stream { source, era, key: None, promised: None, floor: None, cursor: None, behind: None };
        let stream = self.all.entry(ns).or_insert(new);
        stream.cursor.take_if(|_| stream.era != era);
        (stream.source, stream.era) = (source, era);
        stream
    }

    pub fn remove(&mut self, ns: NsId) {
        self.abandon(ns);
        self.all.remove(&ns);
    }

    /// Drops the pages that wait, and returns the readers whose ends did.
    pub fn abandon(&mut self, ns: NsId) -> Vec<Reader> {
        let Some(behind) = self.all.get_mut(&ns).and_then(|stream| stream.behind.take()) else {
            return Vec::new();
        };
        self.due.remove(&(behind.due, ns));
        self.held_bytes -= behind.pages.values().map(|(page, _)| memory_bytes(page)).sum::<usize>();
        behind.ends.into_iter().flat_map(|(_, readers)| readers).collect()
    }

    /// The stream's only granted follow starts at `head`. If it `resumes`, the entries since the cursor come first.
    /// Otherwise those after `wanted` do, as far as one question brings them, since other readers wait behind them.
    pub fn start(&mut self, head: &Arc<Page>, resumes: bool, wanted: Option<Seq>, now: Duration) {
        let (ns, size) = (head.head.item.ns, head.last());
        let Some(stream) = self.all.get_mut(&ns) else { return };
        let had = stream.cursor.filter(|_| resumes).or(wanted).map_or(size, |cursor| cursor.min(size));
        let promised = stream.promised.take();
        stream.cursor = Some(had);
        if had < size
            && let Some(behind) = self.fall_behind(ns, now)
        {
            behind.reach(head);
            behind.asks_once = !resumes;
            behind.asked = promised.filter(|from| *from == had);
        }
    }

    /// Moves the cursor past a page that comes next, unless anything waits.
    pub fn passes(&mut self, page: &Page) -> bool {
        let is_next = |stream: &&mut Stream| {
            let is_in_order = stream.cursor >= Some(page.left.size()) && stream.behind.is_none();
            is_in_order || !rule("gateway.streams_keep_their_order")
        };
        let stream = self.all.get_mut(&page.head.item.ns).filter(is_next);
        stream.map(|stream| stream.cursor = Some(page.last())).is_some()
    }

    /// Keeps a page until its turn. `is_direct` says that it came straight from the source.
    pub fn hold(&mut self, page: &Arc<Page>, terms: Terms, is_direct: bool, now: Duration) {
        let is_full = self.held_bytes > MOST_HELD_BYTES;
        let Some(behind) = self.fall_behind(page.head.item.ns, now) else { return };
        behind.vouched = behind.vouched.max(if is_direct { page.last() } else { 0 });
        behind.gives_up |= is_full;
        if behind.pages.get(&page.left.size()).is_none_or(|(held, _)| held.last() < page.last()) {
            let shorter = behind.pages.insert(page.left.size(), (page.clone(), terms));
            self.held_bytes += memory_bytes(page);
            self.held_bytes -= shorter.map_or(0, |(page, _)| memory_bytes(&page));
        }
    }

    /// A page has come from the source that was stamped so long ago.
    pub fn allow_for(&mut self, ns: NsId, age: Duration) {
        if let Some(behind) = self.all.get_mut(&ns).and_then(|stream| stream.behind.as_mut())
            && self.due.remove(&(behind.due, ns))
        {
            behind.due = behind.due.max(behind.moved_at + LONG_PATIENCE.min(PATIENCE + age));
            self.due.insert((behind.due, ns));
        }
    }

    /// The source says that the stream should have reached this head.
    pub fn expect(&mut self, head: &Arc<Page>, now: Duration) {
        self.fall_behind(head.head.item.ns, now).into_iter().for_each(|behind| behind.reach(head));
    }

    /// The source says that these readers may have nothing after entry `after`.
    pub fn end(&mut self, ns: NsId, after: Seq, readers: Vec<Reader>, now: Duration) {
        if let Some(behind) = self.fall_behind(ns, now) {
            behind.ends.push_back((after, readers));
        }
    }

    /// Pages may have been lost. Returns the cursor to ask from, unless the source has been asked already.
    pub fn doubt(&mut self, ns: NsId, now: Duration) -> Option<Seq> {
        let cursor = self.cursor(ns)?;
        let behind = self.fall_behind(ns, now).filter(|behind| behind.asked.is_none())?;
        behind.asked = Some(cursor);
        behind.asked
    }

    /// The source has sent all that it will for the question from `had`. `end` is its head.
    pub fn answered(&mut self, ns: NsId, had: Seq, end: Option<&Arc<Page>>) {
        if let Some(Stream { cursor, behind: Some(behind), .. }) = self.all.get_mut(&ns)
            && behind.asked.take_if(|asked| *asked == had).is_some()
            && (*cursor == Some(had) || (behind.asks_once && behind.head.is_some()))
        {
            behind.gives_up = true;
            end.into_iter().for_each(|end| behind.reach(end));
        }
    }

    fn fall_behind(&mut self, ns: NsId, now: Duration) -> Option<&mut Behind> {
        let stream = self.all.get_mut(&ns).filter(|stream| stream.cursor.is_some())?;
        Some(stream.behind.get_or_insert_with(|| {
            self.due.insert((now + PATIENCE, ns));
            Box::new(Behind { moved_at: now, due: now + PATIENCE, ..Behind::default() })
        }))
    }

    pub fn next(&mut self, ns: NsId, now: Duration) -> Option<Step> {
        let Stream { cursor: Some(cursor), behind: Some(behind), .. } = self.all.get_mut(&ns)? else {
            return None;
        };
        let reach = if behind.gives_up { behind.vouched.max(*cursor) } else { *cursor };
        loop {
            let next = behind.pages.first_entry().filter(|next| *next.key() <= reach);
            let next_last = next.as_ref().map_or(0, |next| next.get().0.last());
            let is_due =
                |(after, _): &mut (Seq, _)| behind.gives_up || *after <= *cursor || *after < next_last;
            if let Some((after, readers)) = behind.ends.pop_front_if(is_due) {
                return Some(Step::End { readers, is_short: *cursor < after });
            }
            let Some((page, terms)) = next.map(|next| next.remove()) else { break };
            self.held_bytes -= memory_bytes(&page);
            if *cursor < next_last {
                self.due.remove(&(behind.due, ns));
                (*cursor, behind.moved_at, behind.due) = (next_last, now, now + PATIENCE);
                self.due.insert((behind.due, ns));
                return Some(Step::Page(page, terms));
            }
        }
        behind.head.take_if(|head| head.last() <= *cursor);
        if std::mem::take(&mut behind.gives_up) {
            mark("gateway.gap_given_up");
            let head = behind.head.take();
            *cursor = reach;
            self.abandon(ns);
            return head.map(Step::Head);
        }
        let held = behind.pages.keys().next().into_iter().chain(behind.ends.front().map(|(after, _)| after));
        let until = held.min().copied().or(behind.head.as_ref().map(|_| Seq::MAX));
        match (behind.asked, until) {
            (Some(_), _) => None,
            (None, Some(until)) => Some(Step::Ask { had: *behind.asked.insert(*cursor), until }),
            (None, None) => {
                self.abandon(ns);
                None
            }
        }
    }

    /// A stream that has stood still for too long, and whose next steps give its gap up.
    pub fn pop_overdue(&mut self, now: Duration) -> Option<NsId> {
        let &(due, ns) = self.due.first().filter(|(due, _)| *due <= now)?;
        self.due.remove(&(due, ns));
        self.all.get_mut(&ns)?.behind.as_mut()?.gives_up = true;
        Some(ns)
    }

    pub fn deadline(&self) -> Option<Duration> {
        self.due.first().map(|(due, _)| *due)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_gap_is_waited_for_as_much_longer_as_the_sources_pages_are_late() {
        let s = Duration::from_secs;
        for (age, gives_up_at) in [(0, 12), (3, 15), (100, 16)] {
            let (mut streams, ns) = (Streams::default(), NsId::default());
            streams.heed(ns, PublicKey([1; 32]), 0).cursor = Some(7);
            assert_eq!(streams.doubt(ns, s(10)), Some(7));
            streams.allow_for(ns, s(age));
            assert_eq!(streams.pop_overdue(s(gives_up_at - 1)), None);
            assert_eq!(streams.pop_overdue(s(gives_up_at)), Some(ns));
        }
    }
}
