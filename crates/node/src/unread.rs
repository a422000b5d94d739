//! One budget for the replies that wait for all of a node's clients.
//!
//! Live pages are left out: their readers share them, and each outbox drops its own stale ones.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// Past the first, the clients that hold the most are dropped until the rest hold less than the second.
const SHED_ABOVE_BYTES: usize = 512 << 20;
const SHED_TO_BYTES: usize = 384 << 20;

#[derive(Default)]
pub struct Budget(Arc<AtomicUsize>);

/// The bytes that one client has yet to take. They go back to the budget on drop.
pub struct Account {
    bytes: AtomicUsize,
    total: Arc<AtomicUsize>,
}

impl Budget {
    pub fn open_account(&self) -> Account {
        Account { bytes: AtomicUsize::new(0), total: self.0.clone() }
    }

    pub fn is_exceeded(&self) -> bool {
        self.0.load(Relaxed) > SHED_ABOVE_BYTES
    }

    /// Empties the largest accounts until there is room again, and returns their holders.
    pub fn shed<'a, T>(&self, accounts: impl Iterator<Item = (T, &'a Account)>) -> Vec<T> {
        let mut accounts = Vec::from_iter(accounts);
        accounts.sort_by_cached_key(|(_, account)| account.bytes.load(Relaxed));
        let next = || {
            let (holder, account) = accounts.pop().filter(|_| self.0.load(Relaxed) > SHED_TO_BYTES)?;
            account.release(usize::MAX);
            Some(holder)
        };
        std::iter::from_fn(next).collect()
    }
}

impl Account {
    pub fn charge(&self, bytes: usize) {
        self.total.fetch_add(bytes, Relaxed);
        self.bytes.fetch_add(bytes, Relaxed);
    }

    /// Releases no more than it holds, since it may have been shed meanwhile.
    pub fn release(&self, bytes: usize) {
        let held = self.bytes.update(Relaxed, Relaxed, |held| held.saturating_sub(bytes));
        self.total.fetch_sub(held.min(bytes), Relaxed);
    }
}

impl Drop for Account {
    fn drop(&mut self) {
        self.release(usize::MAX);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn those_who_hold_the_most_go_first_and_no_byte_is_released_twice() {
        let budget = Budget::default();
        let accounts = [100, 1, 300, 90, 95].map(|mib: usize| {
            let account = budget.open_account();
            account.charge(mib << 20);
            account
        });
        assert!(budget.is_exceeded());
        assert_eq!(budget.shed(accounts.iter().enumerate()), [2]);
        accounts[2].release(300 << 20);
        assert_eq!(budget.0.load(Relaxed), 286 << 20);
        drop(accounts);
        assert_eq!(budget.0.load(Relaxed), 0);
    }
}
