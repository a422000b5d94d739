//! Readers of whole apps, and the workers of groups.

use crate::errors::{Raised, Subject, closed, parse, write_error};
use crate::key::Key;
use crate::reader::Entry;
use crate::session::Session;
use crate::task::Task;
use futures::lock::Mutex;
use keelway_client::format::NsId;
use keelway_client::{AppReader, Cursor, Group, GroupError, Notice, Shares, Start, Trust, Turn, Worker};
use pyo3::{exceptions::PyValueError, prelude::*};
use std::collections::BTreeMap;
use std::{sync::Arc, time::Duration};
use tokio_util::sync::CancellationToken;

/// The share of a group, from 0 to 63, that the namespace with this ID is in.
#[pyfunction]
pub fn share_of(ns: &str) -> PyResult<u8> {
    parse(ns).map(Shares::of)
}

/// A fence and its shares.
pub type Claim = (u64, Vec<u16>);

pub fn claim(claim: keelway_client::Claim) -> Claim {
    (claim.fence, claim.shares.iter().map(u16::from).collect())
}

/// A group's name, what it reads, whether that is an app, and the key.
#[derive(FromPyObject)]
pub struct GroupName(String, Subject, bool, Py<Key>);

impl GroupName {
    pub fn split(self) -> (Group, Subject) {
        let Self(name, source, is_app, key) = self;
        (Group { is_app, ..Group::of_app(name, source.ns, &key.get().0) }, source)
    }
}

/// `start`, `tries`, `dead_letter`, `skip_trimmed` and `closes`.
#[derive(FromPyObject)]
pub struct Rules(String, u32, Option<Subject>, bool, bool);

