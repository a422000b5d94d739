//! Overwriting what was dropped, so that it leaves the disk even if its segment stays.
//!
//! A step that lets go of some bytes lists them in a row of their segment. A pass makes the index durable, and then
//! writes zeros over all that was listed by then. So it writes no more than was dropped, and moves nothing. It leaves
//! alone the segments that a start would replay, whose records must stay whole. `journal/erasure.md` has the reasons.

use crate::rows::{self, Key, Step, go_on_if};
use crate::summary::Summary;
use crate::unlisted::Unlisted;
use crate::{Disk, Extent, Growth, Pos, Result, SEGMENT_BYTES, Segment, StoreError, View, extent};
use keelway_format::{NsId, decode};
use keelway_marks::{mark, rule};
use std::ops::Range;

/// A step overwrites this share of a segment, 2 MiB.
const STEPS_PER_SEGMENT: u32 = 32;
/// What a stretch counts for beside its length, since the device writes whole blocks.
const STRETCH_BYTES: u32 = 1024;

/// The offsets at which a stretch of a segment starts and ends.
pub(crate) type Stretch = (u32, u32);

/// A copy of some entries in the journal that the index may never have pointed to, as in a batch that was not
/// committed. No later update may point to it. The part that the index does point to is kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stray {
    pub ns: NsId,
    /// Its checksum and time are not used.
    pub extent: Extent,
}

impl Stray {
    /// `growths` are those of the update that `step` makes.
    pub(crate) fn list(self, step: &mut Step, growths: &[Growth]) -> Result<()> {
        let Self { ns, extent: stray } = self;
        let (view, mut held) = (step.view.clone(), Vec::from_iter(growths.iter().map(|one| one.extent)));
        extent::visit_from(&*view, &Summary::read(&*view, ns)?, stray.first, |extent| {
            held.extend(rule("store.strays_spare_what_is_held").then_some(extent));
            Ok(go_on_if(extent.last() < stray.last()))
        })?;
        held.retain(|extent| extent.at < stray.end() && stray.at < extent.end());
        held.sort_unstable_by_key(|extent| extent.at);
        let mut from = stray.at;
        for extent in held {
            step.erase(from..extent.at);
            from = from.max(extent.end());
        }
        step.erase(from..stray.end());
        Ok(())
    }
}

/// Sorts the stretches, and joins those that touch.
pub(crate) fn joined(mut stretches: Vec<Stretch>) -> Vec<Stretch> {
    stretches.sort_unstable();
    stretches.dedup_by(|next, last| {
        let touches = next.0 <= last.1;
        last.1 = if touches { last.1.max(next.1) } else { last.1 };
        touches
    });
    stretches
}

/// What waits to be overwritten.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Unerased {
    #[default]
    Nothing,
    Old,
    /// Some of it is in a segment that a start would replay, so a pass reaches it only once the journal has left that.
    Recent,
}

/// The segments that no pass may touch.
pub(crate) fn kept(step: &Step, pinned: Pos) -> Range<Segment> {
    pinned.min(step.state.replay_from).segment()..Segment::FIRST_ANNEX
}

pub(crate) fn unerased(disk: &Disk, pinned: Pos) -> Result<Unerased> {
    let step = Step::next(disk)?;
    let has_rows = |segments: Range<Segment>| {
        let mut found = false;
        rows::scan(&*step.view, Key::dropped(segments.start), Key::dropped(segments.end), |_, _| {
            found = true;
            Ok(go_on_if(false))
        })?;
        Result::<_>::Ok(found)
    };
    let kept = kept(&step, pinned);
    Ok(match () {
        () if Unlisted::read(&step)?.has(kept.start) || has_rows(kept)? => Unerased::Recent,
        () if has_rows(Segment(0)..Segment(u64::MAX))? => Unerased::Old,
        () => Unerased::Nothing,
    })
}

/// The segment is about to be removed whole.
pub(crate) fn forget(step: &mut Step, segment: Segment) -> Result<()> {
    rows::scan(&*step.view.clone(), Key::dropped(segment), Key::dropped(segment).last(), |key, _| {
        step.delete(Key(key.into()));
        Ok(go_on_if(true))
    })
}

/// One pass over what is listed. It holds only progress.
#[derive(Clone, Debug)]
pub(crate) struct Pass {
    /// The last step that was durable when it began.
    durable_step: u64,
    kept: Range<Segment>,
    from: Segment,
}

impl Pass {
    pub fn begin(disk: &Disk, pinned: Pos) -> Result<Self> {
        let step = Step::next(disk)?;
        let pass = Self { durable_step: step.state.step, kept: kept(&step, pinned), from: Segment(0) };
        step.commit(rule("store.index_synced_before_erasure")).map(|()| pass)
    }

    /// Overwrites a little of one segment, and returns whether the pass goes on.
    pub fn step(&mut self, disk: &Disk) -> Result<bool> {
        let mut step = Step::next(disk)?;
        let view = step.view.clone();
        let Some(segment) = self.next_segment(&*view)? else { return Ok(false) };
        let (mut left, mut taken) = (disk.files.segment_bytes() / STEPS_PER_SEGMENT + 1, Vec::new());
        let last = Key::dropped(segment).number(self.durable_step);
        rows::scan(&*view, Key::dropped(segment), last, |key, row| {
            let mut stretches: Vec<Stretch> = decode(row)?;
            while let Some((start, end)) = stretches.pop_if(|_| left > 0) {
                if start >= end || end > SEGMENT_BYTES {
                    return Err(StoreError::Damaged("the index lists impossible bytes as dropped".into()));
                }
                let cut = start.max(end.saturating_sub(left));
                stretches.extend((start < cut).then_some((start, cut)));
                taken.push((cut, end));
                left = left.saturating_sub(end - cut + STRETCH_BYTES);
            }
            match stretches.is_empty() {
                true => step.delete(Key(key.into())),
                false => step.put(Key(key.into()), &stretches),
            }
            Ok(go_on_if(left > 0))
        })?;
        let taken = joined(taken);
        // A segment that the cleaner has emptied may be gone already.
        if let Some((_, end)) = taken.last()
            && disk.files.read(segment, end - 1, 1)?.is_some()
        {
            mark("store.dropped_bytes_erased");
            disk.files.erase(segment, &taken)?;
        }
        self.from = if left > 0 { Segment(segment.0.saturating_add(1)) } else { segment };
        step.commit(false).map(|()| true)
    }

    fn next_segment(&self, view: &dyn View) -> Result<Option<Segment>> {
        let mut found = None;
        for (from, to) in [(self.from, self.kept.start), (self.from.max(self.kept.end), Segment(u64::MAX))] {
            rows::scan(view, Key::dropped(from), Key::dropped(to), |key, _| {
                found = found.or(Some(Segment(Key::number_in(key.get(..9).unwrap_or(key))?)));
                Ok(go_on_if(false))
            })?;
        }
        Ok(found)
    }
}
