//! Adds up a namespace's policy entries, a page at a time.
//!
//! A policy keeps every trim, so it has no greatest length. A [`Folding`] therefore holds only the sum, can stop after
//! any page, and starts from the sum that a [`Refold`](crate::Refold) has stored, if there is one.
//!
//! A stored sum is only a short cut. It is passed over if it is damaged or another release made it, since releases may
//! add up the same entries otherwise.

use crate::namespace::policy;
use crate::rows::{self, Key, Kind, Shelf, go_on_if};
use crate::summary::Summary;
use crate::{Disk, Result, StoreError, Stored, View, extent, heads};
use borsh::{BorshDeserialize, BorshSerialize};
use keelway_format::limits::PAGE_BYTES;
use keelway_format::{Bucket, Entry, NsId, Seq, decode};
use keelway_marks::mark;
use xxhash_rust::xxh3::xxh3_64;

pub(crate) const RELEASE: &str = env!("CARGO_PKG_VERSION");

/// How much of long policies one job should read: 8 MiB, or less with a test's small segments.
pub fn step_bytes(disk: &Disk) -> usize {
    disk.files.segment_bytes() as usize / 8
}

/// The sums that a shelf may hold, each of which is of one type.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Slot {
    Retention,
    Policy,
    Leave,
}

/// A sum of policy entries.
pub trait Fold: BorshSerialize + BorshDeserialize {
    /// None if it is never stored.
    const SLOT: Option<Slot>;

    fn new(ns: NsId) -> Self;

    fn add(&mut self, entry: Entry);
}

impl Fold for keelway_log::Folded {
    const SLOT: Option<Slot> = Some(Slot::Policy);

    fn new(_: NsId) -> Self {
        Self::default()
    }

    fn add(&mut self, entry: Entry) {
        Self::add(self, &entry);
    }
}

impl Fold for Vec<Entry> {
    const SLOT: Option<Slot> = None;

    fn new(_: NsId) -> Self {
        Self::new()
    }

    fn add(&mut self, entry: Entry) {
        self.push(entry);
    }
}

/// The first few of a namespace's policy entries, in brief.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Reach {
    /// The number of the last.
    pub through: Seq,
    /// Of their writes.
    pub bytes: u64,
    /// The last that is an [old use](keelway_format::Expiry) of an invitation.
    pub last_old_use: Option<Seq>,
}

impl Reach {
    fn add(&mut self, entry: &Entry) {
        self.through = entry.seq;
        self.bytes = self.bytes.saturating_add(entry.write.encoded_len() as u64);
        self.last_old_use = entry.write.is_old_use().then_some(entry.seq).or(self.last_old_use);
    }

    /// Of all the namespace's policy entries.
    pub(crate) fn of_all(disk: &Disk, view: &dyn View, summary: &Summary) -> Result<Self> {
        let mut reach = Self::furthest(view, summary)?;
        reach.go_on((disk, view, summary), &mut { usize::MAX }, drop)?;
        Ok(reach)
    }

    /// Of the longest sum that is stored.
    pub(crate) fn furthest(view: &dyn View, summary: &Summary) -> Result<Self> {
        let slots = [Slot::Retention, Slot::Policy, Slot::Leave].into_iter();
        let mut furthest = Self::default();
        for slot in slots {
            let reach = Label::read(view, summary, slot)?.map_or(furthest, |label| label.reach);
            furthest = std::cmp::max_by_key(furthest, reach, |reach| reach.through);
        }
        Ok(furthest)
    }

    /// Passes on at least one later entry, and more while `budget` lasts. Returns whether those were all.
    pub(crate) fn go_on(
        &mut self,
        (disk, view, summary): (&Disk, &dyn View, &Summary),
        budget: &mut usize,
        mut take: impl FnMut(Entry),
    ) -> Result<bool> {
        loop {
            let (seqs, before) = (self.through.saturating_add(1)..=Seq::MAX, *self);
            let (entries, more) = policy(disk, view, summary, seqs, (*budget).clamp(1, PAGE_BYTES))?;
            for entry in entries {
                self.add(&entry);
                take(entry);
            }
            if more && self.through <= before.through {
                return Err(StoreError::Damaged("the index has policy entries out of order".into()));
            }
            *budget = budget.saturating_sub((self.bytes - before.bytes) as usize);
            if !more || *budget == 0 {
                return Ok(!more);
            }
        }
    }
}

/// The row that names a stored sum. Its bytes lie in pages on one of two sides, so the next is written beside it.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Label {
    pub release: String,
    pub reach: Reach,
    pub side: bool,
    pub len: u64,
    pub checksum: u64,
}

impl Label {
    pub fn key(shelf: Shelf, slot: Slot) -> Key {
        Key::shelf(shelf, Kind::Folds).bytes(&[slot as u8])
    }

    /// A page's key goes on with its offset.
    pub fn pages(shelf: Shelf, slot: Slot, side: bool) -> Key {
        Self::key(shelf, slot).bytes(&[side.into()])
    }

    /// A short policy has none.
    pub fn read(view: &dyn View, summary: &Summary, slot: Slot) -> Result<Option<Self>> {
        let Some(shelf) = summary.shelf.filter(|_| summary.listed_policy().is_none()) else {
            return Ok(None);
        };
        let label = view.get(&Self::key(shelf, slot).0)?.and_then(|row| decode::<Self>(&row).ok());
        Ok(label.filter(|label| label.release == RELEASE && label.reach.through <= summary.tree.size()))
    }

