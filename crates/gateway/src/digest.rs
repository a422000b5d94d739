//! Joins a public namespace's live pages while they come faster than they can be handed to a crowd.
//!
//! Each copy of a page costs this node a write to a socket and its reader a proof, however few entries it holds. So a
//! namespace has a budget of copies, and the pages that come while it is spent leave together as one.

use keelway_flow::{Budget, Rate};
use keelway_format::{Page, limits};
use std::sync::Arc;
use std::time::Duration;

const COPIES: Rate = Rate::new(12_500, 4 * MOST_COPIES as u64);
/// A page counts for no more copies than this, so that no entry waits longer than 80 ms in a crowd of any size.
const MOST_COPIES: usize = 1000;
const JOINED_BYTES: usize = limits::PAGE_BYTES / 4;

#[derive(Default)]
pub(crate) struct Digest {
    held: Option<Arc<Page>>,
    copies: Budget,
}

impl Digest {
    /// Holds `page`. Returns the page that was held before, if the two cannot be joined, to be sent first.
    #[must_use]
    pub fn add(&mut self, page: &Arc<Page>) -> Option<Arc<Page>> {
        let leads_up = |held: &&mut Arc<Page>| {
            held.head.item.size == page.left.size()
                && held.right.is_empty()
                && held.payload_bytes() + page.payload_bytes() <= JOINED_BYTES
        };
        let Some(held) = self.held.as_mut().filter(leads_up) else { return self.held.replace(page.clone()) };
        keelway_marks::mark("gateway.pages_joined");
        let joined = Arc::make_mut(held);
        joined.runs.extend_from_slice(&page.runs);
        (joined.right, joined.head) = (page.right.clone(), page.head.clone());
        None
    }

    /// When the page that is held may leave.
    pub fn deadline(&self) -> Option<Duration> {
        self.held.as_ref().map(|_| self.copies.ready_at(COPIES))
    }

    pub fn take(&mut self) -> Option<Arc<Page>> {
        self.held.take()
    }

    pub fn sent(&mut self, copies: usize, now: Duration) {
        self.copies.spend_many(copies.min(MOST_COPIES) as u32, COPIES, now);
    }
}
