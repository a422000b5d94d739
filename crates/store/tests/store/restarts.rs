//! The start ID, torn tails and damage.

use crate::twin::{Twin, file, start};
use bytes::Bytes;
use keelway_format::DiskId;
use keelway_marks::without_rule;
use keelway_store::memory::{Backup, Memory};
use keelway_store::*;

const FIRST_START: [u8; 16] = [1; 16];

fn started() -> (Memory, Disk, Journal) {
    let memory = Memory::with_segment_bytes(1024);
    let disk = memory.disk();
    let journal = start(&disk);
    (memory, disk, journal)
}

fn flush(disk: &Disk, journal: &mut Journal, byte: u8) -> Result<Pos, StoreError> {
    let at = journal.append(&[byte], Bytes::from(vec![byte; 200]));
    journal.take().unwrap().run(disk).map(|_| at)
}

fn flip(disk: &Disk, at: Pos) {
    let byte = disk.files.read(at.segment(), at.offset(), 1).unwrap().unwrap()[0];
    disk.files.write(at.segment(), at.offset(), &[byte ^ 4]).unwrap();
}

fn is_damaged(disk: &Disk) -> bool {
    match open(disk, [9; 16]) {
        Err(error @ StoreError::Damaged(_)) => error.to_string().contains("--new-disk"),
        other => other.map(|_| false).unwrap(),
    }
}

/// The story holds, and fails once the rule is removed.
fn needs(rule: &'static str, story: fn() -> bool) {
    assert!(story());
    assert!(!without_rule(rule, story));
}

#[test]
fn a_disk_loses_its_start_id_once_the_node_has_run_on_another() {
    needs("store.only_the_last_disk_is_vouched_for", || {
        let (memory, disk, _) = started();
        let unmounted = memory.backup();
        memory.restore(&Backup::default());
        init(&disk, DiskId([2; 16])).unwrap();
        assert_eq!(open(&disk, [3; 16]).unwrap().start, [2; 16]);
        [(unmounted, [4; 16]), (memory.backup(), [5; 16])].iter().all(|(volume, entropy)| {
            memory.restore(volume);
            open(&disk, *entropy).unwrap().start == *entropy
        })
    });
}

#[test]
fn a_disk_is_made_once() {
    let disk = Memory::new().disk();
    assert_eq!(open(&disk, [2; 16]).err(), Some(StoreError::Empty));
    start(&disk);
    assert_eq!(init(&disk, DiskId([3; 16])), Err(StoreError::NotEmpty));
    assert_eq!(disk_id(&disk), Ok(DiskId([1; 16])));
}

#[test]
fn a_crash_while_a_disk_is_made_leaves_it_empty_or_whole() {
    for changes in 0..5 {
        let memory = Memory::new();
        memory.crash_after(changes);
        let made = init(&memory.disk(), DiskId([1; 16]));
        memory.power_loss(changes.into());
        if disk_id(&memory.disk()) == Err(StoreError::Empty) {
            assert!(made.is_err());
            init(&memory.disk(), DiskId([1; 16])).unwrap();
        }
        assert_eq!(open(&memory.disk(), [2; 16]).unwrap().disk_id, DiskId([1; 16]));
    }
}

#[test]
fn a_plain_restart_keeps_the_start_id() {
    let (memory, disk, mut journal) = started();
    for turn in 3..20 {
        flush(&disk, &mut journal, turn).unwrap();
        memory.crash_after(u32::from(turn) % 3);
        _ = flush(&disk, &mut journal, turn);
        memory.crash();
        let opened = open(&disk, [turn; 16]).unwrap();
        assert_eq!(opened.start, FIRST_START);
        journal = opened.journal;
    }
}

#[test]
fn a_reboot_draws_a_start_id_which_a_plain_restart_then_keeps() {
    needs("store.new_start_without_note", || {
        let (memory, disk, _) = started();
        memory.power_loss(0);
        [[3; 16], [4; 16]].map(|entropy| open(&disk, entropy).unwrap().start) == [[3; 16]; 2]
    });
}

#[test]
fn a_restored_journal_draws_a_start_id() {
    needs("store.note_counts_flushes", || {
        let (memory, disk, mut journal) = started();
        let backup = memory.backup();
        flush(&disk, &mut journal, 1).unwrap();
        memory.restore(&backup);
        open(&disk, [3; 16]).unwrap().start == [3; 16]
    });
}

#[test]
fn an_index_that_has_lost_a_synced_update_draws_a_start_id() {
    needs("store.note_counts_flushes", || {
        let (memory, disk, _) = started();
        let backup = memory.backup();
        Update { epoch: 1, sync: true, ..Update::default() }.run(&disk).unwrap();
        memory.restore(&backup);
        open(&disk, [3; 16]).unwrap().start == [3; 16]
    });
}

