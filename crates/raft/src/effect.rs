//! What a replica asks of its host.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Base, Entry, Index, Message, StartId, Term};

/// What a replica keeps on disk besides its log.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Vote<M> {
    pub term: Term,
    pub voted_for: Option<(M, StartId)>,
    /// The start whose gate last lifted, and the commit index then. A restart forgets the commit index, and
    /// would otherwise close the gate of a start that it keeps.
    pub lifted: Option<(StartId, Index)>,
}

impl<M> Default for Vote<M> {
    fn default() -> Self {
        Self { term: 0, voted_for: None, lifted: None }
    }
}

/// One thing for the host to do. Tickets rise from 1 in each [`Raft`](crate::Raft), and go back to
/// [`flushed`](crate::Raft::flushed).
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Effect<M> {
    Send {
        to: M,
        #[borsh(bound(deserialize = "M: BorshDeserialize + Clone"))]
        message: Message<M>,
    },
    SaveVote {
        vote: Vote<M>,
        ticket: u64,
    },
    /// On recovery, it replaces every entry at or after `index`.
    SaveEntry {
        index: Index,
        #[borsh(bound(deserialize = "M: BorshDeserialize + Clone"))]
        entry: Entry<M>,
        ticket: u64,
    },
    /// On recovery, it drops every entry at or after `from`.
    SaveCut {
        from: Index,
        ticket: u64,
    },
    /// On recovery, it drops every entry up to the base, and keeps the later ones.
    SaveBase {
        base: Base<M>,
        ticket: u64,
    },
    /// The entries at or after `from` left the log: drop what was derived from them.
    Cut {
        from: Index,
    },
    /// `member` needs entries that this leader no longer holds. Transfer the state, and call
    /// [`restore`](crate::Raft::restore) there. It is repeated, at most once in each resend interval.
    CatchUp {
        member: M,
    },
}
