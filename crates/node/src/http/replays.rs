//! Turns at fetching a namespace's whole policy, which takes much memory and many signature checks.

use foldhash::HashMap;
use keelway_format::{Era, NsId, Seq};
use keelway_log::Eras;
use parking_lot::Mutex;
use std::sync::{Arc, Weak};
use tokio::sync::{OwnedMutexGuard, OwnedSemaphorePermit, Semaphore};

const AT_ONCE: usize = 2;

/// A log's eras, as a committee of `era` showed them when it had `size` entries.
pub struct Shown {
    pub eras: Eras,
    pub era: Era,
    pub size: Seq,
}

/// The callers for one namespace. It passes on what one has found, for as long as any waits.
type Line = tokio::sync::Mutex<Option<Shown>>;

pub struct Replays {
    lines: Mutex<HashMap<NsId, Weak<Line>>>,
    places: Arc<Semaphore>,
}

/// The right to wait for a place. Only one caller for each namespace has it, so that namespaces take turns.
pub struct First {
    pub shown: OwnedMutexGuard<Option<Shown>>,
    places: Arc<Semaphore>,
}

impl Default for Replays {
    fn default() -> Self {
        Self { lines: Mutex::default(), places: Arc::new(Semaphore::new(AT_ONCE)) }
    }
}

impl Replays {
    pub async fn line_up(&self, ns: NsId) -> First {
        let line = {
            let mut lines = self.lines.lock();
            if lines.len() == lines.capacity() {
                lines.retain(|_, line| line.strong_count() > 0);
                let more = lines.len() + 1;
                lines.reserve(more);
            }
            let line = lines.get(&ns).and_then(Weak::upgrade).unwrap_or_default();
            lines.insert(ns, Arc::downgrade(&line));
            line
        };
        First { shown: line.lock_owned().await, places: self.places.clone() }
    }
}

impl First {
    pub async fn place(&self) -> OwnedSemaphorePermit {
        self.places.clone().acquire_owned().await.expect("it is never closed")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_crowd_for_one_namespace_holds_up_no_other() {
        let (replays, served) = (Replays::default(), Mutex::new(Vec::new()));
        let call = async |ns: u8| {
            let first = replays.line_up(NsId([ns; 32])).await;
            let _place = first.place().await;
            served.lock().push(ns);
            tokio::task::yield_now().await;
        };
        futures::future::join_all([0; 20].into_iter().chain([1]).map(&call)).await;
        assert_eq!(served.lock()[..2], [0, 1]);
    }
}
