//! Exit codes. Scripts decide by them whether to retry, so each means one thing in every command.

use crate::print::Unprinted;
use keelway_bench::Ending;
use keelway_client::{ConnectError, ExportError, GroupError, Outcome, ReadError};
use std::{fmt, io};

/// Ordered so that the greatest of several is the one that most needs attention.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Exit {
    Done,
    Refused,
    /// Also: not found, or not allowed to read.
    NotYet,
    Unknown,
    Local,
    Usage,
    /// A proof or a promise failed.
    Broken,
}

/// An error that has its own exit code.
#[derive(Debug, thiserror::Error)]
#[error("{message}")]
struct Failure {
    exit: Exit,
    message: String,
}

impl Exit {
    pub fn code(self) -> u8 {
        match self {
            Self::Done => 0,
            Self::Local => 1,
            Self::Usage => 2,
            Self::Refused => 3,
            Self::Unknown => 4,
            Self::NotYet => 5,
            Self::Broken => 6,
        }
    }

    pub fn because(self, message: impl fmt::Display) -> anyhow::Error {
        Failure { exit: self, message: message.to_string() }.into()
    }

    /// A benchmark that could not run is a local failure, whatever stopped it.
    pub fn of_run(ending: anyhow::Result<Ending>) -> anyhow::Result<Self> {
        match ending.map_err(|error| Self::Local.because(format_args!("{error:#}")))? {
            Ending::Kept => Ok(Self::Done),
            Ending::Missed => Ok(Self::Unknown),
            Ending::Broken => Ok(Self::Broken),
        }
    }

    pub fn of(error: &anyhow::Error) -> Self {
        if let Some(failure) = error.downcast_ref::<Failure>() {
            failure.exit
        } else if let Some(outcome) = error.downcast_ref::<Outcome>() {
            (*outcome).into()
        } else if let Some(error) = error.downcast_ref::<ReadError>() {
            error.into()
        } else if let Some(error) = error.downcast_ref::<GroupError>() {
            match error {
                GroupError::Read(error) => error.into(),
                GroupError::Write(outcome) => (*outcome).into(),
                GroupError::Trimmed => Self::NotYet,
                GroupError::Usage(_) | GroupError::Place { .. } => Self::Usage,
            }
        } else if let Some(error) = error.downcast_ref::<ExportError>() {
            error.into()
        } else if let Some(error) = error.downcast_ref::<keelway_archive::Error>() {
            error.into()
        } else if let Some(error) = error.downcast_ref::<ConnectError>() {
            error.into()
        } else if error.downcast_ref::<io::Error>().is_some_and(|e| e.kind() == io::ErrorKind::BrokenPipe) {
            Self::Done
        } else {
            Self::Local
        }
    }
}

/// For a command that writes as it goes. If its output fails, nobody learns what became of the writes
/// in flight. A closed pipe ends it quietly, but not as done.
pub fn unknown_if_unheard(result: anyhow::Result<Exit>) -> anyhow::Result<Exit> {
    result.or_else(|error| match Exit::of(&error) {
        Exit::Done => Ok(Exit::Unknown),
        _ if error.is::<Unprinted>() => Err(Exit::Unknown.because(format_args!("{error:#}"))),
        _ => Err(error),
    })
}

impl From<Outcome> for Exit {
    fn from(outcome: Outcome) -> Self {
        match outcome {
            Outcome::Saved(_) => Self::Done,
            Outcome::Refused(_) => Self::Refused,
            Outcome::NotYet(_) => Self::NotYet,
            Outcome::Unknown(_) => Self::Unknown,
        }
    }
}

impl From<&ReadError> for Exit {
    fn from(error: &ReadError) -> Self {
        use ReadError::*;
        match error {
            NotFound
            | NotReader
            | Foreign
            | TokenExpired
            | Outdated
            | Trimmed { .. }
            | Deleted { .. }
            | Frozen { .. }
            | Undecided { .. } => Self::NotYet,
            Timeout(_) | Stopped => Self::Unknown,
            Held { .. } => Self::Local,
            Fork(_) | BadPolicy(_) | Diverged { .. } | Behind { .. } => Self::Broken,
        }
    }
}

impl From<&ExportError> for Exit {
    fn from(error: &ExportError) -> Self {
        match error {
            ExportError::Read(error) => error.into(),
            ExportError::Empty { .. } => Self::NotYet,
            ExportError::TwoPolicies => Self::Broken,
            ExportError::Unsettled(_) => Self::Unknown,
        }
    }
}

impl From<&keelway_archive::Error> for Exit {
    fn from(error: &keelway_archive::Error) -> Self {
        use keelway_archive::Error::*;
        match error {
            Usage(_) => Self::Usage,
            Store(_) | Refused { .. } => Self::Local,
            Recovered => Self::Unknown,
            NoArchive => Self::NotYet,
            Missing { .. } | Overtaken { .. } | OtherHistory { .. } | Damaged { .. } => Self::Broken,
            Trim(outcome) => (*outcome).into(),
            Live(error) => error.into(),
        }
    }
}

impl From<&ConnectError> for Exit {
    fn from(error: &ConnectError) -> Self {
        match error {
            ConnectError::Failed { .. } | ConnectError::Stopped => Self::Unknown,
            ConnectError::BadUrl(_) => Self::Usage,
            ConnectError::NoUrls => Self::Local,
        }
    }
}
