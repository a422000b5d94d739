//! What a client remembers of the stewards.
//!
//! It keeps the first account of the latest rotations. That node may have lied by leaving a decree out, and a recovery
//! may have lost a rotation. So a decree also counts once the nodes at two of the user's URLs have listed it.
//! A decree that it accepts ends the rotations which that recovery lost, and no account from before it brings them back.

use keelway_format::{Directory, FirstPolicy, ProofError, ProvenDecree, Stewardship};
use std::collections::BTreeMap;

const WITNESSES: usize = 2;

#[derive(Default)]
pub(crate) struct Stewards {
    pub known: Stewardship,
    /// The account that the node at each URL last gave.
    told: BTreeMap<String, Stewardship>,
}

impl Stewards {
    pub fn hear(
        &mut self,
        url: Option<&str>,
        told: Stewardship,
        directory: &Directory,
    ) -> Result<(), ProofError> {
        let taken = extend(&mut self.known, &told, directory);
        self.told.extend(url.map(|url| (url.into(), told)));
        taken
    }

    /// Goes by the rotations of the directory's last decree, if that lacks some which were known before it.
    pub fn follow_last_decree(&mut self, directory: &Directory) {
        let Some(last) = directory.decrees().last().map(|known| &known.proof) else { return };
        if self.known.decrees.contains(&last.name()) || last.rotations.starts_with(&self.known.rotations) {
            return;
        }
        self.known.rotations.clone_from(&last.rotations);
        self.known.decrees.push(last.name());
        // A node gives its account as the client connects, which is before the decree is fetched.
        self.told.values().for_each(|told| drop(extend(&mut self.known, told, directory)));
    }

    pub fn check(&self, new: &ProvenDecree, founding: &FirstPolicy) -> Result<(), ProofError> {
        let name = new.proof.name();
        let is_believed = self.known.admits(new, founding)?
            || self.told.values().filter(|told| told.decrees.contains(&name)).count() >= WITNESSES
            || !keelway_marks::rule("clients-remember-stewards");
        if is_believed { Ok(()) } else { Err(ProofError::FormerStewards { era: new.decree.era }) }
    }
}

/// Takes an account that has later rotations, unless it is older than the last decree and that lacks them.
fn extend(known: &mut Stewardship, told: &Stewardship, directory: &Directory) -> Result<(), ProofError> {
    let is_later = told.rotations.strip_prefix(&known.rotations[..]).is_some_and(|new| !new.is_empty());
    let stands = |last: &ProvenDecree| {
        told.decrees.contains(&last.proof.name()) || last.proof.rotations.starts_with(&told.rotations)
    };
    if is_later && directory.decrees().last().is_none_or(stands) {
        told.check(directory.founding())?;
        known.clone_from(told);
    }
    Ok(())
}
