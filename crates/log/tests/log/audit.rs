//! An export proves itself, or the verifier names where it stops doing so.

use crate::room::*;
use crate::support::{Quorum, move_away};
use keelway_format::*;
use keelway_log::audit::{self, AuditError, Chunk, ExportWriter, Progress, Record, Report, Summary};
use keelway_log::{BadEntry, Decision, Fault};
use std::sync::Arc;

/// 30 entries. Key 7 is revoked at 3, and entries from 4 on are key 6's bids, a second apart.
fn auction() -> Room {
    let mut room = Room::new();
    room.must(&[OWNER], grant(Role::Writer, &[6, 7]));
    room.must(&[OWNER], revoke(&[7], Grants::Stand));
    for seq in 4..=30 {
        room.time = room.time.plus_ms(1000);
        room.must(&[6], Action::data(format!("bid number {seq:02}")));
    }
    room
}

fn summary(room: &Room, file: &[u8]) -> Summary {
    let Report::Export(summary) = verify(room.network(), file).unwrap() else { panic!("not an export") };
    summary
}

fn edited(file: &[u8], edit: impl FnOnce(&mut Vec<Record>)) -> Vec<u8> {
    let (start, rest) = file.split_at(audit::MAGIC.len() + 2);
    let mut records =
        decode_all::<Vec<u8>>(rest).unwrap().iter().map(|bytes| decode(bytes).unwrap()).collect();
    edit(&mut records);
    start.iter().copied().chain(records.iter().flat_map(|record| encode(&encode(record)))).collect()
}

fn first_bad(room: &Room, file: &[u8]) -> Option<Seq> {
    verify(room.network(), file).unwrap_err().first_bad_entry()
}

#[test]
fn an_export_spans_a_move_while_the_namespace_grows() {
    let mut room = auction();
    let head = room.head();
    let mut writer = ExportWriter::new(Vec::new(), &room.directory, &head, 1, &[]).unwrap();
    writer.page(&room.page(1, 10), &room.directory).unwrap();
    move_away(room.network()).into_iter().for_each(|handover| room.directory.restore(handover));
    room.quorum = Quorum::new(room.network(), 2, &[3, 4]);
    room.must(&[6], bid());
    assert_eq!(writer.query(), Some(wire::Query::Read { from: 11, limit: 20 }));
    assert!(writer.page(&room.page(12, 30), &room.directory).is_err());
    assert!(writer.page(&room.page(11, 31), &room.directory).is_err());
    writer.page(&room.page(11, 30), &room.directory).unwrap();
    let file = writer.finish().unwrap();

    let mut progress = Vec::new();
    let check = |chunks: Vec<Chunk>| chunks.into_iter().map(Chunk::check).collect();
    audit::verify(room.network(), &file[..], check, |Progress { done, total }| progress.push((done, total)))
        .unwrap();
    progress.dedup();
    assert_eq!(progress, [(0, 30), (10, 30), (30, 30)]);
    assert_eq!(summary(&room, &file).head, head.item);

    let orphaned = edited(&file, |records| records.retain(|record| !matches!(record, Record::Handover(_))));
    assert_eq!(first_bad(&room, &orphaned), Some(11));
    assert!(
        matches!(verify(NsId([9; 32]), &file), Err(AuditError::OtherNetwork(id)) if id == room.network())
    );
}

#[test]
fn writers_can_be_checked_after_a_trim_and_after_a_delete() {
    let mut room = auction();
    room.must(&[OWNER], Action::change(Change::Trim { floor: 20 }));
    let file = room.export(20, 5);
    let proved = summary(&room, &file);
    assert_eq!((proved.first, proved.policy.unwrap().revoked_at(&public(7))), (20, Some(3)));
    let forgiving = edited(&file, |records| {
        let Record::Policy(entries) = &mut records[2] else { panic!("not policy entries") };
        entries.pop();
    });
    assert_eq!(first_bad(&room, &forgiving), Some(1));

    let at = room.must(&[OWNER], Action::change(Change::Delete));
    assert_eq!(summary(&room, &room.export(at + 1, 5)).policy.unwrap().deleted_at(), Some(at));
}

