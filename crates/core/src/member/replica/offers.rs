//! What a member believes of an offer.
//!
//! It never takes the voters from there. They are those of the latest certified charter, and the offer's configuration
//! must be a certified one, or the next step from it. Only a move that has begun and is not certified yet needs more:
//! the member's own approval, or a witness that has made the same step.

use super::{Replica, charter};
use crate::host::Host;
use crate::message::Offer;
use keelway_format::{Charter, Member, Prefix, era_of};
use keelway_marks::rule;

pub(super) enum Credit {
    Sound,
    /// Its configuration is this one, which a witness must have too.
    NeedsWitness(Charter),
    False,
}

impl Replica {
    /// The latest charter that is certified, or that this replica's own log has committed.
    fn known_charter(&self, host: &Host) -> Option<Charter> {
        let own = (self.applied > 0).then(|| charter(self.committee, self.raft.config_at(self.applied)));
        own.into_iter()
            .chain(host.directory.latest(&self.committee).cloned())
            .max_by_key(|one| one.generation)
    }

    /// The members whose word can bear a source out.
    pub(super) fn known_voters(&self, offer: &Offer, host: &Host) -> Vec<Member> {
        match self.known_charter(host).filter(|_| rule("core.witnesses_are_certified")) {
            Some(known) => known.everyone().copied().collect(),
            None => offer.base.config.all_voters().collect(),
        }
    }

    pub(super) fn credit(&self, offer: &Offer, host: &mut Host) -> Credit {
        let (config, within) = (&offer.base.config, |child: &Prefix| self.committee.is_above(child));
        if !(config.is_well_formed() && offer.carved.iter().chain(offer.ledger.births.keys()).all(within)) {
            return Credit::False;
        }
        if !rule("core.offers_match_a_charter") {
            return Credit::Sound;
        }
        // A committee changes no members while it has a child whose birth is not on record.
        let starts_here = |birth: &super::Birth| {
            (era_of(birth.config.generation), &birth.config.voters)
                == (era_of(config.generation), &config.voters)
                && !birth.config.is_joint()
        };
        let (offered, Some(known)) = (charter(self.committee, config), self.known_charter(host)) else {
            return Credit::False;
        };
        let next = host.directory.handover(&self.committee, config.generation.saturating_add(1));
        let is_outlived = next.is_some_and(|next| next.certificate.statement.index <= offer.base.index);
        if is_outlived || !offer.ledger.births.values().all(starts_here) {
            return Credit::False;
        }
        if offered == known || host.directory.charter(&self.committee, config.generation) == Some(&offered) {
            return Credit::Sound;
        }
        if known.generation.checked_add(1) != Some(offered.generation) {
            return Credit::False;
        }
        if !known.outgoing.is_empty() {
            let leaves_it = offered.members == known.members && offered.outgoing.is_empty();
            return if leaves_it { Credit::Sound } else { Credit::False };
        }
        let before = keelway_raft::Config {
            generation: known.generation,
            voters: known.members,
            ..Default::default()
        };
        let nodes = Vec::from_iter(offered.members.iter().map(|member| member.node));
        if offered.outgoing != before.voters {
            Credit::False
        } else if self.judge_move_from(&before, &nodes, host).is_ok() {
            Credit::Sound
        } else {
            Credit::NeedsWitness(offered)
        }
    }
}
