//! Entries, and reads alone or merged.

use crate::errors::{Raised, Subject};
use crate::key::seconds;
use crate::session::Session;
use crate::task::{Task, is_forked};
use futures::stream::{BoxStream, SelectAll, StreamExt, poll_fn};
use futures::task::AtomicWaker;
use keelway_client::format::{self, NsId};
use keelway_client::{Cursor, Read, ReadError, Reader, Start};
use pyo3::{exceptions::PyValueError, prelude::*};
use std::collections::{HashMap, HashSet};
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, ready};

/// A write that has a number.
#[pyclass(frozen, module = "keelway")]
pub struct Entry(pub format::Entry);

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

    /// The first and last numbers of the atomic batch that it was saved in, if it was.
    #[getter]
    fn batch(&self) -> Option<(u64, u64)> {
        self.0.batch().map(std::ops::RangeInclusive::into_inner)
    }

    #[getter]
    fn keys(&self) -> Vec<String> {
        self.0.write.body.action.keys().iter().map(ToString::to_string).collect()
    }

    fn __repr__(&self) -> String {
        format!("Entry(seq={}, kind='{}', {} bytes)", self.seq(), self.kind(), self.data().len())
    }
}

/// One namespace's read. The entry that is taken from it goes straight to Python, so its cursor is exact.
pub struct Source {
    subject: Subject,
    follows: bool,
    state: Mutex<State>,
    /// Woken when the read is closed under it.
    waiter: AtomicWaker,
    session: Arc<Session>,
}

enum State {
    Open(Box<Reader>),
    /// The error, if any, has yet to be raised. A read that never started has the cursor that it was given.
    Ended(Option<Box<Cursor>>, Option<ReadError>),
}

impl Source {
    /// A read that fails to start gives a source that raises that failure.
    pub async fn open(session: Arc<Session>, subject: Subject, read: Read) -> Arc<Self> {
        let given = if let Start::After(cursor) = read.from { Some(cursor) } else { None };
        let follows = read.follow;
        let state = Mutex::new(match session.client.read(read).await {
            Ok(reader) => State::Open(Box::new(reader)),
            Err(error) => State::Ended(given.map(Box::new), Some(error)),
        });
        let source = Arc::new(Self { subject, follows, state, waiter: AtomicWaker::new(), session });
        source.session.readers.add(&source);
        source
    }

    /// Fails if the read has ended with an error.
    pub fn check(&self) -> Result<(), Raised> {
        let State::Ended(_, error) = &mut *self.state() else { return Ok(()) };
        error.take().map_or(Ok(()), |error| Err(self.subject.error(error, self.session.client.trust())))
    }

    /// A follow just stops. A read that has an end fails, so that nobody takes part of it for the whole.
    pub fn end_with_client(&self) {
        self.end((!self.follows).then_some(ReadError::Stopped));
    }

    /// The consumer wants no more, not even an error.
    fn close(&self) {
        self.end(None);
        if let State::Ended(_, error) = &mut *self.state() {
            *error = None;
        }
    }

    fn end(&self, error: Option<ReadError>) {
        let mut state = self.state();
        if let State::Open(reader) = &mut *state {
            *state = State::Ended(Some(reader.cursor().into()), error);
        }
        self.waiter.wake();
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder panics")
    }

    /// The next entry, if it is in the page in hand.
    fn next_in_page(&self) -> Option<Entry> {
        let State::Open(reader) = &mut *self.state() else { return None };
        reader.next_at_hand().map(Entry)
    }

    /// Waits until a page is in hand.
    fn poll_page(&self, cx: &mut Context) -> Poll<Option<Result<(), Raised>>> {
        self.waiter.register(cx.waker());
        let next = match &mut *self.state() {
            State::Open(reader) => ready!(reader.poll_at_hand(cx)),
            State::Ended(..) => None,
        };
        match next {
            Some(Ok(())) => return Poll::Ready(Some(Ok(()))),
            Some(Err(error)) => self.end(Some(error)),
            None => self.end(None),
        }
        Poll::Ready(self.check().err().map(Err))
    }
}

/// The entries of any number of sources. One source's failure leaves the others running.
#[pyclass(frozen, module = "keelway._native")]
pub struct Feed {
    turns: Arc<Mutex<Turns>>,
}

/// Sources take turns by the page, so that only one page at a time lies outside the client's budget.
struct Turns {
    all: SelectAll<BoxStream<'static, Result<Arc<Source>, Raised>>>,
    current: Option<Arc<Source>>,
    /// Each with its number, in the order in which they were added.
    sources: HashMap<NsId, (usize, Arc<Source>)>,
    added: usize,
    /// Whether it waits for more sources when it has none left.
    stays_open: bool,
    waiter: AtomicWaker,
}

impl Turns {
    fn poll_page(&mut self, cx: &mut Context) -> Poll<Result<bool, Raised>> {
        self.waiter.register(cx.waker());
        self.current = ready!(self.all.poll_next_unpin(cx)).transpose()?;
        if self.current.is_none() && self.stays_open {
            Poll::Pending
        } else {
            Poll::Ready(Ok(self.current.is_some()))
        }
    }

