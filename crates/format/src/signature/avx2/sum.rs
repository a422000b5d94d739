//! The sum of many multiples of points, by Pippenger's method.
//!
//! Each lane takes a quarter of every multiplier's 128 bits, and cuts it into signed digits. For one place of digits, a
//! lane adds up its points from the largest digit down, and notes the running sum as it leaves each digit's value. A
//! point with the digit d is in d of those notes, so their total is the place's sum.

use super::field::LANES;
use super::point::{Addend, Points};
use std::ops::Range;

const LANE_BITS: usize = 128 / LANES;
const WIDEST_DIGIT: usize = 8;
const LARGEST_DIGIT: usize = 1 << (WIDEST_DIGIT - 1);

/// 2^128 times `higher`, plus each multiplier times its point. `addends` has each point followed by its negative.
/// `higher` and the result have one point in all lanes.
#[target_feature(enable = "avx2")]
pub fn shift_and_add(higher: Option<Points>, multipliers: &[i128], addends: &[Addend]) -> Points {
    // Adding a point takes seven multiplications, and taking and adding a note as long as ten.
    let cost =
        |count: &usize| places(*count).map(|bits| 7 * multipliers.len() + (5 << bits.len())).sum::<usize>();
    let count = (LANE_BITS / WIDEST_DIGIT..=LANE_BITS / 2).min_by_key(cost).expect("there are choices");
    let quarters = places(count).rev().fold(None, |higher: Option<Points>, bits| {
        let sum = sum_of_place(bits.clone(), multipliers, addends);
        Some(higher.map_or(sum, |higher| bits.fold(higher, |all, _| all.doubled()).plus(&sum)))
    });
    let total = (0..LANES).rev().fold(higher, |higher, lane| {
        let quarter = quarters.expect("there are places").spread(lane);
        let shift = |higher: Points| (0..LANE_BITS).fold(higher, |one, _| one.doubled_as_one());
        Some(higher.map_or(quarter, |higher| shift(higher).plus(&quarter)))
    });
    total.expect("there are lanes")
}

/// Cuts a lane's bits into so many digits.
fn places(count: usize) -> impl DoubleEndedIterator<Item = Range<usize>> {
    (0..count).map(move |nth| nth * LANE_BITS / count..(nth + 1) * LANE_BITS / count)
}

/// Booth's digit: these bits as a signed number, plus the bit below them.
fn digit(multiplier: i128, start: usize, width: usize) -> i16 {
    let with_bit_below = if start == 0 { multiplier << 1 } else { multiplier >> (start - 1) } as i16;
    ((with_bit_below << (15 - width) >> (15 - width)) + 1) >> 1
}

/// One lane's way through the points, for one place.
struct Walk {
    /// Where the addends are, from the largest digit down.
    order: Vec<usize>,
    /// For each value, how many digits are at least that large.
    ends: [usize; LARGEST_DIGIT + 1],
}

impl Walk {
    fn new(multipliers: &[i128], start: usize, width: usize) -> Self {
        let digits = Vec::from_iter(multipliers.iter().map(|multiplier| digit(*multiplier, start, width)));
        let (mut ends, mut order, mut larger) = ([0; LARGEST_DIGIT + 1], vec![0; digits.len()], 0);
        digits.iter().for_each(|digit| ends[usize::from(digit.unsigned_abs())] += 1);
        for count in ends[..=1 << (width - 1)].iter_mut().rev() {
            larger += std::mem::replace(count, larger);
        }
        for (point, digit) in digits.into_iter().enumerate() {
            let end = &mut ends[usize::from(digit.unsigned_abs())];
            order[*end] = 2 * point + usize::from(digit < 0);
            *end += 1;
        }
        Self { order, ends }
    }
}

#[target_feature(enable = "avx2")]
fn sum_of_place(bits: Range<usize>, multipliers: &[i128], addends: &[Addend]) -> Points {
    let walks: [Walk; LANES] =
        std::array::from_fn(|lane| Walk::new(multipliers, lane * LANE_BITS + bits.start, bits.len()));
    let (mut running, largest) = (Points::identity(), 1 << (bits.len() - 1));
    let (mut notes, mut values) = (vec![running; largest], [largest; LANES]);
    for step in 0.. {
        for (lane, value) in values.iter_mut().enumerate() {
            while *value > 0 && walks[lane].ends[*value] == step {
                *value -= 1;
                notes[*value].take_lane(lane, &running);
            }
        }
        if values == [0; LANES] {
            break;
        }
        // A lane that has taken its last note goes on through its zeros, to no effect.
        running = running.plus_addends(walks.each_ref().map(|walk| &addends[walk.order[step]]));
    }
    notes[1..].iter().fold(notes[0], |total, note| total.plus(note))
}
