//! Public keys that are given as 64 digits, with no checksum.

use keelway_format::{PublicKey, SecretKey};

#[test]
#[ignore = "a limit: one string in sixteen is a valid key, and programs may grant any key as bare digits"]
fn no_mistyped_bare_key_passes() {
    let key = SecretKey::from_seed([1; 32]).public();
    for (at, flip) in (0..32).flat_map(|at| (1..16).map(move |flip| (at, flip))) {
        let mut mistyped = key;
        mistyped.0[at] ^= flip;
        assert!(PublicKey::check_real(&[mistyped]).is_err(), "{mistyped} passes for {key}");
    }
}
