//! Lets a thread that must never wait for the device read what the kernel has in memory.

use rustix::io::{ReadWriteFlags, preadv2};
use std::cell::Cell;
use std::fs::File;
use std::io::{self, ErrorKind::WouldBlock, IoSliceMut};

/// Enough for a few blocks of the index, and the entries of a few small namespaces.
const MOST_BYTES: usize = 128 << 10;

thread_local! {
    /// What the thread may still read, while it is within [`only_cached`].
    static LEFT: Cell<Option<usize>> = const { Cell::new(None) };
}

/// Within `reading`, a read fails at once if it would wait for the device, open a file, or pass 128 KiB in all. Such an
/// error says nothing about the disk, so the caller must try again on a thread that may wait.
pub fn only_cached<T>(reading: impl FnOnce() -> T) -> T {
    LEFT.set(Some(MOST_BYTES));
    let read = reading();
    LEFT.set(None);
    read
}

pub(crate) fn is_asked_for() -> bool {
    LEFT.get().is_some()
}

pub(crate) fn read(file: &File, offset: u64, len: usize) -> io::Result<Vec<u8>> {
    LEFT.set(Some(LEFT.get().and_then(|left| left.checked_sub(len)).ok_or(WouldBlock)?));
    let mut bytes = vec![0; len];
    let read = preadv2(file, &mut [IoSliceMut::new(&mut bytes)], offset, ReadWriteFlags::NOWAIT)?;
    if read == len { Ok(bytes) } else { Err(WouldBlock.into()) }
}
