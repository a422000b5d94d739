//! The leader's account of a batch, from its proposal to its certificate.

use super::Lead;
use super::heads::Due;
use crate::frontend::{ANSWERS_PER_MANIFEST, Answer, Awaited, Manifest, Routed, ShortKey, SignaturesDue};
use crate::host::Host;
use crate::messages::batch::Op;
use crate::messages::peer::{Envelope, MemberMessage};
use crate::replica::Replica;
use keelway_format::wire::Tag;
use keelway_format::{Certificate, Certified, Charter, Member, PublicKey, Time, limits};
use keelway_marks::rule;
use keelway_peer::{Asker, Throttle};
use keelway_raft::Index;
use keelway_roster::Site;
use std::sync::Arc;
use std::time::Duration;

/// Who waits for a batch in the making.
#[derive(Default)]
pub(super) struct Answers {
    /// By the follower that will send them, or None for the leader. A follower with only subscribers has an empty list.
    by_member: Vec<(Option<PublicKey>, Vec<Routed<ShortKey>>)>,
    /// The gateway of one of its writes.
    pub gateway: Option<PublicKey>,
    pub charters: Vec<(u32, Charter)>,
    /// Of the writes that came from queues of bulk.
    pub bulk_bytes: usize,
    /// The heads that the members store.
    pub heads: Vec<Due>,
    /// About how many answers the present section will have, so that no list is moved as it grows.
    pub expected: usize,
}

impl Answers {
    pub fn of(&mut self, via: Option<PublicKey>) -> &mut Vec<Routed<ShortKey>> {
        let at = self.by_member.iter().position(|(member, _)| *member == via).unwrap_or_else(|| {
            self.by_member.push((via, Vec::new()));
            self.by_member.len() - 1
        });
        &mut self.by_member[at].1
    }

    fn followers_have_only_writers(&self) -> bool {
        let is_query = |routed: &Routed<ShortKey>| matches!(routed.answer, Answer::Query { .. });
        let mut lists = self.by_member.iter().filter(|(via, _)| via.is_some());
        lists.all(|(_, list)| !list.is_empty() && !list.iter().any(is_query))
    }

    pub fn push(&mut self, Asker { via, gateway, session }: Asker, tag: Tag, answer: Answer) {
        let (expected, list) = (self.expected, self.of(via));
        if list.is_empty() {
            list.reserve(expected);
        }
        list.push(Routed { gateway: ShortKey::of(gateway), session, tag, answer });
    }
}

pub(super) struct Flight {
    index: Index,
    pub proposed_at: Duration,
    due: SignaturesDue,
    /// The followers that have somebody waiting.
    assemblers: Vec<Envelope>,
    gateway: Option<PublicKey>,
    charters: Vec<(u32, Charter)>,
    pub bulk_bytes: usize,
    heads: Vec<Due>,
}

fn shares_site(gateway: ShortKey, member: PublicKey, host: &Host) -> bool {
    let nodes = host.context().nodes;
    let site = nodes.range(gateway.keys()).next().map(|(_, info)| Site(&info.site));
    site == nodes.get(&member).map(|info| Site(&info.site))
}

