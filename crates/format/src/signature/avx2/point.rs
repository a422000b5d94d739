//! Four points of the curve at once, one in each lane.
//!
//! The formulas are those of Hisil, Wong, Carter and Dawson for extended coordinates. They hold for every pair of
//! points, also for equal ones and those of small order.

use super::field::{Field, LANES, Words, word, words};

const fn constant([a, b, c, d, e]: [u64; 5]) -> Words {
    [word(a), word(b), word(c), word(d), word(e)]
}

const ZERO: Words = [0; 5];
const ONE: Words = [1, 0, 0, 0, 0];
/// The curve's -121665/121666.
const D: Words =
    constant([929955233495203, 466365720129213, 1662059464998953, 2033849074728123, 1442794654840575]);
const ROOT_OF_MINUS_ONE: Words =
    constant([1718705420411056, 234908883556509, 2233514472574048, 2117202627021982, 765476049583133]);

/// One point as it is cheapest to add: y + x, y - x and 2dxy.
pub type Addend = [Words; 3];

/// Each coordinate has size 1.
#[derive(Clone, Copy)]
pub struct Points {
    x: Field,
    y: Field,
    z: Field,
    t: Field,
}

/// A sum before its last step. `f` may have size 5, and the others size 3.
struct Factors {
    e: Field,
    f: Field,
    g: Field,
    h: Field,
}

