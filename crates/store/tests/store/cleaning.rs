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
