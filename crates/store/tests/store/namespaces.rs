//! Reading, listing, removing and copying namespaces.

use crate::twin::{Twin, clean, file, start};
use keelway_format::limits::PAGE_BYTES;
use keelway_format::*;
use keelway_marks::without_rule;
use keelway_store::memory::Memory;
use keelway_store::*;

struct Store {
    memory: Memory,
    disk: Disk,
    journal: Journal,
}

impl Store {
    fn new() -> Self {
        let memory = Memory::with_segment_bytes(16 << 10);
        Self { journal: start(&memory.disk()), disk: memory.disk(), memory }
    }

    fn update(&mut self, update: Update) {
        file(&self.disk, &mut self.journal, update);
    }

    /// One update of `runs` runs.
    fn grow(&mut self, twin: &mut Twin, runs: usize, count: u32, payload_bytes: usize) {
        let growths = (0..runs).map(|_| twin.grow(&mut self.journal, count, payload_bytes)).collect();
        self.update(Update { growths, ..Update::default() });
    }

    fn trim(&mut self, twin: &mut Twin, floor: Seq) {
        twin.floor = floor;
        self.update(Update { removals: vec![Removal::Trim { ns: twin.ns, floor }], ..Update::default() });
        clean(&self.disk);
    }
}

#[test]
fn every_page_under_every_head_proves_itself() {
    let (mut store, mut twin) = (Store::new(), Twin::new(0));
    for count in [1, 2, 7, 30] {
        store.grow(&mut twin, 7, count, 5);
    }
    for floor in [1, 37, 64, 65, 130] {
        store.trim(&mut twin, floor);
        for size in [63, 64, 65, 128, 191, 256, 280].into_iter().filter(|size| *size >= floor) {
            let head = twin.tree_at(size);
            for from in floor..=size + 1 {
                let limit = [0, 1, 3, 70][from as usize % 4];
                assert_eq!(
                    twin.check_page(&store.disk, from, limit, &head),
                    (size + 1 - from).min(limit.into())
                );
            }
        }
    }
    assert_eq!(read(&store.disk, twin.ns, 129, 1, &twin.tree), Err(StoreError::Trimmed { floor: 130 }));
    for (from, to) in [(0, 5), (200, 281), (282, 280)] {
        assert!(matches!(read_runs(&store.disk, twin.ns, from, to, 1), Err(StoreError::Absent(_))));
    }
}

#[test]
fn a_page_ends_with_the_entry_that_fills_it() {
    let (mut store, mut twin) = (Store::new(), Twin::new(0));
    store.grow(&mut twin, 3, 3, PAGE_BYTES / 4);
    assert_eq!(twin.check_page(&store.disk, 2, u32::MAX, &twin.tree), 4);
    let runs = read_runs(&store.disk, twin.ns, 5, 9, 0).unwrap();
    assert_eq!(runs.iter().map(|run| run.count).collect::<Vec<_>>(), [1]);
}

#[test]
fn long_entries_are_proved_without_reading_their_neighbours() {
    let (mut store, mut twin) = (Store::new(), Twin::new(0));
    for turn in 0..50 {
        store.grow(&mut twin, 1, 3, if turn % 3 == 0 { 5 } else { 8000 });
    }
    for floor in [1, 5, 70] {
        store.trim(&mut twin, floor);
        for from in floor..=twin.size() {
            twin.check_page(&store.disk, from, 1, &twin.tree);
        }
    }
    let neighbour = twin.grow(&mut store.journal, 2, 8000);
    let damaged = neighbour.extent.at;
    store.update(Update { growths: vec![neighbour], ..Update::default() });
    store.grow(&mut twin, 1, 2, 8000);
    store.disk.files.write(damaged.segment(), damaged.offset(), b"damage").unwrap();
    assert_eq!(twin.check_page(&store.disk, twin.size() - 1, 1, &twin.tree), 1);
}

