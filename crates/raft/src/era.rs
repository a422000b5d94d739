//! Tells the history that a confirmed restore has begun from the one that it has lost.
//!
//! The lost history's charters stay valid, and may turn up at any time. So the election after a confirmation leaps past
//! any term that the lost history can have reached. A log holds every entry that was committed in terms before its
//! last. If it lacks a charter from before the leap, that charter is therefore not of its history.

use keelway_marks::rule;

use crate::{Gate, Index, Member, Raft, Standing, Term};

/// No committee gets this far by elections.
const LEAP: Term = 1 << 20;
/// A leap goes by the clock, so that a later restore leaps further, whichever backups it is from.
const TERMS_PER_SECOND: Term = 64;
/// An entry can be committed some terms after its own. This much tells two histories apart.
const APART: Term = 1 << 8;

/// The term of a log that has gone on from a confirmed restore.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Era(Term);

/// What the election after a confirmed restore goes by.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Leap {
    is_owed: bool,
    /// See [`Raft::set_overtaken`].
    pub is_overtaken: bool,
    from: Term,
    clock_s: u32,
}

impl Leap {
    /// See [`Standing::restored_in`].
    pub fn restored_in(self) -> Option<Term> {
        self.is_owed.then_some(self.from)
    }

    pub fn set_restored_in(&mut self, term: Option<Term>) {
        (self.is_owed, self.from) = (term.is_some(), term.unwrap_or(0));
    }
}

impl Era {
    /// None if no restore came before `term`.
    pub fn of(term: Term) -> Option<Self> {
        (term >= LEAP).then_some(Self(term))
    }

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
        self.log.term(index).and_then(Era::of)
    }

    /// Whether this replica has committed what a leader of `term` cannot have, if its log has an entry at `point`.
    /// Only a restore makes two histories, so no leader before the first leap is believed in that.
    pub fn has_lost_history(&self, term: Term, point: (Index, Term)) -> bool {
        let (index, theirs) = point;
        let differs = match self.log.term(index) {
            _ if index > self.commit => self.log.term(self.commit) > Some(theirs),
            Some(own) => own != theirs,
            None => self.log.term(self.log.base_index()) < Some(theirs),
        };
        differs && term >= self.vote.term.max(LEAP)
    }

    /// Whether a leader of `term` has committed an entry in `committed` since a leap that this log has not made.
    /// Nothing then shows whose history the log is of. But a quorum has gone past it, so none of it is needed.
    pub fn has_missed_a_leap(&self, term: Term, committed: Term) -> bool {
        self.ends_before_leap(committed) && term >= self.vote.term
    }

    pub fn last_term(&self) -> Term {
        self.log.last_term()
    }

    /// Whether `term` is past a leap that this log has not made.
    pub fn ends_before_leap(&self, term: Term) -> bool {
        has_leapt(self.log.last_term(), term)
    }

    /// Whether `term` is past a leap that this replica has yet to hear of.
    pub fn would_leap(&self, term: Term) -> bool {
        has_leapt(self.vote.term, term) && term - self.vote.term <= crate::replica::MAX_TERM_JUMP
    }

    /// The seconds that the clocks of a majority of the [electorate](Self::electorate) have reached. Keep it fresh
    /// while there is no leader. One member's own would not do: a leap by a fast clock is out of a later one's reach.
    pub fn set_clock(&mut self, clock_s: u64) {
        self.leap.clock_s = u32::try_from(clock_s).unwrap_or(u32::MAX);
    }

    /// The term to stand in: `next`, unless this replica or one that has granted its pre-vote is a confirmed copy.
    pub(crate) fn leap_over(&self, next: Term, grants: &[(M, Standing)]) -> Term {
        // An empty replica whose start has rejoined has only missed the committee's birth, and has forgotten nothing.
        let has_rejoined = |voter: M, said: Standing| {
            said.gate == Gate::Empty && self.believes(voter, said) && rule("raft.missed_births_need_no_leap")
        };
        let grants = grants.iter().filter(|(voter, said)| !has_rejoined(*voter, *said));
        let copies = grants.filter_map(|(_, standing)| standing.restored_in).chain(self.leap.restored_in());
        let from = copies.max().filter(|_| rule("raft.confirmed_terms_leap"));
        from.map_or(next, |committed| leap_from(committed.min(next), self.leap.clock_s).max(next))
    }
}

fn has_leapt(from: Term, to: Term) -> bool {
    to >= LEAP && Era(to).is_after(from)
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
}
