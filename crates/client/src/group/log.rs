//! Reading a group's namespace into a ledger.

use super::{GroupError, deaths::Deaths, ledger::Ledger, record::Record};
use crate::{client::Client, reader::Reader};
use keelway_format::{Change, Entry, NsId, Time};
use keelway_protocol::{Batch, Read, ReadError, Start, resumption};
use std::collections::HashMap;

/// The log is cut back to a snapshot once it is this large, and twice as large as that.
const SNAPSHOT_AFTER_BYTES: usize = 1 << 20;
/// About what an entry takes beside its payload, and a place within one.
const ENTRY_BYTES: usize = 200;
const PLACE_BYTES: usize = 140;

/// A group's ledger, and the read that feeds it.
pub(super) struct Log {
    pub ledger: Ledger,
    /// The latest log time that it has seen.
    pub time: Time,
    /// The error for which the group last gave something up in each namespace.
    pub causes: HashMap<NsId, String>,
    pub deaths: Deaths,
    reader: Reader,
    bytes_since_snapshot: usize,
}

fn record_of(entry: &Entry) -> Option<Record> {
    Record::parse(entry.write.payload()?)
}

fn cause_in(entry: &Entry) -> Option<(NsId, String)> {
    let super::memos::Cause { ns, error } = serde_json::from_slice(entry.write.payload()?).ok()?;
    Some((ns.parse().ok()?, error))
}

impl Log {
    /// Reads up to the present head.
    pub async fn open(client: &Client, read: Read) -> Result<Self, GroupError> {
        let mut last_floor = None;
        loop {
            let mut reader = client.read(read.clone().start(Start::Earliest)).await?;
            // A read's head can be older than the trim that moved its start, but not twice for one floor.
            let is_new_floor = last_floor.replace(reader.cursor().seq) != last_floor;
            match Self::read_kept(reader).await {
                Err(GroupError::Trimmed) if is_new_floor => {}
                Err(GroupError::Read(ReadError::Trimmed { .. })) => {}
                opened => return opened,
            }
        }
    }

    async fn read_kept(mut reader: Reader) -> Result<Self, GroupError> {
        let (trimmed, size) = (reader.cursor().seq, reader.head().item.size);
        let mut log = Self {
            ledger: Ledger::default(),
            time: reader.head().item.time,
            causes: HashMap::new(),
            deaths: Deaths::default(),
            reader,
            bytes_since_snapshot: 0,
        };
        if trimmed > 0 {
            // The snapshot lies between the floor and the trim that set it.
            let (mut early, trim) =
                (Vec::new(), keelway_format::Action::change(Change::Trim { floor: trimmed + 1 }));
            let mut is_whole = trimmed >= size;
            while !is_whole {
                let entries = log.next_batch().await?.entries;
                is_whole = entries.iter().any(|entry| entry.seq >= size || entry.write.body.action == trim);
                early.extend(entries);
            }
            let records = Vec::from_iter(early.iter().filter_map(record_of));
            log.ledger = Ledger::restore(trimmed, records.iter()).ok_or(GroupError::Trimmed)?;
            log.take(&early);
        }
        while log.ledger.seq < size {
            let batch = log.next_batch().await?;
            log.take(&batch.entries);
        }
        Ok(log)
    }

    /// Whether this worker should cut it back. The first may lack the right, so the others do when it has doubled.
    pub fn is_long_for(&self, worker: &str) -> bool {
        let times = if self.ledger.is_first(worker) { 1 } else { 2 };
        self.bytes_since_snapshot
            >= times * SNAPSHOT_AFTER_BYTES.max(2 * PLACE_BYTES * self.ledger.places().len())
    }

    pub async fn next_batch(&mut self) -> Result<Batch, ReadError> {
        self.reader.next_batch().await.unwrap_or(Err(ReadError::Stopped))
    }

    pub fn take(&mut self, entries: &[Entry]) {
        for entry in entries {
            let record = record_of(entry);
            self.causes.extend(record.is_none().then(|| cause_in(entry)).flatten());
            self.bytes_since_snapshot = match record {
                Some(Record::Snapshot(_)) => 0,
                _ => {
                    self.bytes_since_snapshot
                        + ENTRY_BYTES
                        + entry.write.payload().map_or(0, |bytes| bytes.len())
                }
            };
            self.deaths.see(&self.ledger, entry, record.as_ref());
            if let Some((era, _)) = resumption(entry) {
                self.deaths = Deaths::default();
                self.ledger.resume(entry.seq, era);
            }
            self.time = self.time.max(entry.time);
            self.ledger.take(entry.seq, entry.time, record);
        }
    }
}
