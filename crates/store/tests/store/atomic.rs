//! Atomic batches, which pages, trims and copies may start inside.

use crate::twin::{Twin, clean, file, start};
use keelway_format::*;
use keelway_store::memory::Memory;
use keelway_store::*;

/// Appends one run of writes with so many entries each to the twin and to the journal.
fn grow(twin: &mut Twin, journal: &mut Journal, counts: &[u64]) -> Growth {
    let (first, time, mut subtrees) = (twin.size() + 1, Time(twin.size() + 1), Vec::new());
    let known = twin.ids.len();
    for count in counts {
        let seq = twin.size() + 1;
        let action = Action::batch((seq..seq + count).map(|seq| format!("entry {seq:04}.")));
        let body = Body::new(twin.ns, WriteId::Auto { deadline: time, nonce: seq }, action);
        let write = Hashed::new(body.sign(&SecretKey::from_seed([1; 32])));
        twin.ids.extend(write.rows_at(seq));
        write.write.for_each_entry(|write| {
            let entry = Entry { seq: twin.size() + 1, time, write };
            twin.tree.push_subtree(0, entry.leaf(), |subtree, hash| subtrees.push((subtree, *hash)));
            twin.entries.push(entry);
        });
    }
    let run = Run::of(time, twin.entries[first as usize - 1..].iter().map(|entry| &entry.write));
    let extent = Extent::of(&run, first, journal.append(b"run", run.writes.clone()).plus(3));
    let (tree, ids) = (twin.tree.clone(), twin.ids[known..].to_vec());
    Growth { ns: twin.ns, tree, extent, subtrees, ids, policy: Vec::new() }
}

/// Entries 1, 2 to 101, 102 and 103 to 105 in one run, and 106 to 175 in another.
const RUNS: [&[u64]; 2] = [&[1, 100, 1, 3], &[70]];

fn filled() -> (Disk, Journal, Twin) {
    let (disk, mut twin) = (Memory::with_segment_bytes(16 << 10).disk(), Twin::new(0));
    let mut journal = start(&disk);
    let growths = RUNS.map(|counts| grow(&mut twin, &mut journal, counts)).into();
    file(&disk, &mut journal, Update { growths, ..Update::default() });
    (disk, journal, twin)
}

fn trim(disk: &Disk, journal: &mut Journal, ns: NsId, floor: Seq) {
    file(disk, journal, Update { removals: vec![Removal::Trim { ns, floor }], ..Update::default() });
    clean(disk);
}

fn check_from(floor: Seq, disk: &Disk, twin: &Twin) {
    assert_eq!(read_runs(disk, twin.ns, floor - 1, floor, 1), Err(StoreError::Trimmed { floor }));
    assert_eq!(twin.check_page(disk, floor, u32::MAX, &twin.tree), twin.size() + 1 - floor);
    let runs = read_runs(disk, twin.ns, floor, twin.size(), usize::MAX).unwrap();
    assert_eq!(held_bytes(disk, twin.ns), Ok(runs.iter().map(|run| run.writes.len() as u64).sum()));
}

#[test]
fn a_page_starts_where_it_is_asked_to_and_ends_with_a_write() {
    let (disk, _, twin) = filled();
    for from in 1..=twin.size() {
        let end = [1, 101, 102, 105, 175].into_iter().find(|end| *end >= from).unwrap();
        assert_eq!(twin.check_page(&disk, from, 1, &twin.tree), end + 1 - from);
    }
}

#[test]
fn each_trim_holds_just_the_entries_from_its_floor_on() {
    let (disk, mut journal, twin) = filled();
    for floor in [3, 4, 66, 101, 102, 104, 107, 175] {
        trim(&disk, &mut journal, twin.ns, floor);
        check_from(floor, &disk, &twin);
    }
}

#[test]
fn remains_that_end_inside_a_batch_cover_every_entry_and_are_followed_by_the_whole_batch() {
    let (source, mut journal, twin) = filled();
    trim(&source, &mut journal, twin.ns, 105);
    let covered = |from| {
        let ids = read_remains(&source, twin.ns, from, None).unwrap().ids;
        let mut seqs = Vec::from_iter(ids.iter().flat_map(|(_, seen)| seen.covers()));
        seqs.sort_unstable();
        seqs
    };
    assert_eq!([1, 50].map(covered), [Vec::from_iter(1..=105), Vec::from_iter(3..=105)]);

    let (target, mut same) = (Memory::with_segment_bytes(16 << 10).disk(), Twin::new(0));
    let mut journal = start(&target);
    let [mut first, second] = RUNS.map(|counts| grow(&mut same, &mut journal, counts));
    let batch = twin.entries[102].write.encoded_len() as u32;
    let (at, len) = (first.extent.at.plus(first.extent.len - batch), batch);
    let crc = crc32fast::hash(&encode(&twin.entries[102].write));
    (first.extent, first.ids) = (Extent { first: 105, count: 1, at, len, crc, ..first.extent }, Vec::new());
    let remains = vec![read_remains(&source, twin.ns, 1, None).unwrap()];
    file(&target, &mut journal, Update { remains, growths: vec![first, second], ..Update::default() });
    check_from(105, &target, &twin);
}
