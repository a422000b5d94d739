//! Filing committed entries in the index.
//!
//! An update writes one summary for each namespace that grew, however often it grew. Unless the
//! namespace is tiny, it adds the new extents, hashes, IDs and policy entries to its shelf.

use crate::page::{TileKey, tile_key};
use crate::rows::{self, Key, Kind, Shelf, Step};
use crate::summary::Summary;
use crate::{
    Disk, Extent, Pos, Remains, Removal, Result, StoreError, Stray, TILE_LEVEL, heads, ids, removal,
};
use keelway_format::{
    Certified, Entry, Frontier, Hash, Head, IdKey, NsId, Run, Seen, Seq, Subtree, Write, decode, decode_all,
};
use keelway_marks::mark;
use std::collections::BTreeMap;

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
    /// Right after remains, its bytes may start with entries of an atomic batch that those stand for.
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
    /// Whether to note the named IDs that those bring, as [`crate::Cleaner::notes_refunds`] does.
    pub notes_refunds: bool,
    /// Each is kept if it is longer than the namespace's stored head, and the index then holds all that it covers.
    pub heads: Vec<Certified<Head>>,
    /// For [`crate::kept_leave`].
    pub leaves: Vec<(NsId, Vec<Entry>)>,
    /// These take effect before the growths.
    pub removals: Vec<Removal>,
    pub strays: Vec<Stray>,
    /// The caller's own rows, to put or with None to delete. The last for a key counts.
    pub meta: Vec<(Vec<u8>, Option<Vec<u8>>)>,
    /// Whether some row that it deletes holds payloads, which must leave the index's files too.
    pub purges: bool,
    /// The first record that [`crate::open`] must return from now on.
    pub replay_from: Pos,
    /// Whether the update must be durable on return. Any stop loses those since the last checkpoint.
    pub sync: bool,
    /// Whether to begin a checkpoint, which [`crate::Index::tend`] carries out.
    pub checkpoint: bool,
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
        for stray in self.strays {
            stray.list(&mut step, news.get(&stray.ns).map_or(&[], |(growths, _)| growths))?;
        }
        let keys: Vec<Key> = news.keys().map(|ns| Key::summary(*ns)).collect();
        let mut rows = rows::get_many(&*step.view, &keys)?;
        for (key, row) in keys.iter().zip(&mut rows) {
            // The namespace has just been forgotten.
            row.take_if(|_| step.changes.contains_key(&key.0));
        }
        for ((key, row), (growths, remains)) in keys.into_iter().zip(rows).zip(news.into_values()) {
            let mut summary = row.as_deref().map(decode).transpose()?.unwrap_or_default();
            file(&mut step, &mut summary, growths, remains, self.notes_refunds)?;
            step.put(key, &summary);
        }
        heads::file(&mut step, self.heads)?;
        self.leaves.into_iter().try_for_each(|(ns, leave)| crate::leave::file(&mut step, ns, leave))?;
        step.changes.extend(self.meta.into_iter().map(|(key, value)| (Key::meta(&key).0, value)));
        step.changes.extend(self.purges.then(|| (crate::disk::PURGE.to_vec(), None)));
        (step.state.epoch, step.state.replay_from) = (self.epoch, self.replay_from);
        step.commit(self.sync)?;
        if self.checkpoint { disk.index.begin_checkpoint() } else { Ok(()) }
    }
}

fn file(
    step: &mut Step,
    summary: &mut Summary,
    growths: Vec<Growth>,
    mut remains: Vec<Remains>,
    notes_refunds: bool,
) -> Result<()> {
    if !summary.stays_tiny(&growths) {
        summary.shelve(step)?;
    }
    let (mut size, mut tiles) = (summary.tree.size(), Vec::new());
    for growth in growths {
        if growth.extent.first > size + 1 {
            size = remains
                .drain(..)
                .try_fold(size, |size, part| part.file(step, summary, size, notes_refunds))?;
        }
        size = grow(step, summary, size, growth, &mut tiles)?;
    }
    size = remains.into_iter().try_fold(size, |size, part| part.file(step, summary, size, notes_refunds))?;
    assert_eq!(summary.tree.size(), size, "a namespace's last growth has the tree after it");

    if let Some(shelf) = summary.shelf {
        shelve_tiles(step, shelf, tiles);
        for extents in std::mem::take(&mut summary.extents).chunks(EXTENTS_PER_ROW) {
            step.put(Key::shelf(shelf, Kind::Extents).number(extents[extents.len() - 1].last()), extents);
        }
        ids::shelve(step, summary, shelf)?;
    }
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
    let recut = if size > 0 && size == summary.trimmed.size() { recut(step, extent)? } else { None };
    for part in recut.as_deref().unwrap_or(&[extent]) {
        summary.bytes += u64::from(part.len);
        summary.extents.push(*part);
    }
    summary.ids.extend(growth.ids);
    let changes = growth.policy.iter().filter(|entry| entry.write.body.action.invitation().is_none()).count();
    if extent.first == 1 || changes < extent.count as usize {
        summary.data_time = extent.time;
    }
    if let Some(shelf) = summary.shelf {
        summary.shelve_policy(step, shelf, growth.policy);
    }
    let completed = growth.subtrees.iter().map(|(subtree, hash)| (tile_key(*subtree), *hash));
    tiles.extend(completed.filter(|((_, level), _)| *level >= TILE_LEVEL));
    if extent.len / extent.count >= LONG_ENTRY_BYTES && recut.is_none() {
        mark("store.leaves_stored");
        let leaves = extent.read(step.disk)?.leaves(extent.first)?;
        tiles.extend((extent.first..).map(|seq| (seq, 0)).zip(leaves));
    }
    (summary.time, summary.tree) = (extent.time, growth.tree);
    Ok(extent.last())
}

/// Remains can end inside an atomic batch. If the next extent's bytes start with more of that batch than it counts,
/// this returns the extents that replace it.
fn recut(step: &mut Step, extent: Extent) -> Result<Option<Vec<Extent>>> {
    let run = extent.read(step.disk)?;
    let writes = decode_all::<Write>(&run.writes).unwrap_or_default();
    let count = writes.iter().fold(0u32, |count, write| count.saturating_add(write.body.action.entries()));
    let Some(surplus @ 1..) = count.checked_sub(extent.count) else { return Ok(None) };
    mark("store.growth_inside_a_batch");
    extent.cut(step, &Run { count, ..run }, surplus.into()).map(Some)
}

fn shelve_tiles(step: &mut Step, shelf: Shelf, mut tiles: Vec<(TileKey, Hash)>) {
    tiles.sort_unstable_by_key(|(key, _)| *key);
    for tiles in tiles.chunks(TILES_PER_ROW) {
        let ((end, level), _) = tiles[tiles.len() - 1];
        step.put(Key::shelf(shelf, Kind::Tiles).number(end).bytes(&[level]), tiles);
    }
}
