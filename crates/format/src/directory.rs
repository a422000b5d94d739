//! Who may sign for which IDs, proved from the network ID alone.
//!
//! The founding policy names the first committees. Every later charter comes in a handover,
//! certified by the committee before it. A directory holds the part of that history that its
//! holder has met. It is evidence, never an authority: an old or partial one costs a redirect.

use crate::certificate::{Certificate, Certified, Item, ProofError};
use crate::ids::NsId;
use crate::limits;
use crate::network::{Charter, Genesis, Member};
use crate::policy::{FirstPolicy, Network};
use crate::prefix::{Prefix, PrefixMap};
use crate::signature::{Claim, Purpose, verify_each};
use borsh::{BorshDeserialize, BorshSerialize};
use std::sync::Arc;

pub type Handover = Certified<Charter>;

/// A part of a long chain is this fraction of the longest chain that goes whole.
const PARTS: usize = 16;

/// The latest charter that a holder knows on the way to some committee. It implies all before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Reach {
    pub committee: Prefix,
    pub generation: u64,
}

#[derive(Clone, Debug)]
enum Link {
    Founded(Charter),
    Handed(Box<Handover>),
}

impl Link {
    fn charter(&self) -> &Charter {
        match self {
            Self::Founded(charter) => charter,
            Self::Handed(handover) => &handover.item,
        }
    }
}

#[derive(Clone, Debug)]
pub struct Directory {
    network: NsId,
    founding: Arc<FirstPolicy>,
    /// Each committee's generations from 0, without a gap.
    committees: PrefixMap<Vec<Link>>,
}

impl Directory {
    /// The caller compares [`Directory::network`] with the ID that it trusts.
    pub fn new(founding: Arc<FirstPolicy>) -> Result<Self, ProofError> {
        let Network::Founding(genesis) = &founding.network else { return Err(ProofError::BadGenesis) };
        let mut committees = PrefixMap::default();
        for (committee, seats) in &genesis.committees {
            let member = |(number, seat): (u32, &u32)| {
                genesis.nodes.get(*seat as usize).map(|node| Member {
                    number,
                    node: node.key,
                    disk: node.disk,
                })
            };
            let members =
                (0..).zip(seats).map(member).collect::<Option<_>>().ok_or(ProofError::BadGenesis)?;
            let charter = Charter { committee: *committee, generation: 0, members, outgoing: Vec::new() };
            if !is_well_formed(&charter)
                || committees.insert(*committee, vec![Link::Founded(charter)]).is_some()
            {
                return Err(ProofError::BadGenesis);
            }
        }
        if !tiles_all_ids(committees.keys()) {
            return Err(ProofError::BadGenesis);
        }
        Ok(Self { network: founding.id(), founding, committees })
    }

    pub fn network(&self) -> NsId {
        self.network
    }

    pub fn founding(&self) -> &Arc<FirstPolicy> {
        &self.founding
    }

    pub fn genesis(&self) -> &Genesis {
        let Network::Founding(genesis) = &self.founding.network else { unreachable!("checked in new") };
        genesis
    }

    pub fn charter(&self, committee: &Prefix, generation: u64) -> Option<&Charter> {
        self.committees.get(committee)?.get(usize::try_from(generation).ok()?).map(Link::charter)
    }

    pub fn latest(&self, committee: &Prefix) -> Option<&Charter> {
        self.committees.get(committee)?.last().map(Link::charter)
    }

    /// The latest charter of every known committee.
    pub fn charters(&self) -> impl Iterator<Item = &Charter> {
        self.committees.values().filter_map(|links| links.last()).map(Link::charter)
    }

    /// The latest known charter of the committee that owns `ns`.
    pub fn owner(&self, ns: NsId) -> &Charter {
        let (_, links) = self.committees.longest(ns).expect("the first committees cover every ID");
        links.last().expect("a committee has a charter").charter()
    }

    /// The handover that brought in one charter. The founding charters have none.
    pub fn handover(&self, committee: &Prefix, generation: u64) -> Option<&Handover> {
        match self.committees.get(committee)?.get(usize::try_from(generation).ok()?)? {
            Link::Handed(handover) => Some(handover),
            Link::Founded(_) => None,
        }
    }

