//! The 64 parts into which a group divides namespaces.

use keelway_format::NsId;
use serde::{Deserialize, Serialize};

/// A set of shares. A namespace's share is the last byte of its ID, modulo 64. As JSON it is a list of numbers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "Vec<u8>", try_from = "Vec<u8>")]
pub struct Shares(u64);

impl Shares {
    pub const COUNT: u8 = 64;
    pub const NONE: Self = Self(0);
    pub const ALL: Self = Self(u64::MAX);

    /// The share that a namespace is in.
    pub fn of(ns: NsId) -> u8 {
        ns.0[31] % Self::COUNT
    }

    pub fn covers(self, ns: NsId) -> bool {
        self.0 >> Self::of(ns) & 1 == 1
    }

    /// In ascending order.
    pub fn iter(self) -> impl Iterator<Item = u8> {
        (0..Self::COUNT).filter(move |share| self.0 >> share & 1 == 1)
    }

    pub(crate) fn without(self, others: Self) -> Self {
        Self(self.0 & !others.0)
    }

    pub(crate) fn collect(shares: impl IntoIterator<Item = u8>) -> Self {
        Self(shares.into_iter().fold(0, |set, share| set | 1 << share))
    }
}

impl From<Shares> for Vec<u8> {
    fn from(shares: Shares) -> Self {
        shares.iter().collect()
    }
}

impl TryFrom<Vec<u8>> for Shares {
    type Error = &'static str;

    fn try_from(shares: Vec<u8>) -> Result<Self, Self::Error> {
        let fit = shares.iter().all(|share| *share < Self::COUNT);
        fit.then(|| Self::collect(shares)).ok_or("a share is a number below 64")
    }
}
