//! All the namespaces of an app, read as one.
//!
//! The catalog is read beside them, so a follow takes up later namespaces too. Each namespace keeps its own order and
//! its own place, and one that fails stops no other.

use crate::client::Client;
use crate::group::{Claim, Shares};
use crate::reader::Reader;
use futures::stream::{self, AbortHandle, BoxStream, SelectAll, StreamExt};
use keelway_format::{Entry, NsId};
use keelway_protocol::{Cursor, Read, ReadError, Start};
use std::collections::HashMap;
use std::task::{Context, Poll};
use std::time::Duration;

/// A batch ends with the page that takes it past either of these.
const BATCH_WEIGHT: usize = 8 << 20;
const BATCH_NAMESPACES: usize = 2048;
/// A follow tries a namespace again after the first wait, which doubles up to the second.
const RETRY: (Duration, Duration) = (Duration::from_millis(100), Duration::from_secs(10));
/// A new namespace is listed before its readers are granted, so a follow reports only this try's failure.
const REPORTED_TRY: u32 = 5;

/// What a reader of an app, or a worker of a group, gives next.
#[derive(Clone, Debug)]
pub enum Turn {
    Entries(AppBatch),
    /// This namespace cannot be read, and the others go on. A follow keeps trying it, if the cause can pass.
    Failed(NsId, ReadError),
    /// Only a worker that [keeps its own places](crate::Group::own_places) gets this. It must answer with
    /// [`crate::Worker::resume`].
    Claimed(Claim),
}

/// Verified entries of one or more namespaces, each in its own order. A read from `Last` or `Next` may give one with no
/// entries, whose cursors say where it starts.
#[derive(Clone, Debug, Default)]
pub struct AppBatch {
    pub entries: Vec<Entry>,
    /// The place after the last of them, for each of those namespaces.
    pub cursors: Vec<Cursor>,
    /// For a worker, the claim under which it got them.
    pub claim: Option<Claim>,
}

type Step = Result<(Vec<Entry>, Cursor, usize), (NsId, ReadError)>;

/// Reads the namespaces that a catalog lists. Deleted ones are passed over.
pub struct AppReader {
    client: Client,
    /// What each namespace's read is made from.
    read: Read,
    catalog: Option<Reader>,
    /// Where each namespace starts if it has no place.
    listed: HashMap<NsId, Start>,
    /// Only the namespaces in these are read.
    shares: Shares,
    places: HashMap<NsId, Cursor>,
    opened: HashMap<NsId, AbortHandle>,
    steps: SelectAll<BoxStream<'static, Step>>,
    /// The places that have moved since the last batch.
    moved: HashMap<NsId, Cursor>,
    /// It came after the entries of the last batch.
    failure: Option<(NsId, ReadError)>,
}

impl Client {
    /// Reads every namespace that the catalog `read.ns` lists, each as `read` says, or else after its cursor among
    /// `places`. A start at `Last` or `Next` holds only for the namespaces that are listed now, and only while there
    /// are no places: all of a later namespace is new.
    pub async fn read_app(
        &self,
        read: Read,
        places: impl IntoIterator<Item = Cursor>,
    ) -> Result<AppReader, ReadError> {
        let places = Vec::from_iter(places);
        let from = if places.is_empty() { read.from } else { of_later(read.from) };
        let mut reader = AppReader::of_app(self, Read { from, ..read }).await?;
        reader.seek(Shares::ALL, places);
        Ok(reader)
    }

    /// The namespaces that the catalog `read.ns` lists now, each once.
    pub(crate) async fn listed(&self, read: Read) -> Result<Vec<NsId>, ReadError> {
        let mut reader = AppReader::of_app(self, Read { follow: false, ..read }).await?;
        reader.next().await.transpose()?;
        Ok(reader.listed.into_keys().collect())
    }
}

fn of_later(from: Start) -> Start {
    if matches!(from, Start::Last | Start::Next) { Start::Earliest } else { from }
}

