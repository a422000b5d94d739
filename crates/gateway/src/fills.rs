//! Brings a late, slow or returning follower the entries that it lacks, with no batch.
//!
//! The leader judged the follow by a fresh head, and the member ends it in the stream. So a granted follow may have any
//! entry up to its grant, and any that has been streamed since. Those come from the [recent pages](crate::recent), or
//! else from the member's disk, in one fetch for all who want the same. Any other fill goes to the leader as a read.

use crate::sessions::{Call, Open};
use crate::{Context, Gateway, Kind, Way};
use keelway_format::wire::{Query, Reply};
use keelway_format::{Decline, NsId, Prefix, PublicKey, Seq};
use keelway_marks::{mark, rule};
use keelway_peer::{Fill, Question, Session, ToMember, What};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

#[derive(Default)]
pub(crate) struct Fills {
    /// By their first entry: the fill that went to the member, and those that wait for its answer.
    fetches: BTreeMap<(NsId, Seq), (Call, BTreeSet<Call>)>,
    /// Those whose fetch has ended.
    woken: BTreeSet<Call>,
}

/// The first entry and the limit, if this is a fill.
fn range(open: &Open) -> Option<(Seq, u32)> {
    match open.ask.what {
        What::Query(ref asked) if let Query::Fill { from: from @ 1.., limit: limit @ 1.. } = asked.query => {
            Some((from, limit))
        }
        _ => None,
    }
}

impl Fills {
    pub fn leave(&mut self, open: &Open) {
        let Some((first, _)) = range(open) else { return };
        let (key, call) = ((open.ask.ns(), first), open.call());
        self.woken.remove(&call);
        if let Some((fetcher, waiting)) = self.fetches.get_mut(&key) {
            waiting.remove(&call);
            if *fetcher == call {
                self.woken.extend(std::mem::take(waiting));
                self.fetches.remove(&key);
            }
        }
    }
}

impl Gateway {
    /// The entries that this request may have without the leader's word, if it is a fill and there are any.
    fn fill_range(&self, open: &Open, cx: Context<'_>) -> Option<(Seq, Seq)> {
        let ((first, limit), ns, recent) = (range(open)?, open.ask.ns(), &self.follows.recent);
        let reader = Some(open.token().map(|token| token.key));
        let mut follows =
            self.follows.of_session(ns, open.call().0).filter_map(|call| self.sessions.get(call));
        let start = match follows.find(|follow| follow.is_granted && follow.follower() == reader) {
            None if !rule("gateway.fills_need_a_grant") => 0,
            follow => follow?.start?,
        };
        let last = first.saturating_add(Seq::from(limit) - 1).min(start.max(recent.streamed(ns)));
        (first <= last
            && recent.allows(ns, first, open.token(), cx.now)
            && rule("gateway.gaps_need_no_batch"))
        .then_some((first, last))
    }

    /// Answers a fill, or has it fetched. False if the request must go to the leader.
    pub(crate) fn takes_fill(&mut self, call @ (session, tag): Call, cx: Context<'_>) -> bool {
        let Some(open) = self.sessions.get(call) else { return false };
        let Some((first, last)) = self.fill_range(open, cx) else { return false };
        let (ns, committee) = (open.ask.ns(), open.committee);
        if let Some(page) = self.follows.recent.read(ns, first, last, cx.now) {
            mark("gateway.filled_from_memory");
            self.remove(call, false);
            self.out.reply(session, Reply::Page { tag, page });
            return true;
        }
        let (open, route) = (self.sessions.get_mut(call).expect("it is open"), self.routes.of(committee));
        open.sent_to = route.assign(Kind::Query, &mut self.out);
        let Some(member) = open.sent_to else { return true };
        open.way = Way::Fills;
        let (fetcher, waiting) =
            self.follows.fills.fetches.entry((ns, first)).or_insert((call, BTreeSet::new()));
        if *fetcher == call {
            route.canaries.sent(open, cx.now);
            let (session, reader) = (self.out.alias(session), open.token().map(|token| token.key));
            let fill = Fill { session, tag, ns, reader, from: first, limit: (last - first + 1) as u32 };
            self.out.tell_member(member, ToMember::Fill(committee, fill));
        } else {
            waiting.insert(call);
        }
        true
    }

    /// Takes a member's answer to a fetch. False if this is none.
    pub(crate) fn takes_fetched(
        &mut self,
        (committee, from): (Prefix, PublicKey),
        session: Session,
        reply: &Reply,
        cx: Context<'_>,
    ) -> bool {
        let (Reply::Page { tag, .. } | Reply::Declined { tag, .. }) = *reply else { return false };
        let was_asked =
            |open: &&Open| (open.way, open.committee, open.sent_to) == (Way::Fills, committee, Some(from));
        let Some(open) = self.sessions.get((session, tag)).filter(was_asked) else { return false };
        let (call, route) = (open.call(), self.routes.of(committee));
        // It has been through no batch, so it shows nothing about the requests before it.
        route.canaries.forget(call);
        route.answered(from, cx.now);
        let fetch =
            range(open).and_then(|(first, _)| self.follows.fills.fetches.get(&(open.ask.ns(), first)));
        let all =
            || BTreeSet::from_iter(fetch.into_iter().flat_map(|(_, waiting)| waiting).copied().chain([call]));
        match *reply {
            Reply::Page { ref page, .. } => {
                self.follows.recent.keep(page, cx.now);
                self.remove(call, false);
                self.out.reply(session, reply.clone());
            }
            Reply::Declined { why: why @ Decline::Busy { .. }, .. } => {
                for (session, tag) in all() {
                    self.remove((session, tag), false);
                    self.out.decline(session, tag, why);
                }
            }
            _ => all().into_iter().for_each(|call| self.send_fill_again(call, Query::plain, cx)),
        }
        self.wake_fills(cx);
        true
    }

    pub(crate) fn wake_fills(&mut self, cx: Context<'_>) {
        while let Some(call) = self.follows.fills.woken.pop_first() {
            self.send_fill_again(call, |same| same, cx);
        }
    }

    fn send_fill_again(&mut self, call: Call, change: fn(Query) -> Query, cx: Context<'_>) {
        let open = self.sessions.get_mut(call).expect("a fill leaves its fetch when it is closed");
        let was = open.clone();
        if let What::Query(asked) = &mut open.ask.what {
            *asked = Arc::new(Question { query: change(asked.query), ..**asked });
        }
        (open.way, open.sent_to, open.sent_at) = (Way::Direct, None, None);
        self.recall(&was);
        self.send(call, cx);
    }
}
