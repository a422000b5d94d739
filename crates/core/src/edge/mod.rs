//! The side of a node that faces its clients: their requests' intake, and the gateway.
//!
//! It knows no replica, disk or policy. It sees the rest of the node through a [`View`], and what it wants of it is a
//! [`Call`]. Replies and messages to other nodes go straight to the outbox.

mod deferred;
mod hubs;
mod load;
mod steering;
mod visitors;
mod waves;

use crate::intake::{self, Checked, Intake, SUSPECT_RETRY_MS, Side, Unchecked};
use deferred::{Deferred, Waiting};
use keelway_format::limits::HELD_COMMITTEES;
use keelway_format::wire::{Reply, Request, VERSION};
use keelway_format::{Action, Decline, NotYet, NsId, Prefix, PublicKey, Ticket, Time, Write};
use keelway_gateway::{Gateway, Output, Stock};
use keelway_marks::{mark, rule};
use keelway_member::Tuning;
use keelway_member::link::beat::LIVELY_FOR;
use keelway_member::messages::peer::Message;
use keelway_member::outbox::is_errand;
use keelway_member::versions;
use keelway_peer::{Ask, Asker, Forwarded, Session, ToMember, may_be_urgent, request_bytes};
use keelway_roster::version::{V0_7, Version};
use std::time::Duration;
use steering::Steering;
use waves::Waves;

const FULL_RETRY_MS: u32 = 100;
/// A write that has not reached the gateway this long after it left the backlog is taken to have been turned away.
const CHECK_WITHIN: Duration = Duration::from_millis(100);

/// What the node knows of the apps that create namespaces.
pub(crate) trait Creators {
    /// Whether this is a creation by an app that the operator has blocked.
    fn is_blocked(&self, write: &Write) -> bool;
    /// If this is a creation, the tickets that must go before it.
    fn tickets_for(&self, write: &Write) -> Vec<Ticket>;
}

/// All that the edge may read of the node.
pub(crate) struct View<'a> {
    pub network: keelway_gateway::Context<'a>,
    pub creators: &'a dyn Creators,
    pub version: Version,
}

/// What the edge wants of this node's member, or of its links.
pub(crate) enum Call {
    /// If it is checked already and this node leads, it need not be checked again.
    Ask(Prefix, Ask),
    Member(ToMember),
    Watch(PublicKey),
    Unwatch(PublicKey),
    Expect(PublicKey),
    Asked(PublicKey, Prefix),
    Answered(PublicKey, Prefix),
}

pub(crate) struct Edge {
    pub gateway: Gateway,
    pub intake: Intake,
    deferred: Deferred,
    waves: Waves,
    steering: Steering,
    /// The backlogs that have been drawn on since `recounted_at`.
    drawn: Vec<NsId>,
    recounted_at: Duration,
    /// When a reader last got a live page.
    paged_at: Option<Duration>,
}

impl Edge {
    pub fn new(gateway: Gateway) -> Self {
        let (deferred, waves, steering, drawn, recounted_at, paged_at) = Default::default();
        Self {
            gateway,
            intake: Intake::new(Side::Edge),
            deferred,
            waves,
            steering,
            drawn,
            recounted_at,
            paged_at,
        }
    }

    /// Answers a client's ping, with this node's own time.
    pub fn hello(session: Session, time: Time, view: &View, cx: &mut intake::Context) {
        let network = view.network.directory.network();
        cx.out.reply(session, Reply::Hello { version: VERSION, network, node: cx.out.me, time });
    }

