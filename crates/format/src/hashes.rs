//! Hashes many values at once. With AVX-512, sixteen of one length take about as long as four do singly.

use crate::certificate::Item;
use crate::codec::encode_into;
use crate::ids::{Domain, Hash};
use crate::write::{Author, Fingerprint, Hashed, Write};
use crate::{Invitation, Plain};
use borsh::BorshSerialize;
use commonware_cryptography::{Hasher, Sha256};

/// Fewer values than this gain nothing by being hashed together.
pub(crate) const FEW: usize = 8;
/// So many are encoded before they are hashed, which keeps them in the nearest cache.
const TOGETHER: usize = 128;
/// A longer payload is hashed where it lies.
const COPIED_BYTES: usize = 1 << 10;

impl Hash {
    /// [`Hash::of`] for each value.
    pub(crate) fn of_each(
        domain: Domain,
        mut values: impl ExactSizeIterator<Item: BorshSerialize>,
    ) -> Vec<Self> {
        let (mut hashes, mut bytes) = (Vec::with_capacity(values.len()), Vec::new());
        while values.len() >= FEW {
            let (count, mut ends) = (values.len().min(TOGETHER), [0; TOGETHER + 1]);
            bytes.clear();
            bytes.reserve(count * 144);
            for (end, value) in ends[1..].iter_mut().zip(&mut values) {
                encode_into(&(domain as u8, value), &mut bytes);
                *end = bytes.len();
            }
            let messages = Vec::from_iter(ends[..=count].windows(2).map(|ends| &bytes[ends[0]..ends[1]]));
            let digests = Sha256::hash_many(&messages, &commonware_parallel::Sequential);
            hashes.extend(digests.iter().map(|digest| Self(digest.0)));
        }
        hashes.extend(values.map(|value| Self::of(domain, &value)));
        hashes
    }
}

/// [`Item::leaf`] for each item.
pub fn item_leaves<T: Item>(items: impl ExactSizeIterator<Item = T>) -> Vec<Hash> {
    Hash::of_each(Domain::Item, items.map(|item| (T::KIND, item)))
}

impl Hashed {
    /// [`Hashed::new`] for each write.
    pub fn all(writes: Vec<Write>) -> impl ExactSizeIterator<Item = Self> {
        let is_small =
            |write: &Write| Plain::of(write).is_some_and(|plain| plain.payload.len() <= COPIED_BYTES);
        let small = Vec::from_iter(writes.iter().filter(|write| writes.len() >= FEW && is_small(write)));
        let payloads = small.iter().map(|write| write.payload().expect("a plain write has a payload"));
        let contents = Hash::of_each(Domain::Payload, payloads);
        let bodies = small.iter().zip(&contents).map(|(write @ Write { body, .. }, content)| {
            (&body.ns, write.author(), &body.id, &body.order, &body.expect_seq, content, None::<&Invitation>)
        });
        let digests = Hash::of_each(Domain::Body, bodies);
        let hashes =
            Hash::of_each(Domain::Write, digests.iter().zip(small.iter().map(|write| &write.signers)));
        let identity = |write: &&Write| -> (Author, _) { (write.author(), write.body.id) };
        let identities = Hash::of_each(Domain::Identity, small.iter().map(identity));
        let mut places = 0..small.len();
        writes.into_iter().map(move |write| match is_small(&write).then(|| places.next()).flatten() {
            Some(at) => {
                let fingerprint = Fingerprint(identities[at].short());
                Self {
                    write,
                    content: contents[at],
                    digest: digests[at],
                    hash: hashes[at],
                    fingerprint,
                    after: None,
                }
            }
            None => Self::new(write),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::plain::tests::mixed_writes;

    #[test]
    fn writes_have_the_same_hashes_together_as_alone() {
        for count in [0, 1, FEW, 40, 3 * TOGETHER + 5] {
            let writes = mixed_writes(count as u64);
            assert!(Hashed::all(writes.clone()).eq(writes.into_iter().map(Hashed::new)));
        }
    }
}
