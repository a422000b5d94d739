//! Writes' results, and the ordered writer.

use crate::errors::write_error;
use crate::task::Task;
use futures::channel::oneshot;
use futures::future::{FutureExt, Shared};
use keelway_client::format::Action;
use keelway_client::{Trust, Writer, Written, audit};
use pyo3::prelude::*;
use pyo3::pybacked::{PyBackedBytes, PyBackedStr};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};

#[derive(FromPyObject)]
pub enum Data {
    #[pyo3(annotation = "bytes")]
    Bytes(PyBackedBytes),
    #[pyo3(annotation = "str")]
    Text(PyBackedStr),
}

impl Data {
    pub fn action(&self) -> Action {
        Action::data(match self {
            Self::Bytes(bytes) => bytes.to_vec(),
            Self::Text(text) => text.as_bytes().to_vec(),
        })
    }
}

/// A write that is in the log.
#[pyclass(frozen, module = "keelway")]
pub struct Saved {
    #[pyo3(get)]
    seq: u64,
    #[pyo3(get)]
    id: Option<String>,
    written: Written,
    trust: Trust,
}

#[pymethods]
impl Saved {
    /// A file that `keelway verify` checks offline.
    fn receipt(&self) -> Vec<u8> {
        let receipt = self.written.receipt.as_ref().expect("a saved write has a receipt").certified();
        let directory = self.trust.directory().expect("it has verified the receipt");
        audit::receipt_file(&directory, &receipt, self.written.write.as_ref())
    }

    fn __repr__(&self) -> String {
        format!("Saved(seq={})", self.seq)
    }
}

/// `name` is the ID that the caller gave, if any.
pub fn saved(written: Written, name: Option<String>, trust: &Trust) -> PyResult<Saved> {
    let id = name.or_else(|| written.id().map(|id| id.to_string()));
    match written.saved() {
        Ok(seq) => Ok(Saved { seq, id, written, trust: trust.clone() }),
        Err(outcome) => Err(write_error(outcome, id)),
    }
}

/// An ordered write's outcome, which any number of callers may wait for.
#[pyclass(frozen, module = "keelway._native")]
pub struct Outcome(Shared<oneshot::Receiver<Written>>, Trust);

#[pymethods]
impl Outcome {
    fn task(&self) -> Task {
        let (written, trust) = (self.0.clone(), self.1.clone());
        Task::new(async move { saved(written.await.expect("each write gets its outcome"), None, &trust) })
    }
}

#[pyclass(frozen, module = "keelway._native")]
pub struct Lane(Arc<Inner>);

struct Inner {
    writer: Writer,
    trust: Trust,
    count: AtomicU64,
    /// The earliest write that failed, by its place in the order.
    failure: Arc<Mutex<Option<(u64, Written)>>>,
}

impl Lane {
    pub fn new(writer: Writer, trust: Trust) -> Self {
        Self(Arc::new(Inner { writer, trust, count: AtomicU64::new(0), failure: Arc::default() }))
    }
}

impl Inner {
    fn has_failed(&self) -> bool {
        self.failure.lock().expect("no holder panics").is_some()
    }

    async fn flush(&self) -> PyResult<()> {
        self.writer.flush().await;
        let failure = self.failure.lock().expect("no holder panics").clone();
        failure.map_or(Ok(()), |(_, written)| saved(written, None, &self.trust).map(drop))
    }
}

#[pymethods]
impl Lane {
    /// Gives an [`Outcome`] once there is room. It fails with the first failure, if there has been one.
    fn write(&self, data: Data) -> Task {
        let (lane, action) = (self.0.clone(), data.action());
        Task::new(async move {
            if lane.has_failed() {
                lane.flush().await?;
            }
            let (place, failure) = (lane.count.fetch_add(1, Ordering::Relaxed), lane.failure.clone());
            let (sender, receiver) = oneshot::channel();
            let done = move |written: Written| {
                let mut failure = failure.lock().expect("no holder panics");
                if written.saved().is_err() && failure.as_ref().is_none_or(|(first, _)| place < *first) {
                    *failure = Some((place, written.clone()));
                }
                drop(sender.send(written));
            };
            lane.writer.append_with(action, done).await;
            PyResult::Ok(Outcome(receiver.shared(), lane.trust.clone()))
        })
    }

    fn flush(&self) -> Task {
        let lane = self.0.clone();
        Task::new(async move { lane.flush().await })
    }
}
