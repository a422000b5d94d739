//! All of a connection's reads: from pages and declines to each reader's events.
//!
//! Pages are opened by jobs, many at once, and taken up in the order in which they came. Otherwise a
//! small live page would overtake a large one, and the reader would see a gap that isn't there.

use crate::api::{Answer, Event, Id};
use crate::calls::{NEVER, Stage};
use crate::cursor::Cursor;
use crate::eras::{Height, Recovery};
use crate::groups::{Group, Groups, Line};
use crate::job::{Opened, Work};
use crate::lineage::Lineage;
use crate::link::{Fault, Link};
use crate::outcome::Doubt;
use crate::queries::{Asker, HEAD, Open, Queries, within};
use crate::read::{Read, ReadError, Start, weight};
use crate::read_ahead::Budget;
use crate::reader::{PAGE_WEIGHT, Reader};
use crate::view::View;
use keelway_format::wire::{Query, Request, Tag};
use keelway_format::{Certified, Decline, Era, Head, NsId, Page, PolicyPage, ProofError, challenge};
use keelway_log::Eras;
use keelway_marks::{mark, rule};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::{sync::Arc, time::Duration};

/// Past this, pages that nobody asked for are not opened. Only their heads count.
const OPENING_BYTES: usize = 64 << 20;
/// Pages that come this close together keep the link busy.
const FETCHING: Duration = Duration::from_secs(2);
/// How long the room that a follow has given up is kept for the one that needs it.
const ROOM_KEPT: Duration = Duration::from_secs(5);
const NO_ROOM: ReadError = ReadError::Timeout(Doubt::Busy);

enum Recipient {
    Query(Tag),
    /// The follows that stood granted when a live page came. One connection may carry several readers' keys.
    Followers(Vec<Id>),
}

enum Arrival {
    Page {
        to: Recipient,
        weight: usize,
        opened: Option<Result<Opened, ProofError>>,
    },
    /// A reader's end, which must not overtake the pages before it.
    End(Id, Tag, ReadError),
}

#[derive(Default)]
pub(crate) struct Reads {
    pub queries: Queries,
    pub view: View,
    readers: BTreeMap<Id, Box<Reader>>,
    ended: BTreeMap<Id, Box<Reader>>,
    budget: Budget,
    groups: Groups,
    /// When a page of entries that was asked for last came.
    fetched_at: Option<Duration>,
    followers: BTreeSet<(NsId, Id)>,
    /// The follows that [give way](Read::gives_way), and until when no new one is asked for.
    giving_way: BTreeSet<Id>,
    room_kept_until: Duration,
    arrivals: VecDeque<Arrival>,
    /// The ticket of the first arrival. The rest count up from it.
    first_ticket: u64,
    opening_bytes: usize,
    /// When the follows that want only the newest entry may ask for the next.
    alarms: BTreeSet<(Duration, Id)>,
    audit_at: Option<Duration>,
    /// The follow that was audited last, and whether its answer is still to come.
    audited: Option<(Id, bool)>,
}

impl Reads {
    pub fn open(&mut self, link: &mut Link, id: Id, read: Read) {
        let mut read = read.settled();
        if let Start::After(cursor) = read.from
            && cursor.ns != read.ns
        {
            return link.emit(Event::Ended(id, Err(ReadError::Diverged { at: cursor.seq, recovery: None })));
        }
        if read.follow && read.gives_way {
            if link.now.elapsed < self.room_kept_until {
                return link.emit(Event::Ended(id, Err(NO_ROOM)));
            }
            self.giving_way.insert(id);
        }
        if let Start::After(cursor) = read.from
            && cursor.is_ahead()
        {
            read.from = Start::At(cursor.seq.saturating_add(1));
        }
        if let Start::At(floor) = read.from
            && let Some(era) = self.view.take_trim(read.ns, floor)
        {
            read.from = Start::After(Cursor::bare(read.ns, floor - 1, era));
        }
        if read.follow {
            self.followers.insert((read.ns, id));
            self.audit_at.get_or_insert(link.after(link.tuning.audit_every));
        }
        read.group.into_iter().for_each(|number| self.groups.join(number));
        self.readers.insert(id, Reader::new(read).into());
        self.ask_for_start(link, id);
    }

