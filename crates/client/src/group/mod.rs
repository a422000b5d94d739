//! Groups: several workers share an app's namespaces, and take over from each other.
//!
//! A group is an ordinary namespace, so nodes know nothing of it. Workers write claims and places there, and each
//! works out from that log alone who holds what. A claim's number is its fence: every later claim has a higher one.

mod ledger;
mod seat;
mod shares;

pub use shares::Shares;

use crate::app_reader::{AppReader, Turn};
use crate::client::Client;
use futures::{StreamExt, stream};
use keelway_format::{Action, NsId, SecretKey, Seq};
use keelway_protocol::{Access, Cursor, Draft, Outcome, Read, ReadError};
use ledger::Record;
use seat::{Ask, Log, Seat};
use std::{sync::Arc, time::Duration};
use tokio::sync::{mpsc, oneshot};

/// How many heads are asked for at once, for a lag.
const HEADS_IN_FLIGHT: usize = 1024;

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
}

impl Group {
    const NAME_BYTES: usize = 128;
    const LEASES: std::ops::RangeInclusive<Duration> = Duration::from_secs(1)..=Duration::from_secs(3600);
    pub const DEFAULT_LEASE: Duration = Duration::from_secs(10);

    pub fn of_app(name: impl Into<String>, catalog: NsId, key: &SecretKey) -> Self {
        let (name, key, lease) = (name.into(), Arc::new(key.clone()), Self::DEFAULT_LEASE);
        Self { name, source: catalog, is_app: true, key, follow: false, lease, own_places: false }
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
        format!("group/{}/{}/", if self.is_app { "app" } else { "ns" }, self.source)
    }

    fn read(&self, ns: NsId) -> Read {
        Read { access: Access::Key(self.key.clone()), ..Read::new(ns) }
    }

    async fn create(&self, client: &Client) -> Result<(), GroupError> {
        if !(1..=Self::NAME_BYTES).contains(&self.name.len()) {
            return Err(GroupError::Usage("a group's name has 1 to 128 bytes"));
        } else if !Self::LEASES.contains(&self.lease) {
            return Err(GroupError::Usage("a lease is from 1 second to 1 hour"));
        } else if self.name.parse::<NsId>().is_err() {
            // A lost group of this name only costs its places, and a later era's fences are all higher.
            let client = client.with_accept_era(keelway_format::limits::ERA);
            client.create(&self.key, &self.full_name()).1.await.saved()?;
        } else {
            // A mistaken ID must not put claims into a namespace that has another use.
            let policy = client.policy(self.id(client), Access::Key(self.key.clone())).await?;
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
}

impl Worker {
    /// The namespace that holds the group's claims and places.
    pub fn group(&self) -> NsId {
        self.group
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

    /// Says that the last batch is dealt with, and asks for no other.
    pub async fn commit(&mut self) -> Result<(), GroupError> {
        if self.has_asked {
            return Ok(());
        }
        let (done, committed) = oneshot::channel();
        drop(self.asks.send(Ask::Commit(done)));
        match committed.await {
            Ok(()) => Ok(()),
            Err(_) => self.turns.recv().await.transpose().map(drop),
        }
    }

    /// As dropping it, but waits until the others can take its shares.
    pub async fn leave(mut self) {
        drop(self.asks);
        while self.turns.recv().await.is_some() {}
    }
}

/// How far a group is behind.
#[derive(Clone, Debug)]
pub struct Lag {
    /// The workers whose leases run, by their IDs.
    pub workers: Vec<(String, Claim)>,
    /// Each namespace's last committed entry, and its last entry.
    pub namespaces: Vec<(NsId, Seq, Result<Seq, ReadError>)>,
}

impl Client {
    /// Joins a group, which is created if need be.
    pub async fn join(&self, group: Group) -> Result<Worker, GroupError> {
        let read = Read {
            from: keelway_protocol::Start::Earliest,
            follow: group.follow,
            ..group.read(group.source)
        };
        let reader = if group.is_app {
            AppReader::of_app(self, read).await?
        } else if self.head(group.source, read.access.clone()).await?.item.size > 0 {
            AppReader::of_one(self, read)
        } else {
            return Err(ReadError::NotFound.into());
        };
        group.create(self).await?;
        let log = Log::open(self, group.read(group.id(self)).follow()).await?;
        let ((asks, asked), (gives, turns)) = (mpsc::unbounded_channel(), mpsc::unbounded_channel());
        let worker = Worker { group: group.id(self), asks, turns, has_asked: false };
        tokio::spawn(Seat::new(self.clone(), group, log, reader, gives).run(asked));
        Ok(worker)
    }

    /// Compares a group's places with its namespaces' heads. Workers that keep their own places copy them to the
    /// group three times in a lease.
    pub async fn lag(&self, group: &Group) -> Result<Lag, GroupError> {
        let log = Log::open(self, group.read(group.id(self))).await?;
        let source = group.read(group.source);
        let mut listed = if group.is_app { self.listed(source.clone()).await? } else { vec![group.source] };
        listed.sort_unstable();
        let heads = stream::iter(listed).map(|ns| {
            let (place, access) =
                (log.ledger.place(ns).map_or(0, |cursor| cursor.seq), source.access.clone());
            async move { (ns, place, self.head(ns, access).await.map(|head| head.item.size)) }
        });
        let mut namespaces: Vec<_> = heads.buffered(HEADS_IN_FLIGHT).collect().await;
        namespaces.retain(|(.., last)| !matches!(last, Err(ReadError::Deleted { .. })));
        Ok(Lag { workers: log.ledger.claims_at(log.time), namespaces })
    }

    /// Moves a group's places, as it must after a trim or a recovery has passed one. Every worker claims anew.
    pub async fn seek(&self, group: &Group, places: &[Cursor]) -> Result<(), GroupError> {
        group.create(self).await?;
        for places in places.chunks(ledger::PLACES_PER_RECORD) {
            let record = Record::Seek { places: places.into() };
            self.send(Draft::shared(group.id(self), group.key.clone(), record.action())).await.saved()?;
        }
        Ok(())
    }
}
