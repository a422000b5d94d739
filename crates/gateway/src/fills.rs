//! Brings a late, slow or returning follower the entries that it lacks, with one copy of them for the whole gateway.
//!
//! A member judges every fill, by a query with the same token, which left after the fill came and
//! starts no later. Only the entries are shared. Fills wait in lines, and each line has one query out at a time. That
//! asks for a single entry if the [recent pages](crate::recent) hold the rest.

use crate::follows::Follows;
use crate::recent::{Recent, log_of};
use crate::sessions::{Call, Open};
use crate::{BUSY_RETRY_MS, Context, Gateway, Kind, Way};
use foldhash::HashMap;
use keelway_flow::Stage;
use keelway_format::wire::{Query, Reply, Tag};
use keelway_format::{Decline, NsId, Page, Prefix, PublicKey, Seq, Time, limits};
use keelway_marks::{mark, rule};
use keelway_peer::{Ask, Asker, Question, Session, What};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

/// The session of the lines' queries. It is not one of the node's own, so it has a client's rights and no more.
pub(crate) const FILLER: Session = Session(Session::FIRST_OWN - 1);

/// A page may be a copy, which no client is charged for until the poll is over.
const MADE_BYTES_PER_POLL: usize = 16 << 20;

/// So many queries may be out for one token, so that a reader's few fills do not wait for each other.
const LANES: u8 = 4;

