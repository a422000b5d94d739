//! The ordered writer.

use crate::client::{Client, Pending};
use crate::driver::{Callback, Listener};
use crate::tally::Tally;
use crate::window::Window;
use bytes::Bytes;
use futures::future::{FutureExt, OptionFuture, join_all};
use keelway_format::{Action, NsId, SecretKey};
use keelway_protocol::{Command, GatheredId, Id, Outcome, Written};
use std::collections::{BTreeMap, VecDeque};
use std::fmt;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use tokio::sync::oneshot;
use tokio::time::Instant;

const POISONED: &str = "no holder of this lock panics";

/// Writes one key's entries to one namespace, many at a time and in the order of the calls.
///
/// The log gets a prefix of what is written here, with others' entries between. Once one write is not
/// saved, every later one fails too; open a new writer to go on.
///
/// Where the owners have set `batches`, writes that wait together are gathered into batches. Each still has
/// its own outcome, number and [`Written::printed_id`], and shares its bytes and receipt with the others of its batch.
/// Readers and workers get them as single writes.
///
/// A call takes its write at once. The future that it returns only waits for room, so that the caller
/// does not run ahead of the link. Dropping that future, or the writer, cancels nothing.
pub struct Writer(Arc<Shared>);

/// A client's writers that are in use, or still have open writes.
#[derive(Debug, Default)]
pub(crate) struct Writers(Mutex<BTreeMap<Id, Weak<Shared>>>);

struct Shared {
    client: Client,
    id: Id,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    window: Window,
    /// The writes that wait for room, in order. Their time-outs and lifetimes have not started.
    waiting: VecDeque<Waiting>,
    tally: Tally,
    /// The earliest write that has failed, by its number.
    failure: Option<(u64, Outcome)>,
}

struct Waiting {
    action: Action,
    number: u64,
    done: Box<dyn FnOnce(Written) + Send>,
    /// Its caller waits until this is dropped.
    _caller: Option<oneshot::Sender<()>>,
}

impl Writer {
    pub(crate) fn open(client: Client, ns: NsId, key: &SecretKey) -> Self {
        let id = client.id();
        client.command(id, Command::OpenWriter { ns, key: Arc::new(key.clone()) }, None);
        let shared = Arc::new(Shared { client, id, state: Mutex::default() });
        shared.client.writers().all().insert(id, Arc::downgrade(&shared));
        Self(shared)
    }

    /// Takes the write. Awaiting it waits for room in the window, not for the outcome.
    pub fn write<P: Into<Bytes>>(&self, payload: P) -> impl Future<Output = Pending> + Send + use<P> {
        self.append(Action::data(payload))
    }

    /// As [`Writer::write`], for a batch, data with an invitation or a change of policy. A namespace is
    /// created with [`Client::create`], before its writer starts.
    pub fn append(&self, action: Action) -> impl Future<Output = Pending> + Send + use<> {
        let (pending, done) = Pending::new();
        self.take(action, Box::new(done)).map(|()| pending)
    }

    /// As [`Writer::append`]. `done` runs once, on the connection's task, and must not block.
    /// Outcomes may come out of order.
    pub fn append_with<F>(&self, action: Action, done: F) -> impl Future<Output = ()> + Send + use<F>
    where
        F: FnOnce(Written) + Send + 'static,
    {
        self.take(action, Box::new(done))
    }

    /// Waits until every write before this call has its outcome, and gives the first that is not `Saved`.
    pub fn flush(&self) -> impl Future<Output = Result<(), Outcome>> + Send + use<> {
        let (shared, mut state) = (self.0.clone(), self.0.state());
        let count = state.tally.count();
        let (waiter, flushed) = oneshot::channel();
        state.tally.flush(waiter);
        flushed.map(move |_| {
            let failure = shared.state().failure.filter(|(number, _)| *number < count);
            failure.map_or(Ok(()), |(_, outcome)| Err(outcome))
        })
    }

    /// Stops waiting: the open writes are `Unknown`, and so all later ones fail.
    pub fn give_up(&self) {
        self.0.client.command(self.0.client.id(), Command::GiveUp([self.0.id].into()), None);
    }

    /// The outcome of the earliest write that is known to have failed.
    pub fn failure(&self) -> Option<Outcome> {
        self.0.state().failure.map(|(_, outcome)| outcome)
    }

    fn take(
        &self,
        action: Action,
        done: Box<dyn FnOnce(Written) + Send>,
    ) -> impl Future<Output = ()> + Send + use<> {
        let mut state = self.0.state();
        let (caller, room) = (!state.has_room()).then(oneshot::channel).unzip();
        let number = state.tally.open();
        state.waiting.push_back(Waiting { action, number, done, _caller: caller });
        self.0.start_waiting(state);
        OptionFuture::from(room).map(drop)
    }
}

impl Writers {
    pub fn flush(&self) -> impl Future<Output = ()> + Send + use<> {
        let writers: Vec<Writer> = self.all().values().filter_map(Weak::upgrade).map(Writer).collect();
        join_all(writers.iter().map(Writer::flush)).map(drop)
    }

    fn all(&self) -> MutexGuard<'_, BTreeMap<Id, Weak<Shared>>> {
        self.0.lock().expect(POISONED)
    }
}

impl State {
    fn fail(&mut self, number: u64, outcome: Outcome) {
        if self.failure.is_none_or(|(first, _)| number < first) {
            self.failure = Some((number, outcome));
        }
    }

    /// After a failure nothing more is sent, so nothing needs to wait.
    fn has_room(&self) -> bool {
        self.window.has_room() || self.failure.is_some()
    }
}

impl Shared {
    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect(POISONED)
    }

    /// Starts the writes that have room. The lock keeps them in order.
    fn start_waiting(self: &Arc<Self>, mut state: MutexGuard<State>) {
        let mut turned_back = Vec::new();
        while state.has_room()
            && let Some(Waiting { action, number, done, .. }) = state.waiting.pop_front()
        {
            let (shared, bytes, started_at) = (self.clone(), state.window.open(&action), Instant::now());
            let done = Callback::new(move |written: Written| {
                if let Err(outcome) = written.saved() {
                    shared.state().fail(number, outcome);
                }
                let is_gathered = written.gathered.is_some();
                if let (Some(GatheredId { place: 0, .. }), Some(batch)) = (written.gathered, &written.write) {
                    shared.client.recent().add(batch.clone());
                }
                done(written);
                let mut state = shared.state();
                state.window.gathers = is_gathered;
                state.window.close(bytes, started_at.elapsed());
                state.tally.settle(number);
                shared.start_waiting(state);
            });
            let command = Command::Append { writer: self.id, action, timeout: self.client.timeout };
            turned_back.extend(self.client.try_command(
                self.client.id(),
                command,
                Some(Listener::Write(done)),
            ));
        }
        // A closed client turns writes back. Dropping them runs their callbacks, which take the lock.
        drop(state);
    }
}

impl Drop for Shared {
    fn drop(&mut self) {
        self.client.writers().all().remove(&self.id);
        self.client.command(self.id, Command::Cancel, None);
    }
}

impl fmt::Debug for Writer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Writer").field("failure", &self.failure()).finish_non_exhaustive()
    }
}
