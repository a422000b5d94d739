//! Drafts the decree: its committees, their members, and the nodes that must store it.

use super::inquest::Inquest;
use super::merge::Sites;
use crate::backup::Note;
use crate::error::Error;
use keelway_format::{
    Charter, Decree, Decreed, Directory, Hash, Member, NsId, Prefix, PrefixMap, PublicKey, limits,
};
use keelway_marks::rule;
use keelway_roster::placement::{self, Seat, Wishes};
use keelway_roster::{Roster, Standing, is_within};
use std::collections::{BTreeMap, BTreeSet};

/// A spare takes a seat only if that spreads the members better.
const SPARE_LOAD: u32 = 1 << 24;

pub(super) type Pins = BTreeMap<Prefix, Vec<PublicKey>>;

/// The last members of each harmed committee, if an operator has chosen them.
///
/// Its members say so, or else the latest backup since its last move. With neither, a namespace that has moved is taken to have
/// been sent there, so that its data goes to no further node.
pub(super) fn pins<'a>(
    inquest: &Inquest,
    notes: impl Iterator<Item = &'a Note>,
    directory: &Directory,
    harmed: &BTreeSet<Prefix>,
) -> Pins {
    let (mut by_members, mut by_backups) = (BTreeMap::<_, bool>::new(), BTreeMap::<_, (u64, bool)>::new());
    for (node, survey) in &inquest.surveys {
        for seat in survey.seats.iter().filter(|seat| seat.is_pinned || seat.last_index > 0) {
            let sits = |latest: &&Charter| latest.members.iter().any(|member| member.node == *node);
            let latest = directory.latest(&seat.committee).filter(sits);
            if latest.is_some_and(|latest| seat.is_pinned || latest.generation <= seat.generation) {
                *by_members.entry(seat.committee).or_default() |= seat.is_pinned;
            }
        }
    }
    let moves = directory.handovers().map(|handover| &handover.item).filter(|charter| !charter.is_first());
    let moves = BTreeSet::from_iter(moves.map(|charter| (charter.committee, charter.generation)));
    let last_moves = BTreeMap::from_iter(moves);
    for note in notes.filter(|_| rule("recover.backups_know_pins")) {
        if let Note::Seat { committee, generation, is_pinned } = *note
            && last_moves.get(&committee) <= Some(&generation)
        {
            let latest = by_backups.entry(committee).or_default();
            *latest = (generation, is_pinned).max(*latest);
        }
    }
    let is_chosen = |Charter { committee, .. }: &&Charter| {
        let said = by_members.get(committee).or(by_backups.get(committee).map(|(_, is_pinned)| is_pinned));
        let has_moved = committee.bit_len() == Prefix::WHOLE_ID_BITS
            && last_moves.contains_key(committee)
            && rule("recover.moved_namespaces_stay");
        said.copied().unwrap_or(has_moved) && rule("recover.pins_are_kept")
    };
    let last_key = |member: &Member| inquest.heirs.get(&member.node).copied().unwrap_or(member.node);
    let chosen = harmed.iter().filter_map(|committee| directory.latest(committee)).filter(is_chosen);
    chosen.map(|one| (one.committee, one.members.iter().map(last_key).collect())).collect()
}

/// A new committee for each harmed one, with no members yet. It keeps each child, whether that lives or is decreed
/// beside it. A harmed child of one namespace joins its harmed parent instead, since there can be very many,
/// unless it is pinned or names sites.
pub(super) fn committees(
    directory: &Directory,
    harmed: &BTreeSet<Prefix>,
    pins: &Pins,
    sites: &Sites,
) -> Vec<Decreed> {
    let stays_apart = |committee| pins.contains_key(committee) || sites.contains_key(committee);
    let living = PrefixMap::from_iter(directory.charters().map(|charter| (charter.committee, ())));
    let mut keeps = BTreeMap::<Prefix, Vec<Prefix>>::new();
    for committee in living.keys() {
        let parent = living.covering(*committee.ids().start()).find(|(one, _)| one.is_above(committee));
        let is_harmed = harmed.contains(committee);
        if let Some(keeps) = parent.and_then(|(parent, _)| keeps.get_mut(parent)) {
            if (is_harmed && committee.bit_len() == Prefix::WHOLE_ID_BITS && !stays_apart(committee))
                || !rule("recover.living_children_are_kept")
            {
                continue;
            }
            keeps.push(*committee);
        }
        keeps.extend(is_harmed.then_some((*committee, Vec::new())));
    }
    let decreed =
        |(committee, keeps)| Decreed { committee, keeps, members: Vec::new(), seed: Hash::default() };
    keeps.into_iter().map(decreed).collect()
}

