//! Relayed pages that have overtaken the member's word on their relay and its key.
//!
//! Nothing here is believed. Each page is judged as any relayed one is, once that word has come.

use keelway_format::{NsId, Page, PublicKey, Seal, encode};
use keelway_peer::Terms;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

const MOST_BYTES: usize = 16 << 20;
const KEPT_FOR: Duration = Duration::from_secs(1);

pub(crate) struct Relayed {
    pub from: PublicKey,
    pub page: Arc<Page>,
    pub terms: Terms,
    pub seal: Seal,
}

#[derive(Default)]
pub(crate) struct Early {
    /// Each with when it came, and what it takes.
    pages: VecDeque<(Duration, usize, Relayed)>,
    bytes: usize,
}

impl Early {
    pub fn keep(&mut self, relayed: Relayed, now: Duration) {
        let bytes = crate::recent::memory_bytes(&relayed.page)
            + encode(&(&relayed.page.right, &relayed.page.head)).len();
        self.pages.push_back((now, bytes, relayed));
        self.bytes += bytes;
        self.thin(now);
    }

    /// A namespace's pages from this relay, in their order of arrival.
    pub fn take(&mut self, ns: NsId, relay: PublicKey) -> Vec<Relayed> {
        let is_wanted = |(.., one): &(_, _, Relayed)| (one.page.head.item.ns, one.from) == (ns, relay);
        let taken: VecDeque<_>;
        (taken, self.pages) = std::mem::take(&mut self.pages).into_iter().partition(is_wanted);
        self.bytes -= taken.iter().map(|(_, bytes, _)| bytes).sum::<usize>();
        taken.into_iter().map(|(.., one)| one).collect()
    }

    pub fn thin(&mut self, now: Duration) {
        while let Some((_, bytes, _)) =
            self.pages.pop_front_if(|(at, ..)| *at + KEPT_FOR <= now || self.bytes > MOST_BYTES)
        {
            self.bytes -= bytes;
        }
    }

    pub fn deadline(&self) -> Option<Duration> {
        self.pages.front().map(|(at, ..)| *at + 2 * KEPT_FOR)
    }
}
