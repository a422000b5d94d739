//! Measures the store on a real disk, with no network and no signatures.
//!
//! - `workloads FOLDER idle 0`: an empty node.
//! - `workloads FOLDER quiet NAMESPACES`: creates them at 50,000 a second, loads some, writes to some.
//! - `workloads FOLDER auction SECONDS`: five nodes each take 40,000 entries a second.
//! - `workloads FOLDER bulk GIGABYTES`: one node takes entries at 100 MB/s, and reads them back.

use bytes::Bytes;
use keelway_format::*;
use keelway_store::*;
use std::path::Path;
use std::sync::mpsc;
use std::time::{Duration, Instant};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const UPDATES_PER_SECOND: u64 = 4;
/// So that a restart has little to replay.
const CHECKPOINT_EVERY_UPDATES: usize = 4;
const BATCHES_PER_FLUSH: u64 = 32;
const PAYLOAD_BYTES: usize = 256;

fn mix(number: u64) -> Hash {
    leaf_hash(number, Time(0), &Hash::default())
}

/// Makes runs. Their hashes and IDs are as random as real ones, but are not those of the bytes.
#[derive(Default)]
struct Namespace {
    ns: NsId,
    tree: Frontier,
}

impl Namespace {
    fn new(number: u64) -> Self {
        Self { ns: NsId(mix(number).0), ..Self::default() }
    }

    fn grow(&mut self, journal: &mut Journal, count: u32, time: Time) -> Growth {
        let (ns, first) = (self.ns, self.tree.size() + 1);
        let key = PublicKey(ns.0);
        let action = match first {
            1 => Action::Create(Box::new(FirstPolicy::plain(ns, key, "a quiet namespace"))),
            _ => Action::data(vec![7; PAYLOAD_BYTES]),
        };
        let body = Body::new(ns, WriteId::Auto { deadline: time, nonce: first }, action);
        let write = Write { body, signers: Signers::Key(key, Signature([2; 64])) };
        let run = Run { time, count, writes: Bytes::from(encode(&write).repeat(count as usize)) };
        let extent = Extent::of(&run, first, journal.append(&[0; 64], run.writes.clone()).plus(64));
        let (mut subtrees, mut ids) = (Vec::new(), Vec::new());
        for seq in first..first + Seq::from(count) {
            let leaf = leaf_hash(seq, time, &Hash(ns.0));
            self.tree.push_subtree(0, leaf, |subtree, hash| {
                subtrees.extend((subtree.level >= TILE_LEVEL).then_some((subtree, *hash)));
            });
            let key = IdKey { bucket: Some(Bucket::of(time)), fingerprint: Fingerprint(leaf.short()) };
            ids.push((key, Seen { seq, content: leaf.short() }));
        }
        let policy = Vec::from_iter((first == 1).then_some(Entry { seq: 1, time, write }));
        Growth { ns, tree: self.tree.clone(), extent, subtrees, ids, policy }
    }
}

fn open_node(folder: &Path) -> (Disk, Journal) {
    let start = Instant::now();
    let disk = keelway_disk::open(&folder.join("data"), Path::new("/dev/shm/keelway-workloads")).unwrap();
    let index_ms = start.elapsed().as_millis();
    if disk_id(&disk) == Err(StoreError::Empty) {
        init(
            &disk,
            DiskId(
                FirstPolicy::plain(NsId::default(), PublicKey::default(), &folder.to_string_lossy()).id().0
                    [..16]
                    .try_into()
                    .unwrap(),
            ),
        )
        .unwrap();
    }
    let journal = open(&disk, [2; 16]).unwrap().journal;
    println!("opened in {} ms, {index_ms} of them for the index", start.elapsed().as_millis());
    (disk, journal)
}

fn spread(what: &str, mut waits: Vec<Duration>) {
    waits.sort_unstable();
    let [p50, p99, max] = [50, 99, 100].map(|at| waits[(waits.len() - 1) * at / 100]);
    println!("{what}: p50 {p50:.1?} p99 {p99:.1?} max {max:.1?}");
}

fn timed<T>(waits: &mut Vec<Duration>, work: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = work();
    waits.push(start.elapsed());
    result
}

fn time_each(what: &str, count: u64, mut work: impl FnMut(u64)) {
    let mut waits = Vec::new();
    (0..count).for_each(|turn| timed(&mut waits, || work(turn)));
    spread(what, waits);
}

fn print_process() {
    let text = ["status", "io"].map(|name| std::fs::read_to_string(format!("/proc/self/{name}")).unwrap());
    let wanted =
        |line: &&str| ["RssAnon", "VmHWM", "Threads", "wchar"].iter().any(|name| line.starts_with(name));
    let words: Vec<&str> =
        text.iter().flat_map(|text| text.lines()).filter(wanted).flat_map(str::split_whitespace).collect();
    println!("{}", words.join(" "));
}

