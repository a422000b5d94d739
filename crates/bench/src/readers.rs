//! A group of readers. Each has the real client check every page, notes what it saw for the
//! checker, and times each entry from the intended send time in its nonce.
//!
//! A group has threads of its own, so that hashing pages never delays a receipt or another group.

use crate::cast::Cast;
use crate::hecklers;
use crate::net::{Entrance, Net, PATIENCE, wall_time};
use crate::parts::Part;
use crate::plan::{Nonce, Stream};
use crate::tally::{ReaderTally, Verdict};
use crate::time::{Clock, Window};
use crate::waits::{Timing, Waits};
use crate::workload::{Expect, Readers, Reading, Workload};
use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use keelway_check::{ClientId, Policy, Promise, Record};
use keelway_client::{Access, Client, Read, ReadError, Reader, Start};
use keelway_format::{Entry, Hashed, NsId, SecretKey, Seq, Token, WriteId, check_writes, limits};
use std::collections::HashMap;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::{Duration, Instant};
use tokio::runtime::Runtime;
use tokio::sync::watch;
use tokio::task::JoinHandle;

/// Each may have to check 40,000 entries a second.
const READERS_PER_THREAD: usize = 5;
/// Readers share this many histograms, since one each would not fit 50,000 readers.
const SHARDS: usize = 64;
/// This many readers of a group note when they got each page, for the check of order in real time.
const TIMED_READERS: usize = 64;
const QUESTIONS_AT_ONCE: usize = 256;
/// Each reader has a record of its own.
const ME: ClientId = ClientId(0);

/// Each followed namespace's size once the load has ended.
type Ends = Option<Arc<HashMap<NsId, Result<Seq, ReadError>>>>;

struct Shared {
    spec: Readers,
    timing: Timing,
    clock: watch::Sender<Option<Clock>>,
    ends: watch::Sender<Ends>,
    waits: [Mutex<Waits>; SHARDS],
    alarm: OnceLock<Verdict>,
}

pub struct Audience {
    shared: Arc<Shared>,
    pub group: usize,
    /// How many of this process's readers each namespace has.
    pub followers: Vec<u64>,
    tasks: Vec<JoinHandle<Task>>,
    runtime: Runtime,
}

impl Audience {
    /// Connects, and returns once the readers that are there from the start are following.
    pub fn gather(
        spec: &Readers,
        workload: &Workload,
        streams: &[Stream],
        cast: &Cast,
        net: &Net,
        part: Part,
    ) -> Result<Self> {
        let timed = (0..workload.writes.len()).map(|at| streams[at].expect == Expect::AllSaved).collect();
        let shared = Arc::new(Shared {
            spec: spec.clone(),
            timing: Timing { window: Window::of(workload), timed },
            clock: watch::Sender::new(None),
            ends: watch::Sender::new(None),
            waits: std::array::from_fn(|_| Mutex::default()),
            alarm: OnceLock::new(),
        });
        let (group, runtime) =
            (workload.group(&spec.of), crate::runtime("readers", spec.count.div_ceil(READERS_PER_THREAD))?);
        let namespaces = &cast.groups[group];
        let connections = spec.connections.unwrap_or(spec.count);
        let mine: Vec<usize> = (0..spec.count).filter(|nth| part.has(nth % connections)).collect();
        let mut followers = vec![0; namespaces.ids.len()];
        mine.iter().for_each(|nth| followers[nth % namespaces.ids.len()] += 1);

        let tasks = runtime.block_on(async {
            let gateways = spec.gateways.unwrap_or(connections.min(net.node_count()));
            let entrance = net.entrance(namespaces.ids[0], gateways).await?;
            let clients = net.connect(&entrance, part.share(connections), PATIENCE).await?;
            if let Some(at) = spec.reconnect_at {
                let (shared, clients) = (shared.clone(), clients.clone());
                tokio::spawn(async move {
                    shared.clock().await.until(shared.timing.window.at(at)).await;
                    clients.iter().for_each(Client::switch_node);
                });
            }
            let start = async |&nth: &usize| {
                let at = nth % namespaces.ids.len();
                let key = match spec.kind {
                    Reading::Snooping => cast.seed.key("snoop", &spec.name, nth),
                    _ => namespaces.owner(at).clone(),
                };
                let task = Task {
                    shared: shared.clone(),
                    nth,
                    client: clients[nth % connections / part.count].clone(),
                    ns: namespaces.ids[at],
                    key: (!namespaces.spec.public).then(|| Arc::new(key)),
                    record: Record::default(),
                    tally: ReaderTally::default(),
                };
                task.start(&entrance, namespaces.owner(at)).await
            };
            stream::iter(&mine).map(start).buffered(QUESTIONS_AT_ONCE).try_collect().await
        });
        let tasks = tasks.with_context(|| format!("starting the readers \"{}\"", spec.name))?;
        Ok(Self { shared, group, followers, tasks, runtime })
    }

