//! Judges order in real time: a write that is first sent after entry N was known gets a number above N.

use crate::violation::Breach;
use borsh::{BorshDeserialize, BorshSerialize};
use keelway_format::{NsId, Seq};
use std::collections::BTreeMap;

/// A moment at which a client knew of an entry. Times are microseconds on the one clock of a record.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Sighting {
    pub seq: Seq,
    /// The entry's write was not sent before this. It is 0 for a reader, which cannot tell.
    pub sent_us: u64,
    pub known_us: u64,
}

pub(crate) type Sightings = BTreeMap<NsId, Vec<Sighting>>;

pub(crate) fn judge(mut sightings: Vec<Sighting>, flag: &mut impl FnMut(Breach)) {
    sightings.sort_unstable_by_key(|sighting| (std::cmp::Reverse(sighting.seq), sighting.known_us));
    let Some(mut earliest) = sightings.first().copied() else { return };
    for sighting in sightings {
        if sighting.known_us < earliest.known_us {
            earliest = sighting;
        }
        // Creating a namespace again is saved at 1, however late.
        if earliest.known_us < sighting.sent_us && sighting.seq > 1 {
            flag(Breach::NumberedInThePast { seq: sighting.seq, known: earliest.seq });
        }
    }
}
