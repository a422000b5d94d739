//! A commit that a leader sends with no entries, and that gets no answer.

use super::consensus::require;
use super::replica::{Index, Member};
use super::state::{Broken, Committee, State};
use super::{Bounds, Rule};

impl Bounds {
    /// The follower may have taken up the leader's term from an append that it could not match. It knows that its log
    /// matches as far as its last entry of that term, which only this leader can have sent.
    pub(crate) fn notice(
        &self,
        state: &mut State,
        committee: Committee,
        leader: Member,
        follower: Member,
    ) -> Option<()> {
        require(self.listens(state, committee, leader, follower))?;
        let (source, start) = (*state.replica(committee, leader)?, state.node(follower).start);
        let replica = state.replica_mut(committee, follower)?;
        require(replica.term <= source.term)?;
        replica.enter_term(source.term);
        replica.step_down();
        let is_known = |term| term == source.term || !self.has(Rule::NoticeCommitsWhatMatches);
        let matched = replica.log.iter().rposition(|entry| is_known(entry.term)).map_or(0, |at| at + 1);
        let commit = source.commit.min(matched as Index);
        replica.learn_commit(follower, start, commit);
        if !source.log.starts_with(&replica.log[..commit.into()]) {
            state.broken = Some(Broken::Loss);
        }
        Some(())
    }
}
