//! All the namespaces of an app, read as one.
//!
//! The catalog is read beside them, so a follow takes up later namespaces too. Each namespace keeps its own order and
//! its own place, and one that fails stops no other. Each entry after a place is given, or its loss is reported.

mod catalog;
mod listers;
mod notes;
mod part;
mod starts;

pub(crate) use catalog::Catalog;
pub(crate) use part::{can_pass, has_left};
pub(crate) use starts::{ANY_SIZE, LOOKS_IN_FLIGHT, Leeway, Resumed};

use crate::client::Client;
use crate::group::{Claim, Shares};
use futures::stream::{self, AbortHandle, BoxStream, SelectAll, StreamExt};
use keelway_format::{Entry, NsId};
use keelway_protocol::{Cursor, Read, ReadError, Start};
use part::{Part, Revisits, Step};
use std::collections::{HashMap, HashSet};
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

/// Verified entries of one or more namespaces, each in its own order. A first read that has no entry to give begins
/// with an empty one, whose cursors say where it starts.
#[derive(Clone, Debug, Default)]
pub struct AppBatch {
    pub entries: Vec<Entry>,
    /// The place after the last of them, for each of those namespaces. Outside a group there are also the starts of
    /// newly listed namespaces and the reader's notes, whose IDs are no namespace's. Store them all, in this order.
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
    /// How many of the catalog's notes it has among the places.
    noted: usize,
    /// Only the namespaces in these are read.
    shares: Shares,
    /// The ID under which the catalog's mark is among the places.
    mark_id: NsId,
    places: HashMap<NsId, Cursor>,
    leeways: HashMap<NsId, Leeway>,
    resumed: Resumed,
    opened: HashMap<NsId, AbortHandle>,
    revisits: Revisits,
    steps: SelectAll<BoxStream<'static, Step>>,
    /// The namespaces whose places no batch has given yet. A group learns of its starts otherwise, and has None.
    untold: Option<Vec<NsId>>,
    /// Whether those are given without waiting for entries.
    tells_at_once: bool,
    /// Whether they are all that would show that the consumer has begun, and so are given at the end at the latest.
    is_unknown: bool,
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
        let (mark_id, mut is_owed) = (notes::mark_id(read.ns), is_fixed);
        let mark = places.get(&mark_id).map(|mark| catalog.moved_by_hand(*mark, places.get(&read.ns)));
        let has_run = mark.is_some() || places.keys().any(|ns| catalog.lists(*ns));
        let (mut members, listers) = (HashSet::new(), catalog.listers.clone());
        listers.recall(places.values().copied());
        for place in places.values() {
            if let Some(note) = places.get(&notes::member_id(read.ns, place.ns)).filter(|note| note.is_mark())
            {
                members.insert(place.ns);
                leeways.extend(notes::leeway(note, place).map(|leeway| (place.ns, leeway)));
            }
        }
        if let Some(mark) = mark {
            places.insert(mark_id, mark);
        } else if !is_fixed {
            let new = catalog.listed().iter().copied().filter(|ns| !places.contains_key(ns)).collect();
            for (cursor, leeway) in self.starts(&read, new, catalog.time, has_run).await? {
                is_owed |= matches!(leeway, Leeway::Older(size) if cursor.seq < size);
                places.insert(cursor.ns, cursor);
                leeways.insert(cursor.ns, leeway);
            }
        }
        let mut reader = AppReader {
            mark_id,
            untold: Some(leeways.keys().copied().collect()),
            tells_at_once: !is_owed,
            is_unknown: !has_run && !is_fixed,
            ..AppReader::new(self, read, catalog)
        };
        reader.seek(Shares::ALL, places.into_values(), leeways, Resumed::default());
        reader.open_unlisted(|ns| members.contains(&ns) || listers.counts(ns).is_some());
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
            noted: 0,
            shares: Shares::NONE,
            mark_id: read.ns,
            places: HashMap::new(),
            leeways: HashMap::new(),
            resumed: Resumed::default(),
            opened: HashMap::new(),
            revisits: Revisits::default(),
            steps: SelectAll::new(),
            untold: None,
            tells_at_once: false,
            is_unknown: false,
            failure: None,
        }
    }

    /// All that has come, or None at the end. An error is the catalog's or the client's, and ends the reader.
    /// No entry is lost if the future is dropped.
    pub async fn next(&mut self) -> Option<Result<Turn, ReadError>> {
        // Tokio's fairness would end each batch after some hundred namespaces.
        tokio::task::unconstrained(std::future::poll_fn(|cx| self.poll(cx))).await
    }

    /// The place after the last entry given, in each namespace, with the reader's notes.
    pub fn cursors(&self) -> impl ExactSizeIterator<Item = Cursor> {
        let mut all = Vec::from_iter(self.places.values().copied());
        self.sort(&mut all);
        all.into_iter()
    }

    /// A consumer that stores only the first few has no place without its notes, and no mark without its places.
    fn sort(&self, cursors: &mut [Cursor]) {
        cursors.sort_by_key(|cursor| (cursor.ns == self.mark_id, !cursor.is_mark()));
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
        if let Err(error) = self.next_mark() {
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

    /// Reports those of these places that a recovery has passed, and reads none of them.
    pub(crate) fn check(&mut self, places: Vec<Cursor>) {
        for place in places {
            let (client, read) = (self.client.clone(), Read { ns: place.ns, ..self.read.clone() });
            let looked = stream::once(async move { client.look(&read, Start::After(place)).await });
            let lost = looked.filter_map(move |looked| async move {
                looked
                    .err()
                    .filter(|error| matches!(error, ReadError::Diverged { .. }))
                    .map(|error| Err((place.ns, error)))
            });
            self.steps.push(lost.boxed());
        }
    }

    /// Gives each newly listed namespace a place, and only then moves the catalog's.
    fn meet_listed(&mut self) {
        while let Some(&note) = self.catalog.notes().get(self.noted) {
            self.noted += 1;
            self.keep_note(note);
        }
        while let Some(&ns) = self.catalog.listed().get(self.met) {
            self.met += 1;
            if self.shares.covers(ns) {
                let held = self.places.get(&ns).filter(|place| !(ns == self.read.ns && place.is_mark()));
                let place = held.copied().unwrap_or_else(|| {
                    self.set_untold(match self.read.from {
                        Start::At(seq @ 2..) => Cursor::ahead(ns, seq - 1),
                        _ => Cursor::bare(ns, 0, 0),
                    })
                });
                if let Some(note) =
                    self.leeways.get(&ns).and_then(|leeway| notes::member(self.read.ns, ns, leeway))
                {
                    self.keep_note(note);
                }
                self.open(place);
            }
        }
        if self.untold.is_some()
            && let Ok(Some(mark)) = self.next_mark()
        {
            self.set_untold(mark);
        }
    }

    fn next_mark(&self) -> Result<Option<Cursor>, ReadError> {
        self.catalog.next_mark_under(self.mark_id, self.places.get(&self.mark_id).copied())
    }

    fn keep_note(&mut self, note: Cursor) {
        if self.untold.is_some() && !self.places.get(&note.ns).is_some_and(Cursor::is_mark) {
            self.set_untold(note);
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
            let (client, read, listers) =
                (self.client.clone(), self.read.clone(), self.catalog.listers.clone());
            let mut part = Part::new(client, read, listers, place, leeway, self.resumed);
            (part.is_listed, part.revisits) = (self.catalog.lists(place.ns), self.revisits.clone());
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
        {
            untold.extend(moved.drain().map(|(ns, _)| ns));
        }
        let is_over = !self.catalog.is_open() && self.steps.is_empty();
        if (self.is_unknown && (self.tells_at_once || is_over)) || !moved.is_empty() {
            self.is_unknown = false;
            moved.extend(self.untold.iter_mut().flat_map(std::mem::take).map(|ns| (ns, self.places[&ns])));
            let mut cursors = Vec::from_iter(moved.into_values());
            self.sort(&mut cursors);
            Poll::Ready(Some(Turn::Entries(AppBatch { entries, cursors, claim: None })))
        } else if let Some((ns, error)) = self.failure.take() {
            Poll::Ready(Some(Turn::Failed(ns, error)))
        } else if is_over {
            Poll::Ready(None)
        } else {
            Poll::Pending
        }
    }
}
