//! All that the store asks of the world.

use crate::{Result, Segment};
use bytes::Bytes;
use std::collections::BTreeMap;
use std::ops::{ControlFlow, RangeInclusive};
use std::sync::Arc;

#[derive(Clone)]
pub struct Disk {
    pub files: Arc<dyn Files>,
    pub index: Arc<dyn Index>,
}

/// A folder of segments, the journal's or the index's, and the restart notes. A change to a segment is durable when its call
/// returns.
pub trait Files: Send + Sync {
    /// The size at which a new segment starts, up to [`crate::SEGMENT_BYTES`].
    fn segment_bytes(&self) -> u32;

    /// Every segment in order, with its length. Zeros may follow the bytes that were written.
    fn list(&self) -> Result<Vec<(Segment, u32)>>;

    /// Makes or replaces a segment. After a crash it holds all of `bytes`, or is as it was.
    fn create(&self, segment: Segment, bytes: &[u8]) -> Result<()>;

    /// A crash may tear these bytes in any way, but no others.
    fn write(&self, segment: Segment, offset: u32, bytes: &[u8]) -> Result<()>;

    /// Writes zeros from each start to each end, all of which are within the segment.
    fn erase(&self, segment: Segment, stretches: &[(u32, u32)]) -> Result<()> {
        stretches
            .iter()
            .try_for_each(|(start, end)| self.write(segment, *start, &vec![0; (end - start) as usize]))
    }

    /// Exactly `len` bytes, or None if the segment is missing or too short.
    fn read(&self, segment: Segment, offset: u32, len: u32) -> Result<Option<Bytes>>;

    /// Gives back the space past `len`. A crash may undo this.
    fn truncate(&self, segment: Segment, len: u32) -> Result<()>;

    /// A crash may undo this.
    fn remove(&self, segment: Segment) -> Result<()>;

    fn free_bytes(&self) -> Result<u64>;

    /// Writes the next bytes of an archive, of which there is one draft at a time. At offset 0 it starts afresh.
    fn write_draft(&self, offset: u64, bytes: &[u8]) -> Result<()>;

    /// Makes the draft the archive of this name, in place of any other.
    fn keep_draft(&self, name: &str) -> Result<()>;

    /// Gives back the space of the draft, if there is one.
    fn drop_draft(&self) -> Result<()>;

    /// Whether the folder is marked as one in which damage has been met.
    fn is_suspect(&self) -> Result<bool>;

    fn set_suspect(&self, is_suspect: bool) -> Result<()>;

    /// Notes outlive the process but not the host's memory, and are no part of a backup.
    fn note(&self, name: &str) -> Result<Option<Vec<u8>>>;

    /// A name's notes all have one length. One that cannot be written may be removed instead. This is
    /// on the path of every flush.
    fn set_note(&self, name: &str, note: &[u8]) -> Result<()>;

    /// The notes of all the disks that this node has used.
    fn note_names(&self) -> Result<Vec<String>>;

    fn remove_note(&self, name: &str) -> Result<()>;

    /// How long the host that keeps the notes has been up, if it can tell.
    fn uptime(&self) -> Option<Uptime> {
        None
    }
}

/// A reading of the host's own clock, which nobody can set, and which outlasts a process and runs on in a sleep.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Uptime {
    /// Drawn anew at each boot.
    pub boot: [u8; 16],
    pub ms: i64,
}

/// About how much work in the background writes with one flush: 256 KiB, or less with a test's small
/// segments. A flush of the journal waits in the device behind no more.
pub(crate) fn piece_bytes(files: &dyn Files) -> usize {
    (files.segment_bytes() as usize / 256).max(1024)
}

/// The free space that work in the background may use. It leaves a quarter of a segment, 16 MiB, for flushes and checkpoints.
pub(crate) fn spare_bytes(files: &dyn Files) -> Result<u64> {
    Ok(files.free_bytes()?.saturating_sub(u64::from(files.segment_bytes() / 4)))
}

/// No row has this key. Once it is deleted, the index rewrites its files in the background, so that they no longer hold
/// any value that has been deleted so far.
pub(crate) const PURGE: &[u8] = b"~";

/// Rows to put, or with None to delete.
pub type Changes = BTreeMap<Vec<u8>, Option<Vec<u8>>>;

/// An ordered map of byte strings, with one writer at a time.
pub trait Index: Send + Sync {
    /// The rows as they are now. Later writes do not show in it.
    fn view(&self) -> Result<Arc<dyn View + '_>>;

    /// Atomic. With `sync`, this write and all before it are durable on return. Any stop, even of the
    /// process alone, loses the writes since the last checkpoint.
    fn write(&self, changes: Changes, sync: bool) -> Result<()>;

    /// Has [`Index::tend`] make all the writes so far durable.
    fn begin_checkpoint(&self) -> Result<()>;

    fn needs_tending(&self) -> bool;

    /// Takes a checkpoint or other upkeep one short step further. Without these steps the index stays
    /// correct and bounded, but writes stall now and then, and its old files stay. It may run beside a write.
    fn tend(&self) -> Result<()>;
}

/// Sees a row's key and value, and says whether to go on.
pub type Visit<'a> = dyn FnMut(&[u8], &[u8]) -> Result<ControlFlow<()>> + 'a;

pub trait View {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>>;

    /// The rows of `keys`, which must be in order. It is quicker than getting each.
    fn get_many(&self, keys: &[&[u8]]) -> Result<Vec<Option<Vec<u8>>>> {
        keys.iter().map(|key| self.get(key)).collect()
    }

    /// Visits the rows in `keys`, in order.
    fn scan(&self, keys: RangeInclusive<&[u8]>, visit: &mut Visit) -> Result<()>;
}
