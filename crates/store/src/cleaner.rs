//! Giving back space.
//!
//! The index counts each segment's bytes that are in extents. A segment with none is removed. When
//! enough can be gained, a walk over the index moves the extents out of the segments that are least
//! used. So writes pay nothing for a map from segments to namespaces.
//!
//! A segment may be empty only when its walk ends, so a walk takes on no more than the disk has room for.
//!
//! Moved bytes are durable before the index points to them, and the index is durable before a
//! segment is removed. A crash at any point loses only work.
//!
//! The journal's flushes wait in the device behind both the bytes that are moved and the blocks that
//! are freed, so each step does little of either.

use crate::disk::spare_bytes;
use crate::erasure::{self, Pass, Unerased};
use crate::rows::{self, Budget, Key, Step, go_on_if};
use crate::unlisted::Unlisted;
use crate::walk::{self, OtherRows};
use crate::{Disk, Pos, Result, Segment, StoreError, View, removal};
use keelway_format::{NsId, Seq, decode};
use keelway_marks::{mark, rule};
use std::collections::{BTreeMap, BTreeSet};

/// A walk starts when it would free a segment's worth, and one byte for this many in use,
const LIVE_BYTES_PER_FREED: u64 = 16;
/// or else this share of the free space above the reserve, if that is no less than the same share of a segment.
const FREE_BYTES_PER_FREED: u64 = 8;
/// A segment is worth emptying if this share of it is unused,
const SPARSE_SHARE: u64 = 2;
/// or this share, while the disk is short of room.
const SPARSE_SHARE_WHEN_SHORT: u64 = 8;
/// A segment counts as at least this share of a full one, so that those which were ended early do not pile up.
const LEAST_SHARE: u32 = 16;
/// After this many steps that carry out removals, one goes to giving back their space.
const SWEEPS_IN_A_ROW: u32 = 8;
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
        let (segment, bytes) = (Segment(Key::number_in(key)?), decode(row)?);
        if bytes > u64::from(u32::MAX) {
            return Err(StoreError::Damaged(format!(
                "the index counts impossibly many bytes in segment {segment}"
            )));
        }
        live.insert(segment, bytes);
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
    /// Twice the node's reserve. With less free space than this, it also empties segments that are mostly in use.
    pub wanted_bytes: u64,
    /// Whether trims leave [`crate::refunds`].
    pub notes_refunds: bool,
    /// These namespaces are trimmed no further than these floors for now.
    pub held_at: BTreeMap<NsId, Seq>,
    /// Without its committee's time, a namespace forgets no ID.
    pub log_times: crate::LogTimes,
    /// Set it to have all that has been dropped so far overwritten, by the steps that follow.
    pub wants_erasure: bool,
    /// What waited to be overwritten after the last step.
    pub unerased: Unerased,
    /// Whether segments of an earlier release wait to be emptied until there is more room.
    pub awaits_room: bool,
    pass: Option<Pass>,
    pub(crate) round: crate::forgetting::Round,
    /// Whether the last step was the pass's, which takes turns with the other work.
    has_erased: bool,
    /// Whether to look for empty segments before the walk goes on.
    is_survey_due: bool,
    sweeps: u32,
    /// Segments that the durable index does not point into, and how long each still is.
    empty: Vec<(Segment, u32)>,
    /// Segments that a whole walk has left in use. Their counts are false, and another walk would do no better.
    walked: BTreeSet<Segment>,
}

/// It is kept in the index, since on a large disk it can take longer than a node runs.
struct Walk {
    /// The segments being emptied, and the most that is left in them.
    sparse: BTreeSet<Segment>,
    left_bytes: u64,
    from: Key,
}

/// The most that a walk may have left to move.
fn room_bytes(disk: &Disk) -> Result<u64> {
    Ok(if rule("store.walks_fit_the_disk") { spare_bytes(&*disk.files)? / 2 } else { u64::MAX })
}

impl Cleaner {
    /// Does a little work, and returns whether to call again. It changes the index, so it runs
    /// between updates.
    ///
    /// It leaves alone all from `pinned` on, and all that [`crate::open`] would replay. Every
    /// extent of a later update must lie there.
    pub fn step(&mut self, disk: &Disk, pinned: Pos) -> Result<bool> {
        self.has_erased = self.is_erasing() && !self.has_erased;
        let more =
            if self.has_erased { self.erase(disk, pinned).map(|()| true) } else { self.free(disk, pinned) }?;
        self.unerased = erasure::unerased(disk, pinned)?;
        Ok(more || self.is_erasing())
    }