#[test]
fn policy_comes_in_pages() {
    let (mut store, mut twin) = (Store::new(), Twin::new(0));
    store.grow(&mut twin, 100, 1000, 0);
    let (mut policy, mut pages, mut more) = (Vec::<Entry>::new(), 0, true);
    while more {
        let from = policy.last().map_or(1, |entry| entry.seq + 1);
        let page = read_policy(&store.disk, twin.ns, from, twin.size()).unwrap();
        policy.extend(page.0);
        (pages, more) = (pages + 1, page.1);
    }
    assert_eq!((pages, policy), (2, load(&store.disk, twin.ns, Bucket(u64::MAX)).unwrap().policy));
}

#[test]
fn a_quiet_namespace_is_one_row() {
    let mut store = Store::new();
    store.grow(&mut Twin::new(0), 2, 1, 5);
    let rows = store.memory.row_count();
    store.grow(&mut Twin::new(1), 2, 2, 5);
    assert_eq!(store.memory.row_count(), rows + 1);
}

#[test]
fn a_gap_and_a_repeat_are_refused() {
    let (mut store, mut twin) = (Store::new(), Twin::new(0));
    let short = twin.clone().grow(&mut store.journal, 70, 5);
    let long = twin.grow(&mut store.journal, 140, 5);
    let far = twin.clone().grow(&mut store.journal, 1, 5);
    for growths in [vec![far], vec![short.clone(), long.clone()], vec![long.clone(), short]] {
        let refused = Update { growths, ..Update::default() }.run(&store.disk);
        assert!(matches!(refused, Err(StoreError::Absent(_))));
    }
    store.update(Update { growths: vec![long], ..Update::default() });
    twin.check(&store.disk, 69);
}

#[test]
fn listing_and_forgetting_go_by_prefix() {
    let mut store = Store::new();
    let mut twins: Vec<Twin> = (0..8).map(Twin::new).collect();
    twins.sort_by_key(|twin| twin.ns);
    for (runs, twin) in (1..).zip(&mut twins) {
        store.grow(twin, runs, 1, 5);
    }
    let listed = |at: usize| (twins[at].ns, twins[at].size());
    let all = Prefix::default().ids();
    assert_eq!(
        list(&store.disk, all.clone(), Time(3), 2),
        Ok((vec![listed(2), listed(3)], Some(twins[4].ns)))
    );
    let (gone, next) = forget_some(
        &store.disk,
        Prefix::nth(1, 1).ids(),
        |ns| !Prefix::nth(6, 3).covers(ns),
        false,
        |_| Vec::new(),
    )
    .unwrap();
    assert!(next.is_none() && !gone.is_empty() && gone.iter().all(|ns| size(&store.disk, *ns) == Ok(0)));
    assert_eq!(list(&store.disk, all, Time(0), 99), Ok(([0, 1, 2, 3, 6].map(listed).to_vec(), None)));
}

#[test]
fn a_trim_does_not_outlive_the_forgetting_of_a_namespace_that_was_never_filed() {
    let (mut store, mut twin) = (Store::new(), Twin::new(0));
    let removals = vec![Removal::Trim { ns: twin.ns, floor: 3 }, Removal::Forget(twin.ns)];
    let growths = vec![twin.grow(&mut store.journal, 5, 5)];
    store.update(Update { removals, growths, ..Update::default() });
    clean(&store.disk);
    twin.check(&store.disk, 0);
}

#[test]
fn the_cleaner_frees_mixed_segments_but_none_that_is_pinned() {
    let (mut store, mut hot, mut quiet) = (Store::new(), Twin::new(0), Twin::new(1));
    for _ in 0..100 {
        store.grow(&mut hot, 3, 5, 200);
        store.grow(&mut quiet, 1, 1, 10);
    }
    let used_bytes = store.memory.used_bytes();
    store.update(Update { removals: vec![Removal::Forget(hot.ns)], ..Update::default() });
    let mut cleaner = Cleaner::default();
    while cleaner.step(&store.disk, Pos(0)).unwrap() {}
    assert_eq!(store.memory.used_bytes(), used_bytes);
    clean(&store.disk);
    assert!(store.memory.used_bytes() < used_bytes / 10);
    quiet.check(&store.disk, 7);
    let live_bytes: u64 = usage(&store.disk).unwrap().segments.iter().map(|usage| usage.live_bytes).sum();
    assert_eq!(live_bytes, quiet.entries.iter().map(|entry| entry.write.encoded_len() as u64).sum::<u64>());
}

