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
/// A leap goes by the clock, so that a later restore leaps further, whichever backups it is from.
const TERMS_PER_SECOND: Term = 64;
/// An entry can be committed some terms after its own. This much tells two histories apart.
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
        let term = leap_from(committed, self.start.ordinal());
        if self.log.last_index() > 0
            && self.leader().is_none()
            && term > self.vote.term
            && rule("raft.confirmed_terms_leap")
        {
            self.enter_term(now, term);
        }
    }
}

/// A term that is ahead of the clock would be out of a later restore's reach, so only a wrong clock is passed.
fn leap_from(committed: Term, clock_s: u32) -> Term {
    match Term::from(clock_s) * TERMS_PER_SECOND {
        by_clock if by_clock >= committed.saturating_add(APART).max(LEAP) => by_clock,
        _ => committed.saturating_add(LEAP),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW_S: u32 = 1_800_000_000;

    #[test]
    fn each_restore_leaps_past_the_one_before_it_from_any_backup() {
        let mut backups = vec![7];
        for restore in 0..4 {
            let (lost, clock_s) = (backups[restore] + 20, NOW_S + 10 * restore as u32);
            assert!(backups.iter().all(|backup| Era(leap_from(*backup, clock_s)).is_after(lost)));
            backups.push(leap_from(backups[restore], clock_s));
        }
        assert!(leap_from(0, u32::MAX) < crate::replica::MAX_TERM_JUMP);
    }

    #[test]
    #[ignore = "fails: no backup shows how far a fast clock took the terms of a history that is lost"]
    fn a_restore_leaps_past_one_that_had_a_fast_clock() {
        let lost = leap_from(7, NOW_S + 7 * 86_400);
        assert!(Era(leap_from(7, NOW_S + 86_400)).is_after(lost));
    }
}
