//! A group's log, with a payload on each line.
//!
//! The ledger is private to the client, which also needs Tokio and TLS, so its two pure files are compiled here.

#![allow(dead_code, reason = "only a worker calls some of the ledger")]

#[path = "../../crates/client/src/group/ledger.rs"]
mod ledger;
#[path = "../../crates/client/src/group/shares.rs"]
mod shares;

use keelway_format::Time;
use ledger::{Ledger, Record};
use shares::Shares;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Claim {
    fence: u64,
    shares: Shares,
}

fn reread(record: &Record) -> Record {
    serde_json::from_slice(&serde_json::to_vec(record).unwrap()).unwrap()
}

pub fn group(bytes: &[u8]) {
    let records = Vec::from_iter(
        bytes.split(|byte| *byte == b'\n').map(|line| serde_json::from_slice::<Record>(line).ok()),
    );
    let (mut ledger, mut restored) = (Ledger::default(), Ledger::restore(0, records.iter().flatten()));
    for (seq, record) in (1..).zip(records) {
        assert_eq!(record.as_ref().map(reread), record);
        for ledger in restored.iter_mut().chain([&mut ledger]) {
            ledger.take(seq, Time(100 * seq), record.clone());
            ledger.due("a");
        }
        let held =
            Vec::from_iter(ledger.claims_at(Time(0)).iter().flat_map(|(_, claim)| claim.shares.iter()));
        assert_eq!(Shares::collect(held.iter().copied()).iter().count(), held.len(), "a share is held twice");
    }
    let snapshot = Vec::from_iter(ledger.snapshot().iter().map(reread));
    assert_eq!(Ledger::restore(ledger.seq, snapshot.iter()), Some(ledger));
}

pub fn seed() -> Vec<u8> {
    let places = vec![keelway_protocol::Cursor { ns: Default::default(), seq: 7, root: None, era: 1 }];
    let claim = |worker: &str| Record::Claim { worker: worker.into(), lease_ms: 300, shares: Shares::ALL };
    let save = Record::Save { worker: "a".into(), fence: 1, places: places.clone(), done: true };
    let records =
        [claim("a"), claim("b"), save, Record::Leave { worker: "a".into() }, Record::Seek { places }];
    let lines = records
        .into_iter()
        .chain(Ledger::default().snapshot())
        .map(|record| serde_json::to_vec(&record).unwrap());
    Vec::from_iter(lines).join(&b'\n')
}
