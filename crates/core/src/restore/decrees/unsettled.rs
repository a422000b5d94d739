//! Keeps the entries that a replica held, unapplied, when a decree stopped it.
//!
//! They become rows in the update that drops the replica. Those that it knew to be committed count as part of their
//! namespaces until these are forgotten. Of the others, some may have been saved, and some may be a deposed leader's.
//! They become a file in the archive, and are withheld until the range is forgotten, in case the stewards plan again.

use crate::host::Host;
use crate::restore::backup::{unapplied_by, unsettled_by};
use bytes::Bytes;
use keelway_format::json::EntryJson;
use keelway_format::{Entry, Era, NsId, Prefix};
use keelway_marks::rule;
use keelway_member::messages::batch::Batch;
use keelway_member::messages::record::Row;
use keelway_member::replica::Replica;
use keelway_member::upkeep::Withholdings;
use keelway_recover::Withheld;
use keelway_roster::version::V0_7;
use keelway_store::{Disk, StoreError};
use serde::Serialize;
use std::collections::BTreeMap;

/// The batches that are in rows, by the stopped replica's era and committee.
#[derive(Default)]
pub(crate) struct Unsettled(BTreeMap<(Era, Prefix), Vec<Bytes>>);

/// One replica's batches, on their way into a file.
pub(crate) struct Tail {
    era: Era,
    pub committee: Prefix,
    batches: Vec<Bytes>,
    reserve_bytes: u64,
}

#[derive(Serialize)]
struct Line<'a> {
    ns: NsId,
    #[serde(flatten)]
    entry: EntryJson<'a>,
}

fn row(era: Era, committee: Prefix, place: usize) -> Row {
    Row::Unsettled(era, committee, (place as u64).to_be_bytes())
}

impl Unsettled {
    /// Takes the next batch of a replica, and returns its place among them.
    pub fn add(&mut self, era: Era, committee: Prefix, batch: Bytes) -> usize {
        let batches = self.0.entry((era, committee)).or_default();
        batches.push(batch);
        batches.len() - 1
    }

    pub fn keep(replica: &Replica, host: &mut Host) {
        let (era, committee) = (replica.seat.era(), replica.committee);
        // A child that the decree keeps has its own members, and its namespaces are never cleared.
        let committed = unapplied_by(replica, host).filter(|entries| host.era_of(entries.ns) > era);
        for entries in Vec::from_iter(committed) {
            host.storage.put(Row::Unapplied(entries.ns, entries.first), &entries);
            host.restore.decrees.unapplied.add(entries);
        }
        let unsettled =
            unsettled_by(replica, host).filter(|one| host.era_of(one.ns) > era && host.version() >= V0_7);
        let held = |ns| host.upkeep.withheld.within(ns..=ns).next();
        for mut withheld in Vec::from_iter(Withheld::of_tails(era, unsettled, held)) {
            let applied_later = host.restore.decrees.unapplied.within(withheld.ns..=withheld.ns);
            let mut writes = applied_later.flat_map(|one| one.run.writes().unwrap_or_default());
            withheld.heirs.take_if(|_| {
                writes.any(|write| write.body.action.changes().iter().any(Withholdings::ends_bar))
            });
            host.member.upkeep.withheld.forget(withheld.ns, &mut host.member.storage);
            host.member.upkeep.withheld.keep(withheld, &mut host.member.storage);
        }
        for batch in replica.unsettled_batches() {
            if batch.entries_under(committee) > 0 && rule("core.unsettled_entries_are_kept") {
                let place = host.restore.decrees.unsettled.add(era, committee, batch.data.clone());
                host.storage.put(row(era, committee, place), &batch.data);
            }
        }
    }
}

impl Tail {
    pub(super) fn next(host: &Host) -> Option<Self> {
        let (&(era, committee), batches) = host.restore.decrees.unsettled.0.first_key_value()?;
        Some(Self { era, committee, batches: batches.clone(), reserve_bytes: host.tuning.reserve_bytes })
    }

    pub(super) fn name(&self) -> String {
        format!("unsettled-in-era-{}-{}.jsonl", self.era, self.committee.to_string().replace('/', "-"))
    }

    pub(super) fn write(&self, disk: &Disk) -> Result<(), StoreError> {
        let mut offset = 0;
        for data in &self.batches {
            let (batch, mut lines) = (Batch::parse(data.clone())?, Vec::new());
            for (section, at) in batch.sections() {
                // The batch may never have been checked.
                let writes = batch.entries((section, at)).decode().unwrap_or_default();
                for (seq, write) in (section.first..section.end()).zip(writes) {
                    let entry = Entry { seq, time: section.time, write };
                    let line = Line { ns: section.ns, entry: EntryJson::new(&entry) };
                    serde_json::to_writer(&mut lines, &line).expect("an entry is JSON");
                    lines.push(b'\n');
                }
            }
            offset = super::tasks::extend_draft(disk, offset, &lines, self.reserve_bytes)?;
        }
        disk.files.keep_draft(&self.name())
    }

    /// Drops the rows, once the file is on disk.
    pub(super) fn forget(self, host: &mut Host) {
        host.restore.decrees.unsettled.0.remove(&(self.era, self.committee));
        (0..self.batches.len()).for_each(|place| host.storage.delete(row(self.era, self.committee, place)));
    }
}
