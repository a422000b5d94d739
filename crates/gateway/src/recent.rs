//! The pages that have lately passed through this gateway, kept once for all its followers.
//!
//! Nothing here says who may have them. All that is known of a namespace is forgotten when its source or its era changes.

use crate::digest::join;
use crate::slices::{INDEX_BYTES_PER_ENTRY, Index};
use foldhash::HashMap;
use keelway_format::{Era, NsId, Page, PublicKey, Seq, limits};
use keelway_marks::rule;
use std::collections::{BTreeMap, BTreeSet};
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

/// What a followed namespace's source has said.
struct Stream {
    origin: (PublicKey, Era),
    /// The last entry that came in order with the news of revocations.
    streamed: Seq,
    /// The end of the relayed pages that have overtaken a grant, or 0.
    missed: Seq,
}

struct Kept {
    page: Arc<Page>,
    last: Seq,
    /// Made when a part is first wanted.
    index: Option<Index>,
    bytes: usize,
    came_at: Duration,
}

#[derive(Default)]
pub(crate) struct Recent {
    streams: HashMap<NsId, Stream>,
    /// By their first entries.
    pages: BTreeMap<(NsId, Seq), Kept>,
    by_age: BTreeSet<(Duration, (NsId, Seq))>,
    bytes: usize,
}

impl Recent {
    pub fn heed(&mut self, ns: NsId, origin: (PublicKey, Era)) {
        if self.streams.get(&ns).is_some_and(|stream| stream.origin != origin) {
            self.forget(ns);
        }
        self.streams.entry(ns).or_insert(Stream { origin, streamed: 0, missed: 0 });
    }

    pub fn is_followed(&self, ns: NsId) -> bool {
        self.streams.contains_key(&ns)
    }

    pub fn forget(&mut self, ns: NsId) {
        self.streams.remove(&ns);
        while let Some((&key, _)) = self.pages.range((ns, 0)..=(ns, Seq::MAX)).next() {
            self.drop_page(key);
        }
    }

    pub fn streamed(&self, ns: NsId) -> Seq {
        self.streams.get(&ns).map_or(0, |stream| stream.streamed)
    }

    /// A follow is granted at `size`. If no other is, the stream starts there.
    pub fn grant_at(&mut self, ns: NsId, size: Seq, is_alone: bool) {
        let Some(stream) = self.streams.get_mut(&ns) else { return };
        if size < stream.streamed && rule("core.grants_lower_the_mark") {
            stream.missed = stream.streamed;
        } else if is_alone {
            stream.streamed = stream.streamed.max(size);
        }
    }

    /// Whether a pulse of this size may be news to a reader whose grant was overtaken.
    pub fn take_missed(&mut self, ns: NsId, size: Seq) -> bool {
        let Some(stream) = self.streams.get_mut(&ns).filter(|stream| stream.missed > 0) else { return false };
        if size >= stream.missed {
            stream.missed = 0;
        }
        true
    }

    pub fn keep_live(&mut self, page: &Arc<Page>, now: Duration) {
        self.streams.entry(page.head.item.ns).and_modify(|one| one.streamed = one.streamed.max(page.last()));
        self.keep(page, now);
    }

    pub fn keep(&mut self, page: &Arc<Page>, now: Duration) {
        let (key, last) = ((page.head.item.ns, page.first()), page.last());
        if self.is_of_this_era(page) && self.pages.get(&key).map_or(page.left.size(), |kept| kept.last) < last
        {
            self.drop_page(key);
            let bytes = memory_bytes(page);
            self.pages.insert(key, Kept { page: page.clone(), last, index: None, bytes, came_at: now });
            self.by_age.insert((now, key));
            self.bytes += bytes;
            self.thin(now);
        }
    }

    fn is_of_this_era(&self, page: &Page) -> bool {
        let era = page.head.certificate.statement.era();
        self.streams.get(&page.head.item.ns).is_some_and(|stream| stream.origin.1 == era)
    }

    pub fn last_came_at(&self, ns: NsId) -> Option<Duration> {
        self.pages.range((ns, 0)..=(ns, Seq::MAX)).next_back().map(|(_, kept)| kept.came_at)
    }

    pub fn holds(&self, ns: NsId, seq: Seq) -> bool {
        self.pages.range((ns, 0)..=(ns, seq)).next_back().is_some_and(|(_, kept)| seq <= kept.last)
    }

    pub fn holds_start_of(&self, page: &Page) -> bool {
        self.is_of_this_era(page) && self.holds(page.head.item.ns, page.first())
    }

    /// A page that starts at `first` and ends by `last`, if the first entry is here.
    pub fn read(&mut self, ns: NsId, first: Seq, last: Seq, now: Duration) -> Option<Arc<Page>> {
        let (mut parts, mut next, mut bytes) = (Vec::new(), first, 0);
        while next <= last
            && parts.len() < MOST_JOINED
            && let Some((_, kept)) = self.pages.range_mut((ns, 0)..=(ns, next)).next_back()
            && next <= kept.last
            && (parts.is_empty() || bytes + kept.page.payload_bytes() <= limits::PAGE_BYTES)
        {
            let part = if next == kept.page.first() && kept.last <= last {
                kept.page.clone()
            } else {
                if kept.index.is_none() {
                    kept.index = Some(Index::of(&kept.page)?);
                    let more = INDEX_BYTES_PER_ENTRY * (kept.last - kept.page.left.size()) as usize;
                    (kept.bytes, self.bytes) = (kept.bytes + more, self.bytes + more);
                }
                Arc::new(kept.index.as_ref()?.cut(&kept.page, next, last.min(kept.last))?)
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

    fn drop_page(&mut self, key: (NsId, Seq)) {
        if let Some(kept) = self.pages.remove(&key) {
            self.by_age.remove(&(kept.came_at, key));
            self.bytes -= kept.bytes;
        }
    }
}
