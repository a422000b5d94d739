//! The signed changes that let a namespace's first entries go, where its log here does not hold them.
//!
//! A member that is too full to follow drops entries on a trim that it cannot append, and a recovery from it keeps that gap.

use crate::rows::{self, Key, Step};
use crate::summary::Summary;
use crate::{Disk, Result, namespace};
use keelway_format::{Entry, NsId};

/// The namespace's leave, which is empty if none was kept. Nothing here has checked it.
pub fn kept_leave(disk: &Disk, ns: NsId) -> Result<Vec<Entry>> {
    Ok(rows::get(&*disk.index.view()?, Key::leave(ns))?.unwrap_or_default())
}

/// Replaces the namespace's leave, unless its log has the last of these entries.
pub(crate) fn file(step: &mut Step, ns: NsId, leave: Vec<Entry>) -> Result<()> {
    let Some(last) = leave.last() else { return Ok(()) };
    let summary = Summary::read(&*step.view, ns)?;
    let is_held = (1..=summary.tree.size()).contains(&last.seq)
        && namespace::policy(step.disk, &*step.view, &summary, last.seq..=last.seq, usize::MAX)?
            .0
            .contains(last);
    if !is_held {
        step.put(Key::leave(ns), &leave);
    }
    Ok(())
}
