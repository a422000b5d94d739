//! What became of a write.

use crate::gathering::GatheredId;
use crate::point::Point;
use crate::receipt::HeldReceipt;
use keelway_format::{Era, NotYet, Refusal, Seq, Verdict, Write, WriteId};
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
    /// The bytes that the outcome is about. None if there are none that could ever land. The writes that
    /// an ordered writer has gathered all have their batch here.
    pub write: Option<Write>,
    /// The proof, if a committee judged this write.
    pub receipt: Option<HeldReceipt>,
    /// Its place in `write`, from 0, if it was gathered.
    pub place: Option<u32>,
}

impl Written {
    /// An outcome with no write and no receipt.
    pub fn bare(outcome: Outcome) -> Self {
        Self { outcome, write: None, receipt: None, place: None }
    }

    /// What [`crate::Draft::id`] takes to retry this write, in any client.
    pub fn printed_id(&self) -> Option<String> {
        let batch = self.id()?;
        Some(self.place.map_or_else(|| batch.to_string(), |place| GatheredId { batch, place }.to_string()))
    }

    /// That of `write`, which gathered writes share.
    pub fn id(&self) -> Option<WriteId> {
        self.write.as_ref().map(|write| write.body.id)
    }

    /// The era of its receipt. It is 0 unless a committee of a recovered namespace has judged the write.
    pub fn era(&self) -> Era {
        self.receipt.as_ref().map_or(0, |receipt| receipt.certificate().statement.era())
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
        let own = self.write.as_ref().filter(|_| self.place.is_none());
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
