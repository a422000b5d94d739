//! The index's tree, against a map in memory, under crashes and damage.

use keelway_marks::take_marks;
use keelway_store::memory::Memory;
use keelway_store::*;
use proptest::prelude::*;
use std::collections::BTreeMap;
use std::ops::ControlFlow::Continue;
use std::ops::RangeInclusive;
use std::sync::Arc;

type Rows = BTreeMap<Vec<u8>, Vec<u8>>;

const KEYS: u16 = 600;

/// Some keys are the start of others, and many share more than the 16 bytes that a root compares first.
fn key(number: u16) -> Vec<u8> {
    let stem = vec![(number % 3) as u8; usize::from(number % 5) * 9];
    [&stem[..], &number.to_be_bytes()[..usize::from(number % 50).min(2)]].concat()
}

fn scan(view: &dyn View, keys: RangeInclusive<&[u8]>) -> Result<Rows, StoreError> {
    let mut rows = Rows::new();
    view.scan(keys, &mut |key, value| {
        assert!(rows.last_key_value().is_none_or(|(last, _)| **last < *key));
        rows.insert(key.into(), value.into());
        Ok(Continue(()))
    })?;
    Ok(rows)
}

fn all(index: &dyn Index) -> Result<Rows, StoreError> {
    scan(&*index.view()?, &[][..]..=&[u8::MAX][..])
}

fn assert_holds(view: &dyn View, rows: &Rows, pick: u16) {
    let mut keys: Vec<_> = (0..KEYS).filter(|number| number % 7 == pick % 7).map(key).collect();
    keys.sort();
    let expected: Vec<_> = keys.iter().map(|key| rows.get(key).cloned()).collect();
    assert_eq!(view.get_many(&Vec::from_iter(keys.iter().map(Vec::as_slice))), Ok(expected));
    let mut ends = [key(pick % KEYS), key(pick / 100)];
    ends.sort();
    assert_eq!(view.get(&ends[0]), Ok(rows.get(&ends[0]).cloned()));
    let within = rows.range(ends[0].clone()..=ends[1].clone()).map(|(key, row)| (key.clone(), row.clone()));
    assert_eq!(scan(view, &ends[0][..]..=&ends[1][..]), Ok(within.collect()));
}

fn settle(index: &dyn Index) {
    while index.needs_tending() {
        index.tend().unwrap();
    }
}

#[derive(Clone, Debug)]
enum Op {
    Write(Vec<(u16, Option<u16>)>, bool),
    Checkpoint,
    Tend(u8),
    CrashAfter(u32),
    Restart,
}

