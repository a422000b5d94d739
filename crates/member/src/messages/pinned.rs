//! The bytes of each kind that 0.4.0 stored, and the tags of all since. None may ever change.

use super::batch::{Batch, Header, Op, Section};
use super::ledger::Ledger;
use super::record::{Checkpoint, Origin, Progress, Record, Row, Seat, Step};
use borsh::BorshDeserialize;
use keelway_format::{self as format, recovery, wire};
use keelway_format::{Charter, DiskId, Member, NsId, Prefix, PublicKey, Retention, Ticket, Time, encode};
use keelway_log::audit;
use keelway_raft::{Base, Config, StartId};
use keelway_recover::backup;
use keelway_roster as roster;
use keelway_store::Pos;
use std::collections::BTreeMap;
use std::fmt::Debug;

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

/// The names of an enum's variants, by their tags. Each is decoded from a tag and plain filling.
fn kinds<T: BorshDeserialize + Debug>() -> Vec<String> {
    let name = |tag: u8| {
        let fillings = [&[][..], &[1], &[1, 0, 0, 0], &[0, 1]];
        let value = fillings
            .iter()
            .find_map(|start| T::deserialize(&mut &[&[tag], *start, &[0; 4096]].concat()[..]).ok())?;
        Some(String::from_iter(format!("{value:?}").chars().take_while(char::is_ascii_alphanumeric)))
    };
    (0..64).map(|tag| name(tag).unwrap_or_else(|| "?".into())).collect()
}

/// Data folders, backups, logs and released clients go by these tags. A new variant goes last, and into `pinned.txt`
/// by the time that it is released.
#[test]
fn stored_and_client_facing_kinds_keep_their_tags() {
    macro_rules! listed {
        ($($kind:ty),*) => { BTreeMap::from([$((stringify!($kind), kinds::<$kind>())),*]) };
    }
    let found = listed!(
        Record,
        Step,
        Row,
        Progress,
        Op,
        roster::Record,
        roster::Standing,
        backup::Note,
        wire::Request,
        wire::Query,
        wire::Reply,
        recovery::Step,
        recovery::Answer,
        recovery::Stage,
        format::Verdict,
        format::Refusal,
        format::NotYet,
        format::Decline,
        format::Action,
        format::Change,
        format::Setting,
        format::Role,
        format::Grants,
        format::Order,
        format::WriteId,
        format::Signers,
        format::Author,
        format::Network,
        audit::Record
    );
    let pinned =
        Vec::from_iter(include_str!("pinned.txt").lines().map(|line| Vec::from_iter(line.split(' '))));
    assert_eq!(pinned.len(), found.len());
    for line in pinned {
        assert_eq!(found[line[0]][..line.len() - 1], line[1..], "{}", line[0]);
    }
}
