//! Tells the members that are cut off from those that are sound, by which of them answer each other's pings.

use super::{Committee, Survey, Trial};
use keelway_format::PublicKey;
use std::collections::BTreeSet;

/// Two nodes, with the lower key first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Pair(pub PublicKey, pub PublicKey);

impl Pair {
    pub fn of(one: PublicKey, other: PublicKey) -> Self {
        Self(one.min(other), one.max(other))
    }
}

/// The members that answer, if none of them reaches a quorum. Nothing shows which side is at fault.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize)]
pub struct Split {
    /// The most that one member reaches.
    pub side: Vec<String>,
    pub cut_off: Vec<String>,
}

impl Survey {
    /// The pairs of its members that answer here, and so should answer each other's pings.
    pub fn pairs(&self, committee: &Committee) -> Vec<Pair> {
        let seats = |member: &PublicKey| self.nodes.get(member)?.seats.as_ref();
        let mut pairs = Vec::new();
        for one in committee.everyone().filter(|one| committee.present.contains_key(one)) {
            let is_pinged = |other: &&PublicKey| {
                (*other > one || !committee.present.contains_key(other))
                    && seats(one).zip(seats(other)).is_some_and(|(one, other)| one.can_talk_to(other))
            };
            pairs.extend(committee.everyone().filter(is_pinged).map(|other| Pair::of(*one, *other)));
        }
        pairs
    }

    /// Takes in the pairs in which neither has had an answer from the other.
    pub fn heed_cuts(&mut self, cuts: &BTreeSet<Pair>) {
        let is_cut = |(_, one): &(_, &Committee)| self.pairs(one).iter().any(|pair| cuts.contains(pair));
        let changed =
            self.committees.iter().filter(is_cut).map(|(prefix, one)| (*prefix, self.cut(one, cuts)));
        let changed = Vec::from_iter(changed);
        self.committees.extend(changed);
    }

    fn cut(&self, committee: &Committee, cuts: &BTreeSet<Pair>) -> Committee {
        // A leader that is itself cut off would blame all the others.
        let unled = Committee { leader: None, stored: <_>::default(), ..committee.clone() };
        let state = |member: &PublicKey| self.is_gated(&unled, member);
        let reaches = |one: &PublicKey, other: &PublicKey| !cuts.contains(&Pair::of(*one, *other));
        let could_lead = |one: &PublicKey| {
            state(one).is_some() && unled.has_quorum(|other| state(other).filter(|_| reaches(one, other)))
        };
        let mut able = Vec::from_iter(unled.everyone().filter(|member| state(member).is_some()));
        able.sort_by_cached_key(|member| (self.name(member).len(), self.name(member)));
        let lost_to =
            |one: &PublicKey| Vec::from_iter(able.iter().copied().filter(|other| !reaches(one, other)));
        let unreached = |one: &PublicKey| lost_to(one).into_iter().copied().collect();
        if let Some(leader) = committee.leader.filter(could_lead) {
            return Committee { unreached: unreached(&leader), ..committee.clone() };
        }
        let best = able.iter().min_by_key(|one| (!could_lead(one), lost_to(one).len()));
        let Some(best) = best.filter(|best| !lost_to(best).is_empty()) else { return committee.clone() };
        if could_lead(best) {
            return Committee { unreached: unreached(best), ..unled.clone() };
        }
        let names = |is_reached| {
            let members = able.iter().filter(|member| reaches(best, member) == is_reached);
            members.map(|member| self.name(member)).collect()
        };
        let split = Some(Split { side: names(true), cut_off: names(false) });
        Committee { split, trial: Some(Trial::failed(committee)), ..unled.clone() }
    }
}
