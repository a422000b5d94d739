//! What the roster's entries say of recoveries: its decrees, and the rotations of stewards that prove them.

use crate::Record;
use keelway_format::{Action, Change, Decree, DecreeProof, Era, Write, decode};
use std::collections::BTreeSet;

#[derive(Clone, Debug, Default)]
pub struct Recoveries {
    /// See [`DecreeProof::rotations`].
    pub rotations: Vec<Write>,
    /// The eras whose decrees are entries.
    pub eras: BTreeSet<Era>,
    /// The era of the roster's own latest `Resume`.
    pub resumed: Era,
}

impl Recoveries {
    pub(crate) fn decrees_in(&self, write: &Write) -> Vec<DecreeProof> {
        match write.payload().and_then(|payload| decode(payload).ok()) {
            Some(Record::Decree(decree)) if decree.is_well_formed() => {
                vec![DecreeProof { rotations: self.rotations.clone(), write: write.clone() }]
            }
            Some(Record::Decrees(earlier)) => earlier,
            _ => Vec::new(),
        }
    }

    /// Takes in an entry's write and the decrees that it records. Returns whether it changes anything.
    pub(crate) fn take(&mut self, write: &Write, decrees: Vec<DecreeProof>) -> bool {
        if DecreeProof::is_rotation(write) {
            self.rotations.push(write.clone());
            return true;
        }
        if let Action::Change(change) = &write.body.action
            && let Change::Resume { era, .. } = **change
        {
            self.resumed = era;
            return true;
        }
        self.eras
            .extend(decrees.iter().filter_map(|proof| Decree::of(&proof.write)).map(|decree| decree.era));
        !decrees.is_empty()
    }
}
