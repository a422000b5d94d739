//! What a gateway does with grants and live pages, from members and from relays.

use crate::follows::SCOUT;
use crate::relay::Pulse;
use crate::scrutiny::check_page;
use crate::sessions::Open;
use crate::{Answer, Context, Gateway, Output, Way};
use keelway_format::wire::{Query, Reply};
use keelway_format::{Head, NsId, Page, Prefix, ProofError, PublicKey, Time};
use keelway_marks::{mark, rule};
use keelway_peer::{Ask, Asker, OVERHEAD_BYTES, Outlook, Question, Reader, ToGateway, ToMember, What};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

impl Gateway {
    pub(crate) fn send_scouts(&mut self, cx: Context<'_>) {
        while let Some(ns) = self.follows.restless.pop_first() {
            let Some(member) = self.routes.source_of(ns, cx) else { continue };
            let tag = self.next_order();
            if self.follows.send_scout(ns, (member, tag), self.limits.give_up, cx) {
                self.out.counters.crowd_queries += 1;
                let what = What::Query(Arc::new(Question { ns, token: None, query: Query::Follow }));
                let ask = Ask {
                    is_checked: true,
                    asker: Asker::direct(self.out.me, SCOUT),
                    tag,
                    bytes: OVERHEAD_BYTES,
                    came_at: cx.now,
                    what,
                };
                let committee = cx.directory.owner(ns).committee;
                let pace = self.routes.of(committee).pace.unwrap_or_default();
                self.out.forward((committee, member), &ask, pace, cx.now);
            }
        }
    }

    /// Takes the answer to a follow or a scout.
    pub(crate) fn on_grant(&mut self, from: (Prefix, PublicKey), mut reply: Reply, cx: Context<'_>) {
        if let Reply::Page { tag, .. } | Reply::Declined { tag, .. } = &reply
            && let Some(&call) = self.follows.sent.get(tag)
            && self.takes_arrears(from, call, &reply, cx)
        {
            return;
        }
        if let Reply::Page { page, .. } = &reply
            && page.runs.is_empty()
            && self.routes.source_of(page.head.item.ns, cx) == Some(from.1)
        {
            let Head { ns, size, .. } = page.head.item;
            if let Some(crowd) = self.follows.crowds.get_mut(&ns) {
                crowd.relay.grant_at(size);
            }
            if self.follows.has(ns) {
                self.follows.tell(page);
            }
            if self.follows.has(ns) && self.follows.audience(ns).next().is_none() {
                self.witnesses.start(ns, from, size, &mut self.out, cx.now);
            }
        }
        let (Reply::Page { tag, .. } | Reply::Declined { tag, .. }) = &mut reply else { return };
        let Some(&call) = self.follows.sent.get(tag) else { return self.on_scout(from, reply, cx) };
        *tag = call.1;
        let Reply::Page { page, .. } = &reply else {
            self.on_answer(from, call.0, reply, cx);
            return;
        };
        if self.settle(from, call, Answer::Page(page.head.item.size), cx) {
            self.out.reply(call.0, reply);
        }
    }

    fn on_scout(&mut self, from: (Prefix, PublicKey), reply: Reply, cx: Context<'_>) {
        let (Reply::Page { tag, .. } | Reply::Declined { tag, .. }) = reply else { return };
        let Some(ns) = self.follows.take_scout(from.1, tag) else { return };
        let Reply::Page { page, .. } = reply else {
            mark("core.scout_declined");
            self.follows.disband(ns, &mut self.out);
            return self.resend_follows(ns, |open| open.way == Way::Rides, cx);
        };
        for call in self.follows.crowds[&ns].waiting.clone() {
            let open = self.sessions.get(call).expect("a rider leaves its crowd when it is closed");
            let came_before = open.order < tag || !rule("core.riders_get_fresh_heads");
            if came_before && self.settle(from, call, Answer::Page(page.head.item.size), cx) {
                mark("core.rider_granted");
                self.follows.leave_crowd(ns, call);
                self.out.reply(call.0, Reply::Page { tag: call.1, page: page.clone() });
            } else {
                self.follows.restless.insert(ns);
            }
        }
    }