/// The copy has the same start ID as the disk that ran last, and is longer, but lacks its flush.
#[test]
fn a_longer_copy_from_another_opening_draws_a_start_id() {
    let (memory, disk, mut journal) = started();
    let short = memory.backup();
    let other_host = Memory::new();
    other_host.restore(&short);
    for byte in 1..20 {
        flush(&other_host.disk(), &mut journal, byte).unwrap();
    }
    let mut opened = open(&disk, [3; 16]).unwrap();
    assert_eq!(opened.start, FIRST_START);
    flush(&disk, &mut opened.journal, 1).unwrap();
    memory.restore(&other_host.backup());
    assert_eq!(open(&disk, [4; 16]).unwrap().start, [4; 16]);
}

#[test]
fn a_failed_flush_draws_a_start_id() {
    needs("store.failed_flush_deletes_note", || {
        let (memory, disk, mut journal) = started();
        memory.fail_flushes(true);
        flush(&disk, &mut journal, 1).unwrap_err();
        memory.fail_flushes(false);
        open(&disk, [3; 16]).unwrap().start == [3; 16]
    });
}

#[test]
fn a_full_disk_says_so_and_keeps_what_it_had() {
    let (memory, disk, mut journal) = started();
    flush(&disk, &mut journal, 1).unwrap();
    memory.set_capacity(memory.used_bytes() + 100);
    assert_eq!(flush(&disk, &mut journal, 2), Err(StoreError::Full));
    assert_eq!(usage(&disk).unwrap().free_bytes, 100);
    assert_eq!(open(&disk, [3; 16]).unwrap().records.len(), 1);
}

#[test]
fn a_whole_record_behind_a_torn_one_never_comes_back() {
    let (memory, disk, mut journal) = started();
    let torn = journal.append(b"torn", Bytes::new());
    journal.append(b"stale", Bytes::new());
    journal.take().unwrap().run(&disk).unwrap();
    flip(&disk, torn);
    memory.power_loss(0);
    let mut opened = open(&disk, [3; 16]).unwrap();
    assert!(opened.records.is_empty() && opened.cut_bytes > 0);
    let at = opened.journal.append(b"next", Bytes::new());
    opened.journal.take().unwrap().run(&disk).unwrap();
    assert_eq!(open(&disk, [4; 16]).unwrap().records, [(at, Bytes::from("next"))]);
}

#[test]
fn every_flipped_byte_is_reported_except_in_the_last_flush_after_a_reboot() {
    let (memory, disk, mut journal) = started();
    let flushes =
        [1, 2, 3, 4, 5, 6, 7].map(|byte| (flush(&disk, &mut journal, byte).unwrap(), journal.end()));
    let last_flush_from = flushes[5].1;
    let backup = memory.backup();
    for (segment, len) in disk.files.list().unwrap() {
        for at in (0..len).map(|offset| Pos(segment.0 * u64::from(SEGMENT_BYTES)).plus(offset)) {
            memory.restore(&backup);
            flip(&disk, at);
            let rebooted = Memory::new();
            rebooted.restore(&memory.backup());
            assert!(is_damaged(&disk), "{at:?} with the note");
            assert_eq!(is_damaged(&rebooted.disk()), at < last_flush_from, "{at:?} without the note");
        }
    }
}

#[test]
fn damage_to_a_last_flush_that_the_index_points_to_is_reported() {
    needs("store.damage_is_not_cut", || {
        let (memory, disk, mut journal) = started();
        let growth = Twin::new(0).grow(&mut journal, 1, 10);
        let at = growth.extent.at;
        file(&disk, &mut journal, Update { growths: vec![growth], sync: true, ..Update::default() });
        flip(&disk, at);
        memory.power_loss(0);
        is_damaged(&disk)
    });
}

#[test]
fn a_missing_segment_or_index_is_reported() {
    let (memory, disk, mut journal) = started();
    for byte in 1..20 {
        flush(&disk, &mut journal, byte).unwrap();
    }
    let wiped = Memory::new();
    wiped.restore(&Backup::default());
    assert!(is_damaged(&Disk { files: disk.files.clone(), index: wiped.disk().index }));
    assert!(is_damaged(&Disk { files: wiped.disk().files, index: disk.index.clone() }));
    Files::remove(&memory, Segment(2)).unwrap();
    assert!(is_damaged(&disk));
}

#[test]
fn a_missing_segment_is_reported_though_a_start_need_not_replay_it() {
    let (memory, disk, mut journal) = started();
    let growth = Twin::new(0).grow(&mut journal, 1, 10);
    let at = growth.extent.at;
    for byte in 1..20 {
        flush(&disk, &mut journal, byte).unwrap();
    }
    file(&disk, &mut journal, Update { growths: vec![growth], sync: true, ..Update::default() });
    assert!(!is_damaged(&disk));
    Files::remove(&memory, at.segment()).unwrap();
    assert!(is_damaged(&disk));
}