    fn ask_for_start(&mut self, link: &mut Link, id: Id) {
        let reads = self.readers.len();
        let Some(reader) = self.readers.get_mut(&id) else { return };
        let Read { ns, ref access, to, follow, wait, group, .. } = reader.read;
        let allowance = self.budget.allowance(&reader.share, reads, &link.tuning);
        let query = match reader.fixed_start() {
            _ if follow => Query::Follow,
            Some(from) if group.is_none() => {
                let wanted = to.map_or(u64::MAX, |to| to.saturating_sub(from - 1));
                Query::Read { from, limit: wanted.min(reader.page_entries(allowance, link)) as u32 }
            }
            _ => HEAD,
        };
        let give_up = reader.timeout().filter(|_| !wait).map_or(NEVER, |timeout| link.after(timeout));
        let mut open = Open::new(Asker::Reader(id), ns, query, access.clone());
        if let Start::After(cursor) = reader.read.from {
            open.known = Height { era: cursor.era, size: cursor.seq };
        }
        reader.opener = Some(self.queries.ask(link, open.within_head(self.view.height(ns).size), give_up));
        if matches!(query, Query::Read { limit: 1.., .. }) && !wait {
            self.budget.charge(&mut reader.share, allowance.min(PAGE_WEIGHT), &link.tuning);
        }
    }

    /// Whether a reader can take a page of `era`. One that had started in an earlier era starts again instead.
    fn meets(&mut self, link: &mut Link, id: Id, era: Era) -> bool {
        let Some(reader) = self.readers.get_mut(&id) else { return false };
        let has_started = reader.has_started();
        if era <= reader.height().era {
            return era == reader.height().era;
        }
        reader.enter(era);
        if has_started {
            mark("protocol.era-met");
            cancel_queries(&mut self.queries, link, reader);
            self.ask_for_start(link, id);
        }
        !has_started
    }

    /// Stops a reader whose cursor is from an earlier era, until the policy shows where the two logs part.
    fn ask_what_was_lost(&mut self, link: &mut Link, id: Id) {
        let Some(reader) = self.readers.get_mut(&id) else { return };
        reader.go_back();
        cancel_queries(&mut self.queries, link, reader);
        reader.opener = Some(ask_for_policy(&mut self.queries, link, id, reader));
    }

    /// Ends a read that a node has turned away. A trim or a deletion comes with no head, so a reader that has had
    /// entries first asks for one: a recovery may have lost those.
    fn turn_away(&mut self, link: &mut Link, id: Id, error: ReadError) {
        if let ReadError::Trimmed { .. } | ReadError::Deleted { .. } = error
            && let Some(reader) = self.readers.get_mut(&id)
            && reader.cut_off.is_none()
        {
            reader.go_back();
            if let Read { ns, ref access, from: Start::After(Cursor { seq: 1.., era, .. }), .. } = reader.read
            {
                let mut open = Open::new(Asker::Reader(id), ns, HEAD, access.clone());
                open.known.era = era;
                cancel_queries(&mut self.queries, link, reader);
                self.followers.remove(&(ns, id));
                let give_up = reader.timeout().map_or(NEVER, |timeout| link.after(timeout));
                (reader.opener, reader.cut_off) = (Some(self.queries.ask(link, open, give_up)), Some(error));
                return;
            }
        }
        self.end(link, id, Err(error));
    }

    /// Ends a read that was turned away. If its consumer goes on from the floor, that is a place in this head's era.
    fn end_cut_off(&mut self, link: &mut Link, id: Id, error: ReadError, head: &Certified<Head>) {
        if let ReadError::Trimmed { floor: floor @ 2.. } = error
            && floor - 1 <= head.item.size
        {
            self.view.note_trim(head.item.ns, Height { size: floor - 1, ..Height::of(head) });
        }
        self.end(link, id, Err(error));
    }

    /// Takes the size that a reader's first range [waits for](Open::within_head).
    pub fn sized(&mut self, link: &mut Link, id: Id, tag: Tag, size: u64) {
        let range = self.queries.calls.get_mut(tag).and_then(|call| call.what.range.take());
        if let Some((reader, range)) = self.readers.get_mut(&id).zip(range) {
            reader.opener = self.queries.replace(link, tag, within(range, size));
            link.progressed();
        }
    }

    /// Takes the policy that a reader has asked for.
    pub fn policy(&mut self, link: &mut Link, id: Id, policy: &PolicyPage) {
        let (era, eras) = (Height::of(&policy.head).era, Eras::of(&policy.entries));
        if self.readers.get_mut(&id).and_then(|reader| reader.tracer.take()).is_none() {
            self.weigh_loss(link, id, policy, &eras);
        } else if self.meets(link, id, era)
            && let Some(reader) = self.readers.get_mut(&id)
        {
            reader.trace(&eras);
            self.advance(link, id);
        }
    }

