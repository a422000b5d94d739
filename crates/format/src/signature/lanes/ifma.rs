//! A [`Field`](super::field::Field) of eight lanes, for AVX-512 IFMA.
//!
//! A number has five limbs of 51 bits. The instructions read only 52 bits of a limb, so a multiplication first carries
//! its factors, and leaves its product uncarried. A product's limbs are below 2^59, and a word has room for size 32.

use super::field::{LIMB, Words, implement, unrolled};
use std::arch::x86_64::*;

const LANES: usize = 8;

#[derive(Clone, Copy)]
pub struct Ifma([__m512i; 5]);

implement!(Ifma, 8, "avx512f", "avx512ifma");

pub(super) const PRODUCT_LIMB: u64 = 1 << 59;
/// 2^9 times the prime, whose limbs exceed any product's.
const MULTIPLE: Words = [(LIMB - 18) << 9, LIMB << 9, LIMB << 9, LIMB << 9, LIMB << 9];

const fn word(limb: u64) -> u64 {
    limb
}

const fn limb(word: u64) -> u64 {
    word
}

macro_rules! for_each_pair {
    ($i:ident, $j:ident, $body:expr) => { unrolled!($i in [0 1 2 3 4], unrolled!($j in [0 1 2 3 4], $body)) };
}

impl Ifma {
    #[inline]
    #[target_feature(enable = "avx512f")]
    fn gather(lanes: [&Words; LANES]) -> Self {
        let four = |words: &Words| {
            _mm256_setr_epi64x(words[0] as i64, words[1] as i64, words[2] as i64, words[3] as i64)
        };
        let pair = |low: usize| {
            _mm512_inserti64x4::<1>(_mm512_castsi256_si512(four(lanes[low])), four(lanes[low + 4]))
        };
        let [a, b, c, d] = [pair(0), pair(1), pair(2), pair(3)];
        let (even, odd) = (
            (_mm512_unpacklo_epi64(a, b), _mm512_unpacklo_epi64(c, d)),
            (_mm512_unpackhi_epi64(a, b), _mm512_unpackhi_epi64(c, d)),
        );
        let (first, second) =
            (_mm512_setr_epi64(0, 1, 8, 9, 4, 5, 12, 13), _mm512_setr_epi64(2, 3, 10, 11, 6, 7, 14, 15));
        let mut last = _mm512_setzero_si512();
        unrolled!(at in [0 1 2 3 4 5 6 7], last = _mm512_mask_set1_epi64(last, 1 << at, lanes[at][4] as i64));
        Self([
            _mm512_permutex2var_epi64(even.0, first, even.1),
            _mm512_permutex2var_epi64(odd.0, first, odd.1),
            _mm512_permutex2var_epi64(even.0, second, even.1),
            _mm512_permutex2var_epi64(odd.0, second, odd.1),
            last,
        ])
    }

    #[inline]
    #[target_feature(enable = "avx512f")]
    fn splat(words: &Words) -> Self {
        let one = |at: usize| _mm512_set1_epi64(words[at] as i64);
        Self([one(0), one(1), one(2), one(3), one(4)])
    }

    #[inline]
    #[target_feature(enable = "avx512f")]
    fn scatter(&self) -> [Words; LANES] {
        let mut lanes = [[0; 5]; LANES];
        for (at, vector) in self.0.into_iter().enumerate() {
            let halves = [_mm512_castsi512_si256(vector), _mm512_extracti64x4_epi64::<1>(vector)];
            for (half, lanes) in halves.into_iter().zip(lanes.as_chunks_mut::<4>().0) {
                lanes[0][at] = _mm256_extract_epi64::<0>(half) as u64;
                lanes[1][at] = _mm256_extract_epi64::<1>(half) as u64;
                lanes[2][at] = _mm256_extract_epi64::<2>(half) as u64;
                lanes[3][at] = _mm256_extract_epi64::<3>(half) as u64;
            }
        }
        lanes
    }

    #[inline]
    #[target_feature(enable = "avx512f")]
    fn zip(&self, other: &Self, join: impl Fn(__m512i, __m512i) -> __m512i) -> Self {
        let one = |at: usize| join(self.0[at], other.0[at]);
        Self([one(0), one(1), one(2), one(3), one(4)])
    }

    #[inline]
    #[target_feature(enable = "avx512f")]
    fn with_lane(&self, lane: usize, other: &Self) -> Self {
        self.zip(other, |own, other| _mm512_mask_mov_epi64(own, 1 << lane, other))
    }