/// Appends batches on a schedule, with updates on a thread of their own. A batch's wait counts from
/// when it was due until it is durable.
fn drive(
    disk: &Disk,
    journal: &mut Journal,
    batches_per_second: u64,
    batches: u64,
    mut batch: impl FnMut(&mut Journal, u64, Time) -> Vec<Growth>,
) {
    let (updates, waiting) = mpsc::sync_channel::<Update>(1);
    let (start, from) = (Instant::now(), journal.end());
    let (mut waits, mut growths) = (Vec::new(), Vec::new());
    std::thread::scope(|scope| {
        scope.spawn(|| {
            let mut waits = Vec::new();
            for (turn, update) in waiting.into_iter().enumerate() {
                let checkpoint = turn % CHECKPOINT_EVERY_UPDATES == 0;
                timed(&mut waits, || Update { checkpoint, ..update }.run(disk).unwrap());
                while disk.index.needs_tending() {
                    disk.index.tend().unwrap();
                }
            }
            spread("update", waits);
        });
        let due = |turn: u64| Duration::from_micros(turn * 1_000_000 / batches_per_second);
        let (mut turn, mut updated) = (0, 0);
        while turn < batches {
            std::thread::sleep(due(turn).saturating_sub(start.elapsed()));
            let (first, now) = (turn, start.elapsed());
            while turn < batches.min(first + BATCHES_PER_FLUSH) && due(turn) <= now {
                growths.extend(batch(journal, turn, Time(due(turn).as_millis() as u64)));
                turn += 1;
            }
            let replay_from = journal.take().unwrap().run(disk).unwrap();
            waits.extend((first..turn).map(|turn| start.elapsed() - due(turn)));
            if turn - updated >= batches_per_second / UPDATES_PER_SECOND || turn == batches {
                updates
                    .send(Update { growths: std::mem::take(&mut growths), replay_from, ..Update::default() })
                    .unwrap();
                updated = turn;
            }
        }
        drop(updates);
    });
    let p99 = |second: &mut [Duration]| *second.select_nth_unstable(second.len() * 99 / 100).1;
    let worst = waits.chunks_mut(batches_per_second as usize).map(p99).max().unwrap();
    let (reached, megabytes) =
        (batches as f64 / start.elapsed().as_secs_f64(), (journal.end().0 - from.0) / 1_000_000);
    spread(&format!("{megabytes} MB in {reached:.0} batches/s, worst second's p99 {worst:.1?}"), waits);
}

fn quiet(folder: &Path, count: u64) {
    let (disk, mut journal) = open_node(folder);
    let create = |journal: &mut Journal, turn: u64, time| {
        (0..100).map(|at| Namespace::new(turn * 100 + at).grow(journal, 1, time)).collect()
    };
    drive(&disk, &mut journal, 500, count / 100, create);
    print_process();
    let any = |turn: u64| u64::from_le_bytes(mix(turn).short()) % count;
    let load = |number| load(&disk, Namespace::new(number).ns, Bucket(0)).unwrap().tree;
    time_each("load of a quiet namespace", 50_000, |turn| assert_eq!(load(any(turn)).size(), 1));
    time_each("load of an absent one", 50_000, |turn| assert_eq!(load(count + turn).size(), 0));
    println!("10,000 writes a second, each to another namespace:");
    drive(&disk, &mut journal, 500, 2500.min(count / 20), |journal, turn, time| {
        let wake = |number| Namespace { tree: load(number), ..Namespace::new(number) }.grow(journal, 1, time);
        (turn * 20..turn * 20 + 20).map(wake).collect()
    });
}

fn hot(folder: &Path, batches_per_second: u64, count: u32, batches: u64) -> (Disk, Namespace) {
    let ((disk, mut journal), mut room) = (open_node(folder), Namespace::new(0));
    drive(&disk, &mut journal, batches_per_second, batches, |journal, turn, time| {
        vec![room.grow(journal, if turn == 0 { 1 } else { count }, time)]
    });
    (disk, room)
}

fn read_back(disk: &Disk, Namespace { ns, tree }: Namespace) {
    let (start, mut from) = (Instant::now(), 1);
    while from <= tree.size().min(3_000_000) {
        from += read(disk, ns, from, u32::MAX, &tree)
            .unwrap()
            .runs
            .iter()
            .map(|run| Seq::from(run.count))
            .sum::<Seq>();
    }
    println!("read {:.0} entries/s", from as f64 / start.elapsed().as_secs_f64());
    let any = |turn| 1 + u64::from_le_bytes(mix(turn).short()) % tree.size();
    time_each("read of one entry", 2000, |turn| drop(read(disk, ns, any(turn), 1, &tree).unwrap()));
    let key = |turn| IdKey { bucket: Some(Bucket(turn % 20)), fingerprint: Fingerprint([0; 16]) };
    time_each("search for an old ID", 200, |turn| drop(find_ids(disk, ns, &[key(turn)]).unwrap()));
    let last = read_runs(disk, ns, tree.size(), tree.size(), 1).unwrap()[0].time;
    let horizon = Bucket::of(Time(last.0.saturating_sub(30_000)));
    time_each("load", 3, |_| drop(load(disk, ns, horizon).unwrap()));
}

fn main() {
    let args: Vec<String> = std::env::args().collect();
    let (folder, amount) = (Path::new(&args[1]), args[3].parse::<u64>().unwrap());
    let node = |number: u32| folder.join(number.to_string());
    match args[2].as_str() {
        "quiet" => quiet(&node(0), amount),
        "auction" => std::thread::scope(|scope| {
            for number in 0..5 {
                scope.spawn(move || hot(&node(number), 1500, 27, 1500 * amount));
            }
        }),
        "bulk" => {
            let (disk, room) = hot(&node(0), 500, 500, amount * 5000);
            print_process();
            read_back(&disk, room);
        }
        _ => {}
    }
    let _reopened = open_node(&node(0));
    print_process();
}
