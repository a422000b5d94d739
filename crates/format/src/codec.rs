//! The one encoding.

use crate::{Write, limits};
use borsh::{BorshDeserialize, BorshSerialize};
use std::io::{self, Read};

/// It is above each such list's own limit, so that a write which is a little over that is told `malformed`.
const SHORT_LIST: usize = 32;
const LONG_LIST: &str = "a list is far over its limit";

/// Bytes that are not the encoding of the expected value.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("malformed bytes: {0}")]
pub struct DecodeError(pub String);

impl From<std::io::Error> for DecodeError {
    fn from(error: std::io::Error) -> Self {
        Self(error.to_string())
    }
}

pub fn encode<T: BorshSerialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut bytes = Vec::new();
    encode_into(value, &mut bytes);
    bytes
}

pub fn encode_into<T: BorshSerialize + ?Sized>(value: &T, bytes: &mut Vec<u8>) {
    value.serialize(bytes).expect("a value under 4 GiB encodes into memory");
}

/// Decodes one value that fills `bytes`.
pub fn decode<T: BorshDeserialize>(bytes: &[u8]) -> Result<T, DecodeError> {
    Ok(borsh::from_slice(bytes)?)
}

/// Decodes values that stand back to back and fill `bytes`.
pub fn decode_all<T: BorshDeserialize>(mut bytes: &[u8]) -> Result<Vec<T>, DecodeError> {
    let mut values = Vec::new();
    while !bytes.is_empty() {
        values.push(T::deserialize(&mut bytes)?);
    }
    Ok(values)
}

/// Decodes a list whose items take much more memory than bytes, unless it has over `MOST` of them.
fn at_most<const MOST: usize, T: BorshDeserialize>(reader: &mut impl Read) -> io::Result<Vec<T>> {
    let count = u32::deserialize_reader(reader)? as usize;
    if count > MOST {
        return Err(invalid(LONG_LIST));
    }
    let mut items = Vec::with_capacity(count.min(SHORT_LIST));
    for _ in 0..count {
        items.push(T::deserialize_reader(reader)?);
    }
    Ok(items)
}

/// Decodes a list of changes, settings or sites.
pub(crate) fn short_list<T: BorshDeserialize>(reader: &mut impl Read) -> io::Result<Vec<T>> {
    at_most::<SHORT_LIST, T>(reader)
}

/// Decodes a list of committees, which a founding or a decree must be able to hold.
pub(crate) fn committee_list<T: BorshDeserialize>(reader: &mut impl Read) -> io::Result<Vec<T>> {
    // All but a few hundred prefixes take four bytes or more.
    at_most::<{ limits::WRITE_BYTES / 4 }, T>(reader)
}

/// Decodes a list of writes, unless they take far more memory than the largest message.
pub(crate) fn write_list(reader: &mut impl Read) -> io::Result<Vec<Write>> {
    let (count, mut bytes) = (u32::deserialize_reader(reader)?, 0);
    let next = |_| {
        let write = Write::deserialize_reader(reader)?;
        bytes += size_of::<Write>() + write.memory_bytes();
        if bytes > 2 * limits::MESSAGE_BYTES { Err(invalid(LONG_LIST)) } else { Ok(write) }
    };
    (0..count).map(next).collect()
}

pub(crate) fn invalid(why: &'static str) -> std::io::Error {
    std::io::Error::new(std::io::ErrorKind::InvalidData, why)
}
