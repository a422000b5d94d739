//! Forgetting and trimming.
//!
//! An update only records a removal, so it costs the same for a namespace of any size. The cleaner
//! then sweeps up in bounded steps.

use crate::namespace::{policy, scan_summaries};
use crate::page::Reader;
use crate::rows::{self, Budget, Key, Kind, Shelf, Step, go_on_if};
use crate::summary::Summary;
use crate::walk::Listed;
use crate::{Cleaner, Disk, Extent, ID_BYTES, Refund, Result, StoreError, View, extent, forgetting};
use keelway_format::limits::PAGE_BYTES;
use keelway_format::{Action, NsId, Prefix, PublicKey, Retention, Seq, Time, decode};
use std::ops::RangeInclusive;

/// The most namespaces that [`forget_some`] looks at.
const FORGET_NAMESPACES: usize = 4096;
/// One whose policy it must read counts as this many.
const REFUND_COST: usize = 8;
/// The most extents that [`retention_floor`] looks at.
const RETENTION_EXTENTS: usize = 1 << 18;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Removal {
    /// The namespace is absent from now on. Its next growth starts at entry 1.
    Forget(NsId),
    /// The entries below `floor` may go. Their policy entries and named IDs stay, and so do the hashes
    /// that prove later entries. They can be read until the cleaner gets to them.
    Trim { ns: NsId, floor: Seq },
    /// The caller has counted this much of what [`crate::refunds`] gave.
    Refund { app: PublicKey, refund: Refund },
}

pub(crate) fn apply(step: &mut Step, removal: Removal) -> Result<()> {
    match removal {
        Removal::Refund { app, refund: Refund { bytes, namespaces } } => {
            let taken = Refund { bytes: bytes.saturating_neg(), namespaces: namespaces.saturating_neg() };
            crate::refunds::add(step, app, taken)?;
        }
        Removal::Forget(ns) => {
            let summary = step.get(Key::summary(ns))?;
            forget(step, ns, &summary.unwrap_or_default())?;
        }
        Removal::Trim { ns, floor } => {
            let waiting: Option<Seq> = step.get(Key::trim(ns))?;
            step.put(Key::trim(ns), &floor.max(waiting.unwrap_or(0)));
        }
    }
    Ok(())
}

fn forget(step: &mut Step, ns: NsId, summary: &Summary) -> Result<()> {
    summary.extents.iter().for_each(|extent| step.release(extent));
    if let Some(shelf) = summary.shelf {
        step.put(Key::junk(shelf), &());
    }
    if step.get::<Seq>(Key::trim(ns))?.is_some() {
        step.delete(Key::trim(ns));
    }
    step.delete(Key::summary(ns));
    if step.view.get(&Key::leave(ns).0)?.is_some() {
        step.delete(Key::leave(ns));
    }
    crate::heads::forget(step, ns)
}

/// Forgets the first few thousand namespaces in `ids` for which `goes` holds, and returns
/// them and where to go on. It changes the index, so it runs between updates. It is not synced.
/// `rows_of` names those of the caller's own rows that go with a namespace.
pub fn forget_some(
    disk: &Disk,
    ids: RangeInclusive<NsId>,
    goes: impl Fn(NsId) -> bool,
    notes_refunds: bool,
    rows_of: impl Fn(NsId) -> Vec<Vec<u8>>,
) -> Result<(Vec<NsId>, Option<NsId>)> {
    let (mut step, mut gone) = (Step::next(disk)?, Vec::new());
    let next = scan_summaries(&*step.view.clone(), ids, FORGET_NAMESPACES, |ns, row| {
        if goes(ns) {
            gone.push(ns);
            let summary = decode(row)?;
            forget(&mut step, ns, &summary)?;
            rows_of(ns).iter().for_each(|key| step.delete(Key::meta(key)));
            if notes_refunds {
                crate::refunds::note_all(&mut step, &summary)?;
                return Ok(REFUND_COST);
            }
        }
        Ok(1)
    })?;
    step.commit(false)?;
    Ok((gone, next))
}

/// The first entry that is left once the cleaner has carried out the trims so far.
pub fn trim_floor(disk: &Disk, ns: NsId) -> Result<Seq> {
    let view = disk.index.view()?;
    let waiting: Option<Seq> = rows::get(&*view, Key::trim(ns))?;
    Ok((Summary::read(&*view, ns)?.trimmed.size() + 1).max(waiting.unwrap_or(1)))
}

/// What a retention lets go.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Expiry {
    pub floor: Seq,
    /// The part of that floor which is due to age alone.
    pub aged: Seq,
    /// The floor rises no further before this time, unless the namespace grows.
    pub holds_until: Time,
}

