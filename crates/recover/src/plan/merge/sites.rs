//! Reads ahead for the sites that namespaces name, since the members are chosen before the seeds are written.

use super::{Backups, blame};
use crate::backup::read::{Copy, Data};
use crate::error::Error;
use keelway_format::{Entry, Era, Placement, Prefix, Seq};
use keelway_marks::rule;
use std::collections::{BTreeMap, BTreeSet};
use std::io::{Read, Seek};

/// For each namespace's own committee, the only sites at which it may sit. Those that name none are left out.
pub(in crate::plan) type Sites = BTreeMap<Prefix, Vec<String>>;

impl<R: Read + Seek> Backups<R> {
    /// The sites of these committees, by the latest setting in their namespaces' latest histories.
    pub fn sites(&mut self, committees: &BTreeSet<Prefix>) -> Result<Sites, Error> {
        let (network, mut latest) = (self.network, BTreeMap::<Prefix, ((Era, Seq), Vec<String>)>::new());
        let is_wanted =
            |copy: &Copy| copy.claim.ns != network && committees.contains(&Prefix::whole(copy.claim.ns));
        let is_own = |committee: &Prefix| committee.bit_len() == Prefix::WHOLE_ID_BITS;
        if !(committees.iter().any(is_own) && rule("recover.seeds_stay_at_their_sites")) {
            return Ok(Sites::new());
        }
        let mut copies =
            Vec::from_iter(self.ahead.values().flatten().filter(|(_, one)| is_wanted(one)).cloned());
        for (at, reader) in self.readers.iter_mut().enumerate() {
            let later = reader.peek(is_wanted).map_err(|why| blame(&self.names[at], why.into()))?;
            copies.extend(later.into_iter().map(|copy| (at, copy)));
        }
        for (at, mut copy) in copies {
            let (resumed, said) =
                (copy.claim.resumed, latest.entry(Prefix::whole(copy.claim.ns)).or_default());
            let mut placement = Placement::default();
            let mut take = |entries: &[Entry]| {
                for entry in entries {
                    for change in entry.write.body.action.changes() {
                        let Some(new) = placement.after(change) else { continue };
                        if new.sites != placement.sites && said.0 < (resumed, entry.seq) {
                            *said = ((resumed, entry.seq), new.sites.clone());
                        }
                        placement = new;
                    }
                }
            };
            for _ in 0..=copy.gaps.len() {
                let take = |data| {
                    match data {
                        Data::Remains(part) => take(&part.policy),
                        Data::Entries(entries) => take(&entries.open().unwrap_or_default()),
                    }
                    Ok(())
                };
                self.readers[at].read_on(&mut copy, |why| blame(&self.names[at], why), take)?;
            }
        }
        let named = latest.into_iter().map(|(committee, (_, sites))| (committee, sites));
        Ok(named.filter(|(_, sites)| !sites.is_empty()).collect())
    }
}
