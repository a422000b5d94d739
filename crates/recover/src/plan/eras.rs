//! Keeps two decrees from sharing an era.
//!
//! A steward remembers what it has signed, so it is enough that any two decrees of one era would have a signer in
//! common. A threshold that is a majority ensures that. Otherwise the eras go to the stewards in turn.

use crate::error::Error;
use keelway_format::{Era, Owners, PublicKey};

/// The steward who must sign a decree of `era`, unless any signers will do.
pub(super) fn keeper(era: Era, stewards: &Owners) -> Option<PublicKey> {
    let count = stewards.keys.len();
    (2 * usize::from(stewards.threshold) <= count)
        .then(|| stewards.keys.get((era as usize).checked_rem(count)?).copied())
        .flatten()
}

/// The first era, from `least` on, for which `signer` needs no other particular steward.
pub(super) fn first_for(signer: Option<PublicKey>, least: Era, stewards: &Owners) -> Result<Era, Error> {
    let mut eras = (least..=Era::MAX).take(stewards.keys.len());
    eras.find(|era| keeper(*era, stewards).is_none_or(|keeper| Some(keeper) == signer)).ok_or(Error::NoSigner)
}

#[cfg(test)]
mod tests {
    use super::*;
    use keelway_format::SecretKey;

    fn stewards(threshold: u8, count: u8) -> Owners {
        Owners {
            threshold,
            keys: (1..=count).map(|seed| SecretKey::from_seed([seed; 32]).public()).collect(),
        }
    }

    #[test]
    fn stewards_who_need_not_meet_never_plan_one_era() {
        for stewards in [stewards(1, 2), stewards(1, 3), stewards(2, 4), stewards(2, 7)] {
            let mut planners = std::collections::BTreeMap::new();
            for (least, key) in (1..20).flat_map(|least| stewards.keys.iter().map(move |key| (least, *key))) {
                let era = first_for(Some(key), least, &stewards).unwrap();
                assert_eq!(*planners.entry(era).or_insert(key), key);
                assert!(era >= least && keeper(era, &stewards) == Some(key));
            }
            assert!(matches!(first_for(None, 1, &stewards), Err(Error::NoSigner)));
        }
    }

    #[test]
    fn a_majority_takes_the_next_era() {
        for stewards in [stewards(1, 1), stewards(2, 3), stewards(3, 4)] {
            assert_eq!((first_for(None, 5, &stewards).unwrap(), keeper(5, &stewards)), (5, None));
        }
    }
}
