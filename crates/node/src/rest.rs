//! Gives freed memory back to the system once a node has gone quiet.
//!
//! mimalloc does that only in passing, as a thread allocates, and each thread holds on to pages of its
//! own. So threads that fall asleep after a burst would keep its memory for as long as they sleep.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use tokio::runtime::Handle;

/// Longer than a spare worker lingers, whose pages are free for others only once it has ended.
const LOOK_EVERY: Duration = Duration::from_secs(12);
/// A node whose core ran for less than this between two looks is quiet.
const QUIET_WORK: Duration = Duration::from_millis(12);
/// Long enough for each of Tokio's other threads to wake and take the next task.
const HOLD_THREAD: Duration = Duration::from_millis(2);

/// How long the core has run.
#[derive(Default)]
pub struct Work {
    ns: AtomicU64,
}

impl Work {
    pub fn add(&self, turn: Duration) {
        self.ns.fetch_add(turn.as_nanos() as u64, Relaxed);
    }

    /// Returns when a busy stretch has been followed by a quiet one.
    pub async fn ebbed(&self) {
        // Nodes that share a host would otherwise all unmap their memory in the same moment.
        tokio::time::sleep(rand::random_range(Duration::ZERO..LOOK_EVERY)).await;
        while self.is_quiet().await {}
        while !self.is_quiet().await {}
    }

    async fn is_quiet(&self) -> bool {
        tokio::time::sleep(LOOK_EVERY).await;
        Duration::from_nanos(self.ns.swap(0, Relaxed)) < QUIET_WORK
    }
}

/// Frees the calling thread's empty pages, and those of threads that have ended.
#[expect(unsafe_code, reason = "mimalloc has no safe binding for this")]
pub fn give_back() {
    // SAFETY: it takes no pointer, may be called on any thread, and touches only freed blocks.
    unsafe { libmimalloc_sys::mi_collect(true) }
}

/// Tokio cannot aim a task at a thread, so each task keeps its thread until all have been taken.
pub fn give_back_on_each_thread(runtime: &Handle) {
    for _ in 0..runtime.metrics().num_workers() {
        runtime.spawn(async {
            std::thread::sleep(HOLD_THREAD);
            give_back();
        });
    }
}
