//! Several numbers modulo 2^255 - 19 at once, one in each lane.
//!
//! Sums are not carried, so limbs grow. A number's **size** is its largest limb, as a multiple of the largest that a
//! product can have. Builds with debug assertions check the limits.

/// Five limbs of 51 bits, the lowest first.
pub type Limbs = [u64; 5];
/// One number as a [`Field`] stores it.
pub type Words = [u64; 5];

pub const LIMB: u64 = (1 << 51) - 1;

/// Reads the low 255 bits, which may be past the prime.
pub fn limbs(bytes: &[u8; 32]) -> Limbs {
    let read = |at: usize| u64::from_le_bytes(*bytes[at..].first_chunk().expect("eight bytes are left"));
    [read(0), read(6) >> 3, read(12) >> 6, read(19) >> 1, read(24) >> 12].map(|bits| bits & LIMB)
}

/// A value exists only on a processor that has its instructions, so each is made from another.
pub trait Field<const LANES: usize>: Copy {
    /// Zero, if the processor has the instructions.
    fn detect() -> Option<Self>;
    /// Compiles `work` with those instructions, as far as it is inlined.
    fn run<T>(&self, work: impl FnOnce() -> T) -> T;

    /// The word for a limb of 51 bits, and back.
    fn word(limb: u64) -> u64;
    fn limb(word: u64) -> u64;

    fn gather(&self, lanes: [&Words; LANES]) -> Self;
    fn scatter(&self) -> [Words; LANES];
    /// Takes one lane from `other`.
    fn with_lane(&self, lane: usize, other: &Self) -> Self;
    /// Copies one lane to all.
    fn spread(&self, lane: usize) -> Self;

    /// The sizes add up.
    fn plus(&self, other: &Self) -> Self;
    /// It must have size 1, and the result has size 2.
    fn negated(&self) -> Self;
    /// It may have size 5, and `other` size 3.
    fn times(&self, other: &Self) -> Self;
    /// It may have size 3.
    fn squared(&self) -> Self;
    /// The same numbers, with size 1 and limbs of hardly more than 51 bits.
    fn reduced(&self) -> Self;

    fn splat(&self, limbs: &Limbs) -> Self;

    /// `other` must have size 1, and the size grows by 2.
    #[inline(always)]
    fn minus(&self, other: &Self) -> Self {
        self.plus(&other.negated())
    }

    /// Each lane's number below the prime.
    #[inline(always)]
    fn canonical(&self) -> [Limbs; LANES] {
        self.reduced().scatter().map(|words| {
            let limbs = words.map(Self::limb);
            let is_past_the_prime = limbs.iter().fold(19, |carry, limb| (limb + carry) >> 51);
            let mut carry = 19 * is_past_the_prime;
            limbs.map(|limb| {
                let sum = limb + carry;
                carry = sum >> 51;
                sum & LIMB
            })
        })
    }
}

/// Implements [`Field`] by a type's own functions of the same names, which need these features.
macro_rules! implement {
    ($type:ident, $lanes:expr, $($feature:tt),+) => {
        #[expect(unsafe_code, reason = "only this lets one build use instructions that some processors lack")]
        impl super::field::Field<$lanes> for $type {
            fn detect() -> Option<Self> {
                // SAFETY: the processor has the features.
                ($(std::arch::is_x86_feature_detected!($feature))&&+).then(|| unsafe { Self::splat(&[0; 5]) })
            }

            #[inline(always)]
            fn run<T>(&self, work: impl FnOnce() -> T) -> T {
                $(#[target_feature(enable = $feature)])+
                fn run<T>(work: impl FnOnce() -> T) -> T {
                    work()
                }
                // SAFETY: here and below, `self` shows that `detect` has found the features.
                unsafe { run(work) }
            }

            fn word(limb: u64) -> u64 {
                word(limb)
            }

            fn limb(word: u64) -> u64 {
                limb(word)
            }

            #[inline(always)]
            fn gather(&self, lanes: [&Words; $lanes]) -> Self {
                unsafe { Self::gather(lanes) }
            }

            #[inline(always)]
            fn splat(&self, &[a, b, c, d, e]: &[u64; 5]) -> Self {
                unsafe { Self::splat(&[word(a), word(b), word(c), word(d), word(e)]) }
            }

            super::field::implement!(@forward
                scatter() -> [Words; $lanes],
                with_lane(lane: usize, other: &Self) -> Self,
                spread(lane: usize) -> Self,
                plus(other: &Self) -> Self,
                negated() -> Self,
                times(other: &Self) -> Self,
                squared() -> Self,
                reduced() -> Self
            );
        }
    };
    (@forward $($name:ident($($argument:ident: $type:ty),*) -> $result:ty),+) => {$(
        #[inline(always)]
        fn $name(&self, $($argument: $type),*) -> $result {
            unsafe { Self::$name(self, $($argument),*) }
        }
    )+};
}

/// A loop that is sure to be unrolled, so that every index in it is a constant.
macro_rules! unrolled {
    ($at:ident in [$($value:literal)*], $body:expr) => {{ $({ let $at: usize = $value; $body; })* }};
}

pub(super) use {implement, unrolled};
