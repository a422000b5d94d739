//! Holds the IFMA verifier against the reference, singly and in batches.
//!
//! Random bytes are almost never a valid signature, so the input is a list of recipes, from which valid and nearly
//! valid ones are made.

use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::{EdwardsPoint, Scalar};
use keelway_format::{Claim, Hash, PublicKey, Purpose, Signature, verify_every_way};
use sha2::{Digest, Sha512};

/// A secret, a nonce, a byte that picks small-order parts, and two that pick the damage.
const RECIPE_BYTES: usize = 67;

pub fn verifiers(bytes: &[u8]) {
    let claims: Vec<Claim> = bytes.as_chunks::<RECIPE_BYTES>().0.iter().map(claim).collect();
    if claims.is_empty() {
        return;
    }
    let [reference, avx2, ifma] = verify_every_way(&claims);
    assert_eq!([&reference; 2], [&avx2, &ifma], "{claims:?}");
    assert_eq!(reference.0.iter().all(|holds| *holds), reference.1, "{claims:?}");

    // One bad claim fails a whole batch, which would hide a wrong answer about the others.
    let good: Vec<Claim> =
        claims.iter().zip(&reference.0).filter(|(_, holds)| **holds).map(|(one, _)| *one).collect();
    assert!(good.is_empty() || verify_every_way(&good).iter().all(|(_, all)| *all), "{good:?}");
}

fn claim(recipe: &[u8; RECIPE_BYTES]) -> Claim {
    let (&[raw_secret, raw_nonce], &[torsion, damage, bit]) = recipe.as_chunks::<32>() else {
        unreachable!("a recipe has these parts")
    };
    let [secret, nonce] = [raw_secret, raw_nonce].map(Scalar::from_bytes_mod_order);
    let point = |scalar, part: u8| {
        (EdwardsPoint::mul_base(&scalar) + EIGHT_TORSION[usize::from(part % 8)]).compress().0
    };
    // A raw encoding may be off the curve, or a second spelling. If it is of small order, a scalar of zero signs for it.
    let (mut key, secret) =
        if damage == 1 { (raw_secret, Scalar::ZERO) } else { (point(secret, torsion), secret) };
    let (mut r, nonce) =
        if damage == 2 { (raw_nonce, Scalar::ZERO) } else { (point(nonce, torsion / 8), nonce) };
    let (purpose, mut digest) = (Purpose::Write, Hash(raw_nonce));
    let challenge = Sha512::digest([&r, &key, &purpose.message(&digest)[..]].concat());
    let mut s = (nonce + Scalar::from_bytes_mod_order_wide(&challenge.into()) * secret).to_bytes();
    let flip = |bytes: &mut [u8; 32]| bytes[usize::from(bit / 8)] ^= 1 << (bit % 8);
    match damage {
        3 => flip(&mut key),
        4 => flip(&mut r),
        5 => flip(&mut s),
        6 => flip(&mut digest.0),
        7 => s = raw_secret,
        _ => {}
    }
    let signature = Signature([r, s].concat().try_into().expect("two halves"));
    Claim { key: PublicKey(key), purpose, digest, signature }
}
