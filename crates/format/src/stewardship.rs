//! What a node tells a client of the stewards, so that former ones cannot mislead it later.
//!
//! A decree proves only the rotations that it shows. Those that were made before a rotation stay good, and nothing
//! in their bytes dates them, so the node lists the ones that it holds.

use crate::{DecreeProof, FirstPolicy, Hash, ProofError, ProvenDecree, Write};
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::BTreeSet;

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Stewardship {
    /// As [`DecreeProof::rotations`].
    #[borsh(deserialize_with = "crate::codec::write_list")]
    pub rotations: Vec<Write>,
    /// The [`DecreeProof::name`] of each decree. It is the node's word.
    pub decrees: Vec<Hash>,
}

impl DecreeProof {
    /// The same for every proof of one decree.
    pub fn name(&self) -> Hash {
        self.write.body.action.content()
    }
}

impl Stewardship {
    pub fn check(&self, founding: &FirstPolicy) -> Result<(), ProofError> {
        // Stewards who have returned to office would otherwise be put out again by a replay.
        let ids = BTreeSet::from_iter(self.rotations.iter().map(|one| one.body.id.fingerprint(one.author())));
        if ids.len() < self.rotations.len() {
            return Err(ProofError::BadDecree);
        }
        crate::decree::lineage(founding, &self.rotations).map(drop)
    }

    /// Whether a decree is listed, or signed by enough of the last stewards, or by their successors.
    pub fn admits(&self, new: &ProvenDecree, founding: &FirstPolicy) -> Result<bool, ProofError> {
        let lineage = crate::decree::lineage(founding, &self.rotations)?;
        Ok(self.decrees.contains(&new.proof.name())
            || new.lineage.starts_with(&lineage)
            || lineage.last().is_some_and(|stewards| stewards.are_signers(&new.proof.write.signers)))
    }
}
