//! How far this client has seen each namespace, so that its view never goes backward within an era.

use crate::eras::Height;
use crate::read::ReadError;
use keelway_format::{Era, NsId, Page, Seq};
use std::{collections::BTreeMap, sync::Arc};

/// At least this many of the most recently used namespaces are remembered, and at most twice that.
const NAMESPACES: usize = 65_536;

#[derive(Clone, Default)]
struct Seen {
    height: Height,
    /// The last dropped entry, if a read has just ended at a trim.
    trimmed: Option<Height>,
    /// An empty page under the largest head.
    witness: Option<Arc<Page>>,
}

#[derive(Default)]
pub(crate) struct View {
    recent: BTreeMap<NsId, Seen>,
    older: BTreeMap<NsId, Seen>,
}

impl View {
    /// The highest from any receipt or head.
    pub fn height(&self, ns: NsId) -> Height {
        self.seen(ns).map(|seen| seen.height).unwrap_or_default()
    }

    pub fn note_trim(&mut self, ns: NsId, trimmed: Height) {
        self.entry(ns).trimmed = Some(trimmed);
    }

    /// The era of `floor`, if a read has just ended with it.
    pub fn take_trim(&mut self, ns: NsId, floor: Seq) -> Option<Era> {
        let seen = self.recent.get_mut(&ns).or(self.older.get_mut(&ns))?;
        seen.trimmed.take_if(|last| last.size + 1 == floor).map(|last| last.era)
    }

    fn seen(&self, ns: NsId) -> Option<&Seen> {
        self.recent.get(&ns).or_else(|| self.older.get(&ns))
    }

    pub fn raise(&mut self, ns: NsId, height: Height) {
        let seen = self.entry(ns);
        seen.height = seen.height.max(height);
    }

    /// Takes in a verified page's head, unless one of the same era and size had another root.
    pub fn witness(&mut self, page: &Arc<Page>) -> Result<(), ReadError> {
        let (head, height) = (page.head.item, Height::of(&page.head));
        let seen = self.entry(head.ns);
        seen.height = seen.height.max(height);
        match &seen.witness {
            Some(ours) if Height::of(&ours.head) > height => {}
            Some(ours) if Height::of(&ours.head) == height && ours.head.item.root != head.root => {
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
