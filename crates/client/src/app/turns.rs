//! How many namespaces' policies are in memory at once. One may take hundreds of megabytes, so each is reckoned as large
//! as the recent ones, and the first as large ones.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use tokio::sync::{Mutex, Semaphore, SemaphorePermit};

/// So many small policies at once, and never fewer than two of any size.
pub(super) const POLICIES_IN_FLIGHT: usize = 64;
/// A policy takes one of those turns for each so many keys. A key takes about 430 bytes.
const KEYS_PER_TURN: u64 = 4096;
const FIRST_TURNS: u64 = 16;

#[derive(Debug)]
pub(super) struct Turns {
    /// Only the first in line reckons its share, so that it goes by the latest sizes.
    front: Mutex<()>,
    free: Semaphore,
    keys: AtomicU64,
}

impl Turns {
    pub fn new() -> Self {
        let (free, keys) = (Semaphore::new(POLICIES_IN_FLIGHT), (FIRST_TURNS * KEYS_PER_TURN).into());
        Self { front: Mutex::new(()), free, keys }
    }

    pub async fn take(&self) -> Option<SemaphorePermit<'_>> {
        let _front = self.front.lock().await;
        self.free.acquire_many(self.share()).await.ok()
    }

    fn share(&self) -> u32 {
        self.keys.load(Relaxed).div_ceil(KEYS_PER_TURN).clamp(1, POLICIES_IN_FLIGHT as u64 / 2) as u32
    }

    pub fn are_scarce(&self) -> bool {
        self.share() > 1
    }

    /// A large policy counts at once, and is forgotten slowly.
    pub fn measure(&self, keys: u64) {
        self.keys.store(keys.max(self.keys.load(Relaxed) / 4 * 3), Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;

    #[test]
    fn large_policies_take_the_turns_of_many_small_ones() {
        let turns = Turns::new();
        let at_once = || {
            let take = || tokio::task::unconstrained(turns.take()).now_or_never();
            Vec::from_iter(std::iter::from_fn(take)).len()
        };
        assert_eq!(at_once(), 4);
        (0..16).for_each(|_| turns.measure(10));
        assert_eq!(at_once(), 64);
        turns.measure(50_000);
        assert_eq!(at_once(), 4);
        turns.measure(2_000_000);
        assert_eq!(at_once(), 2);
    }
}
