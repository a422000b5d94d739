//! Signing keys, and what they sign offline.

use crate::errors::parse;
use keelway_client::format::{Hash, Invitation, SecretKey, Time, Token};
use pyo3::{exceptions::PyValueError, prelude::*};
use std::{fs::OpenOptions, io::Write, os::unix::fs::OpenOptionsExt, path::PathBuf, sync::Arc};

/// An Ed25519 signing key.
#[pyclass(frozen, module = "keelway")]
pub struct Key(pub Arc<SecretKey>);

#[pymethods]
impl Key {
    #[staticmethod]
    fn generate() -> Self {
        Self(Arc::new(keelway_client::new_key()))
    }

    #[staticmethod]
    fn from_seed(seed: &[u8]) -> PyResult<Self> {
        let seed = seed.try_into().map_err(|_| PyValueError::new_err("a seed is 32 bytes"))?;
        Ok(Self(Arc::new(SecretKey::from_seed(seed))))
    }

    /// Reads a key file, such as `keelway key new` makes.
    #[staticmethod]
    fn load(py: Python, path: PathBuf) -> PyResult<Self> {
        let text = py.import("pathlib")?.call_method1("Path", (&path,))?.call_method0("read_bytes")?;
        let text = String::from_utf8_lossy(text.extract()?);
        // The error must not quote the file, which may hold most of a secret.
        let Ok(Hash(seed)) = parse(&text) else {
            let cure = "is not a key file, which holds 64 hexadecimal digits and nothing else";
            return Err(PyValueError::new_err(format!("{} {cure}", path.display())));
        };
        Self::from_seed(&seed)
    }

    /// Writes a new key file that only this user can read. It never replaces one.
    fn save(&self, path: PathBuf) -> PyResult<()> {
        let mut file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(path)?;
        writeln!(file, "{}", Hash(self.0.seed()))?;
        Ok(file.sync_all()?)
    }

    #[getter]
    fn public(&self) -> String {
        self.0.public().to_string()
    }

    /// Lets `guest` write to the namespace with this ID, if its first write comes before `expires`.
    #[pyo3(signature = (ns, guest, *, expires, may_read = false))]
    fn invite(&self, ns: &str, guest: &str, expires: f64, may_read: bool) -> PyResult<String> {
        Ok(Invitation::sign(&self.0, parse(ns)?, parse(guest)?, may_read, time(expires)).to_string())
    }

    /// Lets its bearer read the namespace with this ID until `expires`, at most an hour away.
    #[pyo3(signature = (ns, *, expires))]
    fn token(&self, ns: &str, expires: f64) -> PyResult<String> {
        Ok(Token::sign(&self.0, parse(ns)?, time(expires)).to_string())
    }

    fn __repr__(&self) -> String {
        format!("<keelway.Key {}>", self.public())
    }
}

/// From seconds since the Unix epoch.
pub fn time(seconds: f64) -> Time {
    Time((seconds * 1000.0).round() as u64)
}

pub fn seconds(time: Time) -> f64 {
    time.0 as f64 / 1000.0
}
