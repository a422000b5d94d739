//! Times the checker on one thread: `check_speed [WRITES]`, each of 256 bytes, with 20 full readers.

use keelway_check::{Checker, ClientId, Logged, Outcome, Record, WriteDigest};
use keelway_format::*;
use std::time::{Duration, Instant};

const READERS: usize = 20;
const PAGE: usize = 2048;

fn timed<T>(total: &mut Duration, work: impl FnOnce() -> T) -> T {
    let started = Instant::now();
    let result = work();
    *total += started.elapsed();
    result
}

fn main() {
    let writes: Seq = std::env::args().nth(1).map_or(12_000_000, |text| text.parse().expect("a number"));
    let (network, owner) = (NsId([1; 32]), SecretKey::from_seed([2; 32]).public());
    let first = FirstPolicy::plain(network, owner, "auction");
    let (ns, data) = (first.id(), Action::data(vec![7; 256]));
    // The checker does not verify the signatures of writes that it was told were sent.
    let entry = |seq: Seq| {
        let action = if seq == 1 { Action::Create(Box::new(first.clone())) } else { data.clone() };
        let body = Body::new(ns, WriteId::Auto { deadline: Time(1), nonce: seq }, action);
        Entry { seq, time: Time(0), write: Write { body, signers: Signers::Key(owner, Signature([0; 64])) } }
    };
    let pages =
        || (1..=writes).step_by(PAGE).map(|from| (from..=writes).take(PAGE).map(entry).collect::<Vec<_>>());
    let [mut reading, mut sorting, mut hashing, mut walking, mut judging] = [Duration::ZERO; 5];

    let (mut record, mut read) = (Record::default(), Record::default());
    let reader = read.reader(ClientId(0), ns, Some(owner), Some(1));
    for page in pages() {
        timed(&mut reading, || read.read(reader, &page));
        for Entry { seq, write, .. } in page {
            record.exchanged(ns, WriteDigest::of(&Hashed::new(write)), Outcome::Saved(seq));
        }
    }
    (0..READERS).for_each(|_| record.merge(read.clone()));

    let checker = timed(&mut sorting, || Checker::new(network, record));
    let mut log = checker.log(ns);
    for page in pages() {
        let page: Vec<Logged> = timed(&mut hashing, || page.into_iter().map(Logged::from).collect());
        timed(&mut walking, || page.iter().for_each(|entry| log.push(entry)));
    }
    timed(&mut judging, || log.finish());
    println!("{}", checker.finish());
    println!(
        "one reader {reading:.1?}, sort {sorting:.1?}, hash {hashing:.1?}, walk {walking:.1?}, judge {judging:.1?}"
    );
}