/// A floor below which every entry is older than `retention` allows, or beyond its bytes of data. It may be
/// lower than the highest such floor: runs go whole, and a long backlog takes several trims.
pub fn retention_floor(disk: &Disk, ns: NsId, retention: Retention, now: Time) -> Result<Expiry> {
    extent::with_view(disk, |view| expiry(disk, view, ns, retention, now))
}

fn expiry(disk: &Disk, view: &dyn View, ns: NsId, retention: Retention, now: Time) -> Result<Expiry> {
    let summary = Summary::read(view, ns)?;
    let (mut floor, mut bytes, mut left) = (summary.trimmed.size() + 1, summary.bytes, RETENTION_EXTENTS);
    let (mut holds_until, mut changes, mut aged) = (Time(u64::MAX), None, floor);
    extent::visit_from(view, &summary, 1, |extent| {
        (bytes, left) = (less(bytes, extent.len.into())?, left - 1);
        let is_old = retention.max_age_ms.is_some_and(|age_ms| extent.time.plus_ms(age_ms) < now);
        aged = if is_old { aged.max(extent.last() + 1) } else { aged };
        let mut may_go = is_old || extent.last() < floor;
        if let Some(max_bytes) = retention.max_bytes.filter(|max_bytes| !may_go && bytes >= *max_bytes) {
            let changes = match &changes {
                Some(changes) => changes,
                None => changes.insert(ChangeBytes::read(disk, view, &summary)?),
            };
            may_go = bytes.saturating_sub(changes.after(extent.last())) >= max_bytes;
        }
        if may_go {
            floor = floor.max(extent.last() + 1);
        } else if let Some(age_ms) = retention.max_age_ms {
            holds_until = extent.time.plus_ms(age_ms);
        }
        Ok(go_on_if(may_go && left > 0))
    })?;
    Ok(Expiry { floor, aged, holds_until: if left > 0 { holds_until } else { now } })
}

/// The number of each untrimmed entry that is not data, with the bytes of it and all later ones. The policy keeps them
/// for ever, so a retention that counted them would drop only data in their place.
struct ChangeBytes(Vec<(Seq, u64)>);

impl ChangeBytes {
    fn read(disk: &Disk, view: &dyn View, summary: &Summary) -> Result<Self> {
        let (mut all, mut from) = (Vec::new(), Some(summary.trimmed.size() + 1));
        while let Some(first) = from {
            let (entries, more) = policy(disk, view, summary, first..=Seq::MAX, PAGE_BYTES)?;
            from = entries.last().filter(|_| more).map(|last| last.seq.max(first).saturating_add(1));
            let changes =
                entries.iter().filter(|entry| !matches!(entry.write.body.action, Action::Data { .. }));
            all.extend(changes.map(|entry| (entry.seq, entry.write.encoded_len() as u64)));
        }
        (1..all.len()).rev().for_each(|at| all[at - 1].1 += all[at].1);
        Ok(Self(all))
    }

    fn after(&self, last: Seq) -> u64 {
        self.0.get(self.0.partition_point(|(seq, _)| *seq <= last)).map_or(0, |(_, bytes)| *bytes)
    }
}

/// The bytes of the namespace's entries that the cleaner has not dropped.
pub fn held_bytes(disk: &Disk, ns: NsId) -> Result<u64> {
    Ok(Summary::read(&*disk.index.view()?, ns)?.bytes)
}

/// Raises the disk's own floor run by run, until it reaches `enough` or a run must stay. `allows` gets each run
/// and the bytes after it, and returns the floor that the run allows.
pub fn highest_floor(
    disk: &Disk,
    ns: NsId,
    enough: Seq,
    allows: impl Fn(&Extent, u64) -> Seq,
) -> Result<Seq> {
    let view = disk.index.view()?;
    let summary = Summary::read(&*view, ns)?;
    let (mut floor, mut bytes) = (trim_floor(disk, ns)?, summary.bytes);
    extent::visit_from(&*view, &summary, 1, |extent| {
        bytes = less(bytes, extent.len.into())?;
        floor = floor.max(allows(extent, bytes));
        Ok(go_on_if(extent.last() < floor && floor < enough))
    })?;
    Ok(floor)
}

/// A count that wrapped round would let a retention drop everything.
fn less(bytes: u64, part: u64) -> Result<u64> {
    bytes
        .checked_sub(part)
        .ok_or_else(|| StoreError::Damaged("a namespace holds more bytes than its row says".into()))
}

