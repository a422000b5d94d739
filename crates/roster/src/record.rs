//! What the roster's entries say.

use crate::version::{FIRST, V0_6, Version};
use borsh::{BorshDeserialize, BorshSerialize};
use keelway_format::{
    Action, Author, Change, Decree, DecreeProof, DiskId, Entry, Grants, Handover, NodeInfo, PublicKey, Role,
    Time, decode, encode,
};
use std::fmt;

/// How far ahead of the network's time an operator may date a ticket or a withdrawal.
pub const DATED_AHEAD_MS: u64 = 600_000;
/// A clock that is set to a wrong time zone is ahead by less than this.
const FAST_CLOCK_MS: u64 = 86_400_000;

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
    /// From an operator: it withdraws its tickets for the app `key`, or all that its former `key` signed, that are dated up to `through` or this entry's time,
    /// whichever is later. A `through` that is over [`DATED_AHEAD_MS`] ahead is cut down, since it would bar later tickets.
    Withdrawal { key: PublicKey, through: Time },
    /// From the stewards: the operator `new` takes the place of `old`, with its name, nodes and tickets.
    OperatorKey { old: PublicKey, new: PublicKey },
    /// From a node's operator: the node `old` is retired, and the same data folder goes on as `new`, at this URL.
    NodeKey { old: PublicKey, new: PublicKey, url: String },
    /// From the stewards, in a recovery: the encoded record that a lost entry of this author and time held.
    Repeated { author: Author, time: Time, record: Vec<u8> },
}

impl Record {
    pub fn action(&self) -> Action {
        Action::data(encode(self))
    }

    /// Whether its loss would undo what must never be undone. Every node keeps such an entry once it has counted, and a
    /// recovery of the roster repeats it.
    pub fn lasts(&self) -> bool {
        matches!(
            self,
            Self::Version(_) | Self::Withdrawal { .. } | Self::OperatorKey { .. } | Self::NodeKey { .. }
        )
    }

    /// Whether it is an operator's word on its own name or nodes.
    pub fn is_listing(&self) -> bool {
        matches!(self, Self::Name(_) | Self::Node(_) | Self::Standing(..))
    }

    /// The listing that it repeats from a survivor's tail, with its signer. That counts from version 13 on.
    pub fn repeated_listing(&self) -> Option<(PublicKey, Self)> {
        let Self::Repeated { author: Author::Key(signer), record, .. } = self else { return None };
        Some((*signer, decode(record).ok().filter(Self::is_listing)?))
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
            Self::Withdrawal { .. }
            | Self::OperatorKey { .. }
            | Self::NodeKey { .. }
            | Self::Repeated { .. } => V0_6,
        }
    }
}

/// What an entry says that [must last](Record::lasts), at first hand or as a recovery has repeated it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Lasting {
    pub author: Author,
    pub time: Time,
    pub record: Record,
    /// Whether it counts only if the stewards have signed the entry.
    pub needs_stewards: bool,
}

impl Lasting {
    pub fn of(entry: &Entry) -> Option<Self> {
        Self::said(decode(entry.write.payload()?).ok()?, entry.write.author(), entry.time)
    }

    pub fn said(record: Record, author: Author, time: Time) -> Option<Self> {
        let mut said = match record {
            Record::Repeated { author, time, record } => {
                let record = decode(&record).ok().filter(|record| !matches!(record, Record::Version(_)))?;
                Self { author, time, record, needs_stewards: true }
            }
            Record::Version(_) | Record::OperatorKey { .. } => {
                Self { author, time, record, needs_stewards: true }
            }
            _ => Self { author, time, record, needs_stewards: false },
        };
        if let Record::Withdrawal { through, .. } = &mut said.record
            && said.time.plus_ms(DATED_AHEAD_MS) < *through
        {
            // A clock that is only somewhat fast has dated tickets that count already.
            let is_near = *through <= said.time.plus_ms(FAST_CLOCK_MS);
            *through = said.time.plus_ms(if is_near { DATED_AHEAD_MS } else { 0 });
        }
        said.record.lasts().then_some(said)
    }

    /// What the stewards write for it in a roster that has lost it.
    pub fn repeat(&self) -> Record {
        match self.record {
            Record::Version(version) => Record::Version(version),
            _ => Record::Repeated { author: self.author, time: self.time, record: encode(&self.record) },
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

/// What the stewards sign, in this order, to replace an operator's key. Its nodes keep their right to write.
pub fn succession(old: PublicKey, new: PublicKey) -> [Action; 3] {
    let revocation = Change::Revoke { keys: vec![old], grants: Grants::Stand };
    [Action::change(admission(new)), Record::OperatorKey { old, new }.action(), Action::change(revocation)]
}
