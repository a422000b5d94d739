//! Filing committed entries in the index.
//!
//! An update writes one summary for each namespace that grew, however often it grew. A list that no
//! longer fits its summary moves to the namespace's shelf in a few long rows.

use crate::page::{TileKey, tile_key};
use crate::rows::{Key, Kind, Step, Summary};
use crate::{Disk, Extent, Pos, Result, StoreError, TILE_LEVEL, ids};
use keelway_format::{Entry, Frontier, Hash, IdKey, NsId, Seen, Subtree};
use keelway_marks::mark;

const SUMMARY_EXTENTS: usize = 6;
const SUMMARY_IDS: usize = 4;
const SUMMARY_POLICY_BYTES: usize = 768;
const EXTENTS_PER_ROW: usize = 96;
const TILES_PER_ROW: usize = 64;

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
    /// In order for each namespace, with no gap. Entries that the index already holds are skipped.
    pub growths: Vec<Growth>,
    /// The caller's own rows, to put or with None to delete. The last for a key counts.
    pub meta: Vec<(Vec<u8>, Option<Vec<u8>>)>,
    /// The first record that [`crate::open`] must return from now on.
    pub replay_from: Pos,
    /// Whether the update must be durable on return. A crash may lose the latest that are not.
    pub sync: bool,
}

impl Update {
    /// Applies all of the update, or none of it.
    pub fn run(mut self, disk: &Disk) -> Result<()> {
        let mut step = Step::next(disk)?;
        self.growths.sort_by_cached_key(|growth| growth.ns);
        for growths in self.growths.chunk_by_mut(|a, b| a.ns == b.ns) {
            grow(&mut step, growths)?;
        }
        step.changes.extend(self.meta.into_iter().map(|(key, value)| (Key::meta(&key).0, value)));
        (step.state.epoch, step.state.replay_from) = (self.epoch, self.replay_from);
        step.commit(self.sync)
    }
}

/// Files one namespace's growths.
fn grow(step: &mut Step, growths: &mut [Growth]) -> Result<()> {
    let ns = growths[0].ns;
    let mut summary = Summary::read(&*step.view, ns)?;
    let (mut size, mut tiles) = (summary.tree.size(), Vec::new());
    for growth in growths {
        let mut extent = growth.extent;
        if extent.first > size + 1 {
            return Err(StoreError::Absent(format!("entry {} of namespace {ns}", size + 1)));
        } else if extent.count == 0 || extent.last() <= size {
            mark("store.growth_repeated");
            continue;
        } else if extent.first <= size {
            mark("store.growth_overlaps");
            extent = extent.starting_at(step.disk, size + 1)?;
        }
        step.hold(&extent);
        step.state.flushed = step.state.flushed.max(extent.end());
        summary.extents.push(extent);
        summary.ids.extend(growth.ids.iter().filter(|(_, seen)| seen.seq > size));
        summary.policy.extend(growth.policy.drain(..).filter(|entry| entry.seq > size));
        let completed = growth.subtrees.iter().map(|(subtree, hash)| (tile_key(*subtree), *hash));
        tiles.extend(completed.filter(|((end, level), _)| *end > size && *level >= TILE_LEVEL));
        (size, summary.time, summary.tree) = (extent.last(), extent.time, std::mem::take(&mut growth.tree));
    }
    assert_eq!(summary.tree.size(), size, "a growth's tree ends with its extent");
    shelve_tiles(step, &mut summary, tiles);
    save(step, ns, summary);
    Ok(())
}

fn shelve_tiles(step: &mut Step, summary: &mut Summary, mut tiles: Vec<(TileKey, Hash)>) {
    tiles.sort_unstable_by_key(|(key, _)| *key);
    for tiles in tiles.chunks(TILES_PER_ROW) {
        let ((end, level), _) = tiles[tiles.len() - 1];
        let key = step.shelf_key(summary, Kind::Tiles).number(end).bytes(&[level]);
        step.put(key, tiles);
    }
}

/// Writes the summary, after moving the lists that have outgrown it to its shelf.
pub(crate) fn save(step: &mut Step, ns: NsId, mut summary: Summary) {
    if summary.extents.len() > SUMMARY_EXTENTS {
        for extents in std::mem::take(&mut summary.extents).chunks(EXTENTS_PER_ROW) {
            let key = step.shelf_key(&mut summary, Kind::Extents).number(extents[extents.len() - 1].last());
            step.put(key, extents);
        }
    }
    if summary.ids.len() > SUMMARY_IDS {
        ids::shelve(step, &mut summary);
    }
    if summary.policy.iter().map(|entry| entry.write.encoded_len()).sum::<usize>() > SUMMARY_POLICY_BYTES {
        summary.has_shelved_policy = true;
        for entry in std::mem::take(&mut summary.policy) {
            let key = step.shelf_key(&mut summary, Kind::Policy).number(entry.seq);
            step.put(key, &entry);
        }
    }
    step.put(Key::summary(ns), &summary);
}
