//! The restart gate: a member whose disk may be an old copy is left out of majorities until it has rejoined.
//!
//! Both ends judge. A member claims to be ungated only once it knows that the rejoin of its start is committed.
//! Whoever counts the claim believes it only if its own log shows no other start of that member since.
//! An empty replica knows of no rejoin, so there the counter's own commit index decides.
//!
//! Gated members are still a quorum if they are every member, as after a power cut. That holds only while each
//! majority has one member that has forgotten nothing. Otherwise the configuration itself may be an old one, whose
//! committee has gone on elsewhere. So members also say when they have cause to think that their data is old.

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
    /// Its data is a copy that has not rejoined, or its host is still asking whether the committee has moved on.
    pub may_be_old: bool,
    /// If its data is a confirmed copy that has not rejoined, the last term that the copy knew to be committed.
    pub restored_in: Option<Term>,
}

/// An entry that the committee is known to have committed, and the generation in which it did.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Proven {
    pub generation: u64,
    pub index: Index,
    pub term: Term,
}

impl Proven {
    /// Whether a log that ends so is long enough. One that has adopted the charter may be shorter, in a later term.
    pub(crate) fn is_reached(self, generation: u64, last_term: Term, last_index: Index) -> bool {
        last_index >= self.index || generation >= self.generation && last_term > self.term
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
    /// Returns false, and does nothing, for an unconfirmed copy, of which the operator's word is known to be untrue.
    pub fn vouch(&mut self, now: Duration) -> bool {
        if self.gated() && self.is_unconfirmed_copy() && rule("raft.copies_take_no_vouch") {
            return false;
        }
        self.vouched |= self.gated() || !rule("raft.vouches_end");
        self.standing_rose(now);
        true
    }

    /// Whether its data is a copy, of which neither a rejoin nor the operator has said that it may be used.
    pub fn is_unconfirmed_copy(&self) -> bool {
        let Some(lineage) = self.start.lineage().filter(|_| !self.is_confirmed) else { return false };
        let rejoined =
            [self.vote.lifted.map(|(start, _)| start), self.config_at(self.commit).start_of(self.me)];
        !rejoined.into_iter().flatten().any(|start| start.lineage() == Some(lineage))
    }

    /// The operator says that the committee has gone no further than its members' data shows. It is not saved.
    pub fn confirm_copy(&mut self, now: Duration) {
        if self.is_unconfirmed_copy()
            && (self.log.last_index() > 0 || rule("raft.empty_copies_ask_for_a_leap"))
        {
            self.leap.set_restored_in(self.log.term(self.commit));
        }
        self.is_confirmed = true;
        self.standing_rose(now);
    }

    /// Whether the host is still asking other nodes if the committee has moved on.
    pub fn set_inquiring(&mut self, now: Duration, is_inquiring: bool) {
        if std::mem::replace(&mut self.is_inquiring, is_inquiring) && !is_inquiring && self.gated() {
            self.standing_rose(now);
        }
    }

    /// Whether the host has word of a restore that this copy has missed. It then neither stands nor adopts a charter,
    /// whatever was confirmed, since empty replicas and other copies could elect it.
    pub fn set_overtaken(&mut self, now: Duration, is_overtaken: bool) {
        if std::mem::replace(&mut self.leap.is_overtaken, is_overtaken) && !is_overtaken {
            self.standing_rose(now);
        }
    }

    pub(crate) fn is_overtaken(&self) -> bool {
        self.leap.is_overtaken && rule("raft.overtaken_copies_do_not_stand")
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

    /// Whether its log falls short of what [`outrun`](Self::outrun) has proved, or is [overtaken](Self::set_overtaken).
    pub fn is_outrun(&self) -> bool {
        let generation = self.config().generation;
        self.is_overtaken()
            || generation < self.proven.generation
            || !self.proven.is_reached(generation, self.log.last_term(), self.log.last_index())
    }

    fn standing_rose(&mut self, now: Duration) {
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
        let may_be_old =
            !matches!(gate, Gate::Lifted { .. }) && (self.is_inquiring || self.is_unconfirmed_copy());
        Standing { start: self.start, gate, may_be_old, restored_in: self.leap.restored_in() }
    }

    pub(crate) fn trust(&self, member: M, standing: Standing) -> Trust {
        match standing {
            _ if self.believes(member, standing) => Trust::Ungated,
            Standing { may_be_old: true, .. } if rule("raft.copies_make_no_quorum") => Trust::MayBeOld,
            // It knows nothing of the committee, so the word that its host once got is no word for this copy.
            Standing { gate: Gate::Empty, .. }
                if self.is_unconfirmed_copy() && rule("raft.empty_replicas_confirm_no_copy") =>
            {
                Trust::MayBeOld
            }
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
        let named_before = named(self);
        change(self);
        if !named_before && named(self) {
            mark("raft.gate_lifted");
            self.vouched &= !rule("raft.vouches_end");
            self.leap.set_restored_in(None);
            self.vote.lifted = Some((self.start, self.commit));
            self.save_vote();
        }
    }
}
