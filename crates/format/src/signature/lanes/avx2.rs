//! A [`Field`](super::field::Field) of four lanes, for AVX2.
//!
//! A number has ten limbs, of 26 and 25 bits in turn. Each word holds an even limb in its low half, and the next limb in
//! its high half. A product's limbs have those widths, give or take a hundredth, which every limit leaves room for.

use super::field::{Words, implement, unrolled};
use std::arch::x86_64::*;

const LANES: usize = 4;

#[derive(Clone, Copy)]
pub struct Avx2([__m256i; 5]);

implement!(Avx2, 4, "avx2");

/// One limb of each lane in each vector.
type Limbs = [__m256i; 10];

const EVEN: u64 = (1 << 26) - 1;
const ODD: u64 = (1 << 25) - 1;
const FULL: u64 = ODD << 32 | EVEN;
const TWICE_THE_PRIME: Words = [2 * (FULL - 18), 2 * FULL, 2 * FULL, 2 * FULL, 2 * FULL];

const fn word(limb: u64) -> u64 {
    (limb >> 26) << 32 | limb & EVEN
}

const fn limb(word: u64) -> u64 {
    (word >> 32 << 26) + (word & 0xffff_ffff)
}

macro_rules! for_each_limb {
    ($at:ident, $body:expr) => { unrolled!($at in [0 1 2 3 4 5 6 7 8 9], $body) };
}

