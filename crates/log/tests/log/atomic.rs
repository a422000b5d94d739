//! An atomic batch is judged once, and proves itself from any of its entries on.

use crate::room::*;
use keelway_format::*;
use keelway_log::audit::{Conflict, CopyAudit, CopyError, Evidence, ExportWriter, Fork, Report, Signed};
use keelway_log::{BadEntry, Decision, Fault};

pub fn allow(on: bool) -> Action {
    Action::change(Change::set([Setting::Batches(on)]))
}

fn lines(count: u32) -> Action {
    Action::batch((0..count).map(|line| format!("secret line {line:03}")))
}

/// Key 6 has written the batches 4 to 13 and 15 to 17, and a bid between them.
fn ledger() -> Room {
    let mut room = Room::new();
    room.must(&[OWNER], allow(true));
    room.must(&[OWNER], grant(Role::Writer, &[6]));
    assert_eq!([lines(10), bid(), lines(3)].map(|action| room.must(&[6], action)), [13, 14, 17]);
    room
}

#[test]
fn only_the_owners_turn_batches_on_and_never_for_the_roster() {
    let mut room = Room::new();
    room.must(&[OWNER], grant(Role::Admin, &[4]));
    let probe =
        Body { expect_seq: Some(limits::ASKS_FOR_BATCHES), ..room.body(bid()) }.sign(&crate::support::key(4));
    assert_eq!(room.offer(&probe), Decision::NotYet(NotYet::SeqAhead { last: 2 }));
    assert_eq!(room.attempt(&[4], allow(true)), Decision::NotYet(NotYet::NotEntitled));
    let early = room.write(&[4], lines(2));
    assert_eq!(room.offer(&early), Decision::NotYet(NotYet::NoBatches));
    room.must(&[OWNER], allow(true));
    assert_eq!(room.offer(&probe), Decision::NotYet(NotYet::SeqAhead { last: limits::ASKS_FOR_BATCHES }));
    assert_eq!(room.offer(&early), Decision::Accept);
    room.must(&[OWNER], allow(false));
    assert_eq!(room.offer(&early), saved(4));
    assert_eq!(room.attempt(&[4], lines(2)), Decision::NotYet(NotYet::NoBatches));
    assert!(keelway_log::harms_roster(&Change::set([Setting::Batches(true)])));
}

#[test]
fn a_batch_has_one_id_and_expects_its_first_number() {
    let mut room = ledger();
    let named = |room: &mut Room, lasts_ms, action| {
        let id = WriteId::from_text("order 7", room.time.plus_ms(lasts_ms));
        let write = sign(Body { id, expect_seq: Some(18), ..room.body(action) }, &[6]);
        room.offer(&write)
    };
    assert_eq!(named(&mut room, 1000, lines(5)), Decision::Accept);
    room.must(&[OWNER], revoke(&[6], Grants::Stand));
    assert_eq!(named(&mut room, 2000, lines(5)), saved(18));
    assert_eq!(named(&mut room, 2000, lines(4)), refused(Refusal::Conflict { at: 18 }));
    assert_eq!(room.attempt(&[6], lines(2)), refused(Refusal::Revoked { at: 23 }));
    assert_eq!(room.log.tree(), &room.tree(0, 23));
}

#[test]
fn a_batch_that_is_empty_too_large_or_not_one_keys_has_a_bad_form() {
    let mut room = ledger();
    let half = vec![0; limits::PAYLOAD_BYTES / 2];
    let Action::Data { payload, .. } = lines(2) else { panic!("a batch is data") };
    let invitation = room.invited(OWNER, 8, false).invitation().cloned().map(Box::new);
    for (signers, action, form) in [
        (&[6][..], lines(0), Err(Refusal::Malformed)),
        (&[6], lines(1024), Ok(())),
        (&[6], lines(1025), Err(Refusal::TooLarge)),
        (&[6], Action::batch([&half, &half]), Ok(())),
        (&[6], Action::batch([&half[..], &half, &[0]]), Err(Refusal::TooLarge)),
        (&[1, 2], lines(2), Err(Refusal::Malformed)),
        (&[8], Action::Data { payload, invitation }, Err(Refusal::Malformed)),
    ] {
        assert_eq!(room.write(signers, action).check_form(), form);
    }
    assert_eq!(lines(1), Action::data("secret line 000"));
}

