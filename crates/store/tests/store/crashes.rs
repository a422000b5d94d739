//! Random work, stopped at random points, compared with a naive twin after each recovery.

use crate::twin::{Twin, clean, start};
use bytes::Bytes;
use keelway_marks::{take_marks, without_rule};
use keelway_store::memory::Memory;
use keelway_store::*;
use proptest::prelude::*;
use proptest::test_runner::{Config, RngAlgorithm, TestRng, TestRunner};

const NAMESPACES: u8 = 4;

#[derive(Clone, Debug)]
enum Op {
    Grow { ns: usize, count: u32, payload_bytes: usize },
    Trim { ns: usize, percent: u64 },
    Forget { ns: usize },
    Flush,
    Update { sync: bool },
    Clean { steps: u8 },
    Tend { steps: u8 },
    CrashAfter(u32),
    FailFlushes,
    Restart,
}

fn ops() -> impl Strategy<Value = Vec<(Op, u64)>> {
    let ns = 0..usize::from(NAMESPACES);
    let count = prop_oneof![4 => 1..4u32, 1 => 1..90u32];
    let op = prop_oneof![
        30 => (ns.clone(), count, 0..200usize).prop_map(|(ns, count, payload_bytes)| Op::Grow { ns, count, payload_bytes }),
        4 => (ns.clone(), 0..=100u64).prop_map(|(ns, percent)| Op::Trim { ns, percent }),
        1 => ns.prop_map(|ns| Op::Forget { ns }),
        6 => Just(Op::Flush),
        10 => prop::bool::weighted(0.2).prop_map(|sync| Op::Update { sync }),
        6 => (1..30u8).prop_map(|steps| Op::Clean { steps }),
        4 => (1..10u8).prop_map(|steps| Op::Tend { steps }),
        3 => (0..8u32).prop_map(Op::CrashAfter),
        1 => Just(Op::FailFlushes),
        1 => Just(Op::Restart),
    ];
    prop::collection::vec((op, any::<u64>()), 1..250)
}

struct Node {
    memory: Memory,
    disk: Disk,
    journal: Journal,
    cleaner: Cleaner,
    twins: Vec<Twin>,
    update: Update,
    /// The twins and `replay_from` after each epoch's update.
    epochs: Vec<(Vec<Twin>, Pos)>,
    synced_epoch: u64,
    records: Vec<(Pos, Bytes)>,
    flushed: Pos,
    starts: u128,
}

impl Node {
    fn new() -> Self {
        let memory = Memory::with_segment_bytes(16 << 10);
        let (disk, twins): (_, Vec<_>) = (memory.disk(), (0..NAMESPACES).map(Twin::new).collect());
        Self {
            journal: start(&disk),
            cleaner: Cleaner::default(),
            update: Update::default(),
            epochs: vec![(twins.clone(), Pos(0))],
            synced_epoch: 0,
            records: Vec::new(),
            flushed: Pos(0),
            starts: 0,
            memory,
            disk,
            twins,
        }
    }

    fn flush(&mut self) -> Result<(), StoreError> {
        if let Some(flush) = self.journal.take() {
            self.flushed = flush.run(&self.disk)?;
            assert_eq!(self.flushed, self.journal.end());
        }
        Ok(())
    }

    fn run(&mut self, op: Op, pick: u64) -> Result<(), StoreError> {
        match op {
            Op::Grow { ns, count, payload_bytes } => {
                let twin = &mut self.twins[ns];
                let growth = twin.grow(&mut self.journal, count, payload_bytes);
                let mut record = b"run".to_vec();
                for entry in &twin.entries[growth.extent.first as usize - 1..] {
                    keelway_format::encode_into(&entry.write, &mut record);
                }
                self.records.push((Pos(growth.extent.at.0 - 3), record.into()));
                self.update.growths.push(growth);
            }
            Op::Trim { ns, percent } => {
                let twin = &mut self.twins[ns];
                let floor = twin.size() * percent / 100 + 1;
                twin.floor = twin.floor.max(floor);
                self.update
                    .removals
                    .extend((twin.size() > 0).then_some(Removal::Trim { ns: twin.ns, floor }));
            }
            Op::Forget { ns } => {
                self.twins[ns] = Twin::new(ns as u8);
                let ns = self.twins[ns].ns;
                self.update.growths.retain(|growth| growth.ns != ns);
                self.update.removals.push(Removal::Forget(ns));
            }
            Op::Flush => self.flush()?,
            Op::Update { sync } => {
                self.flush()?;
                let epoch = self.epochs.len() as u64;
                let lagging = self.records.len().saturating_sub(pick as usize % 4);
                let replay_from = self.records.get(lagging).map_or(self.journal.end(), |(at, _)| *at);
                let replay_from = replay_from.max(self.epochs[epoch as usize - 1].1);
                self.epochs.push((self.twins.clone(), replay_from));
                let meta = vec![(meta_key(epoch), Some(vec![1])), (meta_key(epoch - 1), None)];
                Update {
                    epoch,
                    meta,
                    replay_from,
                    sync,
                    checkpoint: pick.is_multiple_of(5),
                    ..std::mem::take(&mut self.update)
                }
                .run(&self.disk)?;
                self.synced_epoch = if sync { epoch } else { self.synced_epoch };
            }
            Op::Clean { steps } => {
                self.cleaner.wants_erasure |= pick.is_multiple_of(2);
                for _ in 0..steps {
                    self.cleaner.step(&self.disk, Pos(u64::MAX))?;
                }
                self.epochs.last().unwrap().0[pick as usize % 4].check(&self.disk, pick);
            }
            Op::Tend { steps } => (0..steps).try_for_each(|_| self.disk.index.tend())?,
            Op::CrashAfter(changes) => self.memory.crash_after(changes),
            Op::FailFlushes => self.memory.fail_flushes(true),
            Op::Restart => self.recover(pick),
        }
        Ok(())
    }

