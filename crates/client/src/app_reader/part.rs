//! One namespace's read within an app's.

use super::starts::{Leeway, Resumed};
use crate::{client::Client, reader::Reader};
use keelway_format::{Entry, NsId};
use keelway_protocol::{Cursor, Read, ReadError, Start};
use std::time::Duration;

/// A follow tries a namespace again after the first wait, which doubles up to the second.
const RETRY: (Duration, Duration) = (Duration::from_millis(100), Duration::from_secs(10));
/// A new namespace is listed before its readers are granted, so a follow reports only this try's failure.
const REPORTED_TRY: u32 = 5;

/// What one namespace adds to a batch. It has no entries if only the start has moved.
pub(super) struct Piece {
    pub entries: Vec<Entry>,
    pub cursor: Cursor,
    pub weight: usize,
}

pub(super) type Step = Result<Piece, (NsId, ReadError)>;

/// Whether a follow keeps trying a namespace that has failed so.
pub(crate) fn can_pass(error: &ReadError) -> bool {
    use ReadError::*;
    matches!(error, NotFound | NotReader | Frozen { .. } | Timeout(_))
}

pub(super) struct Part {
    client: Client,
    /// Its start is the consumer's, and not this namespace's.
    read: Read,
    place: Cursor,
    leeway: Leeway,
    resumed: Resumed,
    /// Whether a trim has passed the start, within its leeway.
    seeks_floor: bool,
    reader: Option<Reader>,
    failures: u32,
    is_over: bool,
}

impl Part {
    pub fn new(client: Client, read: Read, place: Cursor, leeway: Option<Leeway>, resumed: Resumed) -> Self {
        let leeway = leeway.filter(|_| place.root.is_none()).unwrap_or(Leeway::Older(0));
        let read = Read { ns: place.ns, ..read };
        Self {
            client,
            read,
            place,
            leeway,
            resumed,
            seeks_floor: false,
            reader: None,
            failures: 0,
            is_over: false,
        }
    }

    pub async fn step(mut self) -> Option<(Step, Self)> {
        while !self.is_over {
            if let Some(doublings) = self.failures.checked_sub(1) {
                tokio::time::sleep((RETRY.0 * (1 << doublings.min(16))).min(RETRY.1)).await;
            }
            let error = match self.next_piece().await {
                Ok(None) | Err(ReadError::Deleted { .. }) => return None,
                Ok(Some(piece)) => {
                    (self.place, self.leeway) = (piece.cursor, Leeway::Older(0));
                    return Some((Ok(piece), self));
                }
                Err(error) => error,
            };
            self.reader = None;
            if let (ReadError::Trimmed { floor }, Leeway::Older(size)) = (&error, self.leeway)
                && floor.saturating_sub(1) <= size
                && !std::mem::replace(&mut self.seeks_floor, true)
            {
                continue;
            }
            self.failures = self.failures.saturating_add(1);
            self.is_over = !(self.read.follow && can_pass(&error));
            // One that is listed and not created yet is no failure.
            if error != ReadError::NotFound && (self.is_over || self.failures == REPORTED_TRY) {
                return Some((Err((self.read.ns, error)), self));
            }
        }
        None
    }

    async fn next_piece(&mut self) -> Result<Option<Piece>, ReadError> {
        let reader = match self.reader {
            Some(ref mut reader) => reader,
            None => {
                let reader = self.reader.insert(Box::pin(self.open()).await?);
                self.failures = 0;
                let cursor = reader.cursor();
                // No entry is there to bring this start to the consumer.
                if cursor.seq != self.place.seq && cursor.seq >= reader.head().item.size {
                    let cursor = Cursor { root: None, ..cursor };
                    return Ok(Some(Piece { entries: Vec::new(), cursor, weight: 0 }));
                }
                reader
            }
        };
        let Some(batch) = reader.next_batch().await.transpose()? else { return Ok(None) };
        Ok(Some(Piece { weight: batch.weight(), entries: batch.entries, cursor: reader.cursor() }))
    }

    async fn open(&self) -> Result<Reader, ReadError> {
        let (client, read) = (&self.client, self.read.clone());
        match self.leeway {
            Leeway::AsOf(time) => {
                let size = client.size_at(&read, time).await?;
                let has_last = read.from == Start::Last
                    && !matches!(client.look(&read, Start::At(size)).await, Err(ReadError::Trimmed { .. }));
                client.read(read.from(size + u64::from(!has_last))).await
            }
            Leeway::Older(size @ 1..) if self.seeks_floor => {
                let mut reader = client.read(read.start(Start::Earliest)).await?;
                let trimmed = reader.cursor().seq;
                if trimmed <= size { Ok(reader) } else { Err(ReadError::Trimmed { floor: trimmed + 1 }) }
            }
            Leeway::Older(_) => {
                client.check_not_rewound(&read, self.place, self.resumed).await?;
                client.read(read.start(Start::After(self.place))).await
            }
        }
    }
}
