//! Carries clients' requests to committees, and the answers back. It has no I/O, clock or ambient randomness.
//!
//! A gateway accepts nothing and is trusted with nothing. It holds each request until it is answered, and asks again,
//! in the order of arrival, whenever the member that it asked has failed. That is safe because a write that has
//! landed is found to be a duplicate.
//!
//! - `sessions` holds the open requests, within their limits, and `abandoned` those that nobody waits for any more.
//! - `route` picks the member to ask, and `outbox` paces the messages to it.
//! - `scrutiny`, `canaries` and `witnesses` find a member that keeps answers or pages back, or forges them.
//! - `credit` keeps a crowd of writes from swamping a leader, and `claims` gets its backlog here a share of that.
//! - `refusals` backs off from a member that is full all the same, and `barred` slows keys that have no right to write.
//! - `follows`, `pages` and `relay` hand live pages to readers, and `digest` joins those for a crowd.
//! - `streams` keeps those pages in order and with no gap, across any change of relay, member or leader.
//! - `returns` takes a reader that comes back to its cursor.
//! - `fills` brings followers what they lack, from the `recent` pages and their `slices`, once a member allows it.
//! - `arrears` completes the stream of a reader that was revoked while its follow was being granted again.

mod abandoned;
mod api;
mod arrears;
mod barred;
mod canaries;
mod claims;
mod credit;
mod digest;
mod fills;
mod follows;
mod goodwill;
mod outbox;
mod pages;
mod passes;
mod patience;
mod recent;
mod refusals;
mod relay;
mod returns;
mod route;
mod routes;
mod scrutiny;
mod sessions;
mod slices;
mod streams;
mod watchers;
mod witnesses;

pub use api::{Context, Counters, Limits, Output};
pub use credit::Stock;
pub use recent::Recent;

use barred::Barred;
use fills::FILLER;
use follows::{Follows, SCOUT};
use keelway_flow::{Budget, Stage, Trace};
use keelway_format::wire::{Judged, Query, Reply, Verdicts};
use keelway_format::{Decline, NsId, Prefix, PublicKey, Refusal, Seq, Verdict, Write};
use keelway_marks::{mark, rule};
use keelway_peer::{Ask, Asker, NAMESPACES_PER_SEEK, Question, Session, ToGateway, ToMember, What};
use outbox::Outbox;
use rand::rngs::ChaCha8Rng;
use rand::seq::IteratorRandom;
use route::Kind;
use routes::Routes;
use sessions::{Call, Open, Sessions};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;
use witnesses::Witnesses;

const BUSY_RETRY_MS: u32 = 100;

/// How a request gets to its committee.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Way {
    Direct,
    /// A write that waits for credit.
    Held,
    /// A write that waits for its route to find a member.
    Parked,
    OnCredit,
    Overdrawn,
    /// A follow that its crowd's subscription stands for.
    Rides,
    /// A fill that its line's query stands for.
    Fills,
}

#[derive(Clone, Copy)]
enum Answer {
    Verdict(Verdict),
    Declined(Decline),
    /// With the size of its head.
    Page(Seq),
    Other,
}

pub struct Gateway {
    limits: Limits,
    sessions: Sessions,
    abandoned: abandoned::Abandoned,
    bequests: arrears::Bequests,
    routes: Routes,
    /// The routes that may be holding writes.
    holding: BTreeSet<Prefix>,
    /// When they may next claim more credit.
    claim_at: Option<Duration>,
    parked: usize,
    /// The namespaces whose stocks may have shrunk.
    eased: Vec<NsId>,
    follows: Follows,
    witnesses: Witnesses,
    /// For checking members' pages.
    checks: Budget,
    barred: Barred,
    goodwill: goodwill::Goodwill,
    /// The nodes from which long messages are coming, and when a part last came.
    senders: BTreeMap<PublicKey, Duration>,
    /// The members that have been seen to drop a request since the last poll.
    droppers: BTreeSet<(Prefix, PublicKey)>,
    out: Outbox,
    /// The last place in the order of arrival.
    order: u64,
}

