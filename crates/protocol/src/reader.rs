//! One read's progress: pages come in any order, with gaps and overlaps, and leave as one sequence.
//!
//! Each page proves its entries and the tree before them. The reader keeps the tree after the last
//! entry that it delivered, and takes a page only if the two trees are the same. So what it delivers
//! is one history, whichever nodes and certificates it came from.
//!
//! When a later era begins, the reader goes back to where it was before its first head, with a cursor at the last
//! entry that it delivered. So a running read is checked against the recovered log just as a resumed one is.

mod jumps;

use crate::cursor::Cursor;
use crate::eras::Height;
use crate::job::Opened;
use crate::lineage::Lineage;
use crate::link::Link;
use crate::read::{Batch, Read, ReadError, Start, counted_bytes, rest_of, tree_after, weight, weight_of};
use crate::read_ahead::Share;
use crate::search::Search;
use crate::window::Window;
use jumps::Pace;
use keelway_format::wire::Tag;
use keelway_format::{Certified, Entry, Era, Frontier, Head, Page, Seq, limits};
use keelway_log::Eras;
use keelway_marks::rule;
use std::{collections::BTreeMap, ops::RangeInclusive, sync::Arc};

/// The most live pages that wait behind a gap.
const PAGES_EARLY: usize = 1024;
/// What a full page weighs.
pub(crate) const PAGE_WEIGHT: usize = weight_of(limits::PAGE_BYTES);
/// A read with no room for a full page asks for at most this many times the entries of its last one, since
/// the next entries may be far larger.
const GROWTH: u64 = 4;
/// How often a start that may move asks for a later head.
const HEADS_SOUGHT: u8 = 3;
/// How far at least a read in a group gets ahead of the floor with its first page.
const FLOOR_LEAD: u64 = 256;

pub(crate) struct Reader {
    pub read: Read,
    /// The request that starts the read, and that a follow keeps open.
    pub opener: Option<Tag>,
    /// The request that names its cursor to a new node. It asks for no gap until that is answered.
    pub cursor: Option<Tag>,
    pub asked: BTreeMap<Tag, RangeInclusive<Seq>>,
    pub share: Share,
    pub window: Window,
    /// Whether a live page has come since the last audit.
    pub lively: bool,
    /// Whether its committee was last said to be down, so that the pages asked for will not come soon.
    pub is_stalled: bool,
    /// Whether its start has moved up to a floor or a time, and it has not caught up since.
    pub has_moved: bool,
    /// The trim or deletion that has ended it, while it finds out whether a recovery has also lost its entries.
    pub cut_off: Option<ReadError>,
    /// The query for the policy, while it [lacks its lineage](Reader::lacks_lineage).
    pub tracer: Option<Tag>,
    wants_one_entry: bool,
    has_met_floor: bool,
    search: Option<Box<Search>>,
    pace: Option<Box<Pace>>,
    /// That of the entries up to `position`. It is empty at first if the read began in the middle of a recovered log.
    lineage: Lineage,
    /// The last entry delivered. None until the first head has come.
    position: Option<Seq>,
    /// The first head, until the consumer has been told where the read starts.
    unannounced: Option<Box<Certified<Head>>>,
    is_announced: bool,
    /// The end of a range that was fixed in an earlier era, or 0.
    promised: Seq,
    heads_sought: u8,
    /// An empty page that proves the tree at `position`.
    witness: Option<Arc<Page>>,
    /// The latest era that it has met, and the largest certified size in that.
    era: Era,
    size: Seq,
    /// Pages ahead of `position`, by their first numbers.
    early: BTreeMap<Seq, Opened>,
    early_bytes: usize,
    unconsumed_bytes: usize,
    /// The entries in the last page, and their mean size.
    measured: Option<(u64, usize)>,
}

