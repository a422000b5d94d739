//! What a client remembers of the stewards.
//!
//! It keeps the first account of the latest rotations. That node may have lied by leaving a decree out, and a recovery
//! may have lost a rotation. So a decree also counts once the nodes at two of the user's URLs have listed it.

use keelway_format::{FirstPolicy, Hash, ProofError, ProvenDecree, Stewardship};
use std::collections::BTreeMap;

const WITNESSES: usize = 2;

#[derive(Default)]
pub(crate) struct Stewards {
    pub known: Stewardship,
    /// The decrees that the node at each URL last listed.
    listed: BTreeMap<String, Vec<Hash>>,
}

impl Stewards {
    pub fn hear(
        &mut self,
        url: Option<&str>,
        told: Stewardship,
        founding: &FirstPolicy,
    ) -> Result<(), ProofError> {
        self.listed.extend(url.map(|url| (url.into(), told.decrees.clone())));
        if told.rotations.strip_prefix(&self.known.rotations[..]).is_some_and(|new| !new.is_empty()) {
            told.check(founding)?;
            self.known = told;
        }
        Ok(())
    }

    pub fn check(&self, new: &ProvenDecree, founding: &FirstPolicy) -> Result<(), ProofError> {
        let name = new.proof.name();
        let is_believed = self.known.admits(new, founding)?
            || self.listed.values().filter(|names| names.contains(&name)).count() >= WITNESSES
            || !keelway_marks::rule("clients-remember-stewards");
        if is_believed { Ok(()) } else { Err(ProofError::FormerStewards { era: new.decree.era }) }
    }
}
