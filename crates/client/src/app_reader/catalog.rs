//! Which namespaces a consumer reads.
//!
//! The catalog has a place among the consumer's, its mark. A consumer with a mark has begun, and has a place in every
//! namespace that was listed up to there. The mark ends in `:listed`, so no other place passes for one, and a
//! catalog which comes to list itself is still read from its first entry.

use crate::{client::Client, reader::Reader};
use keelway_format::{Entry, NsId, Seq, Time};
use keelway_protocol::{Cursor, Read, ReadError, Start};
use std::collections::HashSet;
use std::task::{Context, Poll};

pub(crate) struct Catalog {
    /// Of the catalog, or of the one namespace that stands for an app.
    read: Read,
    is_app: bool,
    reader: Option<Reader>,
    /// Each once, in the order of their first listings.
    listed: Vec<NsId>,
    is_listed: HashSet<NsId>,
    /// The last entry read.
    seq: Seq,
    /// The last entry that was trimmed before the first read.
    trimmed: Seq,
    /// Whether a trim or a recovery may have taken listings.
    has_gaps: bool,
    /// That of the first head.
    pub time: Time,
}

impl Catalog {
    /// Reads the catalog `read.ns` up to its present head. Unless `is_app`, it is as if an app had just that namespace.
    pub async fn open(client: &Client, read: &Read, is_app: bool) -> Result<Self, ReadError> {
        let Read { ns, ref access, follow, wait, .. } = *read;
        let read = Read { access: access.clone(), follow, wait, from: Start::Earliest, ..Read::new(ns) };
        let first =
            if is_app { read.clone() } else { Read { follow: false, from: Start::Next, ..read.clone() } };
        let mut reader = client.read(first).await?;
        let (seq, head) = (reader.cursor().seq, reader.head().clone());
        let listed = if is_app { Vec::new() } else { vec![ns] };
        let mut catalog = Self {
            read,
            is_app,
            reader: None,
            is_listed: listed.iter().copied().collect(),
            listed,
            seq,
            trimmed: seq,
            has_gaps: is_app && (seq > 0 || head.certificate.statement.era() > 0),
            time: head.item.time,
        };
        while catalog.seq < head.item.size {
            catalog.take(&reader.next_batch().await.unwrap_or(Err(ReadError::Stopped))?.entries);
        }
        Ok(Self { reader: is_app.then_some(reader), ..catalog })
    }

    /// Goes on to the present head. A follow needs no reminder.
    pub async fn read_on(&mut self, client: &Client) -> Result<(), ReadError> {
        if self.is_app && !self.read.follow {
            self.close();
            self.reader = Some(client.read(self.read.clone()).await?);
        }
        Ok(())
    }

    /// Takes up all that has come.
    pub fn poll(&mut self, cx: &mut Context) -> Result<(), ReadError> {
        while let Some(reader) = &mut self.reader
            && let Poll::Ready(next) = reader.poll_batch(cx)
        {
            match next.transpose()? {
                Some(batch) => self.take(&batch.entries),
                None => self.close(),
            }
        }
        Ok(())
    }

    fn take(&mut self, entries: &[Entry]) {
        self.listed.extend(
            entries
                .iter()
                .filter_map(|entry| Some(crate::Listing::of(entry)?.ns))
                .filter(|ns| self.is_listed.insert(*ns)),
        );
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

    pub fn lists(&self, ns: NsId) -> bool {
        self.is_listed.contains(&ns)
    }

    /// Whether a place of this app's is in a namespace to be read. Its listing may be gone.
    pub fn covers(&self, place: &Cursor) -> bool {
        self.is_listed.contains(&place.ns) || (self.has_gaps && !self.is_mark(place))
    }

    pub fn is_mark(&self, place: &Cursor) -> bool {
        place.ns == self.read.ns
            && !self.is_listed.contains(&place.ns)
            && (place.root.is_none() || place.is_ahead())
    }

    /// The mark that replaces the place `held`, once all that is listed has a place.
    /// It fails if a trim may have taken listings that the consumer never saw.
    pub fn next_mark(&self, held: Option<Cursor>) -> Result<Option<Cursor>, ReadError> {
        let mark = Cursor::mark(self.read.ns, self.seq);
        match held.unwrap_or(mark) {
            place if !self.is_mark(&place) => Ok(None),
            place if place.seq < self.trimmed => Err(ReadError::Trimmed { floor: self.trimmed + 1 }),
            _ => Ok(Some(mark).filter(|mark| Some(*mark) != held)),
        }
    }
}