    /// Ends a reader whose cursor is from an earlier era, unless no root has decided and all its entries remain.
    fn weigh_loss(&mut self, link: &mut Link, id: Id, policy: &PolicyPage, eras: &Eras) {
        let Some(reader) = self.readers.get_mut(&id) else { return };
        let Some((cursor, at)) = reader.earlier_cursor() else { return };
        let Height { era, size } = Height::of(&policy.head);
        let shared = eras.shared_with(cursor.era).max(cursor.lineage.shared_with(eras)).min(size);
        let kept = if shared < at {
            // Nothing tells a creation that remains from one that was made again, so entry 1 is never kept alone.
            if eras.goes_on_after(shared) > 1 { shared.min(cursor.seq) } else { 0 }
        } else if let Some(error) = reader.cut_off.take() {
            return self.end_cut_off(link, id, error, &policy.head);
        } else if cursor.root.is_none() {
            reader.read.from = Start::After(Cursor { era, lineage: Lineage::of(eras, cursor.seq), ..cursor });
            return self.ask_for_start(link, id);
        } else if reader.height().era < era {
            // Its root failed in an earlier era, and this one may have brought the entries back.
            reader.enter(era);
            return self.ask_for_start(link, id);
        } else {
            // The namespace was lost whole, and created again.
            0
        };
        let seq = eras.goes_on_after(kept);
        let root = (seq > 0 && seq == size).then_some(policy.head.item.root);
        let lineage = if seq > 1 { Lineage::of(eras, seq) } else { Lineage::default() };
        let cursor = Cursor { seq, root, era, lineage, ..cursor };
        let recovery = link.trust.decree(era).map(|decree| Box::new(Recovery { decree, kept, cursor }));
        self.end(link, id, Err(ReadError::Diverged { at, recovery }));
    }

    pub fn consumed(&mut self, link: &mut Link, id: Id, bytes: usize) {
        if let Some(reader) = self.readers.get_mut(&id) {
            reader.consumed(bytes);
            self.advance(link, id);
        } else if let Some(mut reader) = self.ended.remove(&id) {
            reader.consumed(bytes);
            self.charge_ended(link, id, reader);
        }
    }

    pub fn shed_early_pages(&mut self, id: Id, may_keep: impl FnOnce(usize) -> bool) -> usize {
        let Some(reader) = self.readers.get_mut(&id) else { return 0 };
        if reader.early_bytes() > 0 && !may_keep(reader.early_bytes()) {
            reader.shed(0);
        }
        reader.early_bytes()
    }

    /// The consumer is gone, with all that it was given.
    pub fn close(&mut self, link: &mut Link, id: Id) {
        if let Some(mut reader) = self.stop(link, id).or_else(|| self.ended.remove(&id)) {
            reader.consumed(usize::MAX);
            self.charge_ended(link, id, reader);
        }
    }

    pub fn end(&mut self, link: &mut Link, id: Id, result: Result<(), ReadError>) {
        if let Some(reader) = self.stop(link, id) {
            self.charge_ended(link, id, reader);
            link.emit(Event::Ended(id, result));
        }
    }

    fn stop(&mut self, link: &mut Link, id: Id) -> Option<Box<Reader>> {
        let mut reader = self.readers.remove(&id)?;
        self.followers.remove(&(reader.read.ns, id));
        self.giving_way.remove(&id);
        reader.alarm().inspect(|at| _ = self.alarms.remove(&(*at, id)));
        if self.followers.is_empty() {
            self.audit_at = None;
        }
        cancel_queries(&mut self.queries, link, &mut reader);
        reader.shed(0);
        Some(reader)
    }

    /// A read that has ended stays in the budget until its consumer has taken what it delivered.
    fn charge_ended(&mut self, link: &Link, id: Id, mut reader: Box<Reader>) {
        charge(&mut self.budget, self.groups.get_mut(reader.read.group), id, &mut reader, link);
        if reader.share.used_bytes > 0 {
            self.ended.insert(id, reader);
        } else if let Some(number) = reader.read.group {
            self.groups.leave(number);
        }
    }

    /// Ends a read once the pages that have already come are delivered, unless it can start past a trim.
    pub fn fail(&mut self, link: &mut Link, id: Id, tag: Tag, error: ReadError) -> Result<(), Fault> {
        if let ReadError::Trimmed { floor } = error
            && let Some(reader) = self.readers.get_mut(&id)
            && let wants_head = reader.wants_head_for(floor)
            && (wants_head || reader.skip_to(floor))
        {
            for tag in std::mem::take(&mut reader.asked).into_keys() {
                self.queries.cancel(link, tag);
            }
            if wants_head {
                // It stands in for the next entry, which is asked for again once the head has come.
                let (Read { ns, access, timeout, .. }, next) = (&reader.read, reader.delivered() + 1);
                let give_up = timeout.map_or(NEVER, |timeout| link.after(timeout));
                let tag =
                    self.queries.ask(link, Open::new(Asker::Reader(id), *ns, HEAD, access.clone()), give_up);
                reader.asked.insert(tag, next..=next);
            }
            self.advance(link, id);
            return Ok(());
        }
        self.arrivals.push_back(Arrival::End(id, tag, error));
        self.take_arrivals(link)
    }

