//! Groups: several workers share an app's namespaces, and take over from each other.
//!
//! A group is an ordinary namespace, so nodes know nothing of it. Workers write claims and places there, and each
//! works out from that log alone who holds what. A claim's number is its fence: every later claim has a higher one.

mod deaths;
mod ledger;
mod log;
mod memos;
mod places;
mod record;
mod seat;
mod shares;
mod sieve;
mod tries;

pub use places::Lag;
pub use shares::Shares;
pub use tries::Tries;

use crate::app_reader::{AppReader, Catalog, DeadLetters, Leeway, Rejection, Rules, Turn, began_id};
use crate::client::Client;
use keelway_format::{Action, FirstPolicy, NotYet, NsId, SecretKey, Time};
use keelway_protocol::{Access, Answer, Cursor, Doubt, Draft, Outcome, Question, Read, ReadError, Start};
use log::Log;
use record::Record;
use seat::{Ask, Seat};
use std::{sync::Arc, time::Duration};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::JoinSet;

/// A group, and how one worker takes part in it.
#[derive(Clone, Debug)]
pub struct Group {
    /// A name, or the ID of a group that another key has created.
    pub name: String,
    /// An app's catalog if `is_app`, or else one namespace.
    pub source: NsId,
    pub is_app: bool,
    /// It reads the source, and reads and writes the group.
    pub key: Arc<SecretKey>,
    /// Whether to wait for new entries. Otherwise the worker ends once the group has dealt with all that there was.
    pub follow: bool,
    /// How long after its last word a worker loses its shares. From 1 s to 1 h.
    pub lease: Duration,
    /// Whether the caller keeps the places, in the transaction that deals with each batch. Otherwise the group does.
    pub own_places: bool,
    /// Where a new group begins: [`Start::Earliest`], or [`Start::Next`] for only what comes later.
    pub from: Start,
    /// How often an entry may be [rejected](Worker::reject) by itself, before it is a dead letter or is reported.
    pub tries: u32,
    /// The namespace that records such an entry, so that the group can go on after it. Without one, it holds up its own
    /// namespace.
    pub dead_letter: Option<NsId>,
    /// Whether to go on where a trim has passed the group's place, with a [`crate::Notice::Missed`].
    pub skip_trimmed: bool,
    /// Whether to get a [`crate::Notice::Closed`] for each namespace that closes.
    pub closes: bool,
    /// Is told of each failure that does not end the worker. The default is a `tracing` warning.
    pub on_trouble: fn(&GroupError),
}

impl Group {
    const NAME_BYTES: usize = 128;
    const LEASES: std::ops::RangeInclusive<Duration> = Duration::from_secs(1)..=Duration::from_secs(3600);
    const ERROR_CHARS: usize = 1000;
    /// How long a worker that starts waits to learn whether its dead-letter namespace exists.
    const DEAD_LETTER_CHECK: Duration = Duration::from_secs(3);
    pub const DEFAULT_TRIES: u32 = 3;
    pub const DEFAULT_LEASE: Duration = Duration::from_secs(10);

    pub fn of_app(name: impl Into<String>, catalog: NsId, key: &SecretKey) -> Self {
        let (name, key, lease) = (name.into(), Arc::new(key.clone()), Self::DEFAULT_LEASE);
        let on_trouble = |trouble: &GroupError| tracing::warn!(%trouble, "a worker goes on");
        Self {
            name,
            source: catalog,
            is_app: true,
            key,
            follow: false,
            lease,
            own_places: false,
            from: Start::Earliest,
            tries: Self::DEFAULT_TRIES,
            dead_letter: None,
            skip_trimmed: false,
            closes: false,
            on_trouble,
        }
    }

    pub fn of_namespace(name: impl Into<String>, ns: NsId, key: &SecretKey) -> Self {
        Self { is_app: false, ..Self::of_app(name, ns, key) }
    }

    #[must_use]
    pub fn follow(self) -> Self {
        Self { follow: true, ..self }
    }

    /// The namespace that holds the group's claims and places.
    pub fn id(&self, client: &Client) -> NsId {
        self.name.parse().unwrap_or_else(|_| client.namespace(self.key.public(), &self.full_name()))
    }

    fn full_name(&self) -> String {
        self.prefix() + &self.name
    }

