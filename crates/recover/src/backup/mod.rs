//! A backup: one node's committed entries under one prefix, with all that proves them.
//!
//! The file holds a [`Record::Start`], the node's decrees, handovers, tickets and notes, its namespaces, and a
//! [`Record::End`]. The roster is the first namespace, and the others ascend by ID. A namespace is a [`Claim`], the
//! remains of its trimmed entries, and then the rest of them. A [`Gap`] stands for those that are damaged on the node.
//!
//! A trim can overtake a backup that runs online. The namespace is then claimed again, and its last claim counts.

pub(crate) mod check;
mod erase;
pub(crate) mod expiry;
mod export;
pub(crate) mod gaps;
pub(crate) mod read;
pub(crate) mod stock;
mod supersede;
mod write;

pub use check::{Spread, Task, in_turn};
pub use erase::copy_only;
pub use export::{ExportError, Exported, export};
pub use read::{BackupError, Contents, founding_of, is_backup, skim, verify};
pub use supersede::outlasts;
pub use write::{Backup, Source};

use crate::frames::Kind;
use borsh::{BorshDeserialize, BorshSerialize};
use keelway_format::{
    Certified, DecreeProof, Era, FirstPolicy, Handover, Hash, Head, NsId, Prefix, PublicKey, Run, Seq,
    Ticket, Time,
};
use keelway_store::{Ending, Remains};
use std::sync::Arc;

const BACKUP: Kind = Kind { magic: *b"keelwayb", name: "backup" };

/// Backups are stored, so new kinds go last.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(crate) enum Record {
    Remains(Box<Remains>),
    Entries(Entries),
    Start {
        founding: Arc<FirstPolicy>,
        origin: Origin,
    },
    Decree(Arc<DecreeProof>),
    Handover(Box<Handover>),
    Ticket(Box<Ticket>),
    Namespace(Box<Claim>),
    End,
    Gap(Gap),
    /// The next claim is of the same namespace, and its remains go on from those so far.
    Overtaken,
    /// In place of [`Record::Namespace`], for a claim that has [`Claim::drops`].
    NamespaceWithDrops(Box<Claim>, Drops),
    /// [`Origin::ending`], in the preface.
    Stopped(Ending),
    /// In the preface.
    Note(Box<Note>),
    /// Gaps and entries past the claim's size follow.
    Overhang(Overhang),
    /// The namespace's root at this size, by which a plan can tell whether another copy's entries fit a gap.
    Root(Seq, Hash),
    /// The policy entries of the invitations that were used in the next gaps. They show whom an inviter may revoke.
    Uses(Vec<keelway_format::Entry>),
}

/// What a node knows beside its namespaces, and a plan needs if that node is lost.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Note {
    /// Whether an operator had chosen the members of one of its committees, as of this generation.
    Seat { committee: Prefix, generation: u64, is_pinned: bool },
    /// The roster's first entry, or the next change of stewards.
    Stewards(keelway_format::Entry),
    /// A revocation in a batch that it does not know to be committed.
    Doubted(keelway_format::Write),
    /// An entry of the roster that [must last](keelway_roster::Record::lasts).
    Lasting(keelway_format::Entry),
    /// Entries in a batch that it does not know to be committed. This kind and the next two are of version 13.
    Unsettled(crate::Committed),
    /// What it holds back from a frozen namespace, or had not settled when a decree stopped its replica.
    Withheld(crate::Withheld),
    /// Its copies hold all that this committee of this era has stamped before `time`.
    Settled { committee: Prefix, era: Era, time: Time },
}

impl Record {
    fn claiming(claim: Claim) -> Self {
        match claim.drops.clone() {
            drops if drops == Drops::default() => Self::Namespace(claim.into()),
            drops => Self::NamespaceWithDrops(claim.into(), drops),
        }
    }

    /// Whether these bytes encode one of the first two kinds, which hold a namespace's data.
    fn is_data(encoded: &[u8]) -> bool {
        matches!(encoded, [0 | 1, ..])
    }
}

/// Who made a backup, when, and of what. Nothing proves it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Origin {
    pub node: PublicKey,
    pub time: Time,
    pub prefix: Prefix,
    /// Of the folder, unless its node was running.
    #[borsh(skip)]
    pub ending: Option<Ending>,
}

/// Consecutive entries of the namespace that was claimed last.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Entries {
    pub first: Seq,
    pub runs: Vec<Run>,
    /// The last of them that is an old use of an invitation.
    pub old_through: Option<Seq>,
}

/// Entries of the namespace that was claimed last, which the node could not read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Gap {
    pub first: Seq,
    pub last: Seq,
}

/// Committed entries that lie behind a damaged batch in the journal, so that the node cannot work out their root.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Overhang {
    pub last: Seq,
    /// Whether the node knows of a later era than the claim's, whose `Resume` may be among them or in a gap.
    pub may_be_resumed: bool,
}

/// What a backup says of its copy of a namespace. Copies are ranked by their claims, and the best is then checked.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Claim {
    pub ns: NsId,
    /// 0 if the namespace left the node while it was being read.
    pub size: Seq,
    pub root: Hash,
    /// The era of its latest `Resume`.
    pub resumed: Era,
    /// The first entry that no trim or retention has dropped.
    pub floor: Seq,
    /// Whether a retention has set that floor, and not an entry.
    pub is_retained: bool,
    pub head: Option<Certified<Head>>,
    /// False if the node was copying trimmed entries, and had not reached the trim that allows that.
    /// It is also false if the node could not read the policy or the remains.
    pub is_usable: bool,
    #[borsh(skip)]
    pub drops: Drops,
}

/// What a node knows of a namespace's dropped entries, beside its copy.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Drops {
    /// The [leave](crate::leave) for its floor, if the copy's own entries do not allow that.
    pub leave: Vec<keelway_format::Entry>,
    /// A higher floor that the log has agreed for a retention, and that the node has yet to check and reach.
    pub agreed: Option<Seq>,
}

/// The order of a backup's namespaces.
pub(crate) fn place(ns: NsId, network: NsId) -> (bool, NsId) {
    (ns != network, ns)
}
