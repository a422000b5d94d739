//! The one encoding.

use borsh::{BorshDeserialize, BorshSerialize};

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

pub(crate) fn invalid(why: &'static str) -> std::io::Error {
    std::io::Error::new(std::io::ErrorKind::InvalidData, why)
}
