//! Measures what one write costs a member's index: `costs FOLDER KIND MILLIONS`.
//!
//! - `auto`: one namespace at 500,000 writes a second, with automatic IDs.
//! - `named`: one namespace with named IDs, each looked up first.
//! - `spread`: writes in turn to 200,000 namespaces, 10,000 to an update, each loaded first.
//! - `heads`: the same, with a certified head for each write, from batches of 32 writes and three signers.
//!
//! The bytes are those written beside the journal. The processor time covers look-ups, flushes, updates,
//! checkpoints and merges, but not the making of the writes.

use keelway_format::*;
use keelway_store::*;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const NAMESPACES: u64 = 200_000;
const REPORTS: u64 = 5;
const LIFETIME_MS: u64 = 30_000;

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Auto,
    Named,
    Spread,
}

fn mix(number: u64) -> Hash {
    leaf_hash(number, Time(0), &Hash::default())
}

fn field(file: &str, name: &str) -> f64 {
    let text = std::fs::read_to_string(format!("/proc/self/{file}")).unwrap();
    let line = text.lines().find_map(|line| line.strip_prefix(name)).unwrap();
    line.split_whitespace().next().unwrap().parse().unwrap()
}

/// Runs `work`, and adds its processor time to `total`. The store has no threads of its own.
fn timed<T>(total: &mut Duration, work: impl FnOnce() -> T) -> T {
    let now =
        || Duration::try_from(rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime)).unwrap();
    let (start, result) = (now(), work());
    *total += now() - start;
    result
}

fn grow(journal: &mut Journal, ns: NsId, tree: &mut Frontier, count: u32, time: Time, kind: Kind) -> Growth {
    let (first, key) = (tree.size() + 1, PublicKey(ns.0));
    let write = |action| Write {
        body: Body::new(ns, WriteId::Auto { deadline: time, nonce: first }, action),
        signers: Signers::Key(key, Signature([2; 64])),
    };
    let create = (first == 1).then(|| write(Action::Create(Box::new(FirstPolicy::plain(ns, key, "a name")))));
    let bytes = match kind {
        Kind::Spread => encode(&create.clone().unwrap_or_else(|| write(Action::data(vec![7; 256])))),
        _ => vec![0; 8 * count as usize],
    };
    let run = Run { time, count, writes: bytes.into() };
    let extent = Extent::of(&run, first, journal.append(&[], run.writes.clone()));
    let (mut subtrees, mut ids) = (Vec::new(), Vec::new());
    for seq in first..first + Seq::from(count) {
        let leaf = leaf_hash(seq, time, &Hash(ns.0));
        tree.push_subtree(0, leaf, |at, hash| {
            subtrees.extend((at.level >= TILE_LEVEL).then_some((at, *hash)))
        });
        let bucket = (kind != Kind::Named).then(|| Bucket::of(time.plus_ms(LIFETIME_MS)));
        ids.push((
            IdKey { bucket, fingerprint: Fingerprint(leaf.short()) },
            Seen { seq, content: leaf.short() },
        ));
    }
    let policy = Vec::from_iter(create.map(|write| Entry { seq: 1, time, write }));
    Growth { ns, tree: tree.clone(), extent, subtrees, ids, policy }
}

/// The certificates are not signed, since the store checks none.
fn heads(growths: &[Growth]) -> Vec<Certified<Head>> {
    let of_batch = |batch: &[Growth]| {
        let head = |one: &Growth| {
            let (size, root) = (one.tree.size(), one.tree.root());
            Head { ns: one.ns, size, root, policy_hash: mix(0), time: one.extent.time }
        };
        let tree = ItemTree::new(batch.iter().flat_map(|one| [one.tree.root(), head(one).leaf()]).collect());
        let statement =
            Statement { committee: Prefix::default(), generation: 0, term: 1, index: 1, root: tree.root() };
        let certificate = Arc::new(Certificate { statement, signatures: vec![(0, Signature([2; 64])); 3] });
        let certified = |(position, one)| Certified {
            item: head(one),
            position,
            proof: tree.prove([position]),
            certificate: certificate.clone(),
        };
        Vec::from_iter((1..).step_by(2).zip(batch).map(certified))
    };
    growths.chunks(32).flat_map(of_batch).collect()
}

