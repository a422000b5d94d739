//! Giving back space.
//!
//! The index counts each segment's bytes that are in extents. A segment with none is removed. When
//! enough can be gained, one walk over the index moves the extents out of all segments that are
//! less than half used. So writes pay nothing for a map from segments to namespaces.
//!
//! Moved bytes are durable before the index points to them, and the index is durable before a
//! segment is removed. A crash at any point loses only work.
//!
//! The journal's flushes wait in the device behind both the bytes that are moved and the blocks that
//! are freed, so each step does little of either.

use crate::rows::{self, Budget, Key, Step, go_on_if};
use crate::walk::{self, OtherRows};
use crate::{Disk, Pos, Result, Segment, StoreError, View, removal};
use keelway_format::decode;
use keelway_marks::{mark, rule};
use std::collections::{BTreeMap, BTreeSet};

/// A walk starts when it would free a segment's worth, and one byte for this many in use.
const LIVE_BYTES_PER_FREED: u64 = 16;
/// Empty segments that one survey takes on.
const REMOVALS_PER_SURVEY: usize = 16;
/// A step frees this share of a segment, 2 MiB, or a block if that is more.
const STEPS_PER_REMOVAL: u32 = 32;
const BLOCK_BYTES: u32 = 4096;
/// A step moves this share of a segment, 512 KiB, or one extent if that is more.
const STEPS_PER_MOVED_SEGMENT: u32 = 128;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Usage {
    /// In the file system.
    pub free_bytes: u64,
    pub segments: Vec<SegmentUsage>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SegmentUsage {
    pub segment: Segment,
    pub bytes: u64,
    /// The bytes that the index points to.
    pub live_bytes: u64,
}

pub fn usage(disk: &Disk) -> Result<Usage> {
    Ok(Usage { free_bytes: disk.files.free_bytes()?, segments: segments(disk, &*disk.index.view()?)? })
}

/// The bytes that the index points to in each segment.
fn live_bytes(view: &dyn View) -> Result<BTreeMap<Segment, u64>> {
    let mut live = BTreeMap::new();
    rows::scan(view, Key::live(Segment(0)), Key::live(Segment(u64::MAX)), |key, row| {
        live.insert(Segment(Key::number_in(key)?), decode(row)?);
        Ok(go_on_if(true))
    })?;
    Ok(live)
}

/// Fails if a segment is gone, or is shorter than the bytes that the index points to in it.
pub(crate) fn check_none_missing(disk: &Disk, view: &dyn View) -> Result<()> {
    let lens: BTreeMap<Segment, u32> = disk.files.list()?.into_iter().collect();
    let is_short =
        |(segment, bytes): &(Segment, u64)| lens.get(segment).is_none_or(|len| u64::from(*len) < *bytes);
    match live_bytes(view)?.into_iter().find(is_short) {
        Some((segment, _)) => Err(StoreError::Damaged(format!("segment {segment} is missing or too short"))),
        None => Ok(()),
    }
}

fn segments(disk: &Disk, view: &dyn View) -> Result<Vec<SegmentUsage>> {
    let live = live_bytes(view)?;
    let usage = |(segment, bytes): (Segment, u32)| SegmentUsage {
        segment,
        bytes: bytes.into(),
        live_bytes: live.get(&segment).copied().unwrap_or(0),
    };
    Ok(disk.files.list()?.into_iter().map(usage).collect())
}

/// Holds only progress, so a new one may take over at any time.
#[derive(Clone, Debug, Default)]
pub struct Cleaner {
    /// The segments being emptied, and where the walk goes on.
    walk: Option<(BTreeSet<Segment>, Key)>,
    /// Segments that the durable index does not point into, and how long each still is.
    empty: Vec<(Segment, u32)>,
}

impl Cleaner {
    /// Does a little work, and returns whether to call again. It changes the index, so it runs
    /// between updates.
    ///
    /// It leaves alone all from `pinned` on, and all that [`crate::open`] would replay. Every
    /// extent of a later update must lie there.
    pub fn step(&mut self, disk: &Disk, pinned: Pos) -> Result<bool> {
        if let Some((segment, len)) = self.empty.pop() {
            let freed_bytes = BLOCK_BYTES.max(disk.files.segment_bytes() / STEPS_PER_REMOVAL);
            if len > freed_bytes {
                disk.files.truncate(segment, len - freed_bytes)?;
                self.empty.push((segment, len - freed_bytes));
            } else {
                mark("store.segment_removed");
                disk.files.remove(segment)?;
            }
            return Ok(true);
        }
        let (mut step, mut budget) = (Step::next(disk)?, Budget::new(disk));
        removal::sweep(&mut step, &mut budget)?;
        if step.changes.is_empty() {
            match self.walk.take() {
                Some((sparse, from)) => {
                    self.walk = move_out(&mut step, &sparse, from, &mut budget)?.map(|next| (sparse, next));
                }
                None => return self.survey(step, pinned),
            }
        }
        if !step.changes.is_empty() {
            step.commit(false)?;
        }
        Ok(true)
    }

    /// Finds empty segments, or else starts a walk if that is worth it.
    fn survey(&mut self, mut step: Step, pinned: Pos) -> Result<bool> {
        let disk = step.disk;
        let mut segments = segments(disk, &*step.view)?;
        let live_bytes: u64 = segments.iter().map(|usage| usage.live_bytes).sum();
        let kept = pinned.min(step.state.replay_from).segment()..Segment::FIRST_ANNEX;
        let annex_end = step.state.annex_end;
        segments.retain_mut(|usage| {
            if let Some(end) = annex_end.filter(|end| end.segment() == usage.segment) {
                usage.bytes = end.offset().into();
            }
            !kept.contains(&usage.segment) && 2 * usage.live_bytes <= usage.bytes
        });

        let empty = segments.iter().filter(|usage| usage.live_bytes == 0).take(REMOVALS_PER_SURVEY);
        let empty: Vec<_> = empty.map(|usage| (usage.segment, usage.bytes as u32)).collect();
        let gain_bytes: u64 = segments.iter().map(|usage| usage.bytes - usage.live_bytes).sum();
        if empty.is_empty() {
            if gain_bytes < (live_bytes / LIVE_BYTES_PER_FREED).max(disk.files.segment_bytes().into()) {
                return Ok(false);
            }
            mark("store.cleaner_walks");
            self.walk = Some((segments.iter().map(|usage| usage.segment).collect(), walk::start()));
        }
        // The annex must not grow into a segment that is to go. A power cut can leave some beyond its end.
        let open = annex_end.map_or(Segment::FIRST_ANNEX, Pos::segment);
        let is_in_the_way = |segment: &Segment| {
            *segment >= open
                && (annex_end.is_some_and(|end| end.segment() == *segment)
                    || rule("store.annex_passes_orphans"))
        };
        if let Some(last) = segments.iter().map(|usage| usage.segment).filter(is_in_the_way).max() {
            step.state.annex_end = Some(last.next().at(0));
        }
        step.commit(!empty.is_empty() && rule("store.index_synced_before_removal"))?;
        self.empty = empty;
        Ok(true)
    }
}

/// One step of a walk that copies extents from the `sparse` segments to the annex.
fn move_out(
    step: &mut Step,
    sparse: &BTreeSet<Segment>,
    from: Key,
    budget: &mut Budget,
) -> Result<Option<Key>> {
    let disk = step.disk;
    // A row can point to more than one step should copy. The next step then starts with it again.
    let room_bytes = disk.files.segment_bytes().div_ceil(STEPS_PER_MOVED_SEGMENT) as usize;
    let (mut moved_bytes, mut unfinished) = (0, None);
    let next = walk::walk(&*step.view.clone(), from, OtherRows::Skip, budget, |key, mut holder| {
        let before = moved_bytes;
        for extent in holder.extents().iter_mut().filter(|extent| sparse.contains(&extent.at.segment())) {
            if moved_bytes >= room_bytes {
                unfinished.get_or_insert_with(|| Key(key.into()));
                break;
            }
            mark("store.extents_moved");
            let bytes = extent.read(disk)?.writes;
            step.release(extent);
            step.annex(extent, &bytes);
            moved_bytes += bytes.len();
        }
        if moved_bytes > before {
            step.changes.insert(key.into(), Some(holder.encode()));
        }
        // A full step goes no further, since the next starts with the row that it left unfinished.
        Ok(if unfinished.is_some() { disk.files.segment_bytes() as usize } else { moved_bytes - before })
    })?;
    Ok(unfinished.or(next))
}
