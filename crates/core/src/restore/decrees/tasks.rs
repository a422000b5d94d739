//! The slow steps of a recovery, as jobs.

use super::RangeId;
use super::unsettled::Tail;
use crate::Lane;
use crate::host::Host;
use crate::restore::successors::ASKED_AT_ONCE;
use keelway_format::{
    DecreeProof, Entry, FirstPolicy, Frontier, Hash, NsId, Prefix, ProofError, ProvenDecree, Seq, Time,
    limits,
};
use keelway_marks::rule;
use keelway_recover::{Backup, Beyond, Range, Source, Unapplied, holdings};
use keelway_store::{self as store, Disk, StoreError};
use std::sync::Arc;

pub(crate) enum Task {
    Check(Arc<DecreeProof>, Arc<FirstPolicy>),
    Holdings {
        range: Range,
        unapplied: Unapplied,
        beyond: Box<Beyond>,
        from: NsId,
        digest: Hash,
    },
    /// Looks for a namespace in the range, from this ID on.
    Seek(RangeId, (Range, Unapplied), NsId),
    /// Lists some namespaces under each prefix, from this ID on.
    List(Vec<(Prefix, NsId)>),
    Archive(Box<Archive>),
    Keep(Tail),
    /// Reads the roster, which has this ID, from a seed that has been loaded.
    Roster(RangeId, NsId),
}

pub(crate) enum TaskDone {
    Checked(Result<Box<ProvenDecree>, ProofError>),
    Holdings {
        digest: Hash,
        next: Option<NsId>,
    },
    Sought(RangeId, Sought),
    Listed(Vec<(Prefix, Vec<NsId>, Option<NsId>)>),
    /// A disk with no room for an archive goes on serving, so the error is no reason to stop.
    Archived(Box<Archive>, Result<bool, StoreError>),
    Kept(Tail, Result<(), StoreError>),
    /// Empty if the roster cannot be read from entry 1.
    Roster(RangeId, Vec<Entry>, Hash),
}

impl Task {
    pub fn lane(&self) -> Lane {
        if matches!(self, Self::Check(..)) { Lane::Cpu } else { Lane::Read }
    }

    pub fn run(self, disk: &Disk) -> Result<TaskDone, StoreError> {
        Ok(match self {
            Self::Check(proof, founding) => TaskDone::Checked(proof.check(&founding).map(Box::new)),
            Self::Holdings { range, unapplied, beyond, from, digest } => {
                holdings((disk, &unapplied), *beyond, &range, from, digest)
                    .map(|(digest, next)| TaskDone::Holdings { digest, next })?
            }
            Self::Seek(id, range, from) => TaskDone::Sought(id, seek(disk, &range, from)?),
            Self::List(wanted) => {
                let list = |(prefix, from): (Prefix, NsId)| {
                    let (sizes, next) =
                        store::list(disk, from..=*prefix.ids().end(), Time(0), ASKED_AT_ONCE)?;
                    Ok((prefix, sizes.into_iter().map(|(ns, _)| ns).collect(), next))
                };
                TaskDone::Listed(wanted.into_iter().map(list).collect::<Result<_, StoreError>>()?)
            }
            Self::Archive(mut archive) => {
                let result = or_drop_draft(archive.step(disk), disk)?;
                TaskDone::Archived(archive, result)
            }
            Self::Keep(tail) => {
                let result = or_drop_draft(tail.write(disk), disk)?;
                TaskDone::Kept(tail, result)
            }
            Self::Roster(id, network) => {
                let (entries, mut tree) = (read_whole(disk, network)?, Frontier::default());
                entries.iter().for_each(|entry| tree.push(entry.leaf()));
                TaskDone::Roster(id, entries, tree.root())
            }
        })
    }
}

pub(crate) enum Sought {
    Found(NsId),
    GoesOn(NsId),
    Nothing,
}

fn seek(disk: &Disk, (range, unapplied): &(Range, Unapplied), from: NsId) -> Result<Sought, StoreError> {
    let (listed, next) = range.list((disk, unapplied), from)?;
    Ok(listed.first().map(|ns| Sought::Found(*ns)).or(next.map(Sought::GoesOn)).unwrap_or(Sought::Nothing))
}

fn read_whole(disk: &Disk, ns: NsId) -> Result<Vec<Entry>, StoreError> {
    let (size, mut entries) = (store::size(disk, ns)?, Vec::new());
    while (entries.len() as Seq) < size {
        let runs = match store::read_runs(disk, ns, entries.len() as Seq + 1, size, limits::PAGE_BYTES) {
            Err(StoreError::Trimmed { .. }) => return Ok(Vec::new()),
            runs => runs?,
        };
        for run in runs {
            for write in run.decode()? {
                entries.push(Entry { seq: entries.len() as Seq + 1, time: run.time, write });
            }
        }
    }
    Ok(entries)
}

/// A backup of one range, on its way into the node's own folder. A range with no namespace gets none.
pub(crate) struct Archive {
    pub(super) id: RangeId,
    range: (Range, Unapplied),
    /// Where the search for a first namespace goes on, until one is found.
    seek_from: Option<NsId>,
    backup: Backup,
    bytes: u64,
    reserve_bytes: u64,
}

impl Archive {
    pub(super) fn new(id: RangeId, host: &Host) -> Self {
        let (range, unapplied) = host.leftovers(id);
        let source = Source {
            node: host.out.me,
            time: host.now.wall,
            directory: host.directory.clone(),
            tickets: host.apps.all_tickets().collect(),
            notes: Vec::new(),
            unapplied: unapplied.clone(),
        };
        Self {
            id,
            backup: Backup::new(source, range.clone()),
            range: (range, unapplied),
            seek_from: Some(*id.1.ids().start()),
            bytes: 0,
            reserve_bytes: host.tuning.reserve_bytes,
        }
    }

    fn name(&self) -> String {
        format!("before-era-{}-{}.kwb", self.id.0, self.id.1.to_string().replace('/', "-"))
    }

    /// The file's name, if there is one.
    pub(super) fn written(&self) -> Option<String> {
        (self.bytes > 0).then(|| self.name())
    }

    /// Returns whether it is whole.
    fn step(&mut self, disk: &Disk) -> Result<bool, StoreError> {
        if let Some(from) = self.seek_from {
            self.seek_from = match seek(disk, &self.range, from)? {
                Sought::Found(_) if rule("core.cleared_ranges_are_archived") => None,
                Sought::GoesOn(next) => Some(next),
                Sought::Found(_) | Sought::Nothing => return Ok(true),
            };
            return Ok(false);
        }
        let Some(bytes) = self.backup.next(disk)? else {
            return disk.files.keep_draft(&self.name()).map(|()| true);
        };
        self.bytes = extend_draft(disk, self.bytes, &bytes, self.reserve_bytes)?;
        Ok(false)
    }
}

/// Writes `bytes` at `offset` if that leaves the disk its reserve, and returns where they end.
pub(super) fn extend_draft(disk: &Disk, offset: u64, bytes: &[u8], reserve: u64) -> Result<u64, StoreError> {
    if disk.files.free_bytes()? < reserve.saturating_add(bytes.len() as u64) {
        return Err(StoreError::Full);
    }
    disk.files.write_draft(offset, bytes).map(|()| offset + bytes.len() as u64)
}

/// Gives back the draft's space if writing it has failed.
fn or_drop_draft<T>(
    written: Result<T, StoreError>,
    disk: &Disk,
) -> Result<Result<T, StoreError>, StoreError> {
    if written.is_err() {
        disk.files.drop_draft()?;
    }
    Ok(written)
}
