//! The steps by which owners let a recovered namespace go on.
//!
//! Before a namespace opens, its log says all that its copies were known to have taken away. A recovery's plan puts
//! what its seed lacks of that in the roster. The steps follow from the log as it is, so it is safe to start again.

use crate::{Eras, repeats};
use keelway_format::{Action, Change, Entry, Era, PolicyPage, Seq, Write};

/// A namespace as its owners find it, and how they want it.
#[derive(Clone, Copy, Debug)]
pub struct Resumption<'a> {
    /// All its policy entries.
    pub entries: &'a [Entry],
    pub size: Seq,
    /// The era of its committee.
    pub era: Era,
    /// Whether it is to admit others than its owners.
    pub open: bool,
}

impl<'a> Resumption<'a> {
    pub fn new(policy: &'a PolicyPage, open: bool) -> Self {
        let (size, era) = (policy.head.item.size, policy.head.certificate.statement.era());
        Self { entries: &policy.entries, size, era, open }
    }

    /// Whether the namespace is already as asked.
    pub fn is_done(&self) -> bool {
        let open_in = |entry: &Entry| match entry.write.body.action.changes() {
            [Change::Resume { era, open }] if *era == self.era => Some(*open),
            _ => None,
        };
        let is_open = self.entries.iter().rev().find_map(open_in).unwrap_or(false);
        self.era == 0 || (!self.is_frozen() && is_open == self.open)
    }

    /// The changes to send in order, given the `lost` writes that the roster holds for the namespace.
    ///
    /// The last is the `Resume` that was asked for. If a deletion comes before it, it is refused as `deleted`, just as
    /// it is where the recovery kept the deletion.
    pub fn steps(&self, lost: &[Write]) -> Vec<Change> {
        let Self { entries, era, open, .. } = *self;
        if self.is_done() {
            return Vec::new();
        }
        let mut steps = Vec::new();
        if open && !self.has(|_, change| *change == Change::Delete) {
            steps.extend(self.trim(lost));
            steps.extend(
                [Change::SetPublic(false), Change::SetOpen(false)]
                    .into_iter()
                    .filter(|one| self.owes_bar(one, lost)),
            );
            steps.extend(repeats(lost, entries));
            steps.extend(lost.iter().any(|write| self.owes_deletion(write)).then_some(Change::Delete));
        }
        let shut = (self.is_frozen() && !steps.is_empty()).then_some(Change::Resume { era, open: false });
        shut.into_iter().chain(steps).chain([Change::Resume { era, open }]).collect()
    }

    fn is_frozen(&self) -> bool {
        Eras::of(self.entries).last() != self.era
    }

    fn has(&self, is_it: impl Fn(Seq, &Change) -> bool) -> bool {
        let changes_it =
            |entry: &Entry| entry.write.body.action.changes().iter().any(|one| is_it(entry.seq, one));
        self.entries.iter().any(changes_it)
    }

    /// The trim to the floor from which this era's seed starts. Another era's seed may have started higher.
    fn trim(&self, lost: &[Write]) -> Option<Change> {
        let floor = lost.iter().find_map(|write| match write.body.action.changes() {
            &[Change::Trim { floor }] if write.body.order.era() == self.era => Some(floor),
            _ => None,
        })?;
        let covers =
            |seq: Seq, change: &Change| matches!(*change, Change::Trim { floor: to } if seq.min(to) >= floor);
        (!self.has(covers)).then_some(Change::Trim { floor })
    }

    /// A lost setting that keeps strangers out lapses once its field is set in the era that lost it, or in a later one.
    fn owes_bar(&self, bar: &Change, lost: &[Write]) -> bool {
        let losses = lost.iter().filter(|write| write.body.action.changes() == std::slice::from_ref(bar));
        let Some(lost_in) = losses.map(|write| write.body.order.era()).max() else { return false };
        let eras = Eras::of(self.entries);
        let first =
            eras.beginnings().iter().find(|(era, _)| *era >= lost_in).map_or(Seq::MAX, |(_, first)| *first);
        let field = &bar.settings()[0];
        !self.has(|seq, change| seq >= first && change.settings().iter().any(|one| one.is_like(field)))
    }

    /// A lost deletion lapses once a later era has opened the namespace or taken data, which it never covered.
    fn owes_deletion(&self, lost: &Write) -> bool {
        if lost.body.action.changes() != [Change::Delete] {
            return false;
        }
        let eras = Eras::of(self.entries);
        let later = eras.beginnings().iter().find(|(era, _)| *era > lost.body.order.era());
        let Some(&(_, first)) = later else { return true };
        let keeps_shut = |entry: &&Entry| match &entry.write.body.action {
            Action::Change(change) => !matches!(**change, Change::Resume { open: true, .. }),
            _ => false,
        };
        let since = self.entries.iter().filter(|entry| entry.seq >= first);
        first + since.filter(keeps_shut).count() as Seq > self.size
    }
}
