//! Finds damage before a reader or a new member needs the bytes.

use crate::census::Census;
use crate::rows::{self, Budget, Key, Kind, Shelf, go_on_if};
use crate::summary::Summary;
use crate::walk::{self, OtherRows};
use crate::{Disk, Result, StoreError, View, extent, heads, ids};
use borsh::{BorshDeserialize, BorshSerialize};

/// A place in an endless round of every row and entry.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Scrubber {
    next: Option<Key>,
    /// The shelf whose named IDs it is reading, and those that it has yet to find.
    /// A round that a start resumes within a shelf does not count that one's.
    #[borsh(skip)]
    named: Option<(Shelf, Census)>,
    #[borsh(skip)]
    has_stepped: bool,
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
        (self.next, self.named) = extent::with_view(disk, |view| {
            if self.next.is_none() {
                rows::scan(view, Key(Vec::new()), walk::start(), |_, _| Ok(go_on_if(true)))?;
            }
            let next =
                walk::walk(view, from.clone(), OtherRows::Read, &mut Budget::new(disk), |_, mut holder| {
                    // One at a time: a row's extents may hold far more than fits in memory together.
                    holder.extents().iter().map(|extent| Ok(extent.read(disk)?.writes.len())).sum()
                })?;
            Ok((next.clone(), self.look_for_losses(view, from.clone(), next)?))
        })?;
        self.has_stepped = true;
        Ok(self.next.is_some())
    }

    /// Holds the rows from `from` to just before `next` against those that they imply. Returns the new `named`.
    fn look_for_losses(
        &self,
        view: &dyn View,
        from: Key,
        next: Option<Key>,
    ) -> Result<Option<(Shelf, Census)>> {
        let (mut named, first_shelf) = (self.named, Key::on_shelf(&from.0).map(|(shelf, _)| shelf));
        rows::scan(view, from, Key::shelf(Shelf(u64::MAX), Kind::Named), |key, row| {
            if next.as_ref().is_some_and(|next| key >= &next.0[..]) {
                return Ok(go_on_if(false));
            }
            match Key::on_shelf(key) {
                None if Key::is_head(key) => {
                    let ns = Key::ns_in(key)?;
                    heads::check_size(view, ns, Summary::read(view, ns)?.tree.size())?;
                }
                Some((shelf, kind)) if kind == Kind::Named || key == Key::census(shelf).0 => {
                    let known = named.take().filter(|(known, _)| *known == shelf);
                    let mut left = match known {
                        Some((_, left)) => left,
                        None if !self.has_stepped && Some(shelf) == first_shelf => Census::EMPTY,
                        None => Census::read(view, shelf)?,
                    };
                    if kind == Kind::Named {
                        left.tick_off(&ids::seen_in(row)?);
                        named = Some((shelf, left));
                    } else {
                        left.settle(view, shelf)?;
                    }
                }
                _ => {}
            }
            Ok(go_on_if(true))
        })?;
        Ok(named)
    }
}