impl Rules {
    pub fn apply(self, group: Group) -> PyResult<Group> {
        let Self(start, tries, dead_letter, skip_trimmed, closes) = self;
        let from = match start.as_str() {
            "earliest" => Start::Earliest,
            "next" => Start::Next,
            _ => return Err(PyValueError::new_err(r#"a group's `start` is "earliest" or "next""#)),
        };
        Ok(Group {
            from,
            tries,
            dead_letter: dead_letter.map(|given| given.ns),
            skip_trimmed,
            closes,
            ..group
        })
    }
}

/// The fields of `keelway.Notice`.
type Told = (&'static str, String, u64, Option<u64>, Option<f64>, Option<String>);

fn told(notice: Notice) -> Told {
    let (kind, ns, seq) = (notice.kind(), notice.ns().to_string(), notice.seq());
    match notice {
        Notice::Closed { time, .. } => (kind, ns, seq, None, time.map(|ms| ms as f64 / 1000.0), None),
        Notice::Missed { first, .. } => (kind, ns, seq, Some(first), None, None),
        Notice::DeadLetter { error, .. } => (kind, ns, seq, None, None, Some(error)),
    }
}

pub fn lease(seconds: f64) -> Duration {
    Duration::try_from_secs_f64(seconds).unwrap_or_default()
}

pub fn group_error(error: GroupError, source: &Subject, trust: &Trust) -> Raised {
    match error {
        GroupError::Read(error) => source.error(error, trust),
        GroupError::Write(outcome) => write_error(outcome, None).into(),
        GroupError::Trimmed | GroupError::Usage(_) | GroupError::Place { .. } => {
            PyValueError::new_err(error.to_string()).into()
        }
    }
}

/// How far a group is behind.
#[pyclass(frozen, get_all, module = "keelway")]
pub struct Lag {
    /// The namespace that holds the group's claims and places.
    group: String,
    /// The entries that the group has yet to commit.
    total: u64,
    /// The same for each namespace that has any, or None for one that cannot be read.
    behind: BTreeMap<String, Option<u64>>,
    /// The fence and the shares of each worker whose lease runs.
    workers: BTreeMap<String, Claim>,
}

impl Lag {
    pub fn new(group: impl ToString, lag: keelway_client::Lag) -> Self {
        let counts = lag
            .namespaces
            .into_iter()
            .map(|(ns, seq, last)| (ns.to_string(), last.ok().map(|last| last.saturating_sub(seq))));
        let behind: BTreeMap<_, _> = counts.filter(|(_, count)| *count != Some(0)).collect();
        let workers = lag.workers.into_iter().map(|(worker, held)| (worker, claim(held))).collect();
        Self { group: group.to_string(), total: lag.total, behind, workers }
    }
}

#[derive(IntoPyObject)]
enum Given {
    Entries(Vec<Entry>, BTreeMap<String, String>, Option<Claim>, Vec<Told>),
    Claimed(Claim),
    Failed(Raised),
}

pub enum Origin {
    App(Box<AppReader>),
    Group(Worker),
    Closed,
}

/// A turn stays here until Python has it, so that an interrupt on the way loses nothing.
#[derive(Default)]
struct Hand {
    turn: Option<Turn>,
    /// Whether the worker has yet to hear that its last batch is not to be committed.
    is_put_back: bool,
    /// Why that batch was rejected, until the worker has heard that.
    rejection: Option<String>,
    /// An app reader's places before that turn. A group keeps its own.
    places: Option<BTreeMap<NsId, Cursor>>,
}

impl Hand {
    fn tell(&mut self, worker: &mut Worker) {
        match (self.rejection.take(), std::mem::take(&mut self.is_put_back)) {
            (Some(error), _) => worker.reject(error),
            (None, true) => worker.put_back(),
            (None, false) => {}
        }
    }
}

#[pyclass(frozen, module = "keelway._native")]
pub struct Turns {
    origin: Arc<Mutex<Origin>>,
    hand: Arc<std::sync::Mutex<Hand>>,
    source: Arc<Subject>,
    closing: CancellationToken,
    session: Arc<Session>,
}

impl Turns {
    pub fn new(origin: Origin, source: Subject, session: Arc<Session>) -> Self {
        let mut hand = Hand::default();
        if let Origin::App(reader) = &origin {
            hand.places = Some(reader.cursors().map(|cursor| (cursor.ns, cursor)).collect());
        }
        Self {
            hand: Arc::new(hand.into()),
            origin: Arc::new(origin.into()),
            source: source.into(),
            closing: CancellationToken::new(),
            session,
        }
    }

    fn idle(&self) -> PyResult<futures::lock::MutexGuard<'_, Origin>> {
        self.origin
            .try_lock()
            .ok_or_else(|| PyValueError::new_err("another thread or task waits for its next batch"))
    }
}

#[pymethods]
impl Turns {
    /// A batch, a claim, one namespace's error, or None at the end. Each comes again until it is taken or answered.
    fn next(&self) -> PyResult<Task> {
        let (origin, source, closing) = (self.origin.clone(), self.source.clone(), self.closing.clone());
        let hand = self.hand.clone();
        self.session.ask(|client| async move {
            let turn = closing.run_until_cancelled(async {
                let mut origin = origin.lock().await;
                if let Some(turn) = &hand.lock().expect("no holder panics").turn {
                    return Some(Ok(turn.clone()));
                }
                let turn = match &mut *origin {
                    Origin::App(reader) => reader.next().await.map(|turn| Ok(turn?)),
                    Origin::Group(worker) => {
                        hand.lock().expect("no holder panics").tell(worker);
                        worker.next().await
                    }
                    Origin::Closed => None,
                };
                if let Some(Ok(turn @ (Turn::Entries(_) | Turn::Failed(..)))) = &turn {
                    hand.lock().expect("no holder panics").turn = Some(turn.clone());
                }
                turn
            });
            let turn = turn
                .await
                .flatten()
                .transpose()
                .map_err(|error| group_error(error, &source, client.trust()))?;
            Ok::<_, Raised>(turn.map(|turn| match turn {
                Turn::Entries(batch) => Given::Entries(
                    batch.entries.into_iter().map(Entry).collect(),
                    batch.cursors.iter().map(|cursor| (cursor.ns.to_string(), cursor.to_string())).collect(),
                    batch.claim.map(claim),
                    batch.notices.into_iter().map(told).collect(),
                ),
                Turn::Claimed(new) => Given::Claimed(claim(new)),
                Turn::Failed(ns, error) => Given::Failed(Subject::of(ns).error(error, client.trust())),
            }))
        })
    }

    fn resume(&self, places: Vec<String>) -> PyResult<()> {
        let origin = self.idle();
        if self.closing.is_cancelled() {
            return Ok(());
        }
        let Origin::Group(worker) = &mut *origin? else { return Err(closed()) };
        worker.resume(places.iter().map(|text| parse(text)).collect::<PyResult<Vec<Cursor>>>()?);
        Ok(())
    }

    /// Has a worker give again the batch that Python took last.
    fn put_back(&self) {
        let mut hand = self.hand.lock().expect("no holder panics");
        hand.is_put_back |= hand.turn.is_none();
    }

    /// Has a worker look for what is bad in the batch that Python took last.
    fn reject(&self, error: String) {
        let mut hand = self.hand.lock().expect("no holder panics");
        hand.rejection = Some(error).filter(|_| hand.turn.is_none());
    }

    fn __iter__(this: Py<Self>) -> Py<Self> {
        this
    }

    /// Takes the turn in hand. Nothing else moves a place.
    fn __next__(&self) -> Option<bool> {
        let mut hand = self.hand.lock().expect("no holder panics");
        (hand.is_put_back, hand.rejection) = (false, None);
        if let (Turn::Entries(batch), Some(places)) = (hand.turn.take()?, &mut hand.places) {
            places.extend(batch.cursors.into_iter().map(|cursor| (cursor.ns, cursor)));
        }
        Some(true)
    }

    fn cursors(&self) -> Vec<String> {
        let hand = self.hand.lock().expect("no holder panics");
        hand.places.iter().flat_map(BTreeMap::values).map(Cursor::to_string).collect()
    }

    /// Ends the turns now. The task leaves the group.
    fn close(&self) -> Task {
        self.closing.cancel();
        let origin = self.origin.clone();
        Task::new(async move {
            let mut origin = origin.lock().await;
            if let Origin::Group(worker) = std::mem::replace(&mut *origin, Origin::Closed) {
                worker.leave().await;
            }
            PyResult::Ok(())
        })
    }
}
