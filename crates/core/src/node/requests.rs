//! A request's way from a client or a gateway, through intake, to the gateway or the leader here.

use super::Node;
use crate::admission::Sender;
use crate::host::Notice;
use crate::intake::{Checked, Unchecked};
use crate::outbox::is_errand;
use crate::{Lane, Output, Session};
use keelway_format::wire::{Reply, Request, VERSION};
use keelway_format::{Decline, NotYet, NsId, Prefix, Refusal, Ticket, Write};
use keelway_gateway::Stock;
use keelway_marks::{mark, rule};
use keelway_peer::{Ask, Asker, may_be_urgent};

const BUSY_RETRY_MS: u32 = 100;
/// For those who are being slowed down.
const SUSPECT_RETRY_MS: u32 = 500;

impl Node {
    pub(super) fn on_request(&mut self, session: Session, request: Request) {
        let host = &mut self.host;
        // A node that can check no request would still answer pings, and so keep its clients.
        if host.link.watchdog.hangs(Lane::Cpu, host.now.elapsed)
            && !session.is_own()
            && rule("core.hung_gateway_dismisses")
        {
            mark("core.client_dismissed");
            return host.out.outputs.push(Output::Dismiss(session));
        }
        self.gateway.greet(session);
        match request {
            Request::Ping => {
                let (network, node, time) =
                    (host.directory.network(), host.out.me, host.clocks.own(host.now));
                host.out.reply(session, Reply::Hello { version: VERSION, network, node, time });
            }
            Request::Founding => host.out.reply(session, Reply::Founding(host.directory.founding().clone())),
            Request::Ticket(ticket) => self.show_ticket(Asker::direct(self.host.out.me, session), *ticket),
            Request::Write { tag, write } if !self.gateway.admits(&write, host.now.elapsed) => {
                host.counters.busy_answers += 1;
                let why = Decline::Busy { retry_ms: SUSPECT_RETRY_MS };
                host.out.reply(session, Reply::Declined { tag, why });
            }
            Request::Write { tag, write } if host.apps.turns_away(&write) => {
                host.out.reply(session, Reply::Declined { tag, why: Decline::NotYet(NotYet::Blocked) });
            }
            request => {
                host.counters.requests += u64::from(!is_errand(session));
                let asker = Asker::direct(host.out.me, session);
                match &request {
                    Request::Write { tag, write } if self.defers(session, write) => self.defer(
                        write.body.ns,
                        *tag,
                        Unchecked::new(asker, None, request, self.host.now.elapsed),
                    ),
                    Request::Cancel { tag } => {
                        self.deferred.cancel(session, *tag, self.host.now.elapsed);
                        self.take_in(asker, None, request)
                    }
                    _ => self.take_in(asker, None, request),
                }
            }
        }
    }

    fn defers(&self, session: Session, write: &Write) -> bool {
        let ns = write.body.ns;
        self.deferred.takes(ns, self.gateway.stock(ns, self.host.context()) == Stock::Plenty)
            && !(may_be_urgent(write) || is_errand(session))
            && rule("core.herds_are_checked_late")
    }

    fn defer(&mut self, ns: NsId, tag: u64, write: Unchecked) {
        mark("core.write_deferred");
        self.deferred.push(ns, tag, write);
        while self.deferred.bytes() > self.host.tuning.intake_bytes && self.take_in_deferred(ns) {}
    }

    /// Returns whether there was one.
    fn take_in_deferred(&mut self, ns: NsId) -> bool {
        self.deferred
            .pop(ns, self.host.now.elapsed)
            .map(|write| self.take_in(write.asker, None, write.request))
            .is_some()
    }

    /// Has a job's worth checked for each namespace whose held writes run low. That waits for the last such job, unless
    /// none is left.
    pub(super) fn restock(&mut self) {
        let was_idle = self.intake.is_idle();
        for ns in self.deferred.namespaces() {
            let stock = self.gateway.stock(ns, self.host.context());
            if stock == Stock::Empty || (stock == Stock::Low && was_idle) {
                // Those that are turned away make no job, whose end would bring the next poll.
                let mut taken = 0;
                while (taken < self.host.tuning.requests_per_job || self.intake.is_idle())
                    && self.take_in_deferred(ns)
                {
                    taken += 1;
                }
            }
        }
    }

