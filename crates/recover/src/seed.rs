//! A seed: the data from which a decreed committee starts.
//!
//! It is a chain of parts, each of which names the hash of the next, and the decree names the first. So a member
//! checks each part before it touches its disk, and needs to remember only the one hash that it awaits.

use borsh::{BorshDeserialize, BorshSerialize};
use keelway_format::{Hash, NsId, Run, Seq, Ticket};
use keelway_store::Remains;

/// About a mebibyte of a seed. An empty seed has one part with no pieces.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SeedPart {
    pub pieces: Vec<Piece>,
    /// The next part's hash, or zero in the last.
    pub next: Hash,
}

/// One namespace's pieces come together, and in this order.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Piece {
    Remains(Box<Remains>),
    Entries {
        ns: NsId,
        first: Seq,
        runs: Vec<Run>,
        /// The last of them that is an old use of an invitation.
        old_through: Option<Seq>,
    },
    /// A retention has let the entries below `floor` go.
    Floor {
        ns: NsId,
        floor: Seq,
    },
    Ticket(Box<Ticket>),
    /// A higher floor that another backup claims. Each member drops only as much as the retention explains.
    ClaimedFloor {
        ns: NsId,
        floor: Seq,
    },
    /// The [leave](crate::leave) for a floor that the namespace's own entries do not allow. Later backups need it.
    Leave {
        ns: NsId,
        entries: Vec<keelway_format::Entry>,
    },
    /// The members are an operator's choice, and are kept. It is the last piece of its seed.
    Pin,
    /// Only networks from version 13 on get it.
    Withheld(Box<crate::Withheld>),
}

impl SeedPart {
    pub fn hash(&self) -> Hash {
        link(content(&self.pieces), self.next)
    }
}

pub(crate) fn content(pieces: &[Piece]) -> Hash {
    crate::hash("keelway pieces", &pieces)
}

pub(crate) fn link(content: Hash, next: Hash) -> Hash {
    crate::hash("keelway seed", &(content, next))
}
