//! A cursor for each of very many namespaces.
//!
//! Most of a cursor is room for its lineage, which only a recovered namespace has. So that is kept apart.

use keelway_format::{Era, Hash, NsId, Seq};
use keelway_protocol::{Cursor, Lineage};
use std::collections::HashMap;

#[derive(Clone, Debug, PartialEq, Eq)]
struct Packed {
    seq: Seq,
    root: Option<Hash>,
    era: Era,
    lineage: Option<Box<Lineage>>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Places(HashMap<NsId, Packed>);

fn unpack((ns, Packed { seq, root, era, lineage }): (&NsId, &Packed)) -> Cursor {
    Cursor {
        ns: *ns,
        seq: *seq,
        root: *root,
        era: *era,
        lineage: lineage.as_deref().copied().unwrap_or_default(),
    }
}

impl Places {
    pub fn get(&self, ns: NsId) -> Option<Cursor> {
        self.0.get_key_value(&ns).map(unpack)
    }

    pub fn insert(&mut self, Cursor { ns, seq, root, era, lineage }: Cursor) {
        self.0.insert(ns, Packed { seq, root, era, lineage: (!lineage.is_empty()).then(|| lineage.into()) });
    }

    pub fn remove(&mut self, ns: NsId) {
        self.0.remove(&ns);
    }

    pub fn retain(&mut self, keeps: impl Fn(NsId) -> bool) {
        self.0.retain(|ns, _| keeps(*ns));
    }

    /// In no order.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = Cursor> {
        self.0.iter().map(unpack)
    }

    /// By their IDs.
    pub fn sorted(&self) -> impl Iterator<Item = Cursor> {
        let mut all = Vec::from_iter(&self.0);
        all.sort_unstable_by_key(|(ns, _)| *ns);
        all.into_iter().map(unpack)
    }
}

impl Extend<Cursor> for Places {
    fn extend<T: IntoIterator<Item = Cursor>>(&mut self, cursors: T) {
        cursors.into_iter().for_each(|cursor| self.insert(cursor));
    }
}

impl FromIterator<Cursor> for Places {
    fn from_iter<T: IntoIterator<Item = Cursor>>(cursors: T) -> Self {
        let mut places = Self::default();
        places.extend(cursors);
        places
    }
}