    fn is_fetching(&self, link: &Link) -> bool {
        link.is_carrying()
            || link.had_backlog(FETCHING)
            || self.fetched_at.is_some_and(|at| link.now.elapsed < at + FETCHING)
    }

    /// As [`Queries::declined`]. A node that turns some queries away while it sends pages is busy, not broken.
    pub fn declined(&mut self, link: &mut Link, tag: Tag, why: Decline) -> Result<Option<ReadError>, Fault> {
        if matches!(why, Decline::Busy { .. }) && self.is_fetching(link) {
            self.queries.calls.excuse(tag);
        }
        if matches!(why, Decline::Busy { retry_ms: 1.. })
            && why != challenge::WANTED
            && let Some(&Open { asker: Asker::Reader(id), query: Query::Follow, .. }) =
                self.queries.expecting(tag)
        {
            if self.giving_way.contains(&id) {
                return Ok(Some(NO_ROOM));
            }
            self.make_room(link);
        }
        self.queries.declined(link, tag, why)
    }

    /// Ends one running follow that gives way.
    fn make_room(&mut self, link: &mut Link) {
        if let Some(id) = self.giving_way.iter().copied().find(|id| self.is_granted(*id)) {
            self.room_kept_until = link.after(ROOM_KEPT);
            self.end(link, id, Err(NO_ROOM));
        }
    }

    fn is_granted(&self, id: Id) -> bool {
        let opener = self.readers.get(&id).and_then(|reader| self.queries.calls.get(reader.opener?));
        opener.is_some_and(|call| call.stage() == Stage::Answered)
    }

    /// Gives more time to a page that waits only for the link, or a follow that waits for its turn, and returns whether it did.
    pub fn extend(&mut self, link: &Link, tag: Tag) -> bool {
        let is_busy = self.is_fetching(link);
        let Some(call) = self.queries.calls.get_mut(tag) else { return false };
        let waits = match call.stage() {
            Stage::Sent | Stage::Resting(_) if call.what.waits_for_clocks => false,
            Stage::Sent => is_busy && call.what.is_paged(),
            // A node whose queue for this connection is full turns pages away.
            Stage::Resting(_) => is_busy && call.doubt == Doubt::Busy && call.what.is_paged(),
            // It has come, and is being checked.
            Stage::Answered => matches!(call.what.asker, Asker::Reader(_)),
            Stage::Held => link.is_progressing() && !call.was_sent(),
            _ => false,
        };
        if waits {
            call.what.is_overdue = call.stage() != Stage::Held;
            self.queries.calls.set_give_up(tag, link.after(FETCHING));
        }
        waits
    }

    /// A namespace that cannot answer must not keep the others of its group from asking.
    pub fn stalled(&mut self, link: &mut Link, tag: Tag) {
        if let Some(Asker::Reader(id)) = self.queries.calls.get(tag).map(|call| call.what.asker)
            && let Some(reader) = self.readers.get_mut(&id).filter(|reader| reader.read.group.is_some())
        {
            reader.is_stalled = true;
            self.advance(link, id);
        }
    }

    /// Lets the reads ask that have waited for room in the budget.
    pub fn take_turns(&mut self, link: &mut Link) {
        while let Some(&(_, id)) = self.alarms.first().filter(|(at, _)| *at <= link.now.elapsed) {
            self.alarms.pop_first();
            self.advance(link, id);
        }
        while let Some(id) = self.groups.next_turn(self.budget.has_room(&link.tuning)) {
            self.advance(link, id);
        }
    }

    pub fn is_following(&self, ns: NsId) -> bool {
        self.followers_of(ns).next().is_some()
    }

    /// Takes an answer whose certificate's signatures are checked.
    pub fn page(&mut self, link: &mut Link, tag: Tag, page: Arc<Page>) -> Result<(), Fault> {
        let Some(open) = self.queries.expecting(tag) else { return Ok(()) };
        open.check_page(&page)?;
        if !page.runs.is_empty() {
            self.fetched_at = Some(link.now.elapsed);
        }
        if let Some(call) = self.queries.calls.get_mut(tag) {
            call.what.waited = call.waited(link.now.elapsed);
        }
        self.queries.answered(link, tag);
        self.arrive(link, Recipient::Query(tag), page)
    }

    /// Takes a live page whose certificate's signatures are checked.
    pub fn live(&mut self, link: &mut Link, page: Arc<Page>) -> Result<(), Fault> {
        self.live_for(link, page, Self::is_granted)
    }

