//! Several points of the curve at once, one in each lane.
//!
//! The formulas are those of Hisil, Wong, Carter and Dawson for extended coordinates. They hold for every pair of
//! points, also for equal ones and those of small order.

use super::field::{Field, Limbs, Words, limbs};

const ZERO: Limbs = [0; 5];
const ONE: Limbs = [1, 0, 0, 0, 0];
/// The curve's -121665/121666.
const D: Limbs = [929955233495203, 466365720129213, 1662059464998953, 2033849074728123, 1442794654840575];
const ROOT_OF_MINUS_ONE: Limbs =
    [1718705420411056, 234908883556509, 2233514472574048, 2117202627021982, 765476049583133];

/// One point as it is cheapest to add: y + x, y - x and 2dxy.
pub type Addend = [Words; 3];

/// Each coordinate has size 1.
#[derive(Clone, Copy)]
pub struct Points<F, const LANES: usize> {
    x: F,
    y: F,
    z: F,
    t: F,
}

impl<F: Field<LANES>, const LANES: usize> Points<F, LANES> {
    #[inline(always)]
    pub fn identity(zero: F) -> Self {
        Self { x: zero, y: zero.splat(&ONE), z: zero.splat(&ONE), t: zero }
    }

    #[inline(always)]
    pub fn take_lane(&mut self, lane: usize, other: &Self) {
        self.x = self.x.with_lane(lane, &other.x);
        self.y = self.y.with_lane(lane, &other.y);
        self.z = self.z.with_lane(lane, &other.z);
        self.t = self.t.with_lane(lane, &other.t);
    }

    /// Copies one lane to all.
    pub fn spread(&self, lane: usize) -> Self {
        let Self { x, y, z, t } = self;
        Self { x: x.spread(lane), y: y.spread(lane), z: z.spread(lane), t: t.spread(lane) }
    }

    /// The last step of a sum. `f` may have size 5, and the others size 3.
    #[inline(always)]
    fn of_factors([e, f, g, h]: [F; 4]) -> Self {
        Self { x: f.times(&e), y: g.times(&h), z: f.times(&g), t: e.times(&h) }
    }

    /// The factors of a double, from the squares of x, y, z and x + y.
    #[inline(always)]
    fn factors_of_double([xx, yy, zz, both]: [F; 4]) -> [F; 4] {
        let (g, h) = (xx.minus(&yy), xx.plus(&yy));
        [h.minus(&both).reduced(), g.plus(&zz).plus(&zz), g, h]
    }

    /// Adds points that are given as an [`Addend`] is. `zz` is the product of both z.
    #[inline(always)]
    fn plus_parts(&self, [sum, difference, product]: [&F; 3], zz: &F) -> Self {
        let (a, b) = (self.y.minus(&self.x).times(difference), self.y.plus(&self.x).times(sum));
        let (c, d) = (self.t.times(product), zz.plus(zz));
        Self::of_factors([b.minus(&a), d.minus(&c), d.plus(&c), b.plus(&a)])
    }

    #[inline(always)]
    pub fn plus_addends(&self, addends: [&Addend; LANES]) -> Self {
        let mut parts = [[&ZERO; LANES]; 3];
        for (lane, [sum, difference, product]) in addends.into_iter().enumerate() {
            (parts[0][lane], parts[1][lane], parts[2][lane]) = (sum, difference, product);
        }
        let z = &self.z;
        self.plus_parts([&z.gather(parts[0]), &z.gather(parts[1]), &z.gather(parts[2])], z)
    }

    pub fn plus(&self, Self { x, y, z, t }: &Self) -> Self {
        x.run(
            #[inline(always)]
            || self.plus_parts([&y.plus(x), &y.minus(x), &t.plus(t).times(&t.splat(&D))], &self.z.times(z)),
        )
    }

    pub fn doubled(&self) -> Self {
        let Self { x, y, z, .. } = self;
        x.run(
            #[inline(always)]
            || {
                Self::of_factors(Self::factors_of_double([
                    x.squared(),
                    y.squared(),
                    z.squared(),
                    x.plus(y).squared(),
                ]))
            },
        )
    }

    /// Doubles one point that is in all lanes so many times. Four lanes share the work.
    pub fn shifted_as_one(&self, bits: usize) -> Self {
        self.x.run(
            #[inline(always)]
            || {
                let mut all = join([self.x, self.y, self.z, self.t]);
                for _ in 0..bits {
                    let both = all.with_lane(3, &all.spread(0).plus(&all.spread(1)));
                    let [e, f, g, h] = Self::factors_of_double(split(both.squared()));
                    all = join([f, g, f, e]).times(&join([e, h, g, h]));
                }
                let [x, y, z, t] = split(all);
                Self { x, y, z, t }
            },
        )
    }

