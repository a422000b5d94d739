//! The bytes of each kind that 0.4.0 stored. Data folders hold them, so none may ever change.

use super::batch::{Batch, Header, Op, Section};
use super::ledger::Ledger;
use super::record::{Checkpoint, Origin, Record, Row, Seat, Step};
use keelway_format::{Charter, DiskId, Member, NsId, Prefix, PublicKey, Retention, Ticket, Time, encode};
use keelway_raft::{Base, Config, StartId};
use keelway_store::Pos;

#[test]
fn stored_kinds_keep_their_bytes() {
    let (ns, key, prefix) = (NsId([1; 32]), PublicKey([2; 32]), Prefix::nth(1, 3));
    let member = Member { number: 3, node: key, disk: DiskId([4; 16]) };
    let config = Config {
        generation: 5,
        voters: vec![member],
        rejoins: vec![(member, StartId([6; 16]))],
        ..Config::default()
    };
    let (seat, base) = (Seat { member, generation: 7 }, Base { index: 8, term: 9, config: config.clone() });
    let ledger =
        Ledger { time: Time(10), aim: vec![member], pinned: true, next_number: 11, ..Ledger::default() };
    let origin = Box::new(Origin { base: base.clone(), ledger: ledger.clone(), carved: vec![prefix] });
    let steps = [
        Step::Create(seat, origin.clone()),
        Step::Vote(Default::default()),
        Step::Entry { index: 12, term: 13, config: Some(Box::new(config)) },
        Step::Cut { from: 14 },
        Step::Restore(origin),
        Step::Retire,
        Step::Discard,
        Step::Abandon,
    ];
    let records = [
        Record::Replica(prefix, Step::Retire),
        Record::Import,
        Record::Needs { epoch: 15 },
        Record::Piece { offset: 16, is_last: true },
        Record::Copy(prefix, Step::Retire),
    ];
    let rows = [
        Row::Replica(prefix),
        Row::Carved(prefix),
        Row::Tombstone(prefix),
        Row::Handover(prefix, [17; 8]),
        Row::Roster,
        Row::Listing(key),
        Row::Posted(prefix),
        Row::Retained(ns),
        Row::App(key),
        Row::Unexplained(ns),
        Row::Floor(ns),
        Row::Inherited(ns),
        Row::FloorsSought,
        Row::Unwitnessed(prefix),
        Row::Admission([18; 8]),
        Row::Fallen,
        Row::Wish(ns),
        Row::RosterRoot,
        Row::Scrubbed,
        Row::LostListing(key),
        Row::Copied(prefix),
    ];
    let ops = [
        Op::Carve(prefix),
        Op::Aim(vec![member]),
        Op::Certify(Charter {
            committee: prefix,
            generation: 19,
            members: vec![member],
            outgoing: Vec::new(),
        }),
        Op::Record(Vec::new()),
        Op::Pin,
        Op::Trim { ns, floor: 20, retention: Retention { max_age_ms: Some(21), max_bytes: None } },
        Op::OldThrough { ns, seq: 22 },
        Op::Ticket(Box::new(Ticket::draft(key, Time(23), Time(24)))),
        Op::Unsure { width_ms: 25 },
        Op::Sure,
        Op::Narrower { width_ms: 26 },
    ];
    let checkpoint = Checkpoint { seat, vote: Default::default(), base, ledger, tail: vec![Pos(27)] };
    let mut header = Header::default();
    (header.time, header.sections) = (Time(28), vec![Section::new(ns, 29, Time(28))]);
    let batch = Batch::new(header, Default::default()).data.to_vec();

    let all = steps.iter().map(encode).chain(records.iter().map(encode)).chain(rows.iter().map(encode));
    let all = all.chain(ops.iter().map(encode)).chain([encode(&checkpoint), batch]);
    let lines =
        Vec::from_iter(all.map(|bytes| String::from_iter(bytes.iter().map(|byte| format!("{byte:02x}")))));
    assert_eq!(lines, Vec::from_iter(include_str!("pinned.hex").lines()));
}
