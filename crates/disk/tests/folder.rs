//! The store on a real folder.

#[path = "../../store/tests/store/twin.rs"]
mod twin;

use bytes::Bytes;
use keelway_format::DiskId;
use keelway_store::*;
use std::fs;
use std::ops::ControlFlow::Continue;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::Duration;
use twin::{Twin, clean, file, start};

fn disk(folder: &Path) -> Disk {
    keelway_disk::open(&folder.join("data"), &folder.join("notes")).unwrap()
}

fn files_under(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { files_under(&path) } else { vec![path] }).collect()
}

fn flip(path: &Path, offset: u64) {
    let (file, mut byte) = (fs::File::options().read(true).write(true).open(path).unwrap(), [0]);
    file.read_exact_at(&mut byte, offset).unwrap();
    file.write_all_at(&[byte[0] ^ 1], offset).unwrap();
}

#[test]
fn a_folder_has_one_user_and_can_be_set_aside() {
    let folder = tempfile::tempdir().unwrap();
    let (first, data) = (disk(folder.path()), folder.path().join("data"));
    start(&first);
    assert!(matches!(keelway_disk::open(&data, folder.path()), Err(StoreError::Locked(_))));
    assert!(matches!(keelway_disk::set_aside(&data), Err(StoreError::Locked(_))));
    drop(first);
    let used_bytes: u64 = files_under(&data).iter().map(|path| path.metadata().unwrap().blocks() * 512).sum();
    assert!(used_bytes < 1 << 20);
    let aside = keelway_disk::set_aside(&data).unwrap();
    assert_eq!(disk_id(&disk(folder.path())), Err(StoreError::Empty));
    assert_ne!(keelway_disk::set_aside(&data).unwrap(), aside);
    assert_eq!(disk_id(&keelway_disk::open(&aside, folder.path()).unwrap()), Ok(DiskId([1; 16])));
}

#[test]
fn the_start_id_lasts_as_long_as_the_notes() {
    let folder = tempfile::tempdir().unwrap();
    start(&disk(folder.path()));
    assert_eq!(open(&disk(folder.path()), [3; 16]).unwrap().start, [1; 16]);
    fs::remove_dir_all(folder.path().join("notes")).unwrap();
    assert_eq!(open(&disk(folder.path()), [4; 16]).unwrap().start, [4; 16]);
    assert_eq!(open(&disk(folder.path()), [5; 16]).unwrap().start, [4; 16]);
}

#[test]
fn entries_outlive_new_segments_cleaning_and_restarts() {
    let folder = tempfile::tempdir().unwrap();
    let first = disk(folder.path());
    let (mut journal, mut large, mut small) = (start(&first), Twin::new(0), Twin::new(1));
    for _ in 0..40 {
        for (twin, count, payload_bytes) in [(&mut large, 8, 500_000), (&mut small, 100, 10)] {
            let growths = vec![twin.grow(&mut journal, count, payload_bytes)];
            file(&first, &mut journal, Update { growths, ..Update::default() });
        }
    }
    let used_bytes = |disk: &Disk| usage(disk).unwrap().segments.iter().map(|usage| usage.bytes).sum::<u64>();
    assert!(used_bytes(&first) > 2 * u64::from(SEGMENT_BYTES));
    large.floor = large.size() - 2;
    let removals = vec![Removal::Trim { ns: large.ns, floor: large.floor }];
    file(&first, &mut journal, Update { removals, ..Update::default() });
    clean(&first);
    assert!(used_bytes(&first) < SEGMENT_BYTES.into());
    let at = journal.append(b"tail", Bytes::new());
    journal.take().unwrap().run(&first).unwrap();

    drop(first);
    let second = disk(folder.path());
    let opened = open(&second, [3; 16]).unwrap();
    assert_eq!((opened.records, opened.cut_bytes), (vec![(at, Bytes::from("tail"))], 0));
    large.check(&second, 1);
    small.check(&second, 123_456_789_012_345);
}

#[test]
fn a_flipped_bit_in_the_index_is_reported_or_draws_a_start_id() {
    for eighth in 1..8 {
        let folder = tempfile::tempdir().unwrap();
        let first = disk(folder.path());
        start(&first);
        for epoch in 1..=20 {
            let meta = vec![(vec![epoch as u8], Some(vec![1; 100]))];
            Update { epoch, meta, sync: true, ..Update::default() }.run(&first).unwrap();
        }
        drop(first);
        let log = folder.path().join("data/index/0.jnl");
        let len = fs::read(&log).unwrap().iter().rposition(|byte| *byte != 0).unwrap();
        flip(&log, (len * eighth / 8) as u64);
        let reopened = keelway_disk::open(&folder.path().join("data"), &folder.path().join("notes"));
        match reopened.and_then(|disk| open(&disk, [3; 16])) {
            Ok(opened) => {
                assert_eq!(opened.meta.len() as u64, opened.epoch);
                assert!(opened.epoch == 20 || opened.start == [3; 16]);
            }
            Err(error) => assert!(matches!(error, StoreError::Damaged(_)), "{error}"),
        }
    }
}

