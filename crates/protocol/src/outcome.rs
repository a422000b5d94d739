//! What became of a write.

use crate::gathering::GatheredId;
use crate::point::Point;
use crate::receipt::HeldReceipt;
use keelway_format::{Certified, Era, NotYet, Receipt, Refusal, Seq, Verdict, Write, WriteId};
use std::ops::RangeInclusive;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Outcome {
    /// In the log at this number. A batch's other entries follow it.
    #[error("saved at {0}")]
    Saved(Seq),
    /// Not in the log, and these bytes never will be.
    #[error("refused: {0}")]
    Refused(Refusal),
    /// Turned away now, on a node's word. A copy could still land before the deadline.
    #[error("not yet: {0}")]
    NotYet(NotYet),
    /// No answer that can be trusted. Submit the same write again to find out.
    #[error("unknown: {0}")]
    Unknown(Doubt),
}

impl From<Verdict> for Outcome {
    fn from(verdict: Verdict) -> Self {
        match verdict {
            Verdict::Saved(seq) => Self::Saved(seq),
            Verdict::Refused(why) => Self::Refused(why),
        }
    }
}

/// The last thing that stood between a request and its answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Doubt {
    #[error("no node could be reached")]
    Unreachable,
    #[error("no answer came in time")]
    NoAnswer,
    #[error("the node is busy")]
    Busy,
    #[error("the namespace's committee has no leader that can reach a majority")]
    Unavailable,
    #[error("the client has too many open writes")]
    Overloaded,
    #[error("the client was shut down")]
    Stopped,
}

impl Doubt {
    /// The word by which programs know it, on the command line and over HTTP.
    pub fn code(self) -> &'static str {
        match self {
            Self::Busy | Self::Overloaded => "busy",
            Self::Unavailable => "unavailable",
            Self::Unreachable | Self::NoAnswer | Self::Stopped => "timeout",
        }
    }
}

#[derive(Clone, Debug)]
#[must_use = "a write may not have been saved"]
pub struct Written {
    pub outcome: Outcome,
    /// The bytes that the outcome is about. None if there are none that could ever land, unless it was `gathered`.
    /// Gathered writes share their batch's bytes, so retry one by its [printed ID](Written::printed_id).
    pub write: Option<Write>,
    /// The proof, if a committee judged this write.
    pub receipt: Option<HeldReceipt>,
    /// Its batch's ID and its place there, if an ordered writer gathered it.
    pub gathered: Option<GatheredId>,
    /// The era of the policy that shows it as saved, if it was found there and not sent.
    pub found_in: Era,
}

impl Written {
    /// An outcome with no write and no receipt.
    pub fn bare(outcome: Outcome) -> Self {
        Self { outcome, write: None, receipt: None, gathered: None, found_in: 0 }
    }

    /// The outcome of a change that a policy of this era has already, as entry `seq`.
    pub fn found(seq: Seq, era: Era) -> Self {
        Self { found_in: era, ..Self::bare(Outcome::Saved(seq)) }
    }

    /// What [`crate::Draft::id`] takes to retry this write, in any client.
    pub fn printed_id(&self) -> Option<String> {
        self.gathered.map(|id| id.to_string()).or_else(|| Some(self.id()?.to_string()))
    }

    /// That of `write`, which gathered writes share.
    pub fn id(&self) -> Option<WriteId> {
        self.gathered.map(|id| id.batch).or(self.write.as_ref().map(|write| write.body.id))
    }

    /// The receipt, if it proves the outcome to others. That of a gathered write's retry does so only if the key could
    /// read the whole batch.
    pub fn certified(&self) -> Option<Certified<Receipt>> {
        let receipt = self.receipt.as_ref()?.certified();
        (matches!(receipt.item.verdict, Verdict::Saved(_)) == self.saved().is_ok()).then_some(receipt)
    }

    /// The era of its receipt, or of the policy in which it was found. It is 0 unless the namespace has been recovered.
    pub fn era(&self) -> Era {
        self.receipt.as_ref().map_or(self.found_in, |receipt| receipt.certificate().statement.era())
    }

    /// The entry with its era, if a receipt shows the write as saved.
    pub fn point(&self) -> Option<Point> {
        let (ns, (seq, last), era) =
            (self.receipt.as_ref()?.receipt().ns, self.seqs().ok()?.into_inner(), self.era());
        Some(if last == seq {
            Point::Entry { ns, seq, era }
        } else {
            Point::Batch { ns, first: seq, last, era }
        })
    }

    /// The numbers of all the caller's entries, or else the outcome as an error. Only a batch has several.
    pub fn seqs(&self) -> Result<RangeInclusive<Seq>, Outcome> {
        let own = self.write.as_ref().filter(|_| self.gathered.is_none());
        self.saved()
            .map(|first| first..=first + own.map_or(1, |write| Seq::from(write.body.action.entries())) - 1)
    }

    /// The write's number, or else its outcome as an error.
    pub fn saved(&self) -> Result<Seq, Outcome> {
        match self.outcome {
            Outcome::Saved(seq) => Ok(seq),
            other => Err(other),
        }
    }
}
