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
/// A longer list than this was made by a program, and gets only the second.
const SHORT_LIST_KEYS: usize = 256;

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
        let is_long = keys.len() > SHORT_LIST_KEYS;
        let is_real = |key: &Self| point(key.0).is_some_and(|point| is_long || point.is_torsion_free());
        keys.iter().position(|key| !is_real(key)).map_or(Ok(()), |index| Err(NotPublic { index }))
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
    fn about_one_other_string_in_sixteen_passes() {
        let mut rng = ChaCha20Rng::seed_from_u64(2);
        let passed = (0..1600).filter(|_| PublicKey::check_real(&[PublicKey(rng.random())]).is_ok()).count();
        assert!((70..130).contains(&passed), "{passed}");
    }
}
