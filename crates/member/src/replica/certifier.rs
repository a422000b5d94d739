//! Signs the batches that this member holds, and makes certificates of the other members' signatures.
//!
//! Signatures go to the leader, and to the followers that the leader names because they have somebody waiting. So a
//! follower far from the leader need not wait for the leader's word that a batch is committed.
//!
//! # Guarantees
//! - A signature leaves only if, at that moment, its batch is flushed, checked and of this member's present term.
//! - A node that has started signs nothing until it has asked its peers for decrees.
//! - A certificate is made only for a statement that this member has worked out itself.
//! - Signer and assembler each hold the signer's standing against their own log, as the restart gate demands.
//!   Otherwise an old copy of a disk could sign for a deposed leader.

use crate::frontend::Awaited;
use crate::heads::Heads;
use crate::host::Host;
use keelway_flow::Stage;
use keelway_format::{Certificate, Claim, Member, NsId, Purpose, Signature, Statement, verify_each};
use keelway_marks::{mark, rule};
use keelway_raft::{Index, Raft, Standing, Term};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

/// A member that cannot sign yet keeps this many batches to sign later.
const MAX_UNSIGNED: usize = 64;
/// How far past the checked batches signatures and manifests are kept.
const MAX_AHEAD: Index = 1024;

struct Vote {
    signer: Member,
    /// None if the leader has put it in a certificate, and so has judged the signer's standing.
    standing: Option<Standing>,
    signature: Signature,
    is_verified: bool,
}

#[derive(Default)]
pub(super) struct Certifier {
    term: Term,
    /// What to sign for each checked batch once it is flushed, perhaps signed already, and when it was checked.
    unsigned: VecDeque<(Statement, Option<Signature>, Duration)>,
    /// The numbers of the followers that want each batch's signatures.
    assemblers: BTreeMap<Index, Vec<u32>>,
    /// For the batches after `settled`.
    votes: BTreeMap<Index, Vec<Vote>>,
    settled: Index,
    /// The last batch that a majority holds, by their own word.
    pub signed: Index,
    /// They outlast a term.
    pub heads: Heads,
}

impl Certifier {
    fn enter(&mut self, term: Term) {
        if self.term != term {
            self.unsigned.retain(|_| !rule("core.signatures_end_with_their_term"));
            let (unsigned, heads) = (std::mem::take(&mut self.unsigned), std::mem::take(&mut self.heads));
            *self = Self { term, unsigned, heads, settled: self.settled, ..Self::default() };
        }
    }

    pub fn checked(&mut self, statement: Statement, raft: &Raft<Member>, now: Duration) {
        self.enter(raft.term());
        if statement.term == self.term
            && self.unsigned.back().is_none_or(|(last, ..)| last.index < statement.index)
        {
            self.unsigned.push_back((statement, None, now));
        }
        if self.unsigned.len() > MAX_UNSIGNED {
            self.unsigned.pop_front();
        }
    }

    pub fn cut(&mut self, from: Index) {
        self.unsigned.retain(|(statement, ..)| statement.index < from);
        self.settled = self.settled.min(from - 1);
    }

    /// The leader has said who wants the signatures of a batch of this term.
    pub fn expect(&mut self, index: Index, assemblers: Vec<u32>, raft: &Raft<Member>) {
        self.enter(raft.term());
        if !assemblers.is_empty() && index <= self.settled + MAX_AHEAD {
            self.assemblers.insert(index, assemblers);
        }
    }

    /// No certificate is wanted for any batch up to `index`.
    pub fn settle(&mut self, index: Index) {
        self.settled = index;
        while self
            .votes
            .first_entry()
            .filter(|first| *first.key() <= index)
            .map(|first| first.remove())
            .is_some()
        {}
        let needed =
            self.unsigned.front().map_or(index + 1, |(statement, ..)| statement.index.min(index + 1));
        while self
            .assemblers
            .first_entry()
            .filter(|first| *first.key() < needed)
            .map(|first| first.remove())
            .is_some()
        {}
    }

    /// Signs the batches that this member has acknowledged. Returns what to send to whom now, under Raft's present term
    /// and standing.
    pub fn sign(&mut self, raft: &Raft<Member>, host: &mut Host) -> Vec<(Member, Index, Signature)> {
        self.enter(raft.term());
        let (me, standing, mut signed) = (raft.me(), raft.standing(), Vec::new());
        let counts = (!raft.gated() && raft.believes(me, standing)) || !rule("core.signers_apply_the_gate");
        let Some(leader) = raft.leader().filter(|_| counts && host.view.may_sign) else {
            return signed;
        };
        while let Some((statement, signature, checked_at)) = self.unsigned.front_mut() {
            let (Statement { index, .. }, config) = (*statement, raft.config_at(statement.index));
            if !config.is_voter(me) {
                self.unsigned.pop_front();
                continue;
            }
            // It is made while the flush is still out, and goes nowhere until that is back.
            let sign = || host.key.sign(Purpose::Batch, &statement.digest(host.directory.network()));
            let signature = *signature.get_or_insert_with(sign);
            if index > raft.acked() && rule("core.signatures_wait_for_the_flush") {
                break;
            }
            host.out.trace.ended(Stage::MemberFlush, *checked_at, host.now.elapsed);
            self.unsigned.pop_front();
            let named = self.assemblers.remove(&index).unwrap_or_default();
            let followers =
                config.all_voters().filter(|voter| *voter != leader && named.contains(&voter.number));
            for to in followers.chain([leader]) {
                if to == me {
                    self.add(
                        index,
                        Vote { signer: me, standing: Some(standing), signature, is_verified: true },
                        raft,
                    );
                } else {
                    signed.push((to, index, signature));
                }
            }
        }
        signed
    }

