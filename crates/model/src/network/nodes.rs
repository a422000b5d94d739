//! Sets of nodes. Bounds and traces name the nodes A to H.

use std::fmt;
use std::ops::{BitAnd, BitAndAssign, BitOr, BitOrAssign, Not};

pub const NODES: usize = 8;

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Nodes(u8);

impl Nodes {
    pub const NONE: Self = Self(0);

    pub fn one(node: usize) -> Self {
        Self(1 << node)
    }

    pub fn first(count: usize) -> Self {
        Self::all(|node| node < count)
    }

    pub fn all(test: impl Fn(usize) -> bool) -> Self {
        Self((0..NODES).fold(0, |set, node| set | u8::from(test(node)) << node))
    }

    pub fn parse(names: &str) -> Option<Self> {
        let node = |name: u8| name.checked_sub(b'A').map(usize::from).filter(|node| *node < NODES);
        names.bytes().try_fold(Self::NONE, |set, name| Some(set | Self::one(node(name)?)))
    }

    pub fn has(self, node: usize) -> bool {
        self.0 >> node & 1 == 1
    }

    pub fn has_all(self, others: Self) -> bool {
        (others & !self).is_empty()
    }

    pub fn meets(self, others: Self) -> bool {
        !(self & others).is_empty()
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn count(self) -> usize {
        self.0.count_ones() as usize
    }

    pub fn is_most_of(self, whole: Self) -> bool {
        2 * (self & whole).count() > whole.count()
    }

    pub fn iter(self) -> impl Iterator<Item = usize> {
        (0..NODES).filter(move |node| self.has(*node))
    }

    pub fn subsets(self) -> impl Iterator<Item = Self> {
        std::iter::successors(Some(self), move |one| Some(Self(one.0.checked_sub(1)?) & self))
    }
}

impl fmt::Debug for Nodes {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let names = String::from_iter(self.iter().map(|node| char::from(b'A' + node as u8)));
        formatter.write_str(if self.is_empty() { "none" } else { &names })
    }
}

impl Not for Nodes {
    type Output = Self;
    fn not(self) -> Self {
        Self(!self.0)
    }
}

impl BitAnd for Nodes {
    type Output = Self;
    fn bitand(self, others: Self) -> Self {
        Self(self.0 & others.0)
    }
}

impl BitOr for Nodes {
    type Output = Self;
    fn bitor(self, others: Self) -> Self {
        Self(self.0 | others.0)
    }
}

impl BitAndAssign for Nodes {
    fn bitand_assign(&mut self, others: Self) {
        self.0 &= others.0;
    }
}

impl BitOrAssign for Nodes {
    fn bitor_assign(&mut self, others: Self) {
        self.0 |= others.0;
    }
}

impl FromIterator<Nodes> for Nodes {
    fn from_iter<I: IntoIterator<Item = Nodes>>(sets: I) -> Self {
        sets.into_iter().fold(Self::NONE, Self::bitor)
    }
}
