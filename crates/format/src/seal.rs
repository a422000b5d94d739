//! Lets one node vouch for a value to another, through a third that neither trusts.

use crate::ids::{Domain, Hash};
use borsh::{BorshDeserialize, BorshSerialize};

/// A random secret that two nodes share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SealKey(pub u128);

/// It is short, since each guess at one costs a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Seal([u8; 8]);

impl SealKey {
    /// What stands for a long value under many seals.
    pub fn digest(value: &impl BorshSerialize) -> Hash {
        Hash::of(Domain::Seal, value)
    }

    pub fn seal(self, value: &impl BorshSerialize) -> Seal {
        Seal(Hash::of(Domain::Seal, &(self, value)).short())
    }
}
