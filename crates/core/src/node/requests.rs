//! A request's way to the edge from a client, and to the leader here from a gateway.

use super::Node;
use crate::edge::Edge;
use crate::host::Host;
use crate::intake::{Checked, Intake};
use crate::restore::decrees::Desk;
use crate::{Lane, Session};
use keelway_format::wire::{Query, Reply, Request};
use keelway_format::{Decline, NsId, Prefix, PublicKey, Ticket};
use keelway_marks::{mark, rule};
use keelway_member::Output;
use keelway_member::outbox::Notice;
use keelway_peer::{Ask, Asker};

pub(super) fn show_ticket(intake: &mut Intake, asker: Asker, ticket: Ticket, host: &mut Host) {
    let (me, now) = (host.out.me, host.now.elapsed);
    if intake.has_room_for_ticket(asker, me, now) && !host.show_ticket(ticket) {
        intake.quarantine.accuse(asker, me, now);
    }
}

pub(super) fn hear_of_tickets(intake: &mut Intake, from: PublicKey, tickets: Vec<Ticket>, host: &mut Host) {
    let (asker, me, now) = (Asker::direct(from, Session(0)), host.out.me, host.now.elapsed);
    for ticket in tickets.into_iter().take(keelway_member::admission::TICKETS_PER_MESSAGE) {
        if intake.has_room_for_ticket(asker, me, now) && !host.hear_of_ticket(ticket) {
            intake.quarantine.accuse(asker, me, now);
        }
    }
}

/// A client looks up the roster unasked as it connects, and must be able to stay for all that.
fn needs_committee(request: &Request, roster: NsId) -> bool {
    match request {
        Request::Query { ns, query, .. } if *ns == roster && query.locates() => false,
        Request::Query { query, .. } => !matches!(query, Query::Decree { .. }),
        request => matches!(request, Request::Write { .. }),
    }
}

impl Node {
    pub(super) fn on_request(&mut self, session: Session, request: Request) {
        let Self { host, edge, .. } = self;
        // A node that can check no request, or pass none on, would still answer pings, and so keep its clients.
        let hangs =
            host.link.watchdog.hangs(Lane::Cpu, host.now.elapsed) && rule("core.hung_gateway_dismisses");
        let is_shut_out = needs_committee(&request, host.directory.network())
            && host.is_shut_out()
            && rule("core.retired_gateway_dismisses");
        if (hangs || is_shut_out) && !session.is_own() {
            mark("core.client_dismissed");
            return host.out.outputs.push(Output::Dismiss(session));
        }
        host.member.link.tick.request(host.member.now.elapsed);
        edge.gateway.greet(session);
        match request {
            Request::Ping => {
                let time = host.clocks.own(host.now);
                let (view, mut cx) = host.for_edge();
                Edge::hello(session, time, &view, &mut cx);
            }
            Request::Founding => {
                host.member.out.reply(session, Reply::Founding(host.member.directory.founding().clone()))
            }
            Request::Recover { tag, call } => {
                self.desk.call((session, tag), *call, &mut self.committees, host)
            }
            Request::Query { tag, ns, query: Query::PRESENT_DECREE, .. } => {
                Desk::show_decree((session, tag), host.era_of(ns), host)
            }
            Request::Query { tag, query: Query::Decree { era }, .. } => {
                Desk::show_decree((session, tag), era, host)
            }
            request if request == Request::STEWARDS => Desk::show_stewards(session, host),
            request if request == Request::HELD => edge.tell_what_is_held(session),
            Request::Newest { tag, after } => edge.gateway.ask_for_newest(session, tag, after),
            Request::Write { tag, write } if host.awaits_roster(&write) => {
                host.out.reply(session, Reply::Declined { tag, why: keelway_member::unread::BUSY })
            }
            Request::Ticket(ticket) => {
                show_ticket(&mut edge.intake, Asker::direct(host.out.me, session), *ticket, host)
            }
            request => {
                let (view, mut cx) = host.for_edge();
                edge.request(session, request, &view, &mut cx);
            }
        }
    }

    /// Sends on the clients that wait or follow here, as soon as the node learns that it can serve none.
    pub(super) fn dismiss_if_shut_out(&mut self) {
        let is_shut_out = self.host.is_shut_out() && rule("core.retired_gateway_dismisses");
        if !std::mem::replace(&mut self.was_shut_out, is_shut_out)
            && is_shut_out
            && rule("core.waiting_clients_are_dismissed")
        {
            let waiting =
                self.edge.gateway.waiting_sessions().into_iter().filter(|session| !session.is_own());
            self.host.out.outputs.extend(waiting.map(Output::Dismiss));
        }
    }

    /// Hands on the requests whose checks are back.
    pub(super) fn take_checked(&mut self) {
        let (view, mut cx) = self.host.for_edge();
        self.edge.take_checked(&view, &mut cx);
        while let Some(requests) = self.intake.pop(&mut self.host.for_edge().1) {
            let mut asks = requests
                .into_iter()
                .filter_map(|checked| match checked {
                    Checked::Ask { ask, committee, .. } => Some((committee?, ask)),
                    Checked::Cancel(..) => None,
                })
                .peekable();
            while let Some(&(committee, _)) = asks.peek() {
                self.lead(
                    committee,
                    std::iter::from_fn(|| Some(asks.next_if(|(to, _)| *to == committee)?.1)),
                );
            }
        }
    }

    /// Gives requests to the leader here, or sends their gateways on.
    pub(super) fn lead(&mut self, committee: Prefix, asks: impl IntoIterator<Item = Ask>) {
        let (host, mut replica) = (&mut self.host, self.committees.touch(&committee));
        for ask in asks {
            if replica.as_mut().is_some_and(|replica| replica.takes_fill(&ask, host)) {
                continue;
            }
            match replica.as_mut().and_then(|replica| replica.lead.as_mut()) {
                Some(_) if !committee.covers(ask.ns()) => {
                    host.out.decline(committee, ask.asker, ask.tag, Decline::Unavailable)
                }
                Some(lead) => lead.ask(ask, self.intake.queue.queued_share, host),
                // The follower that forwarded it will learn that the term is over, and tell its gateways.
                None if ask.asker.via.is_some() => {}
                None => {
                    host.member.out.notify(
                        ask.asker.gateway,
                        Notice::Chain(host.member.directory.owner(ask.ns()).committee),
                    );
                    host.out.notify(ask.asker.gateway, Notice::Reask(committee));
                }
            }
        }
    }
}