impl Gateway {
    pub fn new(me: PublicKey, limits: Limits, random: ChaCha8Rng) -> Self {
        let (sessions, routes, holding, follows, witnesses, checks, barred) = Default::default();
        Self {
            limits,
            sessions,
            abandoned: Default::default(),
            bequests: Default::default(),
            routes,
            holding,
            claim_at: None,
            parked: 0,
            eased: Vec::new(),
            follows,
            witnesses,
            checks,
            barred,
            goodwill: Default::default(),
            senders: BTreeMap::new(),
            droppers: BTreeSet::new(),
            out: Outbox::new(me, random),
            order: 0,
        }
    }

    pub fn sessions(&self) -> usize {
        self.sessions.len()
    }

    /// The sessions that have a request open.
    pub fn waiting_sessions(&self) -> BTreeSet<Session> {
        self.sessions.iter().map(|open| open.ask.asker.session).collect()
    }

    /// The pace of the last busy committee that was sent a request, and when that was.
    pub fn last_pace(&self) -> Option<(Duration, Duration)> {
        self.out.last_pace
    }

    pub fn counters(&self) -> Counters {
        self.out.counters
    }

    pub fn trace(&self) -> &Trace {
        &self.out.trace
    }

    /// Of the requests that have no answer yet.
    pub fn open_bytes(&self) -> usize {
        self.sessions.bytes
    }

    pub fn stock(&self, ns: NsId, cx: Context<'_>) -> Stock {
        let none = Stock { bytes: 0, ample_bytes: self.limits.first_credit_bytes };
        let route = self.routes.get(cx.directory.owner(ns).committee);
        route.map_or(none, |route| route.credit.stock(ns, &self.limits))
    }

    /// Whether so many of a namespace's writes wait here that another need not be checked yet.
    pub fn is_stocked(&self, ns: NsId, cx: Context<'_>) -> bool {
        (self.parked > 0 || !self.holding.is_empty()) && {
            let Stock { bytes, ample_bytes } = self.stock(ns, cx);
            bytes > 0 && bytes >= ample_bytes
        }
    }

    /// The namespaces whose stocks may have shrunk since the last call. It must be called after each poll.
    pub fn take_eased(&mut self) -> impl Iterator<Item = NsId> {
        self.eased.drain(..)
    }

    /// Whether a session has room for a write, if it and all sessions have so many bytes that wait unchecked.
    pub fn has_room_beside(
        &self,
        session: Session,
        ns: NsId,
        bytes: (usize, usize),
        cx: Context<'_>,
    ) -> bool {
        self.sessions.has_room_beside(session, bytes, &self.limits)
            && !self.would_crowd_out(session, cx.directory.owner(ns).committee, bytes)
    }

    /// Data and queries for a committee that does not answer may take only half of the room, so that it leaves some for the others.
    fn would_crowd_out(&self, session: Session, committee: Prefix, bytes: (usize, usize)) -> bool {
        self.routes.get(committee).is_some_and(|route| route.is_mute())
            && self.sessions.is_half_full(session, bytes, &self.limits)
    }

    /// Opens a session, unless it is open.
    pub fn greet(&mut self, session: Session) {
        self.sessions.greet(session);
    }

    pub fn close(&mut self, session: Session) {
        self.sessions.calls_of(session).into_iter().for_each(|(_, tag)| self.cancel(session, tag));
        self.sessions.close(session);
        self.goodwill.close(session);
    }

    /// Whether to go on with a write, whose signature need not be checked yet.
    pub fn admits(&mut self, write: &Write, now: Duration) -> bool {
        self.barred.admits(write, now)
    }

    /// Whether to leave this write's signature to the leader. If so, that is charged to its connection.
    pub fn spares_check(&mut self, session: Session, write: &Write, cx: Context<'_>) -> bool {
        let route = || self.routes.get(cx.directory.owner(write.body.ns).committee);
        write.payload().is_some()
            && route().is_some_and(|route| route.pace.is_some() && route.leader != Some(self.out.me))
            && self.goodwill.spend(session, cx.now)
    }

