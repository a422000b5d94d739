//! The restart gate: a member whose disk may be an old copy is left out of majorities until it has rejoined.
//!
//! Both ends judge. A member claims to be ungated only once it knows that the rejoin of its start is committed.
//! Whoever counts the claim believes it only if its own log shows no other start of that member since.
//! An empty replica knows of no rejoin, so there the counter's own commit index decides.
//!
//! Gated members are still a quorum if they are every member, as after a power cut. That holds only while each
//! majority has one member that has forgotten nothing. Otherwise the configuration itself may be an old one, whose
//! committee has gone on elsewhere. So members say when their data is a copy, and the
//! others need a [clearance](crate::clearance).

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use keelway_marks::{mark, rule};

use crate::config::Trust;
use crate::{Index, Member, Raft, StartId, Term};

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Gate {
    Closed,
    /// The committed configuration at index `at` names this start.
    Lifted {
        at: Index,
    },
    /// The operator says that this start's disk was never restored. It lasts until the rejoin.
    Vouched,
    /// Closed, by a replica that holds no log and so cannot tell whether a rejoin names it.
    Empty,
}

/// What every answer says about its sender.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Standing {
    pub start: StartId,
    pub gate: Gate,
    /// Its data is a copy that has not rejoined.
    pub is_copy: bool,
}

/// An entry that the committee is known to have committed, and the generation in which it did.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Proven {
    pub generation: u64,
    pub term: Term,
    pub index: Index,
}

impl Proven {
    /// Whether a log that ends so holds the entry. Its length alone would not show that, since a deposed leader's tail
    /// may be longer. One that 0.4.0 restored may be shorter, in a later term.
    pub fn is_reached(self, generation: u64, last_term: Term, last_index: Index) -> bool {
        let is_long_enough = last_index >= self.index && !rule("raft.stale_tails_reach_nothing");
        generation >= self.generation
            && ((last_term, last_index) >= (self.term, self.index) || is_long_enough)
    }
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

    /// The operator vouches for this start, so its answers count as ungated until it has rejoined. It is not saved.
    ///
    /// Returns false, and does nothing, for data that has been copied since it last rejoined. Of a copy the word is
    /// known to be untrue, and an archive that has arrived here may have arrived elsewhere too.
    pub fn vouch(&mut self, now: Duration) -> bool {
        let is_copy = self.is_copy() && rule("raft.copies_take_no_vouch");
        if self.gated() && (is_copy || self.has_arrived() && rule("raft.arrivals_take_no_vouch")) {
            return false;
        }
        self.vouched |= self.gated() || !rule("raft.vouches_end");
        self.standing_rose(now);
        true
    }

    /// Whether its data is a copy that has not rejoined since it was made.
    pub fn is_copy(&self) -> bool {
        let lineage = self.start.lineage();
        lineage.is_some() && !self.rejoined().any(|start| start.lineage() == lineage)
            || self.is_saving_rejoin()
    }

    /// A power cut would make it a copy again, which takes no vouch. So nobody may come to rely on it yet.
    fn is_saving_rejoin(&self) -> bool {
        self.tickets.rejoin > self.tickets.durable && rule("raft.copies_rejoin_on_disk")
    }

    /// Whether its data has been moved on purpose, and has not rejoined since.
    pub fn has_arrived(&self) -> bool {
        let arrivals = self.start.arrivals();
        arrivals > 0 && !self.rejoined().any(|start| start.arrivals() == arrivals)
    }

    /// The latest of its own starts that are known to have rejoined.
    fn rejoined(&self) -> impl Iterator<Item = StartId> {
        self.vote
            .lifted
            .map(|(start, _)| start)
            .into_iter()
            .chain(self.config_at(self.commit).start_of(self.me))
    }

    /// A log that falls short of what the host has proof of leads no more, and gets no ordinary vote here.
    pub fn outrun(&mut self, now: Duration, proven: Proven) {
        if rule("raft.later_charters_stop_old_members") {
            self.proven = self.proven.max(proven);
        }
        if self.is_outrun() {
            self.resign(now);
        }
    }

    /// Whether its log falls short of what [`outrun`](Self::outrun) has proved.
    pub fn is_outrun(&self) -> bool {
        !self.proven.is_reached(self.config().generation, self.log.last_term(), self.log.last_index())
    }

    pub(crate) fn standing_rose(&mut self, now: Duration) {
        self.owe_ack();
        self.advance_commit(now);
        self.retry_soon(now);
    }

    /// What this replica says of itself in every answer and beside every signature.
    pub fn standing(&self) -> Standing {
        let known = if rule("raft.gate_lifts_on_commit") { self.commit } else { self.log.last_index() };
        let gate = match self.vote.lifted {
            _ if self.vouched || !rule("raft.restart_gate") => Gate::Vouched,
            _ if self.is_saving_rejoin() => Gate::Closed,
            Some((start, at)) if start == self.start && known < at && rule("raft.lifted_gate_is_saved") => {
                Gate::Lifted { at }
            }
            _ if self.log.config_at(known).start_of(self.me) == Some(self.start) => {
                Gate::Lifted { at: known }
            }
            _ if self.log.last_index() == 0 && rule("raft.empty_founder_counts") => Gate::Empty,
            _ => Gate::Closed,
        };
        let is_copy = !matches!(gate, Gate::Lifted { .. }) && self.is_copy();
        Standing { start: self.start, gate, is_copy }
    }

    pub(crate) fn trust(&self, member: M, standing: Standing) -> Trust {
        match standing {
            _ if self.believes(member, standing) => Trust::Ungated,
            Standing::DORMANT => Trust::Dormant,
            Standing { is_copy: true, .. } if rule("raft.copies_make_no_quorum") => Trust::Copy,
            _ => Trust::Gated,
        }
    }

    /// Whether an answer of `member` counts as ungated.
    pub fn believes(&self, member: M, standing: Standing) -> bool {
        let since = match standing.gate {
            Gate::Closed => return false,
            // The operator spoke of the past. A snapshot of the disk may have run since.
            Gate::Vouched => {
                let mut starts =
                    self.log.configs_since(self.commit).filter_map(|config| config.start_of(member));
                let has_rival = starts.any(|start| start.rivals(standing.start));
                return !(has_rival && rule("raft.vouches_end") && rule("raft.restart_gate"));
            }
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
        let (named_before, was_copy) = (named(self), self.is_copy());
        change(self);
        if !named_before && named(self) {
            mark("raft.gate_lifted");
            self.vouched &= !rule("raft.vouches_end");
            self.vote.lifted = Some((self.start, self.commit));
            let ticket = self.save_vote();
            self.tickets.rejoin = if was_copy { ticket } else { self.tickets.rejoin };
        }
    }
}
