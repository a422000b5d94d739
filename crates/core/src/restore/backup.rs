//! Begins a backup from a disk alone, so that a running node and a stopped folder are read alike.

use crate::admission::Standing;
use crate::batch::Batch;
use crate::record::{Checkpoint, Record, Row, Step};
use borsh::BorshDeserialize;
use bytes::Bytes;
use keelway_format::{Directory, FirstPolicy, Handover, Prefix, PublicKey, Time, decode};
use keelway_recover::{Backup, Range, Source};
use keelway_store::{Disk, StoreError};
use std::sync::Arc;

/// A backup of what the index of `node` holds under `prefix`. It blocks while it reads, and changes nothing.
pub fn begin_backup(
    disk: &Disk,
    founding: Arc<FirstPolicy>,
    node: PublicKey,
    time: Time,
    prefix: Prefix,
) -> Result<Backup, StoreError> {
    let mut directory = Directory::new(founding).map_err(|error| StoreError::Damaged(error.to_string()))?;
    let (mut decrees, mut handovers, mut tickets) = (Vec::new(), Vec::<Handover>::new(), Vec::new());
    keelway_store::scan_meta(disk, |key, value| {
        match decode(key)? {
            Row::Handover(..) => handovers.push(decode(value)?),
            Row::Decree(_) => decrees.push(decode(value)?),
            Row::App(_) => tickets.extend(decode::<Standing>(value)?.tickets),
            _ => {}
        }
        Ok(())
    })?;
    for proof in &decrees {
        directory.learn_decree(proof).map_err(|error| StoreError::Damaged(error.to_string()))?;
    }
    handovers.into_iter().for_each(|handover| directory.restore(handover));
    Ok(Backup::new(Source { node, time, directory, tickets }, Range::new(prefix, &[])))
}

/// How many entries under `prefix` a stopped node's journal holds that its index does not. No backup holds them.
pub fn entries_past_checkpoint(disk: &Disk, prefix: Prefix) -> Result<u64, StoreError> {
    let count = |record: Bytes| {
        let mut body = &record[..];
        match Record::deserialize(&mut body) {
            Ok(
                Record::Replica(_, Step::Entry { config: None, .. })
                | Record::Copy(_, Step::Entry { config: None, .. }),
            ) => Batch::parse(record.slice_ref(body)).unwrap_or_default().entries_under(prefix),
            _ => 0,
        }
    };
    let mut entries = keelway_store::journal_tail(disk)?.into_iter().map(|(_, record)| count(record)).sum();
    keelway_store::scan_meta(disk, |key, value| {
        if let Row::Replica(_) = decode(key)? {
            for at in decode::<Checkpoint>(value)?.tail {
                entries += count(keelway_store::read_record(disk, at)?);
            }
        }
        Ok(())
    })?;
    Ok(entries)
}
