//! Copying what is left of trimmed entries to a node that never had them.
//!
//! Their IDs and policy entries come in parts of about a page. The receiver files each part at
//! once, but they count only when the last has moved the namespace's size past them. So a copy may
//! be abandoned at any point, and begun again from any node.

use crate::rows::{self, Key, Kind, Shelf, Step, go_on_if};
use crate::summary::Summary;
use crate::{Disk, Removal, Result, StoreError, View, extent, ids, removal};
use borsh::{BorshDeserialize, BorshSerialize};
use keelway_format::limits::PAGE_BYTES;
use keelway_format::{Entry, Frontier, IdKey, NsId, Seen, Seq, Time, decode};
use keelway_marks::{mark, rule};

/// One part of a copy.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Remains {
    pub ns: NsId,
    /// The tree of the trimmed entries. The same in every part of a copy.
    pub tree: Frontier,
    /// No earlier than the last of them.
    pub time: Time,
    /// In order, and after those of earlier parts.
    pub policy: Vec<Entry>,
    pub ids: Vec<(IdKey, Seen)>,
    /// None in the last part.
    pub next: Option<RemainsCursor>,
}

/// Where a copy goes on. It means something only to the node that gave it out.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RemainsCursor {
    tree: Frontier,
    shelf: Shelf,
    key: Vec<u8>,
}

/// A part of the remains of the entries from `from` on. Call it when a read has answered
/// [`StoreError::Trimmed`], and again with each part's `next`.
pub fn read_remains(disk: &Disk, ns: NsId, from: Seq, cursor: Option<RemainsCursor>) -> Result<Remains> {
    extent::with_view(disk, |view| read_part(disk, view, ns, from, cursor.clone()))
}

fn read_part(
    disk: &Disk,
    view: &dyn View,
    ns: NsId,
    from: Seq,
    cursor: Option<RemainsCursor>,
) -> Result<Remains> {
    let Summary { time, trimmed, shelf, ids, .. } = Summary::read(view, ns)?;
    let mut part = Remains { ns, tree: trimmed, time, policy: Vec::new(), ids, next: None };
    let mut resume = Vec::new();
    if let Some(cursor) = cursor {
        if Some(cursor.shelf) != shelf || cursor.tree.size() > part.tree.size() {
            return Err(StoreError::Absent(format!("that copy of namespace {ns} any more")));
        }
        // The summary's own IDs went with the first part.
        (part.tree, part.ids, resume) = (cursor.tree, Vec::new(), cursor.key);
    }
    if let Some(shelf) = shelf {
        let first = Key(resume.max(Key::shelf(shelf, Kind::Annexed).0));
        let mut bytes = 0;
        rows::scan(view, first, Key::shelf(shelf, Kind::Named).last(), |key, row| {
            if bytes >= PAGE_BYTES.min(disk.files.segment_bytes() as usize) {
                part.next = Some(RemainsCursor { tree: part.tree.clone(), shelf, key: key.into() });
                return Ok(go_on_if(false));
            }
            bytes += key.len() + row.len();
            match Key::on_shelf(key) {
                Some((_, Kind::Policy)) => part.policy.push(decode(row)?),
                None | Some((_, Kind::Extents | Kind::Tiles)) => {}
                Some((_, Kind::Named)) if !rule("store.remains_keep_named_ids") => {}
                Some((_, kind)) => {
                    let ids = ids::in_row(disk, kind, key, row)?;
                    bytes += if kind == Kind::Annexed { ids.len() * ids::PACKED_BYTES } else { 0 };
                    part.ids.extend(ids);
                }
            }
            Ok(go_on_if(true))
        })?;
    }
    part.keep_from(from);
    Ok(part)
}

impl Remains {
    fn keep_from(&mut self, from: Seq) {
        let seqs = from..=self.tree.size();
        self.policy.retain(|entry| seqs.contains(&entry.seq));
        self.ids.retain(|(_, seen)| seqs.contains(&seen.seq));
    }

    /// Adds what lies above `size`, and returns the new size.
    pub(crate) fn file(mut self, step: &mut Step, summary: &mut Summary, size: Seq) -> Result<Seq> {
        if self.tree.size() <= size {
            return Ok(size);
        }
        self.keep_from(size + 1);
        // On the shelf, a repeat does no harm, and order does not matter.
        let shelf = summary.shelve(step)?;
        summary.shelve_policy(step, shelf, self.policy);
        summary.ids.extend(self.ids);
        ids::shelve(step, summary, shelf);
        if self.next.is_some() {
            return Ok(size);
        }
        mark("store.remains_filed");
        removal::apply(step, Removal::Trim { ns: self.ns, floor: self.tree.size() + 1 })?;
        (summary.time, summary.trimmed, summary.tree) = (self.time, self.tree.clone(), self.tree);
        Ok(summary.tree.size())
    }
}
