//! What the node itself keeps on disk: records in the journal, and rows in the index.
//!
//! The rows are a checkpoint of the replicas at one place in the journal. Recovery reads them, then
//! replays the records after that place.

use super::ledger::Ledger;
use borsh::{BorshDeserialize, BorshSerialize};
use keelway_format::{
    Author, Certificate, Certified, Charter, Claim, Era, Hash, Head, Member, NsId, Prefix, Proof, PublicKey,
    Purpose, Seq, Time, verify_each,
};
use keelway_marks::rule;
use keelway_raft::{Base, Config, Index, Term, Vote};
use keelway_roster::version::{FIRST, V0_6, Version};
use keelway_store::Pos;
use std::sync::Arc;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Record {
    Replica(Prefix, Step),
    /// Committed entries from catch-up follow. Only the index refers to them.
    Import,
    /// What follows relies on the index up to this update, which was synced.
    Needs {
        epoch: u64,
    },
    /// The bytes from `offset` on of a record that is too long to be written whole. They follow, and the
    /// record counts once its last piece is there.
    Piece {
        offset: u64,
        is_last: bool,
    },
    /// A second copy of an entry's record. It counts only where a [`Checkpoint`] lists it.
    Copy(Prefix, Step),
    /// The heads that the update of this epoch has filed. Only a majority could state them again.
    Heads(u64, Vec<BatchHeads>),
    /// What follows may need a release that speaks this version. Its form never changes.
    DataVersion(Version),
    /// Heads that no update has filed yet.
    UncheckedHeads(UncheckedHeads),
}

impl Record {
    /// The certified heads that it holds.
    pub fn heads(self) -> impl Iterator<Item = Certified<Head>> {
        let batches = match self {
            Self::Heads(_, batches) => batches,
            Self::UncheckedHeads(heads) => heads.check(),
            _ => Vec::new(),
        };
        batches.into_iter().flat_map(BatchHeads::unpack)
    }

    /// The version that a release must speak in order to read this kind.
    pub(crate) fn since(&self) -> Version {
        match self {
            Self::Replica(..)
            | Self::Import
            | Self::Needs { .. }
            | Self::Piece { .. }
            | Self::Copy(..)
            | Self::Heads(..) => FIRST,
            Self::DataVersion(_) => V0_6,
            Self::UncheckedHeads(_) => keelway_roster::version::V0_7,
        }
    }
}

/// Certified heads of one batch, each with its place among the batch's items.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct BatchHeads(Arc<Certificate>, Vec<(Head, u32, Proof)>);

impl BatchHeads {
    pub(crate) fn pack(heads: &[Certified<Head>]) -> Vec<Self> {
        let bare = |head: &Certified<Head>| (head.item, head.position, head.proof.clone());
        let batches = heads.chunk_by(|a, b| Arc::ptr_eq(&a.certificate, &b.certificate));
        batches.map(|heads| Self(heads[0].certificate.clone(), heads.iter().map(bare).collect())).collect()
    }

    fn unpack(self) -> impl Iterator<Item = Certified<Head>> {
        let Self(certificate, heads) = self;
        let whole = move |(item, position, proof)| Certified {
            item,
            position,
            proof,
            certificate: certificate.clone(),
        };
        heads.into_iter().map(whole)
    }
}

/// A batch's heads, whose signatures are checked only if the record is ever read.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct UncheckedHeads {
    heads: BatchHeads,
    /// The digest of the certificate's statement, and the key of each signature. Those keys are a majority.
    digest: Hash,
    keys: Vec<PublicKey>,
}

impl UncheckedHeads {
    /// `claims` are those of the certificate, or none if it has been checked.
    pub(crate) fn new(heads: BatchHeads, claims: &[Claim]) -> Self {
        let digest = claims.first().map(|claim| claim.digest).unwrap_or_default();
        Self { heads, digest, keys: claims.iter().map(|claim| claim.key).collect() }
    }

    /// The heads, unless a signature is false.
    fn check(self) -> Vec<BatchHeads> {
        let Self { heads, digest, keys } = self;
        let claim = |(key, &(_, signature))| Claim { key, purpose: Purpose::Batch, digest, signature };
        let claims = Vec::from_iter(keys.into_iter().zip(&heads.0.signatures).map(claim));
        let is_good = !verify_each(&claims).contains(&false) || !rule("core.journalled_heads_are_checked");
        Vec::from_iter(is_good.then_some(heads))
    }
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Step {
    Create(Seat, Box<Origin>),
    Vote(Vote<Member>),
    /// The batch follows. It replaces any entries from `index` on.
    Entry {
        index: Index,
        term: Term,
        config: Option<Box<Config<Member>>>,
    },
    Cut {
        from: Index,
    },
    /// Catch-up has reached this position.
    Restore(Box<Origin>),
    Retire,
    /// Only 0.4.0 wrote it. The replica keeps its seat and its vote, and starts again with nothing.
    Discard,
    /// Only 0.4.0 wrote it. The replica is dropped, and leaves no tombstone.
    Abandon,
    /// This entry is committed. A replica that restarts and finds no leader can still apply up to it.
    Commit {
        index: Index,
        term: Term,
    },
}

/// A node's place on a committee.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Seat {
    pub member: Member,
    /// The generation in which it was admitted. A later charter that leaves it out removes it.
    pub generation: u64,
}

impl Seat {
    pub fn era(&self) -> Era {
        keelway_format::era_of(self.generation)
    }
}

