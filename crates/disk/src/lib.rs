//! The real disk under `keelway-store`.
//!
//! ```text
//! DATA/lock       held while a process uses the folder
//! DATA/journal/   one file for each segment
//! DATA/index/     the index
//! NOTES/          the restart notes, named by disk identity
//! ```

mod files;
mod index;
mod index_log;
mod index_view;

use keelway_store::{Disk, StoreError};
use std::fs::{self, File, TryLockError};
use std::io;
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

type Result<T, E = StoreError> = std::result::Result<T, E>;

/// Opens the data folder `data`, making it if need be, and locks it until the disk is dropped.
///
/// `notes` must be a folder in a memory file system, outside `data`, that no backup covers. Many
/// nodes may share it.
pub fn open(data: &Path, notes: &Path) -> Result<Disk> {
    let lock = Arc::new(lock(data)?);
    let files = files::Folder::open(data.join("journal"), notes.into(), lock.clone())?;
    let index = index::Fjall::open(&data.join("index"), lock)?;
    for folder in fs::canonicalize(data).map_err(at(data))?.ancestors().take(2) {
        sync_folder(folder)?;
    }
    Ok(Disk { files: Arc::new(files), index: Arc::new(index) })
}

/// Deletes the journal and the index in `data`, and nothing else there, so that the node can join
/// again as a new disk. Refuses while a process uses the folder.
pub fn erase(data: &Path) -> Result<()> {
    let _lock = lock(data)?;
    for folder in ["index", "journal"].map(|name| data.join(name)) {
        unless_missing(fs::remove_dir_all(&folder)).map_err(at(&folder))?;
    }
    sync_folder(data)
}

/// Unlocks on drop. Closing the file is not enough, since a child process that another thread is
/// starting shares it for a moment.
struct Lock(File);

impl Drop for Lock {
    fn drop(&mut self) {
        _ = self.0.unlock();
    }
}

fn lock(data: &Path) -> Result<Lock> {
    fs::create_dir_all(data).map_err(at(data))?;
    let path = data.join("lock");
    let file = File::create(&path).map_err(at(&path))?;
    match file.try_lock() {
        Ok(()) => Ok(Lock(file)),
        Err(TryLockError::WouldBlock) => Err(StoreError::Locked(data.display().to_string())),
        Err(TryLockError::Error(error)) => Err(at(&path)(error)),
    }
}

fn locked<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

fn sync_folder(folder: &Path) -> Result<()> {
    File::open(folder).and_then(|folder| folder.sync_all()).map_err(at(folder))
}

fn unless_missing<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

/// Names the file in an error.
fn at(path: &Path) -> impl FnOnce(io::Error) -> StoreError {
    move |error| io::Error::new(error.kind(), format!("{}: {error}", path.display())).into()
}