    /// Takes on a client's request. It replaces any that is open under the same tag.
    pub fn ask(&mut self, ask: Ask, cx: Context<'_>) {
        let call @ (session, tag) = (ask.asker.session, ask.tag);
        self.cancel(session, tag);
        if !self.sessions.has(session) || self.takes_return(&ask, cx) {
            return;
        }
        let (order, committee) = (self.next_order(), cx.directory.owner(ask.ns()).committee);
        let gives_way = match &ask.what {
            What::Write(write) => write.payload().is_some(),
            What::Query(asked) => asked.query != Query::Follow,
        };
        let is_unwelcome = gives_way && self.would_crowd_out(session, committee, (0, 0));
        let mut open = Open::new(ask, order, committee);
        self.bequests.hand_to(&mut open, cx.now);
        let is_follow = open.follower().is_some();
        if let Some((other, tag)) = open.follower().and_then(|_| self.sessions.displaced_by(session)) {
            self.cancel(other, tag);
            self.out.counters.busy_answers += 1;
            self.out.decline(other, tag, Decline::Busy { retry_ms: BUSY_RETRY_MS });
        }
        if is_unwelcome || self.sessions.admit(open, &self.limits, cx.now).is_none() {
            mark("core.gateway_busy");
            self.out.counters.busy_answers += 1;
            return self.out.decline(session, tag, Decline::Busy { retry_ms: BUSY_RETRY_MS });
        }
        self.routes.add(committee, is_follow, &self.limits, &self.out, cx);
        self.send(call, cx);
    }

    pub fn receive(&mut self, from: PublicKey, message: ToGateway, cx: Context<'_>) {
        if self.catches_forgery(from, &message, cx) {
            return;
        }
        // A page must not reach a follow whose grant an earlier message has voided.
        if matches!(
            message,
            ToGateway::Page { .. }
                | ToGateway::Pulse(_)
                | ToGateway::Relayed { .. }
                | ToGateway::Resent { .. }
        ) {
            self.resend_void(cx);
        }
        if matches!(&message, ToGateway::Answer { reply: Reply::Page { page, .. }, .. } if !page.runs.is_empty())
        {
            self.sending(from, cx);
        }
        if let ToGateway::Answer { committee, session, reply } = &message
            && let Reply::Page { tag, .. } | Reply::Declined { tag, .. } = reply
            && let session @ (SCOUT | FILLER) = self.out.alias(*session)
        {
            self.ends_abandoned((*committee, from), (session, *tag), cx);
        }
        let out = &mut self.out;
        match message {
            ToGateway::Receipts { certificate, outlook, sessions } => {
                let (committee, mut is_wanted) = (certificate.statement.committee, false);
                for (session, verdicts, proof) in sessions {
                    let reply =
                        Reply::Verdicts(Verdicts { verdicts, proof, certificate: certificate.clone() });
                    is_wanted |= self.on_answer((committee, from), self.out.alias(session), reply, cx);
                }
                if is_wanted {
                    self.routes.change(committee, |route| route.observe(from, outlook, &mut self.out, cx));
                }
            }
            ToGateway::Answer { committee, session, reply } => match (out.alias(session), reply) {
                (SCOUT, Reply::Located { tag, .. }) => self.on_probe_answered((committee, from), tag, cx),
                (SCOUT, reply) => self.on_grant((committee, from), reply, cx),
                (FILLER, reply) => self.on_line_answered((committee, from), &reply, cx),
                (session, Reply::Declined { tag, why })
                    if self.ends_abandoned((committee, from), (session, tag), cx) =>
                {
                    if why == Decline::Invalid(Refusal::BadSignature) {
                        self.goodwill.hear_of_forgery(cx.now);
                    }
                }
                (
                    session,
                    Reply::Page { tag, .. } | Reply::Policy { tag, .. } | Reply::Located { tag, .. },
                ) if self.ends_abandoned((committee, from), (session, tag), cx) => {}
                (session, reply) => _ = self.on_answer((committee, from), session, reply, cx),
            },
            ToGateway::Serving { committee, outlook, is_crowded } => {
                self.routes.change(committee, |route| route.serving(from, outlook, is_crowded, out, cx));
            }
            ToGateway::Reask(committee) => {
                self.routes.change(committee, |route| route.forsake(from, out, cx))
            }
            ToGateway::Lagging(committee) => {
                self.routes.change(committee, |route| route.lagging(from, out, cx))
            }
            ToGateway::Page { page, terms, part, outlook } => {
                self.on_page(from, &page, (terms, &part), outlook, cx)
            }
            ToGateway::Ended { ns, after, readers } => self.on_ended(from, ns, after, readers, cx),
            ToGateway::Terms { ns, terms, key, resumes, floor } => {
                self.on_terms(from, ns, terms, (key, resumes, floor), cx)
            }
            ToGateway::Resent { ns, had, end } => self.on_resent(from, ns, had, end, cx),
            ToGateway::Shares { committee, shares } => self.on_shares((committee, from), &shares, cx),
            ToGateway::Pulse(page) => self.on_pulse(from, &page, cx),
            ToGateway::Grown(sizes) => self.witnesses.hear(from, sizes, cx.now),
            ToGateway::Relayed { page, terms, seal } => self.on_relayed(from, &page, terms, seal, cx),
        }
    }

