//! Each namespace's retention, and the floor that the log has agreed for it.
//!
//! Only the leader works out what is past a retention. It proposes a floor, and every member drops
//! entries when that is committed. `journal/agreed-floor.md` has the reasons.
//!
//! Only a namespace's entries say what its retention is, and catch-up does not fetch again those that
//! the disk holds. So a retention is kept for as long as its namespace is, whoever orders that.

use crate::record::Row;
use crate::storage::Storage;
use keelway_format::{DecodeError, NsId, Prefix, Retention, Seq, decode};
use keelway_marks::{mark, rule};
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

const RETAINED_PER_CHORE: usize = 256;

#[derive(Default)]
pub(crate) struct Retentions {
    /// The namespaces with a retention.
    enforced: BTreeMap<NsId, Retention>,
    /// Those that no replica here orders.
    parked: BTreeMap<NsId, Retention>,
    /// See [`Row::Floor`]. A floor outlasts its retention.
    floors: BTreeMap<NsId, Seq>,
    /// See [`Row::Unexplained`].
    unexplained: BTreeMap<NsId, Seq>,
    /// Where the round goes on, and when.
    from: NsId,
    due: Duration,
}

impl Retentions {
    /// Takes in one of its rows.
    pub fn restore(&mut self, row: Row, value: &[u8]) -> Result<(), DecodeError> {
        match row {
            Row::Retained(ns) => _ = self.enforced.insert(ns, decode(value)?),
            Row::Floor(ns) => _ = self.floors.insert(ns, decode(value)?),
            Row::Unexplained(ns) => _ = self.unexplained.insert(ns, decode(value)?),
            _ => {}
        }
        Ok(())
    }

    /// The retention by the applied entries.
    pub fn of(&self, ns: NsId) -> Option<Retention> {
        self.enforced.get(&ns).or(self.parked.get(&ns)).copied()
    }

    /// The applied floor, if the namespace has ever had a retention.
    pub fn floor(&self, ns: NsId) -> Option<Seq> {
        self.floors.get(&ns).copied().or(self.of(ns).map(|_| 1))
    }

    pub fn floors(&self, ids: RangeInclusive<NsId>) -> impl Iterator<Item = (NsId, Seq)> {
        self.floors.range(ids).map(|(ns, floor)| (*ns, *floor))
    }

    /// Never lowers a floor.
    pub fn raise(&mut self, ns: NsId, floor: Seq, storage: &mut Storage) {
        if self.floors.get(&ns).is_none_or(|known| *known < floor) {
            self.floors.insert(ns, floor);
            storage.put(Row::Floor(ns), &floor);
        }
    }

    pub fn set(&mut self, ns: NsId, retention: Retention, storage: &mut Storage) {
        let had_one = self.enforced.remove(&ns).is_some() | self.parked.remove(&ns).is_some();
        if retention != Retention::default() {
            self.enforced.insert(ns, retention);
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
        self.parked.extend(self.enforced.remove(&ns).map(|retention| (ns, retention)));
    }

    /// This node has a new replica of `committee`.
    pub fn join(&mut self, committee: Prefix) {
        let returned = self.parked.extract_if(committee.ids(), |_, _| true);
        self.enforced.extend(returned);
    }

    /// The namespace is deleted, or the index no longer holds it.
    pub fn forget(&mut self, ns: NsId, storage: &mut Storage) {
        if self.floors.remove(&ns).is_some() {
            storage.delete(Row::Floor(ns));
        }
        self.set(ns, Retention::default(), storage);
        self.explain(ns, Seq::MAX, storage);
    }

    /// The next few namespaces of a round, if one is due.
    pub fn take_due(&mut self, now: Duration, every: Duration) -> Option<Vec<(NsId, Retention)>> {
        self.deadline().filter(|due| *due <= now)?;
        let mut rest = self.enforced.range(self.from..).map(|(ns, retention)| (*ns, *retention));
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

    /// The entries up to `last` were gone at the source. Unless a retention was in force, a later entry must explain it.
    pub fn skip(&mut self, ns: NsId, last: Seq, storage: &mut Storage) {
        if self.of(ns).is_none() {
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
