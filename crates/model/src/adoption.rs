//! Restored members that adopt a charter which none of their logs has reached. The operator confirms every copy,
//! rightly or not, and the election is one step.

use crate::consensus::require;
use crate::replica::{Entry, Index, Kind, Member, Members, Replica, Role};
use crate::state::{Broken, Committee::Parent, OldCopy, State};
use crate::{Bounds, Rule};

impl Bounds {
    pub(crate) fn back_up_all(&self, state: &mut State) -> Option<()> {
        require(state.copies.iter().all(|copy| *copy == OldCopy::NotTaken))?;
        self.restorable.iter().for_each(|member| state.back_up(member, false));
        state.backed_up = state.history[Parent as usize].committed.len() as Index;
        Some(())
    }

    pub(crate) fn adopt(&self, state: &mut State, leader: Member) -> Option<()> {
        let (own, history) = (*state.replica(Parent, leader)?, state.history[Parent as usize]);
        let certified = Replica { log: history.committed, ..own };
        let step = [Kind::Leave, Kind::Joint].into_iter().find(|step| certified.find(*step).is_some())?;
        let charter = certified.config(self)?;
        require(own.find(step).is_none() && charter.is_voter(leader))?;

        let everyone = charter.voters.with(charter.outgoing);
        let is_copy = |member: &Member| state.answer(self, Parent, *member, 0).is_copy;
        let grants = |member: &Member| {
            is_copy(member) && state.replica(Parent, *member).is_some_and(|it| it.log_end() <= own.log_end())
        };
        let voters = Vec::from_iter(everyone.iter().filter(grants));
        let excused = usize::from(!self.has(Rule::AdoptionNeedsEveryMember));
        require(voters.contains(&leader) && voters.len() + excused >= everyone.iter().count())?;
        let is_met = |half: Members| {
            2 * half.iter().filter(|voter| everyone.has(*voter)).count() >= half.iter().count()
                || !self.has(Rule::AdoptersMeetEveryMajority)
        };
        let mut configs = (own.commit..=own.last_index()).filter_map(|index| own.config_at(self, index));
        require(configs.all(|old| is_met(old.voters) && is_met(old.outgoing)))?;

        // If every member has lost its data, only what came before the backups is still promised.
        let is_all_lost = everyone.iter().all(|member| is_copy(&member));
        let promised = if is_all_lost { usize::from(state.backed_up) } else { history.committed.len() };
        if !own.log.starts_with(&history.committed[..promised]) {
            state.broken = Some(Broken::Loss);
        }
        let term = self.terms[Parent as usize] + 1;
        require(history.terms_led >> term == 0)?;
        let history = &mut state.history[Parent as usize];
        history.committed.truncate(promised);
        history.terms_led |= 1 << term;

        let ballot = (leader, state.node(leader).start);
        let mut entries =
            Vec::from_iter([Kind::Joint, step].into_iter().filter(|kind| own.find(*kind).is_none()));
        entries.dedup();
        for voter in voters {
            entries.push(Kind::Rejoin(voter, state.node(voter).start));
            let replica = state.replica_mut(Parent, voter)?;
            replica.enter_term(term);
            replica.voted_for = Some(ballot);
        }
        // The confirmation, which only a charter's adopters need here.
        everyone.iter().for_each(|member| state.node_mut(member).copied_at = None);
        let replica = state.replica_mut(Parent, leader)?;
        replica.log.extend(entries.into_iter().map(|kind| Entry { term, kind }));
        replica.role = Role::Leader;
        Some(())
    }
}
