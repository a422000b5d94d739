//! Writes' outcomes. A failure is raised to a caller, or else printed on standard error.

use crate::errors::write_error;
use keelway_client::format::NsId;
use keelway_client::{Trust, Written, audit};
use pyo3::{exceptions::PyLookupError, prelude::*};
use std::io::Write;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};

/// A write that is in the log.
#[pyclass(frozen, module = "keelway")]
pub struct Saved {
    #[pyo3(get)]
    seq: u64,
    name: Option<String>,
    pub written: Written,
    trust: Trust,
}

#[pymethods]
impl Saved {
    #[getter]
    fn id(&self) -> Option<String> {
        id_of(&self.written, self.name.clone())
    }

    /// A batch's last number, where `seq` is its first. Of any other write it is `seq`.
    #[getter]
    fn last_seq(&self) -> u64 {
        self.written.seqs().map_or(self.seq, |all| *all.end())
    }

    /// The era in which it was saved: 0 unless the namespace has been recovered.
    #[getter]
    fn era(&self) -> u32 {
        self.written.era()
    }

    /// A file that `keelway verify` checks offline.
    fn receipt(&self) -> PyResult<Vec<u8>> {
        let receipt = self.written.certified().ok_or_else(no_receipt)?;
        let directory = self.trust.directory().expect("it has verified the receipt");
        Ok(audit::receipt_file(&directory, &receipt, self.written.write.as_ref()))
    }

    fn __repr__(&self) -> String {
        format!("Saved(seq={})", self.seq)
    }
}

pub fn no_receipt() -> PyErr {
    PyLookupError::new_err("a gathered write's retry has a receipt only if its key can read the whole batch")
}

/// `name` is the ID that the caller gave, if any.
fn id_of(written: &Written, name: Option<String>) -> Option<String> {
    name.or_else(|| written.printed_id())
}

pub fn saved(written: Written, name: Option<String>, trust: &Trust) -> PyResult<Saved> {
    match written.saved() {
        Ok(seq) => Ok(Saved { seq, name, written, trust: trust.clone() }),
        Err(outcome) => Err(write_error(outcome, id_of(&written, name))),
    }
}

/// The earliest failure among one call's or one writer's writes. It warns if it is dropped untold.
pub struct Failure {
    ns: NsId,
    name: Option<String>,
    is_writers: bool,
    /// With its place in the order of the writes.
    first: Mutex<Option<(u64, Written)>>,
    told: AtomicBool,
}

impl Failure {
    pub fn of_call(ns: NsId, name: Option<String>) -> Self {
        Self { ns, name, is_writers: false, first: Mutex::default(), told: AtomicBool::new(false) }
    }

    pub fn of_writer(ns: NsId) -> Self {
        Self { ns, name: None, is_writers: true, first: Mutex::default(), told: AtomicBool::new(false) }
    }

    /// Takes any outcome, and returns whether it is the first failure to be seen.
    pub fn see(&self, place: u64, written: &Written) -> bool {
        if written.saved().is_ok() {
            return false;
        }
        let mut first = self.first.lock().expect("no holder panics");
        let earlier = first.as_ref().map(|(place, _)| *place);
        if earlier.is_none_or(|earlier| place < earlier) {
            *first = Some((place, written.clone()));
        }
        earlier.is_none()
    }

    pub fn is_told(&self) -> bool {
        self.told.load(Ordering::Relaxed)
    }

    /// One write's result. Its failure tells the caller that the writes have failed.
    pub fn result(&self, written: Written, trust: &Trust) -> PyResult<Saved> {
        saved(written, self.name.clone(), trust).inspect_err(|_| self.told.store(true, Ordering::Relaxed))
    }

    /// Fails with the earliest failure, if there is one.
    pub fn tell(&self, trust: &Trust) -> PyResult<()> {
        let first = self.first.lock().expect("no holder panics").clone();
        first.map_or(Ok(()), |(_, written)| self.result(written, trust).map(drop))
    }

    /// This may run on one of the client's threads, so it cannot go through Python's `warnings`.
    pub fn warn(&self) {
        if let Some((_, written)) = &*self.first.lock().expect("no holder panics")
            && !self.told.swap(true, Ordering::Relaxed)
        {
            let (ns, outcome) = (self.ns, written.outcome);
            let id = id_of(written, self.name.clone()).map(|id| format!(" (id {id})")).unwrap_or_default();
            let text = format!("keelway: nobody waited for a write to {ns}, and it failed: {outcome}{id}\n");
            let _ = std::io::stderr().write_all(text.as_bytes());
            // A program that gave up one call's wait, and ran on, has had its chance to retry that write.
            if self.is_writers || crate::exit::has_begun() {
                crate::exit::fail();
            }
        }
    }
}

impl Drop for Failure {
    fn drop(&mut self) {
        if !crate::task::is_forked() {
            self.warn();
        }
    }
}
