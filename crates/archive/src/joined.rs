//! Reads an archive and then the live log, as one history.

use crate::{Error, Part, Store, walk::Walk};
use keelway_client::{
    Batch, Client, Cursor, Read, ReadError, Reader, Start,
    format::{Era, Seq},
};

/// Yields consecutive verified entries, as a [`Reader`] does. It asks no node for what the archive holds, and goes back
/// to the archive if a trim overtakes it. Once it is past a recovery, it leaves out the archived entries that were lost.
#[derive(Debug)]
pub struct Joined {
    client: Client,
    read: Read,
    store: Store,
    walk: Walk,
    /// The last entry that `walk` may give.
    walk_to: Seq,
    live: Option<Reader>,
}

impl Joined {
    /// The read starts at a number, after a cursor, or at the archive's earliest entry.
    pub async fn open(client: &Client, store: Store, read: Read) -> Result<Self, Error> {
        let first = store.first().await?.ok_or(Error::NoArchive)?;
        let cursor = match read.from {
            Start::Earliest => Walk::before(&store, first),
            Start::At(seq) => Walk::before(&store, seq),
            Start::After(cursor) => cursor,
            _ => return Err(Error::Usage("an archive is read from a number, a cursor or `earliest`".into())),
        };
        let walk = Walk::new(&store, cursor, Vec::new());
        let mut joined = Self { client: client.clone(), read, store, walk, walk_to: 0, live: None };
        joined.enter_archive(cursor).await?;
        Ok(joined)
    }

    /// The place after the last entry yielded.
    pub fn cursor(&mut self) -> Cursor {
        self.live.as_mut().map_or(self.walk.cursor, Reader::cursor)
    }

    pub async fn next_batch(&mut self) -> Result<Option<Batch>, Error> {
        let to = self.read.to.unwrap_or(Seq::MAX);
        loop {
            let archived = self.walk.next(to.min(self.walk_to)).await?;
            if archived.is_some() || self.walk.cursor.seq >= to {
                return Ok(archived);
            }
            let floor = match self.next_live().await {
                Err(ReadError::Trimmed { floor }) => floor,
                batch => return Ok(batch?),
            };
            let cursor = self.cursor();
            self.enter_archive(cursor).await?;
            if self.walk_to <= cursor.seq {
                return Err(Error::Missing { first: cursor.seq + 1, last: floor.saturating_sub(1) });
            }
        }
    }

    async fn enter_archive(&mut self, cursor: Cursor) -> Result<(), Error> {
        let parts = self.store.parts_from(cursor.seq.saturating_add(1)).await?;
        self.walk_to = match parts.last() {
            Some(&last) if cursor.era > 0 => self.last_kept(last, cursor.era).await?,
            last => last.map_or(0, |part| part.last),
        };
        (self.walk, self.live) = (Walk::new(&self.store, cursor, parts), None);
        Ok(())
    }

    /// The last entry, up to the end of `part`, that a reader in `era` may take from the archive.
    async fn last_kept(&self, part: Part, era: Era) -> Result<Seq, Error> {
        let end = Walk::end_of(&self.store, part).await?;
        if end.era >= era {
            return Ok(end.seq);
        }
        // The policy shows a loss though the entries are trimmed. Only the root shows a namespace that was created again.
        for root in [None, end.root] {
            let read = Read { follow: false, to: Some(end.seq + 1), ..self.read.clone() };
            let first = async {
                let mut reader = self.client.read(read.start(Start::After(Cursor { root, ..end }))).await?;
                reader.next_batch().await.transpose()
            };
            match first.await {
                Err(ReadError::Diverged { recovery: Some(recovery), .. }) => return Ok(recovery.cursor.seq),
                Ok(_) | Err(ReadError::Trimmed { .. }) => {}
                Err(error) => return Err(error.into()),
            }
        }
        Ok(end.seq)
    }

    async fn next_live(&mut self) -> Result<Option<Batch>, ReadError> {
        let live = match &mut self.live {
            Some(live) => live,
            none => {
                let cursor = self.walk.cursor;
                let from = cursor.root.map_or(Start::At(cursor.seq + 1), |_| Start::After(cursor));
                none.insert(self.client.read(self.read.clone().start(from)).await?)
            }
        };
        live.next_batch().await.transpose()
    }
}