impl Lead {
    /// Tells the members who waits for the next batch. It must come before the batch itself, so that a follower has
    /// subscribed a reader by the time that it checks a later batch which ends that reader.
    pub(super) fn announce(
        &mut self,
        mut answers: Answers,
        latest: Option<Time>,
        replica: &mut Replica,
        host: &mut Host,
    ) {
        let (term, index, me) = (self.term, replica.raft.last_index() + 1, replica.seat.member);
        let followers: Vec<Member> =
            replica.raft.config().all_voters().filter(|voter| *voter != me).collect();
        let waits = |member: &&Member| answers.by_member.iter().any(|(via, _)| *via == Some(member.node));
        let assemblers: Vec<Envelope> =
            followers.iter().filter(waits).map(|member| replica.envelope(*member)).collect();
        let pace_us = self.pacing.senders_pace_us(self.care.quickest, host);
        // A follower that makes its own certificate saves a hop, and costs a manifest and a signature for each member.
        let is_lone = pace_us.is_none()
            && latest.is_none()
            && (self.flights.is_empty() || host.nodes.len() >= host.tuning.crowd_nodes)
            && self.pacing.are_batches_rare(host.now.elapsed)
            && answers.followers_have_only_writers()
            && rule("core.lone_writes_take_the_leaders_certificate");
        let numbers = Vec::from_iter(assemblers.iter().filter(|_| !is_lone).map(|one| one.to.number));
        let (bounds, now) = (host.tuning.credit(), host.now.elapsed);
        let credit = self.pool.credit(bounds);
        let throttle = Throttle { pace_us, credit_bytes: u32::try_from(credit).unwrap_or(u32::MAX) };
        let flight = self.pacing.service(self.flights.front().map(|one| now - one.proposed_at));
        if let Some(shares) = self.shares.review((self.pool.in_use(bounds).max(credit), credit), flight, now)
        {
            for follower in &followers {
                host.out.post(replica.envelope(*follower), MemberMessage::Shared(shares.clone()));
            }
            replica.frontend.hear_shares(shares, now);
        }
        let challenge =
            replica.frontend.challenge.filter(|_| latest.is_some() && rule("core.challenges_outlast_a_term"));
        let manifest = |answers| Manifest {
            term,
            index,
            assemblers: numbers.clone(),
            throttle,
            latest,
            challenge,
            answers,
        };
        self.send_certificates(host);
        for (via, routed) in &answers.by_member {
            // One gateway stands for all of this member's in the batch.
            let member = via.unwrap_or(me.node);
            let is_local = routed.first().is_some_and(|first| shares_site(first.gateway, member, host));
            let draws = is_local || !rule("core.only_local_writers_draw_the_lead");
            self.distances.count_writes(draws.then_some(member), routed.len());
        }
        for follower in followers {
            let mut rest = std::mem::take(answers.of(Some(follower.node)));
            if rest.is_empty() && numbers.is_empty() && challenge.is_none() {
                continue;
            }
            loop {
                let later = rest.split_off(rest.len().min(ANSWERS_PER_MANIFEST));
                host.out.post(replica.envelope(follower), MemberMessage::Manifest(manifest(rest)));
                rest = later;
                if rest.is_empty() {
                    break;
                }
            }
        }
        replica.expect(manifest(std::mem::take(answers.of(None))), host);
        let Answers { gateway, charters, bulk_bytes, heads, .. } = answers;
        self.flights.push_back(Flight {
            index,
            proposed_at: host.now.elapsed,
            due: SignaturesDue::default(),
            assemblers,
            gateway,
            charters,
            bulk_bytes,
            heads,
        });
    }

    /// The leader has its certificate for this batch, and will have none for an earlier one.
    pub(crate) fn certified(&mut self, certificate: &Arc<Certificate>, awaited: &Awaited, host: &mut Host) {
        let (now, index, committee) = (host.now.elapsed, certificate.statement.index, self.committee);
        self.give_up(|flight| flight.index < index);
        let Some(flight) = self.flights.pop_front_if(|flight| flight.index == index) else { return };
        let (took, sections) = (now - flight.proposed_at, &awaited.batch.header.sections);
        host.out.trace.note(keelway_flow::Stage::LeaderFlight, took);
        self.pacing.landed(flight.proposed_at, host);
        self.care.certified(sections, took, flight.gateway, host);
        host.count_written(sections);
        self.unsent.extend(flight.assemblers.into_iter().map(|envelope| (envelope, certificate.clone())));
        self.heads.add(flight.heads, certificate, now);
        for (position, item) in flight.charters {
            // A member that is newly born, or replaying after a restart, may lack the chain that this hangs on.
            let mut chain = host.directory.chain_end(&committee, limits::CHAIN_BYTES);
            chain.retain(|_| item.committee == committee || rule("core.records_carry_their_chain"));
            let (proof, certificate) = (awaited.tree.prove([position]), certificate.clone());
            chain.push(Certified { item, position, proof, certificate });
            self.ops.push(Op::Record(chain));
        }
    }

    /// Sends the followers the leader's certificates, since they may not have each other's signatures. While batches
    /// follow each other closely these go with the next one, and so take no packets of their own.
    pub(super) fn send_certificates(&mut self, host: &mut Host) {
        for (envelope, certificate) in
            self.unsent.drain(..).filter(|_| rule("core.leaders_send_certificates"))
        {
            host.out.post(envelope, MemberMessage::Certified(certificate));
        }
    }

    /// Gives up the batches that have waited too long, and returns when the next will have.
    pub(super) fn expire_flights(&mut self, commit: Index, now: Duration) -> Option<Duration> {
        self.flights.iter_mut().for_each(|flight| flight.due.start_if(flight.index <= commit, now));
        self.give_up(|flight| flight.due.is_past(now));
        self.flights.front()?.due.0
    }

    fn give_up(&mut self, is_hopeless: impl Fn(&Flight) -> bool) {
        while let Some(flight) = self.flights.pop_front_if(|flight| is_hopeless(flight)) {
            for (_, charter) in &flight.charters {
                self.certifying.remove(&charter.committee);
            }
        }
    }
}
