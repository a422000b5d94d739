//! Each namespace's retention, and the floor that the log has agreed for it.
//!
//! The leader looks for what is past a retention. It proposes a floor that a majority has worked out too, and every
//! member drops entries when that is committed. `journal/agreed-floor.md` has the reasons.
//!
//! Only a namespace's entries say what its retention is, and catch-up does not fetch again those that
//! the disk holds. So a retention is kept for as long as its namespace is, whoever orders that.

use crate::messages::record::Row;
use crate::storage::Storage;
use keelway_format::{DecodeError, NsId, Prefix, PublicKey, Retention, Seq, Time, decode, encode};
use keelway_marks::{mark, rule};
use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

/// A step of a round looks at this many namespaces on the disk,
const RETAINED_PER_CHORE: usize = 256;
/// and passes over this many in memory.
const PASSED_PER_CHORE: usize = 4096;

#[derive(Clone, Copy)]
struct Enforced {
    retention: Retention,
    /// Until this time it lets nothing more go, unless the namespace grows.
    rests_until: Time,
    /// The epoch at which the index holds all of the namespace.
    whole_at: u64,
}

impl Enforced {
    fn new(retention: Retention, whole_at: u64) -> Self {
        Self { retention, rests_until: Time(0), whole_at }
    }
}

/// The keys of a namespace's rows. They leave the index in one step with it, since nothing would find them after a
/// stop, and the namespace may come back from another history.
pub(super) fn rows_of(ns: NsId) -> Vec<Vec<u8>> {
    let rows = [Row::Retained, Row::Floor, Row::Unexplained, Row::Inherited, Row::Withheld].into_iter();
    rows.filter(|_| rule("core.floors_go_with_their_namespace")).map(|row| encode(&row(ns))).collect()
}

#[derive(Default)]
pub struct Retentions {
    /// The namespaces with a retention.
    enforced: BTreeMap<NsId, Enforced>,
    /// Those that no replica here orders.
    parked: BTreeMap<NsId, Enforced>,
    /// See [`Row::Floor`]. A floor outlasts its retention.
    floors: BTreeMap<NsId, Seq>,
    /// See [`Row::Unwitnessed`].
    pub(crate) unwitnessed: BTreeMap<Prefix, (Time, PublicKey)>,
    /// See [`Row::Inherited`].
    inherited: BTreeMap<NsId, Seq>,
    /// See [`Row::FloorsSought`].
    pub(super) has_sought_floors: bool,
    /// The namespaces for whose floors readers wait.
    overdue: VecDeque<NsId>,
    /// Whether a look is out, and before when the round takes no further step.
    is_looking: bool,
    paused_until: Duration,
    /// Where the round goes on, if one is under way, and when that or the next was due.
    from: Option<NsId>,
    due: Duration,
}

impl Retentions {
    /// Takes in one of its rows.
    pub fn restore(&mut self, row: Row, value: &[u8]) -> Result<(), DecodeError> {
        match row {
            Row::Retained(ns) => _ = self.enforced.insert(ns, Enforced::new(decode(value)?, 0)),
            Row::Floor(ns) => _ = self.floors.insert(ns, decode(value)?),
            Row::Inherited(ns) => _ = self.inherited.insert(ns, decode(value)?),
            Row::Unwitnessed(committee) => _ = self.unwitnessed.insert(committee, decode(value)?),
            Row::FloorsSought => self.has_sought_floors = true,
            _ => {}
        }
        Ok(())
    }

    pub(crate) fn inherited(&self, committee: Prefix) -> impl Iterator<Item = (NsId, Seq)> {
        self.inherited.range(committee.ids()).map(|(ns, floor)| (*ns, *floor))
    }

    pub(crate) fn is_inherited(&self, ns: NsId) -> bool {
        self.inherited.contains_key(&ns)
    }

    /// This node's disk has this floor.
    pub fn inherit(&mut self, ns: NsId, floor: Seq, storage: &mut Storage) {
        self.inherited.insert(ns, floor);
        storage.put(Row::Inherited(ns), &floor);
    }

    /// The others cannot explain an inherited floor above this one.
    pub(crate) fn disclaim(&mut self, ns: NsId, floor: Seq, storage: &mut Storage) {
        if self.inherited.get(&ns).is_some_and(|known| floor < *known) {
            self.inherit(ns, floor, storage);
        }
    }

    /// The log has agreed on this floor, which may be lower than an inherited one.
    pub fn settle(&mut self, ns: NsId, floor: Seq, storage: &mut Storage) {
        if self.inherited.get(&ns).is_some_and(|known| *known <= floor) {
            self.inherited.remove(&ns);
            storage.delete(Row::Inherited(ns));
        }
    }

    /// The retention by the applied entries.
    pub fn of(&self, ns: NsId) -> Option<Retention> {
        self.enforced.get(&ns).or(self.parked.get(&ns)).map(|one| one.retention)
    }

    /// The applied floor, if the namespace has ever had a retention.
    pub fn floor(&self, ns: NsId) -> Option<Seq> {
        self.floors.get(&ns).copied().or(self.of(ns).map(|_| 1))
    }

    pub fn floors(&self, ids: RangeInclusive<NsId>) -> impl Iterator<Item = (NsId, Seq)> {
        self.floors.range(ids).map(|(ns, floor)| (*ns, *floor))
    }