    fn prefix(&self) -> String {
        FirstPolicy::group_prefix(self.source, self.is_app)
    }

    fn read(&self, ns: NsId) -> Read {
        Read { access: Access::Key(self.key.clone()), ..Read::new(ns) }
    }

    fn draft(&self, client: &Client, record: &Record) -> Draft {
        Draft::shared(self.id(client), self.key.clone(), record.action())
    }

    /// Opens the source and the log. A new group begins: it stores where it starts in each namespace.
    /// All of it is safe to repeat, also if an earlier try's writes still land.
    async fn open(&self, client: &Client) -> Result<(Log, AppReader), GroupError> {
        let read = Read { from: Start::Earliest, follow: self.follow, ..self.read(self.source) };
        // The log of a group that exists is read beside the catalog, since each may be long.
        let (mut early, own, log) = (JoinSet::new(), client.clone(), self.read(self.id(client)).follow());
        early.spawn(async move { Log::open(&own, log).await });
        let catalog = Catalog::open(client, &read, self.is_app).await?;
        self.check_dead_letter(client).await?;
        self.create(client).await?;
        let log = match early.join_next().await {
            Some(Ok(Ok(log))) if log.ledger.place(self.source).is_some() => log,
            _ => Log::open(client, self.read(self.id(client)).follow()).await?,
        };
        let mut began = log.ledger.place(began_id());
        if log.ledger.place(self.source).is_none() {
            let new = catalog.listed().iter().copied().filter(|ns| log.ledger.place(*ns).is_none()).collect();
            let copies = || log.ledger.places().filter(|copy| !catalog.is_note(copy));
            let unlisted = Vec::from_iter(copies().filter(|copy| self.own_places && !catalog.lists(copy.ns)));
            for forget in unlisted.chunks(ledger::PLACES_PER_RECORD) {
                let record = Record::Begin { places: Vec::new(), sizes: [].into(), forget: forget.into() };
                client.send(self.draft(client, &record)).await.saved()?;
            }
            let has_run = copies().any(|place| place.root.is_some());
            let mut starts = Vec::from_iter(catalog.notes(0).map(|note| (note, Leeway::Older(0))));
            starts.extend(client.starts(&read.clone().start(self.from), new, catalog.time, has_run).await?);
            // A start that is yet to be found has no record.
            if starts.iter().any(|(_, leeway)| matches!(leeway, Leeway::AsOf { .. })) {
                return Err(ReadError::Timeout(Doubt::NoAnswer).into());
            } else if self.from == Start::Next {
                starts
                    .push((*began.get_or_insert(Cursor::mark(began_id(), catalog.time.0)), Leeway::Older(0)));
            }
            starts.extend(catalog.next_mark(None)?.map(|mark| (mark, Leeway::Older(0))));
            // The source's place says that the group has begun.
            starts.sort_by_key(|(start, _)| start.ns == self.source);
            for starts in starts.chunks(ledger::PLACES_PER_RECORD) {
                let size = |(start, leeway): &(Cursor, Leeway)| match leeway {
                    Leeway::Older(size) if *size > start.seq => Some((start.ns.to_string(), *size)),
                    _ => None,
                };
                let places = starts.iter().map(|(start, _)| *start).collect();
                let record = Record::Begin {
                    places,
                    sizes: starts.iter().filter_map(size).collect(),
                    forget: Vec::new(),
                };
                client.send(self.draft(client, &record)).await.saved()?;
            }
        }
        let (group, key) = (self.id(client), self.key.clone());
        let rules = Rules {
            tries: self.tries,
            dead_letters: self.dead_letter.map(|ns| DeadLetters { ns, group, key }),
            skip_trimmed: self.skip_trimmed,
            closes: self.closes.then(|| Time(began.map_or(0, |note| note.seq))),
        };
        Ok((log, AppReader::new(client, read, catalog, rules)))
    }

