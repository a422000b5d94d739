//! Keeps a leader from giving the committee to itself, or to its operator.
//!
//! A move begins only once a majority of the present members have signed it, each by its own copy of the roster. The
//! joint entry carries those approvals as its body. A member appends no other change of voters, and never objects to
//! one that has them, since a joint charter cannot be withdrawn. `journal/approving-moves.md` has the reasons.

use crate::host::Host;
use crate::messages::peer::MemberMessage;
use crate::replica::{Replica, charter};
use crate::steering::mandates::Mandate;
use crate::{CommandError, steering};
use keelway_format::{Consent, Member, Move, NodeInfo, Owners, PublicKey, decode, limits};
use keelway_marks::{mark, rule};
use keelway_raft::{Config, Entry, Index};
use keelway_roster::shares;
use std::collections::BTreeMap;
use std::time::Duration;

fn majority_of(members: &[Member]) -> Owners {
    Owners::new(members.len() as u8 / 2 + 1, members.iter().map(|member| member.node).collect())
}

impl Replica {
    fn move_from(
        &self,
        config: &Config<Member>,
        nodes: impl IntoIterator<Item = PublicKey>,
        host: &Host,
    ) -> Move {
        Move::new(host.directory.network(), self.committee, config.generation, nodes)
    }

    /// This member's own word on a move to `nodes`. A refusal may turn into an approval once the nodes that stand in
    /// its way have stayed silent, so each call asks them.
    pub fn judge_move(&self, nodes: &[PublicKey], host: &mut Host) -> Result<(), CommandError> {
        self.judge_move_from(self.raft.config(), nodes, host)
    }

    fn judge_move_from(
        &self,
        config: &Config<Member>,
        nodes: &[PublicKey],
        host: &mut Host,
    ) -> Result<(), CommandError> {
        if !rule("core.moves_are_judged") {
            return Ok(());
        }
        let Err(objection) = self.check_fairness(config, nodes, host) else { return Ok(()) };
        let (asked, mandates) =
            (self.move_from(config, nodes.iter().copied(), host), &host.steering.mandates);
        let proven = mandates.consents_to(&asked).filter(|_| rule("core.proven_consents_are_kept"));
        let shown = Vec::from_iter(proven.into_iter().chain(mandates.offered.get(&self.committee)).cloned());
        for consents in shown {
            let allows = |signers: &Owners| asked.is_allowed_by(signers, &consents);
            if host.view.roster.admissions.stewards().is_some_and(allows)
                || self.mandate(host)?.is_some_and(|mandate| allows(&mandate.owners))
            {
                mark("core.move_has_consent");
                host.steering.mandates.proven.insert(self.committee, (asked, consents));
                return Ok(());
            }
        }
        Err(objection)
    }

    /// That of the namespace whose own committee this is. One that sleeps may have to be woken, for a later call.
    fn mandate(&self, host: &mut Host) -> Result<Option<Mandate>, CommandError> {
        if steering::is_shared(self.committee) {
            return Ok(None);
        }
        if !self.is_checked() || self.applied == 0 {
            return Err(CommandError::Busy);
        }
        let (ns, now) = (*self.committee.ids().start(), host.now.elapsed);
        match host.spaces.want(ns, self.committee, self.clock.tip, now, &mut host.storage) {
            Some(tip) => Ok(tip.log.policy().map(Mandate::of)),
            None => host.steering.mandates.of_sleeper(ns, now).ok_or(CommandError::Busy),
        }
    }

    /// A committee shrinks only to the size that its namespace, or else the network, asks for. No operator may gain
    /// too much.
    fn check_fairness(
        &self,
        config: &Config<Member>,
        nodes: &[PublicKey],
        host: &mut Host,
    ) -> Result<(), CommandError> {
        let (was, size) = (config.voters.len(), nodes.len());
        // Most moves are fair whatever size is asked for, and so wake no namespace.
        let is_plain = size == was || (size > was && gainer(config, nodes, was, host)?.is_none());
        let usual = host.directory.genesis().settings.members;
        let owners_size = if is_plain { None } else { self.mandate(host)?.and_then(|mandate| mandate.size) };
        let asked_size = if is_plain { size } else { owners_size.unwrap_or(usual).into() };
        if size < was.min(asked_size) {
            return Err(CommandError::WrongSize(asked_size));
        }
        if owners_size.map(usize::from) == Some(size) && self.returns_to_chosen(config, nodes, host) {
            return Ok(());
        }
        let gainer = gainer(config, nodes, asked_size, host)?;
        ask_after_others(gainer, host);
        gainer.map_or(Ok(()), |operator| Err(CommandError::NeedsConsent(operator)))
    }

