//! The client's errors as the exceptions of `keelway._errors`.

use keelway_client::{ConnectError, Outcome, ReadError, Trust};
use pyo3::{exceptions::PyValueError, prelude::*};
use std::{fmt::Display, str::FromStr};

mod python {
    macro_rules! import {
        ($($name:ident)*) => { $(pyo3::import_exception!(keelway._errors, $name);)* };
    }
    import!(ConnectFailed Refused NotYet Unknown NotFound NotReader Trimmed Deleted ReadTimeout ProofFailed Closed);
}

pub fn closed() -> PyErr {
    python::Closed::new_err("the client is closed")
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
    let text = outcome.to_string();
    match outcome {
        Outcome::Refused(why) => python::Refused::new_err((text, why.code(), id)),
        Outcome::NotYet(why) => python::NotYet::new_err((text, why.code(), id)),
        Outcome::Unknown(why) => python::Unknown::new_err((text, why.code(), id)),
        Outcome::Saved(_) => unreachable!("a saved write is no error"),
    }
}

pub fn read_error(error: ReadError, trust: &Trust) -> PyErr {
    let text = error.to_string();
    match error {
        ReadError::NotFound => python::NotFound::new_err(text),
        ReadError::NotReader | ReadError::TokenExpired => python::NotReader::new_err(text),
        ReadError::Trimmed { floor } => python::Trimmed::new_err((text, floor)),
        ReadError::Deleted { at } => python::Deleted::new_err((text, at)),
        ReadError::Timeout(_) => python::ReadTimeout::new_err(text),
        ReadError::Fork(fork) => {
            python::ProofFailed::new_err((text, trust.directory().map(|directory| fork.to_file(&directory))))
        }
        ReadError::Diverged { .. } | ReadError::Behind { .. } | ReadError::BadPolicy(_) => {
            python::ProofFailed::new_err((text, None::<Vec<u8>>))
        }
        ReadError::Stopped => closed(),
    }
}

pub fn parse<T: FromStr<Err: Display>>(text: &str) -> PyResult<T> {
    let text = text.trim_start_matches('\u{feff}').trim();
    text.parse().map_err(|error| PyValueError::new_err(format!("{text:?}: {error}")))
}
