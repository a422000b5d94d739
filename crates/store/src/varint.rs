//! Numbers that take fewer bytes the smaller they are: seven bits to a byte, lowest first.

use borsh::io::{self, Read, Write};
use borsh::{BorshDeserialize, BorshSerialize};

const MAX_BYTES: usize = 10;

#[derive(Clone, Copy)]
pub(crate) struct Varint(pub u64);

impl Varint {
    #[inline]
    pub fn push(self, bytes: &mut Vec<u8>) {
        self.emit(|byte| bytes.push(byte));
    }

    /// Takes a number off the start of `bytes`.
    #[inline]
    pub fn take(bytes: &mut &[u8]) -> Option<u64> {
        Self::gather(|| bytes.split_off_first().copied())
    }

    /// Reads a number that must fit `T`.
    pub fn read<T: TryFrom<u64>>(reader: &mut impl Read) -> io::Result<T> {
        let number = Self::gather(|| u8::deserialize_reader(reader).ok());
        number.and_then(|number| number.try_into().ok()).ok_or_else(|| io::ErrorKind::InvalidData.into())
    }

    #[inline]
    fn emit(mut self, mut put: impl FnMut(u8)) {
        while self.0 >= 0x80 {
            put(self.0 as u8 | 0x80);
            self.0 >>= 7;
        }
        put(self.0 as u8);
    }

    #[inline]
    fn gather(mut next: impl FnMut() -> Option<u8>) -> Option<u64> {
        let mut number = 0;
        for place in 0..MAX_BYTES {
            let byte = next()?;
            number |= u64::from(byte & 0x7f) << (7 * place);
            if byte < 0x80 {
                return Some(number);
            }
        }
        None
    }
}

impl BorshSerialize for Varint {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let (mut bytes, mut len) = ([0; MAX_BYTES], 0);
        self.emit(|byte| (bytes[len], len) = (byte, len + 1));
        writer.write_all(&bytes[..len])
    }
}

impl BorshDeserialize for Varint {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        Self::read(reader).map(Self)
    }
}
