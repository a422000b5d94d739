//! A node that starts on a disk of the fuzzer's making. It may refuse to, but it may not panic.

use crate::cluster::{Host, START, Step, new_disk, queries};
use borsh::{BorshDeserialize, BorshSerialize};
use keelway_format::{Bucket, NsId, Time, decode};
use keelway_store::memory::Memory;
use keelway_store::{self as store, Cleaner, Disk, Pos, Scrubber, Segment, StoreError, Update};
use std::ops::ControlFlow::Continue;

type Rows = Vec<(Vec<u8>, Vec<u8>)>;

/// Every byte of the journal and the index.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Image {
    rows: Rows,
    segments: Vec<(u8, Vec<u8>)>,
}

impl Image {
    pub fn of(disk: &Disk) -> Self {
        let mut rows = Rows::new();
        let mut keep = |key: &[u8], value: &[u8]| {
            rows.push((key.into(), value.into()));
            Ok(Continue(()))
        };
        disk.index.view().unwrap().scan(&[][..]..=&[u8::MAX][..], &mut keep).unwrap();
        let read = |(segment, len): (Segment, u32)| {
            (segment.0 as u8, disk.files.read(segment, 0, len).unwrap().unwrap().into())
        };
        Self { rows, segments: disk.files.list().unwrap().into_iter().map(read).collect() }
    }

    fn mount(&self) -> Disk {
        let disk = Memory::new().disk();
        disk.index
            .write(self.rows.iter().cloned().map(|(key, value)| (key, Some(value))).collect(), true)
            .unwrap();
        for (segment, bytes) in &self.segments {
            disk.files.create(Segment((*segment).into()), bytes).unwrap();
        }
        disk
    }
}

/// The store's recovery, and then everything that reads the store.
pub fn disk(bytes: &[u8]) {
    if let Ok(image) = decode::<Image>(bytes) {
        let _ = read_all(&image.mount());
        start(image.mount());
    }
}

fn read_all(disk: &Disk) -> Result<(), StoreError> {
    store::open(disk, [1; 16])?;
    for (ns, size) in store::list(disk, NsId([0; 32])..=NsId([0xff; 32]), Time(0), 8)?.0 {
        let stored = store::load(disk, ns, Bucket::of(START))?;
        store::find_ids(disk, ns, &stored.recent.iter().map(|(key, _)| *key).collect::<Vec<_>>())?;
        store::read_policy(disk, ns, 1, size)?;
        if size > 0 {
            store::read(disk, ns, size.div_ceil(2), 3, &stored.tree)?;
            store::read_runs(disk, ns, 1, size, 1 << 16)?;
        }
    }
    Scrubber::default().step(disk)?;
    Cleaner::default().step(disk, Pos(0)).map(drop)
}

/// What the node keeps in the store, without the checksums that would stop the fuzzer.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Contents {
    meta: Rows,
    pub records: Vec<Vec<u8>>,
}

impl Contents {
    pub fn of(disk: &Disk) -> Self {
        let opened = store::open(&Image::of(disk).mount(), [1; 16]).unwrap();
        Self {
            meta: opened.meta,
            records: opened.records.into_iter().map(|(_, record)| record.into()).collect(),
        }
    }
}

/// The node's own recovery, from a sound store.
pub fn records(bytes: &[u8]) {
    let Ok(Contents { meta, records }) = decode(bytes) else { return };
    let disk = new_disk(1);
    let mut journal = store::open(&disk, [1; 16]).unwrap().journal;
    let meta = meta.into_iter().map(|(key, value)| (key, Some(value))).collect();
    Update { epoch: 1, meta, replay_from: journal.end(), ..Update::default() }.run(&disk).unwrap();
    for record in records {
        journal.append(&[], record.into());
    }
    if let Some(flush) = journal.take() {
        flush.run(&disk).unwrap();
    }
    start(disk);
}

fn start(disk: Disk) {
    if let Ok(mut host) = Host::open(1, disk) {
        queries().take(1).chain([Step::WaitMs(1), Step::WaitMs(5000)]).for_each(|step| drop(host.take(step)));
    }
}