    pub fn on_signed(
        &mut self,
        signer: Member,
        (term, index): (Term, Index),
        (standing, signature): (Standing, Signature),
        raft: &Raft<Member>,
    ) {
        if term == raft.term() {
            self.add(index, Vote { signer, standing: Some(standing), signature, is_verified: false }, raft);
        }
    }

    /// Takes the leader's own certificate, which a follower needs if it does not hear enough of the other members.
    pub fn on_certified(&mut self, certificate: &Certificate, raft: &Raft<Member>) {
        let Statement { term, index, .. } = certificate.statement;
        for (number, signature) in certificate.signatures.iter().copied().filter(|_| term == raft.term()) {
            if let Some(signer) = raft.config_at(index).all_voters().find(|voter| voter.number == number) {
                self.add(index, Vote { signer, standing: None, signature, is_verified: false }, raft);
            }
        }
    }

    fn add(&mut self, index: Index, vote: Vote, raft: &Raft<Member>) {
        self.enter(raft.term());
        let config = raft.config_at(index);
        if index <= self.settled || index > self.settled + MAX_AHEAD || !config.is_voter(vote.signer) {
            return;
        }
        let votes = self.votes.entry(index).or_default();
        match votes.iter_mut().find(|known| known.signer == vote.signer) {
            Some(known) if vote.standing.is_none() => {
                *known = Vote { is_verified: known.is_verified && known.signature == vote.signature, ..vote };
            }
            Some(_) => {}
            None => votes.push(vote),
        }
        // The leader's own signature comes by the same link as its batch, so it is not waited for.
        let leader = raft.leader().filter(|_| rule("core.lag_counts_the_leader"));
        let holds = |voter| leader == Some(voter) || votes.iter().any(|vote| vote.signer == voter);
        if self.signed < index
            && 2 * (votes.len() + 1) > config.voters.len()
            && config.has_quorum(|voter| (holds(voter), true))
        {
            self.signed = index;
        }
    }

    /// A majority's signatures over a checked batch, from members that count as ungated. On a leader, Raft must have
    /// committed the batch too.
    pub fn assemble(
        &mut self,
        Awaited { statement, signers, batch, .. }: &Awaited,
        raft: &Raft<Member>,
        network: NsId,
    ) -> Option<Arc<Certificate>> {
        // Trap 13: there are no leases, so even a batch that only answers queries waits.
        let needs_majority = batch.write_count() > 0 || rule("core.reads_need_majority");
        let is_ready = !raft.is_leader() || statement.index <= raft.commit();
        let votes = self.votes.get_mut(&statement.index).filter(|_| is_ready || !needs_majority)?;
        // Once the log has dropped a batch, Raft knows only later configurations, whose voters may then sign it.
        votes.retain(|vote| {
            signers.everyone().any(|member| *member == vote.signer) || !rule("core.only_the_charter_signs")
        });
        if 2 * votes.len() <= signers.members.len() && needs_majority {
            return None;
        }
        let counts = |vote: &Vote| {
            vote.standing.is_none_or(|standing| raft.believes(vote.signer, standing))
                || !rule("core.assemblers_apply_the_gate")
        };
        let is_majority = |votes: &[Vote]| {
            signers.is_majority(|member| votes.iter().any(|vote| vote.signer == *member && counts(vote)))
                || !needs_majority
        };
        loop {
            // The earliest majority is enough, and each further signature would cost every client a check.
            let enough = (1..=votes.len()).find(|count| is_majority(&votes[..*count]))?;
            let digest = statement.digest(network);
            let unverified: Vec<usize> =
                (0..enough).filter(|at| !votes[*at].is_verified && counts(&votes[*at])).collect();
            if unverified.is_empty() {
                let counted = votes[..enough].iter().filter(|vote| counts(vote));
                let mut signatures: Vec<_> =
                    counted.map(|vote| (vote.signer.number, vote.signature)).collect();
                signatures.sort_unstable_by_key(|(number, _)| *number);
                return Some(Arc::new(Certificate { statement: *statement, signatures }));
            }
            let claim = |vote: &Vote| Claim {
                key: vote.signer.node,
                purpose: Purpose::Batch,
                digest,
                signature: vote.signature,
            };
            let holds = verify_each(&unverified.iter().map(|at| claim(&votes[*at])).collect::<Vec<_>>());
            for (at, holds) in unverified.into_iter().zip(holds).rev() {
                votes[at].is_verified = holds;
                if !holds {
                    mark("core.bad_batch_signature");
                    votes.remove(at);
                }
            }
        }
    }
}
