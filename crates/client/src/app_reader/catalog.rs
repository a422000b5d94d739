//! Which namespaces a consumer reads.
//!
//! The catalog has a place of the consumer's, its mark. A consumer with a mark has begun, and has a place in every
//! namespace that was listed up to there. A group keeps it under the catalog's ID, and any other consumer as a
//! [note](super::notes). It ends in `:listed`, so a catalog which comes to list itself is still read whole.

use super::listers::Listers;
use crate::{app::CatalogOwners, client::Client, reader::Reader};
use keelway_format::{Action, Entry, Era, NsId, Seq, Time};
use keelway_log::Eras;
use keelway_protocol::{Cursor, Read, ReadError, Start};
use std::collections::HashSet;
use std::sync::Arc;
use std::task::{Context, Poll};

pub(crate) struct Catalog {
    /// Of the catalog, or of the one namespace that stands for an app.
    read: Read,
    is_app: bool,
    reader: Option<Reader>,
    /// Each once, in the order of their first listings.
    listed: Vec<NsId>,
    is_listed: HashSet<NsId>,
    pub listers: Arc<Listers>,
    /// Those of the listers that it has read itself, in order.
    notes: Vec<(NsId, Seq)>,
    /// The last entry read.
    seq: Seq,
    /// The last entry that was trimmed before it was read.
    trimmed: Seq,
    /// The last of those that was data, and so may have been a listing.
    trimmed_data: Seq,
    /// That in which the last entry was read, and those of the log if any of it is trimmed.
    era: Era,
    eras: Eras,
    /// Whether a trim or a recovery may have taken listings.
    has_gaps: bool,
    /// That of the head at which it began to read.
    pub time: Time,
}

impl Catalog {
    /// Reads the catalog `read.ns` up to its present head. Unless `is_app`, it is as if an app had just that namespace.
    pub async fn open(client: &Client, read: &Read, is_app: bool) -> Result<Self, ReadError> {
        let Read { ns, ref access, follow, wait, .. } = *read;
        let read = Read { access: access.clone(), follow, wait, from: Start::Earliest, ..Read::new(ns) };
        let listed = if is_app { Vec::new() } else { vec![ns] };
        let mut catalog = Self {
            read,
            is_app,
            reader: None,
            is_listed: listed.iter().copied().collect(),
            listed,
            listers: Listers::new(ns).into(),
            notes: Vec::new(),
            seq: 0,
            trimmed: 0,
            trimmed_data: 0,
            era: 0,
            eras: Eras::default(),
            has_gaps: false,
            time: Time(0),
        };
        catalog.read_from_floor(client).await.map(|()| catalog)
    }

    /// Reads all that is kept, at first and once a trim has passed the read. It keeps the listings that it has had.
    pub async fn read_from_floor(&mut self, client: &Client) -> Result<(), ReadError> {
        loop {
            let before = self.seq;
            match self.read_kept(client).await {
                Err(ReadError::Trimmed { .. }) if self.seq > before => {}
                ended => return ended,
            }
        }
    }

    async fn read_kept(&mut self, client: &Client) -> Result<(), ReadError> {
        let (is_app, read) = (self.is_app, self.read.clone().start(Start::Earliest));
        let first = if is_app { read } else { Read { follow: false, from: Start::Next, ..read } };
        let mut reader = client.read(first).await?;
        let (seq, head) = (reader.cursor().seq, reader.head().clone());
        let policy = match is_app && seq > 0 {
            true => client.policy(self.read.ns, self.read.access.clone()).await?.entries,
            false => Vec::new(),
        };
        let changes = policy.iter().filter(|entry| !matches!(entry.write.body.action, Action::Data { .. }));
        let trimmed_data = changes.rfold(seq, |last, change| last - Seq::from(change.seq == last));
        if self.seq == 0 || trimmed_data > self.seq {
            (self.trimmed, self.trimmed_data) = (seq, trimmed_data);
        }
        (self.seq, self.era, self.eras) = (seq, head.certificate.statement.era(), Eras::of(&policy));
        (self.has_gaps, self.time) = (is_app && (seq > 0 || self.era > 0), head.item.time);
        self.listers.skip_to(CatalogOwners::at(seq, &policy));
        while self.seq < head.item.size {
            self.take(&reader.next_batch().await.unwrap_or(Err(ReadError::Stopped))?.entries);
        }
        self.reader = is_app.then_some(reader);
        Ok(())
    }