    /// The same, for the follows that stand granted on the connection that brought it.
    pub fn live_for(
        &mut self,
        link: &mut Link,
        page: Arc<Page>,
        is_granted: impl Fn(&Self, Id) -> bool,
    ) -> Result<(), Fault> {
        let ns = page.head.item.ns;
        let granted: Vec<Id> = self.followers_of(ns).filter(|id| is_granted(self, *id)).collect();
        let has_room = |id: &Id| self.has_room(link, *id);
        if self.opening_bytes < OPENING_BYTES && granted.iter().any(has_room) {
            return self.arrive(link, Recipient::Followers(granted), page);
        }
        if granted.is_empty() && !rule("early-live-pages-count") {
            return Ok(());
        }
        mark("protocol.live-page-passed-over");
        page.head.check_inclusion().map_err(Fault::lie)?;
        let height = Height::of(&page.head);
        self.view.raise(ns, height);
        for id in self.followers_of(ns).collect::<Vec<_>>() {
            if self.meets(link, id, height.era)
                && let Some(reader) = self.readers.get_mut(&id)
            {
                reader.lively = true;
                reader.grow(page.head.item.size);
                self.advance(link, id);
            }
        }
        Ok(())
    }

    pub fn opened(
        &mut self,
        link: &mut Link,
        ticket: u64,
        result: Result<Opened, ProofError>,
    ) -> Result<(), Fault> {
        let at = ticket.checked_sub(self.first_ticket).and_then(|at| self.arrivals.get_mut(at as usize));
        if let Some(Arrival::Page { opened, .. }) = at {
            *opened = Some(result);
        }
        self.take_arrivals(link)
    }

    /// The connection is gone. What it had brought and was not yet taken up is asked for again.
    pub fn rewind(&mut self, link: &mut Link) {
        self.name_cursors(link);
        self.first_ticket += self.arrivals.len() as u64;
        self.arrivals.clear();
        self.opening_bytes = 0;
        self.audited = self.audited.map(|(id, _)| (id, false));
        self.queries.rewind();
        // The time that a page spent behind others is not held against the next node.
        for tag in self.queries.calls.tags() {
            if let Some(call) = self.queries.calls.get(tag)
                && let (Asker::Reader(id), Some(fetched_at)) = (call.what.asker, self.fetched_at)
                && let Some(timeout) = self.readers.get(&id).and_then(|reader| reader.read.timeout)
            {
                self.queries.calls.set_give_up(tag, call.give_up().max(fetched_at.saturating_add(timeout)));
            }
        }
    }

    /// Has each running follow that lacks nothing say where it is, so that the next node sends the rest with its grant.
    fn name_cursors(&mut self, link: &mut Link) {
        let is_alone = |ns| self.followers_of(ns).nth(1).is_none();
        let running = self.followers.iter().filter(|(ns, id)| is_alone(*ns) && self.is_granted(*id));
        for (ns, id) in Vec::from_iter(running.copied()) {
            if let Some(reader) = self.readers.get_mut(&id).filter(|reader| reader.is_level()) {
                let (query, access) =
                    (Query::Fill { from: reader.delivered() + 1, limit: 0 }, reader.read.access.clone());
                reader.cursor =
                    Some(self.queries.ask(link, Open::new(Asker::Reader(id), ns, query, access), NEVER));
            }
        }
    }

    pub fn is_opening_pages(&self) -> bool {
        !self.arrivals.is_empty()
    }

    /// Asks afresh for every running follow, and returns each with its former tag.
    pub fn reopen_follows(&mut self, link: &mut Link) -> Vec<(Id, Tag)> {
        let running =
            Vec::from_iter(self.followers.iter().map(|(_, id)| *id).filter(|id| self.is_granted(*id)));
        let reopen = |id| {
            let reader = self.readers.get_mut(&id)?;
            let tag = reader.opener?;
            reader.opener = self.queries.reopen(link, tag, reader.height());
            Some((id, tag))
        };
        running.into_iter().filter_map(reopen).collect()
    }

    /// Whether a follow has ended, or is granted and has delivered all that it has heard of.
    pub fn stands_alone(&self, id: Id) -> bool {
        let is_level = |reader: &Reader| self.is_granted(id) && reader.height().size <= reader.delivered();
        self.readers.get(&id).is_none_or(|reader| is_level(reader))
    }

