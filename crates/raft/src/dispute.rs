//! An entry that fails the host's check for what may be nobody's fault.
//!
//! Catch-up can give the host committed history that its tail was never part of, and the tail then fails against it.
//! Such a tail will be replaced, so it waits. But if it does hold all that is committed, the entry is truly bad, and
//! no other log may be long enough to replace it. Two things show that: a leader that has the same entry, and
//! a quorum of pre-votes.

use keelway_marks::{mark, rule};

use crate::{Index, Member, Raft};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Dispute {
    #[default]
    None,
    Open(Index),
    /// A quorum would elect this log.
    Won,
}

impl<M: Member> Raft<M> {
    /// The entry at `index` failed its check, perhaps against another history than its own. Returns false if this
    /// log is known to hold all that is committed, so that the host must [`reject`](Self::reject) it.
    pub fn dispute(&mut self, index: Index) -> bool {
        if self.dispute != Dispute::Won {
            self.dispute = Dispute::Open(index);
        }
        self.is_disputed()
    }

    /// Whether it is of no use to check the tail again yet.
    pub fn is_disputed(&self) -> bool {
        matches!(self.dispute, Dispute::Open(index) if self.matched < index)
    }

    /// Whether it asks for pre-votes, though it could not stand.
    pub(crate) fn sounds_voters(&self) -> bool {
        self.is_disputed() && !self.is_removed() && rule("raft.quorums_end_disputes")
    }

    pub(crate) fn win_dispute(&mut self) {
        mark("raft.dispute_won");
        self.dispute = Dispute::Won;
    }
}
