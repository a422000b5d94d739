//! Changing the members, and changing the leader on purpose.
//!
//! Voters change by joint consensus, one change at a time, after the newcomers have caught up as learners.
//! Rejoins are not changes in this sense: they never wait for one, and never hold one up.

use std::time::Duration;

use bytes::Bytes;
use keelway_marks::{mark, rule};

use crate::peer::Peer;
use crate::replica::Role;
use crate::{Config, Index, MAX_MEMBERS, Member, Message, Raft};

/// A learner this close to the commit index has caught up. Under load it is never exactly there.
const MAX_NEWCOMER_LAG_ENTRIES: Index = 256;

/// Why the members cannot be changed now.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ChangeError {
    #[error("this member does not lead, or is handing over: ask the leader")]
    NotLeader,
    #[error("an earlier change or the leader's first entry is not committed yet: try again shortly")]
    Busy,
    #[error("a change of voters is under way: finish it first")]
    Joint,
    #[error("no change of voters is under way: begin one first")]
    NotJoint,
    #[error("a newcomer is not a learner that has caught up and rejoined: add it as a learner, and wait")]
    NotCaughtUp,
    #[error(
        "a committee needs 1 to {MAX_MEMBERS} voters and at most as many learners: list each member once"
    )]
    Malformed,
}

#[derive(Clone, Debug)]
pub(crate) struct Transfer<M> {
    to: M,
    pub until: Duration,
    told: bool,
}

impl<M: Member> Raft<M> {
    /// Replaces the list of learners.
    pub fn set_learners(&mut self, now: Duration, learners: Vec<M>) -> Result<Index, ChangeError> {
        let config = Config { learners, ..self.settled_config()? };
        self.change(now, config, Bytes::new())
    }

    /// Calls on `voters`, and returns whether a majority of them have answered that call, ungated and caught up.
    /// Ask again after each answer. A call lapses after a while, and is then made afresh.
    pub fn muster(&mut self, now: Duration, voters: &[M]) -> bool {
        let lasts = self.timing.step_down + self.slack;
        let is_ready = self.settled_config().is_ok() && self.have_newcomers_caught_up(voters);
        let Role::Leader(leader) = &mut self.role else { return false };
        leader.mustered_at.take_if(|at| *at + lasts <= now || !is_ready);
        if is_ready && leader.mustered_at.is_none() {
            leader.mustered_at = Some(now);
            leader.peers.iter_mut().filter(|peer| voters.contains(&peer.member)).for_each(Peer::ask);
        }
        let Some(since) = leader.mustered_at else { return false };
        let is_present = |voter: &&M| match self.progress(**voter) {
            Some(own) if **voter == self.me => own.ungated,
            progress => {
                progress.is_some_and(|progress| progress.heard_at > since) && self.is_caught_up(**voter)
            }
        };
        voters.iter().filter(is_present).count() > voters.len() / 2 || !rule("raft.new_voters_are_mustered")
    }

    fn have_newcomers_caught_up(&self, voters: &[M]) -> bool {
        voters.iter().all(|voter| self.config().is_voter(*voter) || self.is_caught_up(*voter))
    }

    /// Begins a change to `voters`. The newcomers among them stop being learners.
    ///
    /// It cannot be withdrawn, and nothing commits without a quorum of `voters`, so [`muster`](Self::muster) them first.
    /// `body` goes into the entry, for the other members' hosts.
    pub fn enter_joint(&mut self, now: Duration, voters: Vec<M>, body: Bytes) -> Result<Index, ChangeError> {
        let mut config = self.settled_config()?;
        if config.is_joint() {
            return Err(ChangeError::Joint);
        }
        if !self.have_newcomers_caught_up(&voters) {
            return Err(ChangeError::NotCaughtUp);
        }
        config.learners.retain(|learner| !voters.contains(learner));
        config.outgoing = std::mem::replace(&mut config.voters, voters);
        config.generation = config.generation.saturating_add(1);
        self.change(now, config, body)
    }