    /// Whether a pinned committee only gives up the seats that growth has added, as its charters show.
    fn returns_to_chosen(&self, config: &Config<Member>, nodes: &[PublicKey], host: &Host) -> bool {
        let earlier =
            (0..config.generation).rev().map_while(|at| host.directory.charter(&self.committee, at));
        let history = std::iter::once(&config.voters)
            .chain(earlier.map(|charter| &charter.members))
            .map(|members| members.iter().map(|member| operator_of(&member.node, host)).collect());
        let next = Vec::from_iter(nodes.iter().map(|node| operator_of(node, host)));
        self.ledger.pinned && shares::undoes_growth(history, &next) && rule("core.growth_can_be_undone")
    }

    pub(super) fn on_proposal(
        &self,
        leader: Member,
        proposal: Move,
        consents: Vec<Consent>,
        host: &mut Host,
    ) {
        let config = self.raft.config();
        if proposal != self.move_from(config, proposal.nodes.iter().copied(), host) || config.is_joint() {
            return;
        }
        if !consents.is_empty() {
            host.steering.mandates.offered.insert(self.committee, consents);
        }
        if self.judge_move(&proposal.nodes, host).is_ok() {
            host.out.post(self.envelope(leader), MemberMessage::Approved(proposal.sign(&host.key)));
        }
    }

    /// Whether every change of voters among a leader's entries may be appended. The leader's commit index is only its
    /// word, and counts for nothing here.
    pub(super) fn may_append(
        &self,
        (prev_index, prev_term): (Index, u64),
        entries: &[Entry<Member>],
        host: &mut Host,
    ) -> bool {
        if entries.iter().all(|entry| entry.config.is_none()) || !rule("core.changes_of_voters_are_checked") {
            return true;
        }
        // Raft keeps the entries that it has, whatever the leader says of them now, and takes none after one that it lacks.
        let has = |index: Index, term: u64| {
            let own = self.raft.base_at(index);
            own.index > index || (own.index, own.term) == (index, term)
        };
        // Raft drops an append with a malformed configuration whole, and that needs no election.
        let is_malformed =
            entries.iter().filter_map(|entry| entry.config.as_ref()).any(|one| !one.is_well_formed());
        if is_malformed || !has(prev_index, prev_term) || self.raft.last_index() == 0 {
            return true;
        }
        let kept =
            entries.iter().zip(prev_index + 1..).take_while(|(entry, index)| has(*index, entry.term)).count();
        let mut before = self.raft.config_at(prev_index + kept as Index);
        entries[kept..].iter().all(|entry| {
            let Some(after) = entry.config.as_deref() else { return true };
            self.may_follow(std::mem::replace(&mut before, after), after, &entry.data, host)
        })
    }

    pub(super) fn may_follow(
        &self,
        before: &Config<Member>,
        after: &Config<Member>,
        body: &[u8],
        host: &mut Host,
    ) -> bool {
        if after.generation == before.generation {
            return after.voters == before.voters && after.outgoing == before.outgoing;
        }
        if before.generation.checked_add(1) != Some(after.generation) {
            return false;
        }
        if before.is_joint() {
            return after.voters == before.voters && !after.is_joint();
        }
        let asked = self.move_from(before, after.voters.iter().map(|member| member.node), host);
        let approvals: Vec<Consent> = decode(body).unwrap_or_default();
        // An entry of 0.4.0 or earlier has no approvals.
        after.outgoing == before.voters
            && (asked.is_allowed_by(&majority_of(&before.voters), &approvals)
                || host.directory.charter(&self.committee, after.generation)
                    == Some(&charter(self.committee, after))
                || self.judge_move_from(before, &asked.nodes, host).is_ok())
    }
}

fn may_sit(host: &Host) -> impl Iterator<Item = &NodeInfo> + Clone {
    let listings = host.view.roster.nodes.values();
    listings.filter(|listing| listing.standing.may_sit()).map(|listing| &listing.info)
}

fn is_usable(node: &PublicKey, host: &Host) -> bool {
    let reports = &host.steering.reports;
    !reports.is_nearly_full(node) && !reports.is_dead(node, &[], Duration::ZERO, host)
}

