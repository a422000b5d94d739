//! The fields of a policy, from the keywords of `Client.set`.

use crate::errors::parse;
use crate::key::time;
use keelway_client::format::{Rate, Setting};
use pyo3::{exceptions::PyValueError, prelude::*};

pub fn setting(name: &str, value: &Bound<PyAny>) -> PyResult<Setting> {
    let seconds = || value.extract::<Option<f64>>();
    Ok(match name {
        "public" => Setting::Public(value.extract()?),
        "open" => Setting::Open(value.extract()?),
        "close_at" => Setting::CloseAt(seconds()?.map(time).transpose()?),
        "recovery" => {
            Setting::Recovery(value.extract::<Option<String>>()?.as_deref().map(parse).transpose()?)
        }
        "max_age" => Setting::MaxAge(seconds()?.map(age_ms).transpose()?),
        "max_bytes" => Setting::MaxBytes(value.extract()?),
        "own_committee" => Setting::OwnCommittee(value.extract()?),
        "members" => Setting::Members(value.extract()?),
        "sites" => Setting::Sites(value.extract()?),
        "max_payload" => Setting::MaxPayload(value.extract()?),
        "writes_per_key" => Setting::WritesPerKey(rate(value)?),
        "bytes_per_key" => Setting::BytesPerKey(rate(value)?),
        "extend" => Setting::Extend(seconds()?.map(age_ms).transpose()?),
        "close_by" => Setting::CloseBy(seconds()?.map(time).transpose()?),
        _ => return Err(PyValueError::new_err(format!("there is no setting {name}"))),
    })
}

/// So many in so many seconds.
fn rate(value: &Bound<PyAny>) -> PyResult<Option<Rate>> {
    let rate = |(amount, seconds)| Ok(Rate { amount, per_ms: age_ms(seconds)? });
    value.extract::<Option<(u64, f64)>>()?.map(rate).transpose()
}

fn age_ms(seconds: f64) -> PyResult<u64> {
    if !(seconds.is_finite() && seconds >= 0.001) {
        return Err(PyValueError::new_err(format!(
            "{seconds} is not an age: give seconds, or None for no limit"
        )));
    }
    Ok((seconds * 1000.0).round() as u64)
}
