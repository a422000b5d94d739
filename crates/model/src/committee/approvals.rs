//! The present members' approvals of a move. A signature cannot be taken back, so the leader has all that were made.

use super::consensus::require;
use super::replica::{Kind, Member, Members};
use super::state::{Committee, State};
use super::{Bounds, Rule};

impl State {
    pub(crate) fn regret(&mut self, member: Member) {
        self.regretters = self.regretters.with(Members::of(&[member]));
    }
}

impl Bounds {
    pub(crate) fn approve(&self, state: &mut State, member: Member) -> Option<()> {
        require(self.voters.has(member) && !state.regretters.has(member))?;
        state.approvers = state.approvers.with(Members::of(&[member]));
        Some(())
    }

    pub(crate) fn is_approved(&self, state: &State) -> bool {
        !self.approvals || self.voters.has_majority(|member| state.approvers.has(member))
    }

    /// Whether `to` gives no vote and no acknowledgement to `from`, because its log has the joint entry.
    pub(crate) fn withholds(&self, state: &State, committee: Committee, from: Member, to: Member) -> bool {
        !self.has(Rule::NeverWithheld)
            && state.regretters.has(to)
            && state.replica(committee, from).is_some_and(|replica| replica.find(Kind::Joint).is_some())
    }
}
