//! Goes through one era's parts in order. Readers take their entries from it, and an archiver its right to trim.

use crate::{Error, Part, Store};
use keelway_client::format::{Page, Seq};
use keelway_client::{Batch, Cursor, Lineage, ReadError};
use keelway_log::Eras;
use std::{collections::VecDeque, sync::Arc};

#[derive(Debug)]
pub(crate) struct Walk {
    store: Store,
    pub cursor: Cursor,
    parts: VecDeque<Part>,
    /// What is left of the first of `parts`, once it is fetched, and the eras that wrote it.
    pages: VecDeque<Arc<Page>>,
    eras: Eras,
}

impl Walk {
    pub fn new(store: &Store, cursor: Cursor, parts: Vec<Part>) -> Self {
        Self {
            store: store.clone(),
            cursor,
            parts: parts.into(),
            pages: VecDeque::new(),
            eras: Eras::default(),
        }
    }

    /// A place just before entry `seq`, with no word on the history up to there.
    pub fn before(store: &Store, seq: Seq) -> Cursor {
        Cursor::bare(store.ns, seq.saturating_sub(1), 0)
    }

    /// The next entries up to `to`, or none after the last part. Nothing is lost if the future is dropped.
    pub async fn next(&mut self, to: Seq) -> Result<Option<Batch>, Error> {
        let seq = self.cursor.seq;
        while self.parts.pop_front_if(|part| part.last <= seq).is_some() {}
        if self.parts.is_empty() || seq >= to {
            return Ok(None);
        }
        if self.pages.is_empty() {
            let Some(at) = self.parts.iter().position(|part| part.first <= seq + 1) else {
                let resumes = self.parts.iter().map(|part| part.first).min().expect("it has parts");
                return Err(Error::Missing { first: seq + 1, last: resumes - 1 });
            };
            self.parts.drain(..at);
            let checked = self.store.fetch(self.parts[0]).await?;
            (self.pages, self.eras) = (checked.pages.into(), checked.eras);
            self.pages.retain(|page| page.last() > seq);
        }
        let (part, page) =
            (self.parts[0], self.pages.front().expect("a checked part has its entries").clone());
        let (mut entries, mut end) = page.open().map_err(|why| Error::damaged(part, why))?;
        let tree_at = |seq| {
            let mut tree = page.left.clone();
            entries.iter().take_while(|entry| entry.seq <= seq).for_each(|entry| tree.push(entry.leaf()));
            tree
        };
        if !self.cursor.is_ahead() && self.cursor.root.is_some_and(|root| root != tree_at(seq).root()) {
            return Err(ReadError::Diverged { at: seq, recovery: None }.into());
        }
        if page.last() > to {
            end = tree_at(to);
        } else {
            self.pages.pop_front();
        }
        entries.retain(|entry| seq < entry.seq && entry.seq <= to);
        let (seq, era) = (end.size(), part.era.max(self.cursor.era));
        let lineage = if era == 0 { Lineage::default() } else { Lineage::of(&self.eras, seq) };
        self.cursor = Cursor { ns: self.store.ns, seq, root: Some(end.root()), era, lineage };
        Ok(Some(Batch { entries, page, lineage }))
    }

    /// The place after entry `seq`, from the part among these that holds it.
    pub async fn after(store: &Store, seq: Seq, parts: Vec<Part>) -> Result<Cursor, Error> {
        let mut walk = Self::new(store, Self::before(store, seq), parts);
        walk.next(seq).await?.map(|_| walk.cursor).ok_or(Error::Missing { first: seq, last: seq })
    }
}
