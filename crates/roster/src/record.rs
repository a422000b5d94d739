//! What the roster's entries say.

use crate::version::{FIRST, V0_6, Version};
use borsh::{BorshDeserialize, BorshSerialize};
use keelway_format::{
    Action, Change, Decree, DecreeProof, DiskId, Entry, Grants, Handover, NodeInfo, PublicKey, Role, Time,
    decode, encode,
};
use std::fmt;

/// The payload of a data entry. New kinds go last.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Record {
    /// From an operator: what it is called.
    Name(String),
    /// From an operator: a new node of its own, or a new name, site or address for one.
    Node(Box<NodeInfo>),
    /// From a node's operator.
    Standing(PublicKey, Standing),
    /// From a node: the disk that it now runs on.
    Disk(DiskId),
    /// From any writer, oldest first. They prove themselves, and whoever uses them checks them.
    Handovers(Vec<Handover>),
    /// From the stewards. The entry itself is its proof, with the rotations before it.
    Decree(Decree),
    /// From the stewards: the earlier decrees that a recovered roster lacks.
    Decrees(Vec<DecreeProof>),
    /// From the stewards: the revocations in the copies that a recovery has left out.
    Revocations(Vec<keelway_format::LostRevocation>),
    /// From the stewards: every node must speak this version from now on.
    Version(Version),
    /// From an operator: it withdraws its tickets for the app `key` that are dated up to `through` or this entry's time,
    /// whichever is later.
    Withdrawal { key: PublicKey, through: Time },
}

impl Record {
    pub fn action(&self) -> Action {
        Action::data(encode(self))
    }

    /// Whether its loss would undo what must never be undone. Every node keeps such an entry once it has counted, and a
    /// recovery of the roster repeats it.
    pub fn lasts(&self) -> bool {
        matches!(self, Self::Version(_))
    }

    pub fn lasting_in(entry: &Entry) -> Option<Self> {
        decode(entry.write.payload()?).ok().filter(Self::lasts)
    }

    /// The version from which this kind counts. An older release skips it, so before that every node must.
    pub fn since(&self) -> Version {
        match self {
            Self::Name(_)
            | Self::Node(_)
            | Self::Standing(..)
            | Self::Disk(_)
            | Self::Handovers(_)
            | Self::Decree(_)
            | Self::Decrees(_)
            | Self::Revocations(_)
            | Self::Version(_) => FIRST,
            Self::Withdrawal { .. } => V0_6,
        }
    }
}

/// Whether a node is to hold seats.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Standing {
    /// It takes its share.
    Serving,
    /// It takes a seat only when a committee needs one, and keeps those that it has.
    Spare,
    /// Its seats move to other nodes. It still serves clients.
    Drained,
    /// As drained, and for ever. Once it holds no seat, it is no peer.
    Retired,
}

impl Standing {
    pub fn may_sit(self) -> bool {
        matches!(self, Self::Serving | Self::Spare)
    }
}

impl fmt::Display for Standing {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Serving => "serving",
            Self::Spare => "spare",
            Self::Drained => "drained",
            Self::Retired => "retired",
        })
    }
}

/// What the stewards sign to admit an operator.
pub fn admission(operator: PublicKey) -> Change {
    Change::Grant { role: Role::Inviter, keys: vec![operator] }
}

/// What the stewards sign to remove an operator, which retires all its nodes.
pub fn dismissal(operator: PublicKey) -> Change {
    Change::Revoke { keys: vec![operator], grants: Grants::Fall }
}
