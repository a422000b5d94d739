//! The fields of a policy, from the keywords of `Client.set`.

use crate::errors::parse;
use crate::key::time;
use keelway_client::format::{Rate, Setting};
use pyo3::{exceptions::PyValueError, prelude::*};

/// Python counts `False` as 0, which as a limit is the opposite of what it says.
pub struct Number<T>(pub T);

impl<'a, 'py, T: FromPyObject<'a, 'py>> FromPyObject<'a, 'py> for Number<T> {
    type Error = PyErr;

    fn extract(value: Borrowed<'a, 'py, PyAny>) -> PyResult<Self> {
        if value.extract::<bool>().is_ok() {
            return Err(PyValueError::new_err("True and False are not numbers: give a number, or None"));
        }
        value.extract().map(Self).map_err(Into::into)
    }
}

fn number<'py, T: FromPyObjectOwned<'py>>(value: &Bound<'py, PyAny>) -> PyResult<Option<T>> {
    Ok(value.extract::<Option<Number<T>>>()?.map(|number| number.0))
}

pub fn setting(name: &str, value: &Bound<PyAny>) -> PyResult<Setting> {
    let seconds = || number::<f64>(value);
    Ok(match name {
        "public" => Setting::Public(value.extract()?),
        "open" => Setting::Open(value.extract()?),
        "close_at" => Setting::CloseAt(seconds()?.map(time).transpose()?),
        "recovery" => {
            Setting::Recovery(value.extract::<Option<String>>()?.as_deref().map(parse).transpose()?)
        }
        "max_age" => Setting::MaxAge(seconds()?.map(age_ms).transpose()?),
        "max_bytes" => match number(value)? {
            Some(0) => {
                return Err(PyValueError::new_err("0 bytes would drop all data: give None for no limit"));
            }
            bytes => Setting::MaxBytes(bytes),
        },
        "own_committee" => Setting::OwnCommittee(value.extract()?),
        "members" => Setting::Members(number(value)?),
        "sites" => Setting::Sites(value.extract()?),
        "max_payload" => Setting::MaxPayload(number(value)?),
        "writes_per_key" => Setting::WritesPerKey(rate(value)?),
        "bytes_per_key" => Setting::BytesPerKey(rate(value)?),
        "extend" => Setting::Extend(seconds()?.map(age_ms).transpose()?),
        "close_by" => Setting::CloseBy(seconds()?.map(time).transpose()?),
        "batches" => Setting::Batches(value.extract()?),
        "withdrawals" => Setting::Withdrawals(value.extract()?),
        _ => return Err(PyValueError::new_err(format!("there is no setting {name}"))),
    })
}

/// So many in so many seconds.
fn rate(value: &Bound<PyAny>) -> PyResult<Option<Rate>> {
    let rate = |(Number(amount), Number(seconds))| Ok(Rate { amount, per_ms: age_ms(seconds)? });
    value.extract::<Option<(Number<u64>, Number<f64>)>>()?.map(rate).transpose()
}

fn age_ms(seconds: f64) -> PyResult<u64> {
    if !(seconds.is_finite() && seconds >= 0.001) {
        return Err(PyValueError::new_err(format!(
            "{seconds} is not an age: give seconds, or None for no limit"
        )));
    }
    Ok((seconds * 1000.0).round() as u64)
}
