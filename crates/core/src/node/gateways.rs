//! Joins this node's gateway to the rest of it, and other nodes' gateways to its replicas.

use super::Node;
use super::requests::show_ticket;
use crate::edge::{Call, with_tickets};
use crate::intake::Unchecked;
use keelway_format::wire::{Query, Request};
use keelway_format::{NsId, Prefix, PublicKey};
use keelway_marks::{mark, rule};
use keelway_member::doubts::Doubt;
use keelway_member::frontend::Forward;
use keelway_member::messages::peer::{Envelope, MemberMessage, Message};
use keelway_member::outbox::Notice;
use keelway_peer::{Ask, Asker, Forwarded, NAMESPACES_PER_SEEK, ToMember};

fn namespace(request: &Forwarded) -> Option<NsId> {
    match &request.request {
        Request::Write { write, .. } => Some(write.body.ns),
        Request::Query { ns, .. } => Some(*ns),
        _ => None,
    }
}

impl Node {
    pub(super) fn carry_out_gateway(&mut self) {
        let now = self.host.now.elapsed;
        let (view, mut cx) = self.host.for_edge();
        for call in self.edge.take_calls(&view, &mut cx) {
            let (liveness, tuning) = (&mut self.host.member.link.liveness, &self.host.member.tuning);
            match call {
                Call::Ask(committee, ask) => self.on_local_ask(committee, ask),
                Call::Member(message) => self.on_gateway_message(self.host.out.me, message),
                Call::Watch(node) => liveness.watch(&mut None, Some(node), now, tuning),
                Call::Unwatch(node) => liveness.watch(&mut Some(node), None, now, tuning),
                Call::Expect(node) => liveness.paged(node, now, tuning),
                Call::Asked(node, committee) => liveness.asked(node, committee, now, tuning),
                Call::Answered(node, committee) => liveness.answered(node, committee, tuning),
            }
        }
    }

    fn on_local_ask(&mut self, committee: Prefix, ask: Ask) {
        let me = self.host.out.me;
        match self.committees.touch(&committee) {
            Some(replica) if replica.raft.is_leader() && ask.is_checked => {
                replica.admit(me, &mut self.host);
                self.lead(committee, [ask]);
            }
            _ => {
                let request = Forwarded { session: ask.asker.session, request: ask.request() };
                let requests = with_tickets(vec![request], &self.host.apps);
                self.on_ask(me, committee, requests);
            }
        }
    }

    pub(super) fn on_gateway_message(&mut self, gateway: PublicKey, message: ToMember) {
        let Self { host, committees, .. } = self;
        match message {
            ToMember::Ask { committee, mut requests } => {
                requests.retain(|one| !one.stands_by());
                host.member.link.tick.request(host.member.now.elapsed);
                self.on_ask(gateway, committee, requests)
            }
            ToMember::Who(committee) => {
                host.out.notify(gateway, Notice::Chain(committee));
                let Some(replica) = committees.touch(&committee) else { return };
                replica.frontend.seek(gateway);
                // The gateway may have noticed a silence that an idle follower has not.
                if let Some(leader) = replica.raft.leader() {
                    host.member.link.liveness.doubt(
                        leader.node,
                        host.member.now.elapsed,
                        &host.member.tuning,
                        &mut host.member.out,
                    );
                    let silence = host.link.liveness.suspected_for(&leader.node, host.now.elapsed);
                    let spared = silence.map(|_| Doubt::Leader(keelway_raft::Vacancy::Silence));
                    if let Some(doubt) = self.doubts.take_leader(committee, leader.node).or(spared) {
                        replica.doubt(doubt, leader.node, host.now.elapsed);
                    }
                }
            }
            ToMember::Whose { committee, namespaces } => {
                for ns in namespaces.into_iter().take(NAMESPACES_PER_SEEK) {
                    let owner = host.directory.owner(ns).committee;
                    if committee.is_above(&owner) {
                        host.out.notify(gateway, Notice::Chain(owner));
                    }
                }
            }
            ToMember::Unfollow { committee, ns } => {
                if let Some(replica) = committees.touch(&committee) {
                    replica.frontend.unfollow(gateway, ns, host);
                }
            }
            ToMember::Unrelay { committee, ns, relay, had } => {
                if let Some(replica) = committees.touch(&committee) {
                    replica.frontend.feed.unrelay(gateway, ns, (relay, had), host.tuning.fan_out);
                }
            }
            ToMember::Probe { committee, requests } => {
                if host.link.strain.slack(host.now.elapsed) < host.tuning.give_up / 2 {
                    self.on_ask(gateway, committee, requests);
                }
            }
            ToMember::Watch { committee, namespaces } => {
                if let Some(replica) = committees.touch(&committee) {
                    replica.frontend.watchers.add(gateway, namespaces);
                }
            }
            ToMember::Resume { committee, cursors } => {
                if let Some(replica) = committees.touch(&committee) {
                    replica.frontend.feed.backlogs.resume(gateway, cursors, host.now.elapsed);
                }
            }
            ToMember::Resend { committee, ns, had, until } => {
                if let Some(replica) = committees.touch(&committee) {
                    replica.resend(gateway, ns, (had, until), host);
                }
            }
            ToMember::Copies { .. } | ToMember::Cover { .. } => {}
            ToMember::Claims { committee, claims } => {
                if let Some(replica) = committees.touch(&committee) {
                    replica.hear_claims(gateway, claims, host);
                }
            }
            ToMember::Unwatch { committee, ns } => {
                if let Some(replica) = committees.touch(&committee) {
                    replica.frontend.watchers.remove(gateway, ns);
                }
            }
        }
    }