fn ops() -> impl Strategy<Value = Vec<(Op, u16)>> {
    let value_bytes = prop::option::weighted(0.7, prop_oneof![50 => 0..60u16, 1 => 0..9000u16]);
    let changes = prop::collection::vec((0..KEYS, value_bytes), 0..40);
    let op = prop_oneof![
        30 => (changes, prop::bool::weighted(0.2)).prop_map(|(changes, sync)| Op::Write(changes, sync)),
        4 => Just(Op::Checkpoint),
        10 => (1..12u8).prop_map(Op::Tend),
        2 => (0..30u32).prop_map(Op::CrashAfter),
        1 => Just(Op::Restart),
    ];
    prop::collection::vec((op, any::<u16>()), 1..300)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(100))]

    #[test]
    fn a_stop_at_any_point_leaves_the_writes_up_to_a_checkpoint(ops in ops()) {
        let memory = Memory::with_segment_bytes(8 << 10);
        // The rows after each write, from the last that is known to be durable.
        let mut history = vec![Rows::new()];
        let mut earlier = (memory.view().unwrap(), Rows::new());
        for (turn, (op, pick)) in ops.into_iter().enumerate() {
            let result = match op {
                Op::Write(changes, sync) => {
                    let row = |(number, len): (u16, Option<u16>)| (key(number), len.map(|len| vec![turn as u8; len.into()]));
                    let (changes, mut rows): (Changes, _) = (changes.into_iter().map(row).collect(), history.last().unwrap().clone());
                    for (key, value) in changes.clone() {
                        _ = if let Some(value) = value { rows.insert(key, value) } else { rows.remove(&key) };
                    }
                    history.push(rows);
                    memory.disk().index.write(changes, sync).map(|()| drop(history.drain(..usize::from(sync) * (history.len() - 1))))
                }
                Op::Checkpoint => memory.begin_checkpoint(),
                Op::Tend(steps) => (0..steps).try_for_each(|_| memory.tend()),
                Op::CrashAfter(changes) => {
                    memory.crash_after(changes);
                    Ok(())
                }
                Op::Restart => Err(StoreError::Io("a restart".into())),
            };
            if result.is_err() {
                memory.power_loss(pick.into());
                let rows = all(&memory).unwrap();
                prop_assert!(history.contains(&rows));
                history = vec![rows];
            } else {
                assert_holds(&*earlier.0, &earlier.1, pick);
            }
            if result.is_err() || pick % 16 == 0 {
                earlier = (memory.view().unwrap(), history.last().unwrap().clone());
            }
            assert_holds(&*memory.view().unwrap(), history.last().unwrap(), pick);
        }
    }
}

/// Writes to 20 keys in each turn.
fn fill(index: &dyn Index, turns: RangeInclusive<u16>, value: Option<&[u8]>, sync: bool) {
    for turn in turns {
        let keys = (turn * 20..turn * 20 + 20).map(|number| number.wrapping_mul(40_503).to_be_bytes());
        index
            .write(keys.map(|key| ([&[0], &key[..]].concat(), value.map(Vec::from))).collect(), sync)
            .unwrap();
    }
}

/// A tree on the folder that has the host's capacity.
fn tree_on(memory: &Memory) -> Result<Tree, StoreError> {
    Tree::open(Arc::new(memory.clone()))
}

fn is_damaged(memory: &Memory) -> bool {
    matches!(tree_on(memory).and_then(|tree| all(&tree)), Err(StoreError::Damaged(_)))
}

fn files(memory: &Memory) -> Vec<(Segment, Vec<u8>)> {
    let read = |(file, len)| (file, memory.read(file, 0, len).unwrap().unwrap().to_vec());
    memory.list().unwrap().into_iter().map(read).collect()
}

/// Several tables, of which one has several files.
fn small_tree(value: &[u8]) -> Memory {
    let memory = Memory::with_segment_bytes(2 << 10);
    let tree = tree_on(&memory).unwrap();
    fill(&tree, 0..=9, Some(value), true);
    settle(&tree);
    memory
}

#[test]
fn every_flipped_bit_of_every_file_is_reported() {
    let memory = small_tree(b"value");
    assert!(!is_damaged(&memory) && memory.list().unwrap().len() > 4);
    for (file, sound) in files(&memory) {
        for bit in 0..8 * sound.len() {
            let mut bytes = sound.clone();
            bytes[bit / 8] ^= 1 << (bit % 8);
            memory.create(file, &bytes).unwrap();
            assert!(is_damaged(&memory), "bit {bit} of file {file}");
        }
        memory.create(file, &sound).unwrap();
    }
}

#[test]
fn a_table_that_is_missing_cut_short_or_from_another_history_is_reported() {
    let (memory, other) = (small_tree(b"value"), small_tree(b"other"));
    for ((file, sound), (_, foreign)) in files(&memory).into_iter().zip(files(&other)).skip(1) {
        assert_eq!(sound.len(), foreign.len());
        for bytes in [&foreign[..], &sound[..sound.len() - 1]] {
            memory.create(file, bytes).unwrap();
            assert!(is_damaged(&memory), "file {file}");
        }
        memory.remove(file).unwrap();
        assert!(matches!(tree_on(&memory), Err(StoreError::Damaged(_))), "file {file}");
        memory.create(file, &sound).unwrap();
    }
}

