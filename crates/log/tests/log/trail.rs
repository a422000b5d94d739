//! A node that serves policy entries cannot forge, alter or hide one.

use crate::room::*;
use keelway_format::*;
use keelway_log::{BadEntry, Fault, MayWrite, PolicyTrail, TrailError};

/// Key 6 is granted at 3 and revoked at 7. Key 7 comes by invitation at 5.
fn auction() -> Room {
    let mut room = Room::new();
    room.must(&[OWNER], bid());
    room.must(&[OWNER], grant(Role::Writer, &[6]));
    room.must(&[6], bid());
    room.must(&[7], room.invited(OWNER, 7, false));
    room.must(&[7], bid());
    room.must(&[OWNER], revoke(&[6], Grants::Stand));
    room.must(&[7], bid());
    room
}

fn follow(trail: &mut PolicyTrail, room: &Room) -> Result<(), TrailError> {
    while !trail.add(&room.answer(trail.query(), 1), &room.directory)? {
        assert!(trail.policy().is_none());
    }
    Ok(())
}

fn trail_of(room: &Room) -> Result<PolicyTrail, TrailError> {
    let mut trail = PolicyTrail::new(room.network(), room.ns());
    follow(&mut trail, room).map(|()| trail)
}

#[test]
fn it_says_who_may_write_at_each_number() {
    use MayWrite::*;
    let trail = trail_of(&auction()).unwrap();
    let answers = |key| (2..=9).map(|seq| trail.may_write_at(&public(key), seq).unwrap()).collect::<Vec<_>>();
    assert_eq!(answers(6), [NotWriter, NotWriter, Yes, Yes, Yes, Yes, Revoked { at: 7 }, Revoked { at: 7 }]);
    assert_eq!(answers(7), [NotWriter, NotWriter, NotWriter, Yes, Yes, Yes, Yes, Yes]);
    assert_eq!([0, 1, 10].map(|seq| trail.may_write_at(&public(OWNER), seq)), [None; 3]);
    assert!(trail.entries().iter().all(|entry| entry.write.payload().is_none()));
}

#[test]
fn it_catches_up_and_owns_up_to_what_it_cannot_tell() {
    let (mut room, closing) = (auction(), START.plus_ms(10));
    let mut trail = trail_of(&room).unwrap();
    room.must(&[OWNER], Action::change(Change::CloseAt(Some(closing))));
    let last_bid = room.must(&[7], bid());
    room.time = closing;
    follow(&mut trail, &room).unwrap();
    assert_eq!(trail.may_write_at(&public(7), last_bid), Some(MayWrite::Before(closing)));
    assert_eq!(trail.may_write_at(&public(7), last_bid + 1), Some(MayWrite::Closed));
    assert_eq!(follow(&mut trail, &auction()), Err(TrailError::Stale));
    assert_eq!(trail.head(), Some(room.head().item));
}

#[test]
fn it_says_when_the_namespace_is_frozen_or_shut() {
    use MayWrite::*;
    let mut trail = trail_of(&auction()).unwrap();
    let mut room = crate::eras::recovered(auction(), 1);
    let answers =
        |trail: &PolicyTrail, seq| [OWNER, 7].map(|key| trail.may_write_at(&public(key), seq).unwrap());
    let expected = [(9, [Frozen { era: 1 }; 2]), (10, [Yes, Shut { era: 1 }]), (11, [Yes; 2])];
    for (seq, expected) in expected {
        follow(&mut trail, &room).unwrap();
        assert_eq!(answers(&trail, seq), expected, "as the next number");
        room.must(&[OWNER], Action::change(Change::Resume { era: 1, open: seq > 9 }));
    }
    for (seq, expected) in expected.into_iter().chain([(8, [Yes; 2])]) {
        assert_eq!(answers(&trail, seq), expected, "as a past number");
    }
}

#[test]
fn a_namespace_that_does_not_exist_has_no_policy() {
    let trail = trail_of(&Room::unborn(Owners::one(public(OWNER)), Vec::new())).unwrap();
    assert_eq!((trail.head().map(|head| head.size), trail.policy().is_none()), (Some(0), true));
}

#[test]
fn a_lying_node_is_caught_and_an_honest_one_can_take_over() {
    let mut room = auction();
    let data = room.entries[5].clone();
    let unsaved = room.write(&[OWNER], grant(Role::Writer, &[9]));
    let lies: [&dyn Fn(&mut PolicyPage); 8] = [
        &|page| drop(page.entries.pop()),
        &|page| drop(page.entries.remove(1)),
        &|page| page.entries.swap(1, 2),
        &|page| page.entries[3].seq = 8,
        &|page| page.entries[3].write = unsaved.clone(),
        &|page| page.entries.insert(3, data.clone()),
        &|page| page.head.item.policy_hash.0[0] ^= 1,
        &|page| (page.entries, page.more) = (Vec::new(), true),
    ];
    for lie in lies {
        let (mut trail, mut page) = (PolicyTrail::new(room.network(), room.ns()), room.policy_page(1, 9));
        lie(&mut page);
        assert!(trail.add(&page, &room.directory).is_err());
        assert!(trail.policy().is_none());
        follow(&mut trail, &room).unwrap();
        assert_eq!(trail.entries(), room.policy_entries());
    }
}

#[test]
fn a_lying_committee_cannot_certify_a_right_into_being() {
    let mut room = auction();
    let coup = room.write(&[7], grant(Role::Admin, &[9]));
    let seq = room.force(&coup);
    let fault = Fault::NotAllowed(NotYet::NotEntitled);
    assert_eq!(trail_of(&room).err(), Some(BadEntry { seq, fault }.into()));
}