    /// Now and then, opens one quiet follow afresh. A node cannot forge entries, but it could keep
    /// them back and answer pings.
    pub fn audit(&mut self, link: &mut Link) {
        if link.now.elapsed < self.audit_at.unwrap_or(NEVER) {
            return;
        }
        self.audit_at = Some(link.after(link.tuning.audit_every));
        let last = self.audited.map(|(id, _)| id);
        let mut chosen: Option<(Id, Tag)> = None;
        for (id, reader) in &mut self.readers {
            let is_running =
                |tag: &Tag| self.queries.calls.get(*tag).is_some_and(|call| call.stage() == Stage::Answered);
            let quiet = reader.read.follow && !std::mem::take(&mut reader.lively);
            // The first after the last one audited, or else the first of all.
            let better = chosen.is_none_or(|(chosen, _)| Some(chosen) <= last && last < Some(*id));
            if let Some(tag) = reader.opener.filter(|tag| quiet && better && is_running(tag)) {
                chosen = Some((*id, tag));
            }
        }
        if let Some((id, tag)) = chosen
            && let Some(reader) = self.readers.get_mut(&id)
        {
            self.audited = Some((id, true));
            reader.opener = self.queries.reopen(link, tag, reader.height());
        }
    }

    pub fn deadline(&self) -> Duration {
        self.audit_at.unwrap_or(NEVER).min(self.alarms.first().map_or(NEVER, |(at, _)| *at))
    }

    fn allowance(&self, link: &Link, reader: &Reader) -> usize {
        self.budget.allowance(&reader.share, self.readers.len(), &link.tuning)
    }

    fn has_room(&self, link: &Link, id: Id) -> bool {
        let may_hold = |group: &Group| group.used_bytes == 0 || self.budget.has_room(&link.tuning);
        self.readers.get(&id).is_some_and(|reader| {
            reader.is_asking()
                || (reader.has_room(self.allowance(link, reader))
                    && self.groups.get(reader.read.group).is_none_or(may_hold))
        })
    }

    pub fn followers_of(&self, ns: NsId) -> impl Iterator<Item = Id> {
        self.followers.range((ns, Id(0))..=(ns, Id(u64::MAX))).map(|(_, id)| *id)
    }

    fn arrive(&mut self, link: &mut Link, to: Recipient, page: Arc<Page>) -> Result<(), Fault> {
        if page.runs.is_empty() && self.opening_bytes >= OPENING_BYTES {
            return self.take(link, to, Opened::new(page).map_err(Fault::lie)?);
        }
        let (ticket, weight) = (self.first_ticket + self.arrivals.len() as u64, weight(&page));
        self.opening_bytes += weight;
        self.arrivals.push_back(Arrival::Page { to, weight, opened: None });
        link.run(Work::Open { ticket, page });
        Ok(())
    }

    fn take_arrivals(&mut self, link: &mut Link) -> Result<(), Fault> {
        while let Some(arrival) =
            self.arrivals.pop_front_if(|next| !matches!(next, Arrival::Page { opened: None, .. }))
        {
            self.first_ticket += 1;
            match arrival {
                // The reader has started again since.
                Arrival::End(_, tag, _) if self.queries.calls.get(tag).is_none() => {}
                Arrival::End(id, _, error) => self.turn_away(link, id, error),
                Arrival::Page { to, weight, opened } => {
                    self.opening_bytes -= weight;
                    let opened = opened.expect("it was taken because it is opened");
                    self.take(link, to, opened.map_err(Fault::lie)?)?;
                }
            }
        }
        Ok(())
    }

    fn take(&mut self, link: &mut Link, to: Recipient, opened: Opened) -> Result<(), Fault> {
        link.progressed();
        let (fork, era) = (self.view.witness(&opened.end), Height::of(&opened.page.head).era);
        let tag = match to {
            Recipient::Query(tag) => tag,
            Recipient::Followers(granted) => {
                let mut followers: Vec<Id> = self.followers_of(opened.page.head.item.ns).collect();
                followers.retain(|id| self.meets(link, *id, era));
                for (opened, id) in std::iter::repeat_n(opened, followers.len()).zip(followers) {
                    self.take_live(
                        link,
                        id,
                        granted.binary_search(&id).is_ok(),
                        fork.clone().map(|()| opened),
                    );
                }
                return Ok(());
            }
        };
        match (self.queries.calls.get(tag).map(|call| call.what.asker), fork) {
            (Some(Asker::Reader(id)), Ok(())) if self.meets(link, id, era) => {
                return self.take_answer(link, id, tag, opened);
            }
            // A live page of a later era has overtaken the first answer.
            (Some(Asker::Reader(_)), Ok(())) if self.queries.calls.get(tag).is_some() => {
                return Err(Fault::Stalled);
            }
            (Some(Asker::Reader(id)), Err(fork)) => self.end(link, id, Err(fork)),
            (Some(Asker::Caller(id)), fork) => {
                self.queries.calls.remove(tag);
                link.emit(Event::Answered(id, fork.map(|()| Answer::Head(opened.page.head.clone()))));
            }
            _ => {}
        }
        Ok(())
    }

