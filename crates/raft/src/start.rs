//! The name of one unbroken run of a disk, and what it says about the runs before it.

use borsh::{BorshDeserialize, BorshSerialize};

/// Begins every ID that was made from the one before it. A disk's first ID is all random, as were those of 0.3.0.
const DESCENDED: [u8; 3] = *b"\xd7\x1c\x5e";
/// Takes its place once the data has been moved on purpose. The first of the random bytes then counts those moves.
const ARRIVED: [u8; 3] = *b"\xd7\x1c\x5f";
/// Leaves room to count on from a clock that is far ahead.
const LATEST_CLOCK_S: u32 = u32::MAX - (1 << 24);

/// What a host knows of the files that it is about to open.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Provenance {
    /// They are the ones last used, as far as it can tell.
    Original,
    /// They have been copied since, and the original may have run on.
    Copy,
    /// They have been copied since, from an original that can no longer run.
    Arrival,
}

/// Unique, and kept only for as long as the disk is provably the one last used.
///
/// It holds a tag, a lineage, an ordinal and six random bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct StartId(pub [u8; 16]);

impl StartId {
    /// The next start of the same data.
    #[must_use]
    pub fn next(self, provenance: Provenance, clock_s: u64, random: [u8; 16]) -> Self {
        let clock_s = u32::try_from(clock_s).map_or(LATEST_CLOCK_S, |clock_s| clock_s.min(LATEST_CLOCK_S));
        let is_copy = provenance == Provenance::Copy;
        let arrivals = match provenance {
            Provenance::Arrival => self.arrivals() % u8::MAX + 1,
            _ => self.arrivals(),
        };
        let lineage = if is_copy { Some([random[0] | 1, random[1], random[2]]) } else { self.lineage() };
        let mut id = random;
        id[..3].copy_from_slice(&DESCENDED);
        id[3..6].copy_from_slice(&lineage.unwrap_or_default());
        id[6..10].copy_from_slice(&self.ordinal().saturating_add(1).max(clock_s).to_be_bytes());
        if arrivals > 0 {
            id[..3].copy_from_slice(&ARRIVED);
            id[10] = arrivals;
        }
        Self(id)
    }

    fn is_descended(self) -> bool {
        self.0.starts_with(&DESCENDED) || self.0.starts_with(&ARRIVED)
    }

    /// Changes with each arrival, and is 0 only before the first.
    pub fn arrivals(self) -> u8 {
        if self.0.starts_with(&ARRIVED) { self.0[10] } else { 0 }
    }

    /// What all the starts since the data was last copied have in common. None if it is not known ever to have been.
    pub(crate) fn lineage(self) -> Option<[u8; 3]> {
        let [_, _, _, a, b, c, ..] = self.0;
        Some([a, b, c]).filter(|lineage| self.is_descended() && *lineage != [0; 3])
    }

    /// Higher than that of each start that it descends from, whatever the clocks said.
    fn ordinal(self) -> u32 {
        let [_, _, _, _, _, _, a, b, c, d, ..] = self.0;
        if self.is_descended() { u32::from_be_bytes([a, b, c, d]) } else { 0 }
    }

    /// Whether this is known to be neither `other` nor a start that `other` descends from.
    pub(crate) fn rivals(self, other: Self) -> bool {
        self != other && self.ordinal() >= other.ordinal().max(1)
    }
}

#[cfg(test)]
mod tests {
    use super::Provenance::{Arrival, Copy, Original};
    use super::*;

    #[test]
    fn a_lineage_lasts_until_the_next_copy() {
        let rebooted = StartId([7; 16]).next(Original, 100, [1; 16]);
        let copied = rebooted.next(Copy, 100, [0; 16]);
        assert_eq!((rebooted.lineage(), copied.lineage().is_some()), (None, true));
        assert_eq!(copied.next(Original, 100, [3; 16]).lineage(), copied.lineage());
        assert_ne!(copied.next(Copy, 100, [4; 16]).lineage(), copied.lineage());
    }

    #[test]
    fn an_arrival_is_remembered_and_does_not_hide_a_copy() {
        let copied = StartId([7; 16]).next(Copy, 100, [1; 16]);
        let arrived = copied.next(Arrival, 100, [2; 16]);
        assert_eq!((copied.arrivals(), arrived.arrivals(), arrived.lineage()), (0, 1, copied.lineage()));
        assert_eq!(arrived.next(Original, 100, [3; 16]).arrivals(), 1);
        assert!(arrived.rivals(copied) && !copied.rivals(arrived));
    }

    #[test]
    fn no_clock_makes_an_ancestor_a_rival() {
        let mut starts = vec![StartId([7; 16])];
        for clock_s in [100, 100, 0, u64::MAX, u64::MAX, 100] {
            let next = starts[starts.len() - 1].next(Original, clock_s, [1; 16]);
            assert!(starts.iter().all(|earlier| !earlier.rivals(next) && next.rivals(*earlier)));
            starts.push(next);
        }
    }
}