/// The namespace that a catalog's entry lists.
fn listed_by(entry: &Entry) -> Option<NsId> {
    #[derive(serde::Deserialize)]
    struct Listing {
        ns: NsId,
    }
    serde_json::from_slice::<Listing>(entry.write.payload()?).ok().map(|listing| listing.ns)
}

impl AppReader {
    /// It reads no share yet.
    pub(crate) async fn of_app(client: &Client, read: Read) -> Result<Self, ReadError> {
        let (access, follow) = (read.access.clone(), read.follow);
        let catalog = Read { access, follow, wait: read.wait, from: Start::Earliest, ..Read::new(read.ns) };
        let catalog = Some(client.read(catalog).await?);
        Ok(Self { catalog, listed: HashMap::new(), ..Self::of_one(client, read) })
    }

    /// As if an app had just this namespace.
    pub(crate) fn of_one(client: &Client, read: Read) -> Self {
        // Callers number their own groups of reads from 0.
        let group = Some(u32::MAX - client.id().0 as u32 % (1 << 31));
        Self {
            client: client.clone(),
            catalog: None,
            listed: HashMap::from([(read.ns, read.from)]),
            read: Read { group, wait: false, ..read },
            shares: Shares::NONE,
            places: HashMap::new(),
            opened: HashMap::new(),
            steps: SelectAll::new(),
            moved: HashMap::new(),
            failure: None,
        }
    }

    /// All that has come, or None at the end. An error is the catalog's or the client's, and ends the reader.
    /// No entry is lost if the future is dropped.
    pub async fn next(&mut self) -> Option<Result<Turn, ReadError>> {
        // Tokio's fairness would end each batch after some hundred namespaces.
        tokio::task::unconstrained(std::future::poll_fn(|cx| self.poll(cx))).await
    }

    /// The place after the last entry given, in each namespace that has one.
    pub fn cursors(&self) -> impl ExactSizeIterator<Item = Cursor> {
        self.places.values().copied()
    }

    /// Goes on in these shares, from these places. A follow that is already there is kept.
    pub(crate) fn seek(&mut self, shares: Shares, places: impl IntoIterator<Item = Cursor>) {
        let places = places.into_iter().filter(|cursor| shares.covers(cursor.ns));
        let before = std::mem::replace(&mut self.places, places.map(|cursor| (cursor.ns, cursor)).collect());
        let stays =
            |ns: &NsId| self.read.follow && shares.covers(*ns) && before.get(ns) == self.places.get(ns);
        self.opened.extract_if(|ns, _| !stays(ns)).for_each(|(_, read)| read.abort());
        self.shares = shares;
        for (ns, from) in self.listed.clone() {
            self.open(ns, from);
        }
    }

    fn open(&mut self, ns: NsId, from: Start) {
        if self.shares.covers(ns) && !self.opened.contains_key(&ns) {
            let from = self.places.get(&ns).map_or(from, |cursor| Start::After(*cursor));
            let read = Read { ns, from, ..self.read.clone() };
            let part = Part { client: self.client.clone(), read, reader: None, failures: 0, is_over: false };
            let (steps, handle) = stream::abortable(stream::unfold(part, Part::step));
            self.steps.push(steps.boxed());
            self.opened.insert(ns, handle);
        }
    }

    fn poll_catalog(&mut self, cx: &mut Context) -> Result<(), ReadError> {
        while let Some(catalog) = &mut self.catalog
            && let Poll::Ready(next) = catalog.poll_batch(cx)
        {
            let size_at_start = catalog.head().item.size;
            let Some(batch) = next.transpose()? else {
                self.catalog = None;
                break;
            };
            for (seq, ns) in batch.entries.iter().filter_map(|entry| Some((entry.seq, listed_by(entry)?))) {
                let from = if seq <= size_at_start { self.read.from } else { of_later(self.read.from) };
                let from = *self.listed.entry(ns).or_insert(from);
                self.open(ns, from);
            }
        }
        Ok(())
    }

