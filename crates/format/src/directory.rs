//! Who may sign for which IDs, proved from the network ID alone.
//!
//! The founding policy names the first committees. Every later charter comes in a handover,
//! certified by the committee before it. A directory holds the part of that history that its
//! holder has met. It is evidence, never an authority: an old or partial one costs a redirect.
//!
//! A decree founds committees anew, in a later era, and replaces those before it. A replaced committee's
//! charters are kept, because old receipts and the births of its kept children rest on them.

use crate::certificate::{Certificate, Certified, Item, ProofError};
use crate::decree::{DecreeProof, Era, ProvenDecree, era_of, first_generation};
use crate::ids::NsId;
use crate::network::{Charter, Genesis, Member};
use crate::policy::{FirstPolicy, Network};
use crate::prefix::{Prefix, PrefixMap};
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::BTreeMap;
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
    /// By the founding policy or a decree.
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

    fn handover(&self) -> Option<&Handover> {
        match self {
            Self::Founded(_) => None,
            Self::Handed(handover) => Some(handover),
        }
    }
}

#[derive(Clone, Debug)]
pub struct Directory {
    network: NsId,
    founding: Arc<FirstPolicy>,
    /// Each living committee's generations from the first of its era, without a gap.
    committees: PrefixMap<Vec<Link>>,
    /// The same for the committees that a decree has replaced, by era.
    replaced: BTreeMap<Era, PrefixMap<Vec<Link>>>,
    decrees: BTreeMap<Era, Arc<ProvenDecree>>,
    /// Each decreed prefix's eras, and its position in each of their decrees.
    decreed: PrefixMap<Vec<(Era, usize)>>,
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
            if !charter.is_well_formed()
                || committees.insert(*committee, vec![Link::Founded(charter)]).is_some()
            {
                return Err(ProofError::BadGenesis);
            }
        }
        if !tiles_all_ids(committees.keys()) {
            return Err(ProofError::BadGenesis);
        }
        let (replaced, decrees, decreed) = Default::default();
        Ok(Self { network: founding.id(), founding, committees, replaced, decrees, decreed })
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

    /// A charter of a living or a replaced committee.
    pub fn charter(&self, committee: &Prefix, generation: u64) -> Option<&Charter> {
        self.link(committee, generation).map(Link::charter)
    }

    fn link(&self, committee: &Prefix, generation: u64) -> Option<&Link> {
        let era = era_of(generation);
        self.line(committee, era)?.get((generation - first_generation(era)) as usize)
    }

    fn line(&self, committee: &Prefix, era: Era) -> Option<&Vec<Link>> {
        let living = self.committees.get(committee).filter(|links| links[0].charter().era() == era);
        living.or_else(|| self.replaced.get(&era)?.get(committee))
    }

    /// The latest charter of a living committee.
    pub fn latest(&self, committee: &Prefix) -> Option<&Charter> {
        self.committees.get(committee)?.last().map(Link::charter)
    }

    /// The latest charter of every living committee that is known.
    pub fn charters(&self) -> impl Iterator<Item = &Charter> {
        self.committees.values().filter_map(|links| links.last()).map(Link::charter)
    }

    /// The latest known charter of the committee that owns `ns`.
    pub fn owner(&self, ns: NsId) -> &Charter {
        let (_, links) = self.committees.longest(ns).expect("the first committees cover every ID");
        links.last().expect("a committee has a charter").charter()
    }

    /// The handover that brought in one charter. Founding and decreed charters have none.
    pub fn handover(&self, committee: &Prefix, generation: u64) -> Option<&Handover> {
        self.link(committee, generation)?.handover()
    }

    /// Every known handover, in an order in which a holder of the decrees can learn them.
    pub fn handovers(&self) -> impl Iterator<Item = &Handover> {
        let mut lines: Vec<_> =
            self.replaced.values().chain([&self.committees]).flat_map(|map| map.iter()).collect();
        lines.sort_by_key(|(committee, _)| **committee);
        lines.into_iter().flat_map(|(_, links)| links).filter_map(Link::handover)
    }

    /// The first `limit` handovers after a committee's generation, of every era, by committee and generation.
    pub fn handovers_after(
        &self,
        after: Option<(Prefix, u64)>,
        limit: usize,
    ) -> impl Iterator<Item = &Handover> {
        let place = |handover: &&Handover| (handover.item.committee, handover.item.generation);
        let mut found = Vec::new();
        for map in self.replaced.values().chain([&self.committees]) {
            let links = map.range(after.unwrap_or_default().0..).flat_map(|(_, links)| links);
            found.extend(links.filter_map(Link::handover).filter(|one| Some(place(one)) > after).take(limit));
        }
        found.sort_by_key(place);
        found.into_iter().take(limit)
    }

    /// The handover that bore a living committee. A founded or decreed one has none.
    pub fn birth(&self, committee: &Prefix) -> Option<&Handover> {
        self.committees.get(committee)?.first()?.handover()
    }

    /// The handovers that lead to `committee`'s latest charter from the start of its era, oldest first.
    pub fn chain(&self, committee: &Prefix) -> Vec<Handover> {
        self.chain_to(self.latest(committee)).into_iter().cloned().collect()
    }

    /// The same for the committee at that prefix in `era`, which may have been replaced.
    pub fn chain_in(&self, committee: &Prefix, era: Era) -> Vec<&Handover> {
        self.chain_to(self.line(committee, era).and_then(|links| links.last()).map(Link::charter))
    }

    /// The whole chain if it is within `max_bytes`, or else its newest part. Whoever cannot join that to
    /// what it knows asks for [`Directory::chain_after`].
    pub fn chain_end(&self, committee: &Prefix, max_bytes: usize) -> Vec<Handover> {
        let newest = || self.links_back(self.latest(committee));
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
            new.era() == era_of(known.generation)
                && (new.committee.is_above(&known.committee)
                    || (new.committee == known.committee && new.generation <= known.generation))
        };
        let links = self.chain_to(self.latest(committee));
        let held = links.iter().take_while(|handover| is_known(&handover.item)).count();
        let rest = links[held.min(links.len().saturating_sub(1))..].iter().copied();
        rest.clone().take(fitting(rest, max_bytes / PARTS)).cloned().collect()
    }

    /// How far this holder has come on the way to `committee`.
    pub fn reach(&self, committee: &Prefix) -> Reach {
        // The way to a kept child leads through its replaced parent.
        let era = self.era_at(committee);
        let maps = self.replaced.get(&era).into_iter().chain([&self.committees]);
        let lines = maps.flat_map(|map| map.covering(*committee.ids().start()));
        lines
            .filter_map(|(_, links)| links.last().map(Link::charter))
            .filter(|latest| latest.era() == era && latest.committee.bit_len() <= committee.bit_len())
            .max_by_key(|latest| latest.committee.bit_len())
            .map_or_else(Reach::default, |latest| Reach {
                committee: latest.committee,
                generation: latest.generation,
            })
    }

    fn chain_to(&self, charter: Option<&Charter>) -> Vec<&Handover> {
        let mut links: Vec<_> = self.links_back(charter).collect();
        links.reverse();
        links
    }

    fn links_back<'a>(&'a self, from: Option<&Charter>) -> impl Iterator<Item = &'a Handover> + use<'a> {
        let latest = from.and_then(|charter| self.handover(&charter.committee, charter.generation));
        std::iter::successors(latest, |Certified { item, certificate, .. }| {
            let signed = &certificate.statement;
            self.handover(
                &signed.committee,
                if item.is_first() { signed.generation } else { item.generation - 1 },
            )
        })
    }

    pub fn decree(&self, era: Era) -> Option<&ProvenDecree> {
        self.decrees.get(&era).map(Arc::as_ref)
    }

    /// The known decrees, by ascending era.
    pub fn decrees(&self) -> impl Iterator<Item = &ProvenDecree> {
        self.decrees.values().map(Arc::as_ref)
    }

    /// The era of the latest known decree that replaces `prefix`, or 0.
    pub fn era_at(&self, prefix: &Prefix) -> Era {
        self.eras_at(prefix).max().unwrap_or(0)
    }

    fn eras_at(&self, prefix: &Prefix) -> impl Iterator<Item = Era> {
        let decreed = self.decreed.covering(*prefix.ids().start()).flat_map(|(_, eras)| eras);
        decreed
            .filter(|(era, at)| self.decrees[era].decree.committees[*at].replaces(prefix))
            .map(|(era, _)| *era)
    }

    /// Checks a decree and adds it. Returns whether it was new. Decrees may come in any order.
    pub fn learn_decree(&mut self, proof: &Arc<DecreeProof>) -> Result<bool, ProofError> {
        if self.decrees().any(|known| known.proof == *proof) {
            return Ok(false);
        }
        let new = Arc::new(proof.check(&self.founding)?);
        let era = new.decree.era;
        if let Some(known) = self.decree(era) {
            return if known.decree == new.decree {
                Ok(false)
            } else {
                Err(ProofError::ForkedDecree { era })
            };
        }
        for known in self.decrees() {
            let (earlier, later) = if known.decree.era < era { (known, &*new) } else { (&*new, known) };
            if !later.follows(earlier) {
                return Err(ProofError::FormerStewards { era: later.decree.era });
            }
        }
        self.decrees.insert(era, new.clone());
        for (at, decreed) in new.decree.committees.iter().enumerate() {
            let mut eras = self.decreed.remove(&decreed.committee).unwrap_or_default();
            eras.push((era, at));
            self.decreed.insert(decreed.committee, eras);
        }
        let is_replaced = |latest: &&Charter| latest.era() < self.era_at(&latest.committee);
        let replaced: Vec<Prefix> =
            self.charters().filter(is_replaced).map(|latest| latest.committee).collect();
        for committee in replaced {
            let links = self.committees.remove(&committee).expect("it was just found");
            self.home(&committee, links[0].charter().era()).insert(committee, links);
        }
        for charter in new.decree.charters() {
            self.home(&charter.committee, era).insert(charter.committee, vec![Link::Founded(charter)]);
        }
        Ok(true)
    }

    /// Where the charters of `committee` in `era` belong.
    fn home(&mut self, committee: &Prefix, era: Era) -> &mut PrefixMap<Vec<Link>> {
        if era < self.era_at(committee) {
            self.replaced.entry(era).or_default()
        } else {
            &mut self.committees
        }
    }

    /// Checks a certificate's signatures, and that no known decree has replaced its committee.
    pub fn verify(&self, certificate: &Certificate) -> Result<(), ProofError> {
        let committee = certificate.statement.committee;
        let era = self.era_at(&committee);
        if certificate.statement.era() < era && keelway_marks::rule("replaced-committees-are-refused") {
            return Err(ProofError::Replaced { committee, era });
        }
        self.verify_past(certificate)
    }

    /// Checks a certificate's signatures alone. They show what a committee said, even if it was replaced since.
    pub fn verify_past(&self, certificate: &Certificate) -> Result<(), ProofError> {
        let signed = &certificate.statement;
        self.verify_under(self.known(signed.committee, signed.generation)?, certificate)
    }

    /// Checks everything about a certified item.
    pub fn verify_item<T: Item>(&self, certified: &Certified<T>) -> Result<(), ProofError> {
        certified.check_inclusion()?;
        self.verify(&certified.certificate)
    }

    /// As [`Directory::verify_item`], but the committee may have been replaced since.
    pub fn verify_past_item<T: Item>(&self, certified: &Certified<T>) -> Result<(), ProofError> {
        certified.check_inclusion()?;
        self.verify_past(&certified.certificate)
    }

    /// Checks a handover and adds it. Returns whether it was new.
    pub fn learn(&mut self, handover: &Handover) -> Result<bool, ProofError> {
        let (new, signed) = (&handover.item, &handover.certificate.statement);
        if self.charter(&new.committee, new.generation) == Some(new) {
            return Ok(false);
        }
        handover.check_inclusion()?;
        let (follows, signers) = if new.is_first() {
            // A birth: the parent signs, and the child starts on the parent's members.
            let parent = self.known(signed.committee, signed.generation)?;
            let same_members = new.members == parent.members && new.outgoing.is_empty();
            let same_era = new.era() == parent.era() && self.may_be_born(new);
            (
                same_era
                    && same_members
                    && parent.outgoing.is_empty()
                    && parent.committee.is_above(&new.committee),
                parent,
            )
        } else {
            // A joint charter's certificate holds a majority of the members before it, and the
            // charter after a joint one is its new half.
            let old = self.known(new.committee, new.generation - 1)?;
            let step = if old.outgoing.is_empty() { &new.outgoing } else { &new.members };
            let own = (signed.committee, signed.generation) == (new.committee, new.generation);
            (own && *step == old.members && old.outgoing.is_empty() != new.outgoing.is_empty(), new)
        };
        if !follows || !new.is_well_formed() {
            return Err(ProofError::BadHandover);
        }
        self.verify_under(signers, &handover.certificate)?;
        if self.charter(&new.committee, new.generation).is_some() {
            return Err(ProofError::ForkedCharter { committee: new.committee, generation: new.generation });
        }
        self.restore(handover.clone());
        Ok(true)
    }

    /// Whether the charter's era extends to its prefix, as it does not to the children that its decree keeps.
    fn may_be_born(&self, new: &Charter) -> bool {
        new.era() == 0 || self.eras_at(&new.committee).any(|era| era == new.era())
    }

    /// Adds a handover that this holder has checked before. One committee's come in order, after their decree.
    pub fn restore(&mut self, handover: Handover) {
        let (committee, era) = (handover.item.committee, handover.item.era());
        if !self.may_be_born(&handover.item) {
            return;
        }
        let step = handover.item.generation - first_generation(era);
        let (link, home) = (Link::Handed(Box::new(handover)), self.home(&committee, era));
        match home.get_mut(&committee) {
            Some(links) if links.len() as u64 == step => links.push(link),
            None if step == 0 => drop(home.insert(committee, vec![link])),
            _ => {}
        }
    }

    /// The births of the committees under `parent`, each before its own children's.
    pub fn births_under(&self, parent: Prefix) -> impl Iterator<Item = &Handover> {
        let under = self.committees.range(parent..).skip_while(move |(one, _)| **one == parent);
        under.take_while(move |(one, _)| parent.is_above(one)).filter_map(|(_, links)| links[0].handover())
    }

    /// Drops a committee that is not of this history, and returns its charters. Drop its children too.
    pub fn forget(&mut self, committee: &Prefix) -> Vec<Charter> {
        self.committees.remove(committee).iter().flatten().map(Link::charter).cloned().collect()
    }

    fn known(&self, committee: Prefix, generation: u64) -> Result<&Charter, ProofError> {
        self.charter(&committee, generation).ok_or_else(|| match era_of(generation) {
            era if era > 0 && self.decree(era).is_none() => ProofError::UnknownEra { era },
            _ => ProofError::UnknownCharter { committee, generation },
        })
    }

    fn verify_under(&self, charter: &Charter, certificate: &Certificate) -> Result<(), ProofError> {
        certificate.verify(charter, self.network)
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
