//! Rows that are wrong under sound checksums, as a fault in memory leaves them. The store may answer
//! anything, but it may not panic or run without end.

use crate::twin::{Twin, clean, file, start};
use keelway_format::*;
use keelway_store::memory::Memory;
use keelway_store::*;
use std::collections::BTreeSet;
use std::ops::ControlFlow::Continue;
use std::panic::{AssertUnwindSafe, catch_unwind};

/// Numbers and lengths come first in every row, and hashes fill the rest.
const BYTES_PER_ROW: usize = 64;

/// A tiny namespace, one with a trim that waits, one that is forgotten, and a walk that is under way.
fn sample() -> (Memory, Vec<Twin>) {
    let (memory, mut twins) = (Memory::with_segment_bytes(32 << 10), Vec::from_iter((0..3).map(Twin::new)));
    let (disk, mut epoch) = (memory.disk(), 0);
    let mut journal = start(&disk);
    let mut update = |journal: &mut Journal, growths, removals| {
        epoch += 1;
        file(&disk, journal, Update { epoch, growths, removals, sync: true, ..Update::default() });
    };
    for (twin, count, payload_bytes) in
        [(0, 2, 5), (1, 70, 0), (2, 6, 5000), (1, 2, 5000), (2, 6, 5000), (1, 3, 0)]
    {
        let growth = twins[twin].grow(&mut journal, count, payload_bytes);
        update(&mut journal, vec![growth], Vec::new());
    }
    update(&mut journal, Vec::new(), vec![Removal::Trim { ns: twins[1].ns, floor: 4 }]);
    clean(&disk);
    update(
        &mut journal,
        Vec::new(),
        vec![Removal::Trim { ns: twins[1].ns, floor: 30 }, Removal::Forget(twins[2].ns)],
    );
    let walk = [(vec![b'b', 0], encode(&vec![0u64, 1])), (vec![b'b', 1], encode(&(9u64, vec![b'n'])))];
    disk.index.write(walk.map(|(key, row)| (key, Some(row))).into(), true).unwrap();
    (memory, twins)
}

/// One row of each kind and length.
fn rows(disk: &Disk) -> Vec<(Vec<u8>, Vec<u8>)> {
    let (mut rows, mut kinds) = (Vec::new(), BTreeSet::new());
    let mut keep = |key: &[u8], row: &[u8]| {
        let kind = (key[0], key.get(9).copied().filter(|_| key[0] == b's'), row.len());
        rows.extend(kinds.insert(kind).then(|| (key.to_vec(), row.to_vec())));
        Ok(Continue(()))
    };
    disk.index.view().unwrap().scan(&[][..]..=&[u8::MAX][..], &mut keep).unwrap();
    rows
}

/// `bytes` with the number at `at` made small, large, or a little wrong, in each of the ways that numbers are stored.
fn twists(bytes: &[u8], at: usize) -> Vec<Vec<u8>> {
    let varint_bytes = bytes[at..].iter().position(|byte| *byte < 0x80).map_or(1, |last| last + 1);
    let put =
        |len: usize, new: &[u8]| [&bytes[..at], new, bytes.get(at + len..).unwrap_or_default()].concat();
    let most = [0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x01];
    let most_u32 = [0xff, 0xff, 0xff, 0xff, 0x0f];
    let half = [0x80, 0x80, 0x80, 0x80, 0x80, 0x80, 0x80, 0x80, 0x80, 0x01];
    vec![
        put(1, &[bytes[at].wrapping_add(1)]),
        put(1, &[bytes[at].wrapping_sub(1)]),
        put(varint_bytes, &[0]),
        put(varint_bytes, &[0x7f]),
        put(varint_bytes, &most_u32),
        put(varint_bytes, &most),
        put(varint_bytes, &half),
        put(8, &[0xff; 8]),
        put(8, &i64::MAX.to_le_bytes()),
    ]
}

fn use_everything(disk: &Disk, twins: &[Twin]) {
    let all = Retention { max_age_ms: Some(0), max_bytes: Some(1) };
    let sizes = list(disk, Prefix::default().ids(), Time(0), 8).unwrap_or_default().0;
    for twin in twins {
        let (ns, keys) = (twin.ns, Vec::from_iter(twin.ids.iter().map(|(key, _)| *key)));
        let tree = load(disk, ns, Bucket(0)).map_or_else(|_| twin.tree.clone(), |stored| stored.tree);
        let size = sizes.iter().find(|(listed, _)| *listed == ns).map_or(0, |(_, size)| *size);
        _ = (find_ids(disk, ns, &keys), read_policy(disk, ns, 1, size), last_old_use(disk, ns, 1..=size));
        _ = (
            trim_floor(disk, ns),
            retention_floor(disk, ns, all, Time(u64::MAX)),
            read_remains(disk, ns, 1, None),
        );
        for from in [1, 5, 72, size] {
            _ = (read(disk, ns, from, 3, &tree), read_runs(disk, ns, from, size, 1 << 16));
        }
    }
    let mut scrubber = Scrubber::default();
    assert!((0..1000).any(|_| scrubber.step(disk) != Ok(true)), "a round of the scrubber ends");
    let Ok(Opened { mut journal, epoch, .. }) = open(disk, [3; 16]) else { return };
    let growths = twins[..2].iter().map(|twin| twin.clone().grow(&mut journal, 1, 5)).collect();
    journal.take().map(|flush| flush.run(disk));
    let removals = vec![Removal::Trim { ns: twins[0].ns, floor: 2 }];
    _ = Update { epoch: epoch + 1, growths, removals, replay_from: journal.end(), ..Update::default() }
        .run(disk);
    let mut cleaner = Cleaner::default();
    cleaner.notes_refunds = true;
    assert!((0..1000).any(|_| cleaner.step(disk, Pos(u64::MAX)) != Ok(true)), "the cleaner comes to rest");
    _ = (
        refunds(disk),
        usage(disk),
        forget_some(disk, Prefix::default().ids(), |_| true, true, |_| Vec::new()),
    );
}

#[test]
fn no_false_row_makes_the_store_panic_or_loop() {
    let (memory, twins) = sample();
    let (backup, rows, mut failures) = (memory.backup(), rows(&memory.disk()), Vec::new());
    let kinds =
        BTreeSet::from_iter(rows.iter().map(|(key, _)| (key[0], key.get(9).filter(|_| key[0] == b's'))));
    assert_eq!(kinds.len(), 14, "every kind of row that holds a number is there: {kinds:?}");
    for (key, row) in &rows {
        // The numbers that follow a summary's hashes are its extents'.
        let places = if key[0] == b'n' { row.len() } else { row.len().min(BYTES_PER_ROW) };
        let values = (0..places).flat_map(|at| twists(row, at)).map(|row| (key.clone(), Some(row)));
        let keys = (1..key.len().min(19)).flat_map(|at| twists(key, at)).map(|key| (key, Some(row.clone())));
        for change in values.chain(keys).chain([(key.clone(), None)]) {
            memory.restore(&backup);
            let disk = memory.disk();
            disk.index.write([change.clone()].into(), false).unwrap();
            if catch_unwind(AssertUnwindSafe(|| use_everything(&disk, &twins))).is_err() {
                failures.push(change);
            }
        }
    }
    assert!(failures.is_empty(), "{} rows, such as {:?}", failures.len(), failures[0]);
}
