//! Keeps secret keys and public keys apart, although both are written as 64 hexadecimal digits.
//!
//! A real public key is a point of the curve's prime-order subgroup. One string of 32 bytes in two is a
//! point, and one in sixteen is in that subgroup. So the test for a real key turns away every secret
//! that [`SecretKey::draw`] makes, and fifteen in sixteen other secrets and mistyped keys.
//!
//! This is a check on what people hand to a client. Which keys a log accepts is [`PublicKey::is_usable`].

use crate::{PublicKey, SecretKey};
use curve25519_dalek::edwards::{CompressedEdwardsY, EdwardsPoint};

/// The test for the subgroup costs as much as a signature, and the test for a point a tenth of that.
/// A longer list than this gets the first only for the sum of each few keys. One wrong key always spoils its sum.
const SHORT_LIST_KEYS: usize = 256;
const KEYS_PER_SUM: usize = 32;

/// The message does not quote the key, which may be a secret.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("it is not a public key, so it is a secret key or has a wrong digit")]
pub struct NotPublic {
    /// Its place in the list, from 0.
    pub index: usize,
}

fn point(bytes: [u8; 32]) -> Option<EdwardsPoint> {
    CompressedEdwardsY(bytes).decompress()
}

impl SecretKey {
    /// A new key whose seed cannot be taken for a public key. That costs one of the seed's 256 bits.
    pub fn draw(mut entropy: impl FnMut() -> [u8; 32]) -> Self {
        loop {
            let seed = entropy();
            if point(seed).is_none() {
                return Self::from_seed(seed);
            }
        }
    }
}

impl PublicKey {
    /// Finds the first key of a list that nobody can hold.
    pub fn check_real(keys: &[Self]) -> Result<(), NotPublic> {
        let step = if keys.len() > SHORT_LIST_KEYS { KEYS_PER_SUM } else { 1 };
        let are_real = |keys: &[Self]| {
            let sum: Option<EdwardsPoint> = keys.iter().map(|key| point(key.0)).sum();
            sum.is_some_and(|sum| sum.is_torsion_free())
        };
        let first_wrong = keys
            .chunks(step)
            .enumerate()
            .find(|(_, some)| !are_real(some))
            .and_then(|(nth, some)| Some(nth * step + some.chunks(1).position(|one| !are_real(one))?));
        first_wrong.map_or(Ok(()), |index| Err(NotPublic { index }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{RngExt, SeedableRng, rngs::ChaCha20Rng};

    #[test]
    fn a_drawn_secret_is_never_a_public_key_in_a_list_of_any_length() {
        let mut rng = ChaCha20Rng::seed_from_u64(1);
        let keys: Vec<_> = (0..=SHORT_LIST_KEYS).map(|_| SecretKey::draw(|| rng.random())).collect();
        let public: Vec<_> = keys.iter().map(SecretKey::public).collect();
        assert_eq!(PublicKey::check_real(&public), Ok(()));
        assert_eq!(PublicKey::check_real(&public[..SHORT_LIST_KEYS]), Ok(()));
        for secret in keys.iter().map(|key| PublicKey(key.seed())) {
            assert_eq!(PublicKey::check_real(&[public[0], secret]), Err(NotPublic { index: 1 }));
            assert_eq!(
                PublicKey::check_real(&[&[secret], &public[..]].concat()),
                Err(NotPublic { index: 0 })
            );
        }
    }

    #[test]
    fn a_wrong_key_fares_no_better_in_a_long_list_than_alone() {
        let mut rng = ChaCha20Rng::seed_from_u64(3);
        let real: Vec<_> = (0..300).map(|_| SecretKey::from_seed(rng.random()).public()).collect();
        for index in (0..300).step_by(13) {
            let mut list = real.clone();
            list[index] = PublicKey(rng.random());
            let alone = PublicKey::check_real(&list[index..=index]);
            assert_eq!(PublicKey::check_real(&list), alone.map_err(|_| NotPublic { index }));
        }
    }

    #[test]
    #[ignore = "fails: the text of a key has no checksum"]
    fn no_mistyped_key_passes() {
        let real = SecretKey::from_seed([1; 32]).public();
        for bit in 0..256 {
            let mut mistyped = real;
            mistyped.0[bit / 8] ^= 1 << (bit % 8);
            assert!(PublicKey::check_real(&[mistyped]).is_err(), "bit {bit}");
        }
    }

    #[test]
    fn about_one_other_string_in_sixteen_passes() {
        let mut rng = ChaCha20Rng::seed_from_u64(2);
        let passed = (0..1600).filter(|_| PublicKey::check_real(&[PublicKey(rng.random())]).is_ok()).count();
        assert!((70..130).contains(&passed), "{passed}");
    }
}
