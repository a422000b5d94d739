//! Checks a batch of signatures with AVX2, four points at a time.
//!
//! The reference spreads one point's coordinates over the lanes, and takes square roots singly. Here each lane has a
//! point of its own. All inputs are public, so nothing needs to take constant time.

mod field;
mod point;
mod sum;

use super::{ChaCha20Rng, Claim};
use curve25519_dalek::{Scalar, constants::ED25519_BASEPOINT_COMPRESSED};
use rand::RngExt;
use sha2::{Digest, Sha512};

/// Whether all the claims hold by ZIP-215. None if the processor lacks AVX2.
#[expect(unsafe_code, reason = "only this lets one build use instructions that some processors lack")]
pub fn all(claims: &[Claim], weights: &mut ChaCha20Rng) -> Option<bool> {
    // SAFETY: the function is safe on a processor that has AVX2.
    std::arch::is_x86_feature_detected!("avx2")
        .then(|| unsafe { equation_holds(claims, weights) } == Some(true))
}

/// Whether 8 times the sum of `weight * (R + kA - sB)` is the identity. None if a point or an s is malformed.
#[target_feature(enable = "avx2")]
fn equation_holds(claims: &[Claim], weights: &mut ChaCha20Rng) -> Option<bool> {
    let mut claims = Vec::from_iter(claims);
    claims.sort_unstable_by_key(|claim| claim.key);
    // B and the keys have whole scalars, and come first. Each R has only its weight.
    let (mut points, mut scalars) = (vec![ED25519_BASEPOINT_COMPRESSED.0], vec![Scalar::ZERO]);
    let (mut rs, mut r_weights) = (Vec::with_capacity(claims.len()), Vec::with_capacity(claims.len()));
    for of_one_key in claims.chunk_by(|a, b| a.key == b.key) {
        let mut for_key = Scalar::ZERO;
        for Claim { key, purpose, digest, signature } in of_one_key {
            let &[r, s] = signature.0.as_chunks().0 else { unreachable!("a signature has two halves") };
            let k = Sha512::new().chain_update(r).chain_update(key.0).chain_update(purpose.message(digest));
            let weight: i128 = weights.random();
            let size = Scalar::from(weight.unsigned_abs());
            let factor = if weight < 0 { -size } else { size };
            scalars[0] -= factor * Scalar::from_canonical_bytes(s).into_option()?;
            for_key += factor * Scalar::from_bytes_mod_order_wide(&k.finalize().into());
            rs.push(r);
            r_weights.push(weight);
        }
        points.push(of_one_key[0].key.0);
        scalars.push(for_key);
    }
    let (mut low, high): (Vec<_>, Vec<_>) = scalars.iter().map(halves).unzip();
    points.append(&mut rs);
    low.append(&mut r_weights);
    let addends = point::decompress(&points)?;
    let total = sum::shift_and_add(Some(sum::shift_and_add(None, &high, &addends)), &low, &addends);
    Some(total.doubled().doubled().doubled().is_identity())
}

/// The scalar is the first plus 2^128 times the second.
fn halves(scalar: &Scalar) -> (i128, i128) {
    let half = |nth: usize| i128::from_le_bytes(scalar.as_bytes().as_chunks().0[nth]);
    (half(0), half(1) + i128::from(half(0) < 0))
}

#[cfg(test)]
mod tests;
