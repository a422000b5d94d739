//! A recovered namespace takes nothing until its owners resume it.

use crate::room::*;
use crate::support::{Quorum, decree, decreed};
use keelway_format::*;
use keelway_log::Decision;
use keelway_log::audit::{self, AuditError, Evidence, Fork, Report};

const ADMIN: u8 = 4;
const NOT_ENTITLED: Decision = Decision::NotYet(NotYet::NotEntitled);

fn frozen(era: Era) -> Decision {
    Decision::NotYet(NotYet::Frozen { era })
}

fn resume(era: Era, open: bool) -> Action {
    Action::change(Change::Resume { era, open })
}

fn staffed() -> Room {
    let mut room = Room::new();
    room.must(&[OWNER], grant(Role::Admin, &[ADMIN]));
    room
}

fn judged(room: &Room, era: Era, write: &Write) -> Decision {
    room.log.in_era(era, write, room.judge(&Hashed::new(write.clone())))
}

fn attempt(room: &mut Room, era: Era, signer: u8, action: Action) -> Decision {
    let write = room.write(&[signer], action);
    judged(room, era, &write)
}

#[test]
fn a_frozen_namespace_takes_only_its_owners_resume_for_that_era() {
    let mut room = staffed();
    for action in [bid(), revoke(&[ADMIN], Grants::Fall), resume(1, true), resume(3, true)] {
        assert_eq!(attempt(&mut room, 2, OWNER, action), frozen(2));
    }
    assert_eq!(attempt(&mut room, 2, ADMIN, resume(2, true)), NOT_ENTITLED);
    assert_eq!(attempt(&mut room, 2, OWNER, resume(2, true)), Decision::Accept);
    room.must(&[OWNER], resume(2, true));
    assert_eq!(attempt(&mut room, 2, ADMIN, bid()), Decision::Accept);
    assert_eq!(attempt(&mut room, 3, ADMIN, bid()), frozen(3));
}

#[test]
fn nobody_resumes_an_era_that_has_not_begun_or_is_over() {
    let mut room = staffed();
    assert_eq!(attempt(&mut room, 0, OWNER, resume(1, true)), NOT_ENTITLED);
    room.must(&[OWNER], resume(2, true));
    assert_eq!(room.attempt(&[OWNER], resume(1, true)), NOT_ENTITLED);
    assert_eq!(room.write(&[OWNER], resume(0, true)).check_form(), Err(Refusal::Malformed));
    let mut hasty = Room::unborn(Owners::one(public(OWNER)), vec![Change::Resume { era: 1, open: true }]);
    let creation = hasty.create();
    assert_eq!(hasty.attempt(&[OWNER], creation), Decision::Final(Verdict::Refused(Refusal::Malformed)));
}

#[test]
fn a_frozen_namespace_repeats_its_numbers_and_calls_no_other_write_expired() {
    let mut room = staffed();
    let (saved, unknown) = (room.write(&[ADMIN], bid()), room.write(&[ADMIN], bid()));
    room.offer(&saved);
    room.time = room.time.plus_ms(60_000);
    assert_eq!(judged(&room, 1, &saved), Decision::Final(Verdict::Saved(3)));
    assert_eq!(judged(&room, 1, &unknown), frozen(1));
}

#[test]
fn a_namespace_that_is_created_in_a_later_era_starts_frozen() {
    let mut room = Room::unborn(Owners::one(public(OWNER)), Vec::new());
    let creation = room.create();
    assert_eq!(attempt(&mut room, 1, OWNER, creation.clone()), Decision::Accept);
    room.must(&[OWNER], creation);
    assert_eq!(attempt(&mut room, 1, OWNER, bid()), frozen(1));
}

#[test]
fn only_owners_get_in_while_it_is_frozen_or_shut() {
    let mut room = staffed();
    let readers = |room: &Room| [OWNER, ADMIN].map(|key| room.policy().may_read_in(1, Some(&public(key))));
    assert_eq!(readers(&room), [true, false]);
    room.must(&[OWNER], resume(1, false));
    assert_eq!(readers(&room), [true, false]);
    assert!(!room.policy().may_write(&public(ADMIN), room.time));
    for (signer, action) in
        [(ADMIN, bid()), (ADMIN, grant(Role::Writer, &[6])), (7, room.invited(OWNER, 7, true))]
    {
        assert_eq!(room.attempt(&[signer], action), frozen(1));
    }
    room.must(&[OWNER], revoke(&[7], Grants::Fall));
    room.must(&[OWNER], resume(1, true));
    assert_eq!(readers(&room), [true, true]);
    room.must(&[ADMIN], bid());
}

/// The same entries under the new members of a decree.
pub fn recovered(mut room: Room, era: Era) -> Room {
    let proof = decree(room.network(), era, vec![decreed(Prefix::default(), &[], &[3, 4, 5])]);
    room.directory.learn_decree(&proof).unwrap();
    room.quorum = Quorum::new(room.network(), first_generation(era), &[3, 4]);
    room
}

