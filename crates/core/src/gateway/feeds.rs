//! Hands live pages to this node's readers.
//!
//! The leader grants each follow of a private namespace, and knows its key. Once it has said that a
//! namespace is public, further follows there are a crowd, which rides on one subscription. A follow
//! still starts from a head that was certified after it came: one scout at a time fetches a head for
//! all the riders that are waiting, so a thousand arrivals cost the leader a few queries.

use super::relay::Relay;
use super::{Answer, Call, Gateway, Open, Way, forward};
use crate::Session;
use crate::host::{Asker, Host};
use crate::intake::{Ask, OVERHEAD_BYTES, Question, What};
use crate::message::Message;
use keelway_format::wire::{Query, Reply, Tag};
use keelway_format::{Head, NsId, Page, PublicKey};
use keelway_marks::{mark, rule};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

/// The session under which a gateway asks for its crowds, and for every follow.
pub(super) const SCOUT: Session = Session(Session::FIRST_OWN);

/// This node's subscription to a public namespace.
#[derive(Default)]
pub(super) struct Crowd {
    /// The riders that are not granted yet.
    waiting: BTreeSet<Call>,
    scout: Option<Scout>,
    pub relay: Relay,
}

struct Scout {
    /// A place in the order of arrival. The head that it brings is good for those before it.
    tag: Tag,
    sent_to: PublicKey,
    sent_at: Duration,
}

impl Gateway {
    fn follows_of(&self, ns: NsId) -> impl Iterator<Item = (Call, bool)> {
        let all = (ns, (Session(0), 0))..=(ns, (Session(u64::MAX), Tag::MAX));
        self.follows.range(all).map(|((_, call), granted)| (*call, *granted))
    }

    pub(super) fn is_followed(&self, ns: NsId) -> bool {
        self.follows_of(ns).next().is_some()
    }

    pub(super) fn leader_of(&self, ns: NsId, host: &Host) -> Option<PublicKey> {
        self.routes.get(&host.directory.owner(ns).committee)?.leader
    }

    pub(super) fn join_crowd(&mut self, open: &Open) -> Way {
        let Some(crowd) = self.crowds.get_mut(&open.ask.ns()) else { return Way::Direct };
        crowd.waiting.insert((open.ask.asker.session, open.ask.tag));
        self.restless.insert(open.ask.ns());
        Way::Rides
    }

    pub(super) fn leave_crowd(&mut self, open: &Open) {
        if let Some(crowd) = self.crowds.get_mut(&open.ask.ns()) {
            crowd.waiting.remove(&(open.ask.asker.session, open.ask.tag));
        }
    }

    /// Ends the subscription with the last of its follows.
    pub(super) fn unfollow(&mut self, open: &Open, host: &mut Host) {
        let (ns, committee) = (open.ask.ns(), open.committee);
        self.follows.remove(&(ns, (open.ask.asker.session, open.ask.tag)));
        if !self.is_followed(ns) {
            self.disband(ns, host);
            self.sealed.remove(&ns);
            open.sent_to
                .into_iter()
                .for_each(|leader| host.out.send(leader, Message::Unfollow { committee, ns }));
        }
    }

    fn disband(&mut self, ns: NsId, host: &mut Host) {
        self.recall_scout(ns);
        if let Some(crowd) = self.crowds.remove(&ns) {
            crowd.relay.end(ns, host);
        }
    }

    /// The answer to the scout that is out will not count.
    pub(super) fn recall_scout(&mut self, ns: NsId) {
        if let Some(scout) = self.crowds.get_mut(&ns).and_then(|crowd| crowd.scout.take()) {
            self.scouts.remove(&scout.tag);
        }
    }

    pub(super) fn send_scouts(&mut self, host: &mut Host) {
        let now = host.now.elapsed;
        while let Some(ns) = self.restless.pop_first() {
            let is_lost = |scout: &Scout| now >= scout.sent_at + host.tuning.give_up;
            let Some(leader) = self.leader_of(ns, host) else { continue };
            if self.crowds.get(&ns).is_none_or(|crowd| !crowd.scout.as_ref().is_none_or(is_lost)) {
                continue;
            }
            self.recall_scout(ns);
            self.orders += 1;
            let tag = self.orders;
            self.crowds.entry(ns).or_default().scout = Some(Scout { tag, sent_to: leader, sent_at: now });
            self.scouts.insert(tag, ns);
            host.counters.crowd_queries += 1;
            let what = What::Query(Arc::new(Question { ns, token: None, query: Query::Follow }));
            let asker = Asker { session: SCOUT, gateway: host.out.me };
            let ask = Ask { asker, tag, bytes: OVERHEAD_BYTES, what };
            forward(leader, host.directory.owner(ns).committee, &ask, &mut self.local, host);
        }
    }

    /// A client chooses its tags and may use one twice, so the page that answers one query could pass for
    /// the grant of another. A follow therefore goes under its place in the order of arrival.
    pub(super) fn send_follow(&mut self, leader: PublicKey, open: &Open, host: &mut Host) {
        self.sent_follows.insert(open.order, (open.ask.asker.session, open.ask.tag));
        let asker = Asker { session: SCOUT, gateway: host.out.me };
        let ask = Ask { asker, tag: open.order, ..open.ask.clone() };
        forward(leader, open.committee, &ask, &mut self.local, host);
    }

