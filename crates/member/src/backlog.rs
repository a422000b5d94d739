//! The applied Raft entries that a node keeps in memory for members that lag, under one bound for all its committees.
//!
//! The committee that keeps the most gives way first, so a quiet committee keeps its few entries while a busy one
//! waits for a member that is away. A member whose entries are gone catches up by namespace.

use keelway_format::Prefix;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub struct Backlog {
    /// Only the committees that keep anything.
    kept: BTreeMap<Prefix, u64>,
    by_size: BTreeSet<(u64, Prefix)>,
    total_bytes: u64,
}

impl Backlog {
    pub fn set(&mut self, committee: Prefix, bytes: u64) {
        let old = if bytes == 0 { self.kept.remove(&committee) } else { self.kept.insert(committee, bytes) };
        let old = old.unwrap_or(0);
        if old != bytes {
            self.by_size.remove(&(old, committee));
            self.by_size.extend((bytes > 0).then_some((bytes, committee)));
            self.total_bytes = self.total_bytes - old + bytes;
        }
    }

    pub fn total_bytes(&self) -> u64 {
        self.total_bytes
    }

    /// The committee that must give way, and by how many bytes the node is over `limit_bytes`.
    pub(crate) fn excess(&self, limit_bytes: usize) -> Option<(Prefix, u64)> {
        let excess = self.total_bytes.checked_sub(limit_bytes as u64).filter(|excess| *excess > 0)?;
        Some((self.by_size.last()?.1, excess))
    }
}
