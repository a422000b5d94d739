//! A member's own check of each floor that it is given, by a batch or by a catch-up.
//!
//! The batch is never rejected, since it may be committed. The floor holds for readers at once, but the member drops
//! only as much as its own copy of the namespace [explains](super::grounds), and takes back the rest of the floor.

use super::Upkeep;
use super::grounds::{self, History};
use crate::storage::Storage;
use keelway_format::{NsId, Prefix, Seq, Time};
use keelway_marks::{mark, rule};
use keelway_store::{self as store, Disk, Folding, StoreError};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

const CHECKED_PER_CHORE: usize = 256;

/// A floor, and a log time that is no earlier than that of its batch.
pub(crate) type Given = (NsId, Seq, Time);

#[derive(Default)]
pub(super) struct Unchecked {
    /// Each with the epoch at which the index holds all that came before it, in the order in which they were given.
    given: VecDeque<(u64, Given)>,
    /// What the last chore has left over.
    begun: Check,
}

/// Floors that the index is far enough to check, at most one for each namespace.
#[derive(Default)]
pub struct Check {
    floors: VecDeque<Given>,
    /// What has been read of the first one's policy.
    read: Option<Box<Folding<History>>>,
}

impl Check {
    /// Takes off as many floors as one step's reading covers. Returns each that the disk has yet to reach, with the
    /// part of it that is explained.
    pub(super) fn run(&mut self, disk: &Disk) -> Result<Vec<(NsId, Seq, Seq)>, StoreError> {
        let (mut checked, mut budget) = (Vec::new(), store::step_bytes(disk));
        while let Some(&given @ (ns, floor, _)) = self.floors.front().filter(|_| budget > 0) {
            if store::trim_floor(disk, ns)? < floor {
                let read = self.read.get_or_insert_with(|| Box::new(Folding::new(ns)));
                if !read.go_on(disk, &mut budget)? {
                    break;
                }
                checked.push((ns, floor, grounds::explained_by(read.sum, disk, given)?));
            }
            (_, self.read) = (self.floors.pop_front(), None);
        }
        Ok(checked)
    }
}

impl Unchecked {
    pub fn forget(&mut self, gone: &BTreeSet<NsId>) {
        self.given.retain(|(_, (ns, ..))| !gone.contains(ns));
        self.begun.read.take_if(|_| self.begun.floors.front().is_some_and(|(ns, ..)| gone.contains(ns)));
        self.begun.floors.retain(|(ns, ..)| !gone.contains(ns));
    }

    /// The next few. A namespace's highest floor stands for its others, so those that pile up cost one check.
    pub fn next(&mut self, indexed: u64) -> Option<Check> {
        let mut check = std::mem::take(&mut self.begun);
        if check.floors.is_empty() {
            let mut highest = BTreeMap::<NsId, (Seq, Time)>::new();
            while let Some((_, (ns, floor, time))) =
                self.given.pop_front_if(|(epoch, _)| *epoch <= indexed && highest.len() < CHECKED_PER_CHORE)
            {
                let known = highest.entry(ns).or_default();
                *known = (floor.max(known.0), time.max(known.1));
            }
            check.floors.extend(highest.into_iter().map(|(ns, (floor, time))| (ns, floor, time)));
        }
        (!check.floors.is_empty()).then_some(check)
    }

    pub fn go_on_with(&mut self, rest: Check) {
        self.begun = rest;
    }
}

impl Upkeep {
    /// Takes another member's floor, at this log time.
    pub fn take_floor(&mut self, (ns, floor, time): Given, storage: &mut Storage) {
        if !rule("core.members_check_floors") {
            self.trim_to_agreed(ns, floor, storage);
        } else if floor > 1 && self.retention.floor(ns).is_some() {
            self.retention.raise(ns, floor, storage);
            storage.touch();
            self.unchecked.given.push_back((storage.next_epoch(), (ns, floor, time)));
        }
    }

    /// A replica that `owns` some of these IDs has started at this log time. The last process may have stopped before it
    /// had checked a floor.
    pub(crate) fn check_floors_again(
        &mut self,
        committee: Prefix,
        owns: impl Fn(NsId) -> bool,
        time: Time,
        epoch: u64,
    ) {
        if time > Time(0) && rule("core.members_check_floors") {
            let raised = self.retention.floors(committee.ids()).filter(|(ns, floor)| *floor > 1 && owns(*ns));
            self.unchecked.given.extend(raised.map(|(ns, floor)| (epoch, (ns, floor, time))));
        }
    }

    pub(super) fn floors_checked(&mut self, checked: Vec<(NsId, Seq, Seq)>, storage: &mut Storage) {
        for &(ns, floor, explained) in &checked {
            // A higher floor that has come since gets its own check.
            if explained < floor && self.retention.floor(ns) == Some(floor) {
                mark("core.floor_unexplained");
                self.retention.take_back(ns, explained, storage);
            }
        }
        checked.into_iter().for_each(|(ns, _, explained)| self.trim_to_agreed(ns, explained, storage));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_floors_that_pile_up_for_one_namespace_cost_one_check() {
        let (mut unchecked, [one, other]) = (Unchecked::default(), [1, 2].map(|byte| NsId([byte; 32])));
        unchecked.given.extend((1..=1_000).map(|floor| (floor / 100, (one, floor, Time(floor)))));
        unchecked.given.push_back((10, (other, 5, Time(7))));
        assert_eq!(unchecked.next(9).unwrap().floors, [(one, 999, Time(999))]);
        assert!(unchecked.next(9).is_none());
        assert_eq!(unchecked.next(10).unwrap().floors, [(one, 1_000, Time(1_000)), (other, 5, Time(7))]);
    }

    #[test]
    fn no_floor_waits_for_a_namespace_that_is_forgotten() {
        keelway_marks::fails_without("core.trims_go_with_their_namespace", || {
            let disk = store::memory::Memory::new().disk();
            store::init(&disk, Default::default()).unwrap();
            let opened = store::open(&disk, [0; 16]).unwrap();
            let mut storage =
                Storage::new(opened.journal, opened.epoch, Default::default(), Default::default());
            let (mut upkeep, [gone, kept]) = (Upkeep::default(), [1, 2].map(|byte| NsId([byte; 32])));
            for ns in [gone, kept] {
                upkeep.retention.raise(ns, 1, &mut storage);
                upkeep.floors_checked(vec![(ns, 5, 5)], &mut storage);
                upkeep.take_floor((ns, 9, Time(1)), &mut storage);
            }
            upkeep.forgot(vec![gone], &mut storage);
            assert_eq!(upkeep.unchecked.next(u64::MAX).unwrap().floors, [(kept, 9, Time(1))]);
            assert_eq!(storage.removals(), [store::Removal::Trim { ns: kept, floor: 5 }]);
        });
    }
}
