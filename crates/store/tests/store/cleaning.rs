//! The cleaner on a disk with little room.

use crate::twin::{Twin, clean, file, start};
use keelway_marks::without_rule;
use keelway_store::memory::Memory;
use keelway_store::*;

const SEGMENT: u64 = 16 << 10;

struct Store {
    memory: Memory,
    journal: Journal,
    kept: Vec<Twin>,
    scratch: Twin,
}

impl Store {
    fn new() -> Self {
        let memory = Memory::with_segment_bytes(SEGMENT as u32);
        let kept = (1..=8).map(Twin::new).collect();
        Self { journal: start(&memory.disk()), memory, kept, scratch: Twin::new(0) }
    }

    /// Each round writes to every kept namespace, and so many times to the scratch one.
    fn mix(&mut self, rounds: usize, scratch_runs: usize) {
        for _ in 0..rounds {
            let mut growths =
                Vec::from_iter(self.kept.iter_mut().map(|one| one.grow(&mut self.journal, 1, 300)));
            growths.extend((0..scratch_runs).map(|_| self.scratch.grow(&mut self.journal, 1, 300)));
            self.update(Update { growths, ..Update::default() });
        }
    }

    fn update(&mut self, update: Update) {
        file(&self.memory.disk(), &mut self.journal, update);
    }

    fn forget_scratch(&mut self) {
        self.update(Update {
            removals: vec![Removal::Forget(self.scratch.ns)],
            sync: true,
            ..Update::default()
        });
    }

    fn leave_free(&self, bytes: u64) {
        self.memory.set_capacity(self.memory.used_bytes() + bytes);
    }

    fn free_bytes(&self) -> u64 {
        self.memory.free_bytes().unwrap()
    }

    fn step(&self, cleaner: &mut Cleaner) -> Result<bool, StoreError> {
        cleaner.step(&self.memory.disk(), Pos(u64::MAX))
    }

    fn check(&self) {
        self.kept.iter().for_each(|twin| twin.check(&self.memory.disk(), 7));
    }
}

/// About 60 segments that are each 40% in use.
fn sparse() -> Store {
    let mut store = Store::new();
    store.mix(100, 12);
    store.forget_scratch();
    store
}

#[test]
fn more_is_moved_than_the_disk_has_free() {
    let run = || {
        let (store, mut cleaner) = (sparse(), Cleaner::default());
        store.leave_free(2 * SEGMENT);
        while store.step(&mut cleaner)? {
            assert!(store.free_bytes() >= SEGMENT / 4 || !keelway_marks::rule("store.walks_fit_the_disk"));
        }
        store.check();
        Ok(store.free_bytes() > 25 * SEGMENT)
    };
    assert_eq!(run(), Ok(true));
    assert_eq!(without_rule("store.walks_fit_the_disk", run), Err(StoreError::Full));
}

#[test]
fn a_walk_gives_way_when_others_take_its_room() {
    let (store, mut cleaner) = (sparse(), Cleaner::default());
    let used_bytes = store.memory.used_bytes();
    while store.memory.used_bytes() < used_bytes + SEGMENT {
        assert_eq!(store.step(&mut cleaner), Ok(true));
    }
    store.leave_free(2 * SEGMENT);
    while store.step(&mut cleaner).unwrap() {}
    assert!(store.free_bytes() > 25 * SEGMENT);
    store.check();
}

#[test]
fn a_full_disk_gets_back_less_than_a_sixteenth() {
    let run = || {
        let mut store = Store::new();
        store.mix(3, 40);
        store.mix(400, 0);
        store.forget_scratch();
        store.leave_free(2 * SEGMENT);
        clean(&store.memory.disk());
        store.free_bytes() > 4 * SEGMENT
    };
    assert!(run());
    assert!(!without_rule("store.full_disks_take_small_gains", run));
}

#[test]
fn a_disk_that_is_down_to_its_reserve_gets_back_less_than_a_segment() {
    let mut store = Store::new();
    store.mix(2, 8);
    store.mix(40, 0);
    store.forget_scratch();
    store.leave_free(16 * SEGMENT);
    for (reserve_bytes, is_freed) in [(0, false), (16 * SEGMENT + 1, true)] {
        let mut cleaner = Cleaner::default();
        cleaner.wanted_bytes = 2 * reserve_bytes;
        let before = store.free_bytes();
        while store.step(&mut cleaner).unwrap() {}
        assert_eq!(store.free_bytes() > before + SEGMENT / 4, is_freed, "{before} {}", store.free_bytes());
    }
}

#[test]
fn a_disk_that_is_short_of_room_gets_back_a_third_of_each_segment() {
    let mut store = Store::new();
    store.mix(100, 4);
    store.forget_scratch();
    store.leave_free(3 * SEGMENT);
    for (wanted_bytes, is_freed) in [(0, false), (8 * SEGMENT, true)] {
        let mut cleaner = Cleaner::default();
        cleaner.wanted_bytes = wanted_bytes;
        while store.step(&mut cleaner).unwrap() {}
        assert_eq!(store.free_bytes() >= 8 * SEGMENT, is_freed);
    }
    store.check();
}

