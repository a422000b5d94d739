//! The one source of chance.

use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};
use std::ops::RangeInclusive;
use std::time::Duration;

pub const fn us(micros: u64) -> Duration {
    Duration::from_micros(micros)
}

pub const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

#[derive(Debug)]
pub struct Dice {
    random: ChaCha8Rng,
    /// Whether [`Dice::around`] always gives the usual time.
    pub(crate) is_steady: bool,
}

impl Dice {
    pub fn new(seed: u64) -> Self {
        Self { random: ChaCha8Rng::seed_from_u64(seed), is_steady: false }
    }

    /// Dice of their own for one part, so that a change in one part leaves the others' draws alone.
    pub fn fork(&mut self) -> Self {
        Self::new(self.seed())
    }

    pub fn seed(&mut self) -> u64 {
        self.random.random()
    }

    pub fn bytes<const N: usize>(&mut self) -> [u8; N] {
        self.random.random()
    }

    pub fn chance(&mut self, probability: f64) -> bool {
        self.random.random_bool(probability)
    }

    pub fn below(&mut self, end: usize) -> usize {
        self.random.random_range(0..end)
    }

    pub fn within(&mut self, range: RangeInclusive<u64>) -> u64 {
        self.random.random_range(range)
    }

    pub fn pick<T: Clone>(&mut self, options: &[T]) -> T {
        options[self.below(options.len())].clone()
    }

    /// One of `options`, as often as its weight says. Some weight must be above 0.
    pub fn weighted<T: Copy>(&mut self, options: &[(T, u32)]) -> T {
        let mut left = self.random.random_range(0..options.iter().map(|option| option.1).sum::<u32>());
        let reached = |option: &&(T, u32)| left.checked_sub(option.1).map(|rest| left = rest).is_none();
        options.iter().find(reached).expect("the draw is below the sum of the weights").0
    }

    pub fn shuffled<T>(&mut self, items: impl IntoIterator<Item = T>) -> Vec<T> {
        let mut items: Vec<T> = items.into_iter().collect();
        rand::seq::SliceRandom::shuffle(&mut items[..], &mut self.random);
        items
    }

    pub fn up_to(&mut self, most: Duration) -> Duration {
        us(self.within(0..=most.as_micros() as u64))
    }

    /// A wait that is as likely to fall in one doubling of the range as in another.
    pub fn scale(&mut self, least: Duration, most: Duration) -> Duration {
        let doublings = (most.as_micros() / least.as_micros()).ilog2();
        let low = least * (1 << self.random.random_range(0..=doublings));
        (low + self.up_to(low)).min(most)
    }

    /// Between half and one and a half times `usual`, but thirty times that with chance `stray`.
    pub fn around(&mut self, usual: Duration, stray: f64) -> Duration {
        if self.is_steady {
            return usual;
        }
        let usual = if self.chance(stray) { usual * 30 } else { usual };
        usual / 2 + self.up_to(usual)
    }
}
