//! All the namespaces of an app, read as one.
//!
//! The catalog is read beside them, so a follow takes up later namespaces too. Each namespace keeps its own order and
//! its own place, and one that fails stops no other. Each entry after a place is given, or its loss is reported.

mod catalog;
mod close;
mod lanes;
mod letters;
mod listers;
pub(crate) mod notes;
mod part;
mod piece;
mod starts;

pub(crate) use catalog::Catalog;
pub(crate) use close::DroppedData;
pub(crate) use letters::DeadLetters;
pub(crate) use notes::began_id;
pub(crate) use part::{Rejection, Rules, can_pass, has_left};
pub use piece::Notice;
pub(crate) use piece::Piece;
pub(crate) use starts::{ANY_SIZE, LOOKS_IN_FLIGHT, Leeway, Resumed};

use crate::client::Client;
use crate::group::{Claim, Shares};
use crate::places::Places;
use close::Close;
use futures::stream::{self, AbortHandle, StreamExt};
use keelway_format::{Entry, NsId, Time};
use keelway_protocol::{Cursor, Read, ReadError, Start};
use lanes::Lanes;
use part::{Part, Shared};
use std::collections::{HashMap, HashSet};
use std::sync::{Arc, MutexGuard};
use std::task::{Context, Poll};
use tokio::time::Instant;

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
    /// Only a worker gets any, and only the kinds that its [`crate::Group`] asks for.
    pub notices: Vec<Notice>,
    /// The place after the last of them, for each of those namespaces. Outside a group there are also the starts of
    /// newly listed namespaces and the reader's notes, whose IDs are no namespace's. Store them all, in this order.
    pub cursors: Vec<Cursor>,
    /// For a worker, the claim under which it got them.
    pub claim: Option<Claim>,
}

/// The pieces of one batch, or one namespace's failure.
pub(crate) type Given = Result<Vec<Piece>, (NsId, ReadError)>;

/// Reads the namespaces that a catalog lists. Deleted ones are passed over.
pub struct AppReader {
    shared: Arc<Shared>,
    pub(crate) catalog: Catalog,
    /// How many of the catalog's namespaces it has looked at, for these shares.
    met: usize,
    /// How many of the catalog's notes it has among the places.
    noted: usize,
    /// Only the namespaces in these are read.
    shares: Shares,
    /// The ID under which the catalog's mark is among the places.
    mark_id: NsId,
    /// The time at which its first read started. Places may lie before that, so it passes over older entries itself.
    since: Option<Time>,
    places: Places,
    leeways: HashMap<NsId, Leeway>,
    resumed: Resumed,
    opened: HashMap<NsId, AbortHandle>,
    lanes: Lanes,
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
    /// is new. The places replace `read.since` too.
    pub async fn read_app(
        &self,
        mut read: Read,
        places: impl IntoIterator<Item = Cursor>,
    ) -> Result<AppReader, ReadError> {
        let mut places: HashMap<_, _> = places.into_iter().map(|cursor| (cursor.ns, cursor)).collect();
        if let (Start::At(..=1), Some(_)) = (read.from, read.since) {
            read.from = Start::Earliest;
        }
        let is_fixed = matches!(read.from, Start::At(_) | Start::After(_));
        if !is_fixed && !places.is_empty() {
            read.from = Start::Earliest;
        }
        let catalog = Catalog::open(self, &read, true).await?;
        let mut leeways = HashMap::new();
        let (mark_id, mut is_owed) = (notes::mark_id(read.ns), is_fixed);
        let mark = places.get(&mark_id).map(|mark| catalog.moved_by_hand(*mark, places.get(&read.ns)));
        let has_run = mark.is_some() || places.keys().any(|ns| catalog.lists(*ns));
        let since_id = notes::since_id(read.ns);
        if has_run {
            read.since = places.get(&since_id).map(|note| Time(note.seq));
        }
        let since_note =
            read.since.filter(|time| *time > catalog.time).map(|time| Cursor::mark(since_id, time.0));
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
            since: read.since,
            untold: Some(leeways.keys().copied().collect()),
            tells_at_once: !is_owed,
            is_unknown: !has_run && !is_fixed,
            ..AppReader::new(self, read, catalog, Rules::default())
        };
        reader.seek(Shares::ALL, places.into_values().collect(), leeways, Resumed::default());
        since_note.into_iter().for_each(|note| reader.keep_note(note));
        reader.open_unlisted(|ns| members.contains(&ns) || listers.counts(ns).is_some());
        Ok(reader)
    }
}

impl AppReader {
    /// It reads no share yet.
    pub(crate) fn new(client: &Client, read: Read, catalog: Catalog, rules: Rules) -> Self {
        // Callers number their own groups of reads from 0.
        let group = Some(u32::MAX - client.id().0 as u32 % (1 << 31));
        Self {
            mark_id: read.ns,
            since: None,
            shared: Shared::new(
                client.clone(),
                Read { group, wait: false, latest: None, since: None, ..read },
                catalog.listers.clone(),
                rules,
            ),
            catalog,
            met: 0,
            noted: 0,
            shares: Shares::NONE,
            places: Places::default(),
            leeways: HashMap::new(),
            resumed: Resumed::default(),
            opened: HashMap::new(),
            lanes: Lanes::default(),
            untold: None,
            tells_at_once: false,
            is_unknown: false,
            failure: None,
        }
    }