impl Reader {
    pub fn new(read: Read) -> Self {
        Self {
            wants_one_entry: read.to.map(Start::At) == Some(read.from),
            has_met_floor: false,
            search: None,
            pace: Pace::of(&read),
            read,
            opener: None,
            cursor: None,
            asked: BTreeMap::new(),
            share: Share::default(),
            window: Window::default(),
            lively: true,
            is_stalled: false,
            has_moved: false,
            cut_off: None,
            tracer: None,
            lineage: Lineage::default(),
            position: None,
            unannounced: None,
            is_announced: false,
            promised: 0,
            heads_sought: 0,
            witness: None,
            era: 0,
            size: 0,
            early: BTreeMap::new(),
            early_bytes: 0,
            unconsumed_bytes: 0,
            measured: None,
        }
    }

    /// The first entry, if it does not depend on the head.
    pub fn fixed_start(&self) -> Option<Seq> {
        match self.read.from {
            _ if self.resumes_wait() => None,
            Start::At(seq) => Some(seq.max(1)),
            Start::After(cursor) => Some(cursor.seq.saturating_add(1)),
            Start::Earliest | Start::Last | Start::LastData | Start::Next => None,
        }
    }

    /// Fixes the range by the first head.
    pub fn start(&mut self, head: &Certified<Head>) {
        let size = head.item.size;
        self.position = Some(match self.read.from {
            Start::After(cursor) => cursor.seq,
            Start::At(seq) => seq.saturating_sub(1),
            Start::Earliest | Start::LastData => 0,
            Start::Last => size - 1,
            Start::Next => size,
        });
        self.lineage = match self.read.from {
            _ if self.era == 0 => Lineage::default(),
            Start::After(cursor) if cursor.era > 0 && cursor.seq > 1 => cursor.lineage,
            Start::After(_) => Lineage::ORIGINAL,
            _ if self.delivered() <= 1 => Lineage::ORIGINAL,
            _ => Lineage::default(),
        };
        if !self.read.follow {
            self.read.to = Some(self.last().min(size));
        }
        self.search_start(size, head.item.time);
        self.unannounced = (!self.is_announced).then(|| Box::new(head.clone()));
    }

    /// Whether the start may yet move past trimmed entries.
    pub fn is_seeking(&self) -> bool {
        self.unannounced.is_some()
            && (matches!(self.read.from, Start::Earliest | Start::Last) || self.searches_for_start())
            && self.delivered() < self.size.min(self.last())
            && self.early.first_key_value().is_none_or(|(first, _)| first - 1 > self.delivered())
    }

    /// Whether a start that may move needs a later head first, since `floor` is past all that it knows of.
    /// A node that only names ever higher floors gets a few tries.
    pub fn wants_head_for(&mut self, floor: Seq) -> bool {
        let wants = self.read.follow
            && self.is_seeking()
            && floor > self.size + 1
            && self.heads_sought < HEADS_SOUGHT;
        self.heads_sought += u8::from(wants);
        wants
    }

    /// Moves the start up to `floor`, if it may move, and returns whether it did.
    pub fn skip_to(&mut self, floor: Seq) -> bool {
        if let Some(search) = &mut self.search {
            return search.skip_to(floor);
        }
        let moves = self.is_seeking() && floor > self.delivered() + 1;
        if moves {
            (self.position, self.has_moved) = (Some(self.size.min(floor - 1)), true);
            (self.lineage, self.has_met_floor) = (Lineage::default(), true);
        }
        moves
    }

    /// What a read in a group asks for while its start may move. One entry settles that. But the next page may wait
    /// long for its turn, and a floor that keeps rising would pass it.
    pub fn first_range(&self, page_entries: u64, has_room: bool) -> RangeInclusive<Seq> {
        let entries = if self.has_met_floor && has_room { page_entries.max(FLOOR_LEAD) } else { 1 };
        self.delivered() + 1..=(self.delivered() + entries).min(self.size).min(self.last())
    }

