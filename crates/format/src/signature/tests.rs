//! Every verifier, singly and in batches, against ZIP-215's equation written out by hand.

use super::*;
use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::edwards::{CompressedEdwardsY, EdwardsPoint};
use curve25519_dalek::{Scalar, traits::IsIdentity};
use proptest::prelude::*;
use serde_json::json;
use sha2::{Digest, Sha512};

const DIGEST: Hash = Hash([7; 32]);

fn challenge(r: &[u8], key: &[u8]) -> Scalar {
    let hash = Sha512::digest([r, key, &Purpose::Write.message(&DIGEST)].concat());
    Scalar::from_bytes_mod_order_wide(&hash.into())
}

fn halves(signature: &Signature) -> [[u8; 32]; 2] {
    [0, 32].map(|start| signature.0[start..][..32].try_into().unwrap())
}

/// `[8][s]B = [8]R + [8][k]A`, with any spelling of A and R, and s below the group's order.
fn zip215(claim: &Claim) -> bool {
    let [r, s] = halves(&claim.signature);
    let point = |bytes| CompressedEdwardsY(bytes).decompress();
    match (point(claim.key.0), point(r), Scalar::from_canonical_bytes(s).into_option()) {
        (Some(a), Some(big_r), Some(s)) => {
            (EdwardsPoint::mul_base(&s) - big_r - challenge(&r, &claim.key.0) * a)
                .mul_by_cofactor()
                .is_identity()
        }
        _ => false,
    }
}

/// Signs with `secret` and `nonce`, whatever bytes stand for their points.
fn craft(key: [u8; 32], secret: Scalar, r: [u8; 32], nonce: Scalar) -> Claim {
    let s = nonce + challenge(&r, &key) * secret;
    let signature = Signature([r, s.to_bytes()].concat().try_into().unwrap());
    Claim { key: PublicKey(key), purpose: Purpose::Write, digest: DIGEST, signature }
}

/// A signature whose key and R each have one of the eight small-order points added.
fn tainted(secret: Scalar, nonce: Scalar, in_key: usize, in_r: usize) -> Claim {
    let point =
        |scalar, torsion: usize| (EdwardsPoint::mul_base(&scalar) + EIGHT_TORSION[torsion]).compress().0;
    craft(point(secret, in_key), secret, point(nonce, in_r), nonce)
}

fn honest(seed: u8) -> Claim {
    let key = SecretKey::from_seed([seed; 32]);
    Claim {
        key: key.public(),
        purpose: Purpose::Write,
        digest: DIGEST,
        signature: key.sign(Purpose::Write, &DIGEST),
    }
}

/// Every encoding of a point that is not the canonical one: y past the prime, or x = -0.
fn second_spellings() -> Vec<[u8; 32]> {
    let past_the_prime = (0xed..=0xff).map(|low| std::array::from_fn(|at| if at == 0 { low } else { 0xff }));
    let unsigned = past_the_prime.chain(EIGHT_TORSION.map(|point| point.compress().0)).map(without_sign);
    let signed = |y: [u8; 32]| std::array::from_fn(|at| y[at] | if at == 31 { 0x80 } else { 0 });
    let is_second =
        |bytes: &_| CompressedEdwardsY(*bytes).decompress().is_some_and(|p| p.compress().0 != *bytes);
    unsigned.flat_map(|y| [y, signed(y)]).filter(is_second).collect()
}

/// The 8 canonical encodings of the small-order points, and their 6 others.
fn small_order_spellings() -> Vec<[u8; 32]> {
    let is_small = |bytes: &_| CompressedEdwardsY(*bytes).decompress().is_some_and(|p| p.is_small_order());
    EIGHT_TORSION
        .map(|p| p.compress().0)
        .into_iter()
        .chain(second_spellings().into_iter().filter(is_small))
        .collect()
}

