//! The order in which namespaces add to a batch: those that are level before those that have a backlog.

use super::part::Step;
use futures::stream::{BoxStream, FuturesUnordered, StreamExt, StreamFuture};
use std::task::{Context, Poll};

/// One namespace's steps, each with whether the namespace has a backlog after it.
pub(super) type Steps = BoxStream<'static, (Option<Step>, bool)>;

#[derive(Default)]
pub(super) struct Lanes([FuturesUnordered<StreamFuture<Steps>>; 2]);

impl Lanes {
    pub fn push(&mut self, steps: Steps) {
        self.0[0].push(steps.into_future());
    }

    pub fn is_empty(&self) -> bool {
        self.0.iter().all(FuturesUnordered::is_empty)
    }

    /// The next step that is ready. The caller lets backlogs go first for part of each batch, so that none starves.
    pub fn poll(&mut self, cx: &mut Context, backlogs_first: bool) -> Option<Step> {
        // A namespace may move from the first lane to the second.
        for lane in [true, false, true].into_iter().skip(usize::from(!backlogs_first)) {
            while let Poll::Ready(Some((next, steps))) = self.0[usize::from(lane)].poll_next_unpin(cx) {
                if let Some((step, is_behind)) = next {
                    self.0[usize::from(is_behind)].push(steps.into_future());
                    if step.is_some() {
                        return step;
                    }
                }
            }
        }
        None
    }
}
