//! What the checker keeps of a write or an entry.
//!
//! Digests have 64 bits. They are compared within one namespace, where 12 million writes collide
//! by chance once in 250,000 runs. They are no defence against a node that searches for collisions.

use borsh::{BorshDeserialize, BorshSerialize};
use keelway_format::{Entry, Fingerprint, Hashed, NsId, Seq, Time, encode_into};
use std::cell::RefCell;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct Digest(pub u64);

impl Digest {
    fn of_hash(hash: &[u8]) -> Self {
        Self(u64::from_be_bytes(std::array::from_fn(|at| hash[at])))
    }

    pub fn of_ns(ns: NsId) -> Self {
        Self(xxhash_rust::xxh3::xxh3_64(&ns.0))
    }

    pub fn of_identity(fingerprint: Fingerprint) -> Self {
        Self::of_hash(&fingerprint.0)
    }

    /// Covers every byte of the entry, its number included. It is far cheaper than a leaf hash,
    /// since every reader computes it for every entry.
    pub fn of_entry(entry: &Entry) -> Self {
        thread_local!(static BYTES: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) });
        BYTES.with_borrow_mut(|bytes| {
            bytes.clear();
            let (body, signers) = (&entry.write.body, &entry.write.signers);
            match body.action.atomic() {
                // The later payloads are those of other entries.
                Some(batch) => {
                    encode_into(
                        &(entry.seq, entry.time, body.ns, body.id, &body.order, body.expect_seq),
                        bytes,
                    );
                    encode_into(&(batch.index(), batch.count(), entry.write.payload(), signers), bytes);
                }
                None => encode_into(entry, bytes),
            }
            Self(xxhash_rust::xxh3::xxh3_64(bytes))
        })
    }
}

/// Covers every byte of an entry, for comparing copies of it.
pub fn entry_digest(entry: &Entry) -> u64 {
    Digest::of_entry(entry).0
}

/// All that the checker needs to know of a write that was sent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct WriteDigest {
    pub(crate) ns: Digest,
    /// Of the exact bytes, signatures included.
    pub(crate) bytes: Digest,
    pub(crate) identity: Digest,
    pub(crate) content: Digest,
}

impl WriteDigest {
    pub fn of(write: &Hashed) -> Self {
        Self {
            ns: Digest::of_ns(write.body.ns),
            bytes: Digest::of_hash(&write.hash.0),
            identity: Digest::of_identity(write.fingerprint),
            content: Digest::of_hash(&write.content.0),
        }
    }
}

/// An entry of a final log, hashed. Hashing is most of the checker's work, and making these on
/// many threads spreads it.
#[derive(Clone, Debug)]
pub struct Logged {
    pub(crate) seq: Seq,
    pub(crate) time: Time,
    pub(crate) write: Hashed,
    /// None if the entry came without its payload.
    pub(crate) digest: Option<Digest>,
}

impl Logged {
    /// The entry's time, and its [`entry_digest`] unless it came without its payload.
    pub fn stamp(&self) -> (Time, Option<u64>) {
        (self.time, self.digest.map(|digest| digest.0))
    }
}

impl From<Entry> for Logged {
    fn from(entry: Entry) -> Self {
        let digest = (!entry.write.is_stripped()).then(|| Digest::of_entry(&entry));
        Self { seq: entry.seq, time: entry.time, write: Hashed::new(entry.write), digest }
    }
}
