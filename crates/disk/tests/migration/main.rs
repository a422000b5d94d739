//! A data folder of 0.2.0 opens whole, wherever its migration is cut off.

mod history;
#[path = "../../../store/tests/store/twin.rs"]
mod twin;

use keelway_store::*;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use tempfile::TempDir;

struct Folder(TempDir);

impl Folder {
    fn old() -> Self {
        let folder = Self(tempfile::tempdir().unwrap());
        let archive = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/migration/0.2.0.tar.gz");
        assert!(
            Command::new("tar")
                .args(["-xzf", archive])
                .current_dir(folder.0.path())
                .status()
                .unwrap()
                .success()
        );
        folder
    }

    fn migrated() -> Self {
        let folder = Self::old();
        folder.open().unwrap();
        folder
    }

    fn part(&self, name: &str) -> PathBuf {
        self.0.path().join("data").join(name)
    }

    fn take(&self, name: &str, other: Self, its_name: &str) {
        fs::rename(other.part(its_name), self.part(name)).unwrap();
    }

    fn open(&self) -> Result<Disk, StoreError> {
        keelway_disk::open(&self.part(""), &self.0.path().join("notes"))
    }

    fn assert_opens_whole(&self) {
        let mut twins = history::write(&memory::Memory::new().disk());
        let disk = self.open().unwrap();
        let mut opened = open(&disk, [3; 16]).unwrap();
        assert_eq!((opened.epoch, opened.start), (7, [1; 16]));
        assert_eq!(opened.meta, [(b"key".to_vec(), b"value".to_vec())]);
        twins.iter().for_each(|twin| twin.check(&disk, 123_456_789_012_345));
        let growths = twins.iter_mut().map(|twin| twin.grow(&mut opened.journal, 2, 5)).collect();
        twin::file(&disk, &mut opened.journal, Update { growths, sync: true, ..Update::default() });
        twin::clean(&disk);
        Scrubber::check_all(&disk).unwrap();
        twins.iter().for_each(|twin| twin.check(&disk, 0));
        assert!(self.part("index").is_file() && !self.part("index.migrated").exists());
    }
}

fn files_in(folder: &Path) -> Vec<PathBuf> {
    fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()).collect()
}

#[test]
fn an_old_folder_opens_whole_and_so_does_a_migrated_one() {
    Folder::old().assert_opens_whole();
    Folder::migrated().assert_opens_whole();
}

/// They hold what was trimmed and forgotten, and no row says where.
#[test]
fn no_segment_of_an_earlier_release_stays_though_it_is_not_worth_cleaning() {
    let folder = Folder::old();
    let old = files_in(&folder.part("journal"));
    {
        let (disk, mut cleaner) = (folder.open().unwrap(), Cleaner::default());
        open(&disk, [3; 16]).unwrap();
        cleaner.step(&disk, Pos(u64::MAX)).unwrap();
        assert_eq!(cleaner.unerased, Unerased::Recent, "the journal is asked to leave them");
    }
    folder.assert_opens_whole();
    assert!(old.iter().all(|segment| !segment.exists()));
}

#[test]
fn old_segments_wait_for_room_above_the_reserve() {
    let folder = Folder::old();
    let (old, disk) = (files_in(&folder.part("journal")), folder.open().unwrap());
    twin::file(&disk, &mut open(&disk, [3; 16]).unwrap().journal, Update::default());
    let mut cleaner = Cleaner::default();
    for (wanted_bytes, waits) in [(u64::MAX, true), (0, false)] {
        cleaner.wanted_bytes = wanted_bytes;
        while cleaner.step(&disk, Pos(u64::MAX)).unwrap() {}
        assert_eq!([cleaner.awaits_room, old.iter().any(|segment| segment.exists())], [waits; 2]);
    }
}

#[test]
fn a_migration_that_was_cut_off_before_the_rename_begins_again() {
    let harms: [fn(&Path); 3] =
        [|_| (), |file| fs::write(file, [0; 100]).unwrap(), |file| fs::remove_file(file).unwrap()];
    for harm in harms {
        for nth in 0..2 {
            let folder = Folder::old();
            folder.take("tables", Folder::migrated(), "tables");
            harm(&files_in(&folder.part("tables"))[nth]);
            folder.assert_opens_whole();
        }
    }
}

#[test]
fn a_migration_that_was_cut_off_after_the_rename_is_tidied_up() {
    // What may stand in the old index's place. The folder is what an old version makes there.
    let stand_ins: [fn(&Path); 3] =
        [|path| fs::write(path, "").unwrap(), |_| (), |path| fs::create_dir(path).unwrap()];
    for stand_in in stand_ins {
        let folder = Folder::migrated();
        fs::remove_file(folder.part("index")).unwrap();
        stand_in(&folder.part("index"));
        folder.take("index.migrated", Folder::old(), "index");
        fs::remove_dir_all(folder.part("index.migrated/keyspaces")).unwrap();
        folder.assert_opens_whole();
    }
}

#[test]
fn an_old_index_that_has_lost_a_row_is_refused_and_kept() {
    // The index's own row, and the summary of a tiny namespace.
    for lost in [b"a".to_vec(), [&b"n"[..], &twin::Twin::new(0).ns.0].concat()] {
        let folder = Folder::old();
        let database = fjall::Database::builder(folder.part("index")).open().unwrap();
        database.keyspace("rows", Default::default).unwrap().remove(lost).unwrap();
        drop(database);
        for _ in 0..2 {
            assert!(matches!(folder.open(), Err(StoreError::Damaged(_))));
            assert!(folder.part("index").is_dir());
        }
    }
}

#[test]
fn any_harm_to_an_old_index_that_keeps_it_from_opening_is_called_damage() {
    let lists = ["keyspaces/0/current", "keyspaces/0/v2", "keyspaces/1/current", "keyspaces/1/v2"];
    for name in lists.into_iter().chain(["version", "keyspaces/0/tables/0", "keyspaces/1/tables/0"]) {
        let sound = fs::read(Folder::old().part("index").join(name)).unwrap();
        let flipped = |at: usize| {
            let mut bytes = sound.clone();
            bytes[at % sound.len()] ^= 1;
            Some(bytes)
        };
        let flips = [0, 3, 8, sound.len() / 2, sound.len() - 2].map(flipped);
        for bytes in flips.into_iter().chain([Some(sound[..sound.len() / 2].to_vec()), None]) {
            let folder = Folder::old();
            let path = folder.part("index").join(name);
            bytes.map_or_else(|| fs::remove_file(&path), |bytes| fs::write(&path, bytes)).unwrap();
            match folder.open().and_then(|disk| disk_id(&disk)) {
                Ok(_) => folder.assert_opens_whole(),
                Err(error) => assert!(matches!(error, StoreError::Damaged(_)), "{name}: {error}"),
            }
        }
    }
}