    pub fn start(&self, clock: Clock) {
        self.shared.clock.send_replace(Some(clock));
    }

    /// Lets the readers reach the ends of their logs, and stops them.
    pub fn finish(
        self,
        streams: &[&Stream],
        cast: &Cast,
        net: &Net,
        record: &mut Record,
    ) -> (ReaderTally, Verdict) {
        let Self { shared, group, followers, tasks, runtime } = self;
        let namespaces = &cast.groups[group];
        let mut tally = ReaderTally::default();
        runtime.block_on(async {
            let end = async |at: usize| {
                let (ns, owner) = (namespaces.ids[at], Arc::new(namespaces.owner(at).clone()));
                (ns, net.control.head(ns, Access::Key(owner)).await.map(|head| head.item.size))
            };
            let followed = (0..followers.len()).filter(|at| followers[*at] > 0);
            let ends = stream::iter(followed).map(end).buffer_unordered(QUESTIONS_AT_ONCE).collect().await;
            shared.ends.send_replace(Some(Arc::new(ends)));
            for task in tasks {
                let task = task.await.expect("a reader does not panic");
                record.merge(task.record);
                tally.add(task.tally);
            }
        });
        shared.waits.iter().for_each(|waits| tally.read.add(&waits.lock().expect("no reader panicked")));
        if shared.is_there_throughout() {
            let mut expected = Vec::new();
            for (at, ns) in
                streams.iter().filter(|stream| stream.group == group).flat_map(|stream| &stream.due)
            {
                if let Some(second) = shared.timing.window.second(*at) {
                    expected.resize(expected.len().max(second + 1), 0);
                    expected[second] += followers[*ns as usize];
                }
            }
            expected.into_iter().enumerate().for_each(|(second, count)| tally.read.fill_to(second, count));
        }
        (tally, shared.alarm.get().cloned().unwrap_or_default())
    }
}

impl Shared {
    fn is_there_throughout(&self) -> bool {
        self.spec.from.is_none() && matches!(self.spec.kind, Reading::Live | Reading::Hopping)
    }

    async fn clock(&self) -> Clock {
        self.clock
            .subscribe()
            .wait_for(Option::is_some)
            .await
            .ok()
            .and_then(|clock| *clock)
            .expect("it is set")
    }

    async fn end_of(&self, ns: NsId) -> Result<Seq> {
        let ends = self.ends.subscribe().wait_for(Option::is_some).await.ok().and_then(|ends| ends.clone());
        ends.expect("they are set")[&ns].clone().context("asking for the end of the log")
    }
}

struct Task {
    shared: Arc<Shared>,
    nth: usize,
    client: Client,
    ns: NsId,
    key: Option<Arc<SecretKey>>,
    record: Record,
    tally: ReaderTally,
}

impl Task {
    async fn start(mut self, entrance: &Entrance, owner: &SecretKey) -> Result<JoinHandle<Self>> {
        let reader =
            if self.shared.is_there_throughout() { Some(self.open(Start::Next).await?) } else { None };
        let stalls = self.shared.spec.kind == Reading::Stalled;
        let token = || Token::sign(owner, self.ns, wall_time().plus_ms(limits::TOKEN_AHEAD_MS / 2));
        let stall = stalls.then(|| (entrance.url(self.nth).to_owned(), token()));
        Ok(tokio::spawn(async move {
            if let Err(error) = self.run(reader, stall).await {
                if let Some(ReadError::Fork(_) | ReadError::Diverged { .. }) = error.downcast_ref() {
                    self.raise(Promise::OneSequence, &error);
                }
                (self.tally.failed, self.tally.example) = (1, Some(format!("{error:#}")));
            }
            self
        }))
    }

    async fn run(&mut self, reader: Option<Reader>, stall: Option<(String, Token)>) -> Result<()> {
        let (shared, clock) = (self.shared.clone(), self.shared.clock().await);
        if let Some(reader) = reader {
            return self.follow(reader, Start::Next, clock).await;
        }
        clock.until(shared.timing.window.at(shared.spec.from.unwrap_or(0.0))).await;
        if let Some((url, token)) = stall {
            let _socket = hecklers::stall(&url, self.ns, token).await?;
            return shared.end_of(self.ns).await.map(drop);
        }
        let from = match shared.spec.kind {
            Reading::Snooping => return self.snoop().await,
            Reading::Late | Reading::Auditing => Start::At(1),
            _ => Start::Next,
        };
        let reader = self.open(from).await?;
        self.follow(reader, from, clock).await
    }

    async fn open(&self, from: Start) -> Result<Reader, ReadError> {
        let read = Read { access: self.access(), ..Read::new(self.ns).start(from).follow() };
        self.client.read(read).await
    }

