//! What a source sends with the entries of a catch-up, so that the member need not take its word for them.

use borsh::{BorshDeserialize, BorshSerialize};
use keelway_format::{Entry, NsId};
pub(crate) use keelway_store::End;

/// A part of a leave ends with the first entry that takes it to this size.
const PART_BYTES: usize = 4 << 20;

/// Why a source lacks the first entries of a namespace.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Leave {
    pub ns: NsId,
    /// See [`keelway_recover::leave`]. They are in order.
    pub entries: Vec<Entry>,
    /// Of the entries that the source still has.
    pub bytes: u64,
}

impl Leave {
    pub(crate) fn entry_bytes(&self) -> usize {
        self.entries.iter().map(encoded_len).sum()
    }

    /// Keeps only the first part.
    pub(crate) fn cut(&mut self) {
        let mut bytes = 0;
        let fills = |entry: &Entry| {
            bytes += encoded_len(entry);
            bytes >= PART_BYTES
        };
        if let Some(last) = self.entries.iter().position(fills) {
            self.entries.truncate(last + 1);
        }
    }
}

fn encoded_len(entry: &Entry) -> usize {
    borsh::object_length(entry).expect("an entry has a length")
}