    /// Takes a client's write, query or cancellation.
    pub fn request(&mut self, session: Session, request: Request, view: &View, cx: &mut intake::Context) {
        if let Request::Write { tag, write } = &request {
            if !self.gateway.admits(write, cx.now) {
                cx.counters.busy_answers += 1;
                let why = Decline::Busy { retry_ms: SUSPECT_RETRY_MS };
                return cx.out.reply(session, Reply::Declined { tag: *tag, why });
            }
            if versions::is_too_new(write, view.version) {
                let why = Decline::NotYet(NotYet::NetworkOutdated);
                return cx.out.reply(session, Reply::Declined { tag: *tag, why });
            }
            if view.creators.is_blocked(write) {
                let why = Decline::NotYet(NotYet::Blocked);
                return cx.out.reply(session, Reply::Declined { tag: *tag, why });
            }
            let hint = self.steering.writes((session, write.body.ns), cx.out.me, (view.network, cx.tuning));
            hint.into_iter().for_each(|hint| cx.out.reply(session, Reply::Steer(hint)));
        } else if request == Request::ROAMS {
            if view.network.nodes.len() > cx.tuning.most_gateways {
                self.steering.roams(session);
            }
            return;
        } else if request == Request::VISITS {
            return cx.out.reply(session, Reply::Steer(self.steering.visits(session, cx.tuning, cx.now)));
        } else if let Request::Cancel { tag } = request {
            self.deferred.cancel(session, tag, cx.now);
        }
        cx.counters.requests += u64::from(!is_errand(session));
        let bytes = request_bytes(&request);
        match request {
            Request::Write { tag, write } if self.defers(session, &write, view, cx.tuning) => {
                if self.gateway.has_room_beside(
                    session,
                    write.body.ns,
                    self.deferred.bytes(session),
                    view.network,
                ) {
                    mark("core.write_deferred");
                    self.deferred.push((session, tag), write, bytes, cx.now);
                } else {
                    cx.counters.busy_answers += 1;
                    let why = Decline::Busy { retry_ms: FULL_RETRY_MS };
                    cx.out.reply(session, Reply::Declined { tag, why });
                }
            }
            request => {
                let unchecked = Unchecked::new(Asker::direct(cx.out.me, session), None, request, cx.now);
                if let Some(tag) = self.intake.take_in(unchecked, cx) {
                    self.gateway.cancel(session, tag);
                }
            }
        }
    }

    pub fn close(&mut self, session: Session) {
        self.deferred.close(session);
        self.waves.close(session);
        self.steering.close(session);
        self.gateway.close(session);
    }

    /// The clients that other gateways have steered here.
    pub fn visitors(&self) -> usize {
        self.steering.visitors()
    }

    /// Whether it has lately fed a reader, or sent to a busy committee.
    pub fn is_lively(&self, now: Duration) -> bool {
        self.paged_at.max(self.gateway.last_pace().map(|(_, at)| at)).is_some_and(|at| now < at + LIVELY_FOR)
    }

    pub fn deadline(&self) -> Option<Duration> {
        [self.gateway.deadline(), self.waves.deadline()].into_iter().flatten().min()
    }

    /// Tells a client which committees' writes wait here through no fault of this node.
    pub fn tell_what_is_held(&mut self, session: Session) {
        let committees = self.waves.awaited_by(session).take(HELD_COMMITTEES).collect();
        self.gateway.tell_what_is_held(session, committees);
    }

    fn defers(&mut self, session: Session, write: &Write, view: &View, tuning: &Tuning) -> bool {
        if may_be_urgent(write) || is_errand(session) {
            return false;
        }
        let (ns, cx) = (write.body.ns, view.network);
        let (is_behind, is_busy) = (self.deferred.has(ns), |committee| self.gateway.is_busy(committee));
        let is_in_wave = matches!(write.body.action, Action::Data { .. })
            && cx.nodes.len() > tuning.wave_nodes
            && self.waves.holds((session, ns), is_behind, is_busy, tuning.wakings_at_once, cx)
            && rule("core.waves_wait_for_slots");
        is_in_wave || is_behind || self.gateway.is_stocked(ns, cx)
    }

    /// Gives the gateway the requests whose checks are back.
    pub fn take_checked(&mut self, view: &View, cx: &mut intake::Context) {
        while let Some(requests) = self.intake.pop(cx) {
            for checked in requests {
                match checked {
                    Checked::Cancel(asker, tag) => self.gateway.cancel(asker.session, tag),
                    Checked::Ask { ask, .. } => {
                        if let Some(checking_bytes) = self.deferred.checking_bytes(ask.ns()) {
                            *checking_bytes = checking_bytes.saturating_sub(ask.bytes);
                        }
                        self.gateway.ask(ask, view.network);
                    }
                }
            }
        }
    }