    /// A namespace that does not answer passes, since only a bad entry needs it, and waits for it.
    async fn check_dead_letter(&self, client: &Client) -> Result<(), GroupError> {
        let Some(ns) = self.dead_letter else { return Ok(()) };
        if ns == self.source || ns == self.id(client) {
            return Err(GroupError::Usage("dead letters need a namespace of their own: create one"));
        }
        let hasty = client.with_timeout(client.timeout.min(Self::DEAD_LETTER_CHECK));
        match hasty.ask(ns, Access::Public, Question::AnyHead).await {
            Ok(Answer::Head(head)) if head.item.size > 0 => Ok(()),
            Ok(_) => Err(GroupError::Usage("the dead-letter namespace does not exist: create it")),
            Err(ReadError::Timeout(_)) => {
                (self.on_trouble)(&GroupError::Usage(
                    "the dead-letter namespace does not answer: until it does, a bad entry holds up its own namespace",
                ));
                Ok(())
            }
            Err(error) => Err(error.into()),
        }
    }

    async fn create(&self, client: &Client) -> Result<(), GroupError> {
        if !(1..=Self::NAME_BYTES).contains(&self.name.len()) {
            return Err(GroupError::Usage("a group's name has 1 to 128 bytes"));
        } else if !Self::LEASES.contains(&self.lease) {
            return Err(GroupError::Usage("a lease is from 1 second to 1 hour"));
        } else if self.tries == 0 {
            return Err(GroupError::Usage("an entry gets at least 1 try"));
        } else if !matches!(self.from, Start::Earliest | Start::Next) {
            return Err(GroupError::Usage("a group begins with the `earliest` entries or the `next`"));
        } else if self.name.parse::<NsId>().is_err() {
            // A lost group of this name only costs its places, and a later era's fences are all higher.
            let client = client.with_accept_era(keelway_format::limits::ERA);
            let first = FirstPolicy::plain(client.network(), self.key.public(), &self.full_name());
            client.create_with(&self.key, first).1.await.saved()?;
        } else {
            // A mistaken ID must not put claims into a namespace that has another use.
            let policy = client.brief_policy(self.id(client), Access::Key(self.key.clone())).await?;
            let first = policy.entries.first().map(|entry| &entry.write.body.action);
            if !matches!(first, Some(Action::Create(first)) if first.name.starts_with(&self.prefix())) {
                return Err(GroupError::Usage("that ID is not of a group that reads this app or namespace"));
            }
        }
        Ok(())
    }
}

/// The shares that a worker holds. It ends as a whole when any of them goes to another worker.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
pub struct Claim {
    /// Every later claim in the group has a higher one.
    pub fence: u64,
    pub shares: Shares,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum GroupError {
    #[error(transparent)]
    Read(#[from] ReadError),
    #[error("the group's namespace took no write: {0}")]
    Write(Outcome),
    #[error(
        "the group's namespace was trimmed, and not by its workers, so its places are lost: use a new group"
    )]
    Trimmed,
    #[error("{0}")]
    Usage(&'static str),
    #[error("cannot move the group in namespace {ns}: {why}")]
    Place { ns: NsId, why: String },
}

impl GroupError {
    /// Waits for the next try, if this can pass by itself and there is one.
    async fn wait_out(self, group: &Group, tries: &mut Tries) -> Result<(), Self> {
        use NotYet::*;
        let can_pass = match self {
            Self::Read(ReadError::Timeout(doubt)) | Self::Write(Outcome::Unknown(doubt)) => {
                doubt != Doubt::Stopped
            }
            Self::Write(Outcome::NotYet(why)) => {
                matches!(why, OverQuota | OverRate { .. } | DiskFull | Blocked)
            }
            Self::Write(Outcome::Refused(why)) => matches!(why, keelway_format::Refusal::Expired { .. }),
            _ => false,
        };
        let Some(pause) = tries.next_pause(Duration::ZERO).filter(|_| can_pass) else { return Err(self) };
        (group.on_trouble)(&self);
        tokio::time::sleep(pause).await;
        Ok(())
    }
}

impl From<Outcome> for GroupError {
    fn from(outcome: Outcome) -> Self {
        Self::Write(outcome)
    }
}

/// One worker of a group. It keeps its lease in the background, however long a batch takes.
/// Dropping it leaves the group, and another worker gets the batch that was not committed.
#[derive(Debug)]
pub struct Worker {
    group: NsId,
    asks: mpsc::UnboundedSender<Ask>,
    turns: mpsc::UnboundedReceiver<Result<Turn, GroupError>>,
    has_asked: bool,
    held: watch::Receiver<Option<Claim>>,
}

impl Worker {
    /// The namespace that holds the group's claims and places.
    pub fn group(&self) -> NsId {
        self.group
    }

