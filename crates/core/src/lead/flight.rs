//! A batch from its proposal to its certificate, and the answers that wait for it.

use super::Lead;
use super::audience::Reader;
use super::pages::Live;
use super::ranges::read;
use crate::batch::{Batch, Op};
use crate::host::{Asker, Host, Notice};
use crate::message::Message;
use crate::reads::{Range, Reading};
use crate::replica::Replica;
use keelway_format::wire::{Judged, Query, Reply, Tag, Verdicts};
use keelway_format::{
    Certificate, Certified, Charter, Claim, Decline, Frontier, Hash, Head, ItemTree, Member, NsId, Page,
    PublicKey, Purpose, Signature, Statement, limits,
};
use keelway_marks::{mark, rule};
use keelway_raft::{Index, Term};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

/// Signatures are sent once. If too few come, the requests are asked again and found to be duplicates.
const PATIENCE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Answers {
    pub verdicts: Vec<(Asker, Judged)>,
    pub declines: Vec<(Asker, Tag, Decline)>,
    pub heads: Vec<Stated>,
    pub charters: Vec<(u32, Charter)>,
    /// Of the writes that came from queues of bulk.
    pub bulk_bytes: usize,
}

/// A head that somebody is waiting for.
pub(super) struct Stated {
    pub section: usize,
    pub head: Head,
    pub position: u32,
    /// The tree before the section, and after it.
    pub left: Frontier,
    pub tree: Frontier,
    pub expelled: Vec<(PublicKey, Vec<Reader>)>,
    pub audience: Vec<PublicKey>,
    pub is_public: bool,
    /// Whether the section has entries that some gateways get from relays.
    pub pulses: bool,
    pub queries: Vec<(Asker, Tag, Query)>,
}

pub(super) struct Flight {
    statement: Statement,
    digest: Hash,
    signers: Charter,
    /// Each has been checked.
    signatures: BTreeMap<Member, Signature>,
    batch: Batch,
    tree: ItemTree,
    answers: Answers,
    pub expires_at: Duration,
}

impl Flight {
    pub fn new(
        statement: Statement,
        signers: Charter,
        batch: Batch,
        tree: ItemTree,
        answers: Answers,
        host: &Host,
    ) -> Self {
        let (digest, expires_at) = (statement.digest(host.directory.network()), host.now.elapsed + PATIENCE);
        Self { statement, digest, signers, signatures: BTreeMap::new(), batch, tree, answers, expires_at }
    }

    pub fn bulk_bytes(&self) -> usize {
        self.answers.bulk_bytes
    }

    pub fn gateways(&self) -> impl Iterator<Item = PublicKey> {
        let Answers { verdicts, declines, heads, .. } = &self.answers;
        let queries = heads.iter().flat_map(|stated| &stated.queries).map(|query| query.0);
        let askers = verdicts.iter().map(|one| one.0).chain(declines.iter().map(|one| one.0)).chain(queries);
        let expelled = heads.iter().flat_map(|stated| &stated.expelled).map(|one| one.0);
        let audience = heads.iter().flat_map(|stated| &stated.audience).copied();
        askers.map(|asker| asker.gateway).chain(expelled).chain(audience)
    }

    /// A majority's signatures, from members that Raft counts as ungated, over a committed batch.
    fn certificate(&self, replica: &Replica) -> Option<Certificate> {
        let counts = |member: &Member| self.signatures.contains_key(member) && replica.raft.counts(*member);
        let is_certified = self.statement.index <= replica.raft.commit() && self.signers.is_majority(counts);
        // Trap 13: there are no leases, so even a batch that only answers queries waits.
        (is_certified || (!rule("core.reads_need_majority") && self.answers.verdicts.is_empty())).then(|| {
            let signatures = self.signatures.iter().filter(|(member, _)| counts(member));
            let signatures = signatures.map(|(member, signature)| (member.number, *signature)).collect();
            Certificate { statement: self.statement, signatures }
        })
    }
}

impl Lead {
    pub fn signed(&mut self, from: Member, term: Term, index: Index, signature: Signature, host: &Host) {
        let is_for = |flight: &&mut Flight| (flight.statement.term, flight.statement.index) == (term, index);
        let Some(flight) = self.flights.iter_mut().find(is_for) else { return };
        let claim = Claim { key: from.node, purpose: Purpose::Batch, digest: flight.digest, signature };
        let is_signer = flight.signers.everyone().any(|member| *member == from);
        if is_signer && !flight.signatures.contains_key(&from) && (from.node == host.out.me || claim.holds())
        {
            flight.signatures.insert(from, signature);
        }
    }

    /// Answers for the batches that have their certificates, in order.
    pub(super) fn land(&mut self, replica: &Replica, host: &mut Host) {
        loop {
            let mut flights = self.flights.iter().enumerate();
            let certified = flights.find_map(|(at, flight)| Some((at, flight.certificate(replica)?)));
            let expired =
                self.flights.iter().take_while(|flight| flight.expires_at <= host.now.elapsed).count();
            // Members sign in order, so a batch before a certified one will never be certified.
            for _ in 0..certified.as_ref().map_or(expired, |(at, _)| *at) {
                let flight = self.flights.pop_front().expect("it was counted");
                mark("core.batch_never_certified");
                flight
                    .gateways()
                    .for_each(|gateway| host.out.notify(gateway, Notice::Reask(replica.committee)));
                for stated in flight.answers.heads.iter().filter(|stated| stated.pulses) {
                    for gateway in self.audience.far_of(stated.head.ns) {
                        host.out.notify(gateway, Notice::Reask(replica.committee));
                    }
                }
                for (_, charter) in &flight.answers.charters {
                    self.certifying.remove(&charter.committee);
                }
                // Notices wait for the end of the poll, and the next batch's pages do not.
                for stated in
                    flight.answers.heads.into_iter().filter(|_| rule("core.expelled_before_next_page"))
                {
                    self.end_readers(stated.head.ns, stated.expelled, host);
                }
            }
            let Some((_, certificate)) = certified else { return };
            let flight = self.flights.pop_front().expect("the certified one");
            let took = (host.now.elapsed + PATIENCE).saturating_sub(flight.expires_at);
            self.flight_time = (7 * self.flight_time + took) / 8;
            self.deliver(flight, Arc::new(certificate), replica, host);
        }
    }

