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
fn a_flipped_bit_in_the_index_is_reported() {
    let folder = tempfile::tempdir().unwrap();
    let first = disk(folder.path());
    let (mut journal, mut twin) = (start(&first), Twin::new(0));
    for _ in 0..3 {
        let growths = vec![twin.grow(&mut journal, 300, 10)];
        file(&first, &mut journal, Update { growths, sync: true, ..Update::default() });
    }
    settle(&*first.index);
    drop(first);
    let check = || {
        let disk = keelway_disk::open(&folder.path().join("data"), &folder.path().join("notes"))?;
        Scrubber::check_all(&disk)
    };
    for path in files_under(&folder.path().join("data/tables")) {
        let len = path.metadata().unwrap().len();
        for offset in (0..len).step_by(len.div_ceil(50) as usize) {
            flip(&path, offset);
            assert!(matches!(check(), Err(StoreError::Damaged(_))), "byte {offset} of {path:?}");
            flip(&path, offset);
        }
    }
    assert_eq!(check(), Ok(()));
}

#[test]
fn a_torn_checkpoint_costs_nothing() {
    let (folder, mut rows) = (tempfile::tempdir().unwrap(), Changes::new());
    let (first, tables) = (disk(folder.path()), folder.path().join("data/tables"));
    let (mut journal, sound) = (start(&first), files_under(&tables));
    let at = journal.append(b"kept", Bytes::new());
    journal.take().unwrap().run(&first).unwrap();
    churn(&*first.index, 0..40, &mut rows);
    first.index.begin_checkpoint().unwrap();
    (0..3).for_each(|_| first.index.tend().unwrap());
    drop(first);
    let torn = Vec::from_iter(files_under(&tables).into_iter().filter(|path| !sound.contains(path)));
    fs::write(&torn[0], [0; 4096]).unwrap();

    let second = disk(folder.path());
    let opened = open(&second, [3; 16]).unwrap();
    assert_eq!((opened.start, opened.records), ([1; 16], vec![(at, Bytes::from("kept"))]));
    settle(&*second.index);
    assert!(!torn[0].exists());
}

#[test]
fn a_note_that_cannot_be_written_only_costs_the_start_id() {
    let folder = tempfile::tempdir().unwrap();
    start(&disk(folder.path()));
    // Writing through this fails, and removing it works, as in a file system that is full.
    let note = folder.path().join(format!("notes/{}.journal", DiskId([1; 16])));
    fs::remove_file(&note).unwrap();
    std::os::unix::fs::symlink(folder.path().join("nowhere/note"), &note).unwrap();
    disk(folder.path()).files.set_note(&format!("{}.journal", DiskId([1; 16])), b"note").unwrap();
    assert!(!note.is_symlink());
    assert_eq!(open(&disk(folder.path()), [3; 16]).unwrap().start, [3; 16]);
}

fn settle(index: &dyn Index) {
    while index.needs_tending() {
        index.tend().unwrap();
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

#[test]
fn views_hold_their_rows_while_tables_are_merged() {
    let folder = tempfile::tempdir().unwrap();
    let (index, mut rows) = (disk(folder.path()).index, Changes::new());
    let mut earlier = (index.view().unwrap(), rows.clone());
    for round in 0..20 {
        churn(&*index, round * 20..(round + 1) * 20, &mut rows);
        index.begin_checkpoint().unwrap();
        settle(&*index);
        assert_holds(&*earlier.0, &earlier.1);
        earlier = (index.view().unwrap(), rows.clone());
        assert_holds(&*earlier.0, &rows);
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

#[test]
fn a_segment_that_the_kernel_cannot_read_is_damage() {
    let folder = tempfile::tempdir().unwrap();
    let disk = disk(folder.path());
    let (mut journal, mut twin) = (start(&disk), Twin::new(0));
    let growths = vec![twin.grow(&mut journal, 3, 10)];
    file(&disk, &mut journal, Update { growths, sync: true, ..Update::default() });
    drop(disk);
    // Nothing is mapped at the start of this process's memory, so a read there fails as one of a bad sector does.
    for path in files_under(&folder.path().join("data/journal")) {
        fs::remove_file(&path).unwrap();
        std::os::unix::fs::symlink("/proc/self/mem", path).unwrap();
    }
    let disk = self::disk(folder.path());
    let error = read_runs(&disk, twin.ns, 1, 3, usize::MAX).unwrap_err();
    assert!(matches!(&error, StoreError::Damaged(why) if why.contains("os error 5")), "{error}");
    Scrubber::remember(&disk, &error);
    assert_eq!(disk.files.is_suspect(), Ok(true));
}

#[test]
fn a_start_waits_for_a_reader_but_no_reader_for_a_node() {
    let (data, notes) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let start = || keelway_disk::open(data.path(), notes.path());
    let running = start().unwrap();
    assert!(matches!(keelway_disk::read(data.path(), notes.path()), Err(StoreError::Locked(_))));
    drop(running);
    let readers = [(); 2].map(|()| keelway_disk::read(data.path(), notes.path()).unwrap());
    std::thread::scope(|scope| {
        let starting = scope.spawn(start);
        std::thread::sleep(std::time::Duration::from_millis(300));
        assert!(!starting.is_finished());
        drop(readers);
        assert!(starting.join().unwrap().is_ok());
    });
}

#[test]
fn a_read_that_may_not_wait_gives_the_same_bytes_or_fails() {
    let folder = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let (files, segment) = (disk(folder.path()).files, Segment(7));
    let bytes = Vec::from_iter((0..1 << 20).map(|at: u32| (at / 3) as u8));
    files.create(segment, &bytes).unwrap();
    let cached = |offset, len| keelway_disk::only_cached(|| files.read(segment, offset, len));
    assert!(cached(5, 100).is_err(), "the file is not open yet");
    let waited = files.read(segment, 5, 100).unwrap();
    assert_eq!(waited.as_deref(), Some(&bytes[5..105]));
    // Some file systems take no such read.
    assert!(
        cached(5, 100)
            .map_or_else(|error| error.to_string().contains("not supported"), |read| read == waited)
    );
    assert!(cached(0, 200 << 10).is_err() && cached((1 << 20) - 1, 2).is_err());
    assert!(keelway_disk::only_cached(|| (0..3).any(|_| files.read(segment, 0, 60 << 10).is_err())));
    assert_eq!(files.read(segment, 0, 1 << 20).unwrap().as_deref(), Some(&bytes[..]));
}