    /// Whether a claim still stands, as far as the worker has heard. A batch under one that has ended can be dropped.
    pub fn holds(&self, claim: Claim) -> bool {
        *self.held.borrow() == Some(claim)
    }

    /// Commits the last batch, and waits for the next turn. An error ends the worker.
    /// No entry is lost if the future is dropped.
    pub async fn next(&mut self) -> Option<Result<Turn, GroupError>> {
        if !std::mem::replace(&mut self.has_asked, true) {
            drop(self.asks.send(Ask::Next));
        }
        let turn = self.turns.recv().await;
        self.has_asked = false;
        turn
    }

    /// Answers a [`Turn::Claimed`] with the places that the caller has kept. Those of other shares are passed over.
    /// A worker that is not given them gets that turn again.
    pub fn resume(&mut self, places: impl IntoIterator<Item = Cursor>) {
        if !self.has_asked {
            drop(self.asks.send(Ask::Resume(places.into_iter().collect())));
        }
    }

    /// Leaves the last batch uncommitted, so that its entries come again. A worker that keeps its own places is asked
    /// for them anew.
    pub fn put_back(&mut self) {
        if !self.has_asked {
            drop(self.asks.send(Ask::PutBack));
        }
    }

    /// Says that something in the last batch is bad. Its entries come again in smaller batches, until that is found.
    /// It then gets the group's [tries](Group::tries), while the other namespaces go on.
    pub fn reject(&mut self, error: impl ToString) {
        self.turn_down(&error.to_string(), true);
    }

    /// As [`Worker::reject`], where the fault may be the sink's own. This try makes nothing a dead letter.
    pub fn suspect(&mut self, error: impl ToString) {
        self.turn_down(&error.to_string(), false);
    }

    /// Says that the last batch only waits for its sink, so that it is not blamed should the worker be killed.
    pub fn spare(&self) {
        drop(self.asks.send(Ask::Spare));
    }

    fn turn_down(&mut self, error: &str, is_sure: bool) {
        if !self.has_asked {
            let error = error.chars().take(Group::ERROR_CHARS).collect();
            drop(self.asks.send(Ask::Reject(Rejection { error, is_sure })));
        }
    }

    /// Says that the last batch is dealt with, and asks for no other.
    pub async fn commit(&mut self) -> Result<(), GroupError> {
        self.ask_to_commit();
        let (done, committed) = oneshot::channel();
        drop(self.asks.send(Ask::Flush(done)));
        if committed.await.is_ok() { Ok(()) } else { Self::ending(&mut self.turns).await }
    }

    /// Commits the last batch and leaves. Unlike a follow's [`Worker::commit`], it does not wait out an outage.
    pub async fn finish(mut self) -> Result<(), GroupError> {
        self.ask_to_commit();
        drop(self.asks);
        Self::ending(&mut self.turns).await
    }

    /// A request for the next turn has done so, and that turn's batch must not count.
    fn ask_to_commit(&self) {
        if !self.has_asked {
            drop(self.asks.send(Ask::Commit));
        }
    }

    async fn ending(turns: &mut mpsc::UnboundedReceiver<Result<Turn, GroupError>>) -> Result<(), GroupError> {
        let mut result = Ok(());
        while let Some(turn) = turns.recv().await {
            result = result.and(turn.map(drop));
        }
        result
    }

    /// As dropping it, but waits until the others can take its shares.
    pub async fn leave(mut self) {
        drop(self.asks);
        let _ = Self::ending(&mut self.turns).await;
    }
}

impl Client {
    /// Joins a group, which is created if need be. A follow waits out an outage.
    pub async fn join(&self, group: Group) -> Result<Worker, GroupError> {
        let mut tries = Tries::new(group.follow, self.timeout);
        let (log, reader) = loop {
            match group.open(self).await {
                Ok(both) => break both,
                Err(error) => error.wait_out(&group, &mut tries).await?,
            }
        };
        let ((asks, asked), (gives, turns)) = (mpsc::unbounded_channel(), mpsc::unbounded_channel());
        let (id, seat) = (group.id(self), Seat::new(self.clone(), group, log, reader, asked, gives));
        let worker = Worker { group: id, asks, turns, has_asked: false, held: seat.held() };
        tokio::spawn(seat.run());
        Ok(worker)
    }
}
