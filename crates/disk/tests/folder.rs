//! The store on a real folder.

#[path = "../../store/tests/store/twin.rs"]
mod twin;

use bytes::Bytes;
use keelway_store::*;
use std::fs;
use std::ops::ControlFlow::Continue;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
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
fn a_folder_has_one_user_and_can_be_erased() {
    let folder = tempfile::tempdir().unwrap();
    let (first, data) = (disk(folder.path()), folder.path().join("data"));
    start(&first);
    assert!(matches!(keelway_disk::open(&data, folder.path()), Err(StoreError::Locked(_))));
    assert!(matches!(keelway_disk::erase(&data), Err(StoreError::Locked(_))));
    drop(first);
    let used_bytes: u64 = files_under(&data).iter().map(|path| path.metadata().unwrap().blocks() * 512).sum();
    assert!(used_bytes < 1 << 20);
    keelway_disk::erase(&data).unwrap();
    assert_eq!(disk_id(&disk(folder.path())), Err(StoreError::Empty));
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
