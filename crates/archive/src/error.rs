//! Why archiving, or reading an archive, stopped.

use crate::Part;
use keelway_client::format::{NotYet, Seq};
use keelway_client::{ExportError, Outcome, ReadError};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{0}")]
    Usage(String),
    /// The message holds the whole chain of causes.
    #[error("the archive's store failed: {0}")]
    Store(String),
    #[error("the archive's store refuses: {cure}. It said: {said}")]
    Refused { cure: &'static str, said: String },
    #[error("there is no archive of this namespace at that place")]
    NoArchive,
    #[error("the archive lacks entries {first} to {last}: put their parts back, or go on after them")]
    Missing { first: Seq, last: Seq },
    #[error(
        "entries {first} to {last} were trimmed and are not in the archive: put their parts back, or start a new \
         archive in another place"
    )]
    Overtaken { first: Seq, last: Seq },
    #[error(
        "the archive's entries up to {last} are not the live log's: start a new archive in another place"
    )]
    OtherHistory { last: Seq },
    #[error("{name} in the archive is damaged: {why}")]
    Damaged { name: String, why: String },
    #[error("the archive is whole, but the trim was not saved: {0}")]
    Trim(Outcome),
    /// The archiver starts again by itself.
    #[error("the namespace was recovered meanwhile")]
    Recovered,
    #[error(transparent)]
    Live(#[from] ExportError),
}

impl Error {
    pub(crate) fn damaged(part: Part, why: impl ToString) -> Self {
        Self::Damaged { name: part.to_string(), why: why.to_string() }
    }

    pub(crate) fn is_divergence(&self) -> bool {
        matches!(self, Self::Live(ExportError::Read(ReadError::Diverged { .. })))
    }

    /// Whether an outage of the store or of the network can explain it, or a recovery that is under way.
    pub fn may_pass(&self) -> bool {
        matches!(
            self,
            Self::Store(_)
                | Self::Trim(Outcome::Unknown(_) | Outcome::NotYet(NotYet::Frozen { .. }))
                | Self::Live(
                    ExportError::Unsettled(_)
                        | ExportError::Read(ReadError::Timeout(_) | ReadError::Frozen { .. })
                )
        )
    }
}

impl From<ReadError> for Error {
    fn from(error: ReadError) -> Self {
        Self::Live(error.into())
    }
}