    /// A follow that is not granted only learns the size, and must show its right to read up to it.
    fn take_live(&mut self, link: &mut Link, id: Id, is_granted: bool, opened: Result<Opened, ReadError>) {
        let has_room = self.has_room(link, id);
        let Some(reader) = self.readers.get_mut(&id) else { return };
        reader.lively = true;
        match opened {
            Err(fork) => return self.end(link, id, Err(fork)),
            Ok(opened) if is_granted && reader.has_started() && has_room => reader.hold_live(opened),
            Ok(opened) => reader.grow(opened.page.head.item.size),
        }
        self.advance(link, id);
    }

    fn take_answer(&mut self, link: &mut Link, id: Id, tag: Tag, opened: Opened) -> Result<(), Fault> {
        let Some(reader) = self.readers.get_mut(&id) else { return Ok(()) };
        if let Some(error) = reader.cut_off.clone() {
            match reader.earlier_cursor() {
                Some(_) => self.ask_what_was_lost(link, id),
                None => self.end_cut_off(link, id, error, &opened.page.head),
            }
            return Ok(());
        }
        let size = opened.page.head.item.size;
        let is_follows_opener = reader.read.follow && reader.opener == Some(tag);
        let asked_for_head = self.queries.calls.get(tag).is_some_and(|call| call.what.query == HEAD);
        if is_follows_opener && asked_for_head && size > 0 {
            // The namespace exists, though the follow was told otherwise.
            reader.opener = self.queries.replace(link, tag, Query::Follow);
            return Ok(());
        }
        if !reader.has_started() {
            if let Some((cursor, seen)) = reader.earlier_cursor()
                && (size < seen || (cursor.root.is_none() && cursor.seq > 0))
            {
                self.ask_what_was_lost(link, id);
                return Ok(());
            } else if size == 0 && reader.read.wait {
                // All of a namespace that does not exist yet is new.
                match reader.read.from {
                    Start::Next if reader.read.follow => reader.read.from = Start::At(1),
                    Start::Last | Start::LastData if reader.read.follow => reader.read.from = Start::Earliest,
                    _ => {}
                }
                self.queries.calls.set(tag, Stage::Resting(link.after(link.tuning.poll_every)));
                return Ok(());
            } else if size == 0 {
                self.end(link, id, Err(ReadError::NotFound));
                return Ok(());
            }
            reader.start(&opened.page.head);
        }
        let mut withheld = false;
        if is_follows_opener {
            self.queries.calls.keep_open(tag);
            reader.granted();
            if self.audited == Some((id, true)) {
                self.audited = Some((id, false));
                withheld =
                    size > reader.height().size && !reader.lively && reader.is_asking() == reader.is_paced();
            }
        } else {
            let waited = self.queries.calls.remove(tag).map_or(Duration::ZERO, |call| call.what.waited);
            reader.asked.remove(&tag);
            reader.cursor.take_if(|cursor| *cursor == tag);
            reader.measure(&opened);
            // A follow must gain on its log, whatever waits behind it.
            if !(reader.read.follow || opened.entries.is_empty()) {
                reader.window.measure(waited);
            }
            if let Some(group) = self.groups.get_mut(reader.read.group).filter(|_| !opened.entries.is_empty())
            {
                let weight = weight(&opened.page);
                group.measure(weight, waited);
                group.slow_start.measure(opened.entries.len() as u64, weight as u64, waited);
            }
        }
        reader.is_stalled = false;
        reader.hold(opened);
        self.advance(link, id);
        if withheld {
            mark("protocol.entries-withheld");
            return Err(Fault::Stalled);
        }
        Ok(())
    }

    /// Delivers what can be delivered, and asks for what is missing.
    fn advance(&mut self, link: &mut Link, id: Id) {
        let Some(reader) = self.readers.get_mut(&id) else { return };
        reader.conclude_search();
        if let Some((head, cursor)) = reader.announce() {
            link.emit(Event::Started(id, head, cursor));
            if reader.read.group.is_some() && !self.budget.has_room(&link.tuning) {
                reader.shed(link.tuning.least_read_ahead_bytes());
            }
        }
        loop {
            match reader.next_batch() {
                Ok(Some(batch)) => link.emit(Event::Entries(id, batch)),
                Ok(None) if reader.is_done() => return self.end(link, id, Ok(())),
                Ok(None) => break,
                Err(ReadError::Diverged { .. }) if reader.earlier_cursor().is_some() => {
                    return self.ask_what_was_lost(link, id);
                }
                Err(error) => return self.end(link, id, Err(error)),
            }
        }
        if reader.tracer.is_none() && reader.lacks_lineage() {
            reader.tracer = Some(ask_for_policy(&mut self.queries, link, id, reader));
        }
        if reader.is_paced() {
            self.keep_pace(link, id);
        }
        self.ask_for_gaps(link, id);
    }