    /// Ends a change of voters. A leader that is left out hands over once this commits.
    pub fn leave_joint(&mut self, now: Duration) -> Result<Index, ChangeError> {
        let mut config = self.settled_config()?;
        if !config.is_joint() {
            return Err(ChangeError::NotJoint);
        }
        config.outgoing.clear();
        config.generation = config.generation.saturating_add(1);
        self.change(now, config, Bytes::new())
    }

    /// Whether this leader would let `member` become a voter.
    pub fn is_caught_up(&self, member: M) -> bool {
        let Role::Leader(leader) = &self.role else { return false };
        let close = |matched: Index| matched > 0 && matched + MAX_NEWCOMER_LAG_ENTRIES >= self.commit;
        self.counts(member) && leader.peer(member).is_some_and(|peer| !peer.probing && close(peer.matched))
    }

    /// The configuration, if a change may be built on it.
    fn settled_config(&self) -> Result<Config<M>, ChangeError> {
        if !self.can_propose() {
            return Err(ChangeError::NotLeader);
        }
        let (tip, committed) = (self.config(), self.config_at(self.commit));
        let settled = tip.generation == committed.generation
            && tip.learners == committed.learners
            && self.log.term(self.commit) == Some(self.vote.term);
        if settled { Ok(tip.clone()) } else { Err(ChangeError::Busy) }
    }

    fn change(&mut self, now: Duration, mut config: Config<M>, body: Bytes) -> Result<Index, ChangeError> {
        config.rejoins =
            config.rejoins.iter().copied().filter(|(member, _)| config.is_member(*member)).collect();
        if !config.is_well_formed() {
            return Err(ChangeError::Malformed);
        }
        Ok(self.append(now, Some(config), body))
    }

    /// Hands over to `to`, or else to the ungated voter that has most. Proposals are refused until that is done
    /// or has timed out. Nothing happens if there is no such other voter.
    pub fn transfer(&mut self, now: Duration, to: Option<M>) {
        let candidates = self.config().voters.iter().copied().filter(|voter| *voter != self.me);
        let target = candidates
            .filter(|voter| to.is_none_or(|named| named == *voter))
            .filter_map(|voter| Some((self.progress(voter)?, voter)))
            .max_by_key(|(progress, _)| (progress.ungated, progress.matched, progress.heard_at));
        if let (Role::Leader(leader), Some((_, to))) = (&mut self.role, target)
            && leader.transfer.is_none()
        {
            leader.transfer = Some(Transfer { to, until: now + self.timing.transfer(), told: false });
        }
    }

    /// Gives the transfer that is under way more time, for a target that is known to be far behind.
    pub fn prolong_transfer(&mut self, by: Duration) {
        if let Role::Leader(leader) = &mut self.role {
            leader.transfer.iter_mut().for_each(|transfer| transfer.until += by);
        }
    }

    /// Whether it has no vote. Until its removal commits it still campaigns: it may hold the only electable log.
    pub(crate) fn is_removed(&self) -> bool {
        !self.log.configs_since(self.commit).any(|config| config.is_voter(self.me))
    }

    pub(crate) fn leave_if_removed(&mut self, now: Duration) {
        if self.is_removed() {
            mark("raft.removed_leader_hands_over");
            self.transfer(now, None);
        }
    }

    /// Tells the target of a transfer to campaign, once it holds the whole log.
    pub(crate) fn hand_over_if_ready(&mut self) {
        let Role::Leader(leader) = &mut self.role else { return };
        let Some(transfer) = leader.transfer.as_mut().filter(|transfer| !transfer.told) else { return };
        let (to, last) = (transfer.to, self.log.last_index());
        if leader.peers.iter().any(|peer| peer.member == to && peer.matched == last) {
            transfer.told = true;
            self.send(to, Message::TakeOver { term: self.vote.term });
        }
    }
}