    fn on_ask(&mut self, gateway: PublicKey, committee: Prefix, mut requests: Vec<Forwarded>) {
        self.ask_for_birth(gateway, committee);
        let host = &mut self.host;
        let replica = self.committees.touch(&committee);
        let Some(replica) = replica.and_then(|replica| replica.admit(gateway, host).then_some(replica))
        else {
            for ns in requests.iter().filter_map(namespace) {
                host.member.out.notify(gateway, Notice::Chain(host.member.directory.owner(ns).committee));
            }
            return host.out.notify(gateway, Notice::Reask(committee));
        };
        if replica.raft.is_leader() {
            self.take_forwarded(committee, (None, gateway), requests);
        } else {
            let is_fill =
                |one: &mut Forwarded| matches!(one.request, Request::Query { query: Query::Fill { .. }, .. });
            let fills = Vec::from_iter(requests.extract_if(.., is_fill));
            requests.into_iter().for_each(|request| replica.frontend.forward(gateway, request, host));
            self.take_forwarded(committee, (None, gateway), fills);
        }
    }

    pub(super) fn on_forward(
        &mut self,
        envelope: Envelope,
        Forward { term, mark: asked, reading, requests }: Forward,
    ) {
        let Envelope { committee, from, to, .. } = envelope;
        let is_for_this_leader = self.committees.get(&committee).is_some_and(|replica| {
            let raft = &replica.raft;
            raft.me() == to && raft.is_leader() && raft.term() == term && raft.config().is_voter(from)
        });
        if !is_for_this_leader {
            mark("core.forwarded_in_vain");
            if to.node == self.host.out.me {
                self.host
                    .out
                    .post(envelope.back(), MemberMessage::Raft(keelway_raft::Message::Resign { term }));
            }
            return;
        }
        self.ask_for_birth(from.node, committee);
        if let Some(lead) = self.committees.lead_of(&committee) {
            lead.readings.bundle_came(from.node, reading, self.host.now.elapsed);
        }
        if let Some(mark) = asked {
            self.host.out.post(envelope.back(), MemberMessage::Confirmed(mark));
        }
        for (gateway, requests) in requests {
            self.take_forwarded(committee, (Some(from.node), gateway), requests);
        }
    }

    /// A leader numbers nothing until it holds its committee's birth, and may have left the parent without it.
    fn ask_for_birth(&mut self, node: PublicKey, committee: Prefix) {
        if self.host.directory.latest(&committee).is_none() && rule("core.births_are_asked_for") {
            self.host.out.send(node, Message::ToMember(ToMember::Who(committee)));
        }
    }

    fn take_forwarded(
        &mut self,
        committee: Prefix,
        (via, gateway): (Option<PublicKey>, PublicKey),
        requests: Vec<Forwarded>,
    ) {
        if let Some(Forwarded { request: Request::Write { write, .. }, .. }) = requests.first()
            && let Some(lead) = self.committees.touch(&committee).and_then(|replica| replica.lead.as_mut())
        {
            lead.expect(write, &self.host);
        }
        let rest = self.intake.take_whole((via, gateway), committee, requests, &mut self.host.for_edge().1);
        for Forwarded { session, request } in rest {
            let asker = Asker { via, gateway, session };
            match request {
                Request::Write { .. } | Request::Query { .. } => {
                    let unchecked = Unchecked::new(asker, Some(committee), request, self.host.now.elapsed);
                    self.intake.take_in(unchecked, &mut self.host.for_edge().1);
                }
                Request::Ticket(ticket) => show_ticket(&mut self.intake, asker, *ticket, &mut self.host),
                _ => {}
            }
        }
    }
}
