//! Stores the sum of a long policy, in steps, so that no [`Folding`] has far to read.
//!
//! The pages go to the side that is not in use, and the label comes last. So a stop at any point leaves the former sum.
//! A large sum is stored again only once as many bytes of entries have followed it, which keeps the work for each entry
//! constant.

use crate::disk::piece_bytes;
use crate::folding::{Fold, Folding, Label, RELEASE, Reach, Slot, step_bytes};
use crate::rows::{self, Key, Kind, Shelf, Step, go_on_if};
use crate::summary::Summary;
use crate::{Disk, Result};
use keelway_format::{NsId, encode};
use keelway_marks::mark;

/// A step writes one piece.
const PAGES_PER_PIECE: usize = 4;

pub struct Refold(Stage);

enum Stage {
    Weighing(Box<dyn Sum>),
    Reading(Box<dyn Sum>),
    Writing(Draft),
}

/// A [`Folding`] of any type.
trait Sum: Send {
    fn is_due(&self, disk: &Disk) -> Result<bool>;

    fn go_on(&mut self, disk: &Disk, budget: &mut usize) -> Result<bool>;

    fn draft(&self) -> Option<Draft>;
}

struct Draft {
    ns: NsId,
    shelf: Shelf,
    slot: Slot,
    reach: Reach,
    bytes: Vec<u8>,
    written: usize,
}

impl<F: Fold + Send> Sum for Folding<F> {
    fn is_due(&self, disk: &Disk) -> Result<bool> {
        let view = disk.index.view()?;
        let summary = Summary::read(&*view, self.ns)?;
        let Some(slot) = F::SLOT.filter(|_| summary.listed_policy().is_none()) else { return Ok(false) };
        let Some(Label { reach, len, .. }) = Label::read(&*view, &summary, slot)? else { return Ok(true) };
        Ok(len <= piece_bytes(&*disk.files) as u64
            || reach.bytes.saturating_add(len) <= Reach::furthest(&*view, &summary)?.bytes)
    }

    fn go_on(&mut self, disk: &Disk, budget: &mut usize) -> Result<bool> {
        Self::go_on(self, disk, budget)
    }

    fn draft(&self) -> Option<Draft> {
        let (shelf, slot) = self.shelf.zip(F::SLOT).filter(|_| self.unstored_bytes() > 0)?;
        Some(Draft { ns: self.ns, shelf, slot, reach: self.reach, bytes: encode(&self.sum), written: 0 })
    }
}

impl Refold {
    /// Refold a namespace's smallest sum first, since that tells how far the others are behind.
    pub fn new<F: Fold + Send + 'static>(ns: NsId) -> Self {
        Self(Stage::Weighing(Box::new(Folding::<F>::new(ns))))
    }

    /// Whether its next step changes the index, and so must run between updates. No step is synced.
    pub fn writes(&self) -> bool {
        matches!(self.0, Stage::Writing(_))
    }

    /// Does a little, and returns what is left.
    pub fn step(self, disk: &Disk) -> Result<Option<Self>> {
        let next = match self.0 {
            Stage::Weighing(sum) if !sum.is_due(disk)? => None,
            Stage::Weighing(mut sum) | Stage::Reading(mut sum) => {
                match sum.go_on(disk, &mut step_bytes(disk))? {
                    true => sum.draft().map(Stage::Writing),
                    false => Some(Stage::Reading(sum)),
                }
            }
            Stage::Writing(draft) => draft.write(disk)?.map(Stage::Writing),
        };
        Ok(next.map(Self))
    }
}

impl Draft {
    fn write(mut self, disk: &Disk) -> Result<Option<Self>> {
        let (mut step, Self { shelf, slot, reach, .. }) = (Step::next(disk)?, &self);
        let (shelf, slot, reach, summary) = (*shelf, *slot, *reach, Summary::read(&*step.view, self.ns)?);
        if summary.shelf != Some(shelf) {
            return Ok(None);
        }
        let side = !Label::read(&*step.view, &summary, slot)?.is_some_and(|label| label.side);
        if self.written == 0 {
            clear(&mut step, Label::pages(shelf, slot, side))?;
        }
        let page_bytes = piece_bytes(&*disk.files) / PAGES_PER_PIECE;
        for page in self.bytes[self.written..].chunks(page_bytes).take(PAGES_PER_PIECE) {
            step.changes
                .insert(Label::pages(shelf, slot, side).number(self.written as u64).0, Some(page.into()));
            self.written += page.len();
        }
        let is_whole = self.written == self.bytes.len();
        if is_whole {
            mark("store.fold_stored");
            let (len, checksum) = (self.written as u64, Label::checksum(&reach, &self.bytes));
            step.put(Label::key(shelf, slot), &Label { release: RELEASE.into(), reach, side, len, checksum });
            clear(&mut step, Label::pages(shelf, slot, !side))?;
        }
        step.commit(false).map(|()| (!is_whole).then_some(self))
    }
}

/// The shelf's policy entries have changed, so none of its sums holds.
pub(crate) fn drop_all(step: &mut Step, shelf: Shelf) -> Result<()> {
    clear(step, Key::shelf(shelf, Kind::Folds))
}

fn clear(step: &mut Step, start: Key) -> Result<()> {
    rows::scan(&*step.view.clone(), start.clone(), start.last(), |key, _| {
        step.delete(Key(key.into()));
        Ok(go_on_if(true))
    })
}