/// A token's key and expiry, which are all that the leader judges.
type Right = Option<(PublicKey, Time)>;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Need {
    /// The entries from this one on, which are not here.
    Entries(Seq),
    /// Only the member's word, in one of the [`LANES`].
    Judgement(Right, u8),
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct LineId {
    ns: NsId,
    /// The committee and the member to ask.
    to: (Prefix, PublicKey),
    need: Need,
}

#[derive(Default)]
struct Line {
    /// By their first entries.
    waiting: BTreeSet<(Seq, Call)>,
    out: Option<Sent>,
}

/// A line's query. It stays out if the fill that it was made from is given up.
#[derive(Clone, Copy)]
struct Sent {
    /// A place in the order of arrival.
    tag: Tag,
    made_from: Call,
    right: Right,
    first: Seq,
    at: Duration,
}

impl Sent {
    /// Whether the member's word on this query's token holds for `open` too.
    fn speaks_for(&self, open: &Open) -> bool {
        (open.order < self.tag || !rule("gateway.fills_are_judged_afresh"))
            && (right(open) == self.right || !rule("gateway.fills_are_judged_by_their_tokens"))
    }
}

#[derive(Default)]
pub(crate) struct Fills {
    lines: HashMap<LineId, Line>,
    line_of: HashMap<Call, LineId>,
    /// The lines that have a query out, by its tag.
    sent: HashMap<Tag, LineId>,
    /// The lines that may need a query.
    restless: BTreeSet<LineId>,
    /// The size of the pages that have been made since the last poll.
    made_bytes: usize,
}

impl Fills {
    pub fn may_make_pages(&self) -> bool {
        self.made_bytes < MADE_BYTES_PER_POLL || !rule("gateway.a_poll_makes_few_pages")
    }

    /// Counts a page that was just read from `recent`.
    pub fn made(&mut self, page: &Page, recent: &mut Recent) {
        self.made_bytes += page.payload_bytes().max(recent.take_cut_bytes());
    }

    /// The tag of the query that no other fill waits for, and when that left.
    pub fn query_only_for(&self, call: Call) -> Option<(Tag, Duration)> {
        let line = self.lines.get(self.line_of.get(&call)?).filter(|line| line.waiting.len() == 1)?;
        line.out.map(|sent| (sent.tag, sent.at))
    }
}

/// The first and the last entry, if this is a fill.
fn range(open: &Open) -> Option<(Seq, Seq)> {
    match open.ask.what {
        What::Query(ref asked) if let Query::Fill { from: from @ 1.., limit: limit @ 1.. } = asked.query => {
            Some((from, from.saturating_add(Seq::from(limit) - 1)))
        }
        _ => None,
    }
}

/// Turns a fill into a read, which the leader judges.
fn make_read(open: &mut Open) {
    if let What::Query(asked) = &mut open.ask.what
        && let Query::Fill { .. } = asked.query
    {
        *asked = Arc::new(Question { query: asked.query.plain(), ..**asked });
    }
}

fn right(open: &Open) -> Right {
    open.token().map(|token| (token.key, token.expires))
}

impl Gateway {
    /// Puts a fill in a line. False if the request must go to the leader by itself.
    pub(crate) fn takes_fill(&mut self, call: Call) -> bool {
        let (recent, fills) = (&self.follows.recent, &mut self.follows.fills);
        let Some(open) = self.sessions.get_mut(call) else { return false };
        let ns = open.ask.ns();
        let era = || self.follows.streams.get(ns).filter(|_| rule("gateway.fills_share_entries"));
        let Some((first, era)) = range(open).and_then(|(first, _)| Some((first, era()?.era))) else {
            make_read(open);
            return false;
        };
        open.sent_to = self.routes.of(open.committee).assign(Kind::Query, &mut self.out);
        let Some(member) = open.sent_to else { return true };
        open.way = Way::Fills;
        let line = |need| LineId { ns, to: (open.committee, member), need };
        let lane = |lane| line(Need::Judgement(right(open), lane));
        let is_free = |id: &LineId| fills.lines.get(id).is_none_or(|line| line.out.is_none());
        let id = match recent.holds((ns, era), first) {
            true => (0..LANES).map(lane).find(is_free).unwrap_or_else(|| lane(0)),
            false => line(Need::Entries(first)),
        };
        fills.lines.entry(id).or_default().waiting.insert((first, call));
        fills.line_of.insert(call, id);
        fills.restless.insert(id);
        true
    }

    pub(crate) fn leave_line(&mut self, open: &Open) {
        let (fills, call) = (&mut self.follows.fills, open.call());
        let (id, (first, _)) = fills.line_of.remove(&call).zip(range(open)).expect("it is a fill in a line");
        let line = fills.lines.get_mut(&id).expect("a line lasts as long as its fills");
        line.waiting.remove(&(first, call));
        if line.waiting.is_empty() {
            self.end_query(id);
            self.follows.fills.lines.remove(&id);
        }
    }

    /// Returns the line's query, whose answer counts no more after this.
    fn end_query(&mut self, id: LineId) -> Option<Sent> {
        let sent = self.follows.fills.lines.get_mut(&id)?.out.take()?;
        self.follows.fills.sent.remove(&sent.tag);
        self.routes.of(id.to.0).canaries.forget(sent.made_from);
        Some(sent)
    }

    /// Sends a query for the earliest entry that each line wants, unless it has one that may yet be answered.
    pub(crate) fn ask_for_lines(&mut self, cx: Context<'_>) {
        self.follows.fills.made_bytes = 0;
        self.follows.recent.take_cut_bytes();
        while let Some(id) = self.follows.fills.restless.pop_first() {
            let is_free = |line: &&Line| line.out.is_none_or(|sent| sent.at + self.limits.give_up <= cx.now);
            let line = self.follows.fills.lines.get(&id).filter(is_free);
            let Some(&(_, call)) = line.and_then(|line| line.waiting.first()) else { continue };
            self.end_query(id);
            let tag = self.next_order();
            let open = self.sessions.get_mut(call).expect("a fill leaves its line when it is closed");
            let (first, last) = range(open).expect("it is a fill");
            let limit = if let Need::Entries(_) = id.need { (last - first + 1) as u32 } else { 1 };
            let (token, query) = (open.token().copied(), Query::Fill { from: first, limit });
            let what = What::Query(Arc::new(Question { ns: id.ns, token, query }));
            let ask = Ask { asker: Asker::direct(self.out.me, FILLER), tag, what, ..open.ask.clone() };
            let route = self.routes.of(open.committee);
            route.canaries.sent(open, cx.now);
            self.out.forward(id.to, &ask, route.pace.unwrap_or_default(), cx.now);
            let sent = Sent { tag, made_from: call, right: right(open), first, at: cx.now };
            self.follows.fills.lines.entry(id).or_default().out = Some(sent);
            self.follows.fills.sent.insert(tag, id);
        }
    }

    /// Takes the answer to a line's query. The fills that it does not settle are sent again.
    pub(crate) fn on_line_answered(&mut self, from: (Prefix, PublicKey), reply: &Reply, cx: Context<'_>) {
        let (Reply::Page { tag, .. } | Reply::Declined { tag, .. }) = reply else { return };
        let Some(&id) = self.follows.fills.sent.get(tag).filter(|id| id.to == from) else { return };
        let sent = self.end_query(id).expect("it is out");
        self.routes.of(from.0).answered(from.1, cx.now);
        let is_allowed =
            |page: &Page| (page.head.item.ns, page.first()) == (id.ns, sent.first) && !page.runs.is_empty();
        let page = match reply {
            Reply::Page { page, .. } if is_allowed(page) => Some(page),
            _ => None,
        };
        let log = self.follows.streams.get(id.ns).map(|stream| (id.ns, stream.era));
        let current = page.filter(|page| Some(log_of(page)) == log);
        if let (Some(page), Need::Entries(_)) = (current, id.need) {
            self.out.time_page(Stage::PageFilled, page, cx.wall);
            self.follows.recent.keep(page, cx.now);
        }
        // Otherwise a line that was formed again would settle only one fill in each round trip.
        let goes_on = current.is_some_and(|page| self.follows.recent.holds(log_of(page), page.first()));
        let mut made = BTreeMap::new();
        for (_, call @ (session, tag)) in self.follows.fills.lines[&id].waiting.clone() {
            let open = self.sessions.get(call).expect("a fill leaves its line when it is closed");
            let ((first, last), is_judged) = (range(open).expect("it is a fill"), sent.speaks_for(open));
            let answer = match (page, reply) {
                (Some(page), _) if is_judged && first >= sent.first => {
                    let last = last.min(page.head.item.size);
                    let Follows { fills, recent, .. } = &mut self.follows;
                    if !fills.may_make_pages() && !made.contains_key(&(first, last)) {
                        Some(Reply::Declined { tag, why: Decline::Busy { retry_ms: BUSY_RETRY_MS } })
                    } else {
                        let make = || {
                            let page = goes_on.then(|| {
                                recent.read(log_of(page), first..=last, limits::PAGE_BYTES, cx.now)
                            })??;
                            mark("gateway.filled_from_memory");
                            fills.made(&page, recent);
                            Some(page)
                        };
                        let kept = made.entry((first, last)).or_insert_with(make).clone();
                        kept.or_else(|| (first == sent.first && page.last() <= last).then(|| page.clone()))
                            .map(|page| Reply::Page { tag, page })
                    }
                }
                (Some(_), _) if goes_on => {
                    self.send_fill_again(call, |_| (), cx);
                    continue;
                }
                // The member leaves it to the leader.
                (_, Reply::Declined { why: Decline::Unavailable, .. }) => None,
                (_, &Reply::Declined { why, .. })
                    if (is_judged && first == sent.first) || matches!(why, Decline::Busy { .. }) =>
                {
                    Some(Reply::Declined { tag, why })
                }
                _ => None,
            };
            if !answer.is_some_and(|answer| self.on_answer(from, session, answer, cx)) {
                self.send_fill_again(call, make_read, cx);
            }
        }
    }

    fn send_fill_again(&mut self, call: Call, change: fn(&mut Open), cx: Context<'_>) {
        let open = self.sessions.get_mut(call).expect("a fill leaves its line when it is closed");
        let was = open.clone();
        change(open);
        (open.way, open.sent_to, open.sent_at) = (Way::Direct, None, None);
        self.recall(&was);
        self.send(call, cx);
    }
}
