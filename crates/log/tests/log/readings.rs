//! A leader holds back a change whose reading is out of date, and tells a reader that a namespace is no catalog.

use crate::room::*;
use keelway_format::*;
use keelway_log::Decision;

const ADMIN: u8 = 4;

fn set(setting: Setting) -> Action {
    Action::change(Change::set([setting]))
}

#[test]
fn only_a_change_of_the_same_kind_outdates_a_reading() {
    let (close, recovery) = (set(Setting::CloseAt(None)), set(Setting::Recovery(None)));
    let owners = Action::change(Change::SetOwners(Owners::one(public(OWNER))));
    let copy_of = Some(Original::App { app: NsId::default(), era: 0, seq: 2 });
    let copy = Change::Withdraw { roles: vec![Role::Writer], keys: keys(&[6]), copy_of };
    for (signer, meanwhile, outdates) in [
        (ADMIN, bid(), [false, false]),
        (ADMIN, grant(Role::Writer, &[6]), [false, false]),
        (ADMIN, withdraw(&[Role::Writer], &[6]), [false, false]),
        (ADMIN, set(Setting::App(None)), [false, false]),
        (ADMIN, set(Setting::CloseBy(None)), [true, false]),
        (OWNER, withdraw(&[Role::Writer], &[6]), [false, false]),
        (OWNER, Action::change(copy), [false, true]),
        (OWNER, set(Setting::App(None)), [false, true]),
        (OWNER, recovery.clone(), [false, true]),
        (OWNER, owners, [false, true]),
    ] {
        let mut room = Room::new();
        let read = room.must(&[OWNER], grant(Role::Admin, &[ADMIN]));
        let later = room.must(&[signer], meanwhile.clone());
        let mut is_held = |era, seq, action: &Action| {
            let order = Order::planned_from(Reading { era, seq });
            let write = sign(Body { order, ..room.body(action.clone()) }, &[OWNER]);
            assert_eq!(write.body.order.era(), 0);
            room.log.holds_back(&write) == Some(NotYet::NotEntitled)
        };
        assert_eq!([&close, &recovery].map(|one| is_held(0, read, one)), outdates, "{meanwhile:?}");
        assert_eq!([&close, &recovery].map(|one| is_held(0, later, one)), [false; 2]);
        assert_eq!([&close, &recovery].map(|one| is_held(1, later, one)), [true; 2]);
    }
}

#[test]
fn a_withdrawal_that_names_a_reading_outdates_that_reading() {
    let mut room = Room::new();
    let order = Order::planned_from(Reading { era: 0, seq: room.must(&[OWNER], grant(Role::Writer, &[6])) });
    let planned = |room: &mut Room| {
        sign(Body { order: order.clone(), ..room.body(withdraw(&[Role::Writer], &[6])) }, &[OWNER])
    };
    let (first, second) = (planned(&mut room), planned(&mut room));
    assert_eq!(room.log.holds_back(&second), None);
    assert_eq!(room.offer(&first), Decision::Accept);
    assert_eq!(room.log.holds_back(&second), Some(NotYet::NotEntitled));
}

#[test]
fn no_other_order_is_taken_for_a_reading() {
    for order in [Order::Free, Order::in_era(3, None), Order::knowing(0, 1, None)] {
        assert!(!order.has_missed(Reading { era: 0, seq: 9 }));
    }
}

#[test]
fn only_a_reader_is_told_that_a_namespace_is_no_catalog() {
    let is_told = |room: &mut Room, signer| {
        let question = Body { expect_seq: Some(limits::ASKS_FOR_CATALOG), ..room.body(bid()) };
        room.offer(&sign(question, &[signer]))
            == Decision::NotYet(NotYet::SeqAhead { last: limits::ASKS_FOR_CATALOG })
    };
    let mut room = Room::new();
    room.must(&[OWNER], grant(Role::Reader, &[6]));
    assert_eq!([OWNER, 6, 7].map(|signer| is_told(&mut room, signer)), [true, true, false]);
    let roles = Action::change(Change::AppGrant { roles: vec![Role::Writer], keys: keys(&[6]) });
    for mark in [set(Setting::App(Some(room.log.ns()))), roles] {
        let mut catalog = room.clone();
        catalog.must(&[OWNER], mark);
        catalog.must(&[OWNER], set(Setting::App(None)));
        assert!(!is_told(&mut catalog, OWNER));
    }
    room.must(&[OWNER], Action::change(Change::SetOwners(Owners::new(2, keys(&[OWNER, 7])))));
    assert!(!is_told(&mut room, OWNER));
}
