//! Entries, and reads alone or merged.

use crate::errors::read_error;
use crate::key::seconds;
use crate::task::Task;
use futures::stream::{BoxStream, StreamExt, poll_fn, select_all};
use futures::task::AtomicWaker;
use keelway_client::{Cursor, Reader, Trust, format};
use pyo3::prelude::*;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::Poll;

/// A write that has a number.
#[pyclass(frozen, module = "keelway")]
pub struct Entry(format::Entry);

#[pymethods]
impl Entry {
    #[getter]
    fn ns(&self) -> String {
        self.0.write.body.ns.to_string()
    }

    #[getter]
    fn seq(&self) -> u64 {
        self.0.seq
    }

    #[getter]
    fn time(&self) -> f64 {
        seconds(self.0.time)
    }

    #[getter]
    fn kind(&self) -> &'static str {
        self.0.write.body.action.kind()
    }

    #[getter]
    fn signer(&self) -> String {
        self.0.write.signatures().next().map(|(key, _)| key.to_string()).unwrap_or_default()
    }

    #[getter]
    fn data(&self) -> &[u8] {
        self.0.write.payload().map_or(&[], |bytes| bytes)
    }

    #[getter]
    fn keys(&self) -> Vec<String> {
        self.0.write.body.action.keys().iter().map(ToString::to_string).collect()
    }

    fn __repr__(&self) -> String {
        format!("Entry(seq={}, kind='{}', {} bytes)", self.seq(), self.kind(), self.data().len())
    }
}

/// One read. The entry that is taken from it goes straight to Python, so its cursor is exact.
struct Source {
    state: Mutex<State>,
    /// Woken when the read is closed under it.
    waiter: AtomicWaker,
    trust: Trust,
}

enum State {
    Open(Box<Reader>),
    Closed(Cursor),
}

impl Source {
    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder panics")
    }

    fn entries(self: Arc<Self>) -> BoxStream<'static, PyResult<Entry>> {
        poll_fn(move |cx| {
            self.waiter.register(cx.waker());
            let State::Open(reader) = &mut *self.state() else { return Poll::Ready(None) };
            reader.poll_next_unpin(cx).map_ok(Entry).map_err(|error| read_error(error, &self.trust))
        })
        .boxed()
    }
}

#[pyclass(frozen, module = "keelway._native")]
pub struct Feed {
    sources: Vec<Arc<Source>>,
    entries: Arc<Mutex<BoxStream<'static, PyResult<Entry>>>>,
}

impl Feed {
    pub fn new(reader: Reader, trust: Trust) -> Self {
        let state = Mutex::new(State::Open(Box::new(reader)));
        let source = Arc::new(Source { state, waiter: AtomicWaker::new(), trust });
        Self { sources: vec![source.clone()], entries: Arc::new(Mutex::new(source.entries())) }
    }
}

#[pymethods]
impl Feed {
    #[staticmethod]
    fn merge(feeds: Vec<PyRef<Self>>) -> Self {
        let sources: Vec<_> = feeds.iter().flat_map(|feed| feed.sources.clone()).collect();
        let entries = select_all(sources.iter().cloned().map(Source::entries)).boxed();
        Self { sources, entries: Arc::new(Mutex::new(entries)) }
    }

    /// Gives the next entry, or None at the end.
    fn next(&self) -> Task {
        let entries = self.entries.clone();
        Task::new(std::future::poll_fn(move |cx| {
            entries.lock().expect("no holder panics").poll_next_unpin(cx).map(Option::transpose)
        }))
    }

    fn cursors(&self) -> Vec<String> {
        let cursor = |source: &Arc<Source>| match &mut *source.state() {
            State::Open(reader) => reader.cursor().to_string(),
            State::Closed(cursor) => cursor.to_string(),
        };
        self.sources.iter().map(cursor).collect()
    }

    fn close(&self) {
        for source in &self.sources {
            let mut state = source.state();
            if let State::Open(reader) = &mut *state {
                *state = State::Closed(reader.cursor());
            }
            source.waiter.wake();
        }
    }
}