    /// The first head and the place from which the read goes on. It gives them once, when they are settled.
    pub fn announce(&mut self) -> Option<(Certified<Head>, Cursor)> {
        let is_settled = !self.is_seeking();
        let head = self.unannounced.take_if(|_| is_settled)?;
        self.is_announced = true;
        let (ns, seq) = (self.read.ns, self.delivered());
        let root = match self.read.from {
            _ if seq > self.size => return Some((*head, Cursor::ahead(ns, seq))),
            Start::After(cursor @ Cursor { root: Some(_), .. }) => return Some((*head, cursor)),
            _ if seq == head.item.size => Some(head.item.root),
            _ => self.early.get(&(seq + 1)).map(|next| next.page.left.root()),
        };
        let cursor = Cursor { ns, seq, root, era: self.era, lineage: self.lineage };
        let cursor = self.waits_for(head.item.time).map_or(cursor, |time| cursor.waiting_for(time));
        Some((*head, cursor))
    }

    /// Forgets all that it has not delivered, so that it can be opened again from there.
    pub fn go_back(&mut self) {
        self.stop_jumping();
        if let Some(seq) = self.position.take().filter(|_| self.is_announced) {
            let cursor = Cursor { ns: self.read.ns, seq, root: None, era: self.era, lineage: self.lineage };
            self.read.from = match (self.witness.take(), self.read.from) {
                (Some(witness), _) => Start::After(Cursor { root: Some(witness.left.root()), ..cursor }),
                (None, unchecked @ Start::After(_)) => unchecked,
                (None, _) if seq > self.size => Start::At(seq.saturating_add(1)),
                (None, _) => Start::After(cursor),
            };
        }
        (self.unannounced, self.size) = (None, 0);
        self.shed(0);
    }

    pub fn enter(&mut self, era: Era) {
        if self.is_announced && !self.read.follow {
            self.promised = self.last();
        }
        self.go_back();
        self.era = era;
    }

    /// Its cursor, if that is from before a recovery, and the last entry that its consumer has had or been promised.
    pub fn earlier_cursor(&self) -> Option<(Cursor, Seq)> {
        match self.read.from {
            Start::After(cursor) if cursor.era < self.era => Some((cursor, cursor.seq.max(self.promised))),
            _ => None,
        }
    }

    /// How long a query may take. A follow that has started has no limit.
    pub fn timeout(&self) -> Option<std::time::Duration> {
        self.read.timeout.filter(|_| !(self.read.follow && self.is_announced))
    }

    pub fn has_started(&self) -> bool {
        self.position.is_some()
    }

    /// Whether it has delivered all that it has heard of, and asks for nothing.
    pub fn is_level(&self) -> bool {
        self.is_announced
            && !self.is_paced()
            && self.position == Some(self.size)
            && self.asked.is_empty()
            && self.cursor.is_none()
    }

    pub fn is_done(&self) -> bool {
        self.has_started() && self.delivered() >= self.last()
    }

    pub fn height(&self) -> Height {
        Height { era: self.era, size: self.size }
    }

    pub fn grow(&mut self, size: Seq) {
        self.size = self.size.max(size);
    }

    pub fn consumed(&mut self, bytes: usize) {
        self.unconsumed_bytes = self.unconsumed_bytes.saturating_sub(bytes);
    }

    /// Whether there is room for a live page. One that is passed over is read later.
    pub fn has_room(&self, allowance: usize) -> bool {
        self.unconsumed_bytes < allowance
            && self.early_bytes < allowance / 2
            && self.early.len() < PAGES_EARLY
    }

    /// What the read holds, and expects of the pages that it has asked for.
    pub fn held_bytes(&self) -> usize {
        let expected = |range: &RangeInclusive<Seq>| match self.measured {
            Some((_, entry_bytes)) => weight_of(entry_bytes * (range.end() - range.start() + 1) as usize),
            None => PAGE_WEIGHT,
        };
        self.unconsumed_bytes + self.early_bytes + self.asked.values().map(expected).sum::<usize>()
    }

