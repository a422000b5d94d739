//! The sums of long policies: reading them in steps, and storing them.

use crate::twin::{Twin, clean, file, start};
use borsh::{BorshDeserialize, BorshSerialize};
use keelway_format::*;
use keelway_store::memory::Memory;
use keelway_store::*;
use std::ops::ControlFlow::Continue;

/// A sum that grows with its entries, as a policy of guests does.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
struct Leaves(Vec<Hash>);

impl Fold for Leaves {
    const SLOT: Option<Slot> = Some(Slot::Policy);

    fn new(_: NsId) -> Self {
        Self(Vec::new())
    }

    fn add(&mut self, entry: Entry) {
        self.0.push(entry.leaf());
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Count(usize);

impl Fold for Count {
    const SLOT: Option<Slot> = Some(Slot::Retention);

    fn new(_: NsId) -> Self {
        Self(0)
    }

    fn add(&mut self, _: Entry) {
        self.0 += 1;
    }
}

struct Store {
    disk: Disk,
    journal: Journal,
    twin: Twin,
}

impl Store {
    fn with(policy_entries: u32) -> Self {
        let disk = Memory::with_segment_bytes(16 << 10).disk();
        let mut store = Self { journal: start(&disk), disk, twin: Twin::new(0) };
        store.grow(policy_entries);
        store
    }

    fn grow(&mut self, policy_entries: u32) {
        let growths = (0..policy_entries).map(|_| self.twin.grow(&mut self.journal, 11, 1)).collect();
        file(&self.disk, &mut self.journal, Update { growths, ..Update::default() });
    }

    fn forget(&mut self) {
        let removals = vec![Removal::Forget(self.twin.ns)];
        file(&self.disk, &mut self.journal, Update { removals, ..Update::default() });
    }

    fn expected(&self) -> Leaves {
        let policy = self.twin.entries.iter().filter(|entry| entry.write.body.action.is_policy());
        Leaves(policy.map(Entry::leaf).collect())
    }

    /// Checks the sum, and returns how many bytes of entries it took.
    fn read(&self) -> u64 {
        let read = Folding::<Leaves>::of_all(&self.disk, self.twin.ns).unwrap();
        assert_eq!(read.sum, self.expected());
        read.unstored_bytes()
    }

    /// Gives up after `most` steps. Returns how many of them wrote the large sum.
    fn refold(&self, most: usize) -> usize {
        let ns = self.twin.ns;
        let run = |first: Refold, most: usize| {
            let (mut next, mut written) = (Some(first), 0);
            for _ in 0..most {
                written += usize::from(next.as_ref().is_some_and(Refold::writes));
                next = next.and_then(|step| step.step(&self.disk).unwrap());
            }
            written
        };
        run(Refold::new::<Count>(ns), 1_000);
        run(Refold::new::<Leaves>(ns), most)
    }

    /// Those on its shelves that belong to sums.
    fn rows(&self) -> Vec<(Vec<u8>, Vec<u8>)> {
        let mut rows = Vec::new();
        let mut take = |key: &[u8], row: &[u8]| {
            rows.extend((key[9] == 7).then(|| (key.to_vec(), row.to_vec())));
            Ok(Continue(()))
        };
        self.disk.index.view().unwrap().scan(&b"s"[..]..=&b"t"[..], &mut take).unwrap();
        rows
    }
}

#[test]
fn a_long_policy_is_read_in_steps_while_it_grows() {
    let mut store = Store::with(200);
    let (mut read, mut steps) = (Folding::<Leaves>::new(store.twin.ns), 0);
    let stored = loop {
        let before = read.reach.bytes;
        let stored = read.load(&store.disk, Bucket(0), &mut 1_000).unwrap();
        assert!((1..1_300).contains(&(read.reach.bytes - before)));
        steps += 1;
        match stored {
            Some(stored) => break stored,
            None => store.grow(1),
        }
    };
    assert!(steps > 20);
    assert_eq!((&stored.tree, read.sum), (&store.twin.tree, store.expected()));
}

#[test]
fn a_stored_sum_leaves_only_the_later_entries_to_read() {
    let mut store = Store::with(200);
    let before = store.read();
    store.refold(1_000);
    assert_eq!(store.read(), 0);
    store.grow(10);
    let all = Folding::<Vec<Entry>>::of_all(&store.disk, store.twin.ns).unwrap().unstored_bytes();
    assert_eq!(store.read(), all - before);
}

#[test]
fn a_refold_may_stop_at_any_step() {
    let mut store = Store::with(100);
    for most in 0..25 {
        store.refold(most);
        store.read();
        store.grow(20);
    }
    store.grow(200);
    store.refold(1_000);
    let bytes: usize = store.rows().iter().map(|(_, row)| row.len()).sum();
    assert_eq!(store.read(), 0);
    assert!(bytes < encode(&store.expected()).len() + 200, "no page of an earlier sum is left");
}

#[test]
fn a_large_sum_is_stored_ever_more_seldom() {
    let mut store = Store::with(500);
    let written = Vec::from_iter((0..100).map(|_| {
        store.grow(5);
        let written = store.refold(1_000);
        assert!(store.read() <= encode(&store.expected()).len() as u64);
        written
    }));
    assert!((2..=5).contains(&written.iter().filter(|steps| **steps > 0).count()), "{written:?}");
}

#[test]
fn a_sum_with_any_false_byte_is_passed_over_or_does_no_harm() {
    let store = Store::with(12);
    store.refold(1_000);
    for (key, row) in store.rows() {
        let put = |row| store.disk.index.write([(key.clone(), row)].into(), false).unwrap();
        for at in 0..row.len() {
            let mut false_row = row.clone();
            false_row[at] ^= 1;
            put(Some(false_row));
            store.read();
        }
        put(None);
        store.read();
        put(Some(row));
    }
    assert_eq!(store.read(), 0);
}

#[test]
fn sums_go_with_their_namespace_and_none_outlasts_a_mending() {
    let mut store = Store::with(100);
    store.refold(1_000);
    restore_old_uses(&store.disk, store.twin.ns, Vec::new(), &[]).unwrap();
    assert_eq!(store.rows(), []);

    store.refold(1_000);
    let mut begun = Folding::<Leaves>::of_all(&store.disk, store.twin.ns).unwrap();
    store.forget();
    store.twin = Twin::new(0);
    store.grow(30);
    assert!(begun.go_on(&store.disk, &mut { usize::MAX }).unwrap());
    assert_eq!(begun.sum, store.expected());
    clean(&store.disk);
    assert_eq!(store.rows(), []);
}