    fn keep_pace(&mut self, link: &mut Link, id: Id) {
        let is_granted = self.is_granted(id);
        let Some(reader) = self.readers.get_mut(&id) else { return };
        let wants = reader.wants(link.now.elapsed, is_granted);
        self.alarms.extend(wants.wake_at.map(|at| (at, id)));
        if let Some((tag, after)) = reader.opener.zip(wants.after) {
            link.send(Request::Newest { tag, after });
        }
    }

    fn ask_for_gaps(&mut self, link: &mut Link, id: Id) {
        let reads = self.readers.len();
        let Some(reader) = self.readers.get_mut(&id) else { return };
        let mut group = self.groups.get_mut(reader.read.group);
        let allowance = self.budget.allowance(&reader.share, reads, &link.tuning);
        loop {
            let is_seeking = reader.is_seeking();
            charge(&mut self.budget, group.as_deref_mut(), id, reader, link);
            let Some(mut range) = reader.next_gap(allowance, link) else { return };
            if let Some(group) = &mut group {
                let is_behind = reader.height().size - reader.delivered() > Read::BACKLOG;
                let line = if is_seeking {
                    Line::Seeking
                } else if is_behind {
                    Line::Behind
                } else {
                    Line::Level
                };
                if !group.may_ask(line, self.budget.has_room(&link.tuning)) {
                    return group.wait(id, line);
                } else if is_seeking && !reader.is_searching() {
                    range = reader.first_range(
                        reader.page_entries(allowance, link),
                        self.budget.has_room(&link.tuning),
                    );
                } else if !(is_seeking || reader.has_moved) {
                    // A read that a floor has moved must stay ahead of it.
                    let last = range.start().saturating_add(group.slow_start.most_entries() - 1);
                    range = *range.start()..=last.min(*range.end());
                }
                group.went(line);
            }
            let Read { ns, ref access, follow, timeout, .. } = reader.read;
            let (from, limit) = (*range.start(), (range.end() - range.start() + 1) as u32);
            let query = if reader.has_moved {
                Query::ReadOn { from, limit, read: id.0 }
            } else if follow {
                Query::Fill { from, limit }
            } else {
                Query::Read { from, limit }
            };
            let give_up =
                timeout.filter(|_| !follow || is_seeking).map_or(NEVER, |timeout| link.after(timeout));
            let tag =
                self.queries.ask(link, Open::new(Asker::Reader(id), ns, query, access.clone()), give_up);
            reader.asked.insert(tag, range);
        }
    }
}

fn ask_for_policy(queries: &mut Queries, link: &mut Link, id: Id, reader: &Reader) -> Tag {
    let (Read { ns, access, .. }, timeout) = (&reader.read, reader.timeout());
    let give_up = timeout.map_or(NEVER, |timeout| link.after(timeout));
    queries.ask(link, Open::resumptions(Asker::Reader(id), *ns, access.clone(), timeout), give_up)
}

fn cancel_queries(queries: &mut Queries, link: &mut Link, reader: &mut Reader) {
    let single = [reader.opener.take(), reader.tracer.take(), reader.cursor.take()];
    for tag in single.into_iter().flatten().chain(std::mem::take(&mut reader.asked).into_keys()) {
        queries.cancel(link, tag);
    }
}

fn charge(budget: &mut Budget, group: Option<&mut Group>, id: Id, reader: &mut Reader, link: &Link) {
    let before = reader.share.used_bytes;
    let held_bytes = group
        .as_ref()
        .map_or_else(|| reader.held_bytes(), |group| reader.held_bytes_among(group.page_weight));
    budget.charge(&mut reader.share, held_bytes, &link.tuning);
    if let Some(group) = group {
        group.used_bytes = group.used_bytes + reader.share.used_bytes - before;
        let early_bytes = reader.early_bytes().min(reader.share.used_bytes);
        group.early_bytes = group.early_bytes + early_bytes - reader.share.early_bytes;
        reader.share.early_bytes = early_bytes;
        let pages_asked = if reader.is_stalled { 0 } else { reader.asked.len() };
        group.pages_asked = group.pages_asked + pages_asked - reader.share.pages_asked;
        reader.share.pages_asked = pages_asked;
        group.set_seeking(id, reader.is_seeking() && !reader.asked.is_empty() && !reader.is_stalled);
    }
}
