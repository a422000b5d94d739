//! How much of one committee's chain the roster holds.

use borsh::io::{Read, Result, Write};
use borsh::{BorshDeserialize, BorshSerialize};
use keelway_format::era_of;
use keelway_marks::rule;

/// The latest generation in each era. A child that a decree has kept descends from an earlier one.
///
/// Its row has no length, since 0.5.0 stored one generation there.
#[derive(Debug, Default, PartialEq)]
pub(super) struct Posted(Vec<u64>);

impl Posted {
    pub fn reaches(&self, generation: u64) -> bool {
        let latest = self.0.iter().max();
        let mut known =
            self.0.iter().filter(|at| Some(*at) == latest || rule("core.posts_count_in_each_era"));
        known.any(|at| *at >= generation && era_of(*at) == era_of(generation))
    }

    pub fn note(&mut self, generation: u64) {
        self.0.retain(|at| era_of(*at) != era_of(generation));
        self.0.push(generation);
    }
}

impl BorshSerialize for Posted {
    fn serialize<W: Write>(&self, to: &mut W) -> Result<()> {
        self.0.iter().try_for_each(|generation| generation.serialize(to))
    }
}

impl BorshDeserialize for Posted {
    fn deserialize_reader<R: Read>(from: &mut R) -> Result<Self> {
        let mut bytes = Vec::new();
        from.read_to_end(&mut bytes)?;
        bytes.chunks(size_of::<u64>()).map(u64::try_from_slice).collect::<Result<_>>().map(Self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use keelway_format::{decode, encode, first_generation};

    #[test]
    fn a_row_of_one_generation_opens_and_takes_another_era() {
        let mut posted: Posted = decode(&encode(&7_u64)).unwrap();
        posted.note(first_generation(1) + 2);
        assert!(posted.reaches(7) && !posted.reaches(8) && posted.reaches(first_generation(1) + 1));
        let bytes = encode(&posted);
        assert_eq!(decode::<Posted>(&bytes).unwrap(), posted);
        assert!((1..bytes.len()).all(|end| decode::<Posted>(&bytes[..end]).is_ok() == (end == 8)));
    }
}