    /// Goes on to the present head. A follow needs no reminder.
    pub async fn read_on(&mut self, client: &Client) -> Result<(), ReadError> {
        if self.is_app && !self.read.follow {
            self.close();
            match client.read(self.read.clone()).await {
                Err(ReadError::Trimmed { .. }) => self.read_from_floor(client).await?,
                reader => self.reader = Some(reader?),
            }
        }
        Ok(())
    }

    /// Takes up all that has come.
    pub fn poll(&mut self, cx: &mut Context) -> Result<(), ReadError> {
        while let Some(reader) = &mut self.reader
            && let Poll::Ready(next) = reader.poll_batch(cx)
        {
            match next.transpose()? {
                Some(batch) => {
                    self.era = batch.page.head.certificate.statement.era();
                    self.take(&batch.entries);
                }
                None => self.close(),
            }
        }
        Ok(())
    }

    fn take(&mut self, entries: &[Entry]) {
        for (listing, note) in entries.iter().filter_map(|entry| self.listers.take(entry)) {
            self.notes.extend(note.map(|note| (note.ns, note.seq)));
            self.listed.extend(self.is_listed.insert(listing.ns).then_some(listing.ns));
        }
        self.seq = entries.last().map_or(self.seq, |entry| entry.seq);
    }

    pub fn close(&mut self) {
        if let Some(mut reader) = self.reader.take() {
            self.read.from = Start::After(reader.cursor());
        }
    }

    pub fn is_open(&self) -> bool {
        self.reader.is_some()
    }

    pub fn listed(&self) -> &[NsId] {
        &self.listed
    }

    /// Those after the first so many.
    pub fn notes(&self, after: usize) -> impl ExactSizeIterator<Item = Cursor> {
        self.notes[after..].iter().map(|(id, seq)| Cursor::mark(*id, *seq))
    }

    /// Whether one of a group's places is only a note.
    pub fn is_note(&self, place: &Cursor) -> bool {
        place.is_mark() && place.ns != self.read.ns
    }

    pub fn lists(&self, ns: NsId) -> bool {
        self.is_listed.contains(&ns)
    }

    /// Whether a place of this app's is in a namespace to be read. Its listing may be gone.
    pub fn covers(&self, place: &Cursor) -> bool {
        self.is_listed.contains(&place.ns) || (self.has_gaps && !place.is_mark() && !self.is_mark(place))
    }

    pub fn is_mark(&self, place: &Cursor) -> bool {
        place.ns == self.read.ns
            && !self.is_listed.contains(&place.ns)
            && (place.root.is_none() || place.is_ahead())
    }

    /// The mark that replaces the place `held`, once all that is listed has a place.
    /// It fails if a trim may have taken listings that the consumer never saw.
    pub fn next_mark(&self, held: Option<Cursor>) -> Result<Option<Cursor>, ReadError> {
        self.next_mark_under(self.read.ns, held)
    }

    pub fn next_mark_under(&self, id: NsId, held: Option<Cursor>) -> Result<Option<Cursor>, ReadError> {
        let mark = Cursor { era: self.era, ..Cursor::mark(id, self.seq) };
        match held.unwrap_or(mark) {
            place if place.ns == self.read.ns && !self.is_mark(&place) => Ok(None),
            place if self.is_passed(&place) => Err(ReadError::Trimmed { floor: self.trimmed + 1 }),
            _ => Ok(Some(mark).filter(|mark| Some(*mark) != held)),
        }
    }

    /// The mark of a consumer that gives up the listings which were trimmed.
    pub fn mark_at_floor(&self) -> Cursor {
        Cursor { era: self.era, ..Cursor::mark(self.read.ns, self.trimmed) }
    }

    /// A recovery may have given the mark's last numbers to other entries.
    fn is_passed(&self, mark: &Cursor) -> bool {
        let is_of_this_log = !mark.is_mark() || mark.era >= self.eras.last();
        mark.seq < self.trimmed_data
            || (!is_of_this_log && self.eras.shared_with(mark.era) < self.trimmed_data)
    }

    /// The mark, or if a trim has passed that, the bare number in the catalog that the consumer was told to store.
    pub fn moved_by_hand(&self, mark: Cursor, stored: Option<&Cursor>) -> Cursor {
        let moved =
            stored.filter(|place| place.root.is_none() && self.is_passed(&mark) && !self.is_passed(place));
        moved.map_or(mark, |place| Cursor { ns: mark.ns, ..*place })
    }
}
