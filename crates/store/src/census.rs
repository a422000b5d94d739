//! Counts each shelf's named IDs, so that a node can tell when its index has lost one under sound checksums.
//!
//! Nothing else shows such a loss once the automatic IDs around it are forgotten. A member that copied it would take
//! that write's retry for a new write. So the count is held against the rows as they are copied, and in each scrub.
//!
//! It is a lower bound, since a named ID never goes. So the IDs that an earlier release has filed raise no alarm, and
//! their loss shows nowhere.

use crate::rows::{self, Key, Kind, Shelf, Step, go_on_if};
use crate::{Result, StoreError, View, ids};
use borsh::{BorshDeserialize, BorshSerialize};
use keelway_format::{IdKey, Seen, Seq};
use keelway_marks::rule;

/// The shelf has at least `count` named IDs of the entries from `first` to `last`.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Census {
    first: Seq,
    last: Seq,
    count: u64,
}

impl Census {
    pub const EMPTY: Self = Self { first: Seq::MAX, last: 0, count: 0 };

    pub fn read(view: &dyn View, shelf: Shelf) -> Result<Self> {
        Ok(rows::get(view, Key::census(shelf))?.unwrap_or(Self::EMPTY))
    }

    /// Counts those of these IDs that are new, before they are given rows. They are named, and in order.
    pub fn add(step: &mut Step, shelf: Shelf, ids: &[(IdKey, Seen)]) -> Result<()> {
        let before = step.get(Key::census(shelf))?.unwrap_or(Self::EMPTY);
        let mut census = before;
        for (id, seen) in ids.chunk_by(|one, other| one.0 == other.0).map(|same| same[same.len() - 1]) {
            // Only a copy of trimmed entries brings an ID twice.
            let is_new = before.last < seen.seq || !step.has(ids::row_key(shelf, &id))?;
            census.count = census.count.saturating_add(is_new.into());
            (census.first, census.last) = (census.first.min(seen.seq), census.last.max(seen.seq));
        }
        step.put(Key::census(shelf), &census);
        Ok(())
    }

    /// Takes off a row that has been found.
    pub fn tick_off(&mut self, seen: &Seen) {
        self.count = self.count.saturating_sub((self.first..=self.last).contains(&seen.seq).into());
    }

    /// Fails if the shelf lacks a row, now that all have been ticked off. That took many views, and may rest on another
    /// node's cursor, so one view must bear it out.
    pub fn settle(self, view: &dyn View, shelf: Shelf) -> Result<()> {
        // The cleaner may have begun to empty the shelf of a namespace that has left.
        if self.count == 0 || view.get(&Key::junk(shelf).0)?.is_some() || !rule("store.named_ids_are_counted")
        {
            return Ok(());
        }
        let (mut again, all) = (Self::read(view, shelf)?, Key::shelf(shelf, Kind::Named));
        rows::scan(view, all.clone(), all.last(), |_, row| {
            again.tick_off(&ids::seen_in(row)?);
            Ok(go_on_if(true))
        })?;
        match again.count {
            0 => Ok(()),
            lost => Err(StoreError::Damaged(format!("the index has lost {lost} of a namespace's named IDs"))),
        }
    }
}
