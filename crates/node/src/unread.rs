//! One budget for the memory that a node's clients hold by being slow: the replies and answers on their way.
//!
//! Live pages that wait in an outbox are left out: their readers share them, and each outbox drops its own stale ones.

use bytes::Bytes;
use foldhash::HashMap;
use parking_lot::Mutex;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};

/// Past the first, clients are dropped until the rest hold less than the second.
const SHED_ABOVE_BYTES: usize = 512 << 20;
const SHED_TO_BYTES: usize = 384 << 20;

#[derive(Default)]
pub struct Budget {
    bytes: AtomicUsize,
    /// All that was ever charged. It is the clock by which a client is seen to take nothing.
    charged: AtomicU64,
    opened: AtomicU64,
    accounts: Mutex<HashMap<u64, Weak<Account>>>,
}

/// The bytes that one client holds. They go back to the budget on drop.
pub struct Account {
    budget: Arc<Budget>,
    number: u64,
    /// `None` once the client has been dropped.
    held: Mutex<Option<Held>>,
    drop_client: Box<dyn Fn() + Send + Sync>,
}

#[derive(Clone, Copy, Default)]
struct Held {
    bytes: usize,
    /// [`Budget::charged`] when the client last gave some back, or held nothing.
    since: u64,
    /// Whether the bytes are left out of the budget for now.
    is_waived: bool,
}

impl Held {
    fn counted(self) -> usize {
        if self.is_waived { 0 } else { self.bytes }
    }
}

/// A charge that lasts as long as this value.
pub struct Hold(Arc<Account>, usize);

impl Budget {
    /// `drop_client` must free what the client holds, and must not block.
    pub fn open_account(self: &Arc<Self>, drop_client: impl Fn() + Send + Sync + 'static) -> Arc<Account> {
        let (budget, number) = (self.clone(), self.opened.fetch_add(1, Relaxed));
        let account = Arc::new(Account {
            budget,
            number,
            held: Mutex::new(Some(Held::default())),
            drop_client: Box::new(drop_client),
        });
        self.accounts.lock().insert(number, Arc::downgrade(&account));
        account
    }

    /// Drops the clients that have held the most for longest until there is room again. One that is being served may hold
    /// more than any that has stalled, but only briefly.
    fn shed(&self) {
        let mut accounts = Vec::from_iter(self.accounts.lock().values().filter_map(Weak::upgrade));
        let now = self.charged.load(Relaxed);
        let burden = |held: Held| held.counted() as u128 * u128::from(now.saturating_sub(held.since));
        accounts.retain(|account| account.held.lock().is_some_and(|held| held.counted() > 0));
        accounts.sort_by_cached_key(|account| account.held.lock().map(burden));
        while let Some(account) = accounts.pop_if(|_| self.bytes.load(Relaxed) > SHED_TO_BYTES) {
            if account.close() {
                (account.drop_client)();
            }
        }
    }
}

impl Account {
    pub fn charge(&self, bytes: usize) {
        self.change(|held| {
            let now = self.budget.charged.fetch_add(bytes as u64, Relaxed);
            (held.bytes, held.since) = (held.bytes + bytes, if held.bytes == 0 { now } else { held.since });
        });
    }

    /// Gives back what was charged.
    pub fn release(&self, bytes: usize) {
        if bytes > 0 {
            self.change(|held| {
                (held.bytes, held.since) = (held.bytes - bytes, self.budget.charged.load(Relaxed))
            });
        }
    }

    /// Leaves what the client holds out of the budget, or counts it again.
    pub fn waive(&self, is_waived: bool) {
        self.change(|held| held.is_waived = is_waived);
    }

    fn change(&self, change: impl FnOnce(&mut Held)) {
        let is_exceeded = self.held.lock().as_mut().is_some_and(|held| {
            let before = held.counted();
            change(held);
            self.budget.bytes.fetch_sub(before.saturating_sub(held.counted()), Relaxed);
            let more = held.counted().saturating_sub(before);
            more > 0 && self.budget.bytes.fetch_add(more, Relaxed) + more > SHED_ABOVE_BYTES
        });
        if is_exceeded {
            self.budget.shed();
        }
    }

    pub fn hold(self: &Arc<Self>, bytes: usize) -> Hold {
        self.charge(bytes);
        Hold(self.clone(), bytes)
    }

    /// The same bytes, charged for as long as any part of them is kept.
    pub fn track(self: &Arc<Self>, bytes: Bytes) -> Bytes {
        struct Tracked {
            bytes: Bytes,
            _hold: Hold,
        }
        impl AsRef<[u8]> for Tracked {
            fn as_ref(&self) -> &[u8] {
                &self.bytes
            }
        }
        Bytes::from_owner(Tracked { _hold: self.hold(bytes.len()), bytes })
    }

    /// Returns whether it was open.
    fn close(&self) -> bool {
        self.held.lock().take().map(|held| self.budget.bytes.fetch_sub(held.counted(), Relaxed)).is_some()
    }
}

impl Drop for Account {
    fn drop(&mut self) {
        self.close();
        self.budget.accounts.lock().remove(&self.number);
    }
}

impl Drop for Hold {
    fn drop(&mut self) {
        self.0.release(self.1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn those_who_hold_the_most_go_first_and_no_byte_is_released_twice() {
        let (budget, dropped) = (Arc::<Budget>::default(), Arc::new(Mutex::new(Vec::new())));
        let accounts = [100, 1, 300, 90, 95].map(|mib: usize| {
            let dropped = dropped.clone();
            let account = budget.open_account(move || dropped.lock().push(mib));
            account.charge(mib << 20);
            account
        });
        assert_eq!(*dropped.lock(), [300]);
        accounts[2].release(300 << 20);
        assert_eq!(budget.bytes.load(Relaxed), 286 << 20);
        drop(accounts);
        assert_eq!(budget.bytes.load(Relaxed), 0);
    }

    #[test]
    fn many_who_have_stalled_go_before_a_newcomer_who_holds_more() {
        let budget = Arc::<Budget>::default();
        let _stalled = Vec::from_iter((0..500).map(|_| budget.open_account(|| ()).hold(1 << 20)));
        let _served = budget.open_account(|| panic!("the newcomer is dropped")).hold(13 << 20);
    }

    #[test]
    fn a_client_that_is_taking_its_answer_neither_counts_nor_is_dropped() {
        let budget = Arc::<Budget>::default();
        let reader = budget.open_account(|| panic!("the reader is dropped"));
        reader.waive(true);
        let held = reader.hold(600 << 20);
        budget.open_account(|| ()).charge(600 << 20);
        drop(held);
        reader.charge(100);
        reader.waive(false);
        assert_eq!(budget.bytes.load(Relaxed), 100);
    }

    #[test]
    fn bytes_count_whole_until_their_last_part_is_gone() {
        let budget = Arc::<Budget>::default();
        let part = budget.open_account(|| ()).track(vec![0; 1000].into()).slice(999..);
        assert_eq!(budget.bytes.load(Relaxed), 1000);
        drop(part);
        assert_eq!(budget.bytes.load(Relaxed), 0);
    }
}
