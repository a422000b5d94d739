//! What a connection's calls, readers and writers share, and how it ends.
//!
//! Every open write holds its session. So a session outlives its Python objects for as long as it has
//! something to report, and the process can wait for it before it exits.

use crate::errors::{closed, connect_error};
use crate::outcome::Failure;
use crate::reader::Source;
use crate::task::{Task, check_process, enter_runtime, is_forked};
use futures::future::{Either, FutureExt, join_all, select};
use keelway_client::{Client, Options};
use pyo3::prelude::*;
use std::pin::pin;
use std::sync::{Arc, Mutex, Weak};
use tokio_util::sync::CancellationToken;

static SESSIONS: Registry<Session> = Registry::new();

pub struct Session {
    pub client: Client,
    closing: CancellationToken,
    pub readers: Registry<Source>,
    /// The writers that have failed, perhaps with nobody looking.
    failed: Mutex<Vec<Arc<Failure>>>,
}

impl Session {
    pub fn start(options: Options) -> PyResult<Arc<Self>> {
        let _runtime = enter_runtime()?;
        let client = Client::start(options).map_err(connect_error)?;
        let (closing, failed) = Default::default();
        let session = Arc::new(Self { client, closing, readers: Registry::new(), failed });
        SESSIONS.add(&session);
        Ok(session)
    }

    pub fn is_closed(&self) -> bool {
        self.closing.is_cancelled()
    }

    /// The client, for a new call.
    pub fn open(&self) -> PyResult<&Client> {
        check_process()?;
        if self.is_closed() { Err(closed()) } else { Ok(&self.client) }
    }

    /// A call that writes nothing. Closing ends it with `Closed`.
    pub fn ask<T, E, F>(&self, call: impl FnOnce(Client) -> F) -> PyResult<Task>
    where
        T: for<'py> IntoPyObject<'py> + Send + 'static,
        E: From<PyErr> + Into<PyErr> + Send + 'static,
        F: Future<Output = Result<T, E>> + Send + 'static,
    {
        let (answer, closing) = (call(self.open()?.clone()), self.closing.clone());
        Ok(Task::new(async move {
            match select(pin!(closing.cancelled()), pin!(answer)).await {
                Either::Left(_) => Err(closed().into()),
                Either::Right((answer, _)) => answer,
            }
        }))
    }

    pub fn note_failure(&self, failure: &Arc<Failure>) {
        let mut failed = self.failed.lock().expect("no holder panics");
        failed.retain(|earlier| !earlier.is_told());
        failed.push(failure.clone());
    }

    /// Ends all reads and takes no more calls. The connection ends once the open writes have their outcomes.
    pub fn close(self: &Arc<Self>) {
        // A forked child leaves its parent's connection alone.
        let Ok(_runtime) = enter_runtime() else { return };
        if !self.is_closed() {
            self.closing.cancel();
            self.readers.living().iter().for_each(|reader| reader.end_with_client());
            let session = self.clone();
            tokio::spawn(async move {
                session.client.flush().await;
                session.client.close();
            });
        }
    }

    /// Waits for the writes so far, and fails with a writer's failure that nobody has been told of.
    pub async fn flush(self: Arc<Self>) -> PyResult<()> {
        self.client.flush().await;
        let failed = self.failed.lock().expect("no holder panics").clone();
        let untold = failed.iter().find(|failure| !failure.is_told());
        untold.map_or(Ok(()), |failure| failure.tell(self.client.trust()))
    }
}

/// For the end of the process: waits for every session's open writes, and reports untold failures.
pub fn settled() -> impl Future<Output = ()> + Send {
    crate::exit::begin();
    let settle = |session: Arc<Session>| async move {
        session.client.flush().await;
        session.failed.lock().expect("no holder panics").iter().for_each(|failure| failure.warn());
    };
    join_all(SESSIONS.living().into_iter().map(settle)).map(drop)
}

/// As [`settled`], while the interpreter still runs its threads and heeds Ctrl-C.
#[pyfunction]
pub fn settle(py: Python) -> PyResult<()> {
    if is_forked() || SESSIONS.living().is_empty() {
        return Ok(());
    }
    Task::new(settled().map(PyResult::Ok)).wait(py).map(drop)
}

/// Lists values without keeping them alive.
pub struct Registry<T>(Mutex<Vec<Weak<T>>>);

impl<T> Registry<T> {
    const fn new() -> Self {
        Self(Mutex::new(Vec::new()))
    }

    pub fn add(&self, value: &Arc<T>) {
        let mut list = self.0.lock().expect("no holder panics");
        if list.len() == list.capacity() {
            list.retain(|value| value.strong_count() > 0);
            let living = list.len();
            list.reserve(living);
        }
        list.push(Arc::downgrade(value));
    }

    fn living(&self) -> Vec<Arc<T>> {
        self.0.lock().expect("no holder panics").iter().filter_map(Weak::upgrade).collect()
    }
}