#[test]
fn every_cut_of_a_run_has_the_same_entries_and_none_of_the_earlier_payloads() {
    let room = ledger();
    let whole = &room.page(4, 17).runs[0];
    for first in 4..=17 {
        let (rest, entries) = (whole.skip(first - 4).unwrap(), &room.entries[first as usize - 1..]);
        assert!(rest.decode().unwrap().iter().eq(entries.iter().map(|entry| &entry.write)));
        assert!(rest.leaves(first).unwrap().into_iter().eq(entries.iter().map(Entry::leaf)));
        assert_eq!(room.page(first, 17).open().unwrap().0, entries);
        let shows = |text: String| rest.writes.windows(text.len()).any(|part| part == text.as_bytes());
        assert!((3..10).all(|line| shows(format!("secret line {line:03}")) == (line + 4 >= first)));
        let ends = [13, 14, 17].into_iter().find(|end| *end >= first).unwrap();
        assert_eq!(u64::from(rest.take(1, usize::MAX).unwrap().count), ends + 1 - first);
    }
}

#[test]
fn no_changed_byte_of_a_page_with_batches_goes_unseen() {
    let page = ledger().page(7, 17);
    for at in 0..page.runs[0].writes.len() {
        let (mut page, mut writes) = ((*page).clone(), page.runs[0].writes.to_vec());
        writes[at] ^= 1;
        page.runs[0].writes = writes.into();
        assert!(page.open().is_err(), "byte {at}");
    }
}

#[test]
fn an_export_starts_at_any_floor_and_a_range_ends_with_its_batch() {
    for floor in 4..=17 {
        let mut room = ledger();
        room.must(&[OWNER], Action::change(Change::Trim { floor }));
        assert!(verify(room.network(), &room.export(floor, 2)).is_ok(), "from {floor}");
        assert!(verify(room.network(), &room.export(floor + 1, 2)).is_err(), "past {floor}");
    }
    let room = ledger();
    let range =
        || ExportWriter::of_range(Vec::new(), &room.directory, &room.head(), 6..=8, &room.policy_entries());
    assert!(range().unwrap().page(&room.page(6, 14), &room.directory).is_err());
    let mut file = range().unwrap();
    file.page(&room.page(6, 8), &room.directory).unwrap();
    let report = verify(room.network(), &file.finish().unwrap());
    assert!(matches!(report, Ok(Report::Export(summary)) if (summary.first, summary.last) == (6, 8)));
}

#[test]
fn an_audit_names_a_batch_that_is_doubled_split_or_not_allowed() {
    let fault = |room: &Room| {
        let mut audit = CopyAudit::new(room.network(), room.ns(), Frontier::default(), Vec::new());
        room.entries.chunks(5).try_for_each(|some| audit.take(&Signed::check(some.to_vec()), None)).err()
    };
    let bad = |seq, fault| Some(CopyError::Entry(BadEntry { seq, fault }));
    let room = ledger();
    assert_eq!(fault(&room), None);
    let forced = |seq: usize| {
        let mut lying = room.clone();
        lying.force(&room.entries[seq - 1].write);
        fault(&lying)
    };
    assert_eq!([forced(4), forced(5)], [bad(18, Fault::Duplicate { of: 4 }), bad(18, Fault::SplitsBatch)]);
    let mut split = room.clone();
    split.entries[6].write = room.entries[13].write.clone();
    assert_eq!(fault(&split), bad(7, Fault::SplitsBatch));
    let mut off = room.clone();
    off.must(&[OWNER], allow(false));
    let late = off.write(&[6], lines(2));
    off.force(&late);
    assert_eq!(fault(&off), bad(19, Fault::NotAllowed(NotYet::NoBatches)));
}

#[test]
fn a_receipt_agrees_with_each_entry_of_its_batch_and_with_no_other_write_among_them() {
    let mut room = ledger();
    let other = room.write(&[6], bid());
    let receipt =
        |index, write, seq| Evidence::receipt(room.receipt(index, write, Verdict::Saved(seq)), write);
    let (batch, entry) = (&room.entries[3].write, Evidence::entry(&room.page(6, 13), 9).unwrap());
    let conflict = |one, two| Fork(one, two).check(&room.directory).unwrap();
    assert_eq!(conflict(receipt(90, batch, 4), entry.clone()), None);
    assert_eq!(conflict(receipt(90, &other, 14), entry), None);
    let reused = Some(Conflict::Number { ns: room.ns(), seq: 13 });
    assert_eq!(conflict(receipt(90, batch, 4), receipt(91, &other, 13)), reused);
}

#[test]
fn older_clients_can_read_only_the_pages_without_a_batch_or_its_setting() {
    let room = ledger();
    let is_legible = |(first, last)| room.page(first, last).is_legible_to(version::V0_6);
    assert_eq!(
        [(1, 1), (1, 2), (3, 3), (13, 14), (14, 14)].map(is_legible),
        [true, false, true, false, true]
    );
    assert_eq!([2, 3].map(|from| room.policy_page(from, 9).is_legible_to(version::V0_6)), [false, true]);
    assert!(room.page(1, 17).is_legible_to(version::BATCHES));
}