    fn poll(&mut self, cx: &mut Context) -> Poll<Option<Result<Turn, ReadError>>> {
        let polled = self.poll_catalog(cx).map(|()| self.poll_turn(cx));
        match polled {
            Err(error) | Ok(Poll::Ready(Some(Turn::Failed(_, error @ ReadError::Stopped)))) => {
                (self.catalog, self.steps) = (None, SelectAll::new());
                Poll::Ready(Some(Err(error)))
            }
            Ok(turn) => turn.map(|turn| turn.map(Ok)),
        }
    }

    fn poll_turn(&mut self, cx: &mut Context) -> Poll<Option<Turn>> {
        let (mut entries, mut weight) = (Vec::new(), 0);
        while self.failure.is_none()
            && weight < BATCH_WEIGHT
            && (entries.is_empty() || self.moved.len() < BATCH_NAMESPACES)
            && let Poll::Ready(Some(step)) = self.steps.poll_next_unpin(cx)
        {
            match step {
                Ok((more, cursor, more_weight)) => {
                    entries.extend(more);
                    self.moved.insert(cursor.ns, cursor);
                    self.places.insert(cursor.ns, cursor);
                    weight += more_weight;
                }
                Err(failure) => self.failure = Some(failure),
            }
        }
        if !self.moved.is_empty() {
            let cursors = self.moved.drain().map(|(_, cursor)| cursor).collect();
            Poll::Ready(Some(Turn::Entries(AppBatch { entries, cursors, claim: None })))
        } else if let Some((ns, error)) = self.failure.take() {
            Poll::Ready(Some(Turn::Failed(ns, error)))
        } else if self.catalog.is_none() && self.steps.is_empty() {
            Poll::Ready(None)
        } else {
            Poll::Pending
        }
    }
}

/// One namespace's read.
struct Part {
    client: Client,
    /// Its start moves with each batch.
    read: Read,
    reader: Option<Reader>,
    failures: u32,
    is_over: bool,
}

impl Part {
    async fn step(mut self) -> Option<(Step, Self)> {
        use ReadError::*;
        while !self.is_over {
            if let Some(doublings) = self.failures.checked_sub(1) {
                tokio::time::sleep((RETRY.0 * (1 << doublings.min(16))).min(RETRY.1)).await;
            }
            let error = match self.next_batch().await {
                Ok(None) | Err(Deleted { .. }) => return None,
                Ok(Some(batch)) => return Some((Ok(batch), self)),
                Err(error) => error,
            };
            let can_pass = matches!(error, NotFound | NotReader | Frozen { .. } | Timeout(_));
            (self.reader, self.failures) = (None, self.failures.saturating_add(1));
            self.is_over = !(self.read.follow && can_pass);
            if error == NotFound {
                // It is listed and not created yet, so all of it will be new.
                self.read.from = of_later(self.read.from);
            } else if self.is_over || self.failures == REPORTED_TRY {
                return Some((Err((self.read.ns, error)), self));
            }
        }
        None
    }

    async fn next_batch(&mut self) -> Result<Option<(Vec<Entry>, Cursor, usize)>, ReadError> {
        let reader = match self.reader {
            Some(ref mut reader) => reader,
            None => self.reader.insert(Box::pin(open(&self.client, &self.read)).await?),
        };
        self.failures = 0;
        if let Start::Last | Start::Next =
            std::mem::replace(&mut self.read.from, Start::After(reader.cursor()))
        {
            // A later read could not find this start again, so it is a place.
            return Ok(Some((Vec::new(), reader.cursor(), 0)));
        }
        let Some(batch) = reader.next_batch().await.transpose()? else { return Ok(None) };
        let weight = batch.weight();
        Ok(Some((batch.entries, reader.cursor(), weight)))
    }
}

/// Few namespaces are trimmed, and looking for a floor would cost each of the others a round trip.
async fn open(client: &Client, read: &Read) -> Result<Reader, ReadError> {
    if read.from != Start::Earliest {
        return client.read(read.clone()).await;
    }
    let mut reader = client.read(read.clone().from(1)).await?;
    match std::future::poll_fn(|cx| reader.poll_at_hand(cx)).await {
        Some(Err(ReadError::Trimmed { .. })) => client.read(read.clone()).await,
        Some(Err(error)) => Err(error),
        _ => Ok(reader),
    }
}
