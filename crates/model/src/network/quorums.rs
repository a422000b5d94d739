//! Who can commit. An election, replication and a commit are one step, and any nodes may be cut off from any others.

use super::nodes::Nodes;
use super::state::{Entry, State};
use super::{Bounds, Rule};

/// A set of members that can commit on top of `len` entries.
#[derive(Clone, Copy)]
pub struct Quorum {
    pub by: Nodes,
    pub len: u8,
    pub is_cold: bool,
}

impl Bounds {
    pub(super) fn quorums(&self, state: &State, g: usize, found: &mut dyn FnMut(Quorum)) {
        let (group, active) = (&state.groups[g], self.active(state, g));
        let gated = if self.has(Rule::Gate) { group.gated } else { Nodes::NONE };
        for len in 1..=group.len {
            let (members, outgoing) = group.charter(len);
            let candidates = group.holders(|held| held == len) & (members | outgoing) & active;
            if candidates.is_empty() {
                continue;
            }
            let pool = group.holders(|held| held <= len) & (members | outgoing) & active;
            for by in pool.subsets().filter(|by| by.meets(candidates)) {
                let clearance = group.clearance.filter(|one| one.asker.meets(by & candidates));
                let is_warm = |half: Nodes| half.is_empty() || (by & !gated).is_most_of(half);
                let is_whole = |half: Nodes| {
                    by.has_all(half)
                        && clearance.is_some_and(|one| one.names.has_all(half & gated))
                        && !(group.copies.is_most_of(half) && self.has(Rule::CopiesMakeNoQuorum))
                };
                if [members, outgoing].into_iter().all(|half| is_warm(half) || is_whole(half)) {
                    found(Quorum { by, len, is_cold: !(is_warm(members) && is_warm(outgoing)) });
                } else if members.has_all(by) && is_warm(members) && self.may_leave(state, g, len) {
                    // A leader that the joint charter elected needs only the new half to leave it.
                    found(Quorum { by, len, is_cold: false });
                }
            }
        }
    }

    pub(super) fn may_leave(&self, state: &State, g: usize, len: u8) -> bool {
        let group = &state.groups[g];
        let record = Entry::Record { group: g as u8, at: group.last_joint(len) };
        group.owns(len, self.roster)
            || !self.has(Rule::RecordBeforeLeave)
            || !self.has(Rule::OutsidersAreNoRecord)
            || !self.has(Rule::WitnessesAreNoRecord)
            || !self.has(Rule::StayersAreNoRecord) && group.is_kept_by_stayers(len)
            || self.read_back(state, record).any(|(_, facts)| {
                !self.contradicts(state, &facts, g, len) || !self.has(Rule::RecordIsReadBack)
            })
    }

    /// Each smallest set of outsiders whose word lets a leader leave the joint charter.
    pub(super) fn outsiders_to_tell(&self, state: &State, g: usize, len: u8) -> Vec<Nodes> {
        let group = &state.groups[g];
        let was_root = self.covers_roster(group.prefix) && self.has(Rule::FormerRootsToo);
        if !self.has(Rule::WitnessesAreNoRecord) {
            return vec![self.witnesses(state, group.charter(len).1)];
        }
        let all_tell = !(self.has(Rule::OnlyRootsTell) && self.has(Rule::OutsidersAreNoRecord));
        if !((was_root || all_tell || group.owns(len, self.roster)) && self.has(Rule::OutsidersBeforeLeave)) {
            return vec![Nodes::NONE];
        }
        let joint = group.last_joint(len);
        let mut lists = self.outsider_lists(state, g, joint - 1);
        lists.extend((!self.has(Rule::ListsEndBeforeJoint)).then(|| self.outsiders(state, g, joint)));
        let retired = if self.has(Rule::RetiredHaveStored) { self.all_retired(state) } else { Nodes::NONE };
        let is_enough = |told: Nodes| lists.iter().all(|list| !(!told & !retired).is_most_of(*list));
        let is_least = |told: Nodes| told.iter().all(|one| !is_enough(told & !Nodes::one(one)));
        let pool = Nodes::from_iter(lists.iter().copied()) & !state.dead;
        pool.subsets().filter(|told| is_enough(*told) && is_least(*told)).collect()
    }

    /// The outsiders that an image would call, for each image of the members that sit at `len`.
    fn outsider_lists(&self, state: &State, g: usize, len: u8) -> Vec<Nodes> {
        let group = &state.groups[g];
        if !self.has(Rule::EveryList) {
            return vec![self.outsiders(state, g, len)];
        }
        let seated = group.last_joint(len);
        let mut lists = Vec::from_iter((seated.max(1)..=len).map(|len| self.outsiders(state, g, len)));
        if let Some((parent, born_at)) = group.birth.filter(|_| seated == 0) {
            lists.extend(self.outsider_lists(state, parent.into(), born_at));
        }
        lists
    }
}
