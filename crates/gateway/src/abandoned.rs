//! Requests that their clients have replaced, cancelled or hung up on, after they had left for a member.
//!
//! Their bytes may still wait for the link, and the member still works on them. So each keeps its credit and its room
//! until it is answered, or its member is given up. A later request under the same tag waits for that too, since the two
//! answers could not be told apart.

use crate::fills::FILLER;
use crate::follows::SCOUT;
use crate::sessions::{Call, Open, shrink};
use crate::{Context, Gateway, Way};
use foldhash::HashMap;
use keelway_format::wire::{Query, Tag};
use keelway_format::{Prefix, PublicKey};
use keelway_marks::{mark, rule};
use keelway_peer::{Question, Session, What};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

/// A member may have dropped a request unnoticed, and nobody will ask for it again.
const KEPT_FOR: Duration = Duration::from_secs(30);

/// Each is known by the session and the tag that its answer will have.
#[derive(Default)]
pub(crate) struct Abandoned {
    requests: HashMap<Call, Open>,
    by_departure: BTreeSet<(Option<Duration>, Call)>,
}

impl Abandoned {
    pub fn has(&self, call: Call) -> bool {
        !self.requests.is_empty() && self.requests.contains_key(&call)
    }
}

impl Gateway {
    /// Gives up a request, whose answer may still come.
    pub fn cancel(&mut self, session: Session, tag: Tag) {
        let call = (session, tag);
        let Some(open) = self.sessions.get(call) else { return };
        let answered_as = match open.way {
            _ if open.is_granted || !rule("gateway.abandoned_requests_keep_their_room") => None,
            Way::Held | Way::Parked | Way::Rides => None,
            Way::Fills => self.follows.fills.query_only_for(call).map(|(tag, at)| ((FILLER, tag), at)),
            Way::Direct if open.has_own_tag() => open.sent_at.map(|at| ((SCOUT, open.order), at)),
            Way::Direct | Way::OnCredit | Way::Overdrawn => open.sent_at.map(|at| (call, at)),
        };
        let Some((answered_as, sent_at)) = answered_as else { return self.remove(call, true) };
        let mut open = self.sessions.remove(call, true).expect("it is open");
        if open.way == Way::Fills {
            self.leave_line(&open);
            (open.way, open.sent_at) = (Way::Direct, Some(sent_at));
        } else if open.follower().is_some() {
            self.follows.sent.remove(&open.order);
            self.routes.of(open.committee).canaries.forget(call);
            self.end_follow(&open);
            open.ask.what =
                What::Query(Arc::new(Question { ns: open.ask.ns(), token: None, query: Query::TIME }));
        }
        mark("gateway.request_abandoned");
        self.sessions.charge(&open);
        self.abandoned.by_departure.insert((open.sent_at, answered_as));
        self.abandoned.requests.insert(answered_as, open);
    }

    /// Whether this answer is to an abandoned request, which it then ends.
    pub(crate) fn ends_abandoned(
        &mut self,
        (committee, from): (Prefix, PublicKey),
        call: Call,
        cx: Context<'_>,
    ) -> bool {
        let was_asked = |open: &&Open| (open.committee, open.sent_to) == (committee, Some(from));
        let Some(open) = self.abandoned.requests.get(&call).filter(was_asked) else { return false };
        let route = self.routes.of(committee);
        route.canaries.forget(open.call());
        route.answered(from, cx.now);
        self.forget_abandoned(call, cx);
        true
    }

    /// No answer to these will come.
    pub(crate) fn void_abandoned(&mut self, is_void: impl Fn(&Open) -> bool, cx: Context<'_>) {
        let Abandoned { requests, by_departure } = &self.abandoned;
        let void = by_departure.iter().map(|(_, call)| *call).filter(|call| is_void(&requests[call]));
        Vec::from_iter(void).into_iter().for_each(|call| self.forget_abandoned(call, cx));
    }

    pub(crate) fn expire_abandoned(&mut self, cx: Context<'_>) {
        while let Some(&(Some(sent_at), call)) = self.abandoned.by_departure.first()
            && sent_at + KEPT_FOR <= cx.now
        {
            self.forget_abandoned(call, cx);
        }
    }

    fn forget_abandoned(&mut self, call: Call, cx: Context<'_>) {
        let open = self.abandoned.requests.remove(&call).expect("it is abandoned");
        shrink(&mut self.abandoned.requests);
        self.abandoned.by_departure.remove(&(open.sent_at, call));
        self.sessions.refund(&open);
        self.recall(&open);
        self.routes.of(open.committee).remove(false);
        if self.sessions.get(call).is_some_and(|next| (next.way, next.sent_to) == (Way::Direct, None)) {
            self.send(call, cx);
        }
    }
}