    pub fn is_erasing(&self) -> bool {
        self.wants_erasure || self.pass.is_some()
    }

    /// What the node keeps free, and refuses data for.
    fn reserve_bytes(&self) -> u64 {
        self.wanted_bytes / 2
    }

    fn erase(&mut self, disk: &Disk, pinned: Pos) -> Result<()> {
        if std::mem::take(&mut self.wants_erasure) {
            self.pass = Some(Pass::begin(disk, pinned)?);
        }
        if let Some(pass) = &mut self.pass
            && !pass.step(disk)?
        {
            self.pass = None;
        }
        Ok(())
    }

    fn free(&mut self, disk: &Disk, pinned: Pos) -> Result<bool> {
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
        let is_sweep_left_out = self.sweeps >= SWEEPS_IN_A_ROW && rule("store.sweeps_take_turns");
        if !is_sweep_left_out {
            removal::sweep(&mut step, &mut budget, self)?;
        }
        if !step.changes.is_empty() {
            self.sweeps += 1;
            return step.commit(false).map(|()| true);
        }
        if self.round.from.is_some() && !is_sweep_left_out {
            self.sweeps += 1;
            return Ok(true);
        }
        self.sweeps = 0;
        let mut walk = Walk::read(&step)?;
        // Others use the disk too. A survey then picks fewer segments, and those that are nearest to empty.
        if walk.as_ref().map_or(0, |walk| walk.left_bytes) > room_bytes(disk)? {
            mark("store.walk_gives_way");
            Walk::end(&mut step);
            return step.commit(false).map(|()| true);
        }
        let is_survey_due = std::mem::take(&mut self.is_survey_due);
        let Some(walk) = walk.take_if(|_| !is_survey_due) else {
            return Ok(self.survey(step, pinned, walk.is_some())? || is_sweep_left_out);
        };
        let annex = step.state.annex_end.map(Pos::segment);
        self.walked.extend(move_out(&mut step, walk, &mut budget)?);
        self.is_survey_due = step.state.annex_end.map(Pos::segment) != annex;
        step.commit(false).map(|()| true)
    }

    /// Finds empty segments, or else starts a walk if that is worth it.
    fn survey(&mut self, mut step: Step, pinned: Pos, is_walking: bool) -> Result<bool> {
        let (disk, free_bytes) = (step.disk, step.disk.files.free_bytes()?);
        let mut segments = segments(disk, &*step.view)?;
        let live_bytes: u64 = segments.iter().map(|usage| usage.live_bytes).sum();
        let kept = erasure::kept(&step, pinned);
        let (annex_end, unlisted) = (step.state.annex_end, Unlisted::read(&step)?);
        let share = if free_bytes < self.wanted_bytes { SPARSE_SHARE_WHEN_SHORT } else { SPARSE_SHARE };
        let in_use = segments.iter().filter(|usage| usage.live_bytes > 0).map(|usage| usage.segment);
        self.walked = in_use.filter(|segment| self.walked.contains(segment)).collect();
        segments.retain(|usage| !self.walked.contains(&usage.segment));
        let is_sparse = |usage: &SegmentUsage| share * usage.live_bytes <= (share - 1) * usage.bytes;
        segments.retain_mut(|usage| {
            if let Some(end) = annex_end.filter(|end| end.segment() == usage.segment) {
                usage.bytes = end.offset().into();
            } else if usage.live_bytes > 0 {
                usage.bytes = usage.bytes.max((disk.files.segment_bytes() / LEAST_SHARE).into());
            }
            !kept.contains(&usage.segment) && (is_sparse(usage) || unlisted.has(usage.segment))
        });

        let empty = segments.iter().filter(|usage| usage.live_bytes == 0).take(REMOVALS_PER_SURVEY);
        let empty: Vec<_> = empty.map(|usage| (usage.segment, usage.bytes as u32)).collect();
        let mut going: BTreeSet<Segment> = empty.iter().map(|(segment, _)| *segment).collect();
        going.iter().try_for_each(|segment| erasure::forget(&mut step, *segment))?;
        if empty.is_empty() {
            if is_walking {
                return Ok(true);
            }
            let segment_bytes = u64::from(disk.files.segment_bytes());
            let mut worth_bytes = (live_bytes / LIVE_BYTES_PER_FREED).max(segment_bytes);
            if rule("store.full_disks_take_small_gains") {
                let usable_bytes = free_bytes.saturating_sub(self.reserve_bytes());
                worth_bytes = worth_bytes.min(usable_bytes.max(segment_bytes) / FREE_BYTES_PER_FREED);
            }
            let sparse = Vec::from_iter(segments.iter().copied().filter(is_sparse));
            let gain_bytes: u64 =
                sparse.iter().map(|usage| usage.bytes.saturating_sub(usage.live_bytes)).sum();
            let walk = if gain_bytes >= worth_bytes {
                Walk::over(sparse, room_bytes(disk)?)
            } else {
                // It frees little, and so must leave the node's reserve.
                let above_reserve = spare_bytes(&*disk.files)?.saturating_sub(self.reserve_bytes());
                segments.retain(|usage| unlisted.has(usage.segment));
                Walk::over(segments.clone(), room_bytes(disk)?.min(above_reserve))
            };
            self.awaits_room =
                walk.sparse.is_empty() && segments.iter().any(|usage| unlisted.has(usage.segment));
            if walk.sparse.is_empty() {
                return Ok(false);
            }
            mark("store.cleaner_walks");
            step.put(Key::walk_segments(), &Vec::from_iter(walk.sparse.iter().map(|segment| segment.0)));
            step.put(Key::walk_place(), &(walk.left_bytes, walk.from.0));
            going = walk.sparse;
        }
        // The annex must not grow into a segment that is to go. A power cut can leave some beyond its end.
        let open = annex_end.map_or(Segment::FIRST_ANNEX, Pos::segment);
        let is_in_the_way = |segment: &Segment| {
            *segment >= open
                && (annex_end.is_some_and(|end| end.segment() == *segment)
                    || rule("store.annex_passes_orphans"))
        };
        if let Some(last) = going.into_iter().filter(is_in_the_way).max() {
            step.state.annex_end = Some(last.next().at(0));
        }
        step.commit(!empty.is_empty() && rule("store.index_synced_before_removal"))?;
        self.empty = empty;
        Ok(true)
    }
}

