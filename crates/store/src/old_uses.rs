//! The [old uses](keelway_format::Expiry) of invitations that 0.3.0 left out of a policy.
//!
//! It did so for a namespace that was tiny when it migrated. One that still is reads its policy from its entries, and
//! needs no mending.

use crate::rows::{self, Key, Kind, Step, go_on_if};
use crate::summary::{Summary, TINY_BYTES, TINY_ENTRIES};
use crate::{Disk, Reach, Result, extent, read_policy, trim_floor};
use keelway_format::{Entry, NsId, Seq};

/// Those that the namespace's shelf lacks. None can be found once its first entry is trimmed.
pub fn lost_old_uses(disk: &Disk, ns: NsId) -> Result<Vec<Entry>> {
    let view = disk.index.view()?;
    let summary = Summary::read(&*view, ns)?;
    let Some(shelf) = summary.shelf else { return Ok(Vec::new()) };
    if trim_floor(disk, ns)? > 1 {
        return Ok(Vec::new());
    }
    let mut tiny = Summary::default();
    extent::visit_from(&*view, &summary, 1, |extent| {
        tiny.bytes += u64::from(extent.len);
        let was_tiny = tiny.bytes <= TINY_BYTES && extent.last() <= TINY_ENTRIES;
        tiny.extents.extend(was_tiny.then_some(*extent));
        Ok(go_on_if(was_tiny))
    })?;
    let mut lost = Vec::new();
    for entry in tiny.tiny_policy(disk)?.into_iter().filter(|entry| entry.write.is_old_use()) {
        // From a use that is on the shelf, the namespace was not tiny.
        if rows::get::<Entry>(&*view, Key::shelf(shelf, Kind::Policy).number(entry.seq))?.is_some() {
            break;
        }
        lost.push(entry);
    }
    Ok(lost)
}

/// The next few that the namespace's policy holds, from entry `from` on.
pub fn read_old_uses(disk: &Disk, ns: NsId, mut from: Seq) -> Result<Vec<Entry>> {
    let reach = extent::with_view(disk, |view| Reach::of_all(disk, view, &Summary::read(view, ns)?))?;
    loop {
        let (mut entries, more) = read_policy(disk, ns, from, reach.last_old_use.unwrap_or(0))?;
        from = entries.last().map_or(from, |last| last.seq + 1);
        entries.retain(|entry| entry.write.is_old_use());
        if !(more && entries.is_empty()) {
            return Ok(entries);
        }
    }
}

/// Puts `lost` on the namespace's shelf, and takes off the redemptions that they make `needless`. It changes the index,
/// so it runs between updates. It is not synced.
pub fn restore_old_uses(disk: &Disk, ns: NsId, lost: Vec<Entry>, needless: &[Seq]) -> Result<()> {
    let mut step = Step::next(disk)?;
    let mut summary = Summary::read(&*step.view, ns)?;
    let shelf = summary.shelve(&mut step)?;
    crate::refold::drop_all(&mut step, shelf)?;
    needless.iter().for_each(|seq| step.delete(Key::shelf(shelf, Kind::Policy).number(*seq)));
    if summary.listed_policy().is_some() {
        summary.policy.retain(|seq| !needless.contains(seq));
    }
    summary.shelve_policy(&mut step, shelf, lost);
    step.put(Key::summary(ns), &summary);
    step.commit(false)
}
