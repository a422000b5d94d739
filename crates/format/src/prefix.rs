//! ID prefixes. A committee is named by its prefix, and owns the IDs for which it is the longest.

use crate::codec::invalid;
use crate::ids::NsId;
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::{BTreeMap, BTreeSet};
use std::{fmt, io, ops::RangeInclusive};

/// The first `len` bits of an ID. A prefix sorts directly before the longer ones that it covers.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Prefix {
    bits: [u8; 32],
    len: u16,
}

impl Prefix {
    pub const WHOLE_ID_BITS: u16 = 256;

    /// The first `len` bits of `id`, or all of them.
    pub fn of(id: NsId, len: u16) -> Self {
        let len = len.min(Self::WHOLE_ID_BITS);
        let mut bits = id.0;
        for (half, before) in bits.as_chunks_mut().0.iter_mut().zip([0, 128]) {
            let dropped = u128::MAX.checked_shr(len.saturating_sub(before).into()).unwrap_or(0);
            *half = (u128::from_be_bytes(*half) & !dropped).to_be_bytes();
        }
        Self { bits, len }
    }

    pub fn whole(id: NsId) -> Self {
        Self::of(id, Self::WHOLE_ID_BITS)
    }

    /// The `index`th of the prefixes that are `len` bits long, for `len` up to 32.
    pub fn nth(index: u32, len: u16) -> Self {
        let mut id = NsId::default();
        id.0[..4].copy_from_slice(&((u64::from(index) << (32 - len)) as u32).to_be_bytes());
        Self::of(id, len)
    }

    pub fn bit_len(&self) -> u16 {
        self.len
    }

    pub fn covers(&self, id: NsId) -> bool {
        Self::of(id, self.len) == *self
    }

    /// Whether `other` is longer and starts with this.
    pub fn is_above(&self, other: &Self) -> bool {
        self.len < other.len && self.covers(NsId(other.bits))
    }

    pub fn ids(&self) -> RangeInclusive<NsId> {
        NsId(self.bits)..=NsId(std::array::from_fn(|at| self.bits[at] | !mask(self.len, at)))
    }
}

fn mask(len: u16, byte: usize) -> u8 {
    (0xff00u16 >> usize::from(len).saturating_sub(8 * byte).min(8)) as u8
}

/// Hexadecimal digits and the length in bits, as in `a8/5`.
impl fmt::Display for Prefix {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&format!("{}/{}", hex::encode(&self.bits[..self.len.div_ceil(8).max(1).into()]), self.len))
    }
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("a prefix is hexadecimal bytes and a length in bits, as in a8/5, with no bit set past that length")]
pub struct ParsePrefixError;

impl std::str::FromStr for Prefix {
    type Err = ParsePrefixError;
    fn from_str(text: &str) -> Result<Self, ParsePrefixError> {
        let (digits, len) = text.split_once('/').ok_or(ParsePrefixError)?;
        let id: NsId = format!("{digits:0<64}").parse().map_err(|_| ParsePrefixError)?;
        let given = Self { bits: id.0, len: len.parse().map_err(|_| ParsePrefixError)? };
        if Self::of(id, given.len) == given { Ok(given) } else { Err(ParsePrefixError) }
    }
}

impl serde::Serialize for Prefix {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de> serde::Deserialize<'de> for Prefix {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        <String as serde::Deserialize>::deserialize(deserializer)?.parse().map_err(serde::de::Error::custom)
    }
}

impl fmt::Debug for Prefix {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl BorshSerialize for Prefix {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.len.serialize(writer)?;
        writer.write_all(&self.bits[..self.len.div_ceil(8).into()])
    }
}

impl BorshDeserialize for Prefix {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (len, mut bits) = (u16::deserialize_reader(reader)?, [0; 32]);
        reader
            .read_exact(bits.get_mut(..len.div_ceil(8).into()).ok_or_else(|| invalid("prefix too long"))?)?;
        let prefix = Self { bits, len };
        if Self::of(NsId(bits), len) == prefix {
            Ok(prefix)
        } else {
            Err(invalid("bits past a prefix's end"))
        }
    }
}

/// A map from prefixes that finds the longest one that covers an ID.
#[derive(Clone, Debug)]
pub struct PrefixMap<T> {
    values: BTreeMap<Prefix, T>,
    /// Every length that a key has had.
    lens: BTreeSet<u16>,
}

impl<T> Default for PrefixMap<T> {
    fn default() -> Self {
        Self { values: BTreeMap::new(), lens: BTreeSet::new() }
    }
}

impl<T> std::ops::Deref for PrefixMap<T> {
    type Target = BTreeMap<Prefix, T>;
    fn deref(&self) -> &Self::Target {
        &self.values
    }
}

impl<T> PrefixMap<T> {
    pub fn insert(&mut self, prefix: Prefix, value: T) -> Option<T> {
        self.lens.insert(prefix.len);
        self.values.insert(prefix, value)
    }

    pub fn remove(&mut self, prefix: &Prefix) -> Option<T> {
        self.values.remove(prefix)
    }

    pub fn get_mut(&mut self, prefix: &Prefix) -> Option<&mut T> {
        self.values.get_mut(prefix)
    }

    /// The entries that cover `id`, longest first.
    pub fn covering(&self, id: NsId) -> impl Iterator<Item = (&Prefix, &T)> {
        self.lens.iter().rev().filter_map(move |len| self.values.get_key_value(&Prefix::of(id, *len)))
    }

    pub fn longest(&self, id: NsId) -> Option<(&Prefix, &T)> {
        self.covering(id).next()
    }
}

impl<T> FromIterator<(Prefix, T)> for PrefixMap<T> {
    fn from_iter<I: IntoIterator<Item = (Prefix, T)>>(entries: I) -> Self {
        let values: BTreeMap<Prefix, T> = entries.into_iter().collect();
        Self { lens: values.keys().map(|prefix| prefix.len).collect(), values }
    }
}
