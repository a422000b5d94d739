//! A member that keeps rejecting one entry is slow to elect those who may send it again.
//!
//! It follows no leader that sends the entry, so its vote is always free. Two members that hold the entry and cannot
//! reach each other would take that vote in turn, and neither could commit with it. A log that is too short to hold
//! the entry never waits. No wait is for good, since a leader may have a way past the entry, such as a catch-up.

use std::time::Duration;

use keelway_marks::rule;

use crate::timing::SLOW_COMMIT_WAITS;
use crate::{Ballot, Index, Member, Raft, Term};

/// Each repeat adds this many times `step_down` to the wait, up to as long as a leader goes on without a commit.
const WAITS_PER_REPEAT: u8 = 4;

/// The latest entry that failed the host's check.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Rejection {
    index: Index,
    /// How often an entry has failed there since the first.
    repeats: u8,
    /// When it last did, and this member's term then.
    at: Duration,
    term: Term,
}

impl<M: Member> Raft<M> {
    pub(crate) fn note_rejection(&mut self, now: Duration, index: Index) {
        let earlier = self.rejection.take().filter(|earlier| earlier.index == index);
        let repeats = earlier.map_or(0, |earlier| earlier.repeats.saturating_add(1));
        self.rejection = Some(Box::new(Rejection { index, repeats, at: now, term: self.vote.term }));
    }

    /// Whether the last entry that failed was at `index`, where the log now ends.
    pub(crate) fn has_rejected(&self, index: Index) -> bool {
        self.rejection.as_ref().is_some_and(|last| last.index == index && self.log.last_index() < index)
    }

    /// Whether this term's leader has just sent a bad entry, and is not heard.
    pub(crate) fn shuns_leader(&self, now: Duration) -> bool {
        self.rejection
            .as_ref()
            .is_some_and(|last| last.term == self.vote.term && now < last.at + self.timing.resend)
    }

    /// Whether this candidate must wait for a pre-vote.
    pub(crate) fn may_resend_rejected(&self, now: Duration, ballot: Ballot) -> bool {
        let Some(&Rejection { index, repeats, at, .. }) = self.rejection.as_deref() else { return false };
        let waits = repeats.saturating_mul(WAITS_PER_REPEAT).min(SLOW_COMMIT_WAITS);
        (self.checked < index && index <= ballot.last_index)
            && now < at + self.timing.step_down * waits.into()
            && rule("raft.rejected_logs_wait_for_votes")
    }
}
