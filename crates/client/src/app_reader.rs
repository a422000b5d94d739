//! All the namespaces of an app, read as one.
//!
//! The catalog is read beside them, so a follow takes up later namespaces too. Each namespace keeps its own order and
//! its own place, and one that fails stops no other. Each entry after a place is given, or its loss is reported.

mod catalog;
mod part;
mod starts;

pub(crate) use catalog::Catalog;
pub(crate) use part::can_pass;
pub(crate) use starts::{ANY_SIZE, LOOKS_IN_FLIGHT, Leeway, Resumed};

use crate::client::Client;
use crate::group::{Claim, Shares};
use futures::stream::{self, AbortHandle, BoxStream, SelectAll, StreamExt};
use keelway_format::{Entry, NsId};
use keelway_protocol::{Cursor, Read, ReadError, Start};
use part::{Part, Step};
use std::collections::HashMap;
use std::task::{Context, Poll};

/// A batch ends with the page that takes it past either of these.
const BATCH_WEIGHT: usize = 8 << 20;
const BATCH_NAMESPACES: usize = 2048;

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
    /// The place after the last of them, for each of those namespaces. Outside a group there are also the starts of
    /// newly listed namespaces, and last the catalog's place.
    pub cursors: Vec<Cursor>,
    /// For a worker, the claim under which it got them.
    pub claim: Option<Claim>,
}

/// Reads the namespaces that a catalog lists. Deleted ones are passed over.
pub struct AppReader {
    client: Client,
    /// What each namespace's read is made from.
    read: Read,
    pub(crate) catalog: Catalog,
    /// How many of the catalog's namespaces it has looked at, for these shares.
    met: usize,
    /// Only the namespaces in these are read.
    shares: Shares,
    places: HashMap<NsId, Cursor>,
    leeways: HashMap<NsId, Leeway>,
    resumed: Resumed,
    opened: HashMap<NsId, AbortHandle>,
    steps: SelectAll<BoxStream<'static, Step>>,
    /// The namespaces whose places no batch has given yet. A group learns of its starts otherwise, and has None.
    untold: Option<Vec<NsId>>,
    /// Whether those are given without waiting for entries.
    tells_at_once: bool,
    /// It came after the entries of the last batch.
    failure: Option<(NsId, ReadError)>,
}

impl Client {
    /// Reads every namespace that the catalog `read.ns` lists, each after its cursor among `places`.
    ///
    /// The first read, with no places, returns once it has fixed where `read.from` is in each. All of a later namespace
    /// is new.
    pub async fn read_app(
        &self,
        mut read: Read,
        places: impl IntoIterator<Item = Cursor>,
    ) -> Result<AppReader, ReadError> {
        let mut places: HashMap<_, _> = places.into_iter().map(|cursor| (cursor.ns, cursor)).collect();
        let is_fixed = matches!(read.from, Start::At(_) | Start::After(_));
        if !is_fixed && !places.is_empty() {
            read.from = Start::Earliest;
        }
        let catalog = Catalog::open(self, &read, true).await?;
        let mut leeways = HashMap::new();
        let has_begun = places.contains_key(&read.ns);
        // An unlisted place may be another app's if that one's mark is here, or if 0.5.0 saved them with no marks.
        let is_shared =
            places.values().any(|place| place.is_mark() && place.ns != read.ns && !catalog.lists(place.ns));
        let are_all_ours = has_begun && !is_shared;
        if !is_fixed && !has_begun {
            let has_run = places
                .values()
                .any(|place| if is_shared { catalog.lists(place.ns) } else { catalog.covers(place) });
            let new = catalog.listed().iter().copied().filter(|ns| !places.contains_key(ns)).collect();
            for (cursor, leeway) in self.starts(&read, new, catalog.time, has_run).await? {
                places.insert(cursor.ns, cursor);
                leeways.insert(cursor.ns, leeway);
            }
        }
        let mut reader = AppReader {
            untold: Some(leeways.keys().copied().collect()),
            tells_at_once: matches!(read.from, Start::Last | Start::Next),
            ..AppReader::new(self, read, catalog)
        };
        reader.seek(Shares::ALL, places.into_values(), leeways, Resumed::default());
        reader.open_unlisted(|_| are_all_ours);
        Ok(reader)
    }
}

impl AppReader {
    /// It reads no share yet.
    pub(crate) fn new(client: &Client, read: Read, catalog: Catalog) -> Self {
        // Callers number their own groups of reads from 0.
        let group = Some(u32::MAX - client.id().0 as u32 % (1 << 31));
        Self {
            client: client.clone(),
            read: Read { group, wait: false, ..read },
            catalog,
            met: 0,
            shares: Shares::NONE,
            places: HashMap::new(),
            leeways: HashMap::new(),
            resumed: Resumed::default(),
            opened: HashMap::new(),
            steps: SelectAll::new(),
            untold: None,
            tells_at_once: false,
            failure: None,
        }
    }

    /// All that has come, or None at the end. An error is the catalog's or the client's, and ends the reader.
    /// No entry is lost if the future is dropped.
    pub async fn next(&mut self) -> Option<Result<Turn, ReadError>> {
        // Tokio's fairness would end each batch after some hundred namespaces.
        tokio::task::unconstrained(std::future::poll_fn(|cx| self.poll(cx))).await
    }