    /// As [`Reader::held_bytes`], for a read in a group whose pages weigh about this much.
    pub fn held_bytes_among(&self, page_weight: usize) -> usize {
        let pages = if self.is_stalled { 0 } else { self.asked.len() };
        self.unconsumed_bytes + self.early_bytes + pages * page_weight
    }

    pub fn early_bytes(&self) -> usize {
        self.early_bytes
    }

    /// Lets go of the pages in hand if they are heavier than this. They are read again later.
    pub fn shed(&mut self, most_bytes: usize) {
        if self.early_bytes > most_bytes {
            (self.early, self.early_bytes) = (BTreeMap::new(), 0);
        }
    }

    /// Learns from a page how many entries to ask for next.
    pub fn measure(&mut self, opened: &Opened) {
        if let Some(entry_bytes) = counted_bytes(&opened.page).checked_div(opened.entries.len()) {
            self.measured = Some((opened.entries.len() as u64, entry_bytes.max(1)));
        }
    }

    /// How many entries to ask for in one page.
    pub fn page_entries(&self, allowance: usize, link: &Link) -> u64 {
        let is_squeezed = allowance < link.tuning.read_ahead_bytes.min(PAGE_WEIGHT);
        let entries = match self.measured {
            None if is_squeezed => GROWTH,
            None => u64::MAX,
            Some((last, entry_bytes)) if is_squeezed => {
                (GROWTH * last).min((allowance / 4 / entry_bytes) as u64)
            }
            // A little under a full page, so that few answers fall short and leave a sliver to fetch.
            Some((_, entry_bytes)) => (limits::PAGE_BYTES * 7 / 8 / entry_bytes) as u64,
        };
        entries.min(link.tuning.page_entries.into()).max(1)
    }

    pub fn hold(&mut self, opened: Opened) {
        self.grow(opened.page.head.item.size);
        self.keep(opened);
    }

    /// A live page may end before its head, and the rest then comes unasked.
    pub fn hold_live(&mut self, opened: Opened) {
        self.grow(opened.end.left.size());
        self.measure(&opened);
        self.keep(opened);
    }

    fn keep(&mut self, opened: Opened) {
        let Some(opened) = self.offer(opened) else { return };
        let first = opened.page.first();
        // An empty page ahead of the reader proves nothing that the pages before it won't.
        let useful = !opened.entries.is_empty() || first <= self.delivered().saturating_add(1);
        if useful && self.early.get(&first).is_none_or(|held| held.entries.len() < opened.entries.len()) {
            self.early_bytes += weight(&opened.page);
            self.early_bytes -= self.early.insert(first, opened).map_or(0, |old| weight(&old.page));
        }
    }

    /// Whether it has entries to deliver, and only the policy can say which eras wrote those before them. Whoever asks
    /// for a single entry is spared a policy that may be large.
    pub fn lacks_lineage(&self) -> bool {
        let position = self.delivered();
        self.era > 0
            && self.lineage.is_empty()
            && self.has_started()
            && position < self.last()
            && !self.wants_one_entry
            && self
                .early
                .first_key_value()
                .is_some_and(|(first, next)| (first - 1..next.end.left.size()).contains(&position))
    }

    /// Takes from the policy where the eras began.
    pub fn trace(&mut self, eras: &Eras) {
        self.lineage = Lineage::of(eras, self.delivered());
    }

