//! What can become of a request. An application that hears "refused" bids again under a new ID, so
//! a refusal must hold for ever, and is believed only when certified or plain from the bytes.

use crate::decree::Era;
use crate::ids::{Seq, Time};
use borsh::{BorshDeserialize, BorshSerialize};

/// A committee's final word on one write's exact bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Verdict {
    /// This write, or one with the same identity and content, is in the log at this number.
    Saved(Seq),
    Refused(Refusal),
}

/// Why a write is not in the log and never will be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum Refusal {
    #[error("the write is malformed")]
    Malformed,
    #[error("the write is over the limit of 1 MiB, or of 1,024 entries")]
    TooLarge,
    #[error("a signature does not match the write")]
    BadSignature,
    #[error("the namespace belongs to another network")]
    WrongNetwork,
    #[error("the key was revoked at {at}")]
    Revoked { at: Seq },
    #[error("the invitation's issuer was revoked at {at}")]
    IssuerRevoked { at: Seq },
    #[error("it names a key that was revoked at {at}, and a revocation is for ever")]
    NamesRevokedKey { at: Seq },
    #[error("the invitation has expired")]
    InvitationExpired,
    #[error("the namespace is closed")]
    Closed,
    #[error("the namespace was deleted at {at}")]
    Deleted { at: Seq },
    #[error("entry {at} has this write's ID and other content")]
    Conflict { at: Seq },
    #[error("the expected number is taken: the last is {last}")]
    SeqPassed { last: Seq },
    #[error("the write's deadline passed before it was saved")]
    Expired { now: Time },
    #[error("the write that had to come first was never saved")]
    PredecessorLost,
    /// Only a client says this, of a write that it has not signed. No node sends it.
    #[error("the closing time is more than a day in the past: check its unit, or use close to close now")]
    ClosingTimePast,
}

/// Why a write was turned away now. A copy of it could still land before its deadline.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum NotYet {
    #[error("there is no such namespace")]
    NoNamespace,
    #[error("the key is not a writer")]
    NotWriter,
    #[error("the signers lack the right to make this change")]
    NotEntitled,
    #[error("the expected number is not next: the last is {last}")]
    SeqAhead { last: Seq },
    #[error("the write that must come first is not saved yet")]
    PredecessorMissing,
    #[error("the deadline is too far ahead of the network's time")]
    DeadlineTooFar { now: Time },
    #[error("creating a namespace on this network needs an operator's ticket")]
    NoTicket,
    #[error("the app is over its quota")]
    OverQuota,
    #[error("the operator has blocked the app")]
    Blocked,
    #[error("the committee's disks are nearly full")]
    DiskFull,
    /// A client that is too old to name an era reads this as `stale_copy`, which asks for an upgrade.
    #[error(
        "it means entries of another era, whose numbers a recovery has given again: read the log again, and pass \
         the cursor, receipt or head that this gives, or its `era`. Without one, a write means era 0"
    )]
    OtherEra,
    #[error(
        "the namespace is frozen in era {era}, after a recovery, until its owners run `keelway ns resume`"
    )]
    Frozen { era: Era },
    #[error("the key is over the namespace's limit for each key: try again in {retry_ms} ms")]
    OverRate { retry_ms: u64 },
    #[error("the payload is over the namespace's limit of {max_payload} bytes")]
    OverSize { max_payload: u32 },
    /// A client that names no [version](crate::version) gets `NotEntitled`.
    #[error(
        "the namespace would close less than its extension after its last data: sign it with a `close_at` of \
         {close_at} or later"
    )]
    ClosesEarly { close_at: Time },
    /// Such a client gets `NotEntitled` for this too.
    #[error(
        "the network cannot place the namespace as it asks: its sites must have a node for each member, of enough \
         operators. Name more sites or fewer members: see `keelway status --nodes`"
    )]
    Unplaceable,
    #[error(
        "its automatic ID, or that of the write before it, expired over an hour ago, and the namespace forgets such \
         IDs with their entries: it may have been saved, so look in the log or its archive before you write it again"
    )]
    Forgotten,
    #[error("the app's ticket has lapsed, or its operator has withdrawn it")]
    TicketLapsed,
    #[error("this client is too old for what the namespace now uses: upgrade it")]
    Outdated,
    #[error("the namespace takes no batches until its owners turn on its setting `batches`")]
    NoBatches,
    #[error("the batch is more than the key may write at once: at most {entries} entries and {bytes} bytes")]
    OverBurst { entries: u32, bytes: u32 },
    #[error("the network is too old for this write: its stewards must run `keelway network upgrade`")]
    NetworkOutdated,
    /// A client signs a grant of its own again by itself. No invitation counts for that role any more.
    #[error(
        "entry {at} withdrew that role from the key, and only a grant that is signed since then gives it back"
    )]
    Withdrawn { at: Seq },
    #[error(
        "only owners and admins may withdraw roles here, until one of them turns on the setting `withdrawals`"
    )]
    NoWithdrawals,
    /// A client signs a resumption or a takeover of its own again by itself. The recovered log ends at `last`.
    #[error(
        "the recovery of era {era} keeps only the entries up to {kept} for sure, and a resumption must say so: sign it \
         again, with no expected number"
    )]
    Withheld { era: crate::Era, kept: Seq, last: Seq },
}