    /// The place after the last entry given, in each namespace and last in the catalog.
    pub fn cursors(&self) -> impl ExactSizeIterator<Item = Cursor> {
        let mut all = Vec::from_iter(self.places.values().copied());
        all.sort_by_key(|place| place.ns == self.read.ns);
        all.into_iter()
    }

    /// Goes on in these shares, from these places. A follow that is already there is kept.
    pub(crate) fn seek(
        &mut self,
        shares: Shares,
        places: impl IntoIterator<Item = Cursor>,
        leeways: HashMap<NsId, Leeway>,
        resumed: Resumed,
    ) {
        let places = places.into_iter().filter(|cursor| shares.covers(cursor.ns));
        let before = std::mem::replace(&mut self.places, places.map(|cursor| (cursor.ns, cursor)).collect());
        let stays =
            |ns: &NsId| self.read.follow && shares.covers(*ns) && before.get(ns) == self.places.get(ns);
        self.opened.extract_if(|ns, _| !stays(ns)).for_each(|(_, read)| read.abort());
        (self.shares, self.leeways, self.resumed, self.met) = (shares, leeways, resumed, 0);
        if let Err(error) = self.catalog.next_mark(self.places.get(&self.read.ns).copied()) {
            self.steps.push(stream::iter([Err((self.read.ns, error))]).boxed());
        }
        self.meet_listed();
    }

    /// A trim or a recovery may have taken the listing of a namespace that has a place.
    pub(crate) fn open_unlisted(&mut self, is_ours: impl Fn(NsId) -> bool) {
        for place in
            Vec::from_iter(self.cursors().filter(|place| self.catalog.covers(place) && is_ours(place.ns)))
        {
            self.open(place);
        }
    }

    /// Gives each newly listed namespace a place, and only then moves the catalog's.
    fn meet_listed(&mut self) {
        while let Some(&ns) = self.catalog.listed().get(self.met) {
            self.met += 1;
            if self.shares.covers(ns) {
                let held = self.places.get(&ns).filter(|place| !(ns == self.read.ns && place.is_ahead()));
                let place = held.copied().unwrap_or_else(|| {
                    self.set_untold(match self.read.from {
                        Start::At(seq @ 2..) => Cursor::ahead(ns, seq - 1),
                        _ => Cursor::bare(ns, 0, 0),
                    })
                });
                self.open(place);
            }
        }
        if self.untold.is_some()
            && let Ok(Some(mark)) = self.catalog.next_mark(self.places.get(&self.read.ns).copied())
        {
            self.set_untold(mark);
        }
    }

    fn set_untold(&mut self, place: Cursor) -> Cursor {
        self.places.insert(place.ns, place);
        self.untold.iter_mut().for_each(|untold| untold.push(place.ns));
        place
    }

    fn open(&mut self, place: Cursor) {
        self.opened.entry(place.ns).or_insert_with(|| {
            let leeway = self.leeways.remove(&place.ns);
            let part = Part::new(self.client.clone(), self.read.clone(), place, leeway, self.resumed);
            let (steps, handle) = stream::abortable(stream::unfold(part, Part::step));
            self.steps.push(steps.boxed());
            handle
        });
    }

    fn poll(&mut self, cx: &mut Context) -> Poll<Option<Result<Turn, ReadError>>> {
        let polled = self.catalog.poll(cx).map(|()| self.poll_turn(cx));
        match polled {
            Err(error) | Ok(Poll::Ready(Some(Turn::Failed(_, error @ ReadError::Stopped)))) => {
                self.catalog.close();
                self.steps.clear();
                Poll::Ready(Some(Err(error)))
            }
            Ok(turn) => turn.map(|turn| turn.map(Ok)),
        }
    }

    fn poll_turn(&mut self, cx: &mut Context) -> Poll<Option<Turn>> {
        self.meet_listed();
        let (mut entries, mut moved, mut weight) = (Vec::new(), HashMap::new(), 0);
        while self.failure.is_none()
            && weight < BATCH_WEIGHT
            && (entries.is_empty() || moved.len() < BATCH_NAMESPACES)
            && let Poll::Ready(Some(step)) = self.steps.poll_next_unpin(cx)
        {
            match step {
                Ok(piece) => {
                    entries.extend(piece.entries);
                    moved.insert(piece.cursor.ns, piece.cursor);
                    weight += piece.weight;
                }
                Err(failure) => self.failure = Some(failure),
            }
        }
        self.places.extend(&moved);
        if let Some(untold) = &mut self.untold
            && entries.is_empty()
            && self.read.from == Start::Earliest
        {
            untold.extend(moved.drain().map(|(ns, _)| ns));
        }
        if std::mem::take(&mut self.tells_at_once) || !moved.is_empty() {
            moved.extend(self.untold.iter_mut().flat_map(std::mem::take).map(|ns| (ns, self.places[&ns])));
            let last = moved.remove(&self.read.ns);
            let cursors = moved.into_values().chain(last).collect();
            Poll::Ready(Some(Turn::Entries(AppBatch { entries, cursors, claim: None })))
        } else if let Some((ns, error)) = self.failure.take() {
            Poll::Ready(Some(Turn::Failed(ns, error)))
        } else if !self.catalog.is_open() && self.steps.is_empty() {
            Poll::Ready(None)
        } else {
            Poll::Pending
        }
    }
}