    async fn follow(&mut self, mut reader: Reader, from: Start, clock: Clock) -> Result<()> {
        let (shared, started) = (self.shared.clone(), Instant::now());
        let (kind, every) = (shared.spec.kind, Duration::from_secs_f64(shared.spec.every));
        let backlog = reader.head().item.size;
        let mut last = if matches!(from, Start::Next) { backlog } else { 0 };
        let id = self.record.reader(ME, self.ns, self.key.as_ref().map(|key| key.public()), Some(last + 1));
        let mut policy = (kind == Reading::Auditing).then(|| Policy::new(self.client.network(), self.ns));
        let mut hop_at = started + every;
        let (ending, mut end) = (shared.end_of(self.ns), None);
        tokio::pin!(ending);
        while end.is_none_or(|end| last < end && kind != Reading::Slow) {
            let batch = match end {
                Some(_) => {
                    tokio::time::timeout(PATIENCE, reader.next_batch()).await.context("no entry came")?
                }
                None => tokio::select! {
                    biased;
                    size = &mut ending => { end = Some(size?); continue }
                    batch = reader.next_batch() => batch,
                },
            };
            let entries = batch.context("the stream ended")??.entries;
            if let Some(policy) = &mut policy {
                self.audit(policy, &entries);
            }
            if last >= backlog {
                let nonces =
                    entries.iter().filter(|entry| entry.seq == *entry.span().end()).filter_map(|entry| {
                        match entry.write.body.id {
                            WriteId::Auto { nonce, .. } => Some(Nonce(nonce)),
                            _ => None,
                        }
                    });
                let mut waits = shared.waits[self.nth % SHARDS].lock().expect("no reader panicked");
                self.tally.early += shared.timing.record(nonces, clock.now(), &mut waits);
            }
            self.record.read(id, &entries);
            self.tally.entries += entries.len() as u64;
            let before = std::mem::replace(&mut last, entries.last().map_or(0, |entry| entry.seq));
            if self.nth < TIMED_READERS {
                self.record.timed_read(self.ns, last, clock.now().0);
            }
            if before < backlog && backlog <= last {
                (self.tally.caught_up_entries, self.tally.caught_up_s) =
                    (last, started.elapsed().as_secs_f64());
            }
            match kind {
                Reading::Slow => tokio::time::sleep(every).await,
                Reading::Hopping if Instant::now() >= hop_at => {
                    self.hop().await?;
                    hop_at = Instant::now() + every;
                }
                _ => {}
            }
        }
        Ok(())
    }

    fn audit(&self, policy: &mut Policy, entries: &[Entry]) {
        // A batch is signed and judged once.
        let entries = Vec::from_iter(entries.iter().filter(|entry| entry.write.body.action.index() == 0));
        let writes: Vec<Hashed> = entries.iter().map(|entry| Hashed::new(entry.write.clone())).collect();
        for (entry, signed) in entries.iter().zip(check_writes(writes.iter())) {
            let allowed = policy.allows(entry.seq, entry.time, &entry.write).map_err(|why| why.to_string());
            match signed.map_err(|why| why.to_string()).and(allowed) {
                Ok(()) => policy.apply(entry.seq, entry.time, &entry.write),
                Err(why) => {
                    self.raise(Promise::Authorized, format!("entry {} fails an audit: {why}", entry.seq))
                }
            }
        }
    }

    async fn hop(&mut self) -> Result<(), ReadError> {
        self.client.switch_node();
        let ask = self.record.ask(ME, self.ns);
        match self.client.head(self.ns, self.access()).await {
            Ok(head) => self.record.told(ask, head.item.size),
            Err(ReadError::Timeout(_)) => {}
            Err(error) => return Err(error),
        }
        Ok(())
    }

    /// Being turned away is what should happen. The checker judges anything that is given.
    async fn snoop(&mut self) -> Result<()> {
        let (shared, key) = (self.shared.clone(), self.key.as_ref().map(|key| key.public()));
        let every = Duration::from_secs_f64(shared.spec.every);
        while tokio::time::timeout(every, shared.end_of(self.ns)).await.is_err() {
            let Ok(mut reader) = self.open(Start::Last).await else { continue };
            if let Some(Ok(batch)) = reader.next_batch().await {
                let id = self.record.reader(ME, self.ns, key, None);
                self.record.read(id, &batch.entries);
                self.tally.entries += batch.entries.len() as u64;
            }
        }
        Ok(())
    }

    fn access(&self) -> Access {
        self.key.clone().map_or(Access::Public, Access::Key)
    }

    fn raise(&self, promise: Promise, what: impl std::fmt::Display) {
        self.shared.alarm.get_or_init(|| Verdict::alarm(promise, format!("namespace {}: {what}", self.ns)));
    }
}
