//! Finds damage before a reader or a new member needs the bytes.

use crate::rows::{self, Budget, Key, go_on_if};
use crate::walk::{self, OtherRows};
use crate::{Disk, Result, StoreError, extent};
use borsh::{BorshDeserialize, BorshSerialize};

/// A place in an endless round of every row and entry.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Scrubber {
    next: Option<Key>,
}

impl Scrubber {
    pub fn is_in_a_round(&self) -> bool {
        self.next.is_some()
    }

    /// Makes one whole round, and fails at the first damage.
    pub fn check_all(disk: &Disk) -> Result<()> {
        let mut scrubber = Self::default();
        while scrubber.step(disk)? {}
        Ok(())
    }

    /// If `error` is damage, has every start look for it, and refuse while it is there.
    pub fn remember(disk: &Disk, error: &StoreError) {
        if matches!(error, StoreError::Damaged(_)) && keelway_marks::rule("store.damage_is_remembered") {
            // The damage is the error to report, whether or not the disk takes the mark.
            _ = disk.files.set_suspect(true);
        }
    }

    /// Fails if damage that has been met is still there.
    pub(crate) fn clear_suspicion(disk: &Disk) -> Result<()> {
        if !disk.files.is_suspect()? {
            return Ok(());
        }
        match Self::check_all(disk) {
            Err(StoreError::Damaged(what)) => Err(StoreError::Damaged(format!(
                "{what} (to run on with the damage until it is next read, delete the file `journal/damaged`)"
            ))),
            checked => checked.and_then(|()| disk.files.set_suspect(false)),
        }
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