#[test]
fn an_older_index_is_made_good_from_the_journal_or_reported() {
    let (memory, disk, mut journal) = started();
    let (files, mut twin) = (memory.index_files(), Twin::new(0));
    let mut manifests = Vec::new();
    for epoch in 1..=20 {
        let growths = vec![twin.grow(&mut journal, 3, 10)];
        file(&disk, &mut journal, Update { epoch, growths, sync: true, ..Update::default() });
        let (manifest, len) = files.list().unwrap()[0];
        manifests.push((manifest, files.read(manifest, 0, len).unwrap().unwrap()));
        while disk.index.needs_tending() {
            disk.index.tend().unwrap();
        }
    }
    let (backup, mut refused) = (memory.backup(), 0);
    for (manifest, bytes) in manifests {
        memory.restore(&backup);
        files.create(manifest, &bytes).unwrap();
        match open(&disk, [3; 16]) {
            Ok(opened) => assert_eq!(opened.epoch + opened.records.len() as u64, 20),
            Err(error) => refused += u32::from(matches!(error, StoreError::Damaged(_))),
        }
    }
    assert!((1..20).contains(&refused));
}

#[test]
fn flushes_that_the_note_shows_never_pass_for_torn() {
    for (filler, is_opened_between) in [(0xff, false), (0, false), (0, true)] {
        let (memory, disk, mut journal) = started();
        let from = journal.end();
        (1..=3).for_each(|byte| _ = flush(&disk, &mut journal, byte).unwrap());
        let backup = memory.backup();
        if is_opened_between {
            open(&disk, [3; 16]).unwrap();
            memory.restore(&backup);
        }
        disk.files
            .write(from.segment(), from.offset(), &vec![filler; (journal.end().0 - from.0) as usize])
            .unwrap();
        match keelway_store::open_with(&disk, [4; 16], keelway_store::Pos(0), |_, is_rolled_back| {
            [is_rolled_back.into(); 16]
        }) {
            Ok(opened) => assert_eq!((filler, opened.start), (0, [1; 16])),
            Err(error) => assert!(filler != 0 && matches!(error, StoreError::Damaged(_))),
        }
    }
}

#[test]
fn a_journal_that_ends_before_its_mark_has_lost_flushes_also_after_a_reboot() {
    for is_rolled_back in [false, true] {
        let (memory, disk, mut journal) = started();
        let backup = memory.backup();
        flush(&disk, &mut journal, 1).unwrap();
        if is_rolled_back {
            memory.restore(&backup);
        }
        memory.power_loss(0);
        let opened = open_with(&disk, [4; 16], journal.end(), |_, is_copy| [7 + u8::from(is_copy); 16]);
        assert_eq!(opened.unwrap().start, [7 + u8::from(is_rolled_back); 16]);
    }
}

/// A disk whose last flushes are overwritten, which only its note shows.
fn with_lost_flushes(filler: u8) -> (Memory, Disk) {
    let (memory, disk, mut journal) = started();
    let from = journal.end();
    (1..=3).for_each(|byte| _ = flush(&disk, &mut journal, byte).unwrap());
    let bytes = vec![filler; (journal.end().0 - from.0) as usize];
    disk.files.write(from.segment(), from.offset(), &bytes).unwrap();
    (memory, disk)
}

fn back_after_a_new_disk(filler: u8) -> Disk {
    let (memory, disk) = with_lost_flushes(filler);
    let set_aside = memory.backup();
    memory.restore(&Backup::default());
    init(&disk, DiskId([2; 16])).unwrap();
    open(&disk, [3; 16]).unwrap();
    memory.restore(&set_aside);
    disk
}

#[test]
fn a_run_on_another_disk_hides_no_lost_flush() {
    needs("store.other_disks_keep_their_proof", || is_damaged(&back_after_a_new_disk(0xff)));
    needs("store.other_disks_keep_their_proof", || {
        let opened = open_with(&back_after_a_new_disk(0), [4; 16], keelway_store::Pos(0), |_, is_copy| {
            [7 + u8::from(is_copy); 16]
        });
        opened.unwrap().start == [8; 16]
    });
}

#[test]
fn a_refusal_outlasts_a_reboot() {
    needs("store.refusals_outlast_the_note", || {
        let (memory, disk) = with_lost_flushes(0xff);
        memory.restore(&memory.backup());
        assert!(is_damaged(&disk));
        memory.power_loss(1);
        is_damaged(&disk)
    });
}

#[test]
fn a_reader_of_the_tail_is_told_of_damage_that_only_the_note_shows() {
    let (_, disk) = with_lost_flushes(0xff);
    assert!(matches!(journal_tail(&disk, &mut Vec::new()), Err(StoreError::Damaged(_))));
}
