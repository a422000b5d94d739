//! Each layer against `curve25519-dalek`, or against itself where the limbs are largest.

#![expect(unsafe_code, reason = "a test cannot name processor features itself")]

use super::field::{Field, Words, words};
use super::{point, sum};
use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::{EdwardsPoint, Scalar};
use rand::{RngExt, SeedableRng, rngs::ChaCha8Rng};

fn with_avx2(test: unsafe fn(&mut ChaCha8Rng)) {
    if std::arch::is_x86_feature_detected!("avx2") {
        // SAFETY: each test is safe on a processor that has AVX2.
        unsafe { test(&mut ChaCha8Rng::seed_from_u64(1)) }
    }
}

#[test]
fn the_largest_limbs_that_are_allowed_do_not_overflow() {
    #[target_feature(enable = "avx2")]
    fn test(random: &mut ChaCha8Rng) {
        for round in 0..2000 {
            let [left, right] = [5, 3].map(|size: u64| {
                let mut limb = |bits: u32| {
                    let most = size * (((1 << bits) - 1) * 101 / 100);
                    [most, 0, random.random_range(0..most)][random.random_range(0..=round % 3)]
                };
                let lanes: [Words; 4] = [[(); 5]; 4].map(|lane| lane.map(|()| limb(25) << 32 | limb(26)));
                Field::gather(lanes.each_ref())
            });
            assert_eq!(left.times(&right).canonical(), right.reduced().times(&left.reduced()).canonical());
            assert_eq!(right.squared().canonical(), right.reduced().times(&right.reduced()).canonical());
        }
    }
    with_avx2(test);
}

#[test]
fn the_numbers_around_the_prime_have_one_canonical_form() {
    #[target_feature(enable = "avx2")]
    fn test(_: &mut ChaCha8Rng) {
        for low in 0xe0..=0xff {
            let number = Field::splat(&words(&std::array::from_fn(|at| if at == 0 { low } else { 0xff })));
            let (low, full) = (u64::from(low), (1 << 51) - 1);
            let below = [full - 0xff + low, full, full, full, full];
            assert_eq!(
                number.canonical(),
                [low.checked_sub(0xed).map_or(below, |past| [past, 0, 0, 0, 0]); 4]
            );
        }
    }
    with_avx2(test);
}

#[test]
fn the_same_bytes_are_points_as_for_the_reference_in_every_lane() {
    #[target_feature(enable = "avx2")]
    fn test(random: &mut ChaCha8Rng) {
        for round in 0..400 {
            let (mut encodings, bytes) = (vec![EIGHT_TORSION[1].compress().0; 37], random.random());
            encodings[round % 37] = bytes;
            assert_eq!(
                point::decompress(&encodings).is_some(),
                CompressedEdwardsY(bytes).decompress().is_some()
            );
        }
    }
    with_avx2(test);
}

#[test]
fn sums_are_the_references_at_every_width_of_digits() {
    #[target_feature(enable = "avx2")]
    fn test(random: &mut ChaCha8Rng) {
        for count in (0..12).chain([20, 30, 50, 80, 130, 220, 400, 1200]) {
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
                let addends = point::decompress(&all).unwrap();
                assert_eq!(
                    sum::shift_and_add(None, &multipliers, &addends).is_identity(),
                    expected,
                    "{count}"
                );
            }
        }
    }
    with_avx2(test);
}
