//! The pages that have lately passed through a gateway or a member, kept once for all who may miss them.
//!
//! Nothing here says who may have them.

use crate::digest::join;
use crate::slices::{INDEX_BYTES_PER_ENTRY, Index};
use keelway_format::{Era, NsId, Page, Seq};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

/// What the pages of all namespaces may take.
pub const RECENT_BYTES: usize = 32 << 20;
/// A page is dropped after once or twice this long.
const KEPT_FOR: Duration = Duration::from_secs(10);
/// What a page and each of its runs take beside their entries.
const PAGE_BYTES: usize = 1536;
const RUN_BYTES: usize = 96;
const MOST_JOINED: usize = 256;

pub(crate) fn memory_bytes(page: &Page) -> usize {
    PAGE_BYTES + RUN_BYTES * page.runs.len() + page.payload_bytes()
}

/// A namespace's entries in one era.
pub(crate) type Log = (NsId, Era);

pub(crate) fn log_of(page: &Page) -> Log {
    (page.head.item.ns, page.head.certificate.statement.era())
}

struct Kept {
    page: Arc<Page>,
    last: Seq,
    /// Made when a part is first wanted.
    index: Option<Index>,
    /// The part with only its last entry, which watchers may ask for again and again.
    newest: Option<Arc<Page>>,
    bytes: usize,
    came_at: Duration,
}

#[derive(Default)]
pub struct Recent {
    /// By their first entries.
    pages: BTreeMap<(Log, Seq), Kept>,
    by_age: BTreeSet<(Duration, (Log, Seq))>,
    bytes: usize,
    cut_bytes: usize,
}

impl Recent {
    /// The length of the writes at which parts have been cut since the last call.
    pub(crate) fn take_cut_bytes(&mut self) -> usize {
        std::mem::take(&mut self.cut_bytes)
    }

    pub(crate) fn forget(&mut self, ns: NsId) {
        while let Some((&key, _)) = self.pages.range(((ns, 0), 0)..=((ns, Era::MAX), Seq::MAX)).next() {
            self.drop_page(key);
        }
    }

    pub fn keep(&mut self, page: &Arc<Page>, now: Duration) {
        let (key, last) = ((log_of(page), page.first()), page.last());
        if self.pages.get(&key).map_or(page.left.size(), |kept| kept.last) < last {
            self.drop_page(key);
            let bytes = memory_bytes(page);
            let kept = Kept { page: page.clone(), last, index: None, newest: None, bytes, came_at: now };
            self.pages.insert(key, kept);
            self.by_age.insert((now, key));
            self.bytes += bytes;
            self.thin(now);
        }
    }

    pub(crate) fn last_came_at(&self, log: Log) -> Option<Duration> {
        self.pages.range((log, 0)..=(log, Seq::MAX)).next_back().map(|(_, kept)| kept.came_at)
    }

    pub(crate) fn holds(&self, log: Log, seq: Seq) -> bool {
        self.pages.range((log, 0)..=(log, seq)).next_back().is_some_and(|(_, kept)| seq <= kept.last)
    }

    /// A page with the start of `entries`, if the first is here. Pages are joined up to `max_bytes`.
    pub fn read(
        &mut self,
        log: Log,
        entries: RangeInclusive<Seq>,
        max_bytes: usize,
        now: Duration,
    ) -> Option<Arc<Page>> {
        let (mut parts, (mut next, last), mut bytes) = (Vec::new(), entries.into_inner(), 0);
        while next <= last
            && parts.len() < MOST_JOINED
            && let Some((_, kept)) = self.pages.range_mut((log, 0)..=(log, next)).next_back()
            && next <= kept.last
            && (parts.is_empty() || bytes + kept.page.payload_bytes() <= max_bytes)
        {
            let part = if next == kept.page.first() && kept.last <= last {
                kept.page.clone()
            } else if let Some(newest) = kept.newest.as_ref().filter(|_| next == kept.last) {
                newest.clone()
            } else {
                if kept.index.is_none() {
                    kept.index = Some(Index::of(&kept.page)?);
                    let more = INDEX_BYTES_PER_ENTRY * (kept.last - kept.page.left.size()) as usize;
                    (kept.bytes, self.bytes) = (kept.bytes + more, self.bytes + more);
                }
                let index = kept.index.as_ref()?;
                let part = Arc::new(index.cut(&kept.page, next, last.min(kept.last))?);
                self.cut_bytes += index.write_bytes(&kept.page, next);
                if next == kept.last {
                    let more = memory_bytes(&part);
                    (kept.bytes, self.bytes) = (kept.bytes + more, self.bytes + more);
                    kept.newest = Some(part.clone());
                }
                part
            };
            (next, bytes) = (part.last() + 1, bytes + part.payload_bytes());
            parts.push(part);
        }
        self.thin(now);
        join(&parts)
    }

    /// Drops the oldest pages, as far as their age or the room calls for.
    pub fn thin(&mut self, now: Duration) {
        while let Some(&(came_at, key)) = self.by_age.first()
            && (came_at + KEPT_FOR <= now || self.bytes > RECENT_BYTES)
        {
            self.drop_page(key);
        }
    }

    pub fn deadline(&self) -> Option<Duration> {
        self.by_age.first().map(|(came_at, _)| *came_at + 2 * KEPT_FOR)
    }

    fn drop_page(&mut self, key: (Log, Seq)) {
        if let Some(kept) = self.pages.remove(&key) {
            self.by_age.remove(&(kept.came_at, key));
            self.bytes -= kept.bytes;
        }
    }
}