/// Writes `turns` batches of 100 rows, some of them long, and deletes some of the batch before.
fn churn(index: &dyn Index, turns: Range<u32>, rows: &mut Changes) {
    for turn in turns {
        let key = |turn: u32, row: u32| (turn * 100 + row).wrapping_mul(0x9e37_79b9).to_be_bytes().to_vec();
        let value = |row| vec![turn as u8; if row % 50 == 0 { 5000 } else { 500 }];
        let mut changes: Changes = (0..100).map(|row| (key(turn, row), Some(value(row)))).collect();
        changes.extend((45..55).map(|row| (key(turn.saturating_sub(40), row), None)));
        rows.extend(changes.clone());
        index.write(changes, false).unwrap();
    }
}

fn assert_holds(view: &dyn View, rows: &Changes) {
    assert!(rows.iter().all(|(key, value)| view.get(key).unwrap() == *value));
    let mut kept = rows.iter().filter_map(|(key, value)| Some((&key[..], value.as_deref()?)));
    let mut compare = |key: &[u8], value: &[u8]| {
        assert_eq!(Some((key, value)), kept.next());
        Ok(Continue(()))
    };
    view.scan(&[0][..]..=&[u8::MAX; 5][..], &mut compare).unwrap();
    assert_eq!(kept.next(), None);
}

fn log_bytes(folder: &Path) -> u64 {
    let logs = files_under(folder).into_iter().filter(|path| path.extension() == Some("jnl".as_ref()));
    logs.map(|path| path.metadata().unwrap().len()).sum()
}

/// Fills a memtable, and waits until a new table has moved the bookmark.
fn await_bookmark(folder: &Path, index: &dyn Index) -> Vec<u8> {
    let read = || fs::read(folder.join("data/index/bookmark")).ok();
    let before = read();
    index.write([(vec![0], Some(vec![0; 2_200_000]))].into(), false).unwrap();
    for _ in 0..10_000 {
        index.write([(vec![0], None)].into(), false).unwrap();
        if let Some(bookmark) = read().filter(|now| Some(now) != before.as_ref()) {
            return bookmark;
        }
        std::thread::sleep(Duration::from_millis(10));
    }
    panic!("the bookmark stands still");
}

#[test]
fn views_hold_their_rows_while_memtables_become_tables() {
    let folder = tempfile::tempdir().unwrap();
    let (index, mut rows) = (disk(folder.path()).index, Changes::new());
    let mut earlier = (index.view().unwrap(), rows.clone());
    for round in 0..20 {
        churn(&*index, round * 20..(round + 1) * 20, &mut rows);
        assert_holds(&*earlier.0, &earlier.1);
        earlier = (index.view().unwrap(), rows.clone());
        assert_holds(&*earlier.0, &rows);
    }
}

#[test]
fn a_start_cuts_what_tables_hold_from_the_index_log() {
    let (folder, mut rows) = (tempfile::tempdir().unwrap(), Changes::new());
    let mut index = disk(folder.path()).index;
    // The second stretch is long enough for fjall to begin another log.
    for turns in [0..400, 400..1800, 1800..2200] {
        churn(&*index, turns, &mut rows);
        // The first few may come from flushes that were already under way.
        (0..4).for_each(|_| drop(await_bookmark(folder.path(), &*index)));
        drop(index);
        index = disk(folder.path()).index;
        assert!(log_bytes(folder.path()) < 12 << 20, "{}", log_bytes(folder.path()));
        assert_holds(&*index.view().unwrap(), &rows);
    }
}

#[test]
fn a_stale_or_damaged_bookmark_cuts_nothing() {
    let (folder, mut rows) = (tempfile::tempdir().unwrap(), Changes::new());
    let path = folder.path().join("data/index/bookmark");
    let reopen = |rows: &Changes| {
        assert_holds(&*disk(folder.path()).index.view().unwrap(), rows);
        log_bytes(folder.path())
    };
    let index = disk(folder.path()).index;
    churn(&*index, 0..20, &mut rows);
    let bookmark = await_bookmark(folder.path(), &*index);
    drop(index);
    fs::write(&path, &bookmark[..9]).unwrap();
    let whole_bytes = reopen(&rows);
    for offset in 0..bookmark.len() {
        fs::write(&path, &bookmark).unwrap();
        flip(&path, offset as u64);
        assert_eq!(reopen(&rows), whole_bytes);
    }
    fs::write(&path, &bookmark).unwrap();
    let cut_bytes = reopen(&rows);
    assert!(cut_bytes < whole_bytes);
    fs::write(&path, &bookmark).unwrap();
    assert_eq!(reopen(&rows), cut_bytes);
}

#[test]
fn a_view_never_shows_half_a_write() {
    let folder = tempfile::tempdir().unwrap();
    let index = disk(folder.path()).index;
    let key = |row: u32| row.to_be_bytes().to_vec();
    let rows = 20_000;
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| {
            for turn in 0..40 {
                index.write((0..rows).map(|row| (key(row), Some(vec![turn; 100]))).collect(), false).unwrap();
            }
        });
        while !writer.is_finished() {
            let view = index.view().unwrap();
            assert_eq!(view.get(&key(0)).unwrap(), view.get(&key(rows - 1)).unwrap());
        }
    });
    let mut seen = 0;
    let mut count = |_: &[u8], value: &[u8]| {
        seen += u32::from(value[0] == 39);
        Ok(Continue(()))
    };
    index.view().unwrap().scan(&key(5)[..]..=&key(9)[..], &mut count).unwrap();
    assert_eq!(seen, 5);
}
