//! What must be in the log before a write.
//!
//! An automatic ID that a client has just drawn is saved by that client or by nobody, so naming it is enough. A name
//! is not like that: an earlier run, or another holder of the key, may save it with none of the writes before it. So
//! a writer gives each signing of such an ID a nonce, and the next write names the ID and the nonce.

use crate::ids::{Domain, Hash};
use crate::seen::IdKey;
use crate::write::{Author, Fingerprint, WriteId};
use borsh::{BorshDeserialize, BorshSerialize};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Order {
    Free,
    /// The same author must have saved this ID, by any signing.
    After(WriteId),
    /// A later write can wait for this very signing, by its `nonce`. A signing that is answered as a duplicate is
    /// not in the log, and lets no such write land.
    Signing {
        nonce: u64,
        after: Option<Box<Predecessor>>,
    },
}

/// An earlier write by the same author.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Predecessor {
    pub id: WriteId,
    /// The nonce of the one signing that counts. Without it, any does.
    pub signing: Option<u64>,
}

// The box keeps an ordinary write as small in memory as one that can only name an ID.
const _: () = assert!(size_of::<Order>() == size_of::<Option<WriteId>>());

impl Order {
    pub fn predecessor(&self) -> Option<Predecessor> {
        match self {
            Self::Free => None,
            Self::After(id) => Some(Predecessor { id: *id, signing: None }),
            Self::Signing { after, .. } => after.as_deref().copied(),
        }
    }

    /// The nonce by which a later write can name this signing.
    pub fn nonce(&self) -> Option<u64> {
        if let Self::Signing { nonce, .. } = self { Some(*nonce) } else { None }
    }
}

impl From<Option<WriteId>> for Order {
    fn from(after: Option<WriteId>) -> Self {
        after.map_or(Self::Free, Self::After)
    }
}

impl Predecessor {
    /// Where it is filed once it is saved.
    pub fn key(&self, author: Author) -> IdKey {
        let key = self.id.key(author);
        self.signing.map_or(key, |nonce| key.of_signing(nonce))
    }
}

impl IdKey {
    /// Where one signing of this ID is filed. An ID lands once, so this is filed at most once too.
    pub(crate) fn of_signing(self, nonce: u64) -> Self {
        Self {
            fingerprint: Fingerprint(Hash::of(Domain::Signing, &(self.fingerprint, nonce)).short()),
            ..self
        }
    }
}
