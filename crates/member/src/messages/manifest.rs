//! What a leader tells its followers of a batch just before it sends the batch.

use borsh::{BorshDeserialize, BorshSerialize};
use keelway_format::challenge::Period;
use keelway_format::wire::{Query, Tag};
use keelway_format::{Decline, PublicKey, Time, Verdict};
use keelway_peer::{Session, Throttle};
use keelway_raft::{Index, Term};
use std::ops::RangeInclusive;

/// A manifest with more answers than this travels in parts.
pub(crate) const ANSWERS_PER_MANIFEST: usize = 16_384;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Manifest {
    pub term: Term,
    pub index: Index,
    /// The numbers of the followers that have somebody waiting for this batch, and so want its signatures.
    pub(crate) assemblers: Vec<u32>,
    pub(crate) throttle: Throttle,
    /// The latest that the time may be, if the batch's stamp may be early.
    pub latest: Option<Time>,
    /// The challenge of that doubt, so that the next leader takes the same answers.
    pub(crate) challenge: Option<(Period, Time)>,
    /// For the requests that the receiver forwarded.
    pub answers: Vec<Routed<ShortKey>>,
}

/// The start of a gateway's key, by which the member that forwarded its requests finds it. It is too long for anybody
/// to make a key that starts the same, and so be sent that gateway's answers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct ShortKey(u128);

impl ShortKey {
    pub fn of(key: PublicKey) -> Self {
        Self(u128::from_be_bytes(std::array::from_fn(|at| key.0[at])))
    }

    /// All the keys that start so.
    pub fn keys(self) -> RangeInclusive<PublicKey> {
        let filled =
            |with| PublicKey(std::array::from_fn(|at| self.0.to_be_bytes().get(at).copied().unwrap_or(with)));
        filled(0)..=filled(0xff)
    }
}

/// An answer that waits for its batch's certificate, with whom it is for.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Routed<Gateway = PublicKey> {
    pub gateway: Gateway,
    pub session: Session,
    pub tag: Tag,
    pub answer: Answer,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Answer {
    /// With its place among the batch's items.
    Verdict {
        position: u32,
        verdict: Verdict,
    },
    Declined(Decline),
    /// The policy after this section allows the query, which is answered from the section's head. The leader made the
    /// batch after the query reached it, so that head is no older than anything that the client has been told.
    Query {
        section: u32,
        query: Query,
        /// The token's key, and until when it may read.
        reader: Box<Option<(PublicKey, Time)>>,
        /// Entries that were stamped before this have aged out, though the floor may not have passed them yet.
        aged: Time,
    },
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_that_shares_fifteen_bytes_with_a_gateways_is_not_taken_for_it() {
        let (gateway, rival) =
            (PublicKey([7; 32]), PublicKey(std::array::from_fn(|at| 7 - u8::from(at == 15))));
        let keys = ShortKey::of(gateway).keys();
        assert!(keys.contains(&gateway) && !keys.contains(&rival));
    }
}
