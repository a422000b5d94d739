//! The client's errors as the exceptions of `keelway._errors`.

use keelway_client::{AppError, ConnectError, Outcome, ReadError, Trust, format::NotYet, format::NsId};
use pyo3::{exceptions::PyValueError, prelude::*};
use std::{fmt::Display, str::FromStr};

/// A message quotes only the start of a bad value, which may be most of a secret.
const QUOTED_CHARS: usize = 16;

mod python {
    macro_rules! import {
        ($($name:ident)*) => { $(pyo3::import_exception!(keelway._errors, $name);)* };
    }
    import!(ConnectFailed Refused NotYet Unknown NotFound NotReader Foreign Outdated Trimmed Deleted ReadTimeout ProofFailed Diverged Frozen Held Closed);
}

pub fn closed() -> PyErr {
    python::Closed::new_err("the client is closed")
}

pub fn proof_failed(why: impl Display) -> PyErr {
    python::ProofFailed::new_err((why.to_string(), None::<Vec<u8>>))
}

pub fn read_timeout(why: String) -> PyErr {
    python::ReadTimeout::new_err(why)
}

pub fn connect_error(error: ConnectError) -> PyErr {
    match error {
        ConnectError::NoUrls | ConnectError::BadUrl(_) => PyValueError::new_err(error.to_string()),
        ConnectError::Failed { .. } => python::ConnectFailed::new_err(error.to_string()),
        ConnectError::Stopped => closed(),
    }
}

/// `outcome` is any but `Saved`.
pub fn write_error(outcome: Outcome, id: Option<String>) -> PyErr {
    write_error_saying(outcome.to_string(), outcome, id)
}

/// It names the namespace that failed. It has no ID, since the call is repeated whole.
pub fn app_error(error: AppError, trust: &Trust) -> Raised {
    let ns = error.ns();
    match error.written().map(|written| written.outcome) {
        Ok(outcome) => {
            Raised { error: write_error_saying(format!("in {ns}: {outcome}"), outcome, None), ns: Some(ns) }
        }
        Err(error) => Subject::of(ns).error(error, trust),
    }
}

fn write_error_saying(text: String, outcome: Outcome, id: Option<String>) -> PyErr {
    match outcome {
        Outcome::Refused(why) => python::Refused::new_err((text, why.code(), id)),
        Outcome::NotYet(why @ NotYet::OverRate { retry_ms }) => {
            python::NotYet::new_err((text, why.code(), id, retry_ms as f64 / 1000.0))
        }
        Outcome::NotYet(why) => python::NotYet::new_err((text, why.code(), id)),
        Outcome::Unknown(why) => python::Unknown::new_err((text, why.code(), id)),
        Outcome::Saved(_) => unreachable!("a saved write is no error"),
    }
}

/// The namespace that a read is about, and the name or ID by which the caller gave it.
#[derive(FromPyObject)]
#[pyo3(from_item_all)]
pub struct Subject {
    #[pyo3(from_py_with = ns_id)]
    pub ns: NsId,
    pub given: String,
}

fn ns_id(text: &Bound<PyAny>) -> PyResult<NsId> {
    parse(text.extract()?)
}

impl Subject {
    pub fn of(ns: NsId) -> Self {
        Self { ns, given: ns.to_string() }
    }

    pub fn error(&self, error: ReadError, trust: &Trust) -> Raised {
        let error = read_error(format!("{:?}: {error}", self.given), error, trust);
        Raised { error, ns: Some(self.ns) }
    }
}

/// An error whose exception is made only on the way out to Python. Making one lets other threads run, and
/// one of those could wait, with the interpreter's lock, for a lock that this thread holds.
pub struct Raised {
    error: PyErr,
    ns: Option<NsId>,
}

impl From<PyErr> for Raised {
    fn from(error: PyErr) -> Self {
        Self { error, ns: None }
    }
}

impl From<std::io::Error> for Raised {
    fn from(error: std::io::Error) -> Self {
        PyErr::from(error).into()
    }
}

/// The exception as a value, for a failure that ends nothing.
impl<'py> IntoPyObject<'py> for Raised {
    type Target = pyo3::exceptions::PyBaseException;
    type Output = Bound<'py, Self::Target>;
    type Error = std::convert::Infallible;

    fn into_pyobject(self, py: Python<'py>) -> Result<Self::Output, Self::Error> {
        PyErr::from(self).into_pyobject(py)
    }
}

impl From<Raised> for PyErr {
    fn from(Raised { error, ns }: Raised) -> Self {
        let Some(ns) = ns else { return error };
        Python::attach(|py| error.value(py).setattr("ns", ns.to_string())).err().unwrap_or(error)
    }
}

fn read_error(text: String, error: ReadError, trust: &Trust) -> PyErr {
    match error {
        ReadError::NotFound => python::NotFound::new_err(text),
        ReadError::NotReader | ReadError::TokenExpired => python::NotReader::new_err(text),
        ReadError::Foreign => python::Foreign::new_err(text),
        ReadError::Held { seq, .. } => python::Held::new_err((text, seq)),
        ReadError::Outdated => python::Outdated::new_err(text),
        ReadError::Trimmed { floor } => python::Trimmed::new_err((text, floor)),
        ReadError::Deleted { at } => python::Deleted::new_err((text, at)),
        ReadError::Frozen { era } | ReadError::Undecided { era, .. } => python::Frozen::new_err((text, era)),
        ReadError::Diverged { at, recovery: Some(recovery) } => {
            let lost: Vec<String> = recovery.decree.lost.iter().map(ToString::to_string).collect();
            let (decree, cursor) = ((recovery.decree.era, lost), recovery.cursor);
            python::Diverged::new_err((text, at, recovery.kept, cursor.to_string(), decree))
        }
        ReadError::Timeout(_) => python::ReadTimeout::new_err(text),
        ReadError::Fork(fork) => {
            python::ProofFailed::new_err((text, trust.directory().map(|directory| fork.to_file(&directory))))
        }
        ReadError::Diverged { .. } | ReadError::Behind { .. } | ReadError::BadPolicy(_) => proof_failed(text),
        ReadError::Stopped => closed(),
    }
}

pub fn parse<T: FromStr<Err: Display>>(text: &str) -> PyResult<T> {
    let text = text.trim_start_matches('\u{feff}').trim();
    text.parse().map_err(|error| {
        let start: String = text.chars().take(QUOTED_CHARS).collect();
        let more = if start.len() < text.len() { "…" } else { "" };
        PyValueError::new_err(format!("{start:?}{more}: {error}"))
    })
}
