//! Finds the namespaces of children in which this node has no seat.
//!
//! A node forgets a committee's namespaces when it gives up its replica. But one that was away for a carve-out and
//! a move, or was only a learner, holds the child's first entries and never has a replica to give up.

use super::Chore;
use crate::committees::Committees;
use crate::host::Host;
use keelway_format::{Prefix, Time};
use keelway_marks::{mark, rule};
use keelway_store::{self as store, Disk, StoreError};

/// The recorded children that have no replica here and do not name this node, and whether there are others
/// that may come to be such.
fn seatless(committees: &Committees, host: &Host) -> (Vec<Prefix>, bool) {
    let (mut children, mut is_pending) = (Vec::new(), false);
    for parent in committees.iter() {
        for child in parent.carved.from(parent.committee).filter(|child| committees.get(child).is_none()) {
            let is_others = host.directory.latest(&child).is_some_and(|charter| {
                charter.everyone().all(|member| (member.node, member.disk) != (host.out.me, committees.disk))
            });
            if is_others && !parent.ledger.births.contains_key(&child) {
                children.push(child);
            } else {
                is_pending = true;
            }
        }
    }
    (children, is_pending)
}

pub(super) fn seek(committees: &Committees, host: &mut Host) -> Option<Chore> {
    let now = host.now.elapsed;
    host.upkeep.seek_at.take_if(|at| *at <= now)?;
    let (mut children, is_pending) = seatless(committees, host);
    children.retain(|child| host.upkeep.sought.insert(*child));
    host.upkeep.seek_at = is_pending.then_some(now + host.tuning.repair.review_every);
    (!children.is_empty() && rule("core.strays_are_forgotten")).then_some(Chore::Seek(children))
}

/// Those of `children` under which the index has a namespace.
pub(super) fn held(disk: &Disk, children: Vec<Prefix>) -> Result<Vec<Prefix>, StoreError> {
    let mut held = Vec::new();
    for child in children {
        let (sizes, next) = store::list(disk, child.ids(), Time(0), 1)?;
        held.extend((!sizes.is_empty() || next.is_some()).then_some(child));
    }
    Ok(held)
}

pub(super) fn forget(held: Vec<Prefix>, host: &mut Host) {
    for child in held {
        mark("core.stray_namespaces");
        host.out.effect(crate::Effect::ForgetOnceServed(child));
    }
}
