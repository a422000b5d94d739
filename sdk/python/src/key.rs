//! Signing keys, and what they sign offline.

use crate::errors::parse;
use keelway_client::format::{Hash, Invitation, PublicKey, Role, SecretKey, Time, Token};
use pyo3::{exceptions::PyValueError, prelude::*};
use std::{path::PathBuf, sync::Arc};

/// The end of the year 9999. Any time of today in milliseconds is past it.
const LAST_SECOND: f64 = 253_402_300_799.0;

/// An Ed25519 signing key.
#[pyclass(frozen, module = "keelway")]
pub struct Key(pub Arc<SecretKey>);

impl Key {
    /// The public keys that this key is to grant, revoke or invite. A log would keep a secret for ever.
    pub fn public_keys(&self, texts: &[impl AsRef<str>]) -> PyResult<Vec<PublicKey>> {
        let keys = texts.iter().map(|text| parse(text.as_ref())).collect::<PyResult<Vec<PublicKey>>>()?;
        let wrong = |index: usize, why: &dyn std::fmt::Display| {
            PyValueError::new_err(format!("key {} of {}: {why}: give a `Key.public`", index + 1, keys.len()))
        };
        let secret = self.0.seed();
        if let Some(index) = keys.iter().position(|key| key.0 == secret) {
            return Err(wrong(index, &"it is the secret key that signs"));
        }
        PublicKey::check_real(&keys).map_err(|error| wrong(error.index, &error))?;
        Ok(keys)
    }
}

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
    fn save(&self, py: Python, path: PathBuf) -> PyResult<()> {
        let seed = Hash(self.0.seed()).to_string();
        py.import("keelway._files")?.call_method1("create_secret", (path, seed)).map(drop)
    }

    /// The public key with a checksum, for people to copy.
    #[getter]
    fn printed(&self) -> String {
        self.0.public().printed().to_string()
    }

    #[getter]
    fn public(&self) -> String {
        self.0.public().to_string()
    }

    /// Lets `guest` write to the namespace with this ID, if its first write comes before `expires`.
    #[pyo3(signature = (ns, guest, *, expires, may_read = false))]
    fn invite(&self, ns: &str, guest: &str, expires: f64, may_read: bool) -> PyResult<String> {
        Ok(Invitation::sign(&self.0, parse(ns)?, self.public_keys(&[guest])?[0], may_read, time(expires)?)
            .to_string())
    }

    /// Lets its bearer read the namespace with this ID until `expires`, at most an hour away.
    #[pyo3(signature = (ns, *, expires))]
    fn token(&self, ns: &str, expires: f64) -> PyResult<String> {
        Ok(Token::sign(&self.0, parse(ns)?, time(expires)?).to_string())
    }

    fn __repr__(&self) -> String {
        format!("<keelway.Key {}>", self.public())
    }
}

pub fn roles(names: &[String]) -> PyResult<Vec<Role>> {
    let role = |name: &String| Role::ALL.into_iter().find(|known| known.name() == name);
    (names.iter().map(role).collect::<Option<Vec<_>>>().filter(|roles| !roles.is_empty()))
        .ok_or_else(|| PyValueError::new_err("role is 'reader', 'writer', 'inviter' or 'admin'"))
}

/// A public key in either form, as the 64 digits that entries and JSON have.
#[pyfunction]
pub fn parse_key(text: &str) -> PyResult<String> {
    Ok(parse::<PublicKey>(text)?.to_string())
}

/// A public key in either form, with a checksum, for people to copy.
#[pyfunction]
pub fn print_key(text: &str) -> PyResult<String> {
    Ok(parse::<PublicKey>(text)?.printed().to_string())
}

/// From seconds since the Unix epoch.
pub fn time(seconds: f64) -> PyResult<Time> {
    if !(0.0..=LAST_SECOND).contains(&seconds) {
        return Err(PyValueError::new_err(format!(
            "{seconds} is not a time: give seconds since the Unix epoch"
        )));
    }
    Ok(Time((seconds * 1000.0).round() as u64))
}

pub fn seconds(time: Time) -> f64 {
    time.0 as f64 / 1000.0
}
