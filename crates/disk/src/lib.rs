//! The real disk under `keelway-store`.
//!
//! ```text
//! DATA/lock       held while a process uses the folder
//! DATA/journal/   one file for each segment
//! DATA/tables/    the index's files
//! DATA/index      a file that keeps versions up to 0.2.0 out, whose index was a folder of that name
//! NOTES/          the restart notes, named by disk identity
//! ```

mod cached;
mod files;
mod migration;

pub use cached::only_cached;

use keelway_store::{Disk, Ending, StoreError, Tree};
use rustix::io::Errno;
use std::collections::BTreeSet;
use std::fs::{self, File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

type Result<T, E = StoreError> = std::result::Result<T, E>;

/// What a data folder holds of the node's data, and the mark by which the node tells that from a copy.
const PARTS: [&str; 5] = [migration::OLD_INDEX, migration::RETIRED_INDEX, TABLES, JOURNAL, "origin"];
const JOURNAL: &str = "journal";
const TABLES: &str = "tables";
/// Begins the name of each folder that [`set_aside`] makes.
pub const SET_ASIDE: &str = "set-aside-";
/// How many files of each stay open.
const OPEN_SEGMENTS: usize = 64;
const OPEN_TABLES: usize = 256;
const LOCK_RETRY: Duration = Duration::from_millis(100);

/// Opens the data folder `data`, making or migrating it if need be, and locks it until the disk is dropped.
///
/// `notes` must be a folder in a memory file system, outside `data`, that no backup covers. It belongs to one node,
/// whichever disk that runs on. It waits for those who only [`read`] the folder.
pub fn open(data: &Path, notes: &Path) -> Result<Disk> {
    let lock = Arc::new(loop {
        match lock(data) {
            Err(StoreError::Locked(_)) if lock_to_read(data).is_ok() => std::thread::sleep(LOCK_RETRY),
            lock => break lock?,
        }
    });
    let folder = |name, most_open| {
        files::Folder::open(data.join(name), most_open, notes.into(), lock.clone()).map(Arc::new)
    };
    let disk = migration::open(data, || {
        let index = Arc::new(Tree::open(folder(TABLES, OPEN_TABLES)?)?);
        Ok(Disk { files: folder(JOURNAL, OPEN_SEGMENTS)?, index })
    })?;
    for folder in fs::canonicalize(data).map_err(at(data))?.ancestors().take(2) {
        sync_folder(folder)?;
    }
    Ok(disk)
}

/// Opens the data folder `data` only to read it, and keeps any node from running on it meanwhile.
pub fn read(data: &Path, notes: &Path) -> Result<Disk> {
    read_with(data, notes, |tables| Tree::open(tables).map(Arc::new))
}

/// As [`read`], for a backup. It also returns the index, which is [salvaged](Tree::salvage).
pub fn salvage(data: &Path, notes: &Path) -> Result<(Disk, Arc<Tree>)> {
    let index = std::cell::Cell::new(None);
    let disk = read_with(data, notes, |tables| {
        Tree::salvage(tables).map(Arc::new).inspect(|tree| index.set(Some(tree.clone())))
    })?;
    Ok((disk, index.take().expect("a disk has an index")))
}

fn read_with(
    data: &Path,
    notes: &Path,
    index: impl Fn(Arc<files::Folder>) -> Result<Arc<Tree>>,
) -> Result<Disk> {
    let held = Arc::new((lock_to_read(data)?, migration::copy_if_due(data)?));
    let folder =
        |path, most_open| Arc::new(files::Folder::read_only(path, most_open, notes.into(), held.clone()));
    let disk = |tables: Arc<files::Folder>| {
        Ok(Disk { files: folder(data.join(JOURNAL), OPEN_SEGMENTS), index: index(tables)? })
    };
    let Some(copy) = held.1.as_ref().map(|copy| copy.path()) else {
        return disk(folder(data.join(TABLES), OPEN_TABLES));
    };
    migration::open(copy, || {
        disk(Arc::new(files::Folder::open(copy.join(TABLES), OPEN_TABLES, copy.into(), held.clone())?))
    })
}

/// Moves the node's data into a new folder inside `data`, so that the node can join again as a new
/// disk, and returns that folder. Nothing is deleted, and nothing else in `data` is touched. Refuses
/// while a process uses the folder.
pub fn set_aside(data: &Path) -> Result<PathBuf> {
    let _lock = lock(data)?;
    let mut names = (1u32..).map(|number| data.join(format!("{SET_ASIDE}{number}")));
    let aside = names.find(|aside| !aside.exists()).expect("the numbers do not end");
    fs::create_dir(&aside).map_err(at(&aside))?;
    for name in PARTS {
        unless_missing(fs::rename(data.join(name), aside.join(name))).map_err(at(&aside))?;
    }
    sync_folder(&aside)?;
    sync_folder(data)?;
    Ok(aside)
}

/// The folders that [`set_aside`] has made and that are left, in order.
pub fn find_set_aside(data: &Path) -> BTreeSet<PathBuf> {
    let entries = fs::read_dir(data).into_iter().flatten().flatten();
    entries
        .filter(|entry| entry.file_name().to_string_lossy().starts_with(SET_ASIDE))
        .map(|one| one.path())
        .collect()
}

/// How the journal in `data` ends, if it has one. It changes nothing.
pub fn ending(data: &Path) -> Option<Ending> {
    Ending::of(&files::Folder::read_only(data.join(JOURNAL), 1, PathBuf::new(), Arc::new(())))
}

/// Unlocks on drop. Closing the file is not enough, since a child process that another thread is
/// starting shares it for a moment.
struct Lock(File);

impl Drop for Lock {
    fn drop(&mut self) {
        _ = self.0.unlock();
    }
}

/// Keeps every other process from opening `data` for as long as the result lives.
pub fn hold(data: &Path) -> Result<impl Sized + use<>> {
    lock(data)
}

fn lock(data: &Path) -> Result<Lock> {
    fs::create_dir_all(data).map_err(at(data))?;
    let path = data.join("lock");
    let file = File::create(&path).map_err(at(&path))?;
    take_lock(data, file, File::try_lock)
}

/// A copy of a folder may lack the file.
fn lock_to_read(data: &Path) -> Result<Option<Lock>> {
    let path = data.join("lock");
    let file = unless_missing(File::open(&path)).map_err(at(&path))?;
    file.map(|file| take_lock(data, file, File::try_lock_shared)).transpose()
}

fn take_lock(data: &Path, file: File, take: fn(&File) -> Result<(), TryLockError>) -> Result<Lock> {
    match take(&file) {
        Ok(()) => Ok(Lock(file)),
        Err(TryLockError::WouldBlock) => Err(StoreError::Locked(data.display().to_string())),
        Err(TryLockError::Error(error)) => Err(at(data)(error)),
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
    // This is how a file system says that its own records fail their checks.
    damaged_by(&[Errno::BADMSG, Errno::UCLEAN], path)
}

/// As [`at`], for a read. A bad sector, or rot under a file system's checksum, is damage too.
fn read_at(path: &Path) -> impl FnOnce(io::Error) -> StoreError {
    damaged_by(&[Errno::BADMSG, Errno::UCLEAN, Errno::IO], path)
}

fn damaged_by(codes: &'static [Errno], path: &Path) -> impl FnOnce(io::Error) -> StoreError {
    move |error| {
        let text = format!("{}: {error}", path.display());
        match Errno::from_io_error(&error) {
            Some(code) if codes.contains(&code) => StoreError::Damaged(text),
            _ => io::Error::new(error.kind(), text).into(),
        }
    }
}
