//! Segments and notes as files.
//!
//! Writes go through the page cache, so that readers who are catching up find them there. Space is
//! reserved a little ahead, so that most flushes do not change the file's length.

use crate::{Result, at, cached, locked, read_at, sync_folder, unless_missing};
use bytes::Bytes;
use keelway_store::{Files, SEGMENT_BYTES, Segment, Uptime};
use rustix::fs::FallocateFlags;
use rustix::io::retry_on_intr;
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

/// A segment reserves as much again as it holds, within these bounds.
const RESERVE_BYTES: (u64, u64) = (256 << 10, 8 << 20);
/// It reserves no more than this share of the free space.
const FREE_BYTES_PER_RESERVED: u64 = 16;
const SUSPECT: &str = "damaged";
/// Beside the folder of segments.
const ARCHIVE: &str = "archive";
const DRAFT: &str = "unfinished";
const EXTENSION: &str = ".segment";

pub struct Folder {
    path: PathBuf,
    most_open: usize,
    notes_path: PathBuf,
    segments: Mutex<BTreeMap<Segment, Arc<Open>>>,
    notes: Mutex<BTreeMap<String, File>>,
    may_write: bool,
    _lock: Held,
}

/// What must live for as long as the folder is open.
type Held = Arc<dyn Send + Sync>;

struct Open {
    file: File,
    path: PathBuf,
    /// The file's length.
    reserved: Mutex<u64>,
}

impl Folder {
    pub fn open(path: PathBuf, most_open: usize, notes_path: PathBuf, lock: Held) -> Result<Self> {
        for folder in [&path, &notes_path] {
            fs::create_dir_all(folder).map_err(at(folder))?;
        }
        Ok(Self { may_write: true, ..Self::read_only(path, most_open, notes_path, lock) })
    }

    pub fn read_only(path: PathBuf, most_open: usize, notes_path: PathBuf, lock: Held) -> Self {
        let (segments, notes) = Default::default();
        Self { path, most_open, notes_path, segments, notes, may_write: false, _lock: lock }
    }

    fn path_of(&self, segment: Segment) -> PathBuf {
        self.path.join(format!("{segment}{EXTENSION}"))
    }

    fn segment(&self, segment: Segment) -> io::Result<Arc<Open>> {
        let mut segments = locked(&self.segments);
        if let Some(open) = segments.get(&segment) {
            return Ok(open.clone());
        }
        let path = self.path_of(segment);
        let file = File::options().read(true).write(self.may_write).open(&path)?;
        let len = file.metadata()?.len();
        let open = Arc::new(Open { file, path, reserved: Mutex::new(len) });
        if segments.len() == self.most_open {
            segments.pop_first();
        }
        segments.insert(segment, open.clone());
        Ok(open)
    }

    fn change(&self, segment: Segment, change: impl FnOnce(&Open) -> io::Result<()>) -> Result<()> {
        let open = self.segment(segment).map_err(|error| at(&self.path_of(segment))(error))?;
        change(&open).map_err(at(&open.path))
    }
}

fn free_bytes(path: &Path) -> io::Result<u64> {
    let space = retry_on_intr(|| rustix::fs::statvfs(path))?;
    // Each further segment takes an inode, and the index needs a few. A file system with no fixed number reports none.
    const SPARE_INODES: u64 = 32;
    let segments = if space.f_files == 0 { u64::MAX } else { space.f_favail.saturating_sub(SPARE_INODES) };
    Ok((space.f_bavail * space.f_frsize).min(segments.saturating_mul(SEGMENT_BYTES.into())))
}

impl Open {
    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let (mut reserved, end) = (locked(&self.reserved), offset + bytes.len() as u64);
        if end > *reserved {
            let ahead = end.clamp(RESERVE_BYTES.0, RESERVE_BYTES.1);
            let ahead = ahead.min(free_bytes(&self.path)? / FREE_BYTES_PER_RESERVED);
            let len = (end + ahead).min(SEGMENT_BYTES.into());
            retry_on_intr(|| {
                rustix::fs::fallocate(&self.file, FallocateFlags::empty(), *reserved, len - *reserved)
            })?;
            *reserved = len;
        }
        self.file.write_all_at(bytes, offset)?;
        self.file.sync_data()
    }

    fn read(&self, offset: u64, len: usize) -> io::Result<Option<Bytes>> {
        let mut bytes = vec![0; len];
        match self.file.read_exact_at(&mut bytes, offset) {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(None),
            read => read.map(|()| Some(bytes.into())),
        }
    }
}

impl Files for Folder {
    fn segment_bytes(&self) -> u32 {
        SEGMENT_BYTES
    }

    fn list(&self) -> Result<Vec<(Segment, u32)>> {
        let list = || {
            let mut segments = Vec::new();
            for entry in fs::read_dir(&self.path)? {
                let entry = entry?;
                let name = entry.file_name();
                let digits = name.to_str().and_then(|name| name.strip_suffix(EXTENSION));
                if let Some(number) = digits.and_then(|digits| u64::from_str_radix(digits, 16).ok())
                    && let Some(metadata) = unless_missing(entry.metadata())?
                {
                    segments.push((Segment(number), metadata.len().min(SEGMENT_BYTES.into()) as u32));
                }
            }
            segments.sort_unstable();
            Ok(segments)
        };
        list().map_err(read_at(&self.path))
    }

