//! Looks after the disk in the background: gives back the space of what is trimmed, deleted, past its
//! retention or moved away, looks for rot, and watches the free space.
//!
//! One small chore runs at a time, between the index's updates. None is due on an idle node but
//! retention, where a namespace has asked for it, and a daily scrub.

use crate::committees::Committees;
use crate::host::Host;
use crate::job::Work;
use crate::record::Row;
use crate::storage::Storage;
use keelway_format::{Action, Change, Entry, NsId, Prefix, Retention, Seq, Time};
use keelway_marks::mark;
use keelway_store::{self as store, Cleaner, Disk, Pos, Removal, Scrubber, StoreError};
use std::collections::BTreeMap;
use std::time::Duration;

const RETAINED_PER_CHORE: usize = 256;
/// Heads that are only restated leave nothing live behind, so a journal that grows is worth cleaning.
const CLEAN_EVERY_BYTES: u64 = 256 << 20;
const SCRUB_ROUND_GAP: Duration = Duration::from_secs(24 * 3600);

pub(crate) enum Chore {
    Forget { committee: Prefix, from: NsId, kept: Vec<Prefix> },
    Retain(Vec<(NsId, Retention, Time)>),
    Clean(Cleaner, Pos),
    Scrub(Scrubber),
    Measure,
}

pub(crate) enum Finished {
    Forgot { committee: Prefix, next: Option<NsId> },
    Floors(Vec<(NsId, Seq)>),
    Cleaned(Cleaner, bool),
    Scrubbed(Scrubber, bool),
    FreeBytes(u64),
}

impl Chore {
    /// Whether it changes the index, and so must not run beside an update.
    pub fn writes(&self) -> bool {
        matches!(self, Self::Forget { .. } | Self::Clean(..))
    }

    pub fn run(self, disk: &Disk) -> Result<Finished, StoreError> {
        Ok(match self {
            Self::Forget { committee, from, kept } => Finished::Forgot {
                committee,
                next: store::forget_some(disk, from..=*committee.ids().end(), &kept)?,
            },
            Self::Retain(namespaces) => {
                let floor =
                    |(ns, retention, now)| Ok((ns, store::retention_floor(disk, ns, retention, now)?));
                Finished::Floors(namespaces.into_iter().map(floor).collect::<Result<_, StoreError>>()?)
            }
            Self::Clean(mut cleaner, pinned) => {
                cleaner.step(disk, pinned).map(|more| Finished::Cleaned(cleaner, more))?
            }
            Self::Scrub(mut scrubber) => {
                scrubber.step(disk).map(|more| Finished::Scrubbed(scrubber, more))?
            }
            Self::Measure => Finished::FreeBytes(disk.files.free_bytes()?),
        })
    }
}

#[derive(Default)]
pub(crate) struct Upkeep {
    busy: bool,
    /// No chore starts before this, and one may be waiting to.
    resume_at: Option<Duration>,
    /// The committees that this node has left: the epoch that records it, and how far forgetting has got.
    left: BTreeMap<Prefix, (u64, NsId)>,
    /// The committee whose namespaces are being forgotten this moment.
    pub forgetting: Option<Prefix>,
    /// The namespaces with a retention, and the floor that each was last trimmed to.
    pub retained: BTreeMap<NsId, (Retention, Seq)>,
    retain_from: NsId,
    retain_at: Duration,
    cleaner: Cleaner,
    /// The epoch from which the index has something to clean.
    clean_after: Option<u64>,
    cleaned_at: Pos,
    scrubber: Scrubber,
    scrub_at: Duration,
    /// None until it is first measured.
    pub free_bytes: Option<u64>,
    measured: (Pos, Duration),
}

impl Upkeep {
    pub fn new(retained: BTreeMap<NsId, Retention>, scrub_at: Duration) -> Self {
        let retained = retained.into_iter().map(|(ns, retention)| (ns, (retention, 1))).collect();
        Self { retained, scrub_at, clean_after: Some(0), ..Self::default() }
    }

