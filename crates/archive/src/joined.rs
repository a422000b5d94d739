//! Reads an archive and then the live log, as one history.

use crate::{Error, Store, walk::Walk};
use keelway_client::format::{Era, Seq};
use keelway_client::{Batch, Client, Cursor, Read, ReadError, Reader, Start};

/// Yields consecutive verified entries, as a [`Reader`] does. It asks no node for the entries that the archive
/// holds, and goes back to the archive if a trim overtakes it. It leaves out the archived entries that a recovery has lost.
#[derive(Debug)]
pub struct Joined {
    client: Client,
    read: Read,
    store: Store,
    walk: Walk,
    /// The last entry that `walk` may give.
    walk_to: Seq,
    /// Whether a later era's row goes on from there.
    has_later_row: bool,
    /// The namespace's era when the read began, unless no node answered.
    present_era: Option<Era>,
    live: Option<Reader>,
    /// The live log's floor, once that has overtaken the reader.
    overtaken: Option<Seq>,
    /// Whether the last call met an outage, after which neither the folder nor the live read need be the same.
    was_cut_off: bool,
}

impl Joined {
    /// The read starts at a number, after a cursor, or at the archive's earliest entry.
    pub async fn open(client: &Client, store: Store, mut read: Read) -> Result<Self, Error> {
        let starts = store.starts().await?;
        let first = starts.earliest().ok_or(Error::NoArchive)?;
        let store = store.pinned()?;
        if read.from == Start::Earliest {
            read.from = Start::At(first);
        }
        let mut cursor = match read.from {
            Start::At(seq) if read.since.is_none() => Walk::before(&store, seq),
            Start::After(cursor) if cursor.waits_for().is_some() => {
                let why = "the cursor waits for a time, and an archive is not read by time: resume it from the live \
                           log until it has had an entry";
                return Err(Error::Usage(why.into()));
            }
            Start::After(cursor) => cursor,
            _ => return Err(Error::Usage("an archive is read from a number, a cursor or `earliest`".into())),
        };
        if matches!(read.from, Start::After(Cursor { root: None, seq: 1.., .. })) {
            // With no root, only the live log can say whether a recovery has lost the entries before it.
            compare(client, &read, cursor).await?;
        }
        // The archive knows nothing of a recovery until its archiver has run again.
        let present_era = match client.learn_era(store.ns).await {
            Err(ReadError::Timeout(_)) => None,
            learned => learned.map(|()| Some(client.trust().era(store.ns)))?,
        };
        let is_number = matches!(read.from, Start::At(_));
        if is_number {
            // A number means that entry of the present log, so no earlier recovery counts against the place.
            cursor.era = present_era.max(starts.latest_era()).unwrap_or_default();
        }
        read.since = None;
        let (client, walk) = (client.clone(), Walk::new(&store, cursor, Vec::new()));
        let mut joined = Self {
            client,
            read,
            store,
            walk,
            walk_to: 0,
            has_later_row: false,
            present_era,
            live: None,
            overtaken: None,
            was_cut_off: false,
        };
        joined.enter_archive().await?;
        if is_number && present_era.is_some() && joined.walk_to < cursor.seq {
            // Only the live log can say whether it has reached the place. The first batch reports a failure.
            joined.live = joined.client.read(joined.read.clone()).await.ok();
        }
        Ok(joined)
    }

    /// Whether no node answered at the start, so that the archive may give entries which a recovery has lost.
    pub fn is_unconfirmed(&self) -> bool {
        self.present_era.is_none()
    }

    /// The place after the last entry yielded.
    pub fn cursor(&mut self) -> Cursor {
        self.live.as_mut().map_or(self.walk.cursor, Reader::cursor)
    }

    pub fn follows(&self) -> bool {
        self.read.follow
    }

    /// No entry is lost if the future is dropped. After an error that [may pass](Error::may_pass), call it again.
    pub async fn next_batch(&mut self) -> Result<Option<Batch>, Error> {
        if self.was_cut_off {
            self.store = self.store.pinned()?;
            self.enter_archive().await?;
            self.was_cut_off = false;
        }
        self.advance().await.inspect_err(|error| self.was_cut_off = error.may_pass())
    }

