//! An entry that fails the host's check for what may be nobody's fault.
//!
//! Catch-up can give the host committed history that its tail was never part of, and the tail then fails against it.
//! Such a tail will be replaced, so it waits. But if the tail is part of that history, the entry is truly bad, and
//! no other log may be long enough to replace it. Two things show that: the commit of the entries that catch-up
//! has overtaken, and a quorum of pre-votes. A leader that has the same tail shows nothing, since it may be deposed.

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
    /// An entry failed its check, and catch-up has overtaken the one at `index`, which is no later. Returns false if
    /// both are known to share one history, so that the host must [`reject`](Self::reject) the failed entry.
    pub fn dispute(&mut self, index: Index) -> bool {
        if self.dispute != Dispute::Won {
            self.dispute = Dispute::Open(index);
        }
        self.is_disputed()
    }

    /// Whether it is of no use to check the tail again yet.
    pub fn is_disputed(&self) -> bool {
        let known = if rule("raft.only_commits_end_disputes") { self.commit } else { self.matched };
        matches!(self.dispute, Dispute::Open(index) if known < index)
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
