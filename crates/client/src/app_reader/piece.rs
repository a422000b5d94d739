//! What one namespace adds to a batch, and how that is cut when a worker rejects it.

use super::{AppBatch, notes};
use crate::client::Client;
use keelway_format::{Entry, NsId, Page, Seq, Time};
use keelway_protocol::{Batch, Cursor, Lineage, Place, Read, ReadError, Start};
use serde::Serialize;
use std::collections::HashMap;
use std::sync::Arc;

/// What a worker is told of a namespace, beside its entries.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Notice {
    /// It has closed, and the worker has had all its data, of which none comes after `seq`. The `time` is unknown if
    /// the last data has been dropped.
    Closed { ns: NsId, seq: Seq, time: Option<u64> },
    /// Entries `first` to `seq` were trimmed before the group had dealt with them.
    Missed { ns: NsId, first: Seq, seq: Seq },
    /// What the worker rejected at `seq` is in the dead-letter namespace, and the group goes on after it.
    DeadLetter { ns: NsId, seq: Seq, error: String },
}

impl Notice {
    pub(super) fn closed(ns: NsId, seq: Seq, time: Option<Time>) -> Self {
        Self::Closed { ns, seq, time: time.map(|time| time.0) }
    }

    pub fn ns(&self) -> NsId {
        let (Self::Closed { ns, .. } | Self::Missed { ns, .. } | Self::DeadLetter { ns, .. }) = self;
        *ns
    }

    pub fn seq(&self) -> Seq {
        let (Self::Closed { seq, .. } | Self::Missed { seq, .. } | Self::DeadLetter { seq, .. }) = self;
        *seq
    }

    pub fn kind(&self) -> &'static str {
        match self {
            Self::Closed { .. } => "closed",
            Self::Missed { .. } => "missed",
            Self::DeadLetter { .. } => "dead_letter",
        }
    }
}

/// Consecutive entries or one notice. It has neither if only the start has moved.
#[derive(Clone)]
pub(crate) struct Piece {
    pub entries: Vec<Entry>,
    pub notice: Option<Notice>,
    pub before: Cursor,
    pub after: Cursor,
    /// Whether the consumer is done with the namespace's close after this.
    pub tells_close: bool,
    /// The note of the namespace's last dead letter, which is stored with the place.
    pub letter: Option<Cursor>,
    pub weight: usize,
    /// How often its first write, or its notice, has been rejected by itself.
    pub tries: u32,
    pub proof: Option<(Arc<Page>, Lineage)>,
}

impl Piece {
    /// It moves a place, and gives nothing.
    pub fn between(before: Cursor, after: Cursor) -> Self {
        let (entries, notice, tells_close, letter, weight, tries, proof) = Default::default();
        Self { entries, notice, before, after, tells_close, letter, weight, tries, proof }
    }

    pub fn of_batch(before: Cursor, batch: Batch, after: Cursor) -> Self {
        let (weight, proof) = (batch.weight(), Some((batch.page, batch.lineage)));
        Self { entries: batch.entries, weight, proof, ..Self::between(before, after) }
    }

    pub fn of_notice(before: Cursor, notice: Notice, after: Cursor) -> Self {
        let tells_close = matches!(notice, Notice::Closed { .. });
        Self { notice: Some(notice), tells_close, ..Self::between(before, after) }
    }

    pub fn ns(&self) -> NsId {
        self.after.ns
    }

    /// The number of what it gives first.
    pub fn seq(&self) -> Seq {
        self.entries.first().map_or(self.after.seq, |entry| entry.seq)
    }

    /// Whether it has anything that can become a dead letter.
    pub fn is_work(&self) -> bool {
        !self.entries.is_empty() || matches!(self.notice, Some(Notice::Closed { .. } | Notice::Missed { .. }))
    }

    /// The counts of entries after which it may be cut, in order. No cut lies within an atomic batch.
    pub fn cuts(&self) -> Vec<usize> {
        (1..self.entries.len()).filter(|count| self.entries[count - 1].ends_write()).collect()
    }

    /// Keeps so many entries, and returns the rest.
    pub fn split_off(&mut self, count: usize) -> Self {
        let (entries, (page, lineage)) =
            (self.entries.split_off(count), self.proof.as_ref().expect("entries come with their page"));
        let mut place = Place::new(self.after);
        place.descend(*lineage);
        place.advance(page, entries[0].seq - 1);
        let (before, proof, letter) = (place.cursor(), self.proof.clone(), self.letter);
        Self { entries, proof, letter, ..Self::between(before, std::mem::replace(&mut self.after, before)) }
    }

    /// Forgets the entries, which are read again. A notice is kept.
    pub fn shed(&mut self) {
        (self.entries, self.proof) = (Vec::new(), None);
    }

    /// The cursors that it moves.
    pub fn cursors(&self) -> impl Iterator<Item = Cursor> + use<> {
        std::iter::once(self.after)
            .chain(self.tells_close.then(|| notes::closed(self.after)))
            .chain(self.letter)
    }
}

impl Client {
    /// Says what to do instead, if a worker that went on with `next` would get part of an atomic batch. What a trim has
    /// left of one is all that anybody can get.
    pub(crate) async fn why_not_from(&self, read: &Read, next: &Entry) -> Result<Option<String>, ReadError> {
        let Some(batch) = next.batch().filter(|all| *all.start() < next.seq) else { return Ok(None) };
        let (head, _) = match self.look(read, Start::At(next.seq - 1)).await {
            Err(ReadError::Trimmed { .. }) => return Ok(None),
            looked => looked?,
        };
        let ((first, last), era) = (batch.into_inner(), head.certificate.statement.era());
        let [before, after] = [first - 1, last].map(|seq| Cursor::bare(read.ns, seq, era));
        Ok(Some(format!(
            "entries {first} to {last} are one atomic batch: give {after} to pass over it, or {before} to get all of it"
        )))
    }
}

impl FromIterator<Piece> for AppBatch {
    fn from_iter<T: IntoIterator<Item = Piece>>(pieces: T) -> Self {
        let (mut batch, mut moved) = (Self::default(), HashMap::new());
        for piece in pieces {
            moved.extend(piece.cursors().map(|cursor| (cursor.ns, cursor)));
            batch.entries.extend(piece.entries);
            batch.notices.extend(piece.notice);
        }
        Self { cursors: moved.into_values().collect(), ..batch }
    }
}
