//! Keeps a start from replaying the part of fjall's log that its tables already hold.
//!
//! fjall begins a new log only after 64 MB, and decodes all of it at every opening, though it needs
//! no more than a memtable's worth. So a bookmark follows the last batch that has reached a table,
//! and before fjall opens, the log loses all that stands before that batch. The folder stays a plain
//! fjall database. A bookmark that is missing, old or damaged costs only time.

use crate::{Result, at, sync_folder, unless_missing};
use borsh::{BorshDeserialize, BorshSerialize};
use fjall::SeqNo;
use rustix::fs::SeekFrom::{Data, Hole};
use std::fs::{self, File};
use std::io::{self, BufReader, Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};

const BOOKMARK: &str = "bookmark";
const DRAFT: &str = "log.draft";
/// Replaying less than this is quicker than the syncs that a cut takes.
const CUT_BYTES: u64 = 512 << 10;
const READ_BYTES: usize = 64 << 10;

/// A marker in fjall's log. A batch is a start, its items and an end.
#[derive(BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
enum Marker {
    Start { _items: u32, seqno: SeqNo } = 1,
    Item { _kinds: [u8; 2], _keyspace: u64, key_bytes: u16, _plain_bytes: u32, value_bytes: u32 } = 2,
    End { _checksum: u64, _magic: [u8; 4] } = 3,
}

/// A batch that durable tables hold, as they hold all before it.
#[derive(Clone, Copy, Default, PartialEq, BorshSerialize, BorshDeserialize)]
struct Bookmark {
    log: u64,
    offset: u64,
    seqno: SeqNo,
}

impl Bookmark {
    fn seal(self) -> io::Result<Vec<u8>> {
        borsh::to_vec(&(self, crc32fast::hash(&borsh::to_vec(&self)?)))
    }

    /// The saved bookmark and its log, at that batch, if both are as they were.
    fn find(folder: &Path) -> io::Result<Option<(Self, File)>> {
        let Some(bytes) = unless_missing(fs::read(folder.join(BOOKMARK)))? else { return Ok(None) };
        let Ok(bookmark) = Self::deserialize(&mut &bytes[..]) else { return Ok(None) };
        let Some(mut log) = unless_missing(File::open(log_path(folder, bookmark.log)))? else {
            return Ok(None);
        };
        let is_true = bookmark.seal()? == bytes
            && log.seek(SeekFrom::Start(bookmark.offset)).is_ok()
            && matches!(Marker::deserialize_reader(&mut log), Ok(Marker::Start { seqno, .. }) if seqno == bookmark.seqno);
        Ok(is_true.then_some((bookmark, log)))
    }
}

pub struct Log {
    folder: PathBuf,
    bookmark: Bookmark,
    /// What the tables held when the bookmark was last moved.
    in_tables: Option<SeqNo>,
}

impl Log {
    /// Cuts the log of the database in `folder`, which must not be open.
    pub fn cut(folder: &Path) -> Result<Self> {
        let found = Bookmark::find(folder).map_err(at(folder))?;
        if let Some((bookmark, old)) = found.filter(|(bookmark, _)| bookmark.offset >= CUT_BYTES) {
            let (path, draft) = (log_path(folder, bookmark.log), folder.join(DRAFT));
            copy_tail(&old, bookmark.offset, &draft).map_err(at(&draft))?;
            // The bookmark must never meet the new file, in which its offset means something else.
            fs::remove_file(folder.join(BOOKMARK)).map_err(at(folder))?;
            sync_folder(folder)?;
            fs::rename(&draft, &path).map_err(at(&path))?;
            sync_folder(folder)?;
            // Closing the old file frees its blocks, which the start need not wait for.
            _ = std::thread::Builder::new().spawn(move || drop(old));
        }
        Ok(Self { folder: folder.into(), bookmark: Bookmark::default(), in_tables: None })
    }

    /// Durable tables hold every batch up to `in_tables`. Must not run beside a write.
    pub fn follow(&mut self, in_tables: Option<SeqNo>) -> Result<()> {
        if in_tables > self.in_tables {
            self.in_tables = in_tables;
            // fjall may remove its oldest log at any moment.
            unless_missing(self.advance()).map_err(at(&self.folder))?;
        }
        Ok(())
    }

    fn advance(&mut self) -> io::Result<()> {
        let Some(log) = oldest_log(&self.folder)? else { return Ok(()) };
        let mut offset = if log == self.bookmark.log { self.bookmark.offset } else { 0 };
        let mut reader = BufReader::with_capacity(READ_BYTES, File::open(log_path(&self.folder, log))?);
        reader.seek(SeekFrom::Start(offset))?;
        let before = self.bookmark;
        // What is no marker is the log's end.
        while let Ok(marker) = Marker::deserialize_reader(&mut reader) {
            match marker {
                Marker::Start { seqno, .. } if Some(seqno) > self.in_tables => break,
                Marker::Start { seqno, .. } => self.bookmark = Bookmark { log, offset, seqno },
                Marker::Item { key_bytes, value_bytes, .. } => {
                    reader.seek_relative(i64::from(key_bytes) + i64::from(value_bytes))?;
                }
                Marker::End { .. } => offset = reader.stream_position()?,
            }
        }
        if self.bookmark != before {
            fs::write(self.folder.join(BOOKMARK), self.bookmark.seal()?)?;
        }
        Ok(())
    }
}

fn log_path(folder: &Path, log: u64) -> PathBuf {
    folder.join(format!("{log}.jnl"))
}

fn oldest_log(folder: &Path) -> io::Result<Option<u64>> {
    let names = fs::read_dir(folder)?.map(|entry| Ok(entry?.file_name())).collect::<io::Result<Vec<_>>>()?;
    Ok(names.iter().filter_map(|name| name.to_str()?.strip_suffix(".jnl")?.parse().ok()).min())
}

/// Makes a durable copy of `log` from `offset` on, less the hole with which fjall pads a new log.
fn copy_tail(mut log: &File, offset: u64, to: &Path) -> io::Result<()> {
    let mut end = offset;
    loop {
        match rustix::fs::seek(log, Data(end)) {
            Err(rustix::io::Errno::NXIO) => break,
            data => end = rustix::fs::seek(log, Hole(data?))?,
        }
    }
    log.seek(SeekFrom::Start(offset))?;
    let mut copy = File::create(to)?;
    io::copy(&mut log.take(end - offset), &mut copy)?;
    copy.sync_data()
}