/// Each case with whether Keelway accepts it.
fn edge_cases() -> Vec<(&'static str, Claim, bool)> {
    let (secret, nonce) = (Scalar::from(0x5eed_u64).invert(), Scalar::from(0xbeef_u64).invert());
    let key = EdwardsPoint::mul_base(&secret).compress().0;
    let altered = |alter: &dyn Fn(&mut Claim)| {
        let mut claim = honest(1);
        alter(&mut claim);
        claim
    };
    let add_order = |claim: &mut Claim| {
        let mut carry = 1;
        for (byte, add) in claim.signature.0[32..].iter_mut().zip((-Scalar::ONE).to_bytes()) {
            carry += u16::from(*byte) + u16::from(add);
            (*byte, carry) = (carry as u8, carry >> 8);
        }
    };
    let off_curve = std::array::from_fn(|at| if at == 0 { 2 } else { 0 });
    let mut cases = vec![
        ("an ordinary signature", honest(1), true),
        ("one bit of R is flipped", altered(&|claim| claim.signature.0[0] ^= 1), false),
        ("one bit of s is flipped", altered(&|claim| claim.signature.0[32] ^= 1), false),
        ("s has the group's order added", altered(&add_order), false),
        ("the top bit of s is set", altered(&|claim| claim.signature.0[63] |= 0x80), false),
        ("another key", altered(&|claim| claim.key = honest(2).key), false),
        ("R is not on the curve", craft(key, secret, off_curve, Scalar::ZERO), false),
        ("the key is not on the curve", craft(off_curve, Scalar::ZERO, key, secret), false),
    ];
    for torsion in 1..8 {
        cases.push(("R has a small-order component", tainted(secret, nonce, 0, torsion), true));
        cases.push(("the key has a small-order component", tainted(secret, nonce, torsion, 0), true));
        cases.push(("both have a small-order component", tainted(secret, nonce, torsion, 8 - torsion), true));
    }
    for small in small_order_spellings() {
        cases.push(("R is of small order, in any spelling", craft(key, secret, small, Scalar::ZERO), true));
        cases.push((
            "the key is of small order, in any spelling",
            craft(small, Scalar::ZERO, key, secret),
            false,
        ));
    }
    cases
}

/// Puts `claim` at every place in batches on both sides of the eight lanes.
fn assert_back_ends_agree(claim: &Claim, sizes: &[usize]) {
    let expected = zip215(claim);
    assert_eq!(Verifier::ALL.map(|by| by.one(claim)), [expected; 3], "{claim:?}");
    assert_eq!(claim.holds(), expected && claim.key.is_usable());
    let others: Vec<Claim> = (0..*sizes.iter().max().unwrap() as u8).map(honest).collect();
    for (size, at) in sizes.iter().flat_map(|&size| [0, size / 2, size - 1].map(|at| (size, at))) {
        let mut batch = others[..size].to_vec();
        batch[at] = *claim;
        let weights = &mut ChaCha20Rng::seed_from_u64((size * 100 + at) as u64);
        assert_eq!(Verifier::ALL.map(|by| by.all(&batch, weights)), [expected; 3]);
        assert_eq!(verify_each(&batch), (0..size).map(|i| i != at || claim.holds()).collect::<Vec<_>>());
    }
}

#[test]
fn every_edge_case_gets_one_answer_everywhere() {
    for (name, claim, accepted) in edge_cases() {
        assert_eq!(claim.holds(), accepted, "{name}");
        assert_back_ends_agree(&claim, &[1, 7, 8, 9, 70]);
    }
}

#[test]
fn the_196_cases_of_zip215_pass_its_equation_and_are_refused_for_their_keys() {
    let spellings = small_order_spellings();
    assert_eq!(spellings.len(), 14);
    for (key, r) in spellings.iter().flat_map(|key| spellings.iter().map(move |r| (*key, *r))) {
        let claim = craft(key, Scalar::ZERO, r, Scalar::ZERO);
        assert!(zip215(&claim) && !claim.holds());
        assert_back_ends_agree(&claim, &[9]);
    }
}

#[test]
fn no_second_spelling_of_a_point_is_a_usable_key() {
    assert_eq!(second_spellings().len(), 26);
    assert!(second_spellings().into_iter().all(|key| !PublicKey(key).is_usable()));
}

/// Adds these to the first two claims' s.
fn shifted(mut batch: Vec<Claim>, shifts: [Scalar; 2]) -> Vec<Claim> {
    for (claim, shift) in batch.iter_mut().zip(shifts) {
        let s = Scalar::from_bytes_mod_order(halves(&claim.signature)[1]) + shift;
        claim.signature.0[32..].copy_from_slice(s.as_bytes());
    }
    batch
}

#[test]
fn two_forgeries_that_cancel_do_not_pass_as_a_batch() {
    for keys in [16, 1] {
        let batch = shifted((0..16).map(|nth| honest(nth % keys)).collect(), [Scalar::ONE, -Scalar::ONE]);
        let weights = &mut ChaCha20Rng::seed_from_u64(0);
        assert_eq!(Verifier::ALL.map(|by| by.all(&batch, weights)), [false; 3]);
        assert_eq!(verify_each(&batch), (0..16).map(|at| at >= 2).collect::<Vec<_>>());
    }
}

