//! A member's own check of each floor that it is given, by a batch or by a catch-up.
//!
//! The batch is never rejected, since it may be committed. The floor holds for readers at once, but the member drops
//! only as much as its own copy of the namespace [explains](super::grounds), and takes back the rest of the floor.

use super::{Upkeep, grounds};
use crate::storage::Storage;
use keelway_format::{NsId, Prefix, Seq, Time};
use keelway_marks::{mark, rule};
use keelway_store::{self as store, Disk, StoreError};
use std::collections::VecDeque;

const CHECKED_PER_CHORE: usize = 256;

/// A floor, and a log time that is no earlier than that of its batch.
pub(crate) type Given = (NsId, Seq, Time);

/// Each with the epoch at which the index holds all that came before it, in the order in which they were given.
pub(super) type Unchecked = VecDeque<(u64, Given)>;

/// Each floor that the disk has yet to reach, with the part of it that is explained.
pub(super) fn check(disk: &Disk, floors: Vec<Given>) -> Result<Vec<(NsId, Seq, Seq)>, StoreError> {
    let mut checked = Vec::new();
    for (ns, floor, time) in floors {
        if store::trim_floor(disk, ns)? < floor {
            checked.push((ns, floor, grounds::explained(disk, ns, floor, time)?));
        }
    }
    Ok(checked)
}

impl Upkeep {
    /// Takes another member's floor, at this log time.
    pub fn take_floor(&mut self, (ns, floor, time): Given, storage: &mut Storage) {
        if !rule("core.members_check_floors") {
            self.trim_to_agreed(ns, floor, storage);
        } else if floor > 1 && self.retention.floor(ns).is_some() {
            self.retention.raise(ns, floor, storage);
            storage.touch();
            self.unchecked.push_back((storage.next_epoch(), (ns, floor, time)));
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
            self.unchecked.extend(raised.map(|(ns, floor)| (epoch, (ns, floor, time))));
        }
    }

    /// The next few floors that the index is far enough to check.
    pub(super) fn floors_to_check(&mut self, indexed: u64) -> Option<Vec<Given>> {
        let due = std::iter::from_fn(|| self.unchecked.pop_front_if(|(epoch, _)| *epoch <= indexed));
        let due = Vec::from_iter(due.take(CHECKED_PER_CHORE).map(|(_, given)| given));
        (!due.is_empty()).then_some(due)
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
            assert_eq!(upkeep.floors_to_check(u64::MAX), Some(vec![(kept, 9, Time(1))]));
            assert_eq!(storage.removals(), [store::Removal::Trim { ns: kept, floor: 5 }]);
        });
    }
}
