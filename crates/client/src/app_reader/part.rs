//! One namespace's read within an app's.

use super::listers::Listers;
use super::starts::{Leeway, Resumed};
use crate::{client::Client, reader::Reader};
use keelway_format::{Entry, NsId};
use keelway_protocol::{Cursor, Doubt, Read, ReadError, Start};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::time::Instant;

/// A follow tries a namespace again after the first wait, which doubles up to the second.
const RETRY: (Duration, Duration) = (Duration::from_millis(100), Duration::from_secs(10));
/// A new namespace is listed before its readers are granted, so a follow reports only this try's failure.
const REPORTED_TRY: u32 = 5;

/// A recovery can undo a deletion. So a follow asks after each namespace that has left this often, and with this pause
/// between any two.
const REVISIT: (Duration, Duration) = (Duration::from_secs(5), Duration::from_millis(20));
/// The same for the namespaces that the node has no room to follow. Each visit asks for a follow, and failing that
/// reads to the head.
const POLL: (Duration, Duration) = (Duration::from_secs(1), Duration::from_millis(1));

/// When the last of a reader's visits of each kind is due.
#[derive(Clone, Default)]
pub(super) struct Revisits(Arc<[Mutex<Option<Instant>>; 2]>);

impl Revisits {
    fn book(&self, has_left: bool) -> Instant {
        let (each, between) = if has_left { REVISIT } else { POLL };
        let mut last = self.0[usize::from(has_left)].lock().expect("no holder panics");
        let soonest = Instant::now() + each;
        let at = last.map_or(soonest, |last| soonest.max(last + between));
        *last.insert(at)
    }
}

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
    matches!(error, NotFound | NotReader | Foreign | Frozen { .. } | Timeout(_))
}

/// Whether a namespace that has failed so is no longer the app's.
pub(crate) fn has_left(error: &ReadError, is_listed: bool) -> bool {
    matches!((error, is_listed), (ReadError::Deleted { .. }, _) | (ReadError::NotReader, false))
}

pub(super) struct Part {
    client: Client,
    /// Its start is the consumer's, and not this namespace's.
    read: Read,
    listers: Arc<Listers>,
    place: Cursor,
    leeway: Leeway,
    resumed: Resumed,
    /// Whether a trim has passed the start, within its leeway.
    seeks_floor: bool,
    reader: Option<Reader>,
    failures: u32,
    is_over: bool,
    pub is_listed: bool,
    pub revisits: Revisits,
    has_left: bool,
    /// Whether this visit is a plain read, because the node has no room for a follow.
    polls: bool,
}

impl Part {
    pub fn new(
        client: Client,
        read: Read,
        listers: Arc<Listers>,
        place: Cursor,
        leeway: Option<Leeway>,
        resumed: Resumed,
    ) -> Self {
        let leeway = leeway.filter(|_| place.root.is_none()).unwrap_or(Leeway::Older(0));
        let read = Read { ns: place.ns, gives_way: true, ..read };
        Self {
            client,
            read,
            listers,
            place,
            leeway,
            resumed,
            seeks_floor: false,
            reader: None,
            failures: 0,
            is_over: false,
            is_listed: true,
            revisits: Revisits::default(),
            has_left: false,
            polls: false,
        }
    }

    pub async fn step(mut self) -> Option<(Step, Self)> {
        while !self.is_over {
            if self.has_left {
                tokio::time::sleep_until(self.revisits.book(true)).await;
            } else if let Some(doublings) = self.failures.checked_sub(1) {
                tokio::time::sleep((RETRY.0 * (1 << doublings.min(16))).min(RETRY.1)).await;
            }
            let error = match self.visit().await {
                Ok(None) => return None,
                Err(error) if has_left(&error, self.is_listed) || (self.has_left && can_pass(&error)) => {
                    (self.has_left, self.reader, self.is_over) = (true, None, !self.read.follow);
                    continue;
                }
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

    /// The next piece, from a follow while the node has room for one, and otherwise from paced reads.
    async fn visit(&mut self) -> Result<Option<Piece>, ReadError> {
        loop {
            match self.next_piece().await {
                Err(ReadError::Timeout(Doubt::Busy)) if self.read.follow && !self.polls => {
                    (self.reader, self.polls) = (None, true);
                }
                Ok(None) if self.polls => {
                    (self.reader, self.polls) = (None, false);
                    tokio::time::sleep_until(self.revisits.book(false)).await;
                }
                next => {
                    self.polls &= next.is_ok();
                    return next;
                }
            }
        }
    }

    async fn next_piece(&mut self) -> Result<Option<Piece>, ReadError> {
        let reader = match self.reader {
            Some(ref mut reader) => reader,
            None => {
                Box::pin(self.listers.admit(&self.client, self.place, self.is_listed, &self.read.access))
                    .await?;
                let reader = self.reader.insert(Box::pin(self.open()).await?);
                (self.failures, self.has_left) = (0, false);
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
        let (client, read) =
            (&self.client, Read { follow: self.read.follow && !self.polls, ..self.read.clone() });
        match self.leeway {
            Leeway::AsOf { time, has_last, is_late } => {
                let size = client.size_at(&read, time).await?;
                let is_kept = match client.look(&read, Start::At(size.max(1))).await {
                    Err(ReadError::Trimmed { .. }) if !is_late => false,
                    looked => looked.map(|_| size > 0)?,
                };
                client.read(read.from(size + u64::from(!(has_last && is_kept)))).await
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