    /// All that has come, or None at the end. An error is the catalog's or the client's, and ends the reader.
    /// No entry is lost if the future is dropped.
    pub async fn next(&mut self) -> Option<Result<Turn, ReadError>> {
        Some(self.next_pieces().await?.map(|given| match given {
            Err((ns, error)) => Turn::Failed(ns, error),
            Ok(pieces) => {
                let mut batch = AppBatch::from_iter(pieces);
                let mut moved = HashMap::<_, _>::from_iter(batch.cursors.drain(..).map(|one| (one.ns, one)));
                moved.extend(
                    self.untold
                        .iter_mut()
                        .flat_map(std::mem::take)
                        .filter_map(|ns| Some((ns, self.places.get(ns)?))),
                );
                batch.cursors.extend(moved.into_values());
                self.sort(&mut batch.cursors);
                Turn::Entries(batch)
            }
        }))
    }

    pub(crate) async fn next_pieces(&mut self) -> Option<Result<Given, ReadError>> {
        // Tokio's fairness would end each batch after some hundred namespaces.
        tokio::task::unconstrained(std::future::poll_fn(|cx| self.poll(cx))).await
    }

    /// Takes a namespace back to before a write or a notice that the worker has rejected.
    pub(crate) fn hold(&mut self, piece: Piece, rejection: Rejection) {
        self.places.insert(piece.before);
        // Its close may have been among the later pieces, which the worker does not get.
        let id = notes::closed_id(piece.ns());
        if piece.tells_close || !self.places.get(id).is_some_and(|note| notes::is_told(&note, &piece.before))
        {
            self.places.remove(id);
        }
        let mut part = self.part(piece.before);
        part.hold_rejected(piece, rejection);
        self.run(part);
    }