    fn stop_and_open(&mut self, seed: u64) -> Result<Opened, StoreError> {
        self.starts += 1;
        if seed.is_multiple_of(2) {
            self.memory.power_loss(seed)
        } else {
            self.memory.crash()
        }
        if seed.is_multiple_of(3) {
            self.memory.crash_after((seed >> 8) as u32 % 7);
        }
        open(&self.disk, self.starts.to_be_bytes())
    }

    fn recover(&mut self, seed: u64) {
        self.memory.fail_flushes(false);
        let opened = match self.stop_and_open(seed) {
            Err(StoreError::Io(_)) => self.stop_and_open(1 + (seed >> 16) % 2).unwrap(),
            opened => opened.unwrap(),
        };
        self.memory.crash();
        assert!(opened.epoch >= self.synced_epoch, "a synced update was lost");
        self.epochs.truncate(opened.epoch as usize + 1);
        let (twins, replay_from) = self.epochs[opened.epoch as usize].clone();
        assert_eq!(
            opened.meta,
            Vec::from_iter((opened.epoch > 0).then(|| (meta_key(opened.epoch), vec![1])))
        );

        let replayed = self.records.partition_point(|(at, _)| *at < replay_from);
        assert!(self.records[replayed..].starts_with(&opened.records), "a record was invented");
        let lost = self.records.split_off(replayed + opened.records.len());
        assert!(lost.iter().all(|(at, _)| *at > self.flushed), "a flushed record was lost");
        for (at, record) in &opened.records {
            assert_eq!(read_record(&self.disk, *at).as_ref(), Ok(record));
        }
        twins.iter().for_each(|twin| twin.check(&self.disk, seed));

        (self.flushed, self.synced_epoch) = (opened.journal.end(), opened.epoch);
        (self.journal, self.twins) = (opened.journal, twins);
        (self.update, self.cleaner) = Default::default();
    }
}

fn meta_key(epoch: u64) -> Vec<u8> {
    vec![u8::MAX; epoch as usize]
}

fn run(ops: Vec<(Op, u64)>) {
    let mut node = Node::new();
    for (op, pick) in ops {
        match node.run(op, pick) {
            Err(StoreError::Io(_)) => node.recover(pick),
            result => result.unwrap(),
        }
    }
    node.recover(2);
    let mut scrubber = Scrubber::default();
    while scrubber.step(&node.disk).unwrap() {}

    // Once all is forgotten, nothing is left of it.
    let removals = node.twins.iter().map(|twin| Removal::Forget(twin.ns)).collect();
    Update { removals, replay_from: node.journal.end(), ..Update::default() }.run(&node.disk).unwrap();
    clean(&node.disk);
    assert_eq!(usage(&node.disk).unwrap().segments.len(), 1);
    assert!(node.memory.row_count() <= 2, "only the state and one row of the caller's stay");
}

fn holds(cases: u32) -> bool {
    let config = Config { cases, max_shrink_iters: 0, failure_persistence: None, ..Config::default() };
    let mut runner = TestRunner::new_with_rng(config, TestRng::deterministic_rng(RngAlgorithm::ChaCha));
    let test = |ops| {
        run(ops);
        Ok(())
    };
    runner.run(&ops(), test).is_ok()
}

proptest! {
    #[test]
    fn recovery_agrees_with_the_twin(ops in ops()) {
        run(ops);
    }
}

#[test]
fn random_work_reaches_the_rare_branches() {
    assert!(holds(60));
    let marks = take_marks();
    for mark in [
        "torn_tail_cut",
        "flush_failed",
        "new_segment",
        "extents_moved",
        "segment_removed",
        "start_kept",
        "ids_annexed",
        "dropped_bytes_erased",
    ] {
        assert!(marks.contains(&*format!("store.{mark}")), "{mark} was not reached");
    }
}

#[test]
fn each_rule_of_durability_is_needed() {
    for rule in
        ["store.open_flushes_tail", "store.index_synced_before_removal", "store.index_synced_before_erasure"]
    {
        assert!(!without_rule(rule, || holds(500)), "nothing broke without {rule}");
    }
}