#[test]
#[cfg(target_arch = "x86_64")]
fn forgeries_that_are_fitted_to_a_batchs_weights_change_them() {
    let batch = vec![honest(0); 16];
    let weights = || ChaCha20Rng::from_seed(Hash::of(Domain::Weights, &batch[..]).0);
    let mut drawn = weights();
    let [first, second] = [(); 2].map(|()| {
        let weight: i128 = rand::RngExt::random(&mut drawn);
        let size = Scalar::from(weight.unsigned_abs());
        if weight < 0 { -size } else { size }
    });
    let forged = shifted(batch.clone(), [second, -first]);
    let under_old_weights = lanes::all::<lanes::Avx2, 4>(&forged, &mut weights());
    assert_ne!(under_old_weights, Some(false), "they cancel");
    assert_eq!(verify_every_way(&forged).map(|(_, all)| all), [false; 3]);
    assert_eq!(verify_each(&forged)[..3], [false, false, true]);
}

#[test]
fn a_forgery_is_found_at_every_place_among_keys_that_repeat() {
    let claim = |nth: u8| {
        let (key, digest) = (SecretKey::from_seed([nth % 7; 32]), Hash([nth; 32]));
        Claim {
            key: key.public(),
            purpose: Purpose::Write,
            digest,
            signature: key.sign(Purpose::Write, &digest),
        }
    };
    let batch = Vec::from_iter((0..45).map(claim));
    for at in 0..=batch.len() {
        let (mut batch, weights) = (batch.clone(), &mut ChaCha20Rng::seed_from_u64(at as u64));
        let is_sound = batch.get_mut(at).map(|claim| claim.digest.0[0] ^= 1).is_none();
        assert_eq!(Verifier::ALL.map(|by| by.all(&batch, weights)), [is_sound; 3]);
    }
}

#[test]
fn trap_1_anybody_can_sign_under_a_small_order_key() {
    let forged =
        craft(EIGHT_TORSION[1].compress().0, Scalar::ZERO, EIGHT_TORSION[0].compress().0, Scalar::ZERO);
    assert!(!forged.holds());
    assert!(keelway_marks::without_rule("usable-keys", || forged.holds()));
}

#[test]
fn a_signature_serves_only_its_own_purpose() {
    for purpose in [Purpose::Invitation, Purpose::Token, Purpose::Batch, Purpose::Ticket] {
        assert!(!Claim { purpose, ..honest(1) }.holds());
    }
}

proptest! {
    #[test]
    fn random_signatures_get_one_answer_everywhere(
        scalars: [[u8; 32]; 2],
        torsion in [0..8usize, 0..8usize],
        flip in proptest::option::of(0..768usize),
    ) {
        let [secret, nonce] = scalars.map(Scalar::from_bytes_mod_order);
        let mut claim = tainted(secret, nonce, torsion[0], torsion[1]);
        match flip {
            Some(bit @ ..512) => claim.signature.0[bit / 8] ^= 1 << (bit % 8),
            Some(bit) => claim.key.0[bit / 8 - 64] ^= 1 << (bit % 8),
            None => prop_assert!(zip215(&claim)),
        }
        assert_back_ends_agree(&claim, &[11]);
    }
}

#[test]
fn the_published_vectors_are_these_cases() {
    let case = |(name, claim, valid): (_, Claim, _)| {
        json!({
            "name": name,
            "key": claim.key,
            "digest": claim.digest,
            "message": hex::encode(claim.purpose.message(&claim.digest)),
            "signature": hex::encode(claim.signature.0),
            "zip215": zip215(&claim),
            "valid": valid,
        })
    };
    let unusable = small_order_spellings().into_iter().take(8).chain(second_spellings()).map(PublicKey);
    let mut vectors = json!({
        "cases": edge_cases().into_iter().map(case).collect::<Vec<_>>(),
        "unusable_keys": unusable.collect::<Vec<_>>(),
    });
    vectors.sort_all_objects();
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../vectors/signatures.json");
    expect_test::expect_file![path].assert_eq(&format!("{vectors:#}\n"));
}

#[test]
fn the_trial_at_a_start_passes_each_verifier_and_catches_faulty_ones() {
    for by in Verifier::ALL {
        assert!(agrees_with_reference(|claim| by.one(claim), |claims, weights| by.all(claims, weights)));
    }
    for answer in [false, true] {
        assert!(!agrees_with_reference(|_| answer, reference::all));
        assert!(!agrees_with_reference(reference::one, |_, _| answer));
    }
    let without_the_remainder = |claims: &[Claim], weights: &mut _| reference::all(&claims[..16], weights);
    assert!(!agrees_with_reference(reference::one, without_the_remainder));
}