    /// A message of any kind has come from `node`.
    pub fn heard_from(&mut self, node: PublicKey) {
        self.out.linked.insert(node);
    }

    /// The link to `node` has broken.
    pub fn link_broke(&mut self, node: PublicKey, cx: Context<'_>) {
        self.out.linked.remove(&node);
        self.relay_down(node, cx);
        self.routes.change_using(node, |route| route.fail(node, &mut self.out, cx));
    }

    /// `node` can be reached, but messages to or from it have been lost.
    pub fn link_lost_messages(&mut self, node: PublicKey, cx: Context<'_>) {
        self.relay_down(node, cx);
        self.routes.change_using(node, |route| route.lost_messages(node, &mut self.out, cx));
    }

    /// A range or part of a long message has come from `node`, behind which its other ranges may be waiting.
    pub fn sending(&mut self, node: PublicKey, cx: Context<'_>) {
        self.senders.insert(node, cx.now);
    }

    /// A node that is watched has not answered a ping.
    pub fn silent(&mut self, node: PublicKey, cx: Context<'_>) {
        self.relay_down(node, cx);
        if rule("gateway.silent_members_are_left") {
            self.routes.change_using(node, |route| route.silent(node, &mut self.out, cx));
        }
        self.out.linked.remove(&node);
    }

    /// The directory has new charters for these committees.
    pub fn learned(&mut self, committees: &BTreeSet<Prefix>, cx: Context<'_>) {
        for committee in committees {
            self.routes.change(*committee, |route| route.learned(&mut self.out, cx));
        }
        let is_gone = |(committee, node)| {
            let charter = committees.contains(&committee).then(|| cx.directory.latest(&committee)).flatten();
            charter.is_some_and(|charter| charter.everyone().all(|member| member.node != node))
        };
        self.witnesses.dismiss(is_gone, cx.now);
        let has_moved = |open: &Open| cx.directory.owner(open.ask.ns()).committee != open.committee;
        self.resume(self.sessions.select(has_moved), cx);
        self.void_abandoned(has_moved, cx);
    }

    /// Does the work that the inputs and the time call for.
    pub fn poll(&mut self, cx: Context<'_>) {
        self.judge_sources(cx);
        self.leave_droppers(cx);
        self.resend_void(cx);
        self.expire_abandoned(cx);
        let overdue = self.routes.check(self.limits.give_up, &mut self.out, cx);
        self.judge_stalls(overdue.doubtful, cx);
        self.seek_children(overdue.stalled);
        if !overdue.hopeless.is_empty() {
            let is_hopeless =
                |open: &Open| self.is_owed(open, cx.now) && overdue.hopeless.contains(&open.committee);
            for (session, tag) in self.sessions.select(is_hopeless) {
                self.remove((session, tag), true);
                self.out.decline(session, tag, Decline::Unavailable);
            }
            self.void_abandoned(|open| overdue.hopeless.contains(&open.committee), cx);
        }
        self.holding.retain(|committee| {
            let route = self.routes.of(*committee);
            while let Some(call) = route.credit.release(&self.limits, cx.now) {
                let open = self.sessions.get_mut(call).expect("a write leaves its line when it is closed");
                open.way = Way::OnCredit;
                note(&mut self.eased, open.ask.ns());
                route.canaries.sent(open, cx.now);
                let member = open.sent_to.expect("only writes with somewhere to go are held");
                self.out.forward((*committee, member), &open.ask, route.pace.unwrap_or_default(), cx.now);
            }
            route.credit.holds_any()
        });
        while let Some(ns) = self.follows.streams.pop_overdue(cx.now) {
            self.advance(ns, cx);
        }
        self.end_returns();
        self.ask_for_lines(cx);
        self.follows.recent.thin(cx.now);
        self.send_scouts(cx);
        self.follows.poll(&mut self.out, cx.now);
        self.serve_watchers(cx.now);
        self.out.send_bundles(cx.now);
    }

