//! A node's part in recovery by decree. `journal/decrees.md` has the reasons.
//!
//! A node that learns of a decree stores it and stops the replaced replicas at once (`spread`). Their namespaces stay
//! in the index until the decree's courier says that the seed is complete, the node is offered a seat in the new
//! era, or it sees that the era has begun (`stragglers`). Only then are they archived and forgotten (`clearing`). A first member goes on to load the seed, and takes its
//! seat as a founder does (`seeding`). The stewards' tools drive this through the client port (`desk`).
//!
//! Each decreed committee's [`Progress`] is a row of the index, which changes in order with the namespaces. So after
//! any stop the row and the namespaces agree, and the work goes on from there.

mod clearing;
mod desk;
mod seeding;
mod spread;
mod stragglers;
mod surveyor;
mod tasks;
mod unsettled;

pub(crate) use desk::Desk;
pub(crate) use tasks::{Task, TaskDone};
use unsettled::Unsettled;

use crate::host::Host;
use keelway_format::{DecodeError, Decreed, Directory, DiskId, Era, Member, NsId, Prefix, PublicKey, decode};
use keelway_marks::{mark, rule};
use keelway_member::RangeId;
use keelway_member::committees::Committees;
use keelway_member::messages::record::{Progress, Row};
use keelway_member::upkeep::Selection;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// A first member that is offered its seat waits this long for the courier, and then copies from its leader instead.
const COURIER_WAIT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Decrees {
    /// A range that is not here still holds what the earlier eras left.
    ranges: BTreeMap<RangeId, Range>,
    /// Those that are not done, which alone cost a poll anything.
    unfinished: BTreeSet<RangeId>,
    /// When each range's first member was offered its seat, unless the courier has called since.
    offered_at: BTreeMap<RangeId, Duration>,
    /// The decrees whose replaced replicas have yet to be stopped.
    fresh: Vec<Era>,
    /// The epoch at which the index holds every decree.
    stored_at: u64,
    /// The peers that have been told which decrees this node holds.
    told: BTreeSet<PublicKey>,
    /// Whether the operator has been told of a decree by former stewards.
    has_refused_one: bool,
    unsettled: Unsettled,
    /// What the replaced replicas had yet to apply.
    pub unapplied: keelway_recover::Unapplied,
}

#[derive(Clone, Copy)]
struct Range {
    progress: Progress,
    /// The epoch at which the index holds `progress`.
    epoch: u64,
    /// Where forgetting goes on, unless it has reached the end.
    forget_from: Option<NsId>,
}

impl Decrees {
    /// Takes in a row of the index.
    pub fn restore(&mut self, row: Row, value: &[u8]) -> Result<(), DecodeError> {
        match row {
            Row::Range(era, committee) => self.set((era, committee), decode(value)?, 0),
            Row::Unsettled(era, committee, _) => _ = self.unsettled.add(era, committee, decode(value)?),
            Row::Unapplied(..) => self.unapplied.add(decode(value)?),
            _ => {}
        }
        Ok(())
    }

    /// Forgetting the range goes on at `next`.
    pub fn cleared(&mut self, id: RangeId, next: Option<NsId>) {
        self.ranges.entry(id).and_modify(|range| range.forget_from = next);
    }

    /// A range whose forgetting may go on, now that the index has reached epoch `indexed`.
    pub(super) fn next_to_clear(&self, indexed: u64) -> Option<(RangeId, NsId)> {
        let mut due = self.at(Progress::Forgetting).filter(|(_, range)| range.epoch <= indexed);
        due.find_map(|(id, range)| Some((id, range.forget_from?)))
    }

    fn set(&mut self, id: RangeId, progress: Progress, epoch: u64) {
        self.ranges.insert(id, Range { progress, epoch, forget_from: Some(*id.1.ids().start()) });
        _ = if progress == Progress::Done { self.unfinished.remove(&id) } else { self.unfinished.insert(id) };
    }

    fn unfinished(&self) -> impl Iterator<Item = (RangeId, Range)> {
        self.unfinished.iter().map(|id| (*id, self.ranges[id]))
    }

    fn progress(&self, id: RangeId) -> Option<Progress> {
        self.ranges.get(&id).map(|range| range.progress)
    }

    pub(super) fn is_done(&self, id: RangeId) -> bool {
        self.progress(id) == Some(Progress::Done)
    }

    fn at(&self, progress: Progress) -> impl Iterator<Item = (RangeId, Range)> {
        self.unfinished().filter(move |(_, range)| range.progress == progress)
    }
}