#[test]
fn an_export_carries_its_decree_and_names_each_era() {
    let mut room = recovered(staffed(), 1);
    room.must(&[OWNER], resume(1, false));
    room.must(&[OWNER], resume(1, true));
    let mut room = recovered(room, 3);
    room.must(&[OWNER], resume(3, true));
    room.must(&[OWNER], keep_for_a_day());
    for first in [1, 6] {
        let Ok(Report::Export(summary)) = verify(room.network(), &room.export(first, 2)) else {
            panic!("no export")
        };
        assert_eq!((summary.era, summary.resumed), (3, vec![(1, 3), (3, 5)]));
    }
    room.must(&[OWNER], resume(4, true));
    assert_eq!(verify(room.network(), &room.export(1, 2)).unwrap_err().first_bad_entry(), Some(7));
}

#[test]
fn a_receipt_of_a_replaced_committee_still_shows_what_it_said() {
    let mut room = staffed();
    crate::support::move_away(room.network()).iter().for_each(|step| _ = room.directory.learn(step));
    room.quorum = Quorum::new(room.network(), 2, &[3, 4]);
    let write = room.entries[1].write.clone();
    let old = room.receipt(2, &write, Verdict::Saved(2));
    let room = recovered(room, 1);
    for (receipt, expected) in [(old, 0), (room.receipt(2, &write, Verdict::Saved(2)), 1)] {
        let file = audit::receipt_file(&room.directory, &receipt, Some(&write));
        assert!(matches!(verify(room.network(), &file), Ok(Report::Receipt { era, .. }) if era == expected));
    }
}

#[test]
fn two_eras_may_differ_and_one_may_not() {
    let grown = |mut room: Room, action| {
        room.must(&[OWNER], action);
        room
    };
    let lost = grown(staffed(), bid());
    let [open, shut] = [true, false].map(|open| grown(recovered(staffed(), 1), resume(1, open)));
    let against = |other: &Room| {
        let fork = Fork(Evidence::head(other.head()), Evidence::head(open.head()));
        verify(open.network(), &fork.to_file(&open.directory))
    };
    assert!(matches!(against(&lost), Err(AuditError::BetweenEras(0, 1))));
    assert!(matches!(against(&shut), Ok(Report::Fork(_))));
}

#[test]
fn a_number_counts_in_a_later_era_only_if_its_entry_was_kept() {
    let mut room = staffed();
    for era in [1, 3] {
        room.must(&[OWNER], resume(era, true));
        room.must(&[OWNER], bid());
    }
    for (era, highest_floor) in [(0, 3), (1, 5), (2, 1), (3, 9), (4, 1)] {
        let passes = |floor: &Seq| {
            let body = room.body(Action::change(Change::Trim { floor: *floor }));
            room.log.other_era(&sign(Body { order: Order::in_era(era, None), ..body }, &[OWNER])).is_none()
        };
        assert_eq!((1..10).filter(passes).max(), Some(highest_floor), "era {era}");
    }
}

#[test]
fn recovery_keys_take_over_a_frozen_or_shut_namespace_and_leave_an_open_one_open() {
    const HEIR: u8 = 7;
    for resumed in [None, Some(false), Some(true)] {
        let (mut room, heir) = (staffed(), Owners::one(public(HEIR)));
        room.must(&[OWNER], Action::change(Change::SetRecovery(Some(heir.commitment()))));
        resumed.inspect(|open| _ = room.must(&[OWNER], resume(2, *open)));
        let body = room.body(Action::change(Change::Recover(heir)));
        let in_era = |era| sign(Body { order: Order::in_era(era, None), ..body.clone() }, &[HEIR]);
        assert_ne!(judged(&room, 2, &in_era(1)), Decision::Accept);
        assert_eq!(judged(&room, 2, &in_era(0)) == Decision::Accept, resumed.is_some());
        assert_eq!(
            (judged(&room, 2, &in_era(2)), room.offer(&in_era(2))),
            (Decision::Accept, Decision::Accept)
        );
        assert_eq!(attempt(&mut room, 2, ADMIN, bid()) == Decision::Accept, resumed == Some(true));
        assert_eq!(attempt(&mut room, 2, HEIR, resume(2, true)), Decision::Accept);
    }
}

#[test]
fn an_audit_takes_a_closing_time_out_of_its_turn_only_just_before_an_era_begins() {
    for (next, is_sound) in [(Some(resume(1, false)), true), (Some(bid()), false), (None, false)] {
        let mut room = recovered(staffed(), 1);
        let closing = Action::change(Change::set([Setting::CloseAt(Some(Time(u64::MAX / 2)))]));
        let lost = sign(Body { expect_seq: Some(9), ..room.body(closing) }, &[OWNER]);
        assert_eq!(room.judge(&Hashed::new(lost.clone())), Decision::NotYet(NotYet::SeqAhead { last: 2 }));
        room.force(&lost);
        next.into_iter().for_each(|action| _ = room.must(&[OWNER], action));
        assert_eq!(verify(room.network(), &room.export(1, 10)).is_ok(), is_sound);
    }
}