#[test]
fn a_later_format_is_not_called_damage() {
    let memory = small_tree(b"value");
    let (manifest, mut bytes) = files(&memory).remove(0);
    bytes.truncate(bytes.len() - 4);
    bytes[8] += 1;
    bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
    memory.create(manifest, &bytes).unwrap();
    let error = tree_on(&memory).err().unwrap();
    assert!(error == StoreError::Version(7) && !error.to_string().contains("--new-disk"));
}

#[test]
fn deleted_rows_and_replaced_tables_give_their_space_back() {
    let memory = Memory::new();
    let tree = tree_on(&memory).unwrap();
    fill(&tree, 0..=499, Some(&[7; 100]), true);
    settle(&tree);
    assert!((1_000_000..1_200_000).contains(&memory.used_bytes()), "{}", memory.used_bytes());
    for turn in 0..=499 {
        fill(&tree, turn..=turn, None, true);
        settle(&tree);
    }
    assert!(memory.used_bytes() < 10_000, "{}", memory.used_bytes());
}

#[test]
fn writes_keep_memory_and_tables_bounded_though_nobody_tends_the_tree() {
    let memory = Memory::with_segment_bytes(16 << 10);
    let tree = tree_on(&memory).unwrap();
    fill(&tree, 0..=1999, Some(&[7; 20]), false);
    let marks = take_marks();
    assert!(marks.contains("store.memory_calls_for_checkpoint") && marks.contains("store.write_helps_merge"));
    assert!(all(&tree_on(&memory).unwrap()).unwrap().len() > 39_000);
}

#[test]
fn filters_that_do_not_fit_in_memory_are_read_for_each_search() {
    let memory = Memory::with_segment_bytes(2 << 10);
    let tree = tree_on(&memory).unwrap();
    fill(&tree, 0..=511, Some(b"value"), true);
    settle(&tree);
    let (rows, view) = (all(&tree).unwrap(), tree.view().unwrap());
    assert!(
        rows.len() == 10_240 && rows.iter().all(|(key, row)| view.get(key).unwrap().as_ref() == Some(row))
    );
    // With the files gone, only a filter in memory can show that a key is absent.
    files(&memory).into_iter().for_each(|(file, _)| memory.remove(file).unwrap());
    let answered = rows.keys().filter(|key| view.get(&[key, &[0][..]].concat()).is_ok()).count();
    assert!((1..rows.len() / 2).contains(&answered), "{answered}");
}

#[test]
fn a_merge_never_fills_the_disk() {
    let memory = Memory::new();
    let tree = tree_on(&memory).unwrap();
    fill(&tree, 0..=7, Some(&[7; 200]), true);
    assert!(tree.needs_tending());
    (0..3).for_each(|_| tree.tend().unwrap());
    memory.set_capacity(memory.used_bytes() + 10_000);
    settle(&tree);
    assert!(take_marks().contains("store.merge_gives_way"));
    fill(&tree, 8..=8, Some(&[7; 200]), true);
    assert!(!tree.needs_tending());

    memory.set_capacity(u64::MAX);
    fill(&tree, 9..=9, Some(&[7; 200]), true);
    settle(&tree);
    assert_eq!((memory.list().unwrap().len(), all(&tree).unwrap().len()), (2, 200));
}

#[test]
fn a_merge_that_has_failed_is_never_finished() {
    let memory = Memory::new();
    let tree = tree_on(&memory).unwrap();
    fill(&tree, 0..=3, Some(&[7; 200]), false);
    tree.begin_checkpoint().unwrap();
    tree.tend().unwrap();
    memory.fail_flushes(true);
    let error = tree.tend().unwrap_err();
    memory.fail_flushes(false);
    assert_eq!(tree.write(Changes::new(), true), Err(error));
}
