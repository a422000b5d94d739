//! The restart gate: a member whose disk may be an old copy is left out of majorities until it has rejoined.
//!
//! Both ends judge. A member claims to be ungated only once it knows that the rejoin of its start is committed.
//! Whoever counts the claim believes it only if its own log shows no other start of that member since.
//! An empty replica knows of no rejoin, so there the counter's own commit index decides.

use borsh::{BorshDeserialize, BorshSerialize};
use keelway_marks::{mark, rule};

use crate::{Index, Member, Raft};

/// Random, and kept only for as long as the disk is provably the one last used.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct StartId(pub [u8; 16]);

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Gate {
    Closed,
    /// The committed configuration at index `at` names this start.
    Lifted {
        at: Index,
    },
    /// The operator says that this start's disk was never restored.
    Vouched,
    /// Closed, by a replica that holds no log and so cannot tell whether a rejoin names it.
    Empty,
}

/// What every answer says about its sender.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Standing {
    pub start: StartId,
    pub gate: Gate,
}

impl<M: Member> Raft<M> {
    /// Whether this replica marks its answers gated. If so, it must sign no certificate.
    pub fn gated(&self) -> bool {
        matches!(self.standing().gate, Gate::Closed | Gate::Empty)
    }

    /// Whether an earlier process may have acknowledged the entry at `index` under this start, which would go on
    /// counting as ungated if that entry were cut.
    pub fn may_have_promised(&self, index: Index) -> bool {
        index <= self.recovered && self.log.config_at(index - 1).start_of(self.me) == Some(self.start)
    }

    /// The operator vouches for this start, so its answers count as ungated. It is not saved.
    pub fn vouch(&mut self, now: std::time::Duration) {
        self.vouched = true;
        self.owe_ack();
        self.advance_commit(now);
        self.retry_soon(now);
    }

    /// What this replica says of itself in every answer and beside every signature.
    pub fn standing(&self) -> Standing {
        let known = if rule("raft.gate_lifts_on_commit") { self.commit } else { self.log.last_index() };
        let gate = match self.vote.lifted {
            _ if self.vouched || !rule("raft.restart_gate") => Gate::Vouched,
            Some((start, at)) if start == self.start && known < at && rule("raft.lifted_gate_is_saved") => {
                Gate::Lifted { at }
            }
            _ if self.log.config_at(known).start_of(self.me) == Some(self.start) => {
                Gate::Lifted { at: known }
            }
            _ if self.log.last_index() == 0 && rule("raft.empty_founder_counts") => Gate::Empty,
            _ => Gate::Closed,
        };
        Standing { start: self.start, gate }
    }

    /// Whether an answer of `member` counts as ungated.
    pub fn believes(&self, member: M, standing: Standing) -> bool {
        let since = match standing.gate {
            Gate::Closed => return false,
            Gate::Vouched => return true,
            // The tip alone is not enough: it names an old copy's start again as soon as that copy answers.
            Gate::Lifted { at } if rule("raft.no_other_start_since") => at,
            Gate::Lifted { .. } => Index::MAX,
            // A log with the committed rejoin of a start holds all that the member's earlier starts committed.
            Gate::Empty => self.commit,
        };
        !rule("raft.latest_rejoin_only")
            || self.log.configs_since(since).all(|config| config.start_of(member) == Some(standing.start))
    }

    /// Runs `change`, which raises the commit index, and saves the gate if that lifts it.
    pub(crate) fn watching_gate(&mut self, change: impl FnOnce(&mut Self)) {
        let named = |raft: &Self| raft.log.config_at(raft.commit).start_of(raft.me) == Some(raft.start);
        let named_before = named(self);
        change(self);
        if !named_before && named(self) {
            mark("raft.gate_lifted");
            self.vote.lifted = Some((self.start, self.commit));
            self.save_vote();
        }
    }
}