#[test]
fn an_export_leaves_out_only_what_its_policy_allowed_to_go() {
    let mut room = auction();
    let starts_at = |room: &Room, first| verify(room.network(), &room.export(first, 5)).is_ok();
    assert_eq!([1, 2, 5, 31].map(|first| starts_at(&room, first)), [true, false, false, false]);
    room.must(&[OWNER], Action::change(Change::Trim { floor: 20 }));
    assert_eq!(first_bad(&room, &room.export(21, 5)), Some(20));
    room.must(&[OWNER], keep_for_a_day());
    assert!(starts_at(&room, 33));
    let lifted = room.must(&[OWNER], Action::change(Change::SetRetention(Retention::default())));
    room.must(&[6], bid());
    assert_eq!([lifted, lifted + 2].map(|first| starts_at(&room, first)), [true, false]);
}

#[test]
fn an_altered_payload_is_named_exactly() {
    let room = auction();
    let mut file = room.export(1, 8);
    for seq in [29, 13, 12] {
        let at = file.windows(13).position(|bytes| bytes == format!("bid number {seq}").as_bytes()).unwrap();
        file[at] = b'B';
        let message = verify(room.network(), &file).unwrap_err().to_string();
        assert_eq!(message, format!("entry {seq} is bad: a signature does not match the write"));
    }
}

#[test]
fn dropped_reordered_and_restamped_entries_are_found() {
    let room = auction();
    let file = room.export(1, 10);
    let in_second_page = |edit: fn(&mut Vec<Run>)| {
        edited(&file, |records| {
            let Record::Page(page) = &mut records[3] else { panic!("not a page") };
            edit(&mut Arc::make_mut(page).runs);
        })
    };
    assert_eq!(first_bad(&room, &edited(&file, |records| drop(records.remove(3)))), Some(11));
    assert_eq!(first_bad(&room, &edited(&file, |records| records.swap(3, 4))), Some(11));
    assert_eq!(first_bad(&room, &edited(&file, |records| drop(records.pop()))), Some(21));
    assert_eq!(first_bad(&room, &in_second_page(|runs| drop(runs.remove(4)))), Some(11));
    assert_eq!(first_bad(&room, &in_second_page(|runs| runs[4].time.0 += 1)), Some(11));
    assert_eq!(first_bad(&room, &in_second_page(|runs| runs.swap(4, 5))), Some(16));
    assert_eq!(first_bad(&room, &in_second_page(|runs| runs[4].writes.truncate(50))), Some(15));
}

#[test]
fn no_cut_and_no_flipped_bit_changes_what_a_file_proves() {
    let mut room = Room::new();
    room.must(&[7], room.invited(OWNER, 7, false));
    room.must(&[7], bid());
    room.must(&[OWNER], Action::change(Change::Trim { floor: 3 }));
    let file = room.export(3, 1);
    for at in 0..file.len() {
        assert!(verify(room.network(), &file[..at]).is_err(), "cut at {at}");
        let mut flipped = file.clone();
        flipped[at] ^= 1 << (at % 8);
        // A proof's count of items is the one field that has other values with the same meaning.
        if verify(room.network(), &flipped).is_ok() {
            assert_eq!(file[at..at + 8], encode(&(3u32, 2u32)), "flip at {at}");
            assert_eq!(summary(&room, &flipped).head, room.head().item);
        }
    }
}