impl Walk {
    fn read(step: &Step) -> Result<Option<Self>> {
        let Some((left_bytes, from)) = step.get(Key::walk_place())? else { return Ok(None) };
        let sparse: Vec<u64> = step.get(Key::walk_segments())?.unwrap_or_default();
        Ok(Some(Self { sparse: sparse.into_iter().map(Segment).collect(), left_bytes, from: Key(from) }))
    }

    fn end(step: &mut Step) {
        step.delete(Key::walk_segments());
        step.delete(Key::walk_place());
    }

    /// Takes on the segments that are least used. Half of the room is left over, unless the first needs it.
    fn over(mut segments: Vec<SegmentUsage>, room_bytes: u64) -> Self {
        segments.sort_by_key(|usage| (usage.live_bytes << 16) / usage.bytes.max(1));
        let mut walk = Self { sparse: BTreeSet::new(), left_bytes: 0, from: walk::start() };
        for usage in segments {
            let most_bytes = if walk.sparse.is_empty() { room_bytes } else { room_bytes / 2 };
            if walk.left_bytes + usage.live_bytes <= most_bytes {
                walk.sparse.insert(usage.segment);
                walk.left_bytes += usage.live_bytes;
            }
        }
        walk
    }
}

/// One step of a walk that copies extents to the annex. The last returns the segments that it has emptied.
fn move_out(step: &mut Step, walk: Walk, budget: &mut Budget) -> Result<BTreeSet<Segment>> {
    let Walk { sparse, left_bytes, from } = walk;
    let disk = step.disk;
    // A row can point to more than one step should copy. The next step then starts with it again.
    let step_bytes = disk.files.segment_bytes().div_ceil(STEPS_PER_MOVED_SEGMENT) as usize;
    let (mut moved_bytes, mut unfinished) = (0, None);
    let next = walk::walk(&*step.view.clone(), from, OtherRows::Skip, budget, |key, mut holder| {
        let before = moved_bytes;
        for extent in holder.extents().iter_mut().filter(|extent| sparse.contains(&extent.at.segment())) {
            if moved_bytes >= step_bytes {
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
    let left_bytes = left_bytes.saturating_sub(moved_bytes as u64);
    let Some(from) = unfinished.or(next) else {
        Walk::end(step);
        return Ok(sparse);
    };
    step.put(Key::walk_place(), &(left_bytes, from.0));
    Ok(BTreeSet::new())
}