    /// Forgets the committee's namespaces, once the index says that this node has left it.
    pub fn leave(&mut self, committee: Prefix, epoch: u64) {
        self.left.insert(committee, (epoch, *committee.ids().start()));
    }

    /// Acts on committed policy entries.
    pub fn heed(&mut self, ns: NsId, entries: &[Entry], storage: &mut Storage) {
        for entry in entries {
            let changes = match &entry.write.body.action {
                Action::Create(first) => &first.changes[..],
                Action::Change(change) => std::slice::from_ref(&**change),
                Action::Data { .. } => &[],
            };
            for change in changes {
                match *change {
                    Change::Trim { floor } => self.trim(ns, floor.min(entry.seq), storage),
                    Change::Delete => {
                        self.trim(ns, entry.seq + 1, storage);
                        self.retain(ns, Retention::default(), storage);
                    }
                    Change::SetRetention(retention) => self.retain(ns, retention, storage),
                    _ => {}
                }
            }
        }
    }

    fn trim(&mut self, ns: NsId, floor: Seq, storage: &mut Storage) {
        mark("core.trimmed");
        self.clean_after = Some(storage.remove(Removal::Trim { ns, floor }));
    }

    fn retain(&mut self, ns: NsId, retention: Retention, storage: &mut Storage) {
        if retention != Retention::default() {
            self.retained.insert(ns, (retention, 1));
            storage.put(Row::Retained(ns), &retention);
        } else if self.retained.remove(&ns).is_some() {
            storage.delete(Row::Retained(ns));
        }
    }
}

/// Starts the chore that is most due, if any is.
pub(crate) fn dispatch(committees: &mut Committees, host: &mut Host) {
    let now = host.now.elapsed;
    if host.upkeep.busy || host.upkeep.resume_at.is_some_and(|at| now < at) {
        return;
    }
    host.upkeep.resume_at = None;
    let Some(chore) = measure(host)
        .or_else(|| forget(committees, host))
        .or_else(|| retain(committees, host))
        .or_else(|| clean(host))
        .or_else(|| (host.upkeep.scrub_at <= now).then(|| Chore::Scrub(host.upkeep.scrubber.clone())))
    else {
        return;
    };
    host.upkeep.busy = true;
    host.storage.lent = chore.writes();
    host.out.job(Work::Chore(chore));
}

pub(crate) fn deadline(host: &Host) -> Option<Duration> {
    let upkeep = &host.upkeep;
    let retain_at = (!upkeep.retained.is_empty()).then_some(upkeep.retain_at);
    let measure_at = host.is_nearly_full().then_some(upkeep.measured.1 + host.tuning.retain_every);
    let due = [retain_at, measure_at, Some(upkeep.scrub_at)].into_iter().flatten().min();
    upkeep.resume_at.or(due).filter(|_| !upkeep.busy)
}

fn measure(host: &Host) -> Option<Chore> {
    let (at, when) = host.upkeep.measured;
    let grown = host.storage.end().0 - at.0 > host.tuning.reserve_bytes / 16;
    let old = when + host.tuning.retain_every <= host.now.elapsed
        && (host.is_nearly_full() || host.storage.end() > at);
    (host.upkeep.free_bytes.is_none() || grown || old).then_some(Chore::Measure)
}

fn forget(committees: &Committees, host: &mut Host) -> Option<Chore> {
    host.upkeep.left.retain(|committee, _| committees.get(committee).is_none());
    if host.upkeep.left.is_empty() || !host.storage.is_index_free() {
        return None;
    }
    let ready = host.upkeep.left.iter().find_map(|(&committee, &(epoch, from))| {
        let kept = committees.kept_under(committee).filter(|_| epoch <= host.storage.indexed)?;
        let goes = |ns: NsId| committee.covers(ns) && !kept.iter().any(|child| child.covers(ns));
        host.spaces.put_to_sleep(goes).then_some((committee, from, kept))
    });
    let Some((committee, from, kept)) = ready else {
        host.upkeep.resume_at = Some(host.now.elapsed + host.tuning.sleep_after);
        return None;
    };
    mark("core.namespaces_forgotten");
    host.upkeep.forgetting = Some(committee);
    Some(Chore::Forget { committee, from, kept })
}