/// A committed position, and the committee's own state there.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Origin {
    pub base: Base<Member>,
    pub ledger: Ledger,
    pub carved: Vec<Prefix>,
}

/// The key of a row.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub enum Row {
    /// A [`Checkpoint`].
    Replica(Prefix),
    /// The prefixes carved out of a committee. They change seldom and can be many.
    Carved(Prefix),
    /// The highest member number under which this node has left the committee, or has discarded its replica.
    Tombstone(Prefix),
    /// The generation is big-endian, so that handovers are read in order.
    Handover(Prefix, [u8; 8]),
    /// How many of the roster's entries are folded in, and its operators.
    Roster,
    /// A node that the roster has added or changed since the founding.
    Listing(PublicKey),
    /// The committee's latest generation that the roster holds.
    Posted(Prefix),
    /// The retention of a namespace that has one.
    Retained(NsId),
    /// An app's use, ticket and block.
    App(PublicKey),
    /// Up to 0.4.0, the end of a gap that catch-up had passed before it found the trim. It is ignored.
    Unexplained(NsId),
    /// The floor that the log has agreed for a namespace that has, or has had, a retention.
    Floor(NsId),
    /// A floor that a member reached alone under 0.1.0 or 0.2.0, until the log has agreed on one that is as high.
    Inherited(NsId),
    /// The node has looked on its disk for such floors, and for wishes that have no row.
    FloorsSought,
    /// The log time from which a catch-up has copied on one node's word, and that node.
    Unwitnessed(Prefix),
    /// An entry of the roster that bears on admissions. Its number is big-endian, so that they are read in order.
    Admission([u8; 8]),
    /// The operators whose admissions have fallen. A fold that has no such row is of 0.3.0 or earlier.
    Fallen,
    /// A namespace that has asked for a committee of its own, and may not have one yet.
    Wish(NsId),
    /// The root of the roster's entries that are folded in, with their number.
    RosterRoot,
    /// The scrubber's place, while a round that has lasted a while is under way.
    Scrubbed,
    /// A node that the roster listed before it was restored from backups, and lists no longer.
    LostListing(PublicKey),
    /// Only 0.4.0 wrote it, and it is ignored.
    Copied(Prefix),
    /// A decree, with its proof.
    Decree(Era),
    /// The [`Progress`] of a decreed committee's namespaces.
    Range(Era, Prefix),
    /// The latest certified head of the roster that this node has read entries under.
    RosterHead,
    /// The nodes that one entry of the roster has listed or retired. Its number is big-endian, as for an admission.
    Turnover([u8; 8]),
    /// The approvals of a committee's latest move, which its offers carry once the joint entry has left the log.
    Approvals(Prefix),
    /// A batch that a replica of this era did not know to be committed when a decree stopped it. Its place among them is big-endian.
    Unsettled(Era, Prefix, [u8; 8]),
    /// The committed entries from this number on of a batch that such a replica had yet to apply.
    Unapplied(NsId, Seq),
    /// What a writer has spent of its rates.
    Spent(NsId, Author),
    /// The version that a release must speak in order to read the other rows. Its form never changes.
    DataVersion,
    /// A withdrawal of tickets, by the key that it names and the key that signed it.
    Withdrawal(PublicKey, PublicKey),
    /// The bytes that an app has written and read through this node.
    Traffic(PublicKey),
    /// A [`keelway_recover::Withheld`].
    Withheld(NsId),
}

/// How far a node has come in making a decreed committee's namespaces those of the new era.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Progress {
    Archiving,
    Forgetting,
    /// It awaits the part of the seed that has this hash. `time` is the latest stamp so far.
    Loading {
        next: Hash,
        time: Time,
    },
    /// It takes its seat once this is on disk.
    Loaded {
        time: Time,
    },
    Done,
    /// As `Loaded`, for a seed that pins its members.
    Pinned {
        time: Time,
    },
}

impl Row {
    pub fn handover(charter: &Charter) -> Self {
        Self::Handover(charter.committee, charter.generation.to_be_bytes())
    }

    /// The version that a release must speak in order to read this kind.
    pub(crate) fn since(&self) -> Version {
        use Row::*;
        match self {
            Replica(_) | Carved(_) | Tombstone(_) | Handover(..) | Roster | Listing(_) | Posted(_)
            | Retained(_) | App(_) | Unexplained(_) | Floor(_) | Inherited(_) | FloorsSought
            | Unwitnessed(_) | Admission(_) | Fallen | Wish(_) | RosterRoot | Scrubbed | LostListing(_)
            | Copied(_) | Decree(_) | Range(..) | RosterHead | Turnover(_) | Approvals(_) | Unsettled(..)
            | Unapplied(..) | Spent(..) => FIRST,
            DataVersion | Withdrawal(..) | Traffic(_) => V0_6,
            Withheld(_) => keelway_roster::version::V0_7,
        }
    }

    pub fn holds_payloads(&self) -> bool {
        matches!(self, Self::Unsettled(..) | Self::Unapplied(..) | Self::Withheld(_))
    }
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Checkpoint {
    pub seat: Seat,
    pub(crate) vote: Vote<Member>,
    /// The last applied entry.
    pub base: Base<Member>,
    pub ledger: Ledger,
    /// The records of the entries after it, and then a [`Step::Commit`] if some of those are committed.
    pub tail: Vec<Pos>,
}
