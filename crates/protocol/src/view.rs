//! How far this client has seen each namespace, so that its view never goes backward within an era.

use crate::eras::Height;
use crate::read::ReadError;
use crate::shown::{Shown, Sight};
use keelway_format::{Era, NsId, Page, Seq};
use std::{collections::BTreeMap, ops::RangeInclusive, sync::Arc};

/// At least this many of the most recently used namespaces are remembered, and at most twice that.
const NAMESPACES: usize = 65_536;

#[derive(Clone, Default)]
struct Seen {
    height: Height,
    /// How far it was seen in each earlier era, oldest first.
    earlier: Vec<Height>,
    shown: Shown,
    /// The last dropped entry, if a read has just ended at a trim.
    trimmed: Option<Height>,
    /// An empty page under the largest head.
    witness: Option<Arc<Page>>,
}

impl Seen {
    fn raise(&mut self, height: Height) {
        if self.height.era < height.era && self.height.size > 0 {
            self.earlier.push(self.height);
        }
        self.height = self.height.max(height);
    }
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

    /// The era in which the client last saw the namespace, if it has.
    pub fn era(&self, ns: NsId) -> Option<Era> {
        Some(self.seen(ns)?.height.era)
    }

    /// The first era in which it saw entry `seq`, or else the last in which it saw the namespace.
    pub fn first_era(&self, ns: NsId, seq: Seq) -> Option<Era> {
        let Seen { earlier, height, .. } = self.seen(ns)?;
        Some(earlier.iter().find(|then| seq <= then.size).unwrap_or(height).era)
    }

    pub fn eras(&self) -> Vec<(NsId, Era, Shown)> {
        let all = self.older.iter().chain(&self.recent);
        all.map(|(ns, seen)| (*ns, seen.height.era, seen.shown.clone())).collect()
    }

    pub fn shown(&self, ns: NsId) -> Option<&Shown> {
        Some(&self.seen(ns)?.shown)
    }

    /// The caller is given these numbers of `era`.
    pub fn show(&mut self, ns: NsId, sight: Sight, era: Era, numbers: RangeInclusive<Seq>) {
        self.entry(ns).shown.add(sight, era, numbers);
    }

    pub fn note_trim(&mut self, ns: NsId, trimmed: Height) {
        self.entry(ns).trimmed = Some(trimmed);
    }

    /// The era of `floor`, if a read has just ended with it.
    pub fn take_trim(&mut self, ns: NsId, floor: Seq) -> Option<Era> {
        let seen = self.recent.get_mut(&ns).or(self.older.get_mut(&ns))?;
        seen.trimmed.take_if(|last| last.size + 1 == floor).map(|last| last.era)
    }

    pub fn show_last(&mut self, ns: NsId, Height { era, size }: Height) {
        self.show(ns, Sight::Head, era, size..=size);
    }

    fn seen(&self, ns: NsId) -> Option<&Seen> {
        self.recent.get(&ns).or_else(|| self.older.get(&ns))
    }

    pub fn raise(&mut self, ns: NsId, height: Height) {
        self.entry(ns).raise(height);
    }

    /// Takes in a verified page's head, unless one of the same era and size had another root.
    pub fn witness(&mut self, page: &Arc<Page>) -> Result<(), ReadError> {
        let (head, height) = (page.head.item, Height::of(&page.head));
        let seen = self.entry(head.ns);
        seen.raise(height);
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