    pub fn checksum(reach: &Reach, bytes: &[u8]) -> u64 {
        xxh3_64(bytes) ^ xxh3_64(&keelway_format::encode(reach))
    }

    fn open<F: Fold>(&self, view: &dyn View, shelf: Shelf, slot: Slot) -> Result<Option<F>> {
        let (pages, mut bytes) = (Self::pages(shelf, slot, self.side), Vec::new());
        rows::scan(view, pages.clone(), pages.last(), |_, page| {
            bytes.extend_from_slice(page);
            Ok(go_on_if((bytes.len() as u64) < self.len))
        })?;
        Ok((Self::checksum(&self.reach, &bytes) == self.checksum).then(|| decode(&bytes).ok()).flatten())
    }
}

/// A sum in the making. It may be kept, and taken further once the namespace has grown.
#[derive(Clone)]
pub struct Folding<F> {
    pub(crate) ns: NsId,
    /// A namespace that has left the index and come back may be of another history, and has another shelf.
    pub(crate) shelf: Option<Shelf>,
    pub reach: Reach,
    /// The part of the reach's bytes that came from a stored sum.
    stored_bytes: u64,
    pub sum: F,
}

impl<F: Fold> Folding<F> {
    pub fn new(ns: NsId) -> Self {
        Self { ns, shelf: None, reach: Reach::default(), stored_bytes: 0, sum: F::new(ns) }
    }

    /// The sum of all the namespace's policy entries, however long that takes.
    pub fn of_all(disk: &Disk, ns: NsId) -> Result<Self> {
        let mut folding = Self::new(ns);
        folding.go_on(disk, &mut { usize::MAX })?;
        Ok(folding)
    }

    /// The bytes of the entries that it had to read one by one.
    pub fn unstored_bytes(&self) -> u64 {
        self.reach.bytes - self.stored_bytes
    }

    /// Reads about `budget` bytes at most, and takes them off it. Returns whether it now has all the entries.
    pub fn go_on(&mut self, disk: &Disk, budget: &mut usize) -> Result<bool> {
        extent::with_view(disk, |view| self.go_on_in(disk, view, &Summary::read(view, self.ns)?, budget))
    }

    /// The same, and once it has them all, the rest of the namespace at that moment. Its horizon is no earlier than
    /// `horizon`. It fails if the index has lost the namespace's own row.
    pub fn load(&mut self, disk: &Disk, horizon: Bucket, budget: &mut usize) -> Result<Option<Stored<()>>> {
        let ns = self.ns;
        self.load_if(disk, horizon, budget, |view, summary| {
            heads::check_size(view, ns, summary.tree.size()).map(|()| true)
        })
    }

    /// The same in one step, however long that takes. It takes whatever row there is.
    pub fn load_all(mut self, disk: &Disk, horizon: Bucket) -> Result<Stored<F>> {
        let stored = self
            .load_if(disk, horizon, &mut { usize::MAX }, |_, _| Ok(true))?
            .expect("no policy is that long");
        Ok(stored.with(self.sum))
    }

    /// As [`Folding::load`], or None if that would read more than a few entries.
    pub fn load_if_short(&mut self, disk: &Disk, horizon: Bucket) -> Result<Option<Stored<()>>> {
        let ns = self.ns;
        self.load_if(disk, horizon, &mut { usize::MAX }, |view, summary| {
            heads::check_size(view, ns, summary.tree.size()).map(|()| summary.listed_policy().is_some())
        })
    }

    fn load_if(
        &mut self,
        disk: &Disk,
        horizon: Bucket,
        budget: &mut usize,
        is_wanted: impl Fn(&dyn View, &Summary) -> Result<bool>,
    ) -> Result<Option<Stored<()>>> {
        extent::with_view(disk, |view| {
            let summary = Summary::read(view, self.ns)?;
            let is_whole = is_wanted(view, &summary)? && self.go_on_in(disk, view, &summary, budget)?;
            is_whole.then(|| Stored::read(view, summary, horizon)).transpose()
        })
    }

    fn go_on_in(
        &mut self,
        disk: &Disk,
        view: &dyn View,
        summary: &Summary,
        budget: &mut usize,
    ) -> Result<bool> {
        if self.reach.through > 0 && (self.shelf.is_none() || self.shelf != summary.shelf) {
            *self = Self::new(self.ns);
        }
        self.shelf = summary.shelf;
        if self.reach.through == 0 {
            match self.open(view, summary, budget) {
                Err(StoreError::Damaged(_)) => {}
                opened => opened?,
            }
        }
        self.reach.go_on((disk, view, summary), budget, |entry| self.sum.add(entry))
    }

    fn open(&mut self, view: &dyn View, summary: &Summary, budget: &mut usize) -> Result<()> {
        if let Some((shelf, slot)) = summary.shelf.zip(F::SLOT)
            && let Some(label) = Label::read(view, summary, slot)?
            && let Some(sum) = label.open(view, shelf, slot)?
        {
            mark("store.stored_fold_used");
            *budget = budget.saturating_sub(label.len as usize);
            (self.reach, self.stored_bytes, self.sum) = (label.reach, label.reach.bytes, sum);
        }
        Ok(())
    }
}
