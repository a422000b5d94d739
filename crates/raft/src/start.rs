//! The name of one unbroken run of a disk, and what it says about the runs before it.

use borsh::{BorshDeserialize, BorshSerialize};

/// Begins every ID that was made from the one before it. A disk's first ID is all random, as were those of 0.3.0.
const DESCENDED: [u8; 3] = *b"\xd7\x1c\x5e";
/// Leaves room to count on from a clock that is far ahead.
const LATEST_CLOCK_S: u32 = u32::MAX - (1 << 24);

/// Unique, and kept only for as long as the disk is provably the one last used.
///
/// It holds a tag, a lineage, an ordinal and six random bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct StartId(pub [u8; 16]);

impl StartId {
    /// The next start of the same data. `is_copy` says that the data has been copied since this one.
    #[must_use]
    pub fn next(self, is_copy: bool, clock_s: u64, random: [u8; 16]) -> Self {
        let clock_s = u32::try_from(clock_s).map_or(LATEST_CLOCK_S, |clock_s| clock_s.min(LATEST_CLOCK_S));
        let lineage = if is_copy { Some([random[0] | 1, random[1], random[2]]) } else { self.lineage() };
        let mut id = random;
        id[..3].copy_from_slice(&DESCENDED);
        id[3..6].copy_from_slice(&lineage.unwrap_or_default());
        id[6..10].copy_from_slice(&self.ordinal().saturating_add(1).max(clock_s).to_be_bytes());
        Self(id)
    }

    /// What all the starts since the data was last copied have in common. None if it is not known ever to have been.
    pub(crate) fn lineage(self) -> Option<[u8; 3]> {
        let [_, _, _, a, b, c, ..] = self.0;
        Some([a, b, c]).filter(|lineage| self.0.starts_with(&DESCENDED) && *lineage != [0; 3])
    }

    /// Higher than that of each start that it descends from, whatever the clocks said.
    fn ordinal(self) -> u32 {
        let [_, _, _, _, _, _, a, b, c, d, ..] = self.0;
        if self.0.starts_with(&DESCENDED) { u32::from_be_bytes([a, b, c, d]) } else { 0 }
    }

    /// Whether this is known to be neither `other` nor a start that `other` descends from.
    pub(crate) fn rivals(self, other: Self) -> bool {
        self != other && self.ordinal() >= other.ordinal().max(1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lineage_lasts_until_the_next_copy() {
        let rebooted = StartId([7; 16]).next(false, 100, [1; 16]);
        let copied = rebooted.next(true, 100, [0; 16]);
        assert_eq!((rebooted.lineage(), copied.lineage().is_some()), (None, true));
        assert_eq!(copied.next(false, 100, [3; 16]).lineage(), copied.lineage());
        assert_ne!(copied.next(true, 100, [4; 16]).lineage(), copied.lineage());
    }

    #[test]
    fn no_clock_makes_an_ancestor_a_rival() {
        let mut starts = vec![StartId([7; 16])];
        for clock_s in [100, 100, 0, u64::MAX, u64::MAX, 100] {
            let next = starts[starts.len() - 1].next(false, clock_s, [1; 16]);
            assert!(starts.iter().all(|earlier| !earlier.rivals(next) && next.rivals(*earlier)));
            starts.push(next);
        }
    }
}