    async fn advance(&mut self) -> Result<Option<Batch>, Error> {
        let to = self.read.to.unwrap_or(Seq::MAX);
        loop {
            if let Some(floor) = self.overtaken {
                self.enter_archive().await?;
                self.overtaken = None;
                if self.walk_to <= self.walk.cursor.seq {
                    return Err(Error::Missing {
                        first: self.walk.cursor.seq + 1,
                        last: floor.saturating_sub(1),
                    });
                }
            }
            let archived = match self.walk.next(to.min(self.walk_to)).await {
                // Only the live log can say how far back the reader must go.
                Err(diverged) if diverged.is_divergence() => {
                    compare(&self.client, &self.read, self.walk.cursor).await?;
                    return Err(diverged);
                }
                archived => archived?,
            };
            if archived.is_some() || self.walk.cursor.seq >= to {
                return Ok(archived);
            } else if self.has_later_row {
                self.enter_archive().await?;
                continue;
            }
            match self.next_live().await {
                Err(ReadError::Trimmed { floor }) => self.overtaken = Some(floor),
                Err(ReadError::Deleted { at }) if self.has_more().await? => self.overtaken = Some(at),
                batch => return Ok(batch?),
            }
        }
    }

    async fn has_more(&mut self) -> Result<bool, Error> {
        self.enter_archive().await?;
        Ok(self.walk_to > self.walk.cursor.seq)
    }

    async fn enter_archive(&mut self) -> Result<(), Error> {
        let (cursor, starts) = (self.cursor(), self.store.starts().await?);
        if starts.earliest().is_none() {
            return Err(Error::Store("the archive has gone from its place: mount its volume again".into()));
        }
        let next = cursor.seq.saturating_add(1);
        let (era, row_end) = starts.row_of(next).unwrap_or_default();
        let parts = self.store.parts_from(era, next).await?;
        let mut walk_to = parts.last().map_or(0, |part| part.last).min(row_end);
        let latest = starts.latest_era().unwrap_or_default();
        if latest < cursor.era.max(self.present_era.unwrap_or_default()) && walk_to >= next {
            walk_to = walk_to.min(self.last_kept(latest, starts.of(latest).unwrap_or(1)).await?);
        }
        (self.walk_to, self.has_later_row) = (walk_to, walk_to == row_end && row_end >= next);
        (self.walk, self.live) = (Walk::new(&self.store, cursor, parts), None);
        Ok(())
    }

    /// The last archived entry that is still in the log, if that has been recovered since the row of `era`.
    async fn last_kept(&self, era: Era, first: Seq) -> Result<Seq, Error> {
        let end = match self.store.parts_from(era, first).await?.pop() {
            Some(part) => Walk::after(&self.store, part.last, vec![part]).await?,
            None => Cursor::bare(self.store.ns, first - 1, era),
        };
        // The policy shows a loss though the entries are trimmed. Only the root shows a namespace that was created again.
        for root in [None, end.root] {
            match compare(&self.client, &self.read, Cursor { root, ..end }).await {
                Err(ReadError::Diverged { recovery: Some(recovery), .. }) => return Ok(recovery.cursor.seq),
                compared => compared?,
            }
        }
        Ok(end.seq)
    }

    async fn next_live(&mut self) -> Result<Option<Batch>, ReadError> {
        let live = match &mut self.live {
            Some(live) => live,
            none => {
                let cursor = self.walk.cursor;
                let from = cursor.root.map_or(self.read.from, |_| Start::After(cursor));
                none.insert(self.client.read(self.read.clone().start(from)).await?)
            }
        };
        live.next_batch().await.transpose()
    }
}

/// Fails as diverged if the live log shows that it does not go on from `cursor`.
async fn compare(client: &Client, read: &Read, cursor: Cursor) -> Result<(), ReadError> {
    let read = Read { follow: false, to: Some(cursor.seq.saturating_add(1)), ..read.clone() };
    // A root is compared only with the first page.
    let first = async { client.read(read.start(Start::After(cursor))).await?.next_batch().await.transpose() };
    match first.await {
        Ok(_) | Err(ReadError::Trimmed { .. } | ReadError::Deleted { .. }) => Ok(()),
        Err(error) => Err(error),
    }
}
