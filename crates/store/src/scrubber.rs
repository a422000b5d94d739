//! Finds damage before a reader or a new member needs the bytes.

use crate::rows::{self, Budget, Key, go_on_if};
use crate::walk::{self, OtherRows};
use crate::{Disk, Result, extent};

/// A place in an endless round of every row and entry.
#[derive(Clone, Debug, Default)]
pub struct Scrubber {
    next: Option<Key>,
}

impl Scrubber {
    /// Makes one whole round, and fails at the first damage.
    pub fn check_all(disk: &Disk) -> Result<()> {
        let mut scrubber = Self::default();
        while scrubber.step(disk)? {}
        Ok(())
    }

    /// Reads and checks the next few MB, and returns whether this round has more. It changes
    /// nothing, so it may run beside updates.
    pub fn step(&mut self, disk: &Disk) -> Result<bool> {
        let from = self.next.clone().unwrap_or_else(walk::start);
        self.next = extent::with_view(disk, |view| {
            if self.next.is_none() {
                rows::scan(view, Key(Vec::new()), walk::start(), |_, _| Ok(go_on_if(true)))?;
            }
            walk::walk(view, from.clone(), OtherRows::Read, &mut Budget::new(disk), |_, mut holder| {
                // One at a time: a row's extents may hold far more than fits in memory together.
                holder.extents().iter().map(|extent| Ok(extent.read(disk)?.writes.len())).sum()
            })
        })?;
        Ok(self.next.is_some())
    }
}
