//! A member that restarts under a new key. Its seat is then dormant, and counts only in a cold quorum.

use super::consensus::{agree, require};
use super::replica::{Answer, Gate, Index, Kind, Member, Members, Replica, Role, Start};
use super::state::{Broken, Committee::Parent, State};
use super::{Action, Bounds, Rule};

/// What counts in place of a dormant seat's answer.
const STAND_IN: Answer = Answer { start: Start::MAX, gate: Gate::Closed, is_copy: true, index: Index::MAX };

impl Bounds {
    pub(crate) fn key_actions(&self, actions: &mut Vec<Action>) {
        if self.new_key.is_some() {
            actions.extend([Action::TakeNewKey, Action::GiveWay]);
            actions.extend(self.living().map(Action::Inherit));
            let aim = |leader| Action::Append { committee: Parent, leader, kind: Kind::Aim };
            actions.extend(self.living().map(aim));
        }
    }

    pub(crate) fn take_new_key(&self, state: &mut State) -> Option<()> {
        state.dormant = Members::of(&[self.new_key?]);
        state.replica_mut(Parent, self.new_key?)?.step_down();
        Some(())
    }

    pub(crate) fn may_aim(&self, state: &State, leader: &Replica) -> bool {
        leader.role == Role::Leader && (state.dormant != Members::NONE || !self.has(Rule::AimAfterRestart))
    }

    /// The new key is admitted, and the dormant seat forgets its log and its term.
    pub(crate) fn give_way(&self, state: &mut State) -> Option<()> {
        require(state.has_committed(Kind::Aim))?;
        *state.replica_mut(Parent, state.dormant.iter().next()?)? = Replica::default();
        Some(())
    }

    pub(crate) fn stand_in(&self, state: &State, voter: Member) -> Option<Answer> {
        (state.dormant.has(voter) && self.has(Rule::HeirStandsIn)).then_some(STAND_IN)
    }

    /// Whether `counter` has reached the log and passed the term of any dormant seat.
    pub(crate) fn has_reached_legacy(&self, state: &State, counter: &Replica) -> bool {
        state.dormant.iter().filter_map(|seat| state.replica(Parent, seat)).all(|left| {
            let is_later = counter.term + u8::from(counter.role == Role::Leader) > left.term;
            (counter.log_end() >= left.log_end() || !self.has(Rule::LegacyIsReached))
                && (is_later || !self.has(Rule::HeirPassesOnTerm))
        })
    }

    /// Whether `member` has the dormant seat's log, or could get it.
    pub(crate) fn can_reach_legacy(&self, state: &State, member: Member) -> bool {
        let log_end = |member| state.replica(Parent, member).map(Replica::log_end);
        self.has(Rule::TailIsInherited) || state.dormant.iter().all(|seat| log_end(member) >= log_end(seat))
    }

    /// The member takes the next entry that it lacks of the dormant seat's log, if that is the more up to date.
    pub(crate) fn inherit(&self, state: &mut State, member: Member) -> Option<()> {
        let left = *state.replica(Parent, state.dormant.iter().next()?)?;
        let heir = state.replica_mut(Parent, member)?;
        require(
            self.has(Rule::TailIsInherited) && heir.role != Role::Leader && heir.log_end() < left.log_end(),
        )?;
        let shared = heir.log.iter().zip(&left.log).take_while(|(own, other)| own == other).count();
        let loses_committed = !agree(&heir.log[..heir.commit.into()], &left.log);
        heir.enter_term(left.term);
        heir.step_down();
        heir.log = left.log[..=shared].iter().copied().collect();
        heir.commit = heir.commit.min(shared as Index);
        if loses_committed {
            state.broken = Some(Broken::Loss);
        }
        Some(())
    }
}
