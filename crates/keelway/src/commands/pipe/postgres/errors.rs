//! Sorts PostgreSQL's errors. Only the outages must be listed whole: any other error of a batch halves it.

use crate::commands::pipe::blame::Doubt;
use crate::outage::Outage;
use anyhow::anyhow;
use std::{error::Error as _, fmt::Display, io};
use tokio_postgres::{Error, error::DbError};

/// A lost connection, a conflict, a full disk, too many connections, a shutdown, a failing disk, a lock's or a session's
/// time-out, and a standby. Each is a code or the start of one.
const OUTAGES: [&str; 11] =
    ["080", "40", "53000", "53100", "53300", "57P", "58", "55P03", "25P03", "25P04", "25006"];
/// pgbouncer gives one code to all of its own errors, refused logins too, so only the words tell them apart.
const POOLERS_OUTAGES: [&str; 6] = [
    "server_login_retry",
    "cannot connect",
    "conn crashed",
    "shutting down",
    "no more connections",
    "_timeout",
];
/// A statement has run out of time, memory or temporary files. Where it has no rows to blame, that is an outage.
const STRAINS: [&str; 3] = ["57014", "53200", "53400"];
/// A bad value, a constraint, and a value that is too large.
const OF_A_ROW: [&str; 3] = ["22", "23", "54"];
/// Those among them that a migration or time often causes: a column with no value, and a used-up sequence.
const OF_EITHER: [&str; 2] = ["23502", "2200H"];

/// Whose fault it is that a statement with rows has failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    Outage,
    Batch(Doubt),
    /// The worker and the server cannot work together, as with a bad certificate.
    Connection,
}

impl Fault {
    pub fn of(error: &Error) -> Self {
        let Some(said) = error.as_db_error() else {
            let cause = error.source().and_then(|cause| cause.downcast_ref::<io::Error>());
            let is_lost =
                error.is_closed() || cause.is_some_and(|cause| cause.kind() != io::ErrorKind::InvalidData);
            return if is_lost { Self::Outage } else { Self::Connection };
        };
        let is_poolers =
            is_in(said, &["08P01"]) && POOLERS_OUTAGES.iter().any(|words| said.message().contains(words));
        match said.routine() {
            _ if is_in(said, &OUTAGES) || is_poolers => Self::Outage,
            // A trigger may choose any code for its exception.
            Some("exec_stmt_raise") => Self::Batch(Doubt::None),
            // A missing partition has the code of a broken check.
            Some("ExecFindPartition") => Self::Batch(Doubt::SetUp),
            _ if is_in(said, &OF_A_ROW) && !is_in(said, &OF_EITHER) => Self::Batch(Doubt::None),
            _ if is_in(said, &STRAINS) => Self::Batch(Doubt::Lasting),
            _ => Self::Batch(Doubt::SetUp),
        }
    }
}

fn is_in(error: &DbError, codes: &[&str]) -> bool {
    codes.iter().any(|start| error.code().code().starts_with(start))
}

/// A failure after which a new connection and a new claim may go on.
pub fn outage(what: impl Display) -> anyhow::Error {
    Outage::error(format_args!("PostgreSQL: {what}"))
}

/// An error that no row has caused.
pub fn failure(error: Error) -> anyhow::Error {
    let is_strain = error.as_db_error().is_some_and(|said| is_in(said, &STRAINS));
    let (is_outage, error) = (is_strain || Fault::of(&error) == Fault::Outage, anyhow!(error));
    if is_outage { outage(format_args!("{error:#}")) } else { error.context("PostgreSQL") }
}
