//! Heads that go out late, by which a gateway sees whether its relay keeps pages back.

use keelway_format::{NsId, Page};
use std::collections::{BTreeMap, VecDeque, btree_map::Entry};
use std::sync::Arc;
use std::time::Duration;

#[derive(Default)]
pub(crate) struct Pulses {
    due: VecDeque<(Duration, Arc<Page>)>,
    /// The namespaces with a pulse to come, each with its latest head if that is a later one.
    latest: BTreeMap<NsId, Option<Arc<Page>>>,
}

impl Pulses {
    /// The head goes out at `at`, or after the namespace's pulse that is already planned.
    pub fn add(&mut self, head: Arc<Page>, at: Duration) {
        match self.latest.entry(head.head.item.ns) {
            Entry::Occupied(mut latest) => *latest.get_mut() = Some(head),
            Entry::Vacant(none) => {
                none.insert(None);
                self.due.push_back((at, head));
            }
        }
    }

    pub fn pop(&mut self, now: Duration, every: Duration) -> Option<Arc<Page>> {
        let (_, head) = self.due.pop_front_if(|(at, _)| *at <= now)?;
        if let Some(Some(latest)) = self.latest.remove(&head.head.item.ns) {
            self.add(latest, now + every);
        }
        Some(head)
    }

    pub fn deadline(&self) -> Option<Duration> {
        self.due.front().map(|(at, _)| *at)
    }
}
