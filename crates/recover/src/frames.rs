//! The container of backups and seeds: eight bytes that name the kind, a version, and then frames.
//!
//! A frame is a length, a checksum and a body. The checksum covers the frame's offset too, so a file that ends with its
//! last record has lost none, and any frame can be read again by itself.

use borsh::{BorshDeserialize, BorshSerialize};
use keelway_format::{decode, encode_into, limits};
use std::io::{self, Read, Seek};

const VERSION: u16 = 1;
const HEAD_BYTES: usize = 8;

/// A fault in a file's container.
#[derive(Debug, thiserror::Error)]
pub enum FileError {
    #[error("it cannot be read: {0}")]
    Io(io::Error),
    #[error("it is not a Keelway {0}")]
    OtherKind(&'static str),
    #[error("it has format version {0}, and this program reads {VERSION}: use a newer one")]
    Version(u16),
    #[error("it is cut short after {0} bytes: copy it again")]
    CutShort(u64),
    #[error("it is damaged at byte {0}: copy it again")]
    Damaged(u64),
}

#[derive(Clone, Copy)]
pub(crate) struct Kind {
    pub magic: [u8; 8],
    pub name: &'static str,
}

fn checksum(offset: u64, body: &[u8]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&offset.to_le_bytes());
    hasher.update(body);
    hasher.finalize().to_le_bytes()
}

/// Gathers a file's bytes until they are taken.
pub(crate) struct FrameWriter {
    bytes: Vec<u8>,
    taken: u64,
}

impl FrameWriter {
    pub fn new(kind: Kind) -> Self {
        Self { bytes: keelway_format::encode(&(kind.magic, VERSION)), taken: 0 }
    }

    pub fn put(&mut self, record: &impl BorshSerialize) {
        let at = self.bytes.len();
        encode_into(&([0u8; HEAD_BYTES], record), &mut self.bytes);
        let (head, body) = self.bytes[at..].split_at_mut(HEAD_BYTES);
        head[..4].copy_from_slice(&(body.len() as u32).to_le_bytes());
        head[4..].copy_from_slice(&checksum(self.taken + at as u64, body));
    }

    pub fn is_full(&self) -> bool {
        self.bytes.len() >= limits::PAGE_BYTES
    }

    pub fn take(&mut self) -> Vec<u8> {
        self.taken += self.bytes.len() as u64;
        std::mem::take(&mut self.bytes)
    }
}

pub(crate) struct FrameReader<R> {
    file: R,
    /// The offset of the frame that was read last.
    pub at: u64,
    /// The offset of the next one.
    pub end: u64,
    body: Vec<u8>,
}

impl<R: Read> FrameReader<R> {
    pub fn open(file: R, kind: Kind) -> Result<Self, FileError> {
        let mut reader = Self { file, at: 0, end: 0, body: Vec::new() };
        let start = reader.fill(kind.magic.len() + size_of_val(&VERSION));
        if !reader.body.starts_with(&kind.magic) && !matches!(start, Err(FileError::Io(_))) {
            return Err(FileError::OtherKind(kind.name));
        }
        start?;
        match reader.decode::<([u8; 8], u16)>()? {
            (_, VERSION) => Ok(reader),
            (_, version) => Err(FileError::Version(version)),
        }
    }

    /// Reads and checks the next frame, and returns its body.
    pub fn advance(&mut self) -> Result<&[u8], FileError> {
        self.at = self.end;
        self.fill(HEAD_BYTES)?;
        let (len, sum): (u32, [u8; 4]) = self.decode()?;
        if len as usize > limits::MESSAGE_BYTES {
            return Err(self.damaged());
        }
        self.fill(len as usize)?;
        if checksum(self.at, &self.body) == sum { Ok(&self.body) } else { Err(self.damaged()) }
    }

    /// The record in the frame that was read last.
    pub fn decode<T: BorshDeserialize>(&self) -> Result<T, FileError> {
        decode(&self.body).map_err(|_| self.damaged())
    }

    pub fn next<T: BorshDeserialize>(&mut self) -> Result<T, FileError> {
        self.advance()?;
        self.decode()
    }

    /// Checks that nothing follows the frame that was read last.
    pub fn expect_end(&mut self) -> Result<(), FileError> {
        match self.file.read(&mut [0]).map_err(FileError::Io)? {
            0 => Ok(()),
            _ => Err(FileError::Damaged(self.end)),
        }
    }

    pub fn damaged(&self) -> FileError {
        FileError::Damaged(self.at)
    }

    fn fill(&mut self, len: usize) -> Result<(), FileError> {
        self.body.clear();
        self.body.reserve_exact(len);
        let read = self.file.by_ref().take(len as u64).read_to_end(&mut self.body).map_err(FileError::Io)?;
        self.end += read as u64;
        if read == len { Ok(()) } else { Err(FileError::CutShort(self.end)) }
    }
}

impl<R: Seek> FrameReader<R> {
    /// Makes the frame at `offset` the next one.
    pub fn go_to(&mut self, offset: u64) -> Result<(), FileError> {
        self.file.seek_relative(offset as i64 - self.end as i64).map_err(FileError::Io)?;
        self.end = offset;
        Ok(())
    }
}