#[test]
fn restarts_do_not_keep_a_walk_from_ending() {
    let mut store = sparse();
    let used_bytes = store.memory.used_bytes();
    for _ in 0..100 {
        let mut cleaner = Cleaner::default();
        (0..60).for_each(|_| _ = store.step(&mut cleaner).unwrap());
        store.update(Update { sync: true, ..Update::default() });
        store.memory.crash();
    }
    store.check();
    assert!(store.memory.used_bytes() < used_bytes / 2);
}

#[test]
fn space_comes_back_though_there_is_always_another_trim() {
    let run = || {
        let (mut store, mut cleaner) = (Store::new(), Cleaner::default());
        store.mix(2, 400);
        store.forget_scratch();
        let used_bytes = store.memory.used_bytes();
        for _ in 0..300 {
            let removals = vec![Removal::Trim { ns: store.kept[0].ns, floor: 2 }];
            store.update(Update { removals, ..Update::default() });
            store.step(&mut cleaner).unwrap();
        }
        store.memory.used_bytes() < used_bytes / 2
    };
    assert!(run());
    assert!(!without_rule("store.sweeps_take_turns", run));
}

#[test]
fn a_false_count_of_bytes_in_use_does_not_start_walk_after_walk() {
    let store = sparse();
    let (disk, mut counts) = (store.memory.disk(), Changes::new());
    for SegmentUsage { segment, live_bytes, .. } in usage(&disk).unwrap().segments {
        let key = [&b"c"[..], &segment.0.to_be_bytes()].concat();
        counts.insert(key, Some(keelway_format::encode(&(live_bytes + 1))));
    }
    disk.index.write(counts, true).unwrap();
    clean(&disk);
    store.check();
}

impl Store {
    /// Leaves the last segment behind, and runs a whole pass of erasure.
    fn erase(&mut self) {
        self.journal.end_segment();
        self.mix(1, 0);
        let mut cleaner = Cleaner::default();
        while self.step(&mut cleaner).unwrap() {}
        assert_eq!(cleaner.unerased, Unerased::Old);
        cleaner.wants_erasure = true;
        while self.step(&mut cleaner).unwrap() {}
        assert_eq!(cleaner.unerased, Unerased::Nothing);
    }

    /// Whether the disk has this entry of the scratch namespace.
    fn holds(&self, seq: usize) -> bool {
        self.memory.holds(&keelway_format::encode(&self.scratch.entries[seq - 1].write))
    }
}

#[test]
fn what_is_trimmed_is_overwritten_where_it_lies_and_nothing_is_moved() {
    let mut store = Store::new();
    store.mix(20, 1);
    let growths = vec![store.scratch.grow(&mut store.journal, 10, 300)];
    store.update(Update { growths, ..Update::default() });
    store.scratch.floor = 26;
    let removals = vec![Removal::Trim { ns: store.scratch.ns, floor: 26 }];
    store.update(Update { removals, ..Update::default() });
    store.erase();
    // The index keeps policy entries, which are every eleventh.
    assert!((1..=30).filter(|seq| seq % 11 != 1).all(|seq| store.holds(seq) == (seq >= 26)));
    assert!(!keelway_marks::take_marks().contains("store.extents_moved"));
    store.scratch.check(&store.memory.disk(), 7);
    store.check();
}

#[test]
fn a_stray_copy_is_overwritten_but_for_the_part_that_the_index_holds() {
    let run = || {
        let mut store = Store::new();
        let filed = store.scratch.grow(&mut store.journal, 3, 300);
        store.update(Update { growths: vec![filed.clone()], ..Update::default() });
        let lost = store.scratch.grow(&mut store.journal, 3, 300).extent;
        let len = (lost.at.0 - filed.extent.at.0) as u32 + lost.len;
        let stray = Stray { ns: filed.ns, extent: Extent { count: 6, len, ..filed.extent } };
        store.update(Update { strays: vec![stray], ..Update::default() });
        store.erase();
        [2, 3, 4, 6].map(|seq| store.holds(seq))
    };
    assert_eq!(run(), [true, true, false, false]);
    assert_eq!(without_rule("store.strays_spare_what_is_held", run), [false; 4]);
}

#[test]
fn segments_that_were_ended_early_do_not_pile_up() {
    let mut store = Store::new();
    for _ in 0..300 {
        store.journal.end_segment();
        let growths = vec![store.kept[0].grow(&mut store.journal, 1, 0)];
        store.update(Update { growths, ..Update::default() });
        clean(&store.memory.disk());
    }
    assert!(usage(&store.memory.disk()).unwrap().segments.len() < 50);
    store.kept[0].check(&store.memory.disk(), 7);
}

#[test]
fn trims_that_are_held_take_no_step_from_a_walk() {
    let (mut store, mut cleaner) = (sparse(), Cleaner::default());
    let used_bytes = store.memory.used_bytes();
    cleaner.held_at = store.kept.iter().map(|one| (one.ns, 1)).collect();
    let removals = store.kept.iter().map(|one| Removal::Trim { ns: one.ns, floor: 2 }).collect();
    store.update(Update { removals, sync: true, ..Update::default() });
    assert!((0..20_000).any(|_| !store.step(&mut cleaner).unwrap()), "the cleaner comes to rest");
    assert!(store.memory.used_bytes() < used_bytes / 2);
}
