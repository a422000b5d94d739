//! Begins a backup, and finds the committed entries that the index lacks, in a running node or a stopped folder.

use super::salvage::{Batches, Salvage};
use crate::control::roster::Folded;
use crate::host::Host;
use crate::replay::recover;
use keelway_format::{
    DecreeProof, Directory, Entry, Era, FirstPolicy, Handover, NsId, Prefix, PublicKey, Time, decode,
};
use keelway_marks::rule;
use keelway_member::admission::Standing;
use keelway_member::committees::Committees;
use keelway_member::messages::batch::{Batch, Op};
use keelway_member::messages::record::{Checkpoint, Row};
use keelway_member::replica::{Replica, Saved};
use keelway_recover::backup::Note;
use keelway_recover::{Backup, Beyond, Committed, Range, Source, Unapplied};
use keelway_roster::version::{LATEST, V0_7, founded_at};
use keelway_store::{Disk, StoreError};
use std::collections::BTreeMap;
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
    let (mut notes, mut version) = (Vec::new(), founded_at(directory.founding()));
    let scanned = keelway_store::scan_meta(disk, |key, value| {
        match decode(key)? {
            Row::Handover(..) => handovers.push(decode(value)?),
            Row::Decree(_) => decrees.push(decode(value)?),
            Row::App(_) => tickets.extend(decode::<Standing>(value)?.tickets),
            Row::Floor(ns) => unapplied.raise_floor(ns, decode(value)?),
            Row::Replica(committee) => {
                let Checkpoint { seat, base, ledger, .. } = decode(value)?;
                note_settled(&mut unapplied, (committee, seat.era()), ledger.time);
                let (generation, is_pinned) = (base.config.generation, ledger.pinned);
                notes.extend((base.index > 0).then_some(Note::Seat { committee, generation, is_pinned }));
            }
            Row::Withheld(ns) if prefix.covers(ns) => notes.push(Note::Withheld(decode(value)?)),
            Row::DataVersion => version = version.max(decode(value)?),
            Row::Admission(_) => {
                let entry: Entry = decode(value)?;
                if entry.seq == 1 || DecreeProof::is_rotation(&entry.write) {
                    notes.push(Note::Stewards(entry));
                } else if keelway_roster::Lasting::of(&entry).is_some() {
                    notes.push(Note::Lasting(entry));
                }
            }
            _ => {}
        }
        Ok(())
    });
    match scanned {
        // Some of these rows prove others, so it is all or none. A plan finds the decrees and handovers elsewhere.
        Err(StoreError::Damaged(_)) if unapplied.has_gaps => (decrees, handovers, notes) = Default::default(),
        scanned => scanned?,
    }
    // The stewards' tool may be as old as the oldest node. A damaged folder may have lost its version.
    if version < V0_7 && !unapplied.has_gaps {
        unapplied.unsettled.clear();
    } else if !unapplied.has_gaps {
        let settled = unapplied.settled.iter();
        notes.extend(settled.map(|(&(committee, era), &time)| Note::Settled { committee, era, time }));
    }
    // Behind a gap in the journal, a change of stewards is in neither the index nor the roster's copy.
    let noted =
        notes.iter().filter_map(|note| if let Note::Stewards(one) = note { Some(one.seq) } else { None });
    if let Some(last) = noted.max().filter(|_| unapplied.has_gaps) {
        for Committed { first, run, .. } in unapplied.within(directory.network()..=directory.network()) {
            let writes = (*first..).zip(run.decode()?);
            let later = writes.filter(|(seq, write)| *seq > last && DecreeProof::is_rotation(write));
            notes.extend(later.map(|(seq, write)| Note::Stewards(Entry { seq, time: run.time, write })));
        }
    }
    for proof in &decrees {
        directory.learn_decree(proof).map_err(damaged)?;
    }
    handovers.into_iter().for_each(|handover| directory.restore(handover));
    unapplied.handovers.iter().for_each(|handover| _ = directory.learn(handover));
    Ok(Backup::new(Source { node, time, directory, tickets, notes, unapplied }, Range::new(prefix, &[])))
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
        let (mut tail, directory) = (Self::default(), Directory::new(founding).map_err(damaged)?);
        for read in [replay, salvage] {
            match tail.fill(disk, directory.clone(), prefix, read) {
                Err(StoreError::Damaged(why)) => _ = tail.damage.get_or_insert(why),
                filled => return filled.map(|()| tail),
            }
        }
        Ok(tail)
    }

    fn fill(
        &mut self,
        disk: &Disk,
        mut directory: Directory,
        prefix: Prefix,
        read: impl Fn(&Disk, Rows, &mut Directory) -> Result<Logs, StoreError>,
    ) -> Result<(), StoreError> {
        let (mut rows, is_old) = (Vec::new(), keelway_store::skipped_0_3(disk)?);
        keelway_store::scan_meta(disk, |key, value| {
            rows.push((key.to_vec(), value.to_vec()));
            Ok(())
        })?;
        let ((logs, unapplied), mut unsettled) = (read(disk, rows, &mut directory)?, Vec::new());
        self.unapplied = unapplied;
        for (committee, Batches { era, committed, doubted }) in logs {
            let entries = |batch| entries_of(batch, (committee, era), is_old, &directory);
            for batch in &committed {
                entries(batch).for_each(|one| self.unapplied.add(one));
                take_ops(&mut self.unapplied, batch, (committee, era), &directory);
                note_settled(&mut self.unapplied, (committee, era), batch.header.time);
            }
            unsettled.extend(doubted.iter().flat_map(entries).filter(|one| prefix.covers(one.ns)));
        }
        self.unsettled = self.unapplied.add_certified(disk, unsettled);
        Ok(())
    }
}