/// Carries out recorded removals, as far as the budget goes.
pub(crate) fn sweep(step: &mut Step, budget: &mut Budget, cleaner: &mut Cleaner) -> Result<()> {
    let view = step.view.clone();
    rows::scan(&*view, Key::junk(Shelf(0)), Key::junk(Shelf(u64::MAX)), |key, app| {
        let app = (!app.is_empty()).then(|| decode(app)).transpose()?;
        empty_shelf(step, Shelf(Key::number_in(key)?), app, budget)?;
        Ok(budget.spend(0))
    })?;
    if budget.is_left() {
        let ids = Prefix::default().ids();
        rows::scan(&*view, Key::trim(*ids.start()), Key::trim(*ids.end()), |key, floor| {
            let (ns, floor): (NsId, Seq) = (Key::ns_in(key)?, decode(floor)?);
            match cleaner.held_at.get(&ns).filter(|held| **held < floor) {
                None => trim(step, ns, floor, budget, cleaner)?,
                Some(&held) => {
                    let summary: Summary = rows::get(&*view, Key::summary(ns))?.unwrap_or_default();
                    if summary.trimmed.size() >= held.saturating_sub(1).min(summary.tree.size()) {
                        // Every step meets it again, so it must leave the budget to the work behind it.
                        return Ok(go_on_if(true));
                    }
                    trim(step, ns, held, budget, cleaner)?;
                    step.put(Key::trim(ns), &floor);
                }
            }
            Ok(budget.spend(0))
        })?;
    }
    if step.changes.is_empty() { cleaner.round.go_on(step, budget, &cleaner.log_times) } else { Ok(()) }
}

fn empty_shelf(step: &mut Step, shelf: Shelf, app: Option<PublicKey>, budget: &mut Budget) -> Result<()> {
    let mut named = 0;
    let (first, last) = (Key::shelf(shelf, Kind::Extents), Key::shelf(shelf, Kind::Folds).last());
    rows::scan(&*step.view.clone(), first, last, |key, row| {
        if Key::on_shelf(key).is_some_and(|(_, kind)| kind.holds_extents()) {
            decode::<Listed>(row)?.extents.iter().for_each(|extent| step.release(extent));
        }
        named += i64::from(Key::on_shelf(key) == Some((shelf, Kind::Named)));
        step.delete(Key(key.into()));
        Ok(budget.spend(row.len()))
    })?;
    if let Some(app) = app {
        crate::refunds::add(step, app, Refund { bytes: named * ID_BYTES.cast_signed(), namespaces: 0 })?;
    }
    if budget.is_left() {
        step.delete(Key::junk(shelf));
    }
    Ok(())
}

fn trim(step: &mut Step, ns: NsId, floor: Seq, budget: &mut Budget, cleaner: &Cleaner) -> Result<()> {
    let view = step.view.clone();
    let Some(mut summary) = rows::get::<Summary>(&*view, Key::summary(ns))? else {
        step.delete(Key::trim(ns));
        return Ok(());
    };
    let shelf = summary.shelve(step)?;
    let size = floor.saturating_sub(1).clamp(summary.trimmed.size(), summary.tree.size());
    let bytes = summary.bytes;
    summary.trimmed = Reader::new(step.disk, &*view, ns, &summary).tree(size)?;
    summary.bytes = less(summary.bytes, trim_list(step, &mut summary.extents, size)?)?;
    let key = Key::shelf(shelf, Kind::Extents);
    rows::scan(&*view, key.clone(), key.last(), |key, row| {
        let mut extents: Vec<Extent> = decode(row)?;
        let freed = trim_list(step, &mut extents, size)?;
        summary.bytes = less(summary.bytes, freed)?;
        if extents.is_empty() {
            step.delete(Key(key.into()));
            return Ok(budget.spend(row.len()));
        } else if freed > 0 {
            step.put(Key(key.into()), &extents);
        }
        Ok(go_on_if(false))
    })?;
    let key = Key::shelf(shelf, Kind::Tiles);
    rows::scan(&*view, key.clone(), key.number(size).last(), |key, row| {
        step.delete(Key(key.into()));
        Ok(budget.spend(row.len()))
    })?;
    step.put(Key::summary(ns), &summary);
    forgetting::book(step, ns, &summary, &cleaner.log_times);
    if cleaner.notes_refunds {
        crate::refunds::note(step, shelf, (bytes - summary.bytes).cast_signed())?;
    }
    if budget.is_left() {
        step.delete(Key::trim(ns));
    }
    Ok(())
}

/// Drops the entries up to `size` from the list, and returns their bytes.
fn trim_list(step: &mut Step, extents: &mut Vec<Extent>, size: Seq) -> Result<u64> {
    let mut freed = 0;
    for extent in extents.drain(..extents.partition_point(|extent| extent.last() <= size)) {
        step.release(&extent);
        freed += u64::from(extent.len);
    }
    if let Some(extent) = extents.first().copied().filter(|extent| extent.first <= size) {
        let rest = extent.cut(step, &extent.read(step.disk)?, size + 1 - extent.first)?;
        freed += u64::from(extent.len - rest.iter().map(|part| part.len).sum::<u32>());
        extents.splice(..1, rest);
    }
    Ok(freed)
}