    pub(super) fn show_ticket(&mut self, asker: Asker, ticket: Ticket) {
        let (me, now) = (self.host.out.me, self.host.now.elapsed);
        let has_room = !self.quarantine.holds(asker, me, now) || self.quarantine.has_room(asker, me, now);
        if has_room && !self.host.show_ticket(ticket) {
            self.quarantine.accuse(asker, me, now);
        }
    }

    fn take_in_suspect(&mut self, asker: Asker, committee: Option<Prefix>, request: Request) {
        let Self { host, quarantine, .. } = self;
        if quarantine.has_room(asker, host.out.me, host.now.elapsed) {
            host.counters.quarantined_requests += 1;
            quarantine.push(Unchecked::new(asker, committee, request, host.now.elapsed));
        } else {
            self.turn_away(asker, committee, request, SUSPECT_RETRY_MS);
        }
    }

    pub(super) fn take_in(&mut self, asker: Asker, committee: Option<Prefix>, request: Request) {
        if self.quarantine.holds(asker, self.host.out.me, self.host.now.elapsed) {
            return self.take_in_suspect(asker, committee, request);
        }
        let (sender, tuning) = (Sender::of(asker, self.host.out.me), &self.host.tuning);
        if self.intake.has_room_for(sender, &request, tuning) {
            self.intake.push(
                sender,
                Unchecked::new(asker, committee, request, self.host.now.elapsed),
                tuning,
            );
        } else {
            self.turn_away(asker, committee, request, BUSY_RETRY_MS);
        }
    }

    /// A cancellation needs no room.
    fn turn_away(&mut self, asker: Asker, committee: Option<Prefix>, request: Request, retry_ms: u32) {
        match request {
            Request::Write { tag, .. } | Request::Query { tag, .. } => {
                self.host.counters.busy_answers += 1;
                self.decline(asker, committee, tag, Decline::Busy { retry_ms });
            }
            Request::Cancel { tag } => self.on_checked(Checked::Cancel(asker, tag)),
            Request::Founding | Request::Ping | Request::Ticket(_) => {}
        }
    }

    /// Turns away a request that no gateway or leader here has taken on.
    fn decline(&mut self, asker: Asker, committee: Option<Prefix>, tag: u64, why: Decline) {
        match committee {
            Some(committee) => self.host.out.decline(committee, asker, tag, why),
            None => self.host.out.reply(asker.session, Reply::Declined { tag, why }),
        }
    }

    pub(super) fn on_checked(&mut self, checked: Checked) {
        match checked {
            Checked::Cancel(asker, tag) => self.gateway.cancel(asker.session, tag),
            Checked::Ask { ask, committee, validity: Err(why) } => {
                self.host.counters.invalid_requests += 1;
                if why == Refusal::BadSignature {
                    self.quarantine.accuse(ask.asker, self.host.out.me, self.host.now.elapsed);
                }
                self.decline(ask.asker, committee, ask.tag, Decline::Invalid(why));
            }
            Checked::Ask { ask, committee: None, .. } => self.gateway.ask(ask, self.host.context()),
            Checked::Ask { ask, committee: Some(committee), .. } => self.lead(committee, ask),
        }
    }

    /// Gives a request to the leader here, or sends its gateway on.
    pub(super) fn lead(&mut self, committee: Prefix, ask: Ask) {
        let host = &mut self.host;
        match self.committees.touch(&committee).and_then(|replica| replica.lead.as_mut()) {
            Some(_) if !committee.covers(ask.ns()) => {
                host.out.decline(committee, ask.asker, ask.tag, Decline::Unavailable)
            }
            Some(lead) => lead.ask(ask, host),
            // The follower that forwarded it will learn that the term is over, and tell its gateways.
            None if ask.asker.via.is_some() => {}
            None => {
                host.out.notify(ask.asker.gateway, Notice::Chain(host.directory.owner(ask.ns()).committee));
                host.out.notify(ask.asker.gateway, Notice::Reask(committee));
            }
        }
    }
}
