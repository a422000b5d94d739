//! Heads that go out late, by which a gateway sees whether its relay keeps pages back.

use keelway_format::{NsId, Page};
use std::collections::{BTreeMap, btree_map::Entry};
use std::sync::Arc;
use std::time::Duration;

#[derive(Default)]
pub(crate) struct Pulses {
    due: BTreeMap<(Duration, NsId), Arc<Page>>,
    /// The namespaces with a pulse to come, each with its latest head and that one's delay, if it is a later one.
    latest: BTreeMap<NsId, Option<(Arc<Page>, Duration)>>,
}

impl Pulses {
    /// The head goes out after `delay`, which counts from the namespace's pulse that is already planned, if any.
    pub fn add(&mut self, head: Arc<Page>, delay: Duration, now: Duration) {
        match self.latest.entry(head.head.item.ns) {
            Entry::Occupied(mut latest) => *latest.get_mut() = Some((head, delay)),
            Entry::Vacant(none) => {
                self.due.insert((now + delay, *none.key()), head);
                none.insert(None);
            }
        }
    }

    /// Each waits `lag` longer.
    pub fn pop(&mut self, now: Duration, lag: Duration) -> Option<Arc<Page>> {
        let head = self.due.first_entry().filter(|first| first.key().0 + lag <= now)?.remove();
        if let Some(Some((latest, delay))) = self.latest.remove(&head.head.item.ns) {
            self.add(latest, delay, now);
        }
        Some(head)
    }

    pub fn deadline(&self, lag: Duration) -> Option<Duration> {
        self.due.first_key_value().map(|((at, _), _)| *at + lag)
    }
}
