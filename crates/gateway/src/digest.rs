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
    /// Each leads up to the next. They are joined as they leave, since a new reader gets only the later ones.
    held: Vec<Arc<Page>>,
    held_bytes: usize,
    copies: Budget,
}

/// As [`Page::join`].
pub(crate) fn join(pages: &[Arc<Page>]) -> Option<Arc<Page>> {
    pages.get(1).inspect(|_| keelway_marks::mark("gateway.pages_joined"));
    Page::join(pages)
}

impl Digest {
    /// Holds `page`. Returns the pages that were held before, if it cannot be joined to them, to be sent first.
    #[must_use]
    pub fn add(&mut self, page: &Arc<Page>) -> Vec<Arc<Page>> {
        let leads_up =
            |held: &Arc<Page>| held.leads_to(page) && self.held_bytes + page.payload_bytes() <= JOINED_BYTES;
        let earlier = if self.held.last().is_some_and(leads_up) { Vec::new() } else { self.take() };
        self.held.push(page.clone());
        self.held_bytes += page.payload_bytes();
        earlier
    }

    /// When the pages that are held may leave.
    pub fn deadline(&self) -> Option<Duration> {
        self.held.first().map(|_| self.copies.ready_at(COPIES))
    }

    pub fn take(&mut self) -> Vec<Arc<Page>> {
        self.held_bytes = 0;
        std::mem::take(&mut self.held)
    }

    pub fn sent(&mut self, copies: usize, now: Duration) {
        self.copies.spend_many(copies.min(MOST_COPIES) as u32, COPIES, now);
    }
}