    /// The handovers that lead from the founding to `committee`'s latest charter, oldest first.
    pub fn chain(&self, committee: &Prefix) -> Vec<Handover> {
        self.links(committee).into_iter().cloned().collect()
    }

    /// The whole chain if it is within `max_bytes`, or else its newest part. Whoever cannot join that to
    /// what it knows asks for [`Directory::chain_after`].
    pub fn chain_end(&self, committee: &Prefix, max_bytes: usize) -> Vec<Handover> {
        let newest = || self.links_back(committee);
        let is_short = newest().nth(fitting(newest(), max_bytes)).is_none();
        let count = if is_short { usize::MAX } else { fitting(newest(), max_bytes / PARTS) };
        let mut end: Vec<Handover> = newest().take(count).cloned().collect();
        end.reverse();
        end
    }

    /// The next part of the chain for a holder that has come so far. It ends with the latest handover,
    /// and is that alone, once the holder lacks nothing.
    pub fn chain_after(&self, committee: &Prefix, known: Reach, max_bytes: usize) -> Vec<Handover> {
        let is_known = |new: &Charter| {
            new.committee.is_above(&known.committee)
                || (new.committee == known.committee && new.generation <= known.generation)
        };
        let links = self.links(committee);
        let held = links.iter().take_while(|handover| is_known(&handover.item)).count();
        let rest = links[held.min(links.len().saturating_sub(1))..].iter().copied();
        rest.clone().take(fitting(rest, max_bytes / PARTS)).cloned().collect()
    }

    /// How far this holder has come on the way to `committee`.
    pub fn reach(&self, committee: &Prefix) -> Reach {
        let mut covering = self.committees.covering(*committee.ids().start());
        let nearest = covering.find(|(one, _)| one.bit_len() <= committee.bit_len());
        nearest.map_or_else(Reach::default, |(one, links)| Reach {
            committee: *one,
            generation: links.len() as u64 - 1,
        })
    }

    fn links(&self, committee: &Prefix) -> Vec<&Handover> {
        let mut links: Vec<_> = self.links_back(committee).collect();
        links.reverse();
        links
    }

    fn links_back(&self, committee: &Prefix) -> impl Iterator<Item = &Handover> {
        let latest = self.latest(committee).and_then(|charter| self.handover(committee, charter.generation));
        std::iter::successors(latest, |handover| {
            let signed = &handover.certificate.statement;
            let generation = handover.item.generation.checked_sub(1).unwrap_or(signed.generation);
            self.handover(&signed.committee, generation)
        })
    }

    /// Checks a certificate's signatures.
    pub fn verify(&self, certificate: &Certificate) -> Result<(), ProofError> {
        let signed = &certificate.statement;
        self.verify_under(self.known(signed.committee, signed.generation)?, certificate)
    }

    /// Checks everything about a certified item.
    pub fn verify_item<T: Item>(&self, certified: &Certified<T>) -> Result<(), ProofError> {
        certified.check_inclusion()?;
        self.verify(&certified.certificate)
    }

    /// Checks a handover and adds it. Returns whether it was new.
    pub fn learn(&mut self, handover: &Handover) -> Result<bool, ProofError> {
        let (new, signed) = (&handover.item, &handover.certificate.statement);
        if self.charter(&new.committee, new.generation) == Some(new) {
            return Ok(false);
        }
        handover.check_inclusion()?;
        let (follows, signers) = if new.generation == 0 {
            // A birth: the parent signs, and the child starts on the parent's members.
            let parent = self.known(signed.committee, signed.generation)?;
            let same_members = new.members == parent.members && new.outgoing.is_empty();
            (same_members && parent.outgoing.is_empty() && parent.committee.is_above(&new.committee), parent)
        } else {
            // A joint charter's certificate holds a majority of the members before it, and the
            // charter after a joint one is its new half.
            let old = self.known(new.committee, new.generation - 1)?;
            let step = if old.outgoing.is_empty() { &new.outgoing } else { &new.members };
            let own = (signed.committee, signed.generation) == (new.committee, new.generation);
            (own && *step == old.members && old.outgoing.is_empty() != new.outgoing.is_empty(), new)
        };
        if !follows || !is_well_formed(new) {
            return Err(ProofError::BadHandover);
        }
        self.verify_under(signers, &handover.certificate)?;
        if self.charter(&new.committee, new.generation).is_some() {
            return Err(ProofError::ForkedCharter { committee: new.committee, generation: new.generation });
        }
        self.restore(handover.clone());
        Ok(true)
    }