fn listed<'a>(node: &PublicKey, host: &'a Host) -> Option<&'a NodeInfo> {
    let listing = host.view.roster.nodes.get(node);
    listing.map(|listing| &listing.info).or_else(|| host.nodes.get(node))
}

/// A member that is no longer listed counts for no operator's share.
fn operator_of(node: &PublicKey, host: &Host) -> PublicKey {
    listed(node, host).map_or(*node, |info| info.operator)
}

fn gainer(
    config: &Config<Member>,
    nodes: &[PublicKey],
    asked_size: usize,
    host: &Host,
) -> Result<Option<PublicKey>, CommandError> {
    let present = Vec::from_iter(config.voters.iter().map(|member| operator_of(&member.node, host)));
    let known = |node: &PublicKey| listed(node, host).ok_or(CommandError::UnknownNode(*node));
    let next: Vec<&NodeInfo> = nodes.iter().map(known).collect::<Result<_, _>>()?;
    Ok(shares::gainer(&present, &next, asked_size, may_sit(host).filter(|node| is_usable(&node.key, host))))
}

/// Keeps count of the nodes whose silence could make a move fair, or has.
fn ask_after_others(gainer: Option<PublicKey>, host: &mut Host) {
    let reports = &host.steering.reports;
    let asked: Vec<&NodeInfo> = if let Some(gainer) = gainer {
        mark("core.move_would_favour_an_operator");
        let others = may_sit(host).filter(|node| node.operator != gainer);
        let answers = |node: &&NodeInfo| {
            is_usable(&node.key, host) && reports.latest(&node.key).is_some() && !reports.owes(&node.key)
        };
        let answering = BTreeMap::from_iter(others.clone().filter(answers).map(|node| (node.operator, node)));
        // While there is an operator for each seat, no other node's silence matters.
        match answering.len() >= limits::MEMBERS {
            true => answering.into_values().take(limits::MEMBERS).collect(),
            false => others.collect(),
        }
    } else {
        // A node that is not asked is forgotten, and would then count as usable again.
        may_sit(host).filter(|node| reports.owes(&node.key)).collect()
    };
    let (every, size) = (host.tuning.repair.review_every, host.view.roster.size);
    for node in Vec::from_iter(asked.into_iter().map(|node| node.key)) {
        host.steering.reports.ask(node, every, size, host.now.elapsed, &mut host.out);
    }
}

/// The approvals that a leader has for the move that it aims at.
#[derive(Default)]
pub(crate) struct Approvals {
    proposal: Option<Move>,
    signed: Vec<Consent>,
    ask_at: Duration,
}

impl Approvals {
    /// The body of the joint entry, once a majority has approved the aim. Until then it keeps asking.
    pub fn gather(&mut self, replica: &mut Replica, host: &mut Host) -> Option<bytes::Bytes> {
        let (config, now) = (replica.raft.config(), host.now.elapsed);
        let proposal = replica.move_from(config, replica.aimed_at().iter().map(|member| member.node), host);
        if self.proposal.as_ref() != Some(&proposal) {
            *self = Self { proposal: Some(proposal.clone()), ..Self::default() };
        }
        let majority = config.voters.len() / 2 + 1;
        if self.signed.len() < majority && self.ask_at <= now {
            self.ask_at = now + host.tuning.repair.soon();
            let consents = host.steering.mandates.consents_to(&proposal).cloned().unwrap_or_default();
            let awaited: Vec<Member> =
                config.voters.iter().copied().filter(|voter| !self.has(voter.node)).collect();
            for voter in awaited {
                host.out.post(
                    replica.envelope(voter),
                    MemberMessage::Propose(Box::new(proposal.clone()), consents.clone()),
                );
            }
        }
        if self.signed.len() < majority {
            replica.wake_by(self.ask_at);
            return None;
        }
        Some(keelway_format::encode(&self.signed).into())
    }

    fn has(&self, node: PublicKey) -> bool {
        self.signed.iter().any(|approval| approval.key == node)
    }

    /// Takes the answer of a present voter.
    pub fn hear(&mut self, voter: Member, approval: Consent) {
        let is_new = approval.key == voter.node && !self.has(voter.node);
        if is_new && self.proposal.as_ref().is_some_and(|proposal| proposal.is_signed(&approval)) {
            self.signed.push(approval);
        }
    }
}
