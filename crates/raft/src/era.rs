//! Tells the history that a confirmed restore has begun from the one that it has lost.
//!
//! The lost history's charters stay valid, and may turn up at any time. So a confirmation makes the term leap past any
//! that the lost history can have reached. A log holds every entry that was committed in terms before its last. If it
//! lacks a charter from before the leap, that charter is therefore not of its history.

use std::time::Duration;

use keelway_marks::rule;

use crate::{Index, Member, Raft, Term};

/// No committee gets this far by elections.
const LEAP: Term = 1 << 20;
/// A later restore of the same backups leaps further by half a term for each second. This much tells two apart.
const APART: Term = 1 << 8;

/// The term of a log that has gone on from a confirmed restore.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Era(Term);

impl Era {
    /// Whether `term` came before the restore, or in a history that the restore has lost.
    pub fn is_after(self, term: Term) -> bool {
        term.saturating_add(APART) <= self.0
    }
}

impl<M: Member> Raft<M> {
    /// None unless the committee has elected a leader since a confirmed restore, or was born of one that had.
    pub fn era(&self) -> Option<Era> {
        self.era_at(self.log.last_index())
    }

    /// The same as of the entry at `index`.
    pub fn era_at(&self, index: Index) -> Option<Era> {
        self.log.term(index).filter(|term| *term >= LEAP).map(Era)
    }

    /// Starts a newborn child in its parent's era, since the lost history may have had the same child.
    pub fn inherit(&mut self, now: Duration, Era(term): Era) {
        if term > self.vote.term && rule("raft.children_inherit_the_era") {
            self.enter_term(now, term);
        }
    }

    /// The other members hear of the term with their next pre-vote.
    pub(crate) fn leap(&mut self, now: Duration) {
        let committed = self.log.term(self.commit).unwrap_or(0);
        let term = committed.saturating_add(LEAP).max(Term::from(self.start.ordinal() / 2));
        if self.log.last_index() > 0
            && self.leader().is_none()
            && term > self.vote.term
            && rule("raft.confirmed_terms_leap")
        {
            self.enter_term(now, term);
        }
    }
}