    /// Whether `from` is the member that this gateway follows the namespace at. If not, it is told to stop.
    fn is_source(&mut self, from: PublicKey, page: &Page, cx: Context<'_>) -> bool {
        let (ns, committee) = (page.head.item.ns, page.head.certificate.statement.committee);
        let is_source = self.follows.has(ns)
            && (self.routes.source_of(ns, cx) == Some(from) || !rule("gateway.pages_come_from_the_source"));
        if !is_source {
            self.out.tell_member(from, ToMember::Unfollow { committee, ns });
        } else if from != self.out.me {
            self.witnesses.brought(ns, page.head.item.size, cx.now);
            self.out.outputs.push(Output::Expect(from));
        }
        is_source
    }

    pub(crate) fn on_page(
        &mut self,
        from: PublicKey,
        page: &Arc<Page>,
        (is_public, latest): (bool, Option<Time>),
        outlook: Outlook,
        cx: Context<'_>,
    ) {
        let Head { ns, time, .. } = page.head.item;
        if !self.is_source(from, page, cx) {
            return;
        }
        // The follows whose tokens a private page may have outlived are asked for again instead.
        if !is_public && rule("core.follows_end_with_tokens") {
            let latest = latest.filter(|_| rule("gateway.follows_end_at_a_doubtful_time"));
            let expired = self.follows.expired(ns, time, time.max(latest.unwrap_or(time)));
            self.resend(expired, cx);
        }
        self.follows.publish(page, &mut self.out, cx.now);
        if !is_public {
            // A private page is only for those who are granted now.
            self.follows.flush(ns, &mut self.out);
        } else if let Some(crowd) = self.follows.crowds.get_mut(&ns) {
            crowd.relay.pass_on(page, &mut self.out);
        }
        let committee = cx.directory.owner(ns).committee;
        self.routes.change(committee, |route| route.observe(from, outlook, &mut self.out, cx));
    }

    /// A member has cut these readers off. They are asked for again, which brings them the reason.
    pub(crate) fn on_ended(&mut self, from: PublicKey, ns: NsId, readers: &[Reader], cx: Context<'_>) {
        let readers: BTreeSet<_> = readers.iter().collect();
        let is_private = readers.contains(&None)
            && self.routes.source_of(ns, cx) == Some(from)
            && rule("core.riders_end_with_publicity");
        if is_private {
            self.follows.disband(ns, &mut self.out);
        }
        let is_named = |open: &Open| open.follower().is_some_and(|key| readers.contains(&key));
        let is_ended = |open: &Open| {
            (is_private && open.way == Way::Rides) || (open.sent_to == Some(from) && is_named(open))
        };
        self.resend_follows(ns, is_ended, cx);
    }

    fn resend_follows(&mut self, ns: NsId, pick: impl Fn(&Open) -> bool, cx: Context<'_>) {
        let calls = self.follows.of(ns).filter(|call| self.sessions.get(*call).is_some_and(&pick)).collect();
        self.resend(calls, cx);
    }

    pub(crate) fn on_public(&mut self, from: PublicKey, ns: NsId, relays: Vec<PublicKey>, cx: Context<'_>) {
        if !self.follows.has(ns) || self.routes.source_of(ns, cx) != Some(from) {
            return;
        }
        let relay = &mut self.follows.crowds.entry(ns).or_default().relay;
        if relays.is_empty() {
            relay.leave(ns, &mut self.out);
        } else if relay.source.is_none() && relay.join_one(ns, relays, &mut self.out, cx) {
            self.follows.restless.insert(ns);
        }
    }

