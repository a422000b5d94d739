//! Goes through an archive's entries in order. Readers take their entries from it, and an archiver its right to trim.

use crate::{Error, Part, Store};
use keelway_client::format::{Entry, Page};
use keelway_client::{Batch, Cursor};
use std::{collections::VecDeque, sync::Arc};

#[derive(Debug)]
pub(crate) struct Walk {
    store: Store,
    pub cursor: Cursor,
    parts: VecDeque<Part>,
    /// What is left of the first of `parts`, once it is fetched.
    pages: VecDeque<Arc<Page>>,
}

impl Walk {
    pub fn new(store: &Store, cursor: Cursor, parts: Vec<Part>) -> Self {
        Self { store: store.clone(), cursor, parts: parts.into(), pages: VecDeque::new() }
    }

    /// A place just before entry `seq`, with no word on the history up to there.
    pub fn before(store: &Store, seq: u64) -> Cursor {
        Cursor { ns: store.ns, seq: seq.saturating_sub(1), root: None, era: 0 }
    }

    /// The next entries up to `to`, or none after the last part.
    pub async fn next(&mut self, to: u64) -> Result<Option<Batch>, Error> {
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
            self.pages = self.store.pages(self.parts[0]).await?.into();
            self.pages.retain(|page| page.last() > seq);
        }
        let page = self.pages.front().expect("a checked part has its entries").clone();
        let (mut entries, mut end) = page.open().map_err(|why| Error::damaged(self.parts[0], why))?;
        let tree_at = |seq| {
            let mut tree = page.left.clone();
            entries
                .iter()
                .take_while(|entry| entry.seq <= seq)
                .map(Entry::leaf)
                .for_each(|leaf| tree.push(leaf));
            tree
        };
        if !self.cursor.is_ahead() && self.cursor.root.is_some_and(|root| root != tree_at(seq).root()) {
            let why = format!("it follows other entries up to {seq} than those that were read before");
            return Err(Error::damaged(self.parts[0], why));
        }
        if page.last() > to {
            end = tree_at(to);
        } else {
            self.pages.pop_front();
        }
        entries.retain(|entry| seq < entry.seq && entry.seq <= to);
        let era = page.head.certificate.statement.era().max(self.cursor.era);
        self.cursor = Cursor { seq: end.size(), root: Some(end.root()), era, ..self.cursor };
        Ok(Some(Batch { entries, page }))
    }

    /// Checks `part`, and returns the place after it.
    pub async fn end_of(store: &Store, part: Part) -> Result<Cursor, Error> {
        let mut walk = Self::new(store, Self::before(store, part.last), vec![part]);
        while walk.next(part.last).await?.is_some() {}
        Ok(walk.cursor)
    }
}