/// Seats the nodes that answer and that `roster` lets sit, by the rules that committees use for themselves. A pin is
/// dropped if there are too few, since the committee must then grow.
///
/// Failing those, drained nodes sit, and then `heir`. That sits alone, since nodes that the roster lacks are no peers.
///
/// A committee sits only at its namespace's sites. If no node there can, it is left to a later plan, and returned.
pub(super) fn seat(
    decree: &mut Decree,
    inquest: &Inquest,
    (roster, heir): (&Roster, Option<PublicKey>),
    usual_size: usize,
    (pins, sites): (&mut Pins, &Sites),
) -> Result<Sites, Error> {
    let (mut candidates, mut drained, mut unlisted) = (Vec::new(), Vec::new(), Vec::new());
    for (node, survey) in inquest.answering() {
        let listing = roster.nodes.get(&node.key);
        let (standing, node) = (listing.map(|one| one.standing), listing.map_or(node, |one| &one.info));
        let kept = survey.seats.iter().filter(|seat| !decree.replaces(&seat.committee)).count() as u32;
        let load = kept.min(SPARE_LOAD) + if standing == Some(Standing::Spare) { SPARE_LOAD } else { 0 };
        let seat = Seat { node, load, reluctant: false, is_absent: false, is_outgrown: survey.is_disk_full };
        match standing {
            Some(Standing::Serving | Standing::Spare) => candidates.push(seat),
            Some(Standing::Drained) => drained.push(seat),
            None if heir == Some(node.key) => unlisted.push(seat),
            None | Some(Standing::Retired) => {}
        }
    }
    for reserve in [drained, unlisted] {
        if candidates.iter().all(|one| one.is_outgrown) && rule("recover.any_node_can_be_the_heir") {
            candidates = reserve;
        }
    }
    let mut unseated = sites.clone();
    unseated.retain(|_, sites| !candidates.iter().any(|one| is_within(sites, one.node)));
    decree.committees.retain(|new| !unseated.contains_key(&new.committee));
    if let Some((committee, sites)) = unseated.first_key_value().filter(|_| decree.committees.is_empty()) {
        return Err(Error::NoNodeAtSites { committee: *committee, sites: sites.clone() });
    }
    for (salt, new) in (0..).zip(&mut decree.committees) {
        let sites = sites.get(&new.committee).map_or(&[][..], Vec::as_slice);
        let allowed = Vec::from_iter(candidates.iter().filter(|one| is_within(sites, one.node)).copied());
        let pinned = pins.get(&new.committee);
        let candidate =
            |node: &PublicKey| allowed.iter().find(|one| one.node.key == *node && !one.is_outgrown);
        let kept = Vec::from_iter(pinned.into_iter().flatten().filter_map(candidate).copied());
        let size = pinned.map_or(usual_size, Vec::len);
        let wishes = Wishes { size, spread: kept.is_empty(), salt, ..Wishes::default() };
        let mut chosen = match placement::plan(&kept, &allowed, wishes) {
            Some(plan) => plan.members,
            None if kept.is_empty() => return Err(Error::NoMembers),
            None => kept.iter().map(|one| one.node.key).collect(),
        };
        // Those rules give no even committee, but a second member is a second copy of the data.
        let left_out = allowed.iter().find(|one| !one.is_outgrown && !chosen.contains(&one.node.key));
        chosen.extend(left_out.filter(|_| chosen.len() < size).map(|one| one.node.key));
        if chosen.len() < size {
            pins.remove(&new.committee);
        }
        candidates.iter_mut().filter(|one| chosen.contains(&one.node.key)).for_each(|one| one.load += 1);
        let member = |(number, node)| {
            let survey = &inquest.surveys[&node];
            (Member { number, node, disk: survey.disk }, survey.start)
        };
        new.members = (0..).zip(chosen).map(member).collect();
    }
    // One node's word must not pick the members, so the stewards decide.
    let members = decree.committees.iter().flat_map(|new| &new.members).map(|(member, _)| &member.node);
    let witness =
        |node| inquest.said_retired.get(node)?.iter().copied().find(|by| inquest.surveys.contains_key(by));
    let Some(by) =
        members.into_iter().find_map(witness).filter(|_| rule("recover.lost_retirements_are_heeded"))
    else {
        return Ok(unseated);
    };
    let retired = inquest
        .surveys
        .keys()
        .filter(|node| inquest.said_retired.get(node).is_some_and(|all| all.contains(&by)));
    Err(Error::SaidRetired { nodes: inquest.name(retired.copied()), by: inquest.name([by]) })
}