    pub(crate) fn on_pulse(&mut self, from: PublicKey, page: &Arc<Page>, cx: Context<'_>) {
        let Head { ns, size, .. } = page.head.item;
        if !(rule("core.relays_have_pulses") && self.is_source(from, page, cx)) {
            return;
        }
        // With no crowd, the namespace has turned private, or this node has been declined a scout.
        let pulse = self.follows.crowds.get_mut(&ns).map_or(Pulse::News, |crowd| crowd.relay.pulse(size));
        if pulse != Pulse::Level {
            self.follows.publish(page, &mut self.out, cx.now);
        }
        if pulse == Pulse::Withheld {
            mark("core.relay_behind");
            self.replace_relay(ns);
        }
    }

    pub(crate) fn on_join(&mut self, from: PublicKey, ns: NsId) {
        match self.follows.crowds.get_mut(&ns) {
            Some(crowd) => crowd.relay.adopt(ns, from, self.limits.fan_out, &mut self.out),
            None => self.out.tell_gateway(from, ToGateway::Elsewhere { ns, relays: Vec::new() }),
        }
    }

    pub(crate) fn on_elsewhere(
        &mut self,
        from: PublicKey,
        ns: NsId,
        relays: Vec<PublicKey>,
        cx: Context<'_>,
    ) {
        if let Some(crowd) = self.follows.crowds.get_mut(&ns)
            && crowd.relay.source.take_if(|source| *source == from).is_some()
            && crowd.relay.join_one(ns, relays, &mut self.out, cx)
        {
            self.follows.restless.insert(ns);
        }
    }

    pub(crate) fn on_relayed(&mut self, from: PublicKey, page: &Arc<Page>, cx: Context<'_>) {
        let Head { ns, size, .. } = page.head.item;
        let crowd = self.follows.crowds.get_mut(&ns).filter(|crowd| crowd.relay.source == Some(from));
        let Some(crowd) = crowd else { return self.out.tell_gateway(from, ToGateway::Leave(ns)) };
        if size <= crowd.relay.size {
            return;
        }
        match check_page(page, cx) {
            // A move is no forgery. If the member knows of no such charter either, its next pulse ends the wait.
            Err(ProofError::UnknownCharter { .. }) if rule("gateway.relayed_pages_wait_for_charters") => {
                mark("gateway.relayed_page_waits");
                let is_first = crowd.relay.unproved.replace(page.clone()).is_none();
                if let Some(member) = self.routes.source_of(ns, cx).filter(|_| is_first) {
                    self.out.tell_member(member, ToMember::Who(cx.directory.owner(ns).committee));
                }
                return;
            }
            Err(_) if rule("core.relays_are_checked") => {
                mark("core.relay_lied");
                return self.replace_relay(ns);
            }
            _ => {}
        }
        self.witnesses.brought(ns, size, cx.now);
        self.out.counters.relayed_pages += 1;
        crowd.relay.pass_on(page, &mut self.out);
        self.follows.publish(page, &mut self.out, cx.now);
    }

    /// Takes up the relayed pages that waited for these committees' charters.
    pub(crate) fn check_unproved(&mut self, committees: &BTreeSet<Prefix>, cx: Context<'_>) {
        let is_due = |page: &mut Arc<Page>| committees.contains(&page.head.certificate.statement.committee);
        let relays = self.follows.crowds.values_mut().map(|crowd| &mut crowd.relay);
        let due: Vec<_> =
            relays.filter_map(|relay| relay.source.zip(relay.unproved.take_if(is_due))).collect();
        due.into_iter().for_each(|(source, page)| self.on_relayed(source, &page, cx));
    }

    fn replace_relay(&mut self, ns: NsId) {
        self.follows.crowds.entry(ns).or_default().relay.shun_source(ns, &mut self.out);
        self.follows.restless.insert(ns);
    }

    /// Takes `node` out of every tree, and replaces it as a witness.
    pub(crate) fn relay_down(&mut self, node: PublicKey, now: Duration) {
        self.witnesses.dismiss(|(_, witness)| witness == node, now);
        let mut orphans = Vec::new();
        for (ns, crowd) in &mut self.follows.crowds {
            crowd.relay.drop_child(node);
            orphans.extend((crowd.relay.source == Some(node)).then_some(*ns));
        }
        orphans.into_iter().for_each(|ns| self.replace_relay(ns));
    }
}