/// Age is judged by committed log time, so one member's wrong clock drops nothing.
fn retain(committees: &mut Committees, host: &mut Host) -> Option<Chore> {
    let (upkeep, now) = (&mut host.upkeep, host.now);
    if upkeep.retained.is_empty() || now.elapsed < upkeep.retain_at {
        return None;
    }
    let mut rest = upkeep.retained.range(upkeep.retain_from..).map(|(ns, (retention, _))| (*ns, *retention));
    let some: Vec<_> = rest.by_ref().take(RETAINED_PER_CHORE).collect();
    let next = rest.next().map(|(ns, _)| ns);
    upkeep.retain_from = next.unwrap_or_default();
    if next.is_none() {
        upkeep.retain_at = now.elapsed + host.tuning.retain_every;
    }
    let mut namespaces = Vec::new();
    for (ns, retention) in some {
        let Some(replica) = committees.owner(ns) else {
            upkeep.retain(ns, Retention::default(), &mut host.storage);
            continue;
        };
        namespaces.push((ns, retention, replica.ledger.time.min(now.wall)));
        if let Some(lead) = replica.lead.as_mut().filter(|_| retention.max_age_ms.is_some()) {
            lead.advance_time();
        }
    }
    Some(Chore::Retain(namespaces))
}

fn clean(host: &Host) -> Option<Chore> {
    let (upkeep, storage) = (&host.upkeep, &host.storage);
    let due = upkeep.clean_after.is_some_and(|epoch| epoch <= storage.indexed)
        || storage.pinned.0 >= upkeep.cleaned_at.0 + CLEAN_EVERY_BYTES;
    (due && storage.is_index_free()).then(|| Chore::Clean(upkeep.cleaner.clone(), storage.pinned))
}

pub(crate) fn finished(finished: Finished, host: &mut Host) {
    let Host { upkeep, storage, tuning, now, .. } = host;
    (upkeep.busy, upkeep.forgetting, storage.lent) = (false, None, false);
    upkeep.resume_at = Some(now.elapsed + tuning.chore_gap);
    match finished {
        Finished::Forgot { committee, next: Some(next) } => {
            upkeep.left.entry(committee).and_modify(|(_, from)| *from = next);
        }
        Finished::Forgot { committee, next: None } => {
            upkeep.left.remove(&committee);
            upkeep.clean_after = Some(storage.sync());
        }
        Finished::Floors(floors) => {
            for (ns, floor) in floors {
                if let Some((_, last)) = upkeep.retained.get_mut(&ns).filter(|(_, last)| *last < floor) {
                    *last = floor;
                    upkeep.trim(ns, floor, storage);
                }
            }
        }
        Finished::Cleaned(cleaner, more) => {
            (upkeep.cleaner, upkeep.cleaned_at) = (cleaner, storage.pinned);
            upkeep.clean_after =
                upkeep.clean_after.filter(|epoch| *epoch > storage.indexed).or(more.then_some(0));
        }
        Finished::Scrubbed(scrubber, more) => {
            upkeep.scrubber = scrubber;
            upkeep.scrub_at = now.elapsed + if more { 20 * tuning.chore_gap } else { SCRUB_ROUND_GAP };
        }
        Finished::FreeBytes(bytes) => {
            (upkeep.free_bytes, upkeep.measured, upkeep.resume_at) =
                (Some(bytes), (storage.end(), now.elapsed), None);
        }
    }
}
