//! An atomic batch: several payloads in one write, each of which becomes an entry.
//!
//! The payloads are hashed in a chain that starts from a salt, and the signature covers its last link. So the link
//! before any payload stands for all the earlier ones, and confirms no guess at them. That one form is what a writer
//! sends, what a page starts with in the middle of a batch, what a trim leaves of one, and what each entry holds.

use crate::codec::invalid;
use crate::ids::{Domain, Hash};
use crate::limits::BATCH_ENTRIES;
use crate::write::Body;
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use sha2::{Digest, Sha256};
use std::{io, ops::Range, sync::OnceLock};

/// Each payload follows its length.
const LENGTH_BYTES: usize = 4;

/// A batch from one of its entries on.
#[derive(Clone, Debug)]
pub struct AtomicBatch {
    count: u32,
    index: u32,
    /// The link before payload `index`, or the last link if it is stripped.
    link: Hash,
    /// The encodings of the payloads from `index` on. Empty if it is stripped.
    encoded: Bytes,
    /// The first of those payloads.
    payload: Bytes,
    last_link: OnceLock<Hash>,
}

/// Takes the first payload off `rest`, with its length before it.
fn take_encoded<'a>(rest: &mut &'a [u8]) -> Option<&'a [u8]> {
    let len = u32::from_le_bytes(*rest.first_chunk()?) as usize;
    rest.split_off(..len.checked_add(LENGTH_BYTES)?)
}

fn next_link(link: Hash, encoded: &[u8]) -> Hash {
    Hash(
        Sha256::new_with_prefix([Domain::Link as u8])
            .chain_update(link.0)
            .chain_update(encoded)
            .finalize()
            .into(),
    )
}

impl Body {
    /// Whether it is a batch that an ordered writer made of single writes. Consumers may divide such a one.
    pub fn is_gathered(&self) -> bool {
        self.order.nonce() == Some(AtomicBatch::GATHERED) && self.action.atomic().is_some()
    }
}

impl AtomicBatch {
    /// The nonce of a [signing](crate::Order::Signing) that marks a batch as [gathered](Body::is_gathered).
    pub const GATHERED: u64 = u64::from_be_bytes(*b"gathered");

    fn of(count: u32, index: u32, link: Hash, encoded: Bytes, last_link: OnceLock<Hash>) -> Self {
        let first = take_encoded(&mut &encoded[..]).map(|first| encoded.slice(LENGTH_BYTES..first.len()));
        Self { count, index, link, payload: first.unwrap_or_default(), encoded, last_link }
    }

    /// A whole batch, which gets its salt when it is signed.
    pub(crate) fn new(payloads: impl IntoIterator<Item: AsRef<[u8]>>) -> Self {
        let (mut count, mut encoded) = (0u32, Vec::new());
        for payload in payloads {
            crate::encode_into(payload.as_ref(), &mut encoded);
            count = count.saturating_add(1);
        }
        Self::of(count, 0, Hash::default(), encoded.into(), OnceLock::new())
    }

    pub(crate) fn set_salt(&mut self, salt: Hash) {
        if self.link != salt {
            (self.link, self.last_link) = (salt, OnceLock::new());
        }
    }

    /// The entries of the whole batch.
    pub fn count(&self) -> u32 {
        self.count
    }

    /// The place in the batch of the entry that this starts with, from 0.
    pub fn index(&self) -> u32 {
        self.index
    }

    /// The places of the entries that this stands for.
    pub fn places(&self) -> Range<u32> {
        self.index..self.count
    }

    pub fn is_last(&self) -> bool {
        self.index + 1 == self.count
    }

    pub(crate) fn is_stripped(&self) -> bool {
        self.encoded.is_empty()
    }

    pub(crate) fn payload(&self) -> Option<&Bytes> {
        (!self.is_stripped()).then_some(&self.payload)
    }

    fn each_encoded(&self) -> impl Iterator<Item = &[u8]> {
        let mut rest = &self.encoded[..];
        std::iter::from_fn(move || take_encoded(&mut rest))
    }

    pub(crate) fn payloads(&self) -> impl Iterator<Item = &[u8]> {
        self.each_encoded().map(|encoded| &encoded[LENGTH_BYTES..])
    }

    pub(crate) fn payload_bytes(&self) -> usize {
        self.encoded.len().saturating_sub(LENGTH_BYTES * self.places().len())
    }

    pub(crate) fn last_link(&self) -> Hash {
        *self.last_link.get_or_init(|| self.each_encoded().fold(self.link, next_link))
    }

    pub(crate) fn content(&self) -> Hash {
        Hash::of(Domain::Batch, &(self.count, self.last_link()))
    }

    pub(crate) fn stripped(&self) -> Self {
        Self::of(self.count, self.index, self.last_link(), Bytes::new(), OnceLock::new())
    }

    /// The batch from `entries` later on, which must leave one.
    pub(crate) fn skip(&self, entries: u32) -> Self {
        let passed = self.each_encoded().take(entries as usize);
        let (link, bytes) =
            passed.fold((self.link, 0), |(link, bytes), one| (next_link(link, one), bytes + one.len()));
        Self::of(self.count, self.index + entries, link, self.encoded.slice(bytes..), self.last_link.clone())
    }

    /// The batch from each of its entries on. Each payload is hashed once for them all, and none is copied.
    pub(crate) fn each(&self) -> impl Iterator<Item = Self> {
        let (mut link, mut at) = (self.link, 0);
        let before = |encoded: &[u8]| {
            let before = (link, at);
            (link, at) = (next_link(link, encoded), at + encoded.len());
            before
        };
        let starts = Vec::from_iter(self.each_encoded().map(before));
        _ = self.last_link.set(link);
        self.places().zip(starts).map(move |(index, (before, at))| {
            Self::of(self.count, index, before, self.encoded.slice(at..), link.into())
        })
    }
}

impl PartialEq for AtomicBatch {
    fn eq(&self, other: &Self) -> bool {
        (self.count, self.index, self.link, &self.encoded)
            == (other.count, other.index, other.link, &other.encoded)
    }
}

impl Eq for AtomicBatch {}

impl BorshSerialize for AtomicBatch {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.count, self.index, self.link, &self.encoded[..]).serialize(writer)
    }
}

impl BorshDeserialize for AtomicBatch {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (count, index, link, encoded): (u32, u32, Hash, Vec<u8>) =
            BorshDeserialize::deserialize_reader(reader)?;
        if !(2..=BATCH_ENTRIES).contains(&count) || index >= count {
            return Err(invalid("a batch has 2 to 1,024 entries, and starts at one of them"));
        }
        let mut rest = &encoded[..];
        if !(rest.is_empty() || (index..count).all(|_| take_encoded(&mut rest).is_some()) && rest.is_empty())
        {
            return Err(invalid("a batch's payloads do not match its count"));
        }
        Ok(Self::of(count, index, link, encoded.into(), OnceLock::new()))
    }
}
