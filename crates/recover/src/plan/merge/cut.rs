//! A copy that has only the remains of a trim can end inside an atomic batch. That batch is lost, and not saved.
//!
//! Catch-up demands one row for each entry. So the batch's rows stay for its trimmed entries, under keys that no write has.

use super::splice::{Files, Offer};
use crate::backup::read::Data;
use crate::error::Error;
use keelway_format::{Fingerprint, Seq};
use keelway_marks::rule;
use std::io::{Read, Seek};

/// The entries that a copy has of the batch that it ends inside.
pub(super) struct Cut {
    pub first: Seq,
    last: Seq,
}

impl Cut {
    /// It reads ahead, since a batch's span may come in a later part than its ID.
    pub fn find<R: Read + Seek>(offer: &Offer, files: Files<R>) -> Result<Option<Self>, Error> {
        let (last, mut first) = (offer.claim.size, None);
        if offer.claim.floor > last && rule("recover.cut_batches_are_lost") {
            offer.read(files, |data| {
                if let Data::Remains(part) = data {
                    let mut rows = part.ids.iter().map(|(_, seen)| seen);
                    first =
                        first.or(rows.find(|row| row.seq <= last && last < row.last()).map(|row| row.seq));
                }
                Ok(())
            })?;
        }
        Ok(first.map(|first| Self { first, last }))
    }

    pub fn disown(&self, data: &mut Data) {
        let Data::Remains(part) = data else { return };
        for (key, seen) in part.ids.iter_mut().filter(|(_, seen)| seen.seq == self.first) {
            key.fingerprint = Fingerprint(crate::hash("keelway cut batch", &(*key, self.first)).short());
            *seen = seen.up_to(self.last);
        }
    }
}
