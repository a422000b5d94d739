//! What two nodes say when one does not know the other's key.

use borsh::{BorshDeserialize, BorshSerialize};
use keelway_format::{DecreeProof, Era, Handover, NodeInfo, Prefix, Reach};
use std::sync::Arc;

/// What a node says to one that does not know its key.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Introduction {
    pub info: NodeInfo,
    /// One that the sender sits on, with the receiver if it can.
    pub committee: Prefix,
    pub chain: Vec<Handover>,
    /// The latest charters that the sender knows of the roster's committee, and of its own with the receiver.
    pub shared: Vec<Reach>,
    /// Those of all the sender's decrees.
    pub eras: Vec<Era>,
    /// The latest of them. The receiver may know no other node that holds them.
    pub decrees: Vec<Arc<DecreeProof>>,
}

/// The answer to an [`Introduction`].
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Rebuff {
    /// The introduction's committee, and how far the receiver had come on the way to it.
    pub reached: (Prefix, Reach),
    /// For a retired node, handovers that it has missed.
    pub missed: Vec<Handover>,
    /// Whether the receiver has shut the sender out as retired.
    pub is_retired: bool,
    /// Whether the receiver lacked a decree that the sender named.
    pub is_uninformed: bool,
    /// Those that the sender lacks. With no link, it has no other way to learn that it has been replaced.
    pub decrees: Vec<Arc<DecreeProof>>,
}

impl Rebuff {
    /// The longest encoding. Only a peer is asked for one.
    pub const MAX_BYTES: usize = keelway_format::limits::MESSAGE_BYTES;
}

impl Introduction {
    /// The longest encoding. Anybody can send one.
    pub const MAX_BYTES: usize = 128 << 10;
}

#[cfg(test)]
mod tests {
    use super::*;
    use keelway_format::{decode, encode};
    use rand::{RngExt, SeedableRng, rngs::ChaCha8Rng};

    /// Returns how many of the inputs decoded. They are mostly zeros, so that lengths and tags are often valid.
    fn decode_noise<T: BorshSerialize + BorshDeserialize>() -> usize {
        let mut random = ChaCha8Rng::from_seed([0; 32]);
        let decodes = |_: &usize| {
            let mut bytes = vec![0; 2048];
            for _ in 0..random.random_range(1..12) {
                bytes[random.random_range(0..300)] = random.random::<u8>() >> random.random_range(0..8);
            }
            let mut rest = &bytes[..];
            let Ok(value) = T::deserialize(&mut rest) else { return false };
            let used = &bytes[..bytes.len() - rest.len()];
            assert!(encode(&value) == used && decode::<T>(&used[..used.len() - 1]).is_err());
            true
        };
        (0..50_000).filter(decodes).count()
    }

    #[test]
    fn noise_is_refused_or_encodes_to_itself() {
        assert!(decode_noise::<Introduction>() > 1000 && decode_noise::<Rebuff>() > 1000);
    }
}
