//! The sum of many multiples of points, by Pippenger's method.
//!
//! Each lane takes an equal part of every multiplier's 128 bits, and cuts it into signed digits. For one place of
//! digits, a lane adds up its points from the largest digit down, and notes the running sum as it leaves each digit's
//! value. A point with the digit d is in d of those notes, so their total is the place's sum.

use super::field::Field;
use super::point::{Addend, Points};
use std::ops::Range;

const WIDEST_DIGIT: usize = 8;
const LARGEST_DIGIT: usize = 1 << (WIDEST_DIGIT - 1);

/// 2^128 times `higher`, plus each multiplier times its point. `addends` has each point followed by its negative.
/// `higher` and the result have one point in all lanes.
pub fn shift_and_add<F: Field<LANES>, const LANES: usize>(
    zero: F,
    higher: Option<Points<F, LANES>>,
    multipliers: &[i128],
    addends: &[Addend],
) -> Points<F, LANES> {
    let lane_bits = 128 / LANES;
    let places =
        |count: usize| (0..count).map(move |nth| nth * lane_bits / count..(nth + 1) * lane_bits / count);
    // Adding a point takes seven multiplications, and taking and adding a note as long as six and one for each lane.
    let cost = |count: &usize| {
        places(*count).map(|bits| 7 * multipliers.len() + ((6 + LANES) << (bits.len() - 1))).sum::<usize>()
    };
    let count = (lane_bits / WIDEST_DIGIT..=lane_bits / 2).min_by_key(cost).expect("there are choices");
    // Each lane's bits, with the bit below them.
    let with_bit_below = |multiplier: &i128, start: usize| match start {
        0 => (multiplier << 1) as i64,
        _ => (multiplier >> (start - 1)) as i64,
    };
    let parts: [Vec<i64>; LANES] = std::array::from_fn(|lane| {
        multipliers.iter().map(|one| with_bit_below(one, lane * lane_bits)).collect()
    });
    let sums = places(count).rev().fold(None, |higher: Option<Points<F, LANES>>, bits| {
        let sum = zero.run(
            #[inline(always)]
            || sum_of_place(zero, bits.clone(), &parts, addends),
        );
        Some(higher.map_or(sum, |higher| bits.fold(higher, |all, _| all.doubled()).plus(&sum)))
    });
    let total = (0..LANES).rev().fold(higher, |higher, lane| {
        let sum = sums.expect("there are places").spread(lane);
        Some(higher.map_or(sum, |higher| higher.shifted_as_one(lane_bits).plus(&sum)))
    });
    total.expect("there are lanes")
}

/// Booth's digit: these bits as a signed number, plus the bit below them.
#[inline(always)]
fn digit(part: i64, bits: &Range<usize>) -> i16 {
    let unused = 15 - bits.len();
    ((((part >> bits.start) as i16) << unused >> unused) + 1) >> 1
}

/// The lanes' ways through the points, for one place.
struct Walk<const LANES: usize> {
    /// Where each lane's addends are, from the largest digit down.
    order: Vec<[u32; LANES]>,
    /// For each lane and value, how many digits are at least that large.
    ends: [[u32; LARGEST_DIGIT + 1]; LANES],
}

impl<const LANES: usize> Walk<LANES> {
    #[inline(always)]
    fn new(parts: &[Vec<i64>; LANES], bits: &Range<usize>) -> Self {
        let (mut order, mut all_ends) = (vec![[0; LANES]; parts[0].len()], [[0; LARGEST_DIGIT + 1]; LANES]);
        let mut digits = vec![0; order.len()];
        for (lane, ends) in all_ends.iter_mut().enumerate() {
            for (one, part) in digits.iter_mut().zip(&parts[lane]) {
                *one = digit(*part, bits);
            }
            digits.iter().for_each(|digit| ends[usize::from(digit.unsigned_abs())] += 1);
            let mut larger = 0;
            for count in ends[..=1 << (bits.len() - 1)].iter_mut().rev() {
                larger += std::mem::replace(count, larger);
            }
            for (point, digit) in (0..).zip(&digits) {
                let end = &mut ends[usize::from(digit.unsigned_abs())];
                order[*end as usize][lane] = 2 * point + u32::from(*digit < 0);
                *end += 1;
            }
        }
        Self { order, ends: all_ends }
    }
}

#[inline(always)]
fn sum_of_place<F: Field<LANES>, const LANES: usize>(
    zero: F,
    bits: Range<usize>,
    parts: &[Vec<i64>; LANES],
    addends: &[Addend],
) -> Points<F, LANES> {
    let Walk { order, ends } = Walk::new(parts, &bits);
    let (mut running, largest) = (Points::identity(zero), 1 << (bits.len() - 1));
    let (mut notes, mut values) = (vec![running; largest], [largest; LANES]);
    for step in 0.. {
        for (lane, value) in values.iter_mut().enumerate() {
            while *value > 0 && ends[lane][*value] == step {
                *value -= 1;
                notes[*value].take_lane(lane, &running);
            }
        }
        if values == [0; LANES] {
            break;
        }
        // A lane that has taken its last note goes on through its zeros, to no effect.
        running = running.plus_addends(order[step as usize].map(|at| &addends[at as usize]));
    }
    notes[1..].iter().fold(notes[0], |total, note| total.plus(note))
}
