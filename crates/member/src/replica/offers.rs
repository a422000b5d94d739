//! What a member believes of an offer.
//!
//! It never takes the voters from there. They are those of the latest certified charter, and the offer's configuration
//! must be a certified one, or the next step from it. Only a move that has begun and is not certified yet needs more:
//! a majority's approvals, as in the log. One that 0.4.0 began has none, and needs the member's own or a witness.

use super::{Replica, charter};
use crate::host::Host;
use crate::messages::peer::Offer;
use crate::messages::record::Row;
use bytes::Bytes;
use keelway_format::{Charter, Member, Prefix, era_of};
use keelway_marks::rule;
use keelway_raft::Config;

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
        let (generation, voters, outgoing) = (known.generation, known.members, known.outgoing);
        let before = Config { generation, voters, outgoing, ..Config::default() };
        let begins_a_move = generation.checked_add(1) == Some(config.generation)
            && !before.is_joint()
            && config.outgoing == before.voters;
        if self.may_follow(&before, config, &offer.approvals, host) {
            Credit::Sound
        } else if begins_a_move {
            Credit::NeedsWitness(offered)
        } else {
            Credit::False
        }
    }

    /// Keeps the body of an entry that has changed the configuration, if it has one.
    pub(super) fn keep_approvals(&self, body: &[u8], host: &mut Host) {
        if !body.is_empty() {
            let approvals = Bytes::copy_from_slice(body);
            host.storage.put(Row::Approvals(self.committee), &approvals);
            host.catch_up.approvals.insert(self.committee, approvals);
        }
    }

    pub(super) fn approvals(&self, host: &Host) -> Bytes {
        let is_joint = self.raft.config_at(self.applied).is_joint() && rule("core.offers_carry_approvals");
        host.catch_up.approvals.get(&self.committee).filter(|_| is_joint).cloned().unwrap_or_default()
    }
}
