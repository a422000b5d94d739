//! The proxy's memory, however many callers it has and however slowly they read.
//!
//! Requests wait for room before their bodies are read. Calls that wait for a dead committee give way to others.
//! An answer counts until its last byte has left, and no page
//! is taken from a reader while answers fill their room. A caller that then takes nothing is cut off.

use crate::exit::Exit;
use axum::body::Bytes;
use keelway_client::Tuning;
use keelway_node::places::{MOST_WAITING, Places, Size};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::task::{Context, Poll};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};

const REQUESTS: Size = Size { bytes: 80 << 20, spare_bytes: 16 << 20 };
const ANSWER_BYTES: usize = 64 << 20;
/// While so many calls are open, a further one must be a write or a probe.
pub const CALLS: usize = 4096;
/// A call that may write counts for this much at least, so that such calls and their line leave connections for others.
pub const LEAST_WRITE_BYTES: usize = REQUESTS.bytes / (CALLS - 2 * MOST_WAITING);
/// Exports, workers and reads of whole apps each keep a batch while their callers are away.
const LARGE_READS: usize = 32;

/// Pages can turn out eight times as large as the client had reckoned, so it reads less far ahead than others do.
pub fn tuning() -> Tuning {
    Tuning { all_read_ahead_bytes: 16 << 20, ..Tuning::default() }
}

pub struct Budget {
    pub requests: Arc<Places>,
    large_reads: Arc<Semaphore>,
    answer_bytes: AtomicUsize,
    freed: Notify,
}

impl Default for Budget {
    fn default() -> Self {
        let (requests, large_reads) = (Places::new(REQUESTS), Semaphore::new(LARGE_READS).into());
        Self { requests, large_reads, answer_bytes: 0.into(), freed: Notify::new() }
    }
}

impl Budget {
    pub fn answer_bytes(&self) -> usize {
        self.answer_bytes.load(SeqCst)
    }

    pub fn has_room(&self) -> bool {
        self.answer_bytes() < ANSWER_BYTES
    }

    /// Lets `work` go on only while there is room. It must [`Budget::charge`] what it makes before it next waits.
    pub async fn with_room<T>(&self, work: impl Future<Output = T>) -> T {
        let mut work = pin!(work);
        loop {
            let step = |cx: &mut Context| {
                if self.has_room() { work.as_mut().poll(cx).map(Some) } else { Poll::Ready(None) }
            };
            if let Some(made) = std::future::poll_fn(step).await {
                return made;
            }
            let freed = self.freed.notified();
            if !self.has_room() {
                freed.await;
            }
        }
    }

    /// Counts these bytes until they are dropped.
    pub fn charge(self: &Arc<Self>, bytes: Vec<u8>) -> Bytes {
        self.answer_bytes.fetch_add(bytes.capacity(), SeqCst);
        Bytes::from_owner(Charged(bytes, self.clone()))
    }

    pub fn large_read(&self) -> anyhow::Result<OwnedSemaphorePermit> {
        let full = format!(
            "the proxy has {LARGE_READS} exports, workers and reads of apps open: end one, or run another proxy"
        );
        self.large_reads.clone().try_acquire_owned().map_err(|_| Exit::Unknown.because(full))
    }
}

struct Charged(Vec<u8>, Arc<Budget>);

impl AsRef<[u8]> for Charged {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for Charged {
    fn drop(&mut self) {
        if self.1.answer_bytes.fetch_sub(self.0.capacity(), SeqCst) >= ANSWER_BYTES {
            self.1.freed.notify_waiters();
        }
    }
}