    fn create(&self, segment: Segment, bytes: &[u8]) -> Result<()> {
        let path = self.path_of(segment);
        let draft = path.with_extension("draft");
        let create = || {
            let file = File::create(&draft)?;
            file.write_all_at(bytes, 0)?;
            file.sync_data()?;
            fs::rename(&draft, &path)
        };
        create().map_err(at(&path))?;
        locked(&self.segments).remove(&segment);
        sync_folder(&self.path)
    }

    fn write(&self, segment: Segment, offset: u32, bytes: &[u8]) -> Result<()> {
        self.change(segment, |open| open.write(offset.into(), bytes))
    }

    fn erase(&self, segment: Segment, stretches: &[(u32, u32)]) -> Result<()> {
        let zeros = vec![0; stretches.iter().map(|(start, end)| end - start).max().unwrap_or(0) as usize];
        self.change(segment, |open| {
            for (start, end) in stretches {
                open.file.write_all_at(&zeros[..(end - start) as usize], (*start).into())?;
            }
            open.file.sync_data()
        })
    }

    fn read(&self, segment: Segment, offset: u32, len: u32) -> Result<Option<Bytes>> {
        if cached::is_asked_for() {
            // Whoever holds the lock may be opening a file.
            let open = self.segments.try_lock().ok().and_then(|segments| segments.get(&segment).cloned());
            let open = open.ok_or(io::Error::from(io::ErrorKind::WouldBlock))?;
            return Ok(Some(cached::read(&open.file, offset.into(), len as usize)?.into()));
        }
        match unless_missing(self.segment(segment)) {
            Ok(Some(open)) => open.read(offset.into(), len as usize).map_err(read_at(&open.path)),
            Ok(None) => Ok(None),
            Err(error) => Err(read_at(&self.path_of(segment))(error)),
        }
    }

    fn truncate(&self, segment: Segment, len: u32) -> Result<()> {
        self.change(segment, |open| {
            *locked(&open.reserved) = len.into();
            open.file.set_len(len.into())
        })
    }

    fn remove(&self, segment: Segment) -> Result<()> {
        let path = self.path_of(segment);
        fs::remove_file(&path).map_err(at(&path))?;
        // Closing the file frees its blocks, which a flush must not wait for behind the lock.
        let open = locked(&self.segments).remove(&segment);
        drop(open);
        Ok(())
    }

    fn free_bytes(&self) -> Result<u64> {
        free_bytes(&self.path).map_err(at(&self.path))
    }

    fn write_draft(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        let folder = self.path.with_file_name(ARCHIVE);
        let write = || {
            fs::DirBuilder::new().recursive(true).mode(0o700).create(&folder)?;
            let file =
                File::options().write(true).create(true).truncate(offset == 0).open(folder.join(DRAFT))?;
            file.write_all_at(bytes, offset)?;
            file.sync_data()
        };
        write().map_err(at(&folder))
    }

    fn keep_draft(&self, name: &str) -> Result<()> {
        let folder = self.path.with_file_name(ARCHIVE);
        fs::rename(folder.join(DRAFT), folder.join(name)).map_err(at(&folder))?;
        sync_folder(&folder)?;
        sync_folder(&self.path.with_file_name("."))
    }

    fn drop_draft(&self) -> Result<()> {
        let draft = self.path.with_file_name(ARCHIVE).join(DRAFT);
        unless_missing(fs::remove_file(&draft)).map(drop).map_err(at(&draft))
    }

    fn is_suspect(&self) -> Result<bool> {
        self.path.join(SUSPECT).try_exists().map_err(at(&self.path))
    }

    fn set_suspect(&self, is_suspect: bool) -> Result<()> {
        let path = self.path.join(SUSPECT);
        let changed = if is_suspect { File::create(&path).map(drop) } else { fs::remove_file(&path) };
        unless_missing(changed).map_err(at(&path))?;
        sync_folder(&self.path)
    }

    fn note(&self, name: &str) -> Result<Option<Vec<u8>>> {
        let path = self.notes_path.join(name);
        unless_missing(fs::read(&path)).map_err(at(&path))
    }

    fn set_note(&self, name: &str, note: &[u8]) -> Result<()> {
        let mut notes = locked(&self.notes);
        let mut set = || {
            if !notes.contains_key(name) {
                let path = self.notes_path.join(name);
                let file = File::options().create(true).truncate(false).write(true).open(path)?;
                file.set_len(note.len() as u64)?;
                notes.insert(name.into(), file);
            }
            notes[name].write_all_at(note, 0)
        };
        if set().is_ok() {
            return Ok(());
        }
        // Others may fill the memory file system. Without its note the node is safe, and only restarts gated.
        drop(notes);
        self.remove_note(name)
    }

    fn note_names(&self) -> Result<Vec<String>> {
        let name = |entry: io::Result<fs::DirEntry>| Ok(entry?.file_name().to_string_lossy().into_owned());
        fs::read_dir(&self.notes_path).and_then(|all| all.map(name).collect()).map_err(at(&self.notes_path))
    }

    fn remove_note(&self, name: &str) -> Result<()> {
        locked(&self.notes).remove(name);
        let path = self.notes_path.join(name);
        unless_missing(fs::remove_file(&path)).map(drop).map_err(at(&path))
    }

    fn uptime(&self) -> Option<Uptime> {
        let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
        let boot = u128::from_str_radix(&boot.trim().replace('-', ""), 16).ok()?.to_be_bytes();
        // A container may have a /proc/uptime of its own, which starts afresh under the same boot ID.
        let since = rustix::time::clock_gettime(rustix::time::ClockId::Boottime);
        Some(Uptime { boot, ms: since.tv_sec * 1000 + since.tv_nsec / 1_000_000 })
    }
}
