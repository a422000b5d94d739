//! Finds the floors that a disk has inherited from 0.1.0 or 0.2.0.
//!
//! Each member of those releases enforced a retention by itself, so the members' disks can end at different
//! floors. A node looks for them once. Its replicas then have the log agree on the highest.

use super::changes;
use keelway_format::{Change, NsId, Prefix, Seq, Time};
use keelway_store::{self as store, Disk, StoreError};

const LISTED_AT_ONCE: usize = 4096;

/// This disk's floor in each namespace that has had a retention, and is not deleted.
pub(super) fn find(disk: &Disk) -> Result<Vec<(NsId, Seq)>, StoreError> {
    let all = Prefix::default().ids();
    let (mut floors, mut next) = (Vec::new(), Some(*all.start()));
    while let Some(from) = next {
        let sizes;
        (sizes, next) = store::list(disk, from..=*all.end(), Time(0), LISTED_AT_ONCE)?;
        for (ns, size) in sizes {
            if has_had_a_retention(disk, ns, size)? {
                floors.push((ns, store::trim_floor(disk, ns)?));
            }
        }
    }
    Ok(floors)
}

fn has_had_a_retention(disk: &Disk, ns: NsId, size: Seq) -> Result<bool, StoreError> {
    let (mut from, mut has_had) = (1, false);
    loop {
        let (entries, more) = store::read_policy(disk, ns, from, size)?;
        for change in entries.iter().flat_map(changes) {
            match change {
                Change::SetRetention(_) => has_had = true,
                Change::Delete => return Ok(false),
                _ => {}
            }
        }
        match entries.last() {
            Some(last) if more => from = last.seq + 1,
            _ => return Ok(has_had),
        }
    }
}