    /// What the node must do, in order.
    pub fn take_outputs(&mut self) -> Vec<Output> {
        std::mem::take(&mut self.out.outputs)
    }

    /// When to poll again, if no input comes first.
    pub fn deadline(&self) -> Option<Duration> {
        let deadlines =
            [self.routes.deadline(), self.out.deadline(), self.follows.deadline(), self.witnesses.deadline()];
        deadlines.into_iter().flatten().min()
    }

    /// Whether silence about this request shows a fault. A range may only be waiting for a slow link.
    fn is_owed(&self, open: &Open, now: Duration) -> bool {
        let is_coming = open.sent_to.is_some_and(|node| self.is_sending(node, now));
        !(open.is_granted || (is_coming && open.brings_entries()))
    }

    fn is_sending(&self, node: PublicKey, now: Duration) -> bool {
        self.senders.get(&node).is_some_and(|at| now < *at + self.limits.give_up / 2)
            && rule("gateway.slow_links_are_no_stalls")
    }

    fn next_order(&mut self) -> u64 {
        self.order += 1;
        self.order
    }

    /// Sends a request that its route has counted, or leaves it until the route has a member.
    fn send(&mut self, call: Call, cx: Context<'_>) {
        if self.takes_fill(call) {
            return;
        }
        let open = self.sessions.get_mut(call).expect("it is open");
        if self.abandoned.has(call) && !open.has_own_tag() {
            return mark("gateway.request_waits_for_its_tag");
        }
        let route = self.routes.of(open.committee);
        let kind = match &open.ask.what {
            What::Query(_) => Kind::Query,
            What::Write(write) if write.after.is_some() => Kind::Ordered,
            What::Write(_) if open.has_pass || open.ask.bytes >= self.limits.large_write_bytes => Kind::Apart,
            What::Write(_) => Kind::Write,
        };
        if open.follower().is_some() {
            self.follows.set(open, false);
        }
        open.sent_to = route.assign(kind, &mut self.out);
        let Some(member) = open.sent_to else {
            if kind != Kind::Query {
                (open.way, self.parked) = (route.credit.park(open), self.parked + 1);
            }
            return;
        };
        if open.start.is_some()
            || (open.follower().is_some() && self.follows.returns.earliest(open.ask.ns()).is_some())
        {
            self.follows.resume(open.ask.ns(), (open.committee, member));
        }
        let instead = open.arrears.as_ref().and_then(|arrears| arrears.query());
        open.way = match open.ask.what {
            What::Write(_) if !open.has_pass => route.credit.enter(open, &self.limits, cx.now),
            What::Query(_) if open.follower().is_some() && instead.is_none() => self.follows.join_crowd(open),
            _ => Way::Direct,
        };
        let (to, pace) = ((open.committee, member), route.pace.unwrap_or_default());
        if !matches!(open.way, Way::Held | Way::Rides) {
            route.canaries.sent(open, cx.now);
        }
        match open.way {
            Way::Direct if open.has_own_tag() => {
                self.follows.sent.insert(open.order, call);
                let mut ask =
                    Ask { asker: Asker::direct(self.out.me, SCOUT), tag: open.order, ..open.ask.clone() };
                if let Some(query) = instead {
                    ask.what =
                        What::Query(Arc::new(Question { ns: ask.ns(), token: open.token().copied(), query }));
                }
                self.out.forward(to, &ask, pace, cx.now);
            }
            Way::Direct | Way::OnCredit | Way::Overdrawn => self.out.forward(to, &open.ask, pace, cx.now),
            Way::Held => {
                self.out.counters.writes_held += 1;
                self.holding.insert(open.committee);
            }
            Way::Rides | Way::Parked | Way::Fills => {}
        }
    }