#[test]
fn the_annex_does_not_grow_into_a_segment_that_the_cleaner_has_found_empty() {
    let mut other = Store::new();
    other.grow(&mut Twin::new(0), 1, 900, 5);
    let (first_annex, _) = *other.disk.files.list().unwrap().last().unwrap();
    let is_whole = || {
        let (mut store, mut twin) = (Store::new(), Twin::new(0));
        // What a power cut leaves of a step whose rows it loses.
        store.disk.files.create(first_annex, &[7; 100]).unwrap();
        let mut cleaner = Cleaner::default();
        assert_eq!(cleaner.step(&store.disk, Pos(0)), Ok(true));
        store.grow(&mut twin, 1, 900, 5);
        while cleaner.step(&store.disk, Pos(0)).unwrap() {}
        Scrubber::check_all(&store.disk).is_ok()
    };
    assert!(is_whole());
    assert!(!without_rule("store.annex_passes_orphans", is_whole));
}

#[test]
fn retention_keeps_what_is_young_or_fits() {
    let (mut store, mut twin) = (Store::new(), Twin::new(0));
    store.grow(&mut twin, 10, 11, 100);
    let data = twin.entries[88..].iter().filter(|entry| entry.write.payload().is_some());
    let last_two_runs: u64 = data.map(|entry| entry.write.encoded_len() as u64).sum();
    store.trim(&mut twin, 15);
    let floor = |max_age_ms, max_bytes| {
        retention_floor(&store.disk, twin.ns, Retention { max_age_ms, max_bytes }, Time(100)).unwrap().floor
    };
    assert_eq!(floor(None, None), 15);
    assert_eq!(floor(Some(55), None), 45);
    assert_eq!(floor(None, Some(last_two_runs)), 89);
    assert_eq!(floor(Some(55), Some(last_two_runs + 1)), 78);
}

#[test]
fn reads_and_the_scrubber_report_a_flipped_bit_in_any_entry() {
    let (mut store, mut twin) = (Store::new(), Twin::new(0));
    for runs in [10, 10, 2] {
        store.grow(&mut twin, runs, 5, 100);
    }
    store.update(Update { sync: true, ..Update::default() });
    let backup = store.memory.backup();
    let mut found = 0;
    for seed in 0..200 {
        store.memory.restore(&backup);
        store.memory.flip_bit(seed).unwrap();
        let mut scrubber = Scrubber::default();
        let scrubbed = std::iter::repeat_with(|| scrubber.step(&store.disk)).find(|step| *step != Ok(true));
        let read = read_runs(&store.disk, twin.ns, 1, twin.size(), usize::MAX);
        assert_eq!(scrubbed.unwrap().err(), read.clone().err());
        match read {
            Ok(_) => twin.check(&store.disk, seed),
            Err(error) => found += u32::from(matches!(error, StoreError::Damaged(_))),
        }
    }
    assert!(found > 180, "nearly all of the journal is entries");
}