    /// Hands out checks, among them those of the backlogs whose stocks run low.
    pub fn dispatch(&mut self, view: &View, cx: &mut intake::Context) -> Vec<intake::Work> {
        let due = self.gateway.take_eased().chain(self.waves.take_due(cx.now));
        let mut due = Vec::from_iter(due.filter(|ns| self.deferred.has(*ns)));
        // A write that is turned away never eases a stock.
        if self.intake.queue.is_idle() || self.recounted_at + CHECK_WITHIN <= cx.now {
            self.drawn.iter().for_each(|ns| _ = self.deferred.checking_bytes(*ns).map(std::mem::take));
            due.append(&mut self.drawn);
            self.recounted_at = cx.now;
        }
        due.into_iter().for_each(|ns| self.restock(ns, view, cx));
        self.intake
            .dispatch(cx.tuning, |session, write| self.gateway.spares_check(session, write, view.network))
    }

    fn restock(&mut self, ns: NsId, view: &View, cx: &mut intake::Context) {
        let Stock { bytes, ample_bytes } = self.gateway.stock(ns, view.network);
        let coming = |deferred: &mut Deferred| deferred.checking_bytes(ns).map(|checking| bytes + *checking);
        if coming(&mut self.deferred).is_none_or(|coming| coming > ample_bytes * 3 / 4) {
            return;
        }
        self.drawn.extend((self.drawn.last() != Some(&ns)).then_some(ns));
        // Those that are turned away at once make no job, whose end would bring the next poll.
        while coming(&mut self.deferred)
            .is_some_and(|coming| coming < ample_bytes || self.intake.queue.is_idle())
        {
            self.deferred.serve(ns, cx.now, |session, Waiting { tag, write, came_at, .. }| {
                let asker = Asker::direct(cx.out.me, session);
                self.intake.take_in(Unchecked::new(asker, None, Request::Write { tag, write }, came_at), cx);
            });
        }
    }

    /// Sends what the gateway has for clients and other nodes, and returns the rest in its order.
    pub fn take_calls(&mut self, view: &View, cx: &mut intake::Context) -> Vec<Call> {
        let mut calls = Vec::new();
        if view.version >= V0_7 {
            self.gateway.claim(|ns| self.deferred.bytes_of(ns), view.network);
        }
        for (visitor, why) in self.steering.count(cx.out.me, view.network, cx.tuning) {
            cx.out.reply(visitor, Reply::Steer(why));
        }
        for output in self.gateway.take_outputs() {
            match output {
                Output::Reply(session, reply) => {
                    if matches!(reply, Reply::Live(_)) {
                        self.paged_at = Some(cx.now);
                    }
                    let hint = self.steering.replies(
                        (session, &reply),
                        (cx.out.me, &self.gateway),
                        (view.network, cx.tuning),
                    );
                    cx.out.reply(session, reply);
                    hint.into_iter().for_each(|hint| cx.out.reply(session, Reply::Steer(hint)));
                }
                Output::Member(node, ToMember::Ask { committee, requests }) => {
                    let requests = with_tickets(requests, view.creators);
                    cx.out.send(node, Message::ToMember(ToMember::Ask { committee, requests }));
                }
                // A local request is taken at once, so an end of a follow must be too, or it could end a later one.
                Output::Member(node, message)
                    if node == cx.out.me && rule("core.own_gateway_is_heard_in_order") =>
                {
                    calls.push(Call::Member(message))
                }
                Output::Member(node, message) => cx.out.send(node, Message::ToMember(message)),
                Output::Gateway(node, message) => cx.out.send(node, Message::Gateway(message)),
                Output::Local(committee, ask) => calls.push(Call::Ask(committee, ask)),
                Output::Watch(node) => calls.push(Call::Watch(node)),
                Output::Unwatch(node) => calls.push(Call::Unwatch(node)),
                Output::Expect(node) => calls.push(Call::Expect(node)),
                Output::Asked(node, committee) => calls.push(Call::Asked(node, committee)),
                Output::Answered(node, committee) => calls.push(Call::Answered(node, committee)),
            }
        }
        calls
    }
}

/// Puts each creation's tickets before it.
pub(crate) fn with_tickets(requests: Vec<Forwarded>, creators: &dyn Creators) -> Vec<Forwarded> {
    let tickets_for = |one: &Forwarded| match &one.request {
        Request::Write { write, .. } => creators.tickets_for(write),
        _ => Vec::new(),
    };
    let mut all = Vec::with_capacity(requests.len());
    for one in requests {
        let shown = tickets_for(&one).into_iter().map(|ticket| Request::Ticket(Box::new(ticket)));
        all.extend(shown.map(|request| Forwarded { session: one.session, request }));
        all.push(one);
    }
    all
}
