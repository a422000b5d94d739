//! The journal's bytes.
//!
//! A segment is a [`Header`] and then records, back to back. Each start of the node begins a new
//! segment, whose header says where the one before it ends. So the bytes of a cut tail are never
//! written over and never read again.

use crate::{Disk, Result, StoreError};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use keelway_format::{DiskId, decode, encode};
use std::fmt;

const OFFSET_BITS: u32 = 26;
/// No segment is longer.
pub const SEGMENT_BYTES: u32 = 1 << OFFSET_BITS;
const MAGIC: [u8; 8] = *b"keelway\n";
/// The format of the data folder. In a segment's header it covers the records there, batches included, and
/// in the index's manifest the tables and their rows. Version 1 had another index. Versions 3 to 6 add kinds
/// of row, of record and of operation in a batch, and read those of the others as they are. Later kinds wait for
/// the network's version, which the node records by itself, so this rises only with the store's own layout.
const VERSION: u32 = 6;

/// The value, marked with the format's version, under a checksum.
pub(crate) fn seal(value: &impl BorshSerialize) -> Vec<u8> {
    let mut bytes = encode(&(MAGIC, VERSION, value));
    bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
    bytes
}

/// The encoded value, or None if the bytes are damaged. A later version's are an error of their own.
pub(crate) fn unseal(bytes: &[u8]) -> Result<Option<&[u8]>> {
    let sealed = bytes.split_last_chunk().filter(|(rest, crc)| crc32fast::hash(rest).to_le_bytes() == **crc);
    match sealed.and_then(|(rest, _)| rest.strip_prefix(&MAGIC)?.split_first_chunk()) {
        Some((version, value)) => match u32::from_le_bytes(*version) {
            1..=VERSION => Ok(Some(value)),
            unknown => Err(StoreError::Version(unknown)),
        },
        None => Ok(None),
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Segment(pub u64);

impl Segment {
    /// The segments from here on are the annex. They have no header and no frames.
    pub(crate) const FIRST_ANNEX: Self = Self(1 << (63 - OFFSET_BITS));

    pub(crate) fn at(self, offset: u32) -> Pos {
        Pos((self.0 << OFFSET_BITS) + u64::from(offset))
    }

    pub(crate) fn next(self) -> Self {
        Self(self.0 + 1)
    }
}

impl fmt::Display for Segment {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:010x}", self.0)
    }
}

/// A byte's place in the journal. Places rise, with a jump at the start of each segment.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct Pos(pub u64);

impl Pos {
    pub fn segment(self) -> Segment {
        Segment(self.0 >> OFFSET_BITS)
    }

    pub fn offset(self) -> u32 {
        self.0 as u32 % SEGMENT_BYTES
    }

    #[must_use]
    pub fn plus(self, bytes: u32) -> Self {
        Self(self.0.saturating_add(bytes.into()))
    }

    pub(crate) fn read(self, disk: &Disk, len: u32) -> Result<Bytes> {
        disk.files.read(self.segment(), self.offset(), len)?.ok_or_else(|| self.damaged("bytes are missing"))
    }

    pub(crate) fn damaged(self, what: &str) -> StoreError {
        StoreError::Damaged(format!("{what} at byte {} of segment {}", self.offset(), self.segment()))
    }
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Header {
    pub disk: DiskId,
    pub start: [u8; 16],
    /// Drawn anew at every opening, even when the start ID is kept.
    pub opening: [u8; 16],
    pub segment: Segment,
    pub previous_end: Pos,
}

impl Header {
    pub const BYTES: u32 = 80;

    pub fn create(&self, disk: &Disk) -> Result<()> {
        disk.files.create(self.segment, &seal(self))
    }

    pub fn read(disk: &Disk, segment: Segment) -> Result<Self> {
        Self::decode(&segment.at(0).read(disk, Self::BYTES)?, segment)
    }

    pub fn decode(bytes: &[u8], segment: Segment) -> Result<Self> {
        let damaged = |what| segment.at(0).damaged(what);
        let header: Self = decode(unseal(bytes)?.ok_or_else(|| damaged("a header fails its checksum"))?)?;
        if header.segment == segment { Ok(header) } else { Err(damaged("another segment's header stands")) }
    }

    /// The header that `bytes` start with, if no more than one of its bytes is wrong.
    pub fn mend(bytes: &[u8], segment: Segment) -> Option<Self> {
        let found = *bytes.first_chunk::<{ Self::BYTES as usize }>()?;
        let mut changes = (0..found.len()).flat_map(|at| (0..=u8::MAX).map(move |flip| (at, flip)));
        changes.find_map(|(at, flip)| {
            let mut bytes = found;
            bytes[at] ^= flip;
            Self::decode(&bytes, segment).ok()
        })
    }

    /// The version of the format that began the segment, or None if its header is damaged.
    pub fn version(disk: &Disk, segment: Segment) -> Result<Option<u32>> {
        let bytes = match segment.at(0).read(disk, Self::BYTES) {
            Err(StoreError::Damaged(_)) => return Ok(None),
            bytes => bytes?,
        };
        Ok(unseal(&bytes)?.and(bytes[MAGIC.len()..].first_chunk()).copied().map(u32::from_le_bytes))
    }

    /// Where the first record's frame goes.
    pub fn end(&self) -> Pos {
        self.segment.at(Self::BYTES)
    }
}

/// What stands before each record.
#[derive(Clone, Copy)]
pub(crate) struct Frame {
    pub len: u32,
    /// The offset at which this record's flush began. All before it was already durable.
    pub flush_from: u32,
    pub crc: u32,
}

impl Frame {
    pub const BYTES: u32 = 16;

    /// The frame's own checksum covers its place and its opening, so neither a payload nor a copy
    /// of another frame passes for one.
    pub fn encode(&self, opening: &[u8; 16], at: Pos) -> [u8; Self::BYTES as usize] {
        let mut bytes = [0; Self::BYTES as usize];
        bytes[..12]
            .copy_from_slice([self.len, self.flush_from, self.crc].map(u32::to_le_bytes).as_flattened());
        let mut hasher = crc32fast::Hasher::new();
        for part in [&opening[..], &at.0.to_le_bytes(), &bytes[..12]] {
            hasher.update(part);
        }
        bytes[12..].copy_from_slice(&hasher.finalize().to_le_bytes());
        bytes
    }

    /// The frame that `bytes`, which were found at `at`, start with.
    pub fn decode(bytes: &[u8], opening: &[u8; 16], at: Pos) -> Option<Self> {
        let bytes = bytes.first_chunk::<{ Self::BYTES as usize }>()?;
        let word = |index: usize| u32::from_le_bytes(bytes.as_chunks().0[index]);
        let frame = Self { len: word(0), flush_from: word(1), crc: word(2) };
        let plausible = (Header::BYTES..=at.offset()).contains(&frame.flush_from);
        (plausible && frame.encode(opening, at) == *bytes).then_some(frame)
    }

    /// The record, if `after_frame` starts with all of it, unharmed.
    pub fn record<'a>(&self, after_frame: &'a [u8]) -> Option<&'a [u8]> {
        after_frame.get(..self.len as usize).filter(|record| crc32fast::hash(record) == self.crc)
    }
}
