//! Ed25519 signatures that any verifier accepts, with no arithmetic on the curve.
//!
//! The nonce is always 1, so each gives away its key. Only a simulation can afford that.

use curve25519_dalek::constants::ED25519_BASEPOINT_COMPRESSED;
use curve25519_dalek::scalar::{Scalar, clamp_integer};
use sha2::{Digest, Sha512};

pub fn sign_cheaply(seed: &[u8; 32], public: &[u8; 32], message: &[u8]) -> [u8; 64] {
    sign_with_nonce(seed, public, message, Scalar::ONE, ED25519_BASEPOINT_COMPRESSED.0)
}

/// `point` is the nonce times the base point, give or take a point of small order.
pub fn sign_with_nonce(
    seed: &[u8; 32],
    public: &[u8; 32],
    message: &[u8],
    nonce: Scalar,
    point: [u8; 32],
) -> [u8; 64] {
    let secret = Sha512::digest(seed)[..32].try_into().map(clamp_integer).expect("it is 32 bytes");
    let challenge = Sha512::new().chain_update(point).chain_update(public).chain_update(message).finalize();
    let answer =
        nonce + Scalar::from_bytes_mod_order_wide(&challenge.into()) * Scalar::from_bytes_mod_order(secret);
    [point, answer.to_bytes()].as_flattened().try_into().expect("it is 64 bytes")
}