impl Avx2 {
    #[inline]
    #[target_feature(enable = "avx2")]
    fn gather([a, b, c, d]: [&Words; LANES]) -> Self {
        let one = |at: usize| _mm256_setr_epi64x(a[at] as i64, b[at] as i64, c[at] as i64, d[at] as i64);
        Self([one(0), one(1), one(2), one(3), one(4)])
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    fn splat(words: &Words) -> Self {
        Self::gather([words; LANES])
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    fn scatter(&self) -> [Words; LANES] {
        let mut lanes = [[0; 5]; LANES];
        for (at, vector) in self.0.into_iter().enumerate() {
            lanes[0][at] = _mm256_extract_epi64::<0>(vector) as u64;
            lanes[1][at] = _mm256_extract_epi64::<1>(vector) as u64;
            lanes[2][at] = _mm256_extract_epi64::<2>(vector) as u64;
            lanes[3][at] = _mm256_extract_epi64::<3>(vector) as u64;
        }
        lanes
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    fn zip(&self, other: &Self, join: impl Fn(__m256i, __m256i) -> __m256i) -> Self {
        let one = |at: usize| join(self.0[at], other.0[at]);
        Self([one(0), one(1), one(2), one(3), one(4)])
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    fn with_lane(&self, lane: usize, other: &Self) -> Self {
        let mask = _mm256_cmpeq_epi64(_mm256_setr_epi64x(0, 1, 2, 3), _mm256_set1_epi64x(lane as i64));
        self.zip(other, |own, other| _mm256_blendv_epi8(own, other, mask))
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    fn spread(&self, lane: usize) -> Self {
        let halves = _mm256_set1_epi64x(((2 * lane + 1) << 32 | (2 * lane)) as i64);
        self.zip(self, |own, _| _mm256_permutevar8x32_epi32(own, halves))
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    fn plus(&self, other: &Self) -> Self {
        self.zip(other, |a, b| _mm256_add_epi32(a, b))
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    fn negated(&self) -> Self {
        debug_assert!(self.fits(1));
        Self::splat(&TWICE_THE_PRIME).zip(self, |a, b| _mm256_sub_epi32(a, b))
    }

    /// 19 times a limb of `other` fits 32 bits. The largest sum of products is 124.5 times 2^52 times both sizes, which
    /// fits 64.
    #[inline(never)]
    #[target_feature(enable = "avx2")]
    fn times(&self, other: &Self) -> Self {
        debug_assert!(self.fits(5) && other.fits(3));
        let left = [self.limbs(), self.plus(self).limbs()];
        let right = [other.limbs(), other.times_19().limbs()];
        let mut sums = [_mm256_setzero_si256(); 10];
        for_each_limb!(
            i,
            for_each_limb!(j, {
                // Two odd limbs each lie half a bit higher than their places say, and 2^255 is 19.
                let product = _mm256_mul_epu32(left[i & j & 1][i], right[(i + j) / 10][j]);
                sums[(i + j) % 10] = _mm256_add_epi64(sums[(i + j) % 10], product);
            })
        );
        Self::carry(sums)
    }

    #[inline(never)]
    #[target_feature(enable = "avx2")]
    fn squared(&self) -> Self {
        debug_assert!(self.fits(3));
        let twice = self.plus(self);
        let left = [self.limbs(), twice.limbs(), twice.plus(&twice).limbs()];
        let right = [self.limbs(), self.times_19().limbs()];
        let mut sums = [_mm256_setzero_si256(); 10];
        for_each_limb!(
            i,
            for_each_limb!(
                j,
                if i <= j {
                    let doublings = usize::from(i < j) + (i & j & 1);
                    let product = _mm256_mul_epu32(left[doublings][i], right[(i + j) / 10][j]);
                    sums[(i + j) % 10] = _mm256_add_epi64(sums[(i + j) % 10], product);
                }
            )
        );
        Self::carry(sums)
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    fn reduced(&self) -> Self {
        let widths = _mm256_set1_epi64x(25 << 32 | 26);
        // Each word's carries change halves. The one that is then low belongs to the next word.
        let carries =
            self.zip(self, |own, _| _mm256_shuffle_epi32::<0b1011_0001>(_mm256_srlv_epi32(own, widths)));
        let [a, b, c, d, _] = carries.0;
        let from_below = Self([carries.times_19().0[4], a, b, c, d]);
        let carried = from_below.zip(&carries, |low, high| _mm256_blend_epi32::<0b1010_1010>(low, high));
        self.zip(&Self::splat(&[FULL; 5]), |own, full| _mm256_and_si256(own, full)).plus(&carried)
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    fn times_19(&self) -> Self {
        self.zip(self, |own, _| _mm256_mullo_epi32(own, _mm256_set1_epi32(19)))
    }

    /// The even limbs keep their neighbours in their high halves, which a multiplication ignores.
    #[inline]
    #[target_feature(enable = "avx2")]
    fn limbs(&self) -> Limbs {
        let ([a, b, c, d, e], high) = (self.0, |pair| _mm256_shuffle_epi32::<0b1111_0101>(pair));
        [a, high(a), b, high(b), c, high(c), d, high(d), e, high(e)]
    }

    /// Carries in two chains at once. Only limbs 1 and 5 end above their widths, by at most 2^18.
    #[inline]
    #[target_feature(enable = "avx2")]
    fn carry(mut sums: Limbs) -> Self {
        unrolled!(
            at in [0 4 1 5 2 6 3 7 4 8 9 0],
            {
                let sum = sums[at];
                let mut over = [_mm256_srli_epi64::<26>(sum), _mm256_srli_epi64::<25>(sum)][at % 2];
                if at == 9 {
                    let times_18 = _mm256_add_epi64(_mm256_slli_epi64::<4>(over), _mm256_slli_epi64::<1>(over));
                    over = _mm256_add_epi64(over, times_18);
                }
                sums[at] = _mm256_and_si256(sum, _mm256_set1_epi64x([EVEN, ODD][at % 2] as i64));
                sums[(at + 1) % 10] = _mm256_add_epi64(sums[(at + 1) % 10], over);
            }
        );
        let pair = |at: usize| _mm256_or_si256(sums[at], _mm256_slli_epi64::<32>(sums[at + 1]));
        Self([pair(0), pair(2), pair(4), pair(6), pair(8)])
    }

    #[target_feature(enable = "avx2")]
    fn fits(&self, size: u64) -> bool {
        let most = size * ((ODD + ODD / 100) << 32 | (EVEN + EVEN / 100));
        let excess = self
            .zip(&Self::splat(&[most; 5]), |own, most| _mm256_xor_si256(_mm256_max_epu32(own, most), most));
        let any = excess.0.into_iter().fold(_mm256_setzero_si256(), |a, b| _mm256_or_si256(a, b));
        _mm256_testz_si256(any, any) == 1
    }
}