    /// What is known of each namespace's last data, where that has been dropped and may put off a close.
    pub(crate) fn dropped_data(&self) -> MutexGuard<'_, DroppedData> {
        self.shared.dropped_data()
    }

    /// The place after the last entry given, in each namespace, with the reader's notes.
    pub fn cursors(&self) -> impl ExactSizeIterator<Item = Cursor> {
        let mut all = Vec::from_iter(self.places());
        self.sort(&mut all);
        all.into_iter()
    }

    /// The same, in no order.
    pub(crate) fn places(&self) -> impl Iterator<Item = Cursor> {
        self.places.iter()
    }

    /// A consumer that stores only the first few has no place without its notes, and no mark without its places.
    fn sort(&self, cursors: &mut [Cursor]) {
        cursors.sort_by_key(|cursor| (cursor.ns == self.mark_id, !cursor.is_mark()));
    }

    /// Goes on in these shares, from these places. A follow that is already there is kept.
    pub(crate) fn seek(
        &mut self,
        shares: Shares,
        mut places: Places,
        leeways: HashMap<NsId, Leeway>,
        resumed: Resumed,
    ) {
        places.retain(|ns| shares.covers(ns));
        let before = std::mem::replace(&mut self.places, places);
        let Shared { read, rules, .. } = &*self.shared;
        let is_same = |id: &NsId| before.get(*id) == self.places.get(*id);
        let stays = |ns: &NsId| {
            let has_same_close = || rules.closes.is_none() || is_same(&notes::closed_id(*ns));
            read.follow && shares.covers(*ns) && is_same(ns) && has_same_close()
        };
        self.opened.extract_if(|ns, _| !stays(ns)).for_each(|(_, read)| read.abort());
        (self.shares, self.leeways, self.resumed, self.met) = (shares, leeways, resumed, 0);
        match self.next_mark() {
            Err(_) if rules.skip_trimmed => {
                let mut part = self.part(self.places.get(self.mark_id).expect("only a mark can be passed"));
                part.hold_missed(self.catalog.mark_at_floor());
                self.run(part);
            }
            Err(error) => self.lanes.push(stream::iter([(Some(Err((read.ns, error))), false)]).boxed()),
            Ok(_) => {}
        }
        self.meet_listed();
    }

    /// A trim or a recovery may have taken the listing of a namespace that has a place.
    pub(crate) fn open_unlisted(&mut self, is_ours: impl Fn(NsId) -> bool) {
        let is_owed = |place: &Cursor| {
            self.catalog.covers(place) && !self.opened.contains_key(&place.ns) && is_ours(place.ns)
        };
        for place in Vec::from_iter(self.places().filter(is_owed)) {
            self.open(place);
        }
    }

    /// Reports those of these places that a recovery has passed, and reads none of them.
    pub(crate) fn check(&mut self, places: Vec<Cursor>) {
        for place in places {
            let (client, read) =
                (self.shared.client.clone(), Read { ns: place.ns, ..self.shared.read.clone() });
            let looked = stream::once(async move { client.look(&read, Start::After(place)).await });
            let lost = looked.filter_map(move |looked| async move {
                looked
                    .err()
                    .filter(|error| matches!(error, ReadError::Diverged { .. }))
                    .map(|error| (Some(Err((place.ns, error))), false))
            });
            self.lanes.push(lost.boxed());
        }
    }

    /// Gives each newly listed namespace a place, and only then moves the catalog's.
    fn meet_listed(&mut self) {
        loop {
            let Some(note) = self.catalog.notes(self.noted).next() else { break };
            self.noted += 1;
            self.keep_note(note);
        }
        while let Some(&ns) = self.catalog.listed().get(self.met) {
            self.met += 1;
            if self.shares.covers(ns) {
                let held =
                    self.places.get(ns).filter(|place| !(ns == self.shared.read.ns && place.is_mark()));
                let place = held.unwrap_or_else(|| {
                    self.set_untold(match self.shared.read.from {
                        Start::At(seq @ 2..) => Cursor::ahead(ns, seq - 1),
                        _ => Cursor::bare(ns, 0, 0),
                    })
                });
                if let Some(note) =
                    self.leeways.get(&ns).and_then(|leeway| notes::member(self.shared.read.ns, ns, leeway))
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
        self.catalog.next_mark_under(self.mark_id, self.places.get(self.mark_id))
    }

    fn keep_note(&mut self, note: Cursor) {
        if self.untold.is_some() && !self.places.get(note.ns).is_some_and(|held| held.is_mark()) {
            self.set_untold(note);
        }
    }

    fn set_untold(&mut self, place: Cursor) -> Cursor {
        self.places.insert(place);
        self.untold.iter_mut().for_each(|untold| untold.push(place.ns));
        place
    }

    fn open(&mut self, place: Cursor) {
        if !self.opened.contains_key(&place.ns) {
            let part = self.part(place);
            self.run(part);
        }
    }

    fn part(&mut self, place: Cursor) -> Box<Part> {
        let mut part = Part::new(self.shared.clone(), place, self.leeways.remove(&place.ns), self.resumed);
        part.is_listed = self.catalog.lists(place.ns);
        let letters = self.shared.rules.dead_letters.as_ref();
        part.letter = letters.and_then(|letters| self.places.get(notes::letter_id(letters.ns, place.ns)));
        if self.shared.rules.closes.is_some() {
            let told =
                self.places.get(notes::closed_id(place.ns)).filter(|note| notes::is_told(note, &place));
            let open =
                || Close::Open(Some(Instant::now()), self.dropped_data().known.get(&place.ns).copied());
            part.close = told.map_or_else(open, |note| Close::Told(note.era));
        }
        part
    }

    /// It takes the place of any other part for that namespace.
    fn run(&mut self, part: Box<Part>) {
        let ns = part.ns();
        let (steps, handle) = stream::abortable(stream::unfold(part, Part::step));
        self.lanes.push(steps.boxed());
        self.opened.insert(ns, handle).inspect(AbortHandle::abort);
    }

    fn poll(&mut self, cx: &mut Context) -> Poll<Option<Result<Given, ReadError>>> {
        let polled = self.catalog.poll(cx).map(|()| self.poll_pieces(cx));
        match polled {
            Err(error) | Ok(Poll::Ready(Some(Err((_, error @ ReadError::Stopped))))) => {
                self.catalog.close();
                (self.lanes, self.opened) = Default::default();
                Poll::Ready(Some(Err(error)))
            }
            Ok(given) => given.map(|given| given.map(Ok)),
        }
    }

    fn poll_pieces(&mut self, cx: &mut Context) -> Poll<Option<Given>> {
        self.meet_listed();
        let (mut pieces, mut moved, mut weight, mut has_work) = (Vec::new(), HashSet::new(), 0, false);
        while self.failure.is_none()
            && weight < BATCH_WEIGHT
            && (!has_work || moved.len() < BATCH_NAMESPACES)
            && let Some(step) =
                self.lanes.poll(cx, 2 * weight >= BATCH_WEIGHT || 2 * moved.len() >= BATCH_NAMESPACES)
        {
            match step {
                Ok(mut piece) => {
                    let since = self.since;
                    piece.entries.drain(..piece.entries.partition_point(|entry| Some(entry.time) < since));
                    piece.weight *= usize::from(!piece.entries.is_empty());
                    self.places.extend(piece.cursors());
                    moved.insert(piece.ns());
                    (weight, has_work) = (weight + piece.weight, has_work || piece.is_work());
                    pieces.push(*piece);
                }
                Err(failure) => self.failure = Some(failure),
            }
        }
        if let Some(untold) = &mut self.untold
            && !has_work
        {
            untold.extend(pieces.drain(..).map(|piece| piece.ns()));
        }
        let is_over = !self.catalog.is_open() && self.lanes.is_empty();
        if (self.is_unknown && (self.tells_at_once || is_over)) || !pieces.is_empty() {
            self.is_unknown = false;
            Poll::Ready(Some(Ok(pieces)))
        } else if let Some(failure) = self.failure.take() {
            Poll::Ready(Some(Err(failure)))
        } else if is_over {
            Poll::Ready(None)
        } else {
            Poll::Pending
        }
    }
}
