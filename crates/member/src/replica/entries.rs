//! Decodes the entries that a node has checked or stored.

use bytes::Bytes;
use keelway_format::{DecodeError, Entry, Run, Seq};
use keelway_store::Extent;

/// The entries of a batch that has been checked. The extent is relative to it.
pub(crate) fn entries_in(extent: Extent, batch: &[u8]) -> Vec<Entry> {
    let writes = Bytes::copy_from_slice(&batch[extent.at.0 as usize..][..extent.len as usize]);
    entries_of(&Run { time: extent.time, count: extent.count, writes }, extent.first).expect("it was checked")
}

pub fn entries_of(run: &Run, first: Seq) -> Result<Vec<Entry>, DecodeError> {
    Ok((first..).zip(run.decode()?).map(|(seq, write)| Entry { seq, time: run.time, write }).collect())
}