    /// Whether the first lane holds the identity.
    pub fn is_identity(&self) -> bool {
        let [x, y, z] = [self.x, self.y, self.z].map(|one| one.canonical()[0]);
        x == ZERO && y == z && z != ZERO
    }
}

#[inline(always)]
fn join<F: Field<LANES>, const LANES: usize>([a, b, c, d]: [F; 4]) -> F {
    a.with_lane(1, &b).with_lane(2, &c).with_lane(3, &d)
}

#[inline(always)]
fn split<F: Field<LANES>, const LANES: usize>(all: F) -> [F; 4] {
    [all.spread(0), all.spread(1), all.spread(2), all.spread(3)]
}

/// Each point followed by its negative, or None if one is not on the curve. As ZIP-215 asks, y may be past the prime,
/// and an x of zero may have either sign.
pub fn decompress<F: Field<LANES>, const LANES: usize>(
    zero: F,
    encodings: &[[u8; 32]],
) -> Option<Vec<Addend>> {
    /// So many vectors of roots are taken side by side, which keeps the multipliers busy.
    const TOGETHER: usize = 8;
    let mut addends = Vec::with_capacity(2 * encodings.len());
    for encodings in encodings.chunks(TOGETHER * LANES) {
        zero.run(
            #[inline(always)]
            || decompress_together(zero, encodings, &mut addends),
        )?;
    }
    Some(addends)
}

#[inline(always)]
fn decompress_together<F: Field<LANES>, const LANES: usize>(
    zero: F,
    encodings: &[[u8; 32]],
    addends: &mut Vec<Addend>,
) -> Option<()> {
    let (one, d, mut starts, mut bases) = (zero.splat(&ONE), zero.splat(&D), Vec::new(), Vec::new());
    for lanes in encodings.chunks(LANES) {
        let y = zero
            .gather(std::array::from_fn(|lane| lanes.get(lane).map_or(ONE, limbs).map(F::word)).each_ref());
        // The square of x is u / v.
        let yy = y.squared();
        let (u, v) = (yy.minus(&one).reduced(), yy.times(&d).plus(&one));
        starts.push((y, u, v));
        bases.push(u.times(&v));
    }
    for ((lanes, (y, u, v)), power) in encodings.chunks(LANES).zip(&starts).zip(&powers_for_roots(&bases)) {
        let mut x = u.times(power);
        let (turned, found) = (x.times(&x.splat(&ROOT_OF_MINUS_ONE)), x.squared().times(v));
        let (difference, sum) = (found.minus(u).canonical(), found.plus(u).canonical());
        for lane in (0..LANES).filter(|lane| difference[*lane] != ZERO) {
            x = (sum[lane] == ZERO).then_some(x.with_lane(lane, &turned))?;
        }
        let product = x.plus(&x).times(y).times(&d);
        let parts =
            [y.plus(&x).scatter(), y.minus(&x).scatter(), product.scatter(), product.negated().scatter()];
        for (lane, (encoding, x)) in lanes.iter().zip(x.canonical()).enumerate() {
            let [sum, difference, product, negated] = parts.each_ref().map(|part| part[lane]);
            let both = [[sum, difference, product], [difference, sum, negated]];
            let first = usize::from(x[0] as u8 & 1 != encoding[31] >> 7);
            addends.extend([both[first], both[1 - first]]);
        }
    }
    Some(())
}

/// Each number to the power of (p - 5) / 8, which is 250 ones, a zero and a one in binary.
fn powers_for_roots<F: Field<LANES>, const LANES: usize>(bases: &[F]) -> Vec<F> {
    let ones_2 = join_powers(bases, 1, bases);
    let ones_5 = join_powers(&join_powers(&ones_2, 2, &ones_2), 1, bases);
    let ones_10 = join_powers(&ones_5, 5, &ones_5);
    let ones_20 = join_powers(&ones_10, 10, &ones_10);
    let ones_50 = join_powers(&join_powers(&ones_20, 20, &ones_20), 10, &ones_10);
    let ones_100 = join_powers(&ones_50, 50, &ones_50);
    join_powers(&join_powers(&join_powers(&ones_100, 100, &ones_100), 50, &ones_50), 2, bases)
}

/// Shifts the exponents of `high` by so many bits, and adds those of `low`.
#[inline(never)]
fn join_powers<F: Field<LANES>, const LANES: usize>(high: &[F], bits: usize, low: &[F]) -> Vec<F> {
    high[0].run(
        #[inline(always)]
        || {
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
        },
    )
}
