//! Whether a node's new backup may take the place of its last.

use super::place;
use super::read::{BackupError, Reader};
use keelway_format::NsId;
use std::io::{Read, Seek};

/// Whether `old` is the same node's, and holds entries that `new` lacks although they have not moved to other members
/// since. The node may then have lost its disk, and `old` may be their last copy.
pub fn outlasts(network: NsId, old: impl Read + Seek, new: impl Read + Seek) -> Result<bool, BackupError> {
    let ((mut old, then), (mut new, now)) =
        (Reader::open_alone(old, network)?, Reader::open_alone(new, network)?);
    let node = new.origin.node;
    let has_moved = |ns| {
        let (former, present) = (then.owner(ns), now.owner(ns));
        former != present
            && present.everyone().all(|member| member.node != node)
            && former.era() == present.era()
            && now.charter(&former.committee, former.generation).is_some()
    };
    let mut held = new.next_copy()?;
    while let Some(copy) = old.next_copy()?.filter(|_| old.origin.node == new.origin.node) {
        let (ns, rank) = (copy.claim.ns, (copy.claim.resumed, copy.claim.size));
        while held.as_ref().is_some_and(|held| place(held.claim.ns, network) < place(ns, network)) {
            held = new.next_copy()?;
        }
        let claim = held.as_ref().map(|held| &held.claim).filter(|claim| claim.ns == ns && claim.is_usable);
        let is_held = claim.is_some_and(|claim| (claim.resumed, claim.size) >= rank);
        if copy.claim.is_usable && new.origin.prefix.covers(ns) && !is_held && !has_moved(ns) {
            return Ok(true);
        }
    }
    Ok(false)
}
