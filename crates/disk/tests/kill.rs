//! A real crash. The test is alone in its binary, because a child that is being started briefly
//! holds every lock that its parent has.

#[path = "../../store/tests/store/twin.rs"]
mod twin;

use keelway_store::*;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Stdio};
use twin::{Twin, clean, file, start};

fn disk(folder: &Path) -> Disk {
    keelway_disk::open(&folder.join("data"), &folder.join("notes")).unwrap()
}

/// Runs itself as a child that writes until it is killed.
#[test]
fn a_killed_process_loses_nothing_that_it_had_flushed() {
    const FOLDER: &str = "KEELWAY_TEST_FOLDER";
    const RUN: u32 = 30;
    let replayed = |runs| {
        let (mut twin, mut scratch) = (Twin::new(0), start(&memory::Memory::new().disk()));
        (0..runs).for_each(|_| drop(twin.grow(&mut scratch, RUN, 100)));
        twin
    };
    if let Some(folder) = std::env::var_os(FOLDER) {
        let disk = disk(folder.as_ref());
        let mut opened = open(&disk, u128::from(std::process::id()).to_le_bytes()).unwrap();
        let mut twin = replayed(opened.epoch);
        for epoch in opened.epoch + 1..opened.epoch + 10_000 {
            let growths = vec![twin.grow(&mut opened.journal, RUN, 100)];
            file(
                &disk,
                &mut opened.journal,
                Update { epoch, growths, sync: epoch % 5 == 0, ..Update::default() },
            );
            eprintln!("{epoch}");
        }
        return;
    }
    let folder = tempfile::tempdir().unwrap();
    start(&disk(folder.path()));
    for turn in 1..=8 {
        let mut child = Command::new(std::env::current_exe().unwrap())
            .args(["a_killed_process_loses_nothing", "--nocapture"])
            .env(FOLDER, folder.path())
            .stdout(Stdio::null())
            .stderr(Stdio::piped())
            .spawn()
            .unwrap();
        let mut lines = BufReader::new(child.stderr.take().unwrap()).lines();
        let epoch: u64 = lines.nth(turn * 7).unwrap().unwrap().parse().unwrap();
        child.kill().unwrap();
        child.wait().unwrap();
        let disk = disk(folder.path());
        let opened = open(&disk, [turn as u8 + 2; 16]).unwrap();
        assert!(opened.epoch >= epoch / 5 * 5);
        assert!(opened.epoch + opened.records.len() as u64 >= epoch);
        assert_eq!(opened.start, [1; 16]);
        clean(&disk);
        replayed(opened.epoch).check(&disk, epoch * 987_654_321_987);
        // The child makes those runs again, so they must not be counted twice.
        let replay_from = opened.journal.end();
        Update { epoch: opened.epoch, replay_from, sync: true, ..Update::default() }.run(&disk).unwrap();
    }
}