#[test]
fn what_a_lying_committee_certifies_is_still_caught() {
    let mut room = auction();
    let expired = room.entries[3].write.clone();
    room.time = room.time.plus_ms(10_000);
    let name = WriteId::from_text("lot 7", room.time);
    let named = sign(Body { id: name, ..room.body(bid()) }, &[6]);
    assert_eq!(room.offer(&named), Decision::Accept);
    let unsaved = room.write(&[6], bid());
    let forged = Write { body: room.body(bid()), ..unsaved.clone() };
    let lies = [
        (room.write(&[7], bid()), Fault::Refused(Refusal::Revoked { at: 3 })),
        (room.write(&[8], bid()), Fault::NotAllowed(NotYet::NotWriter)),
        (room.write(&[8], room.invited(6, 8, false)), Fault::NotAllowed(NotYet::NotEntitled)),
        (room.entries[29].write.clone(), Fault::Duplicate { of: 30 }),
        (named, Fault::Duplicate { of: 31 }),
        (room.write(&[OWNER], room.create()), Fault::Duplicate { of: 1 }),
        (expired, Fault::Refused(Refusal::Expired { now: room.time })),
        (forged, Fault::Refused(Refusal::BadSignature)),
        (unsaved.stripped(), Fault::NoPayload),
        (sign(Body { ns: NsId([9; 32]), ..room.body(bid()) }, &[6]), Fault::OtherNamespace),
        (
            sign(Body { order: Order::After(unsaved.body.id), ..room.body(bid()) }, &[6]),
            Fault::NotAllowed(NotYet::PredecessorMissing),
        ),
    ];
    for (write, fault) in lies {
        let mut room = room.clone();
        let expected = BadEntry { seq: room.force(&write), fault };
        room.must(&[6], bid());
        let error = verify(room.network(), &room.export(1, 7)).unwrap_err();
        assert!(matches!(&error, AuditError::Entry(bad) if *bad == expected), "{error} is not {expected}");
    }
}

#[test]
fn a_predecessor_that_is_out_of_sight_is_counted() {
    let mut room = auction();
    room.time = room.time.plus_ms(10_000);
    for predecessor in [4, 30] {
        let after = Some(room.entries[predecessor - 1].write.body.id);
        let write = sign(Body { order: after.into(), ..room.body(bid()) }, &[6]);
        assert_eq!(room.offer(&write), Decision::Accept);
    }
    room.must(&[OWNER], keep_for_a_day());
    assert_eq!([1, 31].map(|first| summary(&room, &room.export(first, 9)).unseen_predecessors), [1, 2]);
}

#[test]
fn pages_of_another_history_do_not_add_up_to_the_head() {
    let (mut room, mut rival) = (auction(), auction());
    room.must(&[6], Action::data("mine"));
    rival.must(&[6], Action::data("theirs"));
    let mut writer = ExportWriter::new(Vec::new(), &room.directory, &room.head(), 1, &[]).unwrap();
    writer.page(&rival.page(1, 31), &room.directory).unwrap();
    assert_eq!(first_bad(&room, &writer.finish().unwrap()), Some(1));
}

#[test]
fn a_receipt_is_a_small_file_that_holds_only_for_its_write() {
    let room = auction();
    let [write, other] = [3, 4].map(|at| &room.entries[at].write);
    let receipt = room.receipt(4, write, Verdict::Saved(4));
    let file = audit::receipt_file(&room.directory, &receipt, Some(write));
    assert!(file.len() < 2048);
    let Ok(Report::Receipt { receipt: proved, write: shown, era: 0, stamp: None }) =
        verify(room.network(), &file)
    else {
        panic!("no receipt")
    };
    assert_eq!((proved, shown.as_deref()), (receipt.item, Some(write)));

    let renumbered =
        Certified { item: Receipt { verdict: Verdict::Saved(5), ..receipt.item }, ..receipt.clone() };
    for (receipt, write) in [(&receipt, Some(other)), (&renumbered, None)] {
        let file = audit::receipt_file(&room.directory, receipt, write);
        assert!(matches!(verify(room.network(), &file), Err(AuditError::Proof(ProofError::NotUnderRoot))));
    }
}

