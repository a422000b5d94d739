//! Archives and forgets what the earlier eras have left in a range.
//!
//! The archive is whole and on disk before the range's row says [`Progress::Forgetting`], and the index holds that row
//! before the first namespace goes. So a stop can never lead to an archive of half the range.

use super::tasks::{Archive, Task};
use super::unsettled::Tail;
use super::{Selection, decreed, first_seat};
use crate::Event;
use crate::host::Host;
use crate::job::Work;
use keelway_format::{DiskId, Prefix, Time};
use keelway_member::messages::record::Progress;
use keelway_store::StoreError;
use std::time::Duration;

const ARCHIVE_RETRY: Duration = Duration::from_secs(10);

/// Moves each range on whose namespaces have left both the index and memory.
pub(super) fn finish_forgetting(disk: DiskId, host: &mut Host) {
    let ended =
        host.restore.decrees.at(Progress::Forgetting).filter(|(_, range)| range.forget_from.is_none());
    for id in Vec::from_iter(ended.map(|(id, _)| id)) {
        if Selection::asleep(id, host).is_some() {
            let first =
                decreed(&host.directory, id).filter(|new| first_seat(new, host.out.me, disk).is_some());
            host.advance(
                id,
                first.map_or(Progress::Done, |new| Progress::Loading { next: new.seed, time: Time(0) }),
            );
            host.member.upkeep.clean_after(host.member.storage.sync());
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
        task.into_iter().for_each(|task| host.job(Work::Recovery(task)));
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
            Ok(false) if is_wanted => return host.job(Work::Recovery(Task::Archive(archive))),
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
