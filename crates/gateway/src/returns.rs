//! Takes a returning reader back to its cursor with the grant of its follow, so that it has no gap to ask for.
//!
//! The reader names its cursor in a fill of no entries, just after its follow. The grant is judged after both came, and
//! says how far back the log is kept. The entries then come from the gateway's recent pages, or with the stream if that
//! starts here. The fill is answered last, with the grant's head, and the reader asks for whatever it still lacks.

use crate::sessions::Call;
use crate::{BUSY_RETRY_MS, Context, Gateway, Way};
use keelway_format::wire::{Query, Reply, Tag};
use keelway_format::{Decline, NsId, Page, Seq, limits};
use keelway_marks::{mark, rule};
use keelway_peer::{Ask, What};
use std::collections::BTreeMap;
use std::sync::Arc;

/// What one reader is sent from memory.
const MOST_BYTES: usize = 8 << 20;

struct Return {
    /// That of the fill.
    tag: Tag,
    had: Seq,
}

#[derive(Default)]
pub(crate) struct Returns {
    /// By their follows, which are not granted yet.
    ungranted: BTreeMap<(NsId, Call), Return>,
    /// Those that are, each with the fill's tag and the head that the stream has yet to reach.
    granted: BTreeMap<(NsId, Call), (Tag, Arc<Page>)>,
    /// The earliest cursor of the readers that wait for a stream to start.
    earliest: BTreeMap<NsId, Seq>,
}

impl Returns {
    pub fn earliest(&self, ns: NsId) -> Option<Seq> {
        self.earliest.get(&ns).copied()
    }

    pub fn take_earliest(&mut self, ns: NsId) -> Option<Seq> {
        self.earliest.remove(&ns)
    }
}

impl Gateway {
    /// Whether this request names the cursor of its connection's only follow of a namespace, which is not granted yet.
    pub(crate) fn takes_return(&mut self, ask: &Ask, cx: Context<'_>) -> bool {
        let What::Query(asked) = &ask.what else { return false };
        let (ns, Query::Fill { from: from @ 1.., limit: 0 }) = (asked.ns, asked.query) else { return false };
        let [call] = Vec::from_iter(self.follows.of_session(ns, ask.asker.session).take(2))[..] else {
            return false;
        };
        let order = self.next_order();
        let Some(follow) = self.sessions.get_mut(call).filter(|follow| follow.start.is_none()) else {
            return false;
        };
        if self.follows.returns.ungranted.contains_key(&(ns, call))
            || !rule("gateway.readers_return_to_their_cursor")
        {
            return false;
        }
        self.follows.returns.ungranted.insert((ns, call), Return { tag: ask.tag, had: from - 1 });
        if !self.follows.has_audience(ns) {
            let earliest = self.follows.returns.earliest.entry(ns).or_insert(Seq::MAX);
            *earliest = (from - 1).min(*earliest);
        }
        let member = follow.sent_to.map(|member| (follow.committee, member));
        // Only a grant that is asked for after this came may speak for it.
        if follow.way == Way::Rides {
            follow.order = order;
        } else if follow.ask.came_at < ask.came_at && rule("gateway.returns_are_judged_afresh") {
            self.resend(vec![call], cx);
        }
        member.into_iter().for_each(|member| self.follows.resume(ns, member));
        true
    }

    /// A follow has just been told its first grant.
    pub(crate) fn send_back(&mut self, call: Call, head: &Arc<Page>, cx: Context<'_>) {
        let ns = head.head.item.ns;
        let Some(Return { tag, had }) = self.follows.returns.ungranted.remove(&(ns, call)) else { return };
        self.follows.returns.granted.insert((ns, call), (tag, head.clone()));
        let Some((stream, cursor)) = self.follows.streams.get(ns).zip(self.follows.streams.cursor(ns)) else {
            return;
        };
        if stream.floor.is_none_or(|floor| had + 1 < floor) && rule("gateway.returns_stop_at_a_trim") {
            return;
        }
        let (log, mut sent, mut bytes) = ((ns, stream.era), had, 0);
        while sent < cursor.min(head.last()) {
            let may_make = bytes < MOST_BYTES && self.follows.fills.may_make_pages();
            let read = || {
                self.follows.recent.read(log, sent + 1..=cursor.min(head.last()), limits::PAGE_BYTES, cx.now)
            };
            let Some(page) = may_make.then(read).flatten() else { return };
            (sent, bytes) = (page.last(), bytes + page.payload_bytes());
            self.follows.fills.made(&page, &mut self.follows.recent);
            self.out.reply(call.0, Reply::Live(page));
        }
        mark("gateway.reader_returned");
        if let Some(follow) = self.sessions.get_mut(call) {
            follow.start = Some(sent.min(head.last()));
            self.follows.set(follow, true);
        }
    }

    /// Answers the fills whose streams have come as far as their grants.
    pub(crate) fn end_returns(&mut self) {
        let (streams, granted) = (&self.follows.streams, &mut self.follows.returns.granted);
        let reached = granted
            .extract_if(.., |(ns, _), (_, head)| streams.cursor(*ns).is_none_or(|had| head.last() <= had));
        for ((ns, (session, _)), (tag, page)) in Vec::from_iter(reached) {
            self.follows.flush(ns, &mut self.out);
            self.out.reply(session, Reply::Page { tag, page });
        }
    }

    /// A follow has ended.
    pub(crate) fn drop_return(&mut self, ns: NsId, call: Call) {
        let returns = &mut self.follows.returns;
        let ungranted = returns.ungranted.remove(&(ns, call)).map(|one| one.tag);
        for tag in ungranted.into_iter().chain(returns.granted.remove(&(ns, call)).map(|(tag, _)| tag)) {
            self.out.decline(call.0, tag, Decline::Busy { retry_ms: BUSY_RETRY_MS });
        }
    }
}
