//! Chance, all of which follows from one seed.

use crate::net::Party;
use keelway_core::Lane;
use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

pub const fn us(micros: u64) -> Duration {
    Duration::from_micros(micros)
}

pub const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// A part of a world that draws lots.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Source {
    /// The keys that scripts and workloads make.
    Keys,
    /// The IDs of the writes that scripts sign.
    Nonces,
    Stewards,
    /// The delays of what the first party sends to the second.
    Link(Party, Party),
    /// What becomes of that traffic when something is wrong: lost pages, time-outs and closings.
    Mishaps(Party, Party),
    /// What a node or a client is given to seed its own generator.
    Entropy(Party),
    /// When a node takes its turns.
    Turns(usize),
    /// How long a node's jobs take in one lane.
    Jobs(usize, Lane),
    /// What a stop leaves on a node's disk, and the IDs of its new disks.
    Disk(usize),
    Lies(usize),
    /// How long a user takes to check and consume what it gets.
    User(usize),
}

impl Source {
    /// A number that no other source has.
    fn stream(self) -> u64 {
        let number = |party| match party {
            Party::Node(node) => 2 * node,
            Party::User(user) => 2 * user + 1,
        };
        let (kind, first, second) = match self {
            Self::Keys => (1, 0, 0),
            Self::Nonces => (2, 0, 0),
            Self::Stewards => (3, 0, 0),
            Self::Link(from, to) => (4, number(from), number(to)),
            Self::Mishaps(from, to) => (5, number(from), number(to)),
            Self::Entropy(party) => (6, number(party), 0),
            Self::Turns(node) => (7, node, 0),
            Self::Jobs(node, lane) => (8, node, lane as usize),
            Self::Disk(node) => (9, node, 0),
            Self::Lies(node) => (10, node, 0),
            Self::User(user) => (11, user, 0),
        };
        kind << 56 | (first as u64) << 28 | second as u64
    }
}

/// Dice for each [`Source`], so that one more draw by one of them leaves the others' draws alone.
#[derive(Debug)]
pub(crate) struct Streams {
    seed: u64,
    dice: BTreeMap<u64, Dice>,
    /// Whether [`Dice::around`] always gives the usual time.
    pub is_steady: bool,
}

impl Streams {
    pub fn new(seed: u64) -> Self {
        Self { seed, dice: BTreeMap::new(), is_steady: false }
    }

    pub fn of(&mut self, source: Source) -> &mut Dice {
        let dice = self.dice.entry(source.stream()).or_insert_with_key(|stream| {
            let mut dice = Dice::new(self.seed);
            dice.random.set_stream(*stream);
            dice
        });
        dice.is_steady = self.is_steady;
        dice
    }
}

#[derive(Debug)]
pub struct Dice {
    random: ChaCha8Rng,
    is_steady: bool,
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn draws_on_one_link_leave_those_of_other_sources_alone() {
        let (node, user) = (Party::Node(1), Party::User(1));
        let draws = |extra: usize| {
            let mut streams = Streams::new(7);
            (0..extra).for_each(|_| _ = streams.of(Source::Link(node, user)).seed());
            [Source::Link(user, node), Source::Mishaps(node, user), Source::Keys]
                .map(|one| streams.of(one).seed())
        };
        let [first, second, third] = draws(0);
        assert_eq!(draws(5), [first, second, third]);
        assert!(first != second && second != third && first != third);
    }
}