#[test]
fn other_files_are_told_apart_from_damaged_ones() {
    let network = Room::new().network();
    assert!(matches!(verify(network, b""), Err(AuditError::NotKeelway)));
    assert!(matches!(verify(network, b"a letter to the auctioneer"), Err(AuditError::NotKeelway)));
    assert!(matches!(verify(network, b"keelway\0\x02\0"), Err(AuditError::Version(2))));
    assert!(matches!(
        verify(network, b"keelway\0\x01\0\xff\xff\xff\xff"),
        Err(AuditError::Damaged { next: None })
    ));
}

fn range(room: &Room, first: Seq, last: Seq) -> Vec<u8> {
    let policy = room.policy_entries();
    let mut writer =
        ExportWriter::of_range(Vec::new(), &room.directory, &room.head(), first..=last, &policy).unwrap();
    for from in (first..=last).step_by(4) {
        writer.page(&room.page(from, last.min(from + 3)), &room.directory).unwrap();
    }
    writer.finish().unwrap()
}

#[test]
fn any_range_proves_just_its_entries_and_none_can_be_cut_or_passed_off_as_whole() {
    let mut room = auction();
    room.must(&[8], room.invited(OWNER, 8, false));
    room.must(&[8], bid());
    room.must(&[OWNER], Action::change(Change::Close));
    for (first, last) in [(1, 1), (1, 33), (2, 3), (3, 12), (9, 9), (20, 31), (32, 32), (33, 33)] {
        let file = range(&room, first, last);
        let Summary { first: from, last: to, head, .. } = summary(&room, &file);
        assert_eq!((from, to, head.size), (first, last, 33));
        let shown = audit::pages(room.network(), &file[..]).unwrap().flat_map(Result::unwrap);
        assert_eq!(Vec::from_iter(shown), room.entries[first as usize - 1..last as usize]);
        let mut count = 0;
        edited(&file, |records| count = records.len());
        for at in 0..count {
            let lacking = edited(&file, |records| drop(records.remove(at)));
            assert!(verify(room.network(), &lacking).is_err(), "{first} to {last} without record {at}");
        }
        let as_whole = edited(&file, |records| records[1] = Record::Export { head: room.head(), first });
        assert_eq!(verify(room.network(), &as_whole).is_ok(), (first, last) == (1, 33));
    }
}

#[test]
fn a_range_is_judged_by_the_policy_before_it() {
    let mut room = auction();
    let revoked = room.write(&[7], bid());
    let seq = room.force(&revoked);
    assert_eq!(first_bad(&room, &range(&room, seq - 1, seq)), Some(seq));
}

#[test]
fn a_receipt_takes_its_time_only_from_a_page_or_a_head_that_has_its_entry() {
    use audit::{Dating, Stamp};
    let mut room = auction();
    let (early, stamped) = (room.head(), room.time.plus_ms(5));
    room.time = stamped;
    let seq = room.must(&[6], bid());
    room.time = room.time.plus_ms(70);
    let write = &room.entries[seq as usize - 1].write;
    let stamp = |verdict, dating| {
        let file = audit::dated_receipt_file(
            &room.directory,
            &room.receipt(4, write, verdict),
            Some(write),
            &dating,
        );
        let Report::Receipt { stamp, .. } = verify(room.network(), &file).ok()? else { panic!("no receipt") };
        Some(stamp.unwrap())
    };
    let saved = Verdict::Saved(seq);
    assert_eq!(stamp(saved, Dating::Page(room.page(seq - 1, seq))), Some(Stamp::At(stamped)));
    assert_eq!(stamp(saved, Dating::Head(room.head().into())), Some(Stamp::NoLaterThan(room.time)));

    let (mut page, mut head) = (room.page(seq, seq), room.head());
    (Arc::make_mut(&mut page).runs[0].time, head.item.time) = (early.item.time, early.item.time);
    for dating in [
        Dating::Page(page),
        Dating::Page(room.page(4, 4)),
        Dating::Head(head.into()),
        Dating::Head(early.into()),
    ] {
        assert_eq!(stamp(saved, dating), None);
    }
    assert_eq!(stamp(Verdict::Refused(Refusal::Malformed), Dating::Head(room.head().into())), None);
}
