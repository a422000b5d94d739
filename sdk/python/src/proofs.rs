//! Policies, exports and offline checks. Their summaries cross into Python as the command line's JSON.

use crate::errors::{Raised, Subject, parse, proof_failed, read_timeout};
use crate::reader::Entry;
use keelway_client::audit::{self, AuditError, Chunk};
use keelway_client::{Export, ExportError, PolicyTrail, Trust};
use pyo3::{exceptions::PyValueError, prelude::*};
use rayon::prelude::*;
use std::fs::File;
use std::io::{BufReader, Write};
use std::path::{Path, PathBuf};

/// A namespace's policy, replayed from its policy entries with all their signatures checked.
#[pyclass(frozen, module = "keelway")]
pub struct Policy(pub PolicyTrail, pub keelway_client::ClosingState);

#[pymethods]
impl Policy {
    #[getter]
    fn entries(&self) -> Vec<Entry> {
        self.0.entries().iter().cloned().map(Entry).collect()
    }

    /// The owners and settings, as `keelway ns policy --json` prints them.
    #[getter]
    fn settings<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        let (policy, head) = self.0.policy().zip(self.0.head()).expect("the namespace exists");
        to_python(py, &serde_json::json!(policy.summary(&head, self.1)))
    }

    /// A public key's roles now, with "owner" for an owner.
    fn roles(&self, key: &str) -> PyResult<Vec<&'static str>> {
        Ok(self.0.policy().expect("the namespace exists").holder(&parse(key)?).roles)
    }

    /// Whether the policy lets a public key write entry `at`, by default the next. For an earlier entry, it leaves closing times aside.
    #[pyo3(signature = (key, at = None))]
    fn may_write(&self, key: &str, at: Option<u64>) -> PyResult<bool> {
        use keelway_client::MayWrite::*;
        let next = self.0.head().expect("the namespace exists").size + 1;
        let unruled = || PyValueError::new_err(format!("the policy so far governs entries 2 to {next}"));
        Ok(match self.0.may_write_at(&parse(key)?, at.unwrap_or(next)).ok_or_else(unruled)? {
            Yes => true,
            Before(_) | WhileOpen => at.is_some_and(|at| at < next) || self.1.closed == Some(false),
            NotWriter | Frozen { .. } | Shut { .. } | Revoked { .. } | Closed | Deleted { .. } => false,
        })
    }
}

fn to_python<'py>(py: Python<'py>, json: &serde_json::Value) -> PyResult<Bound<'py, PyAny>> {
    py.import("json")?.call_method1("loads", (json.to_string(),))
}

/// Checks an export, a receipt or evidence of a fork, offline. Returns what `keelway verify --json` prints, or raises
/// `ProofFailed`.
#[pyfunction]
pub fn verify<'py>(py: Python<'py>, path: PathBuf, network: &str) -> PyResult<Bound<'py, PyAny>> {
    let (file, network) = (BufReader::new(File::open(path)?), parse(network)?);
    let check_all = |chunks: Vec<Chunk>| chunks.into_par_iter().map(Chunk::check).collect();
    let report =
        py.detach(|| audit::verify(network, file, check_all, drop)).map_err(|error| match error {
            AuditError::Io(error) => error.into(),
            error => proof_failed(error),
        })?;
    to_python(py, &report.json())
}

pub fn export_error(error: ExportError, subject: &Subject, trust: &Trust) -> Raised {
    match error {
        ExportError::Read(error) => subject.error(error, trust),
        ExportError::Empty { .. } => PyValueError::new_err(error.to_string()).into(),
        ExportError::TwoPolicies => proof_failed(error).into(),
        ExportError::Unsettled(why) => read_timeout(why).into(),
    }
}

/// The file appears whole or not at all, and replaces none.
pub async fn save(
    mut export: Export,
    path: &Path,
    failed: impl Fn(ExportError) -> Raised,
) -> Result<(u64, u64), Raised> {
    let mut file = tempfile::NamedTempFile::new_in(std::path::absolute(path)?.parent().unwrap_or(path))?;
    while let Some(part) = export.next_part().await.map_err(&failed)? {
        file.write_all(&part)?;
    }
    file.as_file().sync_all()?;
    file.persist_noclobber(path).map_err(|failure| failure.error)?;
    Ok((export.first, export.last))
}
