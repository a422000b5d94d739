//! Filing committed entries in the index.
//!
//! An update writes one summary for each namespace that grew, however often it grew. A list that no
//! longer fits its summary moves to the namespace's shelf in a few long rows.

use crate::page::{TileKey, tile_key};
use crate::rows::{Key, Kind, Step, Summary};
use crate::{Disk, Extent, Pos, Remains, Removal, Result, StoreError, TILE_LEVEL, ids, removal};
use keelway_format::{Entry, Frontier, Hash, IdKey, NsId, Seen, Seq, Subtree, leaf_hash};
use keelway_marks::mark;
use std::collections::BTreeMap;

const SUMMARY_EXTENTS: usize = 6;
const SUMMARY_IDS: usize = 4;
const SUMMARY_POLICY_BYTES: usize = 768;
const EXTENTS_PER_ROW: usize = 96;
const TILES_PER_ROW: usize = 64;
/// The leaves of a run are stored if its entries are this long on average.
const LONG_ENTRY_BYTES: u32 = 4096;

/// One run of a namespace's entries.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Growth {
    pub ns: NsId,
    /// The tree after these entries. Only that of a namespace's last growth in an update is used.
    pub tree: Frontier,
    pub extent: Extent,
    /// Those that these entries complete, from [`TILE_LEVEL`] up.
    pub subtrees: Vec<(Subtree, Hash)>,
    pub ids: Vec<(IdKey, Seen)>,
    /// The policy entries among them, without payloads.
    pub policy: Vec<Entry>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Update {
    /// 1, 2, 3 and so on.
    pub epoch: u64,
    /// In order for each namespace, from just after the index's last entry, with no gap or repeat.
    pub growths: Vec<Growth>,
    /// Stand-ins for entries that another node has trimmed, in the order in which they were read.
    /// They fill the gap between a namespace's growths.
    pub remains: Vec<Remains>,
    /// These take effect before the growths.
    pub removals: Vec<Removal>,
    /// The caller's own rows, to put or with None to delete. The last for a key counts.
    pub meta: Vec<(Vec<u8>, Option<Vec<u8>>)>,
    /// The first record that [`crate::open`] must return from now on.
    pub replay_from: Pos,
    /// Whether the update must be durable on return. A crash may lose the latest that are not.
    pub sync: bool,
}

impl Update {
    /// Applies all of the update, or none of it.
    pub fn run(self, disk: &Disk) -> Result<()> {
        let mut step = Step::next(disk)?;
        for removal in self.removals {
            removal::apply(&mut step, removal)?;
        }
        let mut news: BTreeMap<NsId, (Vec<Growth>, Vec<Remains>)> = BTreeMap::new();
        for growth in self.growths {
            news.entry(growth.ns).or_insert_with(|| (Vec::with_capacity(1), Vec::new())).0.push(growth);
        }
        for remains in self.remains {
            news.entry(remains.ns).or_default().1.push(remains);
        }
        for (ns, (growths, remains)) in news {
            file(&mut step, ns, growths, remains)?;
        }
        step.changes.extend(self.meta.into_iter().map(|(key, value)| (Key::meta(&key).0, value)));
        (step.state.epoch, step.state.replay_from) = (self.epoch, self.replay_from);
        step.commit(self.sync)
    }
}

fn file(step: &mut Step, ns: NsId, growths: Vec<Growth>, mut remains: Vec<Remains>) -> Result<()> {
    let mut summary: Summary = step.get(Key::summary(ns))?.unwrap_or_default();
    summary.fill_policy(step.disk)?;
    let (mut size, mut tiles) = (summary.tree.size(), Vec::new());
    for growth in growths {
        if growth.extent.first > size + 1 {
            size = remains.drain(..).try_fold(size, |size, part| part.file(step, &mut summary, size))?;
        }
        size = grow(step, &mut summary, size, growth, &mut tiles)?;
    }
    size = remains.into_iter().try_fold(size, |size, part| part.file(step, &mut summary, size))?;
    assert_eq!(summary.tree.size(), size, "a namespace's last growth has the tree after it");

    shelve_tiles(step, &mut summary, tiles);
    if summary.extents.len() > SUMMARY_EXTENTS {
        shelve_extents(step, &mut summary);
    }
    if summary.ids.len() > SUMMARY_IDS {
        ids::shelve(step, &mut summary);
    }
    if summary.policy.iter().map(|entry| entry.write.encoded_len()).sum::<usize>() > SUMMARY_POLICY_BYTES {
        shelve_policy(step, &mut summary);
    }
    if summary.is_tiny() {
        summary.policy.clear();
    }
    step.put(Key::summary(ns), &summary);
    Ok(())
}

/// Adds the growth's entries, which follow the first `size`, and returns the new size.
fn grow(
    step: &mut Step,
    summary: &mut Summary,
    size: Seq,
    growth: Growth,
    tiles: &mut Vec<(TileKey, Hash)>,
) -> Result<Seq> {
    let extent = growth.extent;
    if extent.first != size + 1 {
        return Err(StoreError::Absent(format!(
            "entry {} of namespace {} as its last",
            extent.first - 1,
            growth.ns
        )));
    }
    step.hold(&extent);
    step.state.flushed = step.state.flushed.max(extent.end());
    summary.bytes += u64::from(extent.len);
    summary.extents.push(extent);
    summary.ids.extend(growth.ids);
    summary.policy.extend(growth.policy);
    let completed = growth.subtrees.iter().map(|(subtree, hash)| (tile_key(*subtree), *hash));
    tiles.extend(completed.filter(|((_, level), _)| *level >= TILE_LEVEL));
    if extent.len / extent.count >= LONG_ENTRY_BYTES {
        mark("store.leaves_stored");
        let writes = (extent.first..).zip(extent.read(step.disk)?.decode()?);
        tiles.extend(writes.map(|(seq, write)| ((seq, 0), leaf_hash(seq, extent.time, &write.hash()))));
    }
    (summary.time, summary.tree) = (extent.time, growth.tree);
    Ok(extent.last())
}

fn shelve_tiles(step: &mut Step, summary: &mut Summary, mut tiles: Vec<(TileKey, Hash)>) {
    tiles.sort_unstable_by_key(|(key, _)| *key);
    for tiles in tiles.chunks(TILES_PER_ROW) {
        let ((end, level), _) = tiles[tiles.len() - 1];
        let key = step.shelf_key(summary, Kind::Tiles).number(end).bytes(&[level]);
        step.put(key, tiles);
    }
}

fn shelve_extents(step: &mut Step, summary: &mut Summary) {
    for extents in std::mem::take(&mut summary.extents).chunks(EXTENTS_PER_ROW) {
        let key = step.shelf_key(summary, Kind::Extents).number(extents[extents.len() - 1].last());
        step.put(key, extents);
    }
}

pub(crate) fn shelve_policy(step: &mut Step, summary: &mut Summary) {
    for entry in std::mem::take(&mut summary.policy) {
        summary.has_shelved_policy = true;
        let key = step.shelf_key(summary, Kind::Policy).number(entry.seq);
        step.put(key, &entry);
    }
}
