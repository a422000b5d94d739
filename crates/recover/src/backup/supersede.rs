//! Whether a node's new backup may take the place of its last.

use super::place;
use super::read::{BackupError, Reader};
use keelway_format::NsId;
use std::io::{Read, Seek};

/// Whether `old` is the same node's, and holds entries that `new` lacks. It may then be their last copy.
pub fn outlasts(network: NsId, old: impl Read + Seek, new: impl Read + Seek) -> Result<bool, BackupError> {
    let (mut old, mut new) = (Reader::open_alone(old, network)?.0, Reader::open_alone(new, network)?.0);
    let mut held = new.next_copy()?;
    while let Some(copy) = old.next_copy()?.filter(|_| old.origin.node == new.origin.node) {
        let (ns, rank) = (copy.claim.ns, (copy.claim.resumed, copy.claim.size));
        while held.as_ref().is_some_and(|held| place(held.claim.ns, network) < place(ns, network)) {
            held = new.next_copy()?;
        }
        let claim = held.as_ref().map(|held| &held.claim).filter(|claim| claim.ns == ns && claim.is_usable);
        let is_held = claim.is_some_and(|claim| (claim.resumed, claim.size) >= rank);
        if copy.claim.is_usable && new.origin.prefix.covers(ns) && !is_held {
            return Ok(true);
        }
    }
    Ok(false)
}