fn main() {
    let args: Vec<String> = std::env::args().collect();
    let (folder, millions) = (Path::new(&args[1]), args[3].parse::<f64>().unwrap());
    // A node begins a checkpoint after each 32 MiB of journal, which is so many updates of real entries.
    let (kind, each, gap_ms, checkpoint_every) = match args[2].as_str() {
        "auto" => (Kind::Auto, 16_384, 33, 10),
        "named" => (Kind::Named, 16_384, 33, 10),
        _ => (Kind::Spread, 10_000, 250, 8),
    };
    let open_disk = || keelway_disk::open(&folder.join("data"), &folder.join("notes")).unwrap();
    let disk = open_disk();
    init(&disk, DiskId([1; 16])).unwrap();
    let mut journal = open(&disk, [2; 16]).unwrap().journal;
    let per_report = ((millions * 1e6) as u64 / each).div_ceil(REPORTS);
    let (hot, mut tree, mut time) = (NsId(mix(0).0), Frontier::default(), Time(1_800_000_000_000));
    for report in 0..REPORTS {
        let ([mut looking, mut flushing, mut filing, mut tending], mut other_bytes) =
            ([Duration::ZERO; 4], field("io", "wchar:"));
        for turn in report * per_report..(report + 1) * per_report {
            time = time.plus_ms(gap_ms);
            let growths: Vec<Growth> = if kind == Kind::Spread {
                let namespaces =
                    (turn * each..(turn + 1) * each).map(|number| NsId(mix(number % NAMESPACES).0));
                let (namespaces, load) =
                    (Vec::from_iter(namespaces), |ns: &NsId| load(&disk, *ns, Bucket::of(time)));
                let trees = timed(&mut looking, || {
                    Vec::from_iter(namespaces.iter().map(|ns| load(ns).unwrap().tree))
                });
                namespaces
                    .into_iter()
                    .zip(trees)
                    .map(|(ns, mut tree)| grow(&mut journal, ns, &mut tree, 1, time, kind))
                    .collect()
            } else {
                vec![grow(&mut journal, hot, &mut tree, each as u32, time, kind)]
            };
            if kind == Kind::Named {
                let keys = Vec::from_iter(growths[0].ids.iter().map(|id| id.0));
                timed(&mut looking, || find_ids(&disk, hot, &keys).unwrap());
            }
            let flush = journal.take().unwrap();
            other_bytes += flush.bytes() as f64;
            let replay_from = timed(&mut flushing, || flush.run(&disk).unwrap());
            let checkpoint = (turn + 1) % checkpoint_every == 0;
            let heads = if args[2] == "heads" { heads(&growths) } else { Vec::new() };
            timed(&mut filing, || {
                Update { growths, heads, replay_from, checkpoint, ..Update::default() }.run(&disk).unwrap()
            });
            while disk.index.needs_tending() {
                timed(&mut tending, || disk.index.tend().unwrap());
            }
        }
        let writes = (per_report * each) as f64;
        let [look, flush, file, tend] =
            [looking, flushing, filing, tending].map(|time| time.as_secs_f64() * 1e6 / writes);
        let (bytes, peak_mib) =
            ((field("io", "wchar:") - other_bytes) / writes, field("status", "VmHWM:") / 1024.0);
        println!(
            "{:>10} writes: {:.2} µs (look-up {look:.2}, flush {flush:.2}, update {file:.2}, upkeep {tend:.2}), {bytes:.0} bytes, peak {peak_mib:.0} MiB",
            (report + 1) * per_report * each,
            look + flush + file + tend,
        );
    }
    if kind != Kind::Spread {
        let bucket = (kind == Kind::Auto).then(|| Bucket::of(time.plus_ms(LIFETIME_MS / 2)));
        let absent =
            Vec::from_iter((0..1000).map(|at| IdKey { bucket, fingerprint: Fingerprint(mix(at).short()) }));
        for (what, count) in [("one absent ID", 1), ("1,000 absent IDs", 1000)] {
            let start = Instant::now();
            find_ids(&disk, hot, &absent[..count]).unwrap();
            println!("{what}: {:.1?}", start.elapsed());
        }
    }
    drop(disk);
    let (start, disk) = (Instant::now(), open_disk());
    open(&disk, [3; 16]).unwrap();
    load(&disk, hot, Bucket::of(time)).unwrap();
    println!("opened, and loaded a namespace: {:.1?}", start.elapsed());
}
