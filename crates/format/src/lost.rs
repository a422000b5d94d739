//! A revocation that a recovery has left out, as the roster keeps it for the namespace's owners.
//!
//! Anybody can read the roster. So it is encrypted under the hash of the namespace's signed creation, which only those
//! who can read its policy know.

use crate::ids::{Domain, Hash};
use crate::write::Write;
use crate::{decode, encode};
use borsh::{BorshDeserialize, BorshSerialize};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LostRevocation {
    /// The same for all of one namespace.
    pub label: Hash,
    /// It proves the text, and sets its key stream apart.
    check: Hash,
    text: Vec<u8>,
}

impl LostRevocation {
    pub fn new(revocation: &Write, creation: &Write) -> Self {
        let (key, text) = (creation.hash(), encode(revocation));
        let check = Hash::of(Domain::LostCheck, &(key, &text));
        Self { label: Self::label_of(creation), check, text: mask(text, key, check) }
    }

    pub fn label_of(creation: &Write) -> Hash {
        Hash::of(Domain::LostLabel, &creation.hash())
    }

    /// The write, whose signatures and rights are the caller's to check.
    pub fn open(&self, creation: &Write) -> Option<Write> {
        let key = creation.hash();
        let text = mask(self.text.clone(), key, self.check);
        (Hash::of(Domain::LostCheck, &(key, &text)) == self.check).then(|| decode(&text).ok())?
    }
}

fn mask(mut text: Vec<u8>, key: Hash, check: Hash) -> Vec<u8> {
    for (at, block) in (0_u32..).zip(text.chunks_mut(32)) {
        block
            .iter_mut()
            .zip(Hash::of(Domain::LostStream, &(key, check, at)).0)
            .for_each(|(byte, mask)| *byte ^= mask);
    }
    text
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Action, Body, NsId, SecretKey, Time, WriteId};

    #[test]
    fn it_opens_only_whole_and_under_its_own_creation() {
        let [revocation, creation, other] = ["a secret of some length", "one", "another"].map(|text| {
            let id = WriteId::Named { deadline: Time(1), name: [0; 16] };
            Body::new(NsId([1; 32]), id, Action::data(text)).sign(&SecretKey::from_seed([2; 32]))
        });
        let lost = LostRevocation::new(&revocation, &creation);
        assert_eq!((lost.open(&creation), lost.open(&other)), (Some(revocation), None));
        let bytes = encode(&lost);
        assert!(!bytes.windows(6).any(|part| part == b"secret"));
        for at in size_of::<Hash>()..bytes.len() {
            let flipped = [&bytes[..at], &[bytes[at] ^ 1], &bytes[at + 1..]].concat();
            assert_eq!(decode::<LostRevocation>(&flipped).ok().and_then(|lost| lost.open(&creation)), None);
            assert!(decode::<LostRevocation>(&bytes[..at]).is_err());
        }
    }
}