/// Copies a trimmed namespace to a store that has its first entries, after one abandoned try.
fn copy_trimmed() -> (Store, Twin) {
    let (mut source, mut target, mut twin) = (Store::new(), Store::new(), Twin::new(0));
    let mut behind = twin.clone();
    source.grow(&mut twin, 40, 25, 5);
    source.trim(&mut twin, 901);
    let parts = |from| {
        let part = |cursor| read_remains(&source.disk, twin.ns, from, cursor).unwrap();
        std::iter::successors(Some(part(None)), |last| last.next.clone().map(Some).map(part))
            .collect::<Vec<_>>()
    };
    let mut abandoned = parts(1);
    assert!(abandoned.pop().is_some() && abandoned.len() > 1);
    target.update(Update { remains: abandoned, ..Update::default() });
    behind.check(&target.disk, 0);
    target.grow(&mut behind, 1, 25, 5);
    behind.check(&target.disk, 0);

    let mut growths = vec![behind.grow(&mut target.journal, 25, 5)];
    let remains = parts(behind.size() + 1);
    while behind.size() < twin.size() {
        growths
            .extend(Some(behind.grow(&mut target.journal, 25, 5)).filter(|growth| growth.extent.first > 900));
    }
    target.update(Update { growths, remains, ..Update::default() });
    (target, twin)
}

#[test]
fn a_trimmed_namespace_is_copied_with_its_policy_and_ids() {
    let (target, twin) = copy_trimmed();
    twin.check(&target.disk, 12_345_678_901_234);
    clean(&target.disk);
    twin.check(&target.disk, 0);

    let (target, twin) = without_rule("store.remains_keep_named_ids", copy_trimmed);
    let (named, _) =
        twin.ids.iter().rfind(|(key, seen)| key.bucket.is_none() && seen.seq < twin.floor).unwrap();
    assert_eq!(find_ids(&target.disk, twin.ns, &[*named]), Ok(vec![None]));
}

#[test]
fn quiet_namespaces_do_not_fill_a_list() {
    let (mut store, mut busy) = (Store::new(), Twin::new(255));
    (0..255).for_each(|number| store.grow(&mut Twin::new(number), 1, 1, 5));
    store.grow(&mut busy, 3, 1, 5);
    assert_eq!(list(&store.disk, Prefix::default().ids(), Time(2), 2), Ok((vec![(busy.ns, 3)], None)));
}

#[test]
fn a_short_gap_is_copied_without_reading_a_long_past() {
    let (mut store, mut twin) = (Store::new(), Twin::new(0));
    // Deadlines rise by 20 ms an entry, so this is 40 minutes, of IDs in the annex and then in rows.
    store.grow(&mut twin, 100, 1000, 0);
    (0..400).for_each(|_| store.grow(&mut twin, 1, 50, 0));
    store.trim(&mut twin, 120_001);
    let parts = |from: Seq| {
        let part = |cursor| read_remains(&store.disk, twin.ns, from, cursor).unwrap();
        let parts = Vec::from_iter(std::iter::successors(Some(part(None)), |last| {
            last.next.clone().map(Some).map(part)
        }));
        let mut ids = Vec::from_iter(parts.iter().flat_map(|part| part.ids.clone()));
        ids.sort_by_key(|(_, seen)| seen.seq);
        assert!(ids == twin.ids[from as usize - 1..120_000], "every ID from {from} on comes once");
        assert!(
            parts
                .iter()
                .flat_map(|part| &part.policy)
                .map(|entry| entry.seq)
                .eq((from..=120_000).filter(|seq| seq % 11 == 1))
        );
        parts.len()
    };
    [2, 50_000, 99_999, 110_000].into_iter().for_each(|from| _ = parts(from));
    assert!(parts(119_900) <= 5);
    assert!(without_rule("store.remains_pass_over_old_ids", || parts(119_900)) > 10);
}