impl Factors {
    /// From the squares of x, y, z and x + y.
    #[inline]
    #[target_feature(enable = "avx2")]
    fn of_double([xx, yy, zz, both]: &[Field; 4]) -> Self {
        let (g, h) = (xx.minus(yy), xx.plus(yy));
        Self { e: h.minus(both).reduced(), f: g.plus(zz).plus(zz), g, h }
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    fn points(&self) -> Points {
        let Self { e, f, g, h } = self;
        Points { x: f.times(e), y: g.times(h), z: f.times(g), t: e.times(h) }
    }
}

impl Points {
    #[target_feature(enable = "avx2")]
    pub fn identity() -> Self {
        let (zero, one) = (Field::splat(&ZERO), Field::splat(&ONE));
        Self { x: zero, y: one, z: one, t: zero }
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn take_lane(&mut self, lane: usize, other: &Self) {
        self.x = self.x.with_lane(lane, &other.x);
        self.y = self.y.with_lane(lane, &other.y);
        self.z = self.z.with_lane(lane, &other.z);
        self.t = self.t.with_lane(lane, &other.t);
    }

    /// Copies one lane to all.
    #[target_feature(enable = "avx2")]
    pub fn spread(&self, lane: usize) -> Self {
        let Self { x, y, z, t } = self;
        Self { x: x.spread(lane), y: y.spread(lane), z: z.spread(lane), t: t.spread(lane) }
    }

    /// Adds points that are given as an [`Addend`] is. `zz` is the product of both z.
    #[inline]
    #[target_feature(enable = "avx2")]
    fn plus_parts(&self, [sum, difference, product]: [&Field; 3], zz: &Field) -> Self {
        let (a, b) = (self.y.minus(&self.x).times(difference), self.y.plus(&self.x).times(sum));
        let (c, d) = (self.t.times(product), zz.plus(zz));
        Factors { e: b.minus(&a), f: d.minus(&c), g: d.plus(&c), h: b.plus(&a) }.points()
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn plus_addends(&self, [a, b, c, d]: [&Addend; LANES]) -> Self {
        let part = |at: usize| Field::gather([&a[at], &b[at], &c[at], &d[at]]);
        self.plus_parts([&part(0), &part(1), &part(2)], &self.z)
    }

    #[target_feature(enable = "avx2")]
    pub fn plus(&self, Self { x, y, z, t }: &Self) -> Self {
        self.plus_parts([&y.plus(x), &y.minus(x), &t.plus(t).times(&Field::splat(&D))], &self.z.times(z))
    }

    #[target_feature(enable = "avx2")]
    pub fn doubled(&self) -> Self {
        let Self { x, y, z, .. } = self;
        Factors::of_double(&[x.squared(), y.squared(), z.squared(), x.plus(y).squared()]).points()
    }

    /// [`Points::doubled`] for one point that is in all lanes, which then share the work.
    #[target_feature(enable = "avx2")]
    pub fn doubled_as_one(&self) -> Self {
        let join = |a: &Field, b, c, d| a.with_lane(1, b).with_lane(2, c).with_lane(3, d);
        let split = |all: Field| [all.spread(0), all.spread(1), all.spread(2), all.spread(3)];
        let both = self.x.plus(&self.y);
        let Factors { e, f, g, h } =
            Factors::of_double(&split(join(&self.x, &self.y, &self.z, &both).squared()));
        let [x, y, z, t] = split(join(&f, &g, &f, &e).times(&join(&e, &h, &g, &h)));
        Self { x, y, z, t }
    }

    /// Whether the first lane holds the identity.
    #[target_feature(enable = "avx2")]
    pub fn is_identity(&self) -> bool {
        let [x, y, z] = [self.x, self.y, self.z].map(|one| one.canonical()[0]);
        x == ZERO && y == z && z != ZERO
    }
}

/// Each point followed by its negative, or None if one is not on the curve. As ZIP-215 asks, y may be past the prime,
/// and an x of zero may have either sign.
#[target_feature(enable = "avx2")]
pub fn decompress(encodings: &[[u8; 32]]) -> Option<Vec<Addend>> {
    /// So many roots are taken side by side, which keeps the multipliers busy.
    const TOGETHER: usize = 8 * LANES;
    let (one, mut addends) = (Field::splat(&ONE), Vec::with_capacity(2 * encodings.len()));
    for encodings in encodings.chunks(TOGETHER) {
        // The square of x is u / v.
        let start = |four: &[[u8; 32]]| {
            let y = Field::gather(std::array::from_fn(|lane| four.get(lane).map_or(ONE, words)).each_ref());
            let yy = y.squared();
            (y, yy.minus(&one).reduced(), yy.times(&Field::splat(&D)).plus(&one))
        };
        let starts = Vec::from_iter(encodings.chunks(LANES).map(start));
        let powers = powers_for_roots(&Vec::from_iter(starts.iter().map(|(_, u, v)| u.times(v))));
        for ((four, (y, u, v)), power) in encodings.chunks(LANES).zip(&starts).zip(&powers) {
            let mut x = u.times(power);
            let (turned, found) = (x.times(&Field::splat(&ROOT_OF_MINUS_ONE)), x.squared().times(v));
            let (difference, sum) = (found.minus(u).canonical(), found.plus(u).canonical());
            for lane in (0..LANES).filter(|lane| difference[*lane] != ZERO) {
                x = (sum[lane] == ZERO).then_some(x.with_lane(lane, &turned))?;
            }
            let product = x.plus(&x).times(y).times(&Field::splat(&D));
            let parts = [y.plus(&x), y.minus(&x), product, product.negated()].map(|part| part.scatter());
            for (lane, (encoding, x)) in four.iter().zip(x.canonical()).enumerate() {
                let [sum, difference, product, negated] = parts.each_ref().map(|part| part[lane]);
                let both = [[sum, difference, product], [difference, sum, negated]];
                let first = usize::from(x[0] as u8 & 1 != encoding[31] >> 7);
                addends.extend([both[first], both[1 - first]]);
            }
        }
    }
    Some(addends)
}

/// Each number to the power of (p - 5) / 8, which is 250 ones, a zero and a one in binary.
#[target_feature(enable = "avx2")]
fn powers_for_roots(bases: &[Field]) -> Vec<Field> {
    // Shifts the exponent of `high` by so many bits, and adds that of `low`.
    let join = |high: &[Field], bits: usize, low: &[Field]| {
        let mut all = high.to_vec();
        for _ in 0..bits {
            for one in &mut all {
                *one = one.squared();
            }
        }
        for (one, low) in all.iter_mut().zip(low) {
            *one = one.times(low);
        }
        all
    };
    let ones_2 = join(bases, 1, bases);
    let ones_5 = join(&join(&ones_2, 2, &ones_2), 1, bases);
    let ones_10 = join(&ones_5, 5, &ones_5);
    let ones_20 = join(&ones_10, 10, &ones_10);
    let ones_50 = join(&join(&ones_20, 20, &ones_20), 10, &ones_10);
    let ones_100 = join(&ones_50, 50, &ones_50);
    join(&join(&join(&ones_100, 100, &ones_100), 50, &ones_50), 2, bases)
}
