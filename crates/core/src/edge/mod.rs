//! The side of a node that faces its clients: their requests' intake, and the gateway.
//!
//! It knows no replica, disk or policy. It sees the rest of the node through a [`View`], and what it wants of it is a
//! [`Call`]. Replies, jobs and messages to other nodes go straight to the outbox.

mod deferred;

use crate::intake::{self, Checked, Intake, SUSPECT_RETRY_MS, Side, Unchecked};
use crate::message::Message;
use crate::outbox::is_errand;
use deferred::Deferred;
use keelway_format::wire::{Reply, Request, Tag, VERSION};
use keelway_format::{Decline, NotYet, NsId, Prefix, PublicKey, Ticket, Time, Write};
use keelway_gateway::{Gateway, Output, Stock};
use keelway_marks::{mark, rule};
use keelway_peer::{Ask, Asker, Forwarded, Session, ToMember, may_be_urgent};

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
}

/// What the edge wants of this node's member, or of its links.
pub(crate) enum Call {
    /// A request that is checked already, and need not be checked again if this node leads.
    Ask(Prefix, Ask),
    Member(ToMember),
    Watch(PublicKey),
    Unwatch(PublicKey),
    Expect(PublicKey),
}

pub(crate) struct Edge {
    pub gateway: Gateway,
    pub intake: Intake,
    deferred: Deferred,
}

impl Edge {
    pub fn new(gateway: Gateway) -> Self {
        Self { gateway, intake: Intake::new(Side::Edge), deferred: Deferred::default() }
    }

    /// Answers a client's ping, with this node's own time.
    pub fn hello(session: Session, time: Time, view: &View, cx: &mut intake::Context) {
        let network = view.network.directory.network();
        cx.out.reply(session, Reply::Hello { version: VERSION, network, node: cx.out.me, time });
    }

    /// Takes a client's write, query or cancellation.
    pub fn request(&mut self, session: Session, request: Request, view: &View, cx: &mut intake::Context) {
        let mut deferral = None;
        if let Request::Write { tag, write } = &request {
            if !self.gateway.admits(write, cx.now) {
                cx.counters.busy_answers += 1;
                let why = Decline::Busy { retry_ms: SUSPECT_RETRY_MS };
                return cx.out.reply(session, Reply::Declined { tag: *tag, why });
            }
            if view.creators.is_blocked(write) {
                let why = Decline::NotYet(NotYet::Blocked);
                return cx.out.reply(session, Reply::Declined { tag: *tag, why });
            }
            deferral = self.defers(session, write, view).then_some((write.body.ns, *tag));
        } else if let Request::Cancel { tag } = request {
            self.deferred.cancel(session, tag, cx.now);
        }
        cx.counters.requests += u64::from(!is_errand(session));
        let unchecked = Unchecked::new(Asker::direct(cx.out.me, session), None, request, cx.now);
        match deferral {
            Some((ns, tag)) => self.defer(ns, tag, unchecked, cx),
            None => self.take_in(unchecked, cx),
        }
    }

    fn take_in(&mut self, unchecked: Unchecked, cx: &mut intake::Context) {
        let session = unchecked.asker.session;
        if let Some(tag) = self.intake.take_in(unchecked, cx) {
            self.gateway.cancel(session, tag);
        }
    }

    fn defers(&self, session: Session, write: &Write, view: &View) -> bool {
        let ns = write.body.ns;
        self.deferred.takes(ns, self.gateway.stock(ns, view.network) == Stock::Plenty)
            && !(may_be_urgent(write) || is_errand(session))
            && rule("core.herds_are_checked_late")
    }

    fn defer(&mut self, ns: NsId, tag: Tag, write: Unchecked, cx: &mut intake::Context) {
        mark("core.write_deferred");
        self.deferred.push(ns, tag, write);
        while self.deferred.bytes() > cx.tuning.intake_bytes && self.take_in_deferred(ns, cx) {}
    }

    /// Returns whether there was one.
    fn take_in_deferred(&mut self, ns: NsId, cx: &mut intake::Context) -> bool {
        self.deferred
            .pop(ns, cx.now)
            .map(|write| self.take_in(Unchecked { came_at: cx.now, ..write }, cx))
            .is_some()
    }

    /// Gives the gateway the requests whose checks are back.
    pub fn take_checked(&mut self, view: &View, cx: &mut intake::Context) {
        while let Some(requests) = self.intake.pop(cx) {
            for checked in requests {
                match checked {
                    Checked::Cancel(asker, tag) => self.gateway.cancel(asker.session, tag),
                    Checked::Ask { ask, .. } => self.gateway.ask(ask, view.network),
                }
            }
        }
    }

    /// Hands out checks. Each namespace whose held writes run low gets a job's worth of its deferred ones. That waits
    /// for the last such job, unless none is left.
    pub fn dispatch(&mut self, view: &View, cx: &mut intake::Context) {
        let was_idle = self.intake.queue.is_idle();
        for ns in self.deferred.namespaces() {
            let stock = self.gateway.stock(ns, view.network);
            if stock == Stock::Empty || (stock == Stock::Low && was_idle) {
                // Those that are turned away make no job, whose end would bring the next poll.
                let mut taken = 0;
                while (taken < cx.tuning.requests_per_job || self.intake.queue.is_idle())
                    && self.take_in_deferred(ns, cx)
                {
                    taken += 1;
                }
            }
        }
        self.intake.dispatch(cx.tuning, cx.out);
    }

    /// Sends what the gateway has for clients and other nodes, and returns the rest in its order.
    pub fn take_calls(&mut self, view: &View, cx: &mut intake::Context) -> Vec<Call> {
        let mut calls = Vec::new();
        for output in self.gateway.take_outputs() {
            match output {
                Output::Reply(session, reply) => cx.out.reply(session, reply),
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
