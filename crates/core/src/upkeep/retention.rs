//! What the policies of the namespaces on this disk allow to be dropped.
//!
//! Only a namespace's entries say what its retention is, and catch-up does not fetch again those that
//! the disk holds. So a retention is kept for as long as its namespace is, whoever orders that.

use crate::record::Row;
use crate::storage::Storage;
use keelway_format::{NsId, Prefix, Retention, Seq};
use keelway_marks::{mark, rule};
use std::collections::BTreeMap;
use std::time::Duration;

const RETAINED_PER_CHORE: usize = 256;

#[derive(Default)]
pub(crate) struct Retentions {
    /// The namespaces with a retention, and the floor that each was last trimmed to.
    enforced: BTreeMap<NsId, (Retention, Seq)>,
    /// Those that no replica here orders.
    parked: BTreeMap<NsId, Retention>,
    /// See [`Row::Unexplained`].
    unexplained: BTreeMap<NsId, Seq>,
    /// Where the round goes on, and when.
    from: NsId,
    due: Duration,
}

impl Retentions {
    pub fn new(retained: BTreeMap<NsId, Retention>, unexplained: BTreeMap<NsId, Seq>) -> Self {
        let enforced = retained.into_iter().map(|(ns, retention)| (ns, (retention, 1))).collect();
        Self { enforced, unexplained, ..Self::default() }
    }

    pub fn set(&mut self, ns: NsId, retention: Retention, storage: &mut Storage) {
        let had_one = self.enforced.remove(&ns).is_some() | self.parked.remove(&ns).is_some();
        if retention != Retention::default() {
            self.enforced.insert(ns, (retention, 1));
            storage.put(Row::Retained(ns), &retention);
            // The times and lengths that it went by are gone with the entries.
            self.explain(ns, Seq::MAX, storage);
        } else if had_one {
            storage.delete(Row::Retained(ns));
        }
    }

    pub fn park(&mut self, ns: NsId, storage: &mut Storage) {
        mark("core.retention_parked");
        if !rule("core.retention_outlasts_a_seat") {
            self.set(ns, Retention::default(), storage);
        }
        self.parked.extend(self.enforced.remove(&ns).map(|(retention, _)| (ns, retention)));
    }

    /// This node has a new replica of `committee`.
    pub fn join(&mut self, committee: Prefix) {
        let returned = self.parked.extract_if(committee.ids(), |_, _| true);
        self.enforced.extend(returned.map(|(ns, retention)| (ns, (retention, 1))));
    }

    /// The index no longer holds the namespace.
    pub fn forget(&mut self, ns: NsId, storage: &mut Storage) {
        self.set(ns, Retention::default(), storage);
        self.explain(ns, Seq::MAX, storage);
    }

    /// The next few namespaces of a round, if one is due.
    pub fn take_due(&mut self, now: Duration, every: Duration) -> Option<Vec<(NsId, Retention)>> {
        self.deadline().filter(|due| *due <= now)?;
        let mut rest = self.enforced.range(self.from..).map(|(ns, (retention, _))| (*ns, *retention));
        let some = rest.by_ref().take(RETAINED_PER_CHORE).collect();
        let next = rest.next().map(|(ns, _)| ns);
        self.from = next.unwrap_or_default();
        if next.is_none() {
            self.due = now + every;
        }
        Some(some)
    }

    pub fn deadline(&self) -> Option<Duration> {
        (!self.enforced.is_empty()).then_some(self.due)
    }

    /// Whether the namespace should now be trimmed to `floor`.
    pub fn raise(&mut self, ns: NsId, floor: Seq) -> bool {
        let last = self.enforced.get_mut(&ns).map(|(_, last)| last).filter(|last| **last < floor);
        last.map(|last| *last = floor).is_some()
    }

    /// The entries up to `last` were gone at the source. Unless a retention was in force, a later entry must explain it.
    pub fn skip(&mut self, ns: NsId, last: Seq, storage: &mut Storage) {
        if !(self.enforced.contains_key(&ns) || self.parked.contains_key(&ns)) {
            self.unexplained.insert(ns, last);
            storage.put(Row::Unexplained(ns), &last);
        }
    }

    /// A checked entry lets all below `floor` go.
    pub fn explain(&mut self, ns: NsId, floor: Seq, storage: &mut Storage) {
        if self.unexplained.get(&ns).is_some_and(|last| *last < floor) {
            self.unexplained.remove(&ns);
            storage.delete(Row::Unexplained(ns));
        }
    }

    pub fn unexplained(&self, committee: Prefix) -> impl Iterator<Item = (NsId, Seq)> {
        self.unexplained.range(committee.ids()).map(|(ns, last)| (*ns, *last))
    }
}