    /// Takes back what [`Gateway::send`] did.
    fn recall(&mut self, open: &Open) {
        match open.way {
            Way::Direct if open.has_own_tag() => {
                self.follows.sent.remove(&open.order);
                // Its answer will not be known for one.
                self.routes.of(open.committee).canaries.forget(open.call());
            }
            Way::Direct => {}
            Way::Held | Way::Parked | Way::OnCredit | Way::Overdrawn => {
                self.parked -= usize::from(open.way == Way::Parked);
                note(&mut self.eased, open.ask.ns());
                self.routes.of(open.committee).credit.leave(open, &self.limits)
            }
            Way::Fills => self.leave_line(open),
            Way::Rides => self.follows.leave_crowd(open.ask.ns(), open.call()),
        }
        if let Some(member) = open.sent_to {
            self.routes.of(open.committee).release(member, &mut self.out);
        }
    }

    fn remove(&mut self, call: Call, is_abandoned: bool) {
        let Some(open) = self.sessions.remove(call, is_abandoned) else { return };
        self.recall(&open);
        self.routes.of(open.committee).remove(open.is_granted);
        if open.follower().is_some() {
            self.end_follow(&open);
        }
    }

    fn end_follow(&mut self, open: &Open) {
        let (ns, committee) = (open.ask.ns(), open.committee);
        self.drop_return(ns, open.call());
        if self.follows.remove(open, &mut self.out) {
            self.witnesses.end(ns, &mut self.out);
            if let Some(member) = open.sent_to {
                self.out.tell_member(member, ToMember::Unfollow { committee, ns });
            }
        }
    }

    /// Passes an answer on to its client. False if `from` was not asked.
    fn on_answer(
        &mut self,
        from: (Prefix, PublicKey),
        session: Session,
        mut reply: Reply,
        cx: Context<'_>,
    ) -> bool {
        if let Reply::Declined { tag, why: why @ Decline::NotReader } = &mut reply
            && self.overtakes_arrears((session, *tag), cx.now)
        {
            *why = Decline::Busy { retry_ms: BUSY_RETRY_MS };
        }
        if let Reply::Verdicts(batch) = reply {
            let is_wanted = |one: &&Judged| {
                let call = (session, one.tag);
                !self.ends_abandoned(from, call, cx)
                    && self.settle(from, call, Answer::Verdict(one.verdict), cx)
            };
            let is_wanted = batch.verdicts.iter().filter(is_wanted).count() > 0;
            if is_wanted {
                self.out.reply(session, Reply::Verdicts(batch));
            }
            return is_wanted;
        }
        let is_wanted = match &reply {
            Reply::Page { tag, .. } if self.sessions.get((session, *tag)).is_some_and(Open::has_own_tag) => {
                false
            }
            Reply::Page { tag, page } => {
                if !rule("core.follows_have_own_tags") {
                    self.start_stream(from, &reply, cx);
                }
                self.settle(from, (session, *tag), Answer::Page(page.head.item.size), cx)
            }
            // The client is told only what this node has found itself, as it will when the write comes again.
            Reply::Declined { tag, why: Decline::Invalid(Refusal::BadSignature) } => {
                self.goodwill.hear_of_forgery(cx.now);
                let again = Reply::Declined { tag: *tag, why: Decline::Busy { retry_ms: 0 } };
                let was_spared = self.sessions.get((session, *tag)).is_some_and(|open| !open.ask.is_checked);
                return was_spared && self.on_answer(from, session, again, cx);
            }
            Reply::Declined { tag, why } => self.settle(from, (session, *tag), Answer::Declined(*why), cx),
            Reply::Policy { tag, .. } | Reply::Located { tag, .. } => {
                self.settle(from, (session, *tag), Answer::Other, cx)
            }
            _ => false,
        };
        if is_wanted {
            self.out.reply(session, reply);
        }
        is_wanted
    }

