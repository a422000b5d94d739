//! Brings a busy committee's reader what a change of member or leader has left out of its stream.
//!
//! The client sees that gap only with the new grant, and its fill would take one more batch. So the gateway asks for
//! the gap along with the grant, under the reader's own token, and hands the answer on as a live page. Nothing depends
//! on a **bridge**: if it is lost, refused or too short, the client's fill brings the rest.

use crate::sessions::Call;
use crate::{Context, Gateway};
use keelway_format::PublicKey;
use keelway_format::wire::{Query, Reply};
use keelway_marks::{mark, rule};
use keelway_peer::{Ask, Asker, Question, Session, What};
use std::sync::Arc;

/// The session of the bridges' queries, which go under their follows' own tags. It has a client's rights and no more.
pub(crate) const BRIDGER: Session = Session(Session::FIRST_OWN - 2);
/// More followers of one namespace than this share a fill instead.
const MOST_FOLLOWERS: usize = 4;

impl Gateway {
    /// Asks for the gap of a request that has just been sent, if that is a follow which has lost its grant.
    pub(crate) fn ask_for_bridge(&mut self, call: Call, cx: Context<'_>) {
        if let Some(open) = self.sessions.get(call)
            && let Some(from) = open.arrears.as_ref().and_then(|arrears| arrears.first_of_open_gap())
            && let Some((member, pace)) = open.sent_to.zip(self.routes.of(open.committee).pace)
            && self.follows.of(open.ask.ns()).nth(MOST_FOLLOWERS).is_none()
            && rule("gateway.gaps_are_bridged")
        {
            let (token, query) = (open.token().copied(), Query::Read { from, limit: u32::MAX });
            let what = What::Query(Arc::new(Question { ns: open.ask.ns(), token, query }));
            let ask =
                Ask { asker: Asker::direct(self.out.me, BRIDGER), tag: open.order, what, ..open.ask.clone() };
            self.out.forward((open.committee, member), &ask, pace, cx.now);
        }
    }

    pub(crate) fn on_bridge(&mut self, from: PublicKey, reply: Reply) {
        if let Reply::Page { tag, page } = reply
            && let Some(open) = self.follows.sent.get(&tag).and_then(|call| self.sessions.get(*call))
            && open.is_granted
            && open.sent_to == Some(from)
            && page.head.item.ns == open.ask.ns()
            && !page.runs.is_empty()
            && !self.shares_feed(open.ask.ns(), open.call().0)
        {
            mark("gateway.gap_bridged");
            self.out.reply(open.call().0, Reply::Live(page));
        }
    }
}
