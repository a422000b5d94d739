//! The ordered writer. Order, room and flushing are the Rust client's.

use crate::outcome::Failure;
use crate::session::Session;
use crate::task::{Task, check_process};
use futures::channel::oneshot;
use futures::future::{FutureExt, Shared};
use keelway_client::format::{Action, NsId, SecretKey};
use keelway_client::{Writer, Written};
use pyo3::prelude::*;
use pyo3::pybacked::{PyBackedBytes, PyBackedStr};
use pyo3::{exceptions::PyTypeError, types::PyString};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

pub enum Data {
    Bytes(PyBackedBytes),
    Text(PyBackedStr),
}

/// It looks before it converts. A destructor may write as the interpreter ends, when making an error panics.
impl FromPyObject<'_, '_> for Data {
    type Error = PyErr;

    fn extract(data: Borrowed<PyAny>) -> PyResult<Self> {
        if data.is_instance_of::<PyString>() {
            return Ok(Self::Text(data.extract()?));
        }
        data.extract().map(Self::Bytes).map_err(|_| PyTypeError::new_err("a payload is bytes or a str"))
    }
}

impl AsRef<[u8]> for Data {
    fn as_ref(&self) -> &[u8] {
        match self {
            Self::Bytes(bytes) => bytes,
            Self::Text(text) => text.as_bytes(),
        }
    }
}

impl Data {
    pub fn action(&self) -> Action {
        Action::data(self.as_ref().to_vec())
    }
}

/// An ordered write's outcome, which any number of callers may wait for.
#[pyclass(frozen, module = "keelway._native")]
pub struct Outcome(Shared<oneshot::Receiver<Written>>, Arc<Watch>);

#[pymethods]
impl Outcome {
    fn task(&self) -> Task {
        let (written, watch) = (self.0.clone(), self.1.clone());
        Task::new(async move {
            let written = written.await.expect("each write gets its outcome");
            watch.failure.result(written, watch.session.client.trust())
        })
    }
}

#[pyclass(frozen, module = "keelway._native")]
pub struct Lane {
    writer: Writer,
    count: AtomicU64,
    watch: Arc<Watch>,
}

#[derive(IntoPyObject)]
enum Taken {
    Now(Outcome),
    Later(Task),
}

struct Watch {
    session: Arc<Session>,
    failure: Arc<Failure>,
}

impl Lane {
    pub fn new(session: &Arc<Session>, ns: NsId, key: &SecretKey) -> PyResult<Self> {
        let watch = Watch { session: session.clone(), failure: Arc::new(Failure::of_writer(ns)) };
        Ok(Self { writer: session.open()?.writer(ns, key), count: AtomicU64::new(0), watch: Arc::new(watch) })
    }
}

impl Lane {
    /// Takes the write now, and gives its [`Outcome`], through a task if it must wait for room. If a write has failed, it takes
    /// nothing and fails as `flush` does. The interpreter's lock keeps the count in the writer's order.
    fn take(&self, action: Action) -> PyResult<Taken> {
        self.watch.session.open()?;
        if self.writer.failure().is_some() {
            return self.flush().map(Taken::Later);
        }
        let (place, watch) = (self.count.fetch_add(1, Ordering::Relaxed), self.watch.clone());
        let (sender, receiver) = oneshot::channel();
        let mut room = self
            .writer
            .append_with(action, move |written: Written| {
                if watch.failure.see(place, &written) {
                    watch.session.note_failure(&watch.failure);
                }
                drop(sender.send(written));
            })
            .boxed();
        let outcome = Outcome(receiver.shared(), self.watch.clone());
        Ok(match (&mut room).now_or_never() {
            Some(()) => Taken::Now(outcome),
            None => Taken::Later(Task::new(room.map(|()| PyResult::Ok(outcome)))),
        })
    }
}

#[pymethods]
impl Lane {
    fn write(&self, data: Data) -> PyResult<Taken> {
        self.take(data.action())
    }

    fn write_batch(&self, all: Vec<Data>) -> PyResult<Taken> {
        self.take(Action::batch(all))
    }

    fn flush(&self) -> PyResult<Task> {
        check_process()?;
        let (flushed, watch) = (self.writer.flush(), self.watch.clone());
        Ok(Task::new(
            flushed.map(move |flushed| flushed.or_else(|_| watch.failure.tell(watch.session.client.trust()))),
        ))
    }
}
