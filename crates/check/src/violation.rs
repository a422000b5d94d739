//! The ways in which a run can break a promise.

use crate::policy::Forbidden;
use keelway_format::{NsId, Refusal, Seq};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    /// A saved write is never lost or changed.
    Durable,
    /// Readers see 1, 2, 3 and onward with no gap, duplicate or difference, and never go backward.
    OneSequence,
    /// Only keys that the policy allows write or read.
    Authorized,
    /// No number is given that could change.
    FinalNumbers,
    /// A refusal is true, and holds for ever.
    HonestOutcomes,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("namespace {ns}: {breach}")]
pub struct Violation {
    pub ns: NsId,
    pub breach: Breach,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Breach {
    #[error("a write was acknowledged at {seq}, but the log ends at {size}")]
    LostAck { seq: Seq, size: Seq },
    #[error("a write was acknowledged at {seq}, but that entry is another write")]
    ChangedAck { seq: Seq },
    #[error("two different writes were acknowledged at {seq}")]
    NumberReused { seq: Seq },
    #[error("one write was acknowledged at both {first} and {second}")]
    Renumbered { first: Seq, second: Seq },
    #[error("entries {first} and {second} have the same write ID")]
    Doubled { first: Seq, second: Seq },
    #[error("a batch is split at entry {seq}")]
    Split { seq: Seq },
    #[error("the log has entry {got} where {expected} belongs")]
    LogGap { expected: Seq, got: Seq },
    #[error("entry {seq} is stamped earlier than the one before it")]
    TimeBackward { seq: Seq },
    #[error("entry {seq} was saved after its deadline")]
    PastDeadline { seq: Seq },
    #[error("entry {seq} was to be saved only at {expected}")]
    UnexpectedSeq { seq: Seq, expected: Seq },
    #[error("entry {seq} is not preceded by the write that it had to follow")]
    OutOfOrder { seq: Seq },
    #[error("entry {seq} was first sent after entry {known} was known")]
    NumberedInThePast { seq: Seq, known: Seq },
    #[error("entry {seq} is not allowed: {why}")]
    Unauthorized { seq: Seq, why: Forbidden },
    #[error("entry {seq} is a write that no client sent")]
    NeverSent { seq: Seq },
    #[error("entry {seq} is malformed or has a bad signature")]
    Forged { seq: Seq },
    #[error("entry {seq} is a write that was refused because {why}")]
    RefusedInLog { seq: Seq, why: Refusal },
    #[error("a write was refused because {why}, which the log contradicts")]
    FalseRefusal { why: Refusal },
    #[error("a reader got entry {got} when {expected} was next")]
    Gap { expected: Seq, got: Seq },
    #[error("a reader got entry {got} again, when {expected} was next")]
    Repeated { expected: Seq, got: Seq },
    #[error("a reader got other content than the log has, somewhere in {first}..={last}")]
    Differs { first: Seq, last: Seq },
    #[error("a client saw entry {seq}, but the log ends at {size}")]
    LostRead { seq: Seq, size: Seq },
    #[error("a client that had seen entry {knew} was then told that the last is {told}")]
    Backward { knew: Seq, told: Seq },
    #[error("entry {seq} was given to a reader without the right to it")]
    Leaked { seq: Seq },
    #[error("its final log could not be read")]
    Unread,
}

impl Breach {
    pub fn promise(&self) -> Promise {
        use Breach::*;
        match self {
            LostAck { .. } | ChangedAck { .. } | LostRead { .. } | Unread => Promise::Durable,
            NumberReused { .. } | Renumbered { .. } | NumberedInThePast { .. } => Promise::FinalNumbers,
            Unauthorized { .. } | NeverSent { .. } | Forged { .. } | Leaked { .. } => Promise::Authorized,
            RefusedInLog { .. } | FalseRefusal { .. } | PastDeadline { .. } => Promise::HonestOutcomes,
            Doubled { .. }
            | Split { .. }
            | LogGap { .. }
            | TimeBackward { .. }
            | UnexpectedSeq { .. }
            | OutOfOrder { .. }
            | Gap { .. }
            | Repeated { .. }
            | Differs { .. }
            | Backward { .. } => Promise::OneSequence,
        }
    }
}