type Rows = Vec<(Vec<u8>, Vec<u8>)>;
/// Each committee's batches, and what the node holds beside them.
type Logs = (BTreeMap<Prefix, Batches>, Unapplied);

/// Reads the journal as a start does.
fn replay(disk: &Disk, rows: Rows, directory: &mut Directory) -> Result<Logs, StoreError> {
    let (mut records, mut folded) = (Vec::new(), Folded::new(directory.genesis(), 0));
    keelway_store::journal_tail(disk, &mut records)?;
    let (recovered, mut decrees) = recover(disk, (u64::MAX, LATEST), &rows, records, directory, &mut folded)?;
    let batches = |(committee, Saved { seat, origin, tail, commit, .. })| {
        let mut places = (origin.base.index + 1..).zip(tail.iter().map(|(entry, _)| entry.term));
        let count = places.position(|place| Some(place) == commit).map_or(0, |last| last + 1);
        let mut committed = Vec::from_iter(
            tail.iter().map(|(entry, _)| Batch::parse(Batch::bytes_of(entry)).unwrap_or_default()),
        );
        (committee, Batches { era: seat.era(), doubted: committed.split_off(count), committed })
    };
    decrees.unapplied.heads = recovered.heads;
    Ok((recovered.replicas.into_iter().map(batches).collect(), decrees.unapplied))
}

/// Reads past damage.
fn salvage(disk: &Disk, mut rows: Rows, directory: &mut Directory) -> Result<Logs, StoreError> {
    let (mut salvage, mut folded) = (Salvage::default(), Folded::new(directory.genesis(), 0));
    for (key, value) in
        rows.extract_if(.., |(key, _)| matches!(decode(key), Ok(Row::Replica(_) | Row::Carved(_))))
    {
        if let Row::Replica(committee) = decode(&key)? {
            salvage.restore(disk, committee, decode(&value)?)?;
        }
    }
    keelway_store::salvage_tail(disk)?.into_iter().for_each(|record| salvage.replay(record, false));
    let mut unapplied =
        recover(disk, (u64::MAX, LATEST), &rows, Vec::new(), directory, &mut folded)?.1.unapplied;
    let logs;
    (logs, unapplied.heads) = salvage.finish();
    unapplied.has_gaps = true;
    Ok((logs, unapplied))
}

/// The entries in `range` that a running node knows to be committed, and has not applied.
pub(crate) fn unapplied(range: &Range, committees: &Committees, host: &Host) -> Unapplied {
    let stopped = host.restore.decrees.unapplied.within(range.prefix.ids()).cloned();
    let running = committees.iter().flat_map(|replica| unapplied_by(replica, host));
    let mut unapplied =
        Unapplied::from_iter(stopped.chain(running).filter(|entries| range.holds(entries.ns)));
    unapplied.heads = host.storage.replayed_heads().clone();
    for replica in committees.iter() {
        let place = (replica.committee, replica.seat.era());
        for batch in replica.committed_batches() {
            take_ops(&mut unapplied, batch, place, &host.directory);
        }
        let doubted = unsettled_by(replica, host).filter(|entries| range.holds(entries.ns));
        doubted.for_each(|entries| unapplied.add_doubted(&entries));
    }
    unapplied
}

/// What a backup that was begun now would note beside `unapplied`, which is of the same `range`.
pub(crate) fn beyond(range: &Range, unapplied: &Unapplied, host: &Host) -> Beyond {
    let withheld = host.upkeep.withheld.within(range.prefix.ids()).filter(|one| range.holds(one.ns));
    let unsettled = unapplied.unsettled.iter().filter(|_| host.version() >= V0_7);
    Beyond { withheld: withheld.cloned().collect(), unsettled: unsettled.cloned().collect() }
}

pub(crate) fn unsettled_by(replica: &Replica, host: &Host) -> impl Iterator<Item = Committed> {
    let place = (replica.committee, replica.seat.era());
    replica.unsettled_batches().flat_map(move |batch| entries_of(batch, place, false, &host.directory))
}

/// A running node's index may lack what it has applied, so of that only a checkpoint's time counts.
fn note_settled(unapplied: &mut Unapplied, place: (Prefix, Era), time: Time) {
    let latest = unapplied.settled.entry(place).or_default();
    *latest = time.max(*latest);
}

pub(crate) fn unapplied_by(replica: &Replica, host: &Host) -> impl Iterator<Item = Committed> {
    let place = (replica.committee, replica.seat.era());
    replica
        .committed_batches()
        .flat_map(move |batch| entries_of(batch, place, host.spaces.skipped_0_3, &host.directory))
}

/// Whether `ns` is of a child that a decree has taken from the committee's history.
fn is_decreed_away(ns: NsId, (committee, era): (Prefix, Era), directory: &Directory) -> bool {
    directory
        .decrees()
        .map(|known| &known.decree)
        .any(|decree| decree.era > era && decree.replaces(&Prefix::whole(ns)) && !decree.replaces(&committee))
}

/// Takes a committed batch's tickets, handovers and floors.
fn take_ops(unapplied: &mut Unapplied, batch: &Batch, place: (Prefix, Era), directory: &Directory) {
    for op in batch.header.ops.iter().filter(|_| rule("core.unapplied_ops_count")) {
        match *op {
            Op::Ticket(ref ticket) => unapplied.tickets.push(**ticket),
            Op::Record(ref handovers) if rule("core.backups_take_the_journals_handovers") => {
                unapplied.handovers.extend_from_slice(handovers)
            }
            Op::Trim { ns, floor, .. } if !is_decreed_away(ns, place, directory) => {
                unapplied.raise_floor(ns, floor)
            }
            _ => {}
        }
    }
}

fn entries_of(
    batch: &Batch,
    place: (Prefix, Era),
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
