//! What replicas say to each other. The host authenticates the sender.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Entry, Index, Standing, StartId, Term};

/// A request to lead `term`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Ballot {
    pub term: Term,
    /// The candidate's start ID.
    pub start: StartId,
    pub last_term: Term,
    pub last_index: Index,
    /// That of the configuration under which it stands.
    pub generation: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Message<M> {
    /// Would you vote for me? It changes nobody's term.
    PreVote(Ballot),
    /// `term` repeats the ballot's.
    PreVoteAnswer {
        term: Term,
        granted: bool,
        standing: Standing,
    },
    Vote(Ballot),
    /// `term` and `candidate` repeat the ballot's.
    VoteGranted {
        term: Term,
        candidate: StartId,
        standing: Standing,
    },
    /// With no entries it is a probe, and is answered at once.
    Append {
        term: Term,
        prev_index: Index,
        prev_term: Term,
        #[borsh(bound(deserialize = "M: BorshDeserialize + Clone"))]
        entries: Vec<Entry<M>>,
        commit: Index,
        /// Every member holds the log up to here.
        held_by_all: Index,
    },
    /// The sender's log matches the leader's up to `held`, and is flushed and checked up to `acked`.
    Ack {
        term: Term,
        standing: Standing,
        held: Index,
        acked: Index,
        commit: Index,
    },
    /// The sender lacks the entry at `prev_index`. The logs cannot match after `hint_index`.
    Miss {
        term: Term,
        standing: Standing,
        prev_index: Index,
        hint_index: Index,
        hint_term: Term,
    },
    /// The sender has reached `term`, which is later than the receiver's.
    Stale {
        term: Term,
    },
    /// The sender has no leader and cannot campaign. A leader answers with a probe.
    Seek,
    /// A non-member claims a later term, or the members that have no leader could elect one with the sender's vote.
    /// The leader makes sure that it still has a quorum.
    Doubt {
        term: Term,
    },
    /// The sender does not lead `term` any more.
    Resign {
        term: Term,
    },
    /// The leader hands over: campaign now.
    TakeOver {
        term: Term,
    },
    /// The sender has no leader, and has heard the receiver deny it a pre-vote. So the two reach each other.
    Stranded {
        standing: Standing,
    },
    /// It counts only with a member that follows its sender in `term`, and that one does not answer.
    /// See [`Raft::use_notices`].
    ///
    /// [`Raft::use_notices`]: crate::Raft::use_notices
    Notice {
        term: Term,
        commit: Index,
        held_by_all: Index,
    },
}

impl<M> Message<M> {
    /// The term that the message speaks of.
    pub fn term(&self) -> Option<Term> {
        match self {
            Self::PreVote(ballot) | Self::Vote(ballot) => Some(ballot.term),
            Self::PreVoteAnswer { term, .. }
            | Self::VoteGranted { term, .. }
            | Self::Append { term, .. }
            | Self::Notice { term, .. }
            | Self::Ack { term, .. }
            | Self::Miss { term, .. }
            | Self::Stale { term }
            | Self::Doubt { term }
            | Self::Resign { term }
            | Self::TakeOver { term } => Some(*term),
            Self::Seek | Self::Stranded { .. } => None,
        }
    }
}