    /// Closes a request that a member of a committee has answered, or grants a follow. False if it was not asked.
    fn settle(
        &mut self,
        (committee, from): (Prefix, PublicKey),
        call: Call,
        answer: Answer,
        cx: Context<'_>,
    ) -> bool {
        self.routes.get_mut(committee).into_iter().for_each(|route| route.canaries.forget(call));
        let is_sending = self.is_sending(from, cx.now);
        // Or a client could have another's key barred, by sending its write under the tag of a bad one.
        let is_sure = self.sessions.is_sure_of(call) || !rule("core.reused_tags_bar_no_key");
        let was_asked = |open: &&mut Open| {
            (open.sent_to == Some(from) || !rule("gateway.answers_come_from_the_asked"))
                && open.committee == committee
        };
        if self.sessions.get_mut(call).filter(was_asked).is_none() {
            return false;
        }
        self.routes.answered(committee, from, cx.now);
        if matches!(answer, Answer::Declined(Decline::Busy { retry_ms }) if self.keeps_refused(call, retry_ms, cx.now))
        {
            return false;
        }
        let (open, route) = (self.sessions.get_mut(call).expect("it is open"), self.routes.of(committee));
        // A request can be turned away on the spot, which shows nothing about those before it.
        if !matches!(answer, Answer::Declined(_))
            && open.sent_to == Some(from)
            && route.canaries.are_passed_by(open, is_sending, self.limits.give_up, cx.now)
        {
            self.droppers.insert((committee, from));
        }
        if let Answer::Page(size) = answer
            && open.follower().is_some()
        {
            open.start = Some(open.start.map_or(size, |start| start.min(size)));
            route.waiting -= usize::from(!std::mem::replace(&mut open.is_granted, true));
            let ns = open.ask.ns();
            open.arrears.take_if(|arrears| {
                !arrears.end_gap(self.follows.streams.cursor(ns).unwrap_or(0).max(size), cx.now)
            });
            self.follows.set(open, true);
            self.cut_arrears_short(ns, call.0);
            return true;
        }
        self.bequests.keep(open, cx.now);
        if open.brings_entries() {
            self.out.trace.ended(Stage::GatewayRange, open.ask.came_at, cx.now);
        }
        if let What::Write(write) = &open.ask.what {
            if let Some(sent_at) = open.sent_at {
                self.out.trace.ended(Stage::GatewayHeld, open.ask.came_at, sent_at);
                self.out.trace.ended(Stage::GatewayAsked, sent_at, cx.now);
                if matches!(answer, Answer::Verdict(_)) {
                    route.credit.judged(open, sent_at, cx.now);
                }
            }
            if route.pace.is_some() && matches!(answer, Answer::Verdict(Verdict::Saved(_))) {
                self.goodwill.earn(call.0);
            }
            let write = is_sure.then_some(&write.write);
            let is_new_stranger = match answer {
                Answer::Verdict(verdict) => self.barred.judged(write, verdict, cx.now),
                Answer::Declined(why) => self.barred.declined(write, why, cx.now),
                Answer::Page(_) | Answer::Other => false,
            };
            if is_new_stranger {
                self.sessions.count_stranger(call.0, cx.now);
            }
        }
        self.remove(call, false);
        true
    }

    /// Sends again what failed members held and what had nowhere to go, and moves follows to their routes' members.
    fn resend_void(&mut self, cx: Context<'_>) {
        let void = self.routes.take_void(cx.now, &mut self.out);
        if void.is_empty() {
            return;
        }
        let member = |open: &Open| self.routes.get(open.committee).and_then(|route| route.member);
        let is_lost = |open: &Open| {
            void.get(&open.committee)
                .is_some_and(|failed| open.sent_to.is_none_or(|node| failed.contains(&node)))
        };
        let moves = |open: &Open| {
            open.follower().is_some()
                && void.contains_key(&open.committee)
                && open.sent_to != member(open)
                && rule("gateway.grants_are_renewed_at_a_new_source")
        };
        let moving = self.sessions.iter().filter(|open| moves(open) && !is_lost(open));
        let left: BTreeSet<_> =
            moving.filter_map(|open| Some((open.sent_to?, open.committee, open.ask.ns()))).collect();
        let calls = self.sessions.select(|open| is_lost(open) || moves(open));
        for (node, committee, ns) in left {
            self.out.tell_member(node, ToMember::Unfollow { committee, ns });
        }
        self.resume(calls, cx);
        self.void_abandoned(is_lost, cx);
    }

