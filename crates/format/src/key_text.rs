//! Public keys as people copy them.
//!
//! A key is [`Printed`] with a checksum. Programs pass 64 hexadecimal digits, which have none, and which look like a
//! secret key's. For those there is only a weaker test.
//!
//! A real public key is a point of the curve's prime-order subgroup. One string of 32 bytes in two is a
//! point, and one in sixteen is in that subgroup. So the test for a real key turns away every secret
//! that [`SecretKey::draw`] makes, and fifteen in sixteen other secrets and mistyped keys.
//!
//! This is a check on what people hand to a client. Which keys a log accepts is [`PublicKey::is_usable`].

use crate::{ParseIdError, PublicKey, SecretKey};
use bech32::{Bech32m, Hrp};
use curve25519_dalek::edwards::{CompressedEdwardsY, EdwardsPoint};
use std::fmt;

const PREFIX: Hrp = Hrp::parse_unchecked("kw");

/// A key as it is shown to people: Bech32m (BIP 350), starting with `kw1`. Its checksum catches any four wrong
/// characters. Whatever parses a [`PublicKey`] takes it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Printed(PublicKey);

impl Printed {
    /// How every printed key starts.
    pub const START: &str = "kw1";
    /// The length of a printed key.
    pub const CHARS: usize = 61;
    /// How much of a key is enough to recognise it by.
    pub const SHORT_CHARS: usize = 11;
}

impl fmt::Display for Printed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&bech32::encode::<Bech32m>(PREFIX, &self.0.0).expect("a key is short enough"))
    }
}

/// The case of the letters makes no difference.
pub(crate) fn parse_printed(text: &str) -> Result<PublicKey, ParseIdError> {
    let text = text.to_ascii_lowercase();
    if !text.starts_with(Printed::START) {
        return Err(ParseIdError::NotKey);
    }
    let key = bech32::decode(&text).ok().and_then(|(_, bytes)| Some(PublicKey(bytes.try_into().ok()?)));
    // The decoder also takes the older checksum, and any padding.
    key.filter(|key| key.printed().to_string() == text).ok_or(ParseIdError::Checksum)
}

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
    /// The form to show people. `Display` and JSON give the digits.
    pub fn printed(self) -> Printed {
        Printed(self)
    }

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
    fn no_mistyped_printed_key_passes() {
        let mut rng = ChaCha20Rng::seed_from_u64(4);
        for _ in 0..4 {
            let key = SecretKey::from_seed(rng.random()).public();
            let text = key.printed().to_string();
            assert_eq!(text.len(), Printed::CHARS);
            for spelling in [&text, &text.to_uppercase(), &key.to_string()] {
                assert_eq!(spelling.parse(), Ok(key));
            }
            let mut slips = Vec::new();
            for (before, rest) in (0..text.len()).map(|at| text.split_at(at)) {
                let (one, after) = rest.split_at(1);
                slips.extend([format!("{before}{after}"), before.to_owned()]);
                slips.extend(
                    after.split_at_checked(1).map(|(next, after)| format!("{before}{next}{one}{after}")),
                );
                for other in ('a'..='z').chain('0'..='9') {
                    slips.extend([format!("{before}{other}{after}"), format!("{before}{one}{other}{after}")]);
                }
            }
            for slip in slips.iter().filter(|slip| **slip != text) {
                assert!(slip.parse::<PublicKey>().is_err(), "{slip}");
            }
        }
    }

    #[test]
    fn about_one_other_string_in_sixteen_passes() {
        let mut rng = ChaCha20Rng::seed_from_u64(2);
        let passed = (0..1600).filter(|_| PublicKey::check_real(&[PublicKey(rng.random())]).is_ok()).count();
        assert!((70..130).contains(&passed), "{passed}");
    }
}
