//! Gathers small items into few messages.

use std::time::Duration;

/// A bundle of this size leaves at once, since a larger one would save nothing more.
const FULL_BYTES: usize = 256 << 10;

/// Items that wait to be sent together. A lone item leaves at once, and those that follow it closely wait for the
/// rest of the gap. So a sender's messages a second have a bound, whatever its items a second.
pub struct Bundle<T> {
    items: Vec<T>,
    bytes: usize,
    next_at: Duration,
}

impl<T> Default for Bundle<T> {
    fn default() -> Self {
        Self { items: Vec::new(), bytes: 0, next_at: Duration::ZERO }
    }
}

impl<T> Bundle<T> {
    /// Returns whether the bundle is now full. If so, the caller must take it before adding more.
    #[must_use]
    pub fn push(&mut self, item: T, bytes: usize) -> bool {
        self.items.push(item);
        self.bytes += bytes;
        self.bytes >= FULL_BYTES
    }

    /// The items, if there are any and they may leave now. The next may then leave after `gap`.
    pub fn take(&mut self, now: Duration, gap: Duration) -> Option<Vec<T>> {
        let is_due = self.bytes >= FULL_BYTES || self.deadline().is_some_and(|at| at <= now);
        is_due.then(|| {
            (self.bytes, self.next_at) = (0, now + gap);
            std::mem::take(&mut self.items)
        })
    }

    /// When the items that wait may leave.
    pub fn deadline(&self) -> Option<Duration> {
        (!self.items.is_empty()).then_some(self.next_at)
    }

    /// Whether a new bundle would behave the same as this one.
    pub fn is_idle(&self, now: Duration) -> bool {
        self.items.is_empty() && self.next_at <= now
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lone_item_leaves_at_once_and_close_followers_leave_together() {
        let (mut bundle, ms) = (Bundle::default(), Duration::from_millis);
        let mut add = |item, bytes, at| {
            _ = bundle.push(item, bytes);
            bundle.take(ms(at), ms(2))
        };
        assert_eq!(add('a', 1, 10), Some(vec!['a']));
        assert_eq!(add('b', 1, 11), None);
        assert_eq!(add('c', 1, 12), Some(vec!['b', 'c']));
        assert_eq!(add('d', FULL_BYTES, 12), Some(vec!['d']));
    }
}