    /// The entries that come next, if they are here.
    pub fn next_batch(&mut self) -> Result<Option<Batch>, ReadError> {
        let Some(position) = self.position else { return Ok(None) };
        while !self.lacks_lineage()
            && let Some(held) = self.early.first_entry().filter(|held| *held.key() - 1 <= position)
        {
            let Opened { page, mut entries, end } = held.remove();
            self.early_bytes -= weight(&page);
            if self.early.is_empty() {
                // An emptied map keeps its room, and a follow may now be idle for long.
                self.early = BTreeMap::new();
            }
            if end.left.size() < position {
                continue;
            }
            let left = tree_after(&page, &entries, position);
            self.check_history(&page, &left)?;
            self.check_not_cut(entries.iter().find(|entry| entry.seq > position))?;
            // The page before ran on to the end of a batch. An export takes each entry once.
            let page = if self.read.follow || left == page.left { page } else { rest_of(&page, left).into() };
            entries.retain(|entry| position < entry.seq && entry.seq <= self.last());
            self.position = Some(end.left.size());
            self.has_moved &= end.left.size() < self.size;
            self.witness = Some(end);
            self.pass_older(&mut entries);
            if !entries.is_empty() {
                self.unconsumed_bytes += weight(&page);
                if !self.lineage.is_empty() {
                    self.lineage = entries.iter().fold(self.lineage, Lineage::after);
                }
                return Ok(Some(Batch { entries, page, lineage: self.lineage }));
            } else if self.is_done() {
                break;
            }
        }
        Ok(None)
    }

    /// Checks that a page, whose tree at the reader's position is `theirs`, goes on from there.
    fn check_history(&self, page: &Page, theirs: &Frontier) -> Result<(), ReadError> {
        match (&self.witness, self.read.from) {
            (Some(ours), _) if ours.left != *theirs && rule("reader-compares-trees") => {
                Err(ReadError::fork(ours, page))
            }
            (None, Start::After(Cursor { root: Some(root), .. })) if root != theirs.root() => {
                Err(ReadError::Diverged { at: theirs.size(), recovery: None })
            }
            _ => Ok(()),
        }
    }

    /// A root also holds inside the surviving start of a batch that was cut. Only the `next` entry says to undo that.
    fn check_not_cut(&self, next: Option<&Entry>) -> Result<(), ReadError> {
        match self.earlier_cursor().zip(next) {
            Some(((cursor, at), Entry { write, .. }))
                if write.resumed_era() > Some(cursor.era)
                    && write.body.expect_seq.is_some()
                    && write.body.kept().is_some_and(|kept| kept < cursor.seq) =>
            {
                Err(ReadError::Diverged { at, recovery: None })
            }
            _ => Ok(()),
        }
    }

    pub fn delivered(&self) -> Seq {
        self.position.unwrap_or(0)
    }

    fn last(&self) -> Seq {
        self.read.to.unwrap_or(Seq::MAX)
    }

    /// The next range to ask for: the start of the first gap, if there is room for it.
    pub fn next_gap(&self, allowance: usize, link: &Link) -> Option<RangeInclusive<Seq>> {
        if self.is_searching() || self.is_paced() {
            return self.search.as_ref().filter(|_| self.asked.is_empty())?.next();
        }
        let (next, end) = (self.position?.checked_add(1)?, self.size.min(self.last()));
        let at_once = if self.measured.is_some() && !link.is_thin() { self.window.pages } else { 1 };
        if next > end || self.cursor.is_some() || self.unconsumed_bytes >= allowance {
            return None;
        }
        let held = self.early.iter().map(|(first, opened)| (*first, opened.end.left.size()));
        let mut covered: Vec<_> = held.chain(self.asked.values().map(|r| (*r.start(), *r.end()))).collect();
        covered.sort_unstable();
        let (mut from, mut to) = (next, end);
        for (first, last) in covered {
            if first > from {
                to = to.min(first - 1);
                break;
            }
            from = from.max(last + 1);
        }
        let has_room = self.asked.len() < at_once && self.held_bytes() < allowance;
        let entries = self.page_entries(allowance, link);
        // The very next entry is always asked for, or pages that wait for it could fill all the room.
        (from <= to && (has_room || from == next)).then(|| from..=to.min(from + entries - 1))
    }
}