    fn add(&mut self, source: Arc<Source>) {
        self.added += 1;
        self.sources.insert(source.subject.ns, (self.added, source.clone()));
        self.all.push(poll_fn(move |cx| source.poll_page(cx).map_ok(|()| source.clone())).boxed());
        self.waiter.wake();
    }
}

impl Feed {
    pub fn new(sources: Vec<Arc<Source>>) -> Self {
        let (all, current, known, added, stays_open, waiter) = Default::default();
        let mut turns = Turns { all, current, sources: known, added, stays_open, waiter };
        sources.into_iter().for_each(|source| turns.add(source));
        Self { turns: Arc::new(turns.into()) }
    }

    fn turns(&self) -> MutexGuard<'_, Turns> {
        self.turns.lock().expect("no holder panics")
    }

    fn sources(&self) -> Vec<Arc<Source>> {
        let mut sources = Vec::from_iter(self.turns().sources.values().cloned());
        sources.sort_by_key(|(number, _)| *number);
        sources.into_iter().map(|(_, source)| source).collect()
    }
}

#[pymethods]
impl Feed {
    #[staticmethod]
    fn merge(feeds: Vec<PyRef<Self>>) -> PyResult<Self> {
        let (sources, mut seen) =
            (Vec::from_iter(feeds.iter().flat_map(|feed| feed.sources())), HashSet::new());
        match sources.iter().map(|source| source.subject.ns).find(|ns| !seen.insert(*ns)) {
            Some(ns) => Err(PyValueError::new_err(format!("two of the readers read {ns}: merge only one"))),
            None => Ok(Self::new(sources)),
        }
    }

    /// A namespace whose read has ended may be added again.
    fn add(&self, other: &Self) -> PyResult<()> {
        let (sources, mut turns) = (other.sources(), self.turns());
        let runs = |ns| turns.sources.get(ns).is_some_and(|(_, old)| matches!(*old.state(), State::Open(_)));
        if let Some(ns) = sources.iter().map(|source| &source.subject.ns).find(|ns| runs(*ns)) {
            return Err(PyValueError::new_err(format!("the reader has {ns} already: drop it first")));
        }
        sources.into_iter().for_each(|source| turns.add(source));
        Ok(())
    }

    /// `meant` has the namespace that one name stands for under each of the readers' keys.
    fn drop(&self, meant: Vec<Subject>) -> PyResult<()> {
        let mut turns = self.turns();
        match Vec::from_iter(meant.iter().filter(|one| turns.sources.contains_key(&one.ns)))[..] {
            [] => {}
            [one] => turns.sources.remove(&one.ns).into_iter().for_each(|(_, source)| source.close()),
            [Subject { given, .. }, ..] => {
                return Err(PyValueError::new_err(format!("it reads several keys' {given:?}: give the ID")));
            }
        }
        Ok(())
    }

    fn stay_open(&self) {
        self.turns().stays_open = true;
    }

    fn __iter__(this: Py<Self>) -> Py<Self> {
        this
    }

    /// The entries of the page in hand. Nothing else moves a cursor.
    fn __next__(&self) -> Option<Entry> {
        self.turns.lock().expect("no holder panics").current.as_ref()?.next_in_page()
    }

    /// Gives True once another page is in hand, or False at the end.
    fn turn_page(&self) -> Task {
        let turns = self.turns.clone();
        Task::new(std::future::poll_fn(move |cx| turns.lock().expect("no holder panics").poll_page(cx)))
    }

    fn skipped(&self) -> u64 {
        let Some(source) = self.turns().current.clone() else { return 0 };
        if let State::Open(reader) = &*source.state() { reader.skipped() } else { 0 }
    }

    fn cursors(&self) -> Vec<String> {
        let cursor = |source: &Arc<Source>| match &mut *source.state() {
            State::Open(reader) => Some(reader.cursor()),
            State::Ended(cursor, _) => cursor.as_deref().copied(),
        };
        self.sources().iter().filter_map(cursor).map(|cursor| cursor.to_string()).collect()
    }

    fn close(&self) {
        if !is_forked() {
            self.sources().iter().for_each(|source| source.close());
            let mut turns = self.turns();
            turns.stays_open = false;
            turns.waiter.wake();
        }
    }
}

/// A saved cursor, with a place for each of its namespaces.
#[pyclass(frozen, module = "keelway._native")]
pub struct Places(HashMap<NsId, Cursor>);

impl Places {
    pub fn all(&self) -> Vec<Cursor> {
        self.0.values().copied().collect()
    }

    pub fn get(&self, ns: NsId) -> Option<Cursor> {
        self.0.get(&ns).copied()
    }
}

#[pymethods]
impl Places {
    /// `origin` names the text in messages.
    #[new]
    pub fn new(text: &[u8], origin: &str) -> PyResult<Self> {
        let text = String::from_utf8_lossy(text);
        let lines = (1..).zip(text.trim_start_matches('\u{feff}').lines());
        let place = |(number, line): (u64, &str)| match line.parse::<Cursor>() {
            Ok(cursor) => Ok((cursor.ns, cursor)),
            Err(error) => Err(PyValueError::new_err(format!("{origin}, line {number}: {error}"))),
        };
        lines.filter(|(_, line)| !line.trim().is_empty()).map(place).collect::<PyResult<_>>().map(Self)
    }
}
