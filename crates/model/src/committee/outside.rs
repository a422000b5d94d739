//! What a committee owes to the rest of the network: records of its moves, clearances, and obedience to a decree.

use super::consensus::require;
use super::replica::{Answer, Index, Kind, Member, Members, Replica, Role, Term};
use super::state::{Committee, State};
use super::{Bounds, Rule};

/// What a fresh read of the roster, or a roll call, shows of the parent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Outside {
    /// The term and index of the joint charter's certificate.
    pub recorded_move: Option<(Term, Index)>,
    pub has_decree: bool,
    /// The members that have told the stewards that they have stored the decree.
    pub reported: Members,
}

impl State {
    pub(crate) fn record_move(&mut self) -> Option<()> {
        let committed = self.history[Committee::Parent as usize].committed;
        let at = committed.iter().position(|entry| entry.kind == Kind::Joint)?;
        self.outside.recorded_move = Some((committed[at].term, at as Index + 1));
        Some(())
    }
}

impl Bounds {
    pub(crate) fn may_leave(&self, state: &State) -> bool {
        state.outside.recorded_move.is_some() || !self.cold_starts || !self.has(Rule::RecordBeforeLeave)
    }

    pub(crate) fn clear(&self, state: &mut State, committee: Committee, counter: Member) -> Option<()> {
        let replica = state.replica(committee, counter)?;
        require(replica.role != Role::Follower && !self.is_stopped(state, counter))?;
        let mut gated = self.answers(state, committee, counter);
        let has_reached_legacy = self.has_reached_legacy(state, replica);
        for (answer, member) in gated.iter_mut().zip(0..) {
            *answer = answer.or(self.stand_in(state, member).filter(|_| has_reached_legacy));
            answer.take_if(|said| replica.believes(self, member, *said));
        }
        require(gated.iter().any(Option::is_some) && self.would_clear(state, committee, counter))?;
        state.replica_mut(committee, counter)?.cleared = Some(gated.map(|answer| Some(answer?.start)));
        self.count(state, committee, counter)
    }

    /// Whether `counter` would get a clearance if it asked now.
    pub(crate) fn would_clear(&self, state: &State, committee: Committee, counter: Member) -> bool {
        let Some(parent) = state.replica(committee, counter).filter(|_| committee == Committee::Parent)
        else {
            return true;
        };
        let is_born = |member| state.replica(Committee::Child, member).is_some_and(|it| it.birth.is_some());
        let asks_child = self.child_takes_roster
            && parent.find(Kind::CarveOut).is_some()
            && (is_born(counter) || !self.has(Rule::RollCallUntilBirth));
        let child_answers = || self.living().any(is_born) && self.can_elect(state, Committee::Child, None);
        (!asks_child || child_answers())
            && !state.outside.has_decree
            && state.outside.recorded_move.is_none_or(|(term, index)| self.reaches(parent, term, index))
    }

    fn reaches(&self, replica: &Replica, term: Term, index: Index) -> bool {
        let end = if self.has(Rule::TailReaches) { replica.last_index() } else { replica.commit };
        index <= end
            && (replica.log[usize::from(index - 1)].term == term || !self.has(Rule::ReachComparesTerms))
    }

    /// Whether `counter` may count this gated answer toward a cold quorum.
    pub(crate) fn is_cleared(
        &self,
        state: &State,
        committee: Committee,
        counter: Member,
        voter: Member,
        said: Answer,
    ) -> bool {
        let names_it = |starts: [_; _]| starts[usize::from(voter)] == Some(said.start);
        !self.cold_starts
            || !self.has(Rule::Clearance)
            || state.replica(committee, counter).and_then(|replica| replica.cleared).is_some_and(names_it)
    }

    pub(crate) fn store_decree(&self, state: &mut State, member: Member) -> Option<()> {
        require(
            !self.named_lost?.has(member) && (state.outside.has_decree || !self.has(Rule::DecreeInRoster)),
        )?;
        state.node_mut(member).is_fenced = true;
        state.outside.reported = state.outside.reported.with(Members::of(&[member]));
        Some(())
    }

    pub(crate) fn is_stopped(&self, state: &State, member: Member) -> bool {
        state.node(member).is_fenced && self.has(Rule::Fence) || state.dormant.has(member)
    }

    pub(crate) fn has_era_begun(&self, state: &State) -> bool {
        self.named_lost
            .is_some_and(|lost| self.members().all(|one| lost.with(state.outside.reported).has(one)))
    }
}
