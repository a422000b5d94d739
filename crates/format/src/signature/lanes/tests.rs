//! Each layer against `curve25519-dalek`, or against itself where the limbs are largest.

use super::field::{Field, limbs};
use super::ifma::PRODUCT_LIMB;
use super::{Avx2, Ifma, Weighted, point, sum};
use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::{EdwardsPoint, Scalar};
use rand::{RngExt, SeedableRng, rngs::ChaCha8Rng};

fn for_each_field(avx2: fn(Avx2, &mut ChaCha8Rng), ifma: fn(Ifma, &mut ChaCha8Rng)) {
    Avx2::detect().inspect(|zero| avx2(*zero, &mut ChaCha8Rng::seed_from_u64(1)));
    Ifma::detect().inspect(|zero| ifma(*zero, &mut ChaCha8Rng::seed_from_u64(1)));
}

/// No test can choose its processor. This writes past the harness, which would hide the line.
#[test]
fn a_verifier_that_goes_untested_is_named() {
    use std::io::Write;
    for (name, is_there) in [("AVX2", Avx2::detect().is_some()), ("IFMA", Ifma::detect().is_some())] {
        if !is_there {
            writeln!(std::io::stderr(), "SKIPPED: this processor cannot test the {name} verifier").unwrap();
        }
    }
    assert_eq!(
        Ifma::detect().is_some(),
        crate::signature::has_ifma(),
        "a node chooses the verifier that is tested"
    );
}

#[test]
fn the_largest_limbs_that_are_allowed_do_not_overflow() {
    /// `word` makes a word of a number of that size, from limbs that `limb` picks up to a limit.
    fn test<F: Field<LANES>, const LANES: usize>(word: fn(u64, &mut dyn FnMut(u64) -> u64) -> u64) {
        let (Some(zero), random) = (F::detect(), &mut ChaCha8Rng::seed_from_u64(1)) else { return };
        for round in 0..2000 {
            let [left, right, small] = [5, 3, 1].map(|size: u64| {
                let mut limb =
                    |most| [most, 0, random.random_range(0..most)][random.random_range(0..=round % 3)];
                zero.gather([[(); 5]; LANES].map(|lane| lane.map(|()| word(size, &mut limb))).each_ref())
            });
            let exact =
                |number: F| zero.gather(number.canonical().map(|limbs| limbs.map(F::word)).each_ref());
            assert_eq!(left.times(&right).canonical(), exact(right).times(&exact(left)).canonical());
            assert_eq!(right.squared().canonical(), exact(right).times(&exact(right)).canonical());
            for product in [small, left.times(&right), right.squared()] {
                assert_eq!(zero.minus(&product).plus(&exact(product)).canonical(), [[0; 5]; LANES]);
            }
        }
    }
    test::<Avx2, 4>(|size, limb| {
        let [odd, even] = [25, 26].map(|bits| limb(size * (((1 << bits) - 1) * 101 / 100)));
        odd << 32 | even
    });
    test::<Ifma, 8>(|size, limb| limb(size * PRODUCT_LIMB - 1));
}

#[test]
fn the_numbers_around_the_prime_have_one_canonical_form() {
    fn test<F: Field<LANES>, const LANES: usize>(zero: F, _: &mut ChaCha8Rng) {
        for low in 0xe0..=0xff {
            let number = zero.splat(&limbs(&std::array::from_fn(|at| if at == 0 { low } else { 0xff })));
            let (low, full) = (u64::from(low), (1 << 51) - 1);
            let below = [full - 0xff + low, full, full, full, full];
            assert_eq!(
                number.canonical(),
                [low.checked_sub(0xed).map_or(below, |past| [past, 0, 0, 0, 0]); LANES]
            );
        }
    }
    for_each_field(test, test);
}

#[test]
fn the_same_bytes_are_points_as_for_the_reference_in_every_lane() {
    fn test<F: Field<LANES>, const LANES: usize>(zero: F, random: &mut ChaCha8Rng) {
        for round in 0..400 {
            let (mut encodings, bytes) = (vec![EIGHT_TORSION[1].compress().0; 77], random.random());
            encodings[round % 77] = bytes;
            assert_eq!(
                point::decompress(zero, &encodings).is_some(),
                CompressedEdwardsY(bytes).decompress().is_some()
            );
        }
    }
    for_each_field(test, test);
}

#[test]
fn sums_are_the_references_at_every_width_of_digits() {
    fn test<F: Field<LANES>, const LANES: usize>(zero: F, random: &mut ChaCha8Rng) {
        for count in (0..12).chain([20, 30, 50, 80, 130, 220, 400, 1200, 2500]) {
            let (mut multipliers, mut encodings, mut total) = (Vec::new(), Vec::new(), EIGHT_TORSION[0]);
            for _ in 0..count {
                let secret = [0, 1, random.random::<u128>(), random.random()][random.random_range(0..4)];
                let point = EdwardsPoint::mul_base(&secret.into()) + EIGHT_TORSION[random.random_range(0..8)];
                let edges = [0, 1, -1, i128::MIN, i128::MAX, 1 << random.random_range(0..127)];
                let multiplier = edges.get(random.random_range(0..20)).copied().unwrap_or(random.random());
                total +=
                    Scalar::from(multiplier.unsigned_abs()) * if multiplier < 0 { -point } else { point };
                multipliers.push(multiplier);
                encodings.push(point.compress().0);
            }
            multipliers.push(-1);
            for (error, expected) in [(0, true), (4, false), (1, false)] {
                let all = [&encodings[..], &[(total + EIGHT_TORSION[error]).compress().0]].concat();
                let addends = point::decompress(zero, &all).unwrap();
                assert_eq!(
                    sum::shift_and_add(zero, None, &multipliers, &addends).is_identity(),
                    expected,
                    "{count}"
                );
            }
        }
    }
    for_each_field(test, test);
}

#[test]
fn weighted_sums_are_the_references_and_take_no_scalar_past_the_order() {
    let (mut random, mut sum, mut expected) =
        (ChaCha8Rng::seed_from_u64(1), Weighted::default(), Scalar::ZERO);
    for _ in 0..2000 {
        let weight =
            [0, -1, i128::MIN, i128::MAX, random.random(), random.random()][random.random_range(0..6)];
        let any = Scalar::from_bytes_mod_order(random.random());
        let scalar = [Scalar::ZERO, -Scalar::ONE, Scalar::from(u128::MAX), any][random.random_range(0..4)];
        expected += Scalar::from(weight.unsigned_abs()) * if weight < 0 { -scalar } else { scalar };
        assert_eq!((sum.add(weight, scalar.as_bytes()), sum.total()), (Some(()), expected));
    }
    for at in 0..32 {
        for step in [1, 0x80, 0xff] {
            let mut bytes = (-Scalar::ONE).to_bytes();
            bytes[at] = bytes[at].wrapping_add(step);
            assert_eq!(
                sum.add(1, &bytes).is_some(),
                bool::from(Scalar::from_canonical_bytes(bytes).is_some())
            );
        }
    }
}
