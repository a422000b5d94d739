//! Dormant voters: those whose nodes have restarted under new keys, and so answer nothing.
//!
//! Without them a cold quorum could never be every member. But their nodes still have their logs. So a dormant voter
//! counts as a copy that holds whatever the others hold, once the host has [cleared](crate::clearance) it. The host
//! does that when this log reaches the voter's [`Legacy`].

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use keelway_marks::{mark, rule};

use crate::replica::Role;
use crate::{Entry, Gate, Index, Member, Raft, Standing, StartId, Term};

/// How many of a log's terms an [`Outline`] names.
const TERMS_OUTLINED: usize = 16;

/// Where the last terms of a log end, latest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Outline(Vec<(Term, Index)>);

/// What a dormant voter's node holds of the committee.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Legacy<M> {
    pub term: Term,
    /// The term and index at which its log ends.
    pub end: (Term, Index),
    /// The index and term of the entry that `entries` follow.
    pub prev: (Index, Term),
    /// The first of those that the asker lacks, if its log is the less up to date.
    #[borsh(bound(deserialize = "M: BorshDeserialize + Clone"))]
    pub entries: Vec<Entry<M>>,
}

impl<M> Default for Legacy<M> {
    fn default() -> Self {
        Self { term: 0, end: (0, 0), prev: (0, 0), entries: Vec::new() }
    }
}

impl Standing {
    /// Stands for the answer of a dormant voter. No start has this ID.
    pub const DORMANT: Self = Self { start: StartId([0; 16]), gate: Gate::Closed, is_copy: true };
}

impl<M: Member> Raft<M> {
    /// The keys of these voters have been replaced. Each that says nothing is taken for dormant.
    pub fn set_replaced(&mut self, now: Duration, voters: Vec<M>) {
        if self.replaced() != voters {
            self.clearance.get_or_insert_default().replaced = voters;
            self.retry_soon(now);
        }
    }

    fn replaced(&self) -> &[M] {
        self.clearance.as_ref().map_or(&[], |clearance| &clearance.replaced)
    }

    /// What counts in place of an answer that `voter` has not given.
    pub(crate) fn stand_in(&self, voter: M) -> Option<Standing> {
        (self.replaced().contains(&voter) && voter != self.me).then_some(Standing::DORMANT)
    }

    pub fn outline(&self) -> Outline {
        let end_at = |index: Index| Some((self.log.term(index)?, index));
        let earlier =
            |(term, index): &(Term, Index)| end_at(self.log.last_at_most(*index, term.checked_sub(1)?)?);
        Outline(std::iter::successors(end_at(self.log.last_index()), earlier).take(TERMS_OUTLINED).collect())
    }

    /// What to tell a voter whose log has this outline.
    pub fn legacy(&self, Outline(theirs): &Outline) -> Legacy<M> {
        let end = (self.log.last_term(), self.log.last_index());
        let shared = |(term, index): &(Term, Index)| {
            let index = self.log.last_at_most(*index, *term)?;
            (self.log.term(index) == Some(*term)).then_some((index, *term))
        };
        let prev = theirs.iter().find_map(shared).filter(|_| theirs[0] < end);
        let entries = prev.map(|(after, _)| self.log.part(after, end.1, self.timing.append_bytes()));
        Legacy {
            term: self.vote.term,
            end,
            prev: prev.unwrap_or_default(),
            entries: entries.unwrap_or_default(),
        }
    }

    /// Returns whether this replica has reached `legacy`, and so may have its dormant voter cleared. If not, it takes
    /// the entries, as if their leader's append had come late.
    pub fn inherit(&mut self, now: Duration, Legacy { term, end, prev, entries }: Legacy<M>) -> bool {
        if !self.is_plausible_term(term) {
            return false;
        }
        // The dormant voter may have helped to elect another in its last term.
        if term > self.vote.term && rule("raft.heirs_pass_on_their_terms") {
            self.enter_term(now, term);
        } else if term == self.vote.term && self.is_standing() && rule("raft.heirs_pass_on_their_terms") {
            self.await_leader(now);
        }
        let is_reached = (self.log.last_term(), self.log.last_index()) >= end;
        if is_reached || self.has_rejected(prev.0.saturating_add(1)) || !rule("raft.legacies_must_be_reached")
        {
            return true;
        }
        let is_sound = self.log.term(prev.0) == Some(prev.1) && self.is_well_formed(prev.1, &entries);
        if is_sound
            && !entries.is_empty()
            && matches!(self.role, Role::Seeker(_))
            && rule("raft.tails_are_inherited")
        {
            mark("raft.tail_inherited");
            // No leader of the present term may rely on what this log was.
            self.enter_term(now, self.vote.term.saturating_add(1));
            self.take_entries(prev.0, entries);
        }
        false
    }
}
