//! Archives and forgets what the earlier eras have left in a range.
//!
//! The archive is whole and on disk before the range's row says [`Progress::Forgetting`], and the index holds that row
//! before the first namespace goes. So a stop can never lead to an archive of half the range.

use super::tasks::{Archive, Task};
use super::unsettled::Tail;
use super::{Decrees, RangeId, decreed, first_seat};
use crate::Event;
use crate::host::Host;
use crate::job::Work;
use crate::messages::record::Progress;
use keelway_format::{Decreed, Directory, DiskId, NsId, Prefix, Time};
use keelway_marks::{mark, rule};
use keelway_store::{Disk, StoreError};
use std::time::Duration;

const ARCHIVE_RETRY: Duration = Duration::from_secs(10);

/// Picks namespaces by the latest decree that covers each. A job can take it along.
pub(crate) struct Selection {
    /// Latest first, each with whether its namespaces are picked.
    ranges: Vec<(Decreed, bool)>,
    has_era_0: bool,
}

impl Selection {
    fn under(
        prefix: Prefix,
        has_era_0: bool,
        picks: impl Fn(RangeId) -> bool,
        directory: &Directory,
    ) -> Self {
        let overlaps = |new: &&Decreed| {
            new.committee == prefix || new.committee.is_above(&prefix) || prefix.is_above(&new.committee)
        };
        let mut ranges = Vec::new();
        for known in directory.decrees() {
            let pick = |new: &Decreed| (new.clone(), picks((known.decree.era, new.committee)));
            ranges.extend(known.decree.committees.iter().filter(overlaps).map(pick));
        }
        ranges.reverse();
        Self { ranges, has_era_0 }
    }

    pub(super) fn of_range(id: RangeId, directory: &Directory) -> Self {
        Self::under(id.1, false, |other| other == id, directory)
    }

    /// The namespaces under `prefix` that may go when this node leaves a committee. The others await their archive, or
    /// are a seed.
    pub fn of_leavings(prefix: Prefix, directory: &Directory, decrees: &Decrees) -> Self {
        let picks = |id| decrees.is_done(id) || !rule("core.leaving_spares_decreed_ranges");
        Self::under(prefix, true, picks, directory)
    }

    pub fn has(&self, ns: NsId) -> bool {
        let covering = self.ranges.iter().find(|(new, _)| new.replaces(&Prefix::whole(ns)));
        covering.map_or(self.has_era_0, |(_, is_picked)| *is_picked)
    }
}

/// One step of forgetting a range. It changes the index, so it runs as one of upkeep's chores.
pub(crate) struct Forget {
    id: RangeId,
    from: NsId,
    selection: Selection,
    notes_refunds: bool,
}

pub(crate) struct Forgot {
    id: RangeId,
    gone: Vec<NsId>,
    next: Option<NsId>,
}

impl Forget {
    pub fn run(self, disk: &Disk, rows_of: impl Fn(NsId) -> Vec<Vec<u8>>) -> Result<Forgot, StoreError> {
        let Self { id, from, selection, notes_refunds } = self;
        let goes = |ns| selection.has(ns) && rule("core.cleared_ranges_are_forgotten");
        let (gone, next) =
            keelway_store::forget_some(disk, from..=*id.1.ids().end(), goes, notes_refunds, rows_of)?;
        Ok(Forgot { id, gone, next })
    }
}

/// Puts the range's namespaces to sleep, and returns them once all are.
fn asleep(id: RangeId, host: &mut Host) -> Option<Selection> {
    let selection = Selection::of_range(id, &host.directory);
    host.spaces.put_to_sleep(|ns| selection.has(ns)).then_some(selection)
}

pub(crate) fn next_to_forget(host: &mut Host) -> Option<Forget> {
    let mut forgetting = host.restore.decrees.at(Progress::Forgetting);
    let is_due = |epoch| epoch <= host.storage.indexed && host.storage.is_index_free();
    let (id, from) =
        forgetting.find_map(|(id, range)| Some((id, range.forget_from.filter(|_| is_due(range.epoch))?)))?;
    drop(forgetting);
    Some(Forget { id, from, selection: asleep(id, host)?, notes_refunds: host.apps.has_tickets() })
}

pub(crate) fn on_forgot(Forgot { id, gone, next }: Forgot, host: &mut Host) {
    mark("core.range_forgotten");
    host.apps.expect_refunds();
    host.upkeep.forgot(gone, &mut host.storage);
    host.restore.decrees.ranges.entry(id).and_modify(|range| range.forget_from = next);
}

/// Moves each range on whose namespaces have left both the index and memory.
pub(super) fn finish_forgetting(disk: DiskId, host: &mut Host) {
    let ended =
        host.restore.decrees.at(Progress::Forgetting).filter(|(_, range)| range.forget_from.is_none());
    for id in Vec::from_iter(ended.map(|(id, _)| id)) {
        if asleep(id, host).is_some() {
            let first =
                decreed(&host.directory, id).filter(|new| first_seat(new, host.out.me, disk).is_some());
            host.advance(
                id,
                first.map_or(Progress::Done, |new| Progress::Loading { next: new.seed, time: Time(0) }),
            );
            host.upkeep.clean_after(host.storage.sync());
        }
    }
}

/// Writes one archive at a time.
#[derive(Default)]
pub(super) struct Archivist {
    is_busy: bool,
    /// Why the last archive failed, and when to try again.
    pub failure: Option<(String, Duration)>,
}

impl Archivist {
    pub fn poll(&mut self, host: &mut Host) {
        self.failure.take_if(|(_, retry_at)| *retry_at <= host.now.elapsed);
        if self.is_busy || self.failure.is_some() {
            return;
        }
        let task = Tail::next(host).map(Task::Keep).or_else(|| {
            let mut ranges = host.restore.decrees.at(Progress::Archiving);
            let (id, _) = ranges.find(|(_, range)| range.epoch <= host.storage.indexed)?;
            Some(Task::Archive(Box::new(Archive::new(id, host))))
        });
        self.is_busy = task.is_some();
        task.into_iter().for_each(|task| host.out.job(Work::Recovery(task)));
    }

    pub fn kept(&mut self, tail: Tail, result: Result<(), StoreError>, host: &mut Host) {
        match result {
            Ok(()) => {
                host.out.event(Event::Archived(tail.name()));
                tail.forget(host);
            }
            Err(why) => self.fail(tail.committee, why, host),
        }
        self.is_busy = false;
    }

    fn fail(&mut self, committee: Prefix, why: StoreError, host: &mut Host) {
        let event = Event::NotArchived { committee, why: why.to_string() };
        self.failure = Some((event.to_string(), host.now.elapsed + ARCHIVE_RETRY));
        host.out.event(event);
    }

    /// Takes the result of one step, which is whether the archive is whole.
    pub fn stepped(&mut self, archive: Box<Archive>, result: Result<bool, StoreError>, host: &mut Host) {
        let is_wanted = host.restore.decrees.progress(archive.id) == Some(Progress::Archiving);
        match result {
            Ok(false) if is_wanted => return host.out.job(Work::Recovery(Task::Archive(archive))),
            Ok(true) if is_wanted => {
                archive.written().into_iter().for_each(|name| host.out.event(Event::Archived(name)));
                host.advance(archive.id, Progress::Forgetting);
            }
            Err(why) if is_wanted => self.fail(archive.id.1, why, host),
            _ => {}
        }
        self.is_busy = false;
    }
}
