//! Replaces the index of versions 0.1.0 and 0.2.0, a fjall database, once.
//!
//! The new index is built beside the old one. Renaming the old one is the single step that commits the
//! migration: a start that finds it under its own name begins again, and one that does not only tidies up.

use crate::{Result, TABLES, at, read_at, sync_folder, unless_missing};
use fjall::{Database, Keyspace, KeyspaceCreateOptions};
use keelway_store::{Disk, StoreError, View, Visit};
use std::fs;
use std::io::{self, ErrorKind};
use std::ops::RangeInclusive;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use tempfile::TempDir;

pub const OLD_INDEX: &str = "index";
pub const RETIRED_INDEX: &str = "index.migrated";
const KEYSPACE: &str = "rows";

/// An older version cannot make its index where this file stands. It would else report the index as
/// missing, and advise a new disk.
const KEEP_OUT: &str = "The index is in tables/. Keelway 0.2.0 and earlier cannot open this folder.\n";

/// Opens the data folder with `open`, and migrates it if it needs that.
pub fn open(data: &Path, open: impl FnOnce() -> Result<Disk>) -> Result<Disk> {
    let [old, retired, tables] = [OLD_INDEX, RETIRED_INDEX, TABLES].map(|name| data.join(name));
    let remove = |folder: &Path| unless_missing(fs::remove_dir_all(folder)).map_err(at(folder));
    let rows = if is_due(data) { Old::open(&old)? } else { None };
    if rows.is_some() {
        remove(&tables)?;
    }
    let disk = open()?;
    if let Some(rows) = rows {
        keelway_store::migrate(&rows, &disk)?;
        drop(rows);
        sync_folder(data)?;
        fs::rename(&old, &retired).map_err(at(&old))?;
        sync_folder(data)?;
    }
    // An old index that shows no rows is deleted only if the new one is sound. It may be damaged.
    if !old.exists() || (old.is_dir() && keelway_store::disk_id(&disk).is_ok()) {
        remove(&old)?;
        fs::write(&old, KEEP_OUT).map_err(at(&old))?;
        sync_folder(data)?;
    }
    remove(&retired)?;
    Ok(disk)
}

fn is_due(data: &Path) -> bool {
    data.join(OLD_INDEX).is_dir() && !data.join(RETIRED_INDEX).exists()
}

/// A temporary folder with a copy of the old index, if there is one. Even opening such an index changes it.
pub fn copy_if_due(data: &Path) -> Result<Option<TempDir>> {
    let copy = || {
        let folder = tempfile::Builder::new().permissions(fs::Permissions::from_mode(0o700)).tempdir()?;
        copy_all(&data.join(OLD_INDEX), &folder.path().join(OLD_INDEX)).map(|()| folder)
    };
    is_due(data).then(copy).transpose().map_err(at(&std::env::temp_dir()))
}

fn copy_all(from: &Path, to: &Path) -> io::Result<()> {
    if !from.is_dir() {
        return io::copy(&mut fs::File::open(from)?, &mut fs::File::create(to)?).map(drop);
    }
    fs::create_dir(to)?;
    fs::read_dir(from)?
        .try_for_each(|entry| entry.and_then(|one| copy_all(&one.path(), &to.join(one.file_name()))))
}

struct Old {
    rows: Keyspace,
    _database: Database,
}

fn failure(path: &Path, error: fjall::Error) -> StoreError {
    match error {
        fjall::Error::Io(error) | fjall::Error::Storage(fjall::LsmError::Io(error)) => {
            io_failure(path, error)
        }
        error => damage(path, error),
    }
}

/// The old index reports wrong lengths, names and offsets in its own files as I/O errors.
fn io_failure(path: &Path, error: io::Error) -> StoreError {
    let is_about_contents = error.raw_os_error().is_none()
        || matches!(error.kind(), ErrorKind::NotFound | ErrorKind::AlreadyExists | ErrorKind::InvalidInput);
    if is_about_contents { damage(path, error) } else { read_at(path)(error) }
}

fn damage(path: &Path, error: impl std::fmt::Debug) -> StoreError {
    StoreError::Damaged(format!("the index in {} reports {error:?}", path.display()))
}

/// Each keyspace's file `current` has the number and the checksum of its list of tables. The library never compares
/// that checksum, and panics on some wrong lists.
fn check_lists(index: &Path) -> io::Result<()> {
    for keyspace in unless_missing(fs::read_dir(index.join("keyspaces")))?.into_iter().flatten() {
        let folder = keyspace?.path();
        let current = folder.is_dir().then(|| unless_missing(fs::read(folder.join("current"))));
        let Some(current) = current.transpose()?.flatten() else { continue };
        let (number, rest) = current.split_first_chunk().ok_or(ErrorKind::UnexpectedEof)?;
        let list = fs::read(folder.join(format!("v{}", u64::from_le_bytes(*number))))?;
        if !rest.starts_with(&xxhash_rust::xxh3::xxh3_128(&list).to_le_bytes()) {
            return Err(io::Error::other("a list of tables fails its checksum"));
        }
    }
    Ok(())
}

impl Old {
    /// None if it holds no rows.
    fn open(path: &Path) -> Result<Option<Self>> {
        check_lists(path).map_err(|error| io_failure(path, error))?;
        let open = || {
            let database = Database::builder(path).worker_threads(1).open()?;
            let rows = database.keyspace(KEYSPACE, KeyspaceCreateOptions::default)?;
            Ok((!rows.is_empty()?).then_some(Self { rows, _database: database }))
        };
        open().map_err(|error| failure(path, error))
    }

    fn check<T>(&self, result: fjall::Result<T>) -> Result<T> {
        result.map_err(|error| failure(self.rows.path(), error))
    }
}

impl View for Old {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>> {
        Ok(self.check(self.rows.get(key))?.map(|value| value.to_vec()))
    }

    fn scan(&self, keys: RangeInclusive<&[u8]>, visit: &mut Visit) -> Result<()> {
        for row in self.rows.range::<&[u8], _>(keys) {
            let (key, value) = self.check(row.into_inner())?;
            if visit(&key, &value)?.is_break() {
                break;
            }
        }
        Ok(())
    }
}