fn decreed(directory: &Directory, (era, committee): RangeId) -> Option<&Decreed> {
    let committees = &directory.decree(era)?.decree.committees;
    committees.binary_search_by_key(&committee, |one| one.committee).ok().map(|at| &committees[at])
}

/// The range's IDs, less those that a later decree has taken whole.
fn namespaces_of(id: RangeId, directory: &Directory) -> keelway_recover::Range {
    let later = directory
        .decrees()
        .filter(|known| known.decree.era > id.0)
        .flat_map(|known| &known.decree.committees);
    let taken =
        later.filter(|new| id.1.is_above(&new.committee) && new.keeps.is_empty()).map(|new| new.committee);
    let keeps = decreed(directory, id).expect("a range has its decree").keeps.iter().copied();
    keelway_recover::Range::new(id.1, &Vec::from_iter(keeps.chain(taken)))
}

/// This node's seat among the first members.
fn first_seat(decreed: &Decreed, node: PublicKey, disk: DiskId) -> Option<Member> {
    decreed
        .members
        .iter()
        .map(|(member, _)| *member)
        .find(|member| (member.node, member.disk) == (node, disk))
}

impl Host {
    /// Drops the replicas that new decrees replace, in the update that stores the decrees. Their namespaces stay in
    /// the index.
    pub fn stop_replaced(&mut self, committees: &mut Committees) {
        for era in std::mem::take(&mut self.restore.decrees.fresh) {
            for committee in committees.begin_era(era, self) {
                mark("core.replica_replaced");
                Unsettled::keep(committees.get(&committee).expect("it was listed"), self);
                committees.remove(committee, self);
            }
            committees.leave_to_era(era, self);
        }
    }

    /// The range's IDs, and what the replaced replicas had yet to apply there.
    fn leftovers(&self, id: RangeId) -> (keelway_recover::Range, keelway_recover::Unapplied) {
        (
            namespaces_of(id, &self.directory),
            self.restore.decrees.unapplied.within(id.1.ids()).cloned().collect(),
        )
    }

    /// Whether this node may take an empty seat on `committee`. If it may not yet, this starts the work toward that.
    pub fn makes_room_for(&mut self, committee: Prefix, disk: DiskId) -> bool {
        let era = self.directory.era_at(&committee);
        let mut committees =
            self.member.directory.decree(era).into_iter().flat_map(|one| &one.decree.committees);
        let Some(decreed) = committees.find(|one| one.replaces(&committee)) else { return true };
        let (id, now, decrees) =
            ((era, decreed.committee), self.member.now.elapsed, &mut self.restore.decrees);
        let awaits_courier = first_seat(decreed, self.member.out.me, disk).is_some()
            && now < *decrees.offered_at.entry(id).or_insert(now) + COURIER_WAIT;
        match decrees.ranges.get(&id).map(|range| (range.progress, range.epoch)) {
            // The new replica's first record must not outlast the forgetting.
            Some((Progress::Done, epoch)) => return epoch <= self.storage.synced,
            _ if !rule("core.seats_wait_for_clearing") => return true,
            _ if awaits_courier => {}
            None => {
                mark("core.cleared_for_a_seat");
                self.advance(id, Progress::Archiving)
            }
            Some((Progress::Loading { .. }, _)) => {
                mark("core.seed_given_up");
                self.advance(id, Progress::Done)
            }
            Some((
                Progress::Archiving
                | Progress::Forgetting
                | Progress::Loaded { .. }
                | Progress::Pinned { .. },
                _,
            )) => {}
        }
        false
    }

    fn advance(&mut self, id: RangeId, progress: Progress) {
        self.storage.put(Row::Range(id.0, id.1), &progress);
        if progress == Progress::Forgetting {
            let selection = Selection::of_range(id, &self.directory);
            for gone in self.restore.decrees.unapplied.extract(|ns| selection.has(ns)) {
                self.storage.delete(Row::Unapplied(gone.ns, gone.first));
            }
            let withheld = self.upkeep.withheld.within(id.1.ids()).map(|one| one.ns);
            for ns in Vec::from_iter(withheld.filter(|ns| selection.has(*ns))) {
                self.member.upkeep.withheld.forget(ns, &mut self.member.storage);
            }
        }
        // A part that a stop loses is sent again, so loading need not wait for the disk.
        let is_loading = matches!(progress, Progress::Loading { .. });
        let epoch = if is_loading { self.storage.next_epoch() } else { self.storage.sync() };
        self.restore.decrees.set(id, progress, epoch);
    }
}