    #[inline]
    #[target_feature(enable = "avx512f")]
    fn spread(&self, lane: usize) -> Self {
        self.zip(self, |own, _| _mm512_permutexvar_epi64(_mm512_set1_epi64(lane as i64), own))
    }

    #[inline]
    #[target_feature(enable = "avx512f")]
    fn plus(&self, other: &Self) -> Self {
        self.zip(other, |a, b| _mm512_add_epi64(a, b))
    }

    #[inline]
    #[target_feature(enable = "avx512f")]
    fn negated(&self) -> Self {
        debug_assert!(self.fits(1));
        Self::splat(&MULTIPLE).zip(self, |a, b| _mm512_sub_epi64(a, b))
    }

    /// The high 52 bits of a product lie one bit above the next limb, so they count twice.
    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn times(&self, other: &Self) -> Self {
        debug_assert!(self.fits(5) && other.fits(3));
        let (a, b, mut sums) = (self.reduced().0, other.reduced().0, [_mm512_setzero_si512(); 10]);
        for_each_pair!(i, j, sums[i + j + 1] = _mm512_madd52hi_epu64(sums[i + j + 1], a[i], b[j]));
        Self::double(&mut sums);
        for_each_pair!(i, j, sums[i + j] = _mm512_madd52lo_epu64(sums[i + j], a[i], b[j]));
        Self::fold(sums)
    }

    /// A product of two different limbs counts twice again.
    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn squared(&self) -> Self {
        debug_assert!(self.fits(3));
        let (a, mut sums) = (self.reduced().0, [_mm512_setzero_si512(); 10]);
        for_each_pair!(
            i,
            j,
            if i < j {
                sums[i + j + 1] = _mm512_madd52hi_epu64(sums[i + j + 1], a[i], a[j]);
            }
        );
        Self::double(&mut sums);
        for_each_pair!(
            i,
            j,
            if i < j {
                sums[i + j] = _mm512_madd52lo_epu64(sums[i + j], a[i], a[j]);
            } else if i == j {
                sums[i + j + 1] = _mm512_madd52hi_epu64(sums[i + j + 1], a[i], a[j]);
            }
        );
        Self::double(&mut sums);
        unrolled!(i in [0 1 2 3 4], sums[2 * i] = _mm512_madd52lo_epu64(sums[2 * i], a[i], a[i]));
        Self::fold(sums)
    }

    #[inline]
    #[target_feature(enable = "avx512f")]
    fn double(sums: &mut [__m512i; 10]) {
        unrolled!(at in [1 2 3 4 5 6 7 8 9], sums[at] = _mm512_add_epi64(sums[at], sums[at]));
    }

    /// 2^255 is 19. The largest result is the first: one low half, and 19 times four low halves and five high ones,
    /// which is less than 125 times 2^52.
    #[inline]
    #[target_feature(enable = "avx512f")]
    fn fold([a, b, c, d, e, f, g, h, i, j]: [__m512i; 10]) -> Self {
        Self([a, b, c, d, e]).zip(&Self([f, g, h, i, j]), |low, high| {
            // The top bits are zero, so these are shifts, which the compiler would turn into two multiplications.
            let times_18 = _mm512_add_epi64(_mm512_rol_epi64::<4>(high), _mm512_rol_epi64::<1>(high));
            _mm512_add_epi64(_mm512_add_epi64(low, high), times_18)
        })
    }

    /// Whatever the words were, each limb ends below 2^51 + 2^18.
    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn reduced(&self) -> Self {
        let low = self.zip(&Self::splat(&[LIMB; 5]), |own, limb| _mm512_and_si512(own, limb)).0;
        let over = self.zip(self, |own, _| _mm512_srli_epi64::<51>(own)).0;
        let carried = |at: usize| _mm512_add_epi64(low[at], over[at - 1]);
        let first = _mm512_madd52lo_epu64(low[0], over[4], _mm512_set1_epi64(19));
        Self([first, carried(1), carried(2), carried(3), carried(4)])
    }

    #[target_feature(enable = "avx512f")]
    fn fits(&self, size: u64) -> bool {
        let most = _mm512_set1_epi64((size * PRODUCT_LIMB) as i64);
        self.0.iter().all(|limbs| _mm512_cmpgt_epu64_mask(*limbs, most) == 0)
    }
}
