//! The index's ordered map: a log-structured merge tree with no log and no thread of its own.
//!
//! Each write becomes a sorted table in memory. A checkpoint merges those into one table in files, and
//! then replaces the manifest. A crash falls back to the last checkpoint, and the journal holds the rest.
//!
//! - Every byte that is read from a file is checked, by a chain of checksums that starts at the manifest.
//! - Nothing that the manifest names is ever written again, so a torn write costs nothing.
//! - Checkpoints and merges go in small steps, each flushed, so the journal never waits behind a burst.
//! - A view is a list of tables that never change, so a reader never waits for the writer.
//!
//! `journal/index-tree.md` says why no library's tree serves.

mod block;
mod cursor;
#[cfg(test)]
mod false_bytes;
mod keeper;
mod manifest;
mod mend;
mod merge;
mod table;
mod tiers;
mod writer;

use crate::{Changes, Files, Index, Result, StoreError, View, Visit};
use cursor::Cursor;
use keeper::Keeper;
use std::ops::{ControlFlow::Continue, RangeInclusive};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use table::{Folder, Search, Table};

pub struct Tree {
    folder: Arc<Folder>,
    latest: Mutex<Arc<Tables>>,
    /// Locked for the whole of a change. One that fails may leave a merge half done, so its error stands for good.
    keeper: Mutex<Result<Keeper>>,
}

/// Oldest first.
struct Tables(Vec<Arc<Table>>);

fn locked<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Tree {
    /// Opens the last checkpoint in `files`, which must hold nothing else. This changes no file.
    pub fn open(files: Arc<dyn Files>) -> Result<Self> {
        Self::of(Arc::new(Folder::new(files)))
    }

    /// The same for a backup, which reads past one bad byte in each block. If the list of tables or a root is beyond
    /// that, it has no row: older tables alone could mix with a later history.
    pub fn salvage(files: Arc<dyn Files>) -> Result<Self> {
        match Self::of(Arc::new(Folder { has_mended: Some(false.into()), ..Folder::new(files.clone()) })) {
            Err(damage @ StoreError::Damaged(_)) => Ok(Self::lost(files, damage)),
            opened => opened,
        }
    }

    /// A tree with no row, which takes no change.
    pub(crate) fn lost(files: Arc<dyn Files>, why: StoreError) -> Self {
        let latest = Mutex::new(Arc::new(Tables(Vec::new())));
        Self { folder: Arc::new(Folder::new(files)), latest, keeper: Mutex::new(Err(why)) }
    }

    /// Reads every row. Wide damage can pass for one bad byte, so after a mend each key must also be in its filter.
    pub fn check(&self) -> Result<()> {
        locked(&self.keeper).as_ref().map_err(StoreError::clone)?;
        let tables = self.latest();
        tables.scan(&[][..]..=&[u8::MAX][..], &mut |key, value| {
            if self.has_mended() && tables.get(key)?.as_deref() != Some(value) {
                return Err(StoreError::Damaged("the index has a row that it never stored".into()));
            }
            Ok(Continue(()))
        })
    }

    /// Whether a read has met such a byte.
    pub fn has_mended(&self) -> bool {
        self.folder.has_mended.as_ref().is_some_and(|flag| flag.load(Relaxed))
    }

    fn of(folder: Arc<Folder>) -> Result<Self> {
        let keeper = Keeper::open(folder.clone())?;
        Ok(Self {
            folder,
            latest: Mutex::new(Arc::new(Tables(keeper.tables.clone()))),
            keeper: Mutex::new(Ok(keeper)),
        })
    }

    pub(crate) fn latest(&self) -> Arc<dyn View> {
        locked(&self.latest).clone()
    }

    fn change(&self, change: impl FnOnce(&mut Keeper) -> Result<()>) -> Result<()> {
        let mut keeper = locked(&self.keeper);
        let changed = keeper.as_mut().map_err(|error| error.clone()).and_then(|keeper| {
            change(keeper)?;
            Ok(Arc::new(Tables(keeper.tables.clone())))
        });
        let tables = changed.inspect_err(|error| *keeper = Err(error.clone()))?;
        // Dropped only once the lock is free, since freeing tables takes time.
        let previous = std::mem::replace(&mut *locked(&self.latest), tables);
        drop(previous);
        Ok(())
    }
}

impl Index for Tree {
    fn view(&self) -> Result<Arc<dyn View + '_>> {
        Ok(self.latest())
    }

    fn write(&self, changes: Changes, sync: bool) -> Result<()> {
        self.change(|keeper| {
            keeper.add(changes)?;
            if sync {
                keeper.begin_checkpoint()?;
                keeper.finish_checkpoint()?;
            }
            Ok(())
        })
    }

    fn begin_checkpoint(&self) -> Result<()> {
        self.change(Keeper::begin_checkpoint)
    }

    fn needs_tending(&self) -> bool {
        locked(&self.keeper).as_ref().is_ok_and(Keeper::has_work)
    }

    fn tend(&self) -> Result<()> {
        self.change(Keeper::tend)
    }
}

impl Tables {
    fn find(&self, searches: &mut [Search]) -> Result<()> {
        for table in self.0.iter().rev() {
            table.find(searches)?;
            if searches.iter().all(|search| search.found.is_some()) {
                break;
            }
        }
        Ok(())
    }
}

impl View for Tables {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>> {
        let mut search = Search::new(key);
        self.find(std::slice::from_mut(&mut search))?;
        Ok(search.found.flatten())
    }

    fn get_many(&self, keys: &[&[u8]]) -> Result<Vec<Option<Vec<u8>>>> {
        assert!(keys.is_sorted(), "keys are searched in order");
        let mut searches: Vec<Search> = keys.iter().map(|key| Search::new(key)).collect();
        self.find(&mut searches)?;
        Ok(searches.into_iter().map(|search| search.found.flatten()).collect())
    }

    fn scan(&self, keys: RangeInclusive<&[u8]>, visit: &mut Visit) -> Result<()> {
        let mut cursor = Cursor::new(&self.0, keys.start(), true)?;
        while let Some((key, value)) = cursor.row().filter(|(key, _)| key <= keys.end()) {
            if let Some(value) = value
                && visit(key, value)?.is_break()
            {
                break;
            }
            cursor.advance()?;
        }
        Ok(())
    }
}
