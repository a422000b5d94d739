//! Begins a backup, and finds the committed entries that the index lacks, in a running node or a stopped folder.

use crate::admission::Standing;
use crate::batch::{Batch, Op};
use crate::committees::Committees;
use crate::host::Host;
use crate::record::{Row, Seat};
use crate::replica::{Replica, Saved};
use crate::roster::Folded;
use keelway_format::{Directory, FirstPolicy, Handover, NsId, Prefix, PublicKey, Time, decode};
use keelway_marks::rule;
use keelway_recover::{Backup, Committed, Range, Source, Unapplied};
use keelway_store::{Disk, StoreError};
use std::sync::Arc;

fn damaged(error: impl ToString) -> StoreError {
    StoreError::Damaged(error.to_string())
}

/// A backup of what `node` holds under `prefix`. It blocks while it reads, and changes nothing.
pub fn begin_backup(
    (disk, mut unapplied): (&Disk, Unapplied),
    founding: Arc<FirstPolicy>,
    node: PublicKey,
    time: Time,
    prefix: Prefix,
) -> Result<Backup, StoreError> {
    let mut directory = Directory::new(founding).map_err(damaged)?;
    let (mut decrees, mut handovers, mut tickets) = (Vec::new(), Vec::<Handover>::new(), Vec::new());
    keelway_store::scan_meta(disk, |key, value| {
        match decode(key)? {
            Row::Handover(..) => handovers.push(decode(value)?),
            Row::Decree(_) => decrees.push(decode(value)?),
            Row::App(_) => tickets.extend(decode::<Standing>(value)?.tickets),
            Row::Floor(ns) => unapplied.raise_floor(ns, decode(value)?),
            _ => {}
        }
        Ok(())
    })?;
    for proof in &decrees {
        directory.learn_decree(proof).map_err(damaged)?;
    }
    handovers.into_iter().for_each(|handover| directory.restore(handover));
    Ok(Backup::new(Source { node, time, directory, tickets, unapplied }, Range::new(prefix, &[])))
}

/// What a stopped node holds past its index.
#[derive(Default)]
pub struct JournalTail {
    pub unapplied: Unapplied,
    /// How many more entries it has, which it does not know to be committed.
    pub unsettled: u64,
    /// Why the journal could not be read to its end.
    pub damage: Option<String>,
}

impl JournalTail {
    /// Reads what concerns `prefix`. It changes nothing.
    pub fn read(disk: &Disk, founding: Arc<FirstPolicy>, prefix: Prefix) -> Result<Self, StoreError> {
        let mut tail = Self::default();
        match tail.fill(disk, Directory::new(founding).map_err(damaged)?, prefix) {
            Err(StoreError::Damaged(why)) => Ok(Self { damage: Some(why), ..tail }),
            filled => filled.map(|()| tail),
        }
    }

    fn fill(&mut self, disk: &Disk, mut directory: Directory, prefix: Prefix) -> Result<(), StoreError> {
        let (mut rows, mut records, mut folded) =
            (Vec::new(), Vec::new(), Folded::new(directory.genesis(), 0));
        keelway_store::scan_meta(disk, |key, value| {
            rows.push((key.to_vec(), value.to_vec()));
            Ok(())
        })?;
        let (ending, is_old) =
            (keelway_store::journal_tail(disk, &mut records), keelway_store::skipped_0_3(disk)?);
        let recovered =
            crate::recovery::recover(disk, u64::MAX, &rows, records, &mut directory, &mut folded)?;
        self.unapplied = recovered.decrees.unapplied;
        self.unapplied.heads = recovered.heads;
        for (committee, Saved { seat, origin, tail, commit, .. }) in recovered.replicas {
            let mut places = (origin.base.index + 1..).zip(tail.iter().map(|(entry, _)| entry.term));
            let committed = places.position(|place| Some(place) == commit).map_or(0, |last| last + 1);
            for (at, (entry, _)) in tail.iter().enumerate() {
                let batch = Batch::parse(Batch::bytes_of(entry)).unwrap_or_default();
                if at < committed {
                    entries_of(&batch, (committee, seat), is_old, &directory)
                        .for_each(|one| self.unapplied.add(one));
                    take_ops(&mut self.unapplied, &batch, (committee, seat), &directory);
                } else {
                    self.unsettled += batch.entries_under(prefix);
                }
            }
        }
        ending
    }
}

/// The entries in `range` that a running node knows to be committed, and has not applied.
pub(crate) fn unapplied(range: &Range, committees: &Committees, host: &Host) -> Unapplied {
    let stopped = host.restore.decrees.unapplied.within(range.prefix.ids()).cloned();
    let running = committees.iter().flat_map(|replica| unapplied_by(replica, host));
    let mut unapplied =
        Unapplied::from_iter(stopped.chain(running).filter(|entries| range.holds(entries.ns)));
    unapplied.heads = host.storage.replayed_heads().clone();
    for replica in committees.iter() {
        for batch in replica.committed_batches() {
            take_ops(&mut unapplied, batch, (replica.committee, replica.seat), &host.directory);
        }
    }
    unapplied
}

pub(crate) fn unapplied_by(replica: &Replica, host: &Host) -> impl Iterator<Item = Committed> {
    let place = (replica.committee, replica.seat);
    replica
        .committed_batches()
        .flat_map(move |batch| entries_of(batch, place, host.spaces.skipped_0_3, &host.directory))
}

/// Whether `ns` is of a child that a decree has taken from the committee's history.
fn is_decreed_away(ns: NsId, (committee, seat): (Prefix, Seat), directory: &Directory) -> bool {
    directory.decrees().map(|known| &known.decree).any(|decree| {
        decree.era > seat.era() && decree.replaces(&Prefix::whole(ns)) && !decree.replaces(&committee)
    })
}

/// Takes a committed batch's tickets and floors.
fn take_ops(unapplied: &mut Unapplied, batch: &Batch, place: (Prefix, Seat), directory: &Directory) {
    for op in batch.header.ops.iter().filter(|_| rule("core.unapplied_ops_count")) {
        match *op {
            Op::Ticket(ref ticket) => unapplied.tickets.push(**ticket),
            Op::Trim { ns, floor, .. } if !is_decreed_away(ns, place, directory) => {
                unapplied.raise_floor(ns, floor)
            }
            _ => {}
        }
    }
}

fn entries_of(
    batch: &Batch,
    place: (Prefix, Seat),
    is_old: bool,
    directory: &Directory,
) -> impl Iterator<Item = Committed> {
    batch.sections().filter_map(move |(section, at)| {
        let (ns, old_through) = (section.ns, batch.old_through(section.ns, is_old));
        (section.accepted.count > 0
            && !is_decreed_away(ns, place, directory)
            && rule("core.unapplied_entries_count"))
        .then(|| Committed { ns, first: section.first, run: batch.entries((section, at)), old_through })
    })
}
