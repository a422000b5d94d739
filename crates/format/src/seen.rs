//! What a namespace remembers of each saved write, so that none lands twice.

use crate::ids::{Seq, Time};
use crate::write::{Author, Fingerprint, Hashed, WriteId};
use borsh::{BorshDeserialize, BorshSerialize};

/// The automatic IDs whose deadlines fall in one span of 256 ms. They leave memory together.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct Bucket(pub u64);

impl Bucket {
    pub fn of(deadline: Time) -> Self {
        Self(deadline.0 >> 8)
    }
}

/// Where a write's identity is filed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct IdKey {
    /// None for a named ID.
    pub bucket: Option<Bucket>,
    pub fingerprint: Fingerprint,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Seen {
    pub seq: Seq,
    /// The start of the content's hash, which tells a retry from a conflict.
    pub content: [u8; 24],
}

impl Seen {
    /// Whether this is filed for one signing of an ID, beside what is filed for the ID itself. It has no content.
    pub fn is_signing(&self) -> bool {
        self.content == [0; 24]
    }
}

impl WriteId {
    pub fn key(&self, author: Author) -> IdKey {
        IdKey { bucket: self.bucket(), fingerprint: self.fingerprint(author) }
    }

    fn bucket(&self) -> Option<Bucket> {
        matches!(self, Self::Auto { .. }).then(|| Bucket::of(self.deadline()))
    }
}

impl Hashed {
    pub fn id_key(&self) -> IdKey {
        IdKey { bucket: self.body.id.bucket(), fingerprint: self.fingerprint }
    }

    /// What is filed of this write once it is entry `seq`: its ID, and its signing if a later write can name that.
    pub fn rows_at(&self, seq: Seq) -> impl Iterator<Item = (IdKey, Seen)> + use<> {
        let key = self.id_key();
        let signing =
            self.body.order.nonce().map(|nonce| (key.of_signing(nonce), Seen { seq, content: [0; 24] }));
        std::iter::once((key, self.seen_at(seq))).chain(signing)
    }

    pub fn seen_at(&self, seq: Seq) -> Seen {
        Seen { seq, content: self.content.short() }
    }
}