    fn deliver(&mut self, flight: Flight, certificate: Arc<Certificate>, replica: &Replica, host: &mut Host) {
        let took = (host.now.elapsed + PATIENCE).saturating_sub(flight.expires_at);
        let gateway = flight.answers.verdicts.last().map(|(asker, _)| asker.gateway);
        self.care.certified(&flight.batch.header.sections, took, gateway, host);
        self.deputies.certified(flight.statement.index, took, host);
        host.hottest.certified(&flight.batch.header.sections, took, host.now.elapsed, &host.spaces);
        let Flight { batch, tree, answers: Answers { mut verdicts, declines, heads, charters, .. }, .. } =
            flight;
        let sections: Vec<_> = if heads.is_empty() { Vec::new() } else { batch.sections().collect() };
        for stated in heads {
            let Stated { head, position, .. } = stated;
            let head = Certified {
                item: head,
                position,
                proof: tree.prove([position]),
                certificate: certificate.clone(),
            };
            self.end_readers(head.item.ns, stated.expelled, host);
            let mut pulses = stated.pulses;
            if !stated.audience.is_empty() {
                let runs = vec![batch.entries(sections[stated.section])];
                let page = Arc::new(Page { left: stated.left, runs, right: Vec::new(), head: head.clone() });
                let live = Live { page, section: stated.section, is_public: stated.is_public };
                pulses |=
                    self.push(live, stated.audience, replica, host) && rule("core.deputies_have_pulses");
            }
            if pulses {
                self.audience.grown(head.clone(), stated.tree.clone(), host);
            }
            for (asker, tag, query) in stated.queries {
                if stated.is_public && query == Query::Follow {
                    self.audience.direct(asker.gateway, head.item.ns, host);
                }
                if query == Query::Follow && rule("core.grants_repeat_secrets") {
                    self.feeds.remind(head.item.ns, asker.gateway, host);
                }
                self.answer((asker, tag, query), head.clone(), &stated.tree, replica, host);
            }
        }

        verdicts.sort_by_key(|(asker, _)| *asker);
        for group in verdicts.chunk_by(|a, b| a.0 == b.0) {
            let verdicts: Vec<Judged> = group.iter().map(|(_, judged)| *judged).collect();
            let proof = tree.prove(verdicts.iter().map(|judged| judged.position));
            host.out.answer(
                group[0].0,
                Reply::Verdicts(Verdicts { verdicts, proof, certificate: certificate.clone() }),
            );
        }
        for (asker, tag, why) in declines {
            host.out.decline(asker, tag, why);
        }

        for (position, item) in charters {
            // A member that is newly born, or replaying after a restart, may lack the chain that this hangs on.
            let mut chain = host.directory.chain_end(&replica.committee, limits::CHAIN_BYTES);
            chain.retain(|_| item.committee == replica.committee || rule("core.records_carry_their_chain"));
            chain.push(Certified {
                item,
                position,
                proof: tree.prove([position]),
                certificate: certificate.clone(),
            });
            self.ops.push(Op::Record(chain));
        }
    }

    fn end_readers(&mut self, ns: NsId, expelled: Vec<(PublicKey, Vec<Reader>)>, host: &mut Host) {
        for (gateway, readers) in expelled {
            host.out.send(gateway, Message::Ended { ns, readers });
            if rule("core.expulsions_void_secrets") {
                self.feeds.revoke(ns, gateway);
            }
        }
    }

    /// The gateways where a batch in flight ends a reader, who should get the pages before that first.
    pub(super) fn losing_readers(&self, ns: NsId) -> Vec<PublicKey> {
        let heads = self.flights.iter().flat_map(|flight| &flight.answers.heads);
        let heads = heads.filter(|stated| stated.head.ns == ns && rule("core.last_pages_go_direct"));
        heads.flat_map(|stated| &stated.expelled).map(|(gateway, _)| *gateway).collect()
    }

    fn answer(
        &mut self,
        (asker, tag, query): (Asker, Tag, Query),
        head: Certified<Head>,
        tree: &Frontier,
        replica: &Replica,
        host: &mut Host,
    ) {
        let item @ Head { size, .. } = head.item;
        match query {
            Query::Read { from, limit: limit @ 1.. } if from.max(1) <= size => {
                let range = Range { head, tree: tree.clone(), from: from.max(1), limit };
                self.serve(asker, tag, range, replica, host);
            }
            Query::Policy { from } => {
                read(asker, tag, &item, Reading::Policy { asker, tag, head, from }, host)
            }
            Query::Read { .. } | Query::Follow => {
                let page = Arc::new(Page { left: tree.clone(), runs: Vec::new(), right: Vec::new(), head });
                host.out.answer(asker, Reply::Page { tag, page });
            }
            Query::Locate | Query::LocateAfter(_) => self.locate((asker, tag, query), &head, replica, host),
        }
    }
}
