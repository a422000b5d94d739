//! Finds the copies of entries in the journal that the index will never point to, so that they can be erased.
//!
//! A batch can be replaced by a later leader's, overtaken by a catch-up, or copied forward, and a stop can lose the
//! update that was to file it. Nothing here knows which. It only compares each body with what was filed of it.

use crate::messages::batch::Batch;
use bytes::Bytes;
use keelway_marks::{mark, rule};
use keelway_store::{Extent, Pos, Stray};
use std::collections::{BTreeMap, BTreeSet};

/// The bodies of records whose entries may yet be filed, by their places, each with how many of its bytes have been.
#[derive(Default)]
pub struct Bodies(BTreeMap<Pos, (Bytes, usize)>);

impl Bodies {
    pub fn add(&mut self, at: Pos, body: Bytes) {
        if !body.is_empty() {
            self.0.insert(at, (body, 0));
        }
    }

    pub(crate) fn note_filed(&mut self, extent: &Extent) {
        if let Some((_, (_, filed_bytes))) = self.0.range_mut(..=extent.at).next_back() {
            *filed_bytes += extent.len as usize;
        }
    }

    /// Lets go of all bodies but the `unapplied`, and returns the entries of those that were not filed whole.
    pub(crate) fn take_strays(&mut self, unapplied: &BTreeSet<Pos>) -> Vec<Stray> {
        let mut strays = Vec::new();
        for (at, (body, filed_bytes)) in self.0.extract_if(.., |at, _| !unapplied.contains(at)) {
            let Ok(batch) = Batch::parse(body) else { continue };
            let sections = || batch.sections().filter(|(section, _)| section.accepted.count > 0);
            if sections().map(|(section, _)| section.accepted.len as usize).sum::<usize>() == filed_bytes
                || !rule("core.strays_are_erased")
            {
                continue;
            }
            mark("core.stray_entries");
            strays.extend(sections().map(|(section, offset)| {
                let (first, time, at) = (section.first, section.time, Pos(at.0 + offset as u64));
                let (count, len) = (section.accepted.count, section.accepted.len);
                Stray { ns: section.ns, extent: Extent { first, count, time, at, len, crc: 0 } }
            }));
        }
        strays
    }
}