#[test]
fn a_sweep_forgets_only_the_automatic_ids_of_trimmed_entries_and_only_in_time() {
    const HOUR_MS: u64 = limits::TRIMMED_IDS_KEPT_MS;
    for (runs, count) in [(900, 1), (30, 30), (1, 900)] {
        let (mut store, mut twin) = (Store::new(), Twin::new(0));
        (0..3).for_each(|_| store.grow(&mut twin, runs, count, 5));
        let clean_at = |store: &Store, times: &[(Prefix, u64)]| {
            let mut cleaner = Cleaner::default();
            cleaner.log_times.0 = times.iter().map(|(committee, ms)| (*committee, Time(*ms))).collect();
            assert!((0..100_000).any(|_| !cleaner.step(&store.disk, Pos(u64::MAX)).unwrap()));
        };
        twin.floor = 1_234;
        store.update(Update {
            removals: vec![Removal::Trim { ns: twin.ns, floor: 1_234 }],
            ..Update::default()
        });
        clean_at(&store, &[(Prefix::default(), 0)]);
        clean_at(&store, &[(Prefix::default(), HOUR_MS)]);
        clean_at(&store, &[(Prefix::default(), 2 * HOUR_MS), (Prefix::whole(twin.ns), HOUR_MS)]);
        twin.check(&store.disk, 7);

        // A later trim has a sweep of its own.
        store.update(Update {
            removals: vec![Removal::Trim { ns: twin.ns, floor: 2_000 }],
            ..Update::default()
        });
        let keys = Vec::from_iter(twin.ids.iter().map(|(key, _)| *key));
        for (now_ms, through) in [(2 * HOUR_MS, 1_233), (4 * HOUR_MS, 1_999)] {
            clean_at(&store, &[(Prefix::default(), now_ms)]);
            let stays =
                |(key, seen): &(IdKey, Seen)| (key.bucket.is_none() || seen.seq > through).then_some(*seen);
            assert_eq!(
                find_ids(&store.disk, twin.ns, &keys).unwrap(),
                Vec::from_iter(twin.ids.iter().map(stays))
            );
            let forgotten = forgotten(&store.disk, twin.ns).unwrap();
            assert_eq!(forgotten.through, through);
            assert!(keys[..through as usize].iter().all(|key| key.bucket < Some(forgotten.before)));

            let mut part = read_remains(&store.disk, twin.ns, 1, None).unwrap();
            while part.next.is_some() {
                part = read_remains(&store.disk, twin.ns, 1, part.next).unwrap();
            }
            assert_eq!(decode::<Remains>(&encode(&part)).unwrap().forgotten, forgotten);
        }
        Scrubber::check_all(&store.disk).unwrap();
        store.update(Update { removals: vec![Removal::Forget(twin.ns)], ..Update::default() });
        clean(&store.disk);
        assert!(usage(&store.disk).unwrap().segments.iter().all(|segment| segment.live_bytes == 0));
    }
}

#[test]
fn one_step_sweeps_the_ids_of_many_namespaces_and_none_looks_again_at_those_that_are_not_due() {
    let disk = Memory::with_segment_bytes(2 << 20).disk();
    let (mut journal, mut twins) = (start(&disk), Vec::from_iter((0..=255).map(Twin::new)));
    let growths = twins.iter_mut().map(|twin| twin.grow(&mut journal, 6, 1)).collect();
    file(&disk, &mut journal, Update { growths, ..Update::default() });
    let removals = twins.iter().map(|twin| Removal::Trim { ns: twin.ns, floor: 6 }).collect();
    file(&disk, &mut journal, Update { removals, ..Update::default() });
    let mut cleaner = Cleaner::default();
    let mut steps_at = |times: &[(Prefix, u64)]| {
        cleaner.log_times.0 = times.iter().map(|(committee, ms)| (*committee, Time(*ms))).collect();
        (1..10_000).find(|_| !cleaner.step(&disk, Pos(0)).unwrap()).unwrap()
    };
    let swept = || twins.iter().filter(|twin| forgotten(&disk, twin.ns).unwrap().through == 5).count();
    steps_at(&[(Prefix::default(), 0)]);

    let late = 2 * limits::TRIMMED_IDS_KEPT_MS;
    let one_is_quiet = [(Prefix::default(), late), (Prefix::nth(1, 1), 0)];
    assert!(steps_at(&one_is_quiet) <= 16);
    assert_eq!((swept(), steps_at(&one_is_quiet)), (128, 1));
    assert!(steps_at(&[(Prefix::default(), late), (Prefix::nth(1, 1), late)]) <= 16);
    assert_eq!(swept(), 256);
}