    /// Never lowers a floor.
    pub(crate) fn raise(&mut self, ns: NsId, floor: Seq, storage: &mut Storage) {
        if self.floors.get(&ns).is_none_or(|known| *known < floor) {
            self.floors.insert(ns, floor);
            storage.put(Row::Floor(ns), &floor);
        }
    }

    /// Lowers a floor to the part of it that has passed this member's check.
    pub(crate) fn take_back(&mut self, ns: NsId, floor: Seq, storage: &mut Storage) {
        if let Some(known) = self.floors.get_mut(&ns).filter(|known| floor < **known) {
            *known = floor;
            storage.put(Row::Floor(ns), &floor);
        }
    }

    pub fn set(&mut self, ns: NsId, retention: Retention, storage: &mut Storage) {
        let had_one = self.enforced.remove(&ns).is_some() | self.parked.remove(&ns).is_some();
        if retention != Retention::default() {
            self.enforced.insert(ns, Enforced::new(retention, storage.next_epoch()));
            storage.put(Row::Retained(ns), &retention);
        } else if had_one {
            storage.delete(Row::Retained(ns));
        }
    }

    pub(crate) fn park(&mut self, ns: NsId, storage: &mut Storage) {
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
        self.settle(ns, Seq::MAX, storage);
        if self.floors.remove(&ns).is_some() {
            storage.delete(Row::Floor(ns));
        }
        self.set(ns, Retention::default(), storage);
    }

    /// The namespace has new entries.
    pub(crate) fn grew(&mut self, ns: NsId, storage: &mut Storage) {
        if let Some(one) = self.enforced.get_mut(&ns).or(self.parked.get_mut(&ns)) {
            storage.touch();
            *one = Enforced::new(one.retention, storage.next_epoch());
        }
    }

    /// By the index at `epoch`, nothing more is to go until `time`.
    pub fn rest(&mut self, ns: NsId, time: Time, epoch: u64) {
        let one = self.enforced.get_mut(&ns).filter(|_| rule("core.retentions_rest"));
        one.into_iter().filter(|one| one.whole_at <= epoch).for_each(|one| one.rests_until = time);
    }

    /// Has the namespace looked at ahead of the round.
    pub fn hurry(&mut self, ns: NsId) {
        let has_one = self.enforced.contains_key(&ns);
        if has_one && self.overdue.len() < PASSED_PER_CHORE && !self.overdue.contains(&ns) {
            self.overdue.push_back(ns);
        }
    }

    /// The next few namespaces of a round that may have something to drop, if a round is due, after any for which readers wait.
    /// No more are given until [`Retentions::looked`].
    /// `time_of` gives a namespace's time, if this node leads it.
    pub(crate) fn take_due(
        &mut self,
        now: Duration,
        every: Duration,
        mut time_of: impl FnMut(NsId) -> Option<Time>,
    ) -> Option<Vec<(NsId, Retention, Time)>> {
        self.deadline().filter(|due| *due <= now)?;
        self.is_looking = true;
        let mut some = Vec::new();
        for ns in self.overdue.drain(..self.overdue.len().min(RETAINED_PER_CHORE)) {
            let one = self.enforced.get(&ns).filter(|_| !self.inherited.contains_key(&ns));
            some.extend(one.and_then(|one| Some((ns, one.retention, time_of(ns)?))));
        }
        if now < self.due.max(self.paused_until) {
            return Some(some);
        }
        if self.from.is_none() {
            self.due = now;
        }
        let mut rest = self.enforced.range(self.from.unwrap_or_default()..);
        let due = |(ns, one): (&NsId, &Enforced)| {
            let time =
                time_of(*ns).filter(|time| one.rests_until <= *time && !self.inherited.contains_key(ns))?;
            Some((*ns, one.retention, time))
        };
        some.extend(rest.by_ref().take(PASSED_PER_CHORE).filter_map(due).take(RETAINED_PER_CHORE));
        self.from = rest.next().map(|(ns, _)| *ns);
        if self.from.is_none() {
            // However long a round takes, other reads get a part of the time.
            self.due = (self.due + every).max(now + every / 5);
        }
        Some(some)
    }

    /// A look has ended. The round is not to go on before `pause_until`.
    pub(crate) fn looked(&mut self, pause_until: Duration) {
        (self.is_looking, self.paused_until) = (false, self.paused_until.max(pause_until));
    }

    pub fn deadline(&self) -> Option<Duration> {
        let due = if self.overdue.is_empty() { self.due.max(self.paused_until) } else { Duration::ZERO };
        (!self.enforced.is_empty() && !self.is_looking).then_some(due)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_round_passes_a_namespace_by_until_it_has_something_to_drop() {
        keelway_marks::fails_without("core.retentions_rest", || {
            let (mut all, ns, every) = (Retentions::default(), NsId([1; 32]), Duration::from_secs(1));
            let retention = Retention { max_age_ms: Some(1), max_bytes: None };
            all.restore(Row::Retained(ns), &keelway_format::encode(&retention)).unwrap();
            all.rest(ns, Time(2), 0);
            let looks = [1, 2].map(|round| {
                let due = all.take_due(every * 2 * round, every, |_| Some(Time(round.into())));
                all.looked(Duration::ZERO);
                due.unwrap().len()
            });
            assert_eq!(looks, [0, 1]);
        });
    }
}
