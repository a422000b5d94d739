//! Checks a batch of signatures with vector instructions, four or eight points at a time.
//!
//! The reference spreads one point's coordinates over the lanes, and takes square roots singly. Here each lane has a
//! point of its own. All inputs are public, so nothing needs to take constant time.

mod avx2;
mod field;
mod ifma;
mod point;
mod scalar;
mod sum;

use super::{ChaCha20Rng, Claim};
use commonware_cryptography::{Hasher, Sha512};
use curve25519_dalek::{Scalar, constants::ED25519_BASEPOINT_COMPRESSED};
use field::Field;
use rand::RngExt;
use scalar::Weighted;

pub use {avx2::Avx2, ifma::Ifma};

/// Whether all the claims hold by ZIP-215. None if the processor lacks the instructions.
pub fn all<F: Field<LANES>, const LANES: usize>(claims: &[Claim], weights: &mut ChaCha20Rng) -> Option<bool> {
    Some(equation_holds(F::detect()?, claims, weights) == Some(true))
}

/// Whether 8 times the sum of `weight * (R + kA - sB)` is the identity. None if a point or an s is malformed.
fn equation_holds<F: Field<LANES>, const LANES: usize>(
    zero: F,
    claims: &[Claim],
    weights: &mut ChaCha20Rng,
) -> Option<bool> {
    let mut claims = Vec::from_iter(claims);
    // Any order is right, and a key that comes in two runs only costs a second point.
    claims.sort_by_cached_key(|claim| u64::from_le_bytes(claim.key.0.as_chunks().0[0]));
    // B and the keys have whole scalars, and come first. Each R has only its weight.
    let (mut points, mut scalars) = (vec![ED25519_BASEPOINT_COMPRESSED.0], vec![Scalar::ZERO]);
    let (mut rs, mut r_weights) = (Vec::with_capacity(claims.len()), Vec::with_capacity(claims.len()));
    let (mut for_base, mut challenges) = (Weighted::default(), challenges(&claims).into_iter());
    for of_one_key in claims.chunk_by(|a, b| a.key == b.key) {
        let mut for_key = Weighted::default();
        for (claim, k) in of_one_key.iter().zip(&mut challenges) {
            let [r, s] = claim.signature.0.as_chunks().0 else { unreachable!("a signature has two halves") };
            let weight: i128 = weights.random();
            for_base.add(weight, s)?;
            for_key.add(weight, k.as_bytes())?;
            rs.push(*r);
            r_weights.push(weight);
        }
        points.push(of_one_key[0].key.0);
        scalars.push(for_key.total());
    }
    scalars[0] = -for_base.total();
    let (mut low, high): (Vec<_>, Vec<_>) = scalars.iter().map(halves).unzip();
    points.append(&mut rs);
    low.append(&mut r_weights);
    let addends = point::decompress(zero, &points)?;
    let higher = sum::shift_and_add(zero, None, &high, &addends);
    Some(sum::shift_and_add(zero, Some(higher), &low, &addends).shifted_as_one(3).is_identity())
}

/// Each claim's k, which is the hash of its R, its key and its message.
fn challenges(claims: &[&Claim]) -> Vec<Scalar> {
    let (mut bytes, mut ends) = (Vec::with_capacity(claims.len() * 112), vec![0]);
    for Claim { key, purpose, digest, signature } in claims {
        bytes.extend_from_slice(&signature.0[..32]);
        bytes.extend_from_slice(&key.0);
        purpose.put_message(digest, &mut bytes);
        ends.push(bytes.len());
    }
    let messages = Vec::from_iter(ends.windows(2).map(|ends| &bytes[ends[0]..ends[1]]));
    let hashes = Sha512::hash_many(&messages, &commonware_parallel::Sequential);
    hashes.iter().map(|hash| Scalar::from_bytes_mod_order_wide(&hash.0)).collect()
}

/// The scalar is the first plus 2^128 times the second.
fn halves(scalar: &Scalar) -> (i128, i128) {
    let half = |nth: usize| i128::from_le_bytes(scalar.as_bytes().as_chunks().0[nth]);
    (half(0), half(1) + i128::from(half(0) < 0))
}

#[cfg(test)]
mod tests;