/// An answer that nobody certifies. Whoever sends a false one costs the client time, no more.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum Decline {
    /// The client believes this only if its own check of the bytes agrees.
    #[error("{0}")]
    Invalid(Refusal),
    #[error("{0}")]
    NotYet(NotYet),
    #[error("the node is busy")]
    Busy { retry_ms: u32 },
    #[error("the namespace's committee has no leader that can reach a majority")]
    Unavailable,
    #[error("the key may not read this namespace")]
    NotReader,
    #[error("the reader's token has expired or lasts too long")]
    TokenTime { now: Time },
    #[error("entries below {floor} were trimmed")]
    Trimmed { floor: Seq },
    #[error("the namespace was deleted at {at}")]
    Deleted { at: Seq },
}

impl Refusal {
    /// The word by which programs know it, on the command line and over HTTP.
    pub fn code(self) -> &'static str {
        match self {
            Self::Malformed => "malformed",
            Self::TooLarge => "too_large",
            Self::BadSignature => "bad_signature",
            Self::WrongNetwork => "wrong_network",
            Self::Revoked { .. } => "revoked",
            Self::IssuerRevoked { .. } => "issuer_revoked",
            Self::NamesRevokedKey { .. } => "names_revoked_key",
            Self::InvitationExpired => "invitation_expired",
            Self::Closed => "closed",
            Self::Deleted { .. } => "deleted",
            Self::Conflict { .. } => "conflict",
            Self::SeqPassed { .. } => "seq_passed",
            Self::Expired { .. } => "expired",
            Self::PredecessorLost => "predecessor_lost",
            Self::ClosingTimePast => "closing_time_past",
        }
    }
}

impl NotYet {
    /// The word by which programs know it, on the command line and over HTTP.
    pub fn code(self) -> &'static str {
        match self {
            Self::NoNamespace => "no_namespace",
            Self::NotWriter => "not_writer",
            Self::NotEntitled => "not_entitled",
            Self::SeqAhead { .. } => "seq_ahead",
            Self::PredecessorMissing => "predecessor_missing",
            Self::DeadlineTooFar { .. } => "deadline_too_far",
            Self::NoTicket => "no_ticket",
            Self::OverQuota => "over_quota",
            Self::Blocked => "blocked",
            Self::DiskFull => "disk_full",
            Self::OtherEra => "other_era",
            Self::Frozen { .. } => "frozen",
            Self::OverRate { .. } => "over_rate",
            Self::OverSize { .. } => "over_size",
            Self::ClosesEarly { .. } => "closes_early",
            Self::Unplaceable => "unplaceable",
            Self::Forgotten => "forgotten",
            Self::TicketLapsed => "ticket_lapsed",
            Self::Outdated => "outdated",
            Self::NoBatches => "no_batches",
            Self::OverBurst { .. } => "over_burst",
            Self::NetworkOutdated => "network_outdated",
            Self::Withdrawn { .. } => "withdrawn",
            Self::NoWithdrawals => "no_withdrawals",
            Self::Withheld { .. } => "withheld",
        }
    }
}