/// Leaves committees of single namespaces to later plans until the decree is small enough, and counts them. A later
/// plan may have to write the decree to a recovered roster, with its proof.
pub(super) fn shorten(decree: &mut Decree, network: NsId) -> usize {
    let (mut bytes, count) = (length(decree), decree.committees.len());
    decree.committees.retain(|new| {
        let waits = bytes > limits::PAYLOAD_BYTES / 2
            && new.committee.bit_len() == Prefix::WHOLE_ID_BITS
            && !new.committee.covers(network);
        bytes -= if waits { length(new) } else { 0 };
        !waits
    });
    count - decree.committees.len()
}

pub(super) fn length(value: &impl borsh::BorshSerialize) -> usize {
    borsh::object_length(value).expect("it has a length")
}

/// Whether every node must store the decree. A former committee of the roster may come back and take a roll call.
pub(super) fn concerns_all(decree: &Decree, directory: &Directory) -> bool {
    decree.committees.iter().any(|new| new.committee.covers(directory.network()))
}

/// The nodes that any charter which the decree replaces has ever seated.
pub(super) fn ever_seated(decree: &Decree, directory: &Directory) -> BTreeSet<PublicKey> {
    let founded =
        directory.genesis().committees.iter().filter_map(|(prefix, _)| directory.charter(prefix, 0));
    let handed = directory.handovers().map(|handover| &handover.item);
    let decreed: Vec<Charter> = directory.decrees().flat_map(|known| known.decree.charters()).collect();
    let replaced = founded.chain(handed).chain(&decreed).filter(|one| decree.replaces(&one.committee));
    replaced.flat_map(Charter::everyone).map(|member| member.node).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn thousands_of_lost_committees_are_shared_among_decrees_that_fit() {
        let id = |at: u32| NsId(crate::hash("keelway test", &at).0);
        let member = Member { number: 0, node: Default::default(), disk: Default::default() };
        let decreed = |committee: &Prefix| Decreed {
            committee: *committee,
            keeps: Vec::new(),
            members: vec![(member, [0; 16]); 7],
            seed: Hash::default(),
        };
        let mut lost = BTreeSet::from_iter((0..4000).map(id).map(Prefix::whole));
        for era in 1..=5 {
            let committees = lost.iter().map(decreed).collect();
            let mut decree = Decree { era, lost: Vec::new(), courier: Default::default(), committees };
            let postponed = shorten(&mut decree, id(0));
            decree.committees.iter().for_each(|new| _ = lost.remove(&new.committee));
            assert!(length(&decree) < limits::PAYLOAD_BYTES && postponed == lost.len());
            assert!(!lost.contains(&Prefix::whole(id(0))));
        }
        assert!(lost.is_empty());
    }
}
