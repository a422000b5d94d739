//! How far this client has seen each namespace, so that its view never goes backward.

use crate::read::ReadError;
use keelway_format::{NsId, Page, Seq};
use std::{collections::BTreeMap, sync::Arc};

/// At least this many of the most recently used namespaces are remembered, and at most twice that.
const NAMESPACES: usize = 65_536;

#[derive(Clone, Default)]
struct Seen {
    size: Seq,
    /// An empty page under the largest head.
    witness: Option<Arc<Page>>,
}

#[derive(Default)]
pub(crate) struct View {
    recent: BTreeMap<NsId, Seen>,
    older: BTreeMap<NsId, Seen>,
}

impl View {
    /// The highest number from any receipt or head.
    pub fn size(&self, ns: NsId) -> Seq {
        self.recent.get(&ns).or_else(|| self.older.get(&ns)).map_or(0, |seen| seen.size)
    }

    pub fn raise(&mut self, ns: NsId, size: Seq) {
        let seen = self.entry(ns);
        seen.size = seen.size.max(size);
    }

    /// Takes in a verified page's head, unless one of the same size had another root.
    pub fn witness(&mut self, page: &Arc<Page>) -> Result<(), ReadError> {
        let head = page.head.item;
        let seen = self.entry(head.ns);
        seen.size = seen.size.max(head.size);
        match &seen.witness {
            Some(ours) if ours.head.item.size > head.size => {}
            Some(ours) if ours.head.item.size == head.size && ours.head.item.root != head.root => {
                return Err(ReadError::fork(ours, page));
            }
            _ => seen.witness = Some(page.clone()),
        }
        Ok(())
    }

    fn entry(&mut self, ns: NsId) -> &mut Seen {
        if self.recent.len() >= NAMESPACES {
            self.older = std::mem::take(&mut self.recent);
        }
        self.recent.entry(ns).or_insert_with(|| self.older.remove(&ns).unwrap_or_default())
    }
}