    pub(super) fn follow_returns(&mut self, from: PublicKey, mut reply: Reply, host: &mut Host) {
        if let Reply::Page { page, .. } = &reply
            && let Some(crowd) = self.crowds.get_mut(&page.head.item.ns)
        {
            crowd.relay.grant_at(page.head.item.size);
        }
        let (Reply::Page { tag, .. } | Reply::Declined { tag, .. }) = &mut reply else { return };
        let Some(&call) = self.sent_follows.get(tag) else { return self.scout_returns(from, reply, host) };
        *tag = call.1;
        if !matches!(reply, Reply::Page { .. }) {
            self.answer(from, call.0, reply, host);
        } else if self.settle(from, call, Answer::Page, host) {
            host.out.reply(call.0, reply);
        }
    }

    fn scout_returns(&mut self, from: PublicKey, reply: Reply, host: &mut Host) {
        let (Reply::Page { tag, .. } | Reply::Declined { tag, .. }) = reply else { return };
        let Some(&ns) = self.scouts.get(&tag) else { return };
        let crowd = &self.crowds[&ns];
        if crowd.scout.as_ref().is_none_or(|scout| scout.sent_to != from) {
            return;
        }
        let waiting: Vec<Call> = crowd.waiting.iter().copied().collect();
        self.recall_scout(ns);
        let Reply::Page { page, .. } = reply else {
            mark("core.scout_declined");
            self.disband(ns, host);
            return self.resend_follows(ns, |open| open.way == Way::Rides, host);
        };
        for call in waiting {
            let open = self.open_mut(call).expect("a rider leaves its crowd when it is closed");
            let came_before = open.order < tag || !rule("core.riders_get_fresh_heads");
            if came_before && self.settle(from, call, Answer::Page, host) {
                mark("core.rider_granted");
                self.crowds.entry(ns).or_default().waiting.remove(&call);
                host.out.reply(call.0, Reply::Page { tag: call.1, page: page.clone() });
            } else {
                self.restless.insert(ns);
            }
        }
    }

    /// A private namespace's page. The follows whose tokens it has outlived are asked for again instead.
    pub fn private(&mut self, from: PublicKey, page: &Arc<Page>, host: &mut Host) {
        let Head { ns, time, .. } = page.head.item;
        let has_expired = |open: &Open| {
            let What::Query(asked) = &open.ask.what else { return false };
            open.following
                && open.sent_to == Some(from)
                && asked.token.is_some_and(|token| token.expires < time)
        };
        if rule("core.follows_end_with_tokens") {
            self.resend_follows(ns, has_expired, host);
        }
        self.live(from, page, host);
    }

    /// A page from the leader. Returns whether it was wanted.
    pub(super) fn live(&mut self, from: PublicKey, page: &Arc<Page>, host: &mut Host) -> bool {
        let (ns, committee) = (page.head.item.ns, page.head.certificate.statement.committee);
        if !self.is_followed(ns) {
            host.out.send(from, Message::Unfollow { committee, ns });
            return false;
        }
        let is_leader = self.leader_of(ns, host) == Some(from);
        if is_leader {
            host.liveness.expect(from, host.now.elapsed, &host.tuning);
            self.publish(page, host);
        }
        is_leader
    }

    /// Gives a page to each connection that has a granted follow.
    pub(super) fn publish(&mut self, page: &Arc<Page>, host: &mut Host) {
        if let Some(sealed) = self.sealed.get_mut(&page.head.item.ns) {
            sealed.size = sealed.size.max(page.head.item.size);
        }
        let mut last = None;
        for ((session, _), _) in self.follows_of(page.head.item.ns).filter(|(_, granted)| *granted) {
            if last.replace(session) != Some(session) {
                host.out.reply(session, Reply::Live(page.clone()));
            }
        }
    }

    /// The leader has cut these readers off. They are asked for again, which brings them the reason.
    pub fn ended(&mut self, from: PublicKey, ns: NsId, readers: &[Option<PublicKey>], host: &mut Host) {
        let readers: BTreeSet<_> = readers.iter().collect();
        let is_private = readers.contains(&None)
            && self.leader_of(ns, host) == Some(from)
            && rule("core.riders_end_with_publicity");
        if is_private {
            self.disband(ns, host);
        }
        let is_named = |open: &Open| open.follower().is_some_and(|key| readers.contains(&key));
        let is_ended = |open: &Open| {
            (is_private && open.way == Way::Rides) || (open.sent_to == Some(from) && is_named(open))
        };
        self.resend_follows(ns, is_ended, host);
    }

    fn resend_follows(&mut self, ns: NsId, pick: impl Fn(&Open) -> bool, host: &mut Host) {
        let calls = self.follows_of(ns).map(|(call, _)| call);
        let calls = calls.filter(|call| self.open(*call).is_some_and(&pick)).collect();
        self.resend(calls, host);
    }

    /// Whether this is a granted follow, on a connection that follows the namespace as another reader too.
    pub(super) fn shares_feed(&self, call: Call) -> bool {
        let Some(open) = self.open(call).filter(|open| open.following) else { return false };
        let (ns, session) = (open.ask.ns(), call.0);
        let mut follows = self.follows.range((ns, (session, 0))..=(ns, (session, Tag::MAX)));
        follows
            .any(|((_, other), _)| self.open(*other).is_some_and(|other| other.follower() != open.follower()))
    }
}
