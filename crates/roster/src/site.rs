//! Compares the names of sites.

use std::cmp::Ordering;

/// A site's name, whatever its letter case and the spaces around it. Each operator and owner types its own.
#[derive(Clone, Copy, Debug)]
pub struct Site<'a>(pub &'a str);

impl Ord for Site<'_> {
    fn cmp(&self, other: &Self) -> Ordering {
        let [own, others] = [self.0, other.0].map(|name| name.trim().chars().flat_map(char::to_lowercase));
        own.cmp(others)
    }
}

impl PartialOrd for Site<'_> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Site<'_> {
    fn eq(&self, other: &Self) -> bool {
        self.0 == other.0 || self.cmp(other).is_eq()
    }
}

impl Eq for Site<'_> {}