    /// Sends requests again because their member has changed, which may cut a follow's stream short.
    fn move_on(&mut self, calls: Vec<Call>, cx: Context<'_>) {
        self.begin_gaps(&calls, Seq::MAX);
        self.resend(calls, cx);
    }

    /// All are recalled before any is sent, so that each namespace starts again from its oldest write.
    fn resend(&mut self, mut calls: Vec<Call>, cx: Context<'_>) {
        let mut shared = BTreeMap::new();
        calls.retain(|&(session, tag)| {
            // The other reader's live pages would go on, so the client must know that this grant has lapsed.
            let lapses = self.sessions.get((session, tag)).is_some_and(|open| {
                let ns = open.ask.ns();
                open.is_granted
                    && *shared.entry((ns, session)).or_insert_with(|| self.shares_feed(ns, session))
            });
            if lapses {
                mark("core.shared_follow_lapses");
                self.cancel(session, tag);
                self.out.decline(session, tag, Decline::Busy { retry_ms: 0 });
            }
            !lapses
        });
        for call in &calls {
            let order = self.next_order();
            let open = self.sessions.get_mut(*call).expect("it is open");
            let was = open.clone();
            let owner = cx.directory.owner(open.ask.ns()).committee;
            (open.committee, open.sent_to, open.way, open.is_granted) = (owner, None, Way::Direct, false);
            open.sent_at = None;
            if open.follower().is_some() {
                // A grant that is on its way may be older than the news that ended the reader.
                open.order = order;
                self.follows.recall_scout(open.ask.ns());
            }
            self.out.counters.requests_resent += u64::from(was.sent_to.is_some());
            self.recall(&was);
            self.routes.of(was.committee).canaries.forget(*call);
            self.routes.add(owner, was.follower().is_some(), &self.limits, &self.out, cx);
            self.routes.of(was.committee).remove(was.is_granted);
        }
        calls.into_iter().for_each(|call| self.send(call, cx));
    }

    /// Whether a connection follows a namespace by rights that may end at different times.
    fn shares_feed(&self, ns: NsId, session: Session) -> bool {
        let follows = self.follows.of_session(ns, session).filter_map(|call| self.sessions.get(call));
        let mut rights = follows.map(|open| {
            open.token()
                .map(|token| (token.key, rule("gateway.grants_lapse_by_token").then_some(token.expires)))
        });
        rights.next().is_some_and(|first| rights.any(|other| other != first))
    }

    /// Asks the nodes that were just sought who owns the namespaces that wait. A child must be found even while its
    /// parent is down.
    fn seek_children(&mut self, stalled: BTreeMap<Prefix, BTreeSet<PublicKey>>) {
        if stalled.is_empty() || !rule("core.children_are_sought") {
            return;
        }
        let mut waiting: BTreeMap<Prefix, BTreeSet<NsId>> = BTreeMap::new();
        for open in
            self.sessions.iter().filter(|open| !open.is_granted && stalled.contains_key(&open.committee))
        {
            waiting.entry(open.committee).or_default().insert(open.ask.ns());
        }
        for (committee, waiting) in waiting {
            let namespaces = waiting.into_iter().sample(&mut self.out.random, NAMESPACES_PER_SEEK);
            for node in &stalled[&committee] {
                self.out.tell_member(*node, ToMember::Whose { committee, namespaces: namespaces.clone() });
            }
        }
    }
}

fn note(eased: &mut Vec<NsId>, ns: NsId) {
    if eased.last() != Some(&ns) {
        eased.push(ns);
    }
}