    /// Adds a handover that this holder has checked before. One committee's come in order.
    pub fn restore(&mut self, handover: Handover) {
        let (committee, generation) = (handover.item.committee, handover.item.generation);
        let link = Link::Handed(Box::new(handover));
        match self.committees.get_mut(&committee) {
            Some(links) if links.len() as u64 == generation => links.push(link),
            None if generation == 0 => drop(self.committees.insert(committee, vec![link])),
            _ => {}
        }
    }

    /// The births of the committees under `parent`, each before its own children's.
    pub fn births_under(&self, parent: Prefix) -> impl Iterator<Item = &Handover> {
        let under =
            self.committees.range(parent..).map(|(one, _)| one).skip_while(move |one| **one == parent);
        under.take_while(move |one| parent.is_above(one)).filter_map(|child| self.handover(child, 0))
    }

    /// Drops a committee that is not of this history, and returns its charters. Drop its children too.
    pub fn forget(&mut self, committee: &Prefix) -> Vec<Charter> {
        self.committees.remove(committee).iter().flatten().map(Link::charter).cloned().collect()
    }

    fn known(&self, committee: Prefix, generation: u64) -> Result<&Charter, ProofError> {
        self.charter(&committee, generation).ok_or(ProofError::UnknownCharter { committee, generation })
    }

    fn verify_under(&self, charter: &Charter, certificate: &Certificate) -> Result<(), ProofError> {
        let (signatures, digest) = (&certificate.signatures, certificate.statement.digest(self.network));
        let claim = |&(number, signature): &(u32, _)| {
            let member = charter.everyone().find(|member| member.number == number)?;
            Some(Claim { key: member.node, purpose: Purpose::Batch, digest, signature })
        };
        let claims: Vec<Claim> =
            signatures.iter().map(claim).collect::<Option<_>>().ok_or(ProofError::NoMajority)?;
        let holds = signatures.is_sorted_by(|a, b| a.0 < b.0)
            && charter.is_majority(|member| signatures.iter().any(|signed| signed.0 == member.number))
            && !verify_each(&claims).contains(&false);
        if holds { Ok(()) } else { Err(ProofError::NoMajority) }
    }
}

/// How many of the first handovers are within `max_bytes`. At least one.
fn fitting<'a>(handovers: impl Iterator<Item = &'a Handover>, max_bytes: usize) -> usize {
    let mut bytes = 0;
    let fits = |handover: &&Handover| {
        bytes += borsh::object_length(handover).unwrap_or_default();
        bytes <= max_bytes
    };
    handovers.take_while(fits).count().max(1)
}

/// No node has two seats among the members, and no number names two members.
fn is_well_formed(charter: &Charter) -> bool {
    let members = &charter.members;
    (1..=limits::MEMBERS).contains(&members.len())
        && members.iter().enumerate().all(|(at, a)| members[..at].iter().all(|b| a.node != b.node))
        && charter.everyone().all(|a| charter.everyone().all(|b| a == b || a.number != b.number))
}

/// Whether ascending `prefixes` cover each ID exactly once.
fn tiles_all_ids<'a>(prefixes: impl Iterator<Item = &'a Prefix>) -> bool {
    let top = |id: &NsId| u64::from(u32::from_be_bytes([id.0[0], id.0[1], id.0[2], id.0[3]]));
    let mut next = 0;
    for prefix in prefixes {
        if prefix.bit_len() > 32 || top(prefix.ids().start()) != next {
            return false;
        }
        next = top(prefix.ids().end()) + 1;
    }
    next == 1 << 32
}
