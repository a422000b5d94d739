//! Overseers, and the admins of a group's log.

use crate::room::*;
use keelway_format::*;
use keelway_log::Decision;

const DENIED: Decision = Decision::NotYet(NotYet::NotEntitled);
const HOUSE: u8 = 2;
const HEIR: u8 = 3;
const ADMIN: u8 = 4;

fn oversee(app: u8, to: &[u8]) -> Action {
    Action::change(Change::SetOverseers { app: NsId([app; 32]), keys: keys(to) })
}

fn overseen() -> Room {
    let mut room = Room::new();
    room.must(&[OWNER], oversee(0, &[HOUSE]));
    room.must(&[HOUSE], grant(Role::Admin, &[ADMIN]));
    room
}

fn admins(room: &Room) -> Vec<u8> {
    (0..10).filter(|key| room.policy().has_role(&public(*key), Role::Admin)).collect()
}

#[test]
fn an_overseer_ranks_between_admins_and_owners() {
    let mut room = overseen();
    room.must(&[OWNER], oversee(1, &[9]));
    let owners_own =
        [Change::Trim { floor: 2 }, Change::Delete, Change::SetOwners(Owners::one(public(HOUSE)))];
    let others = [oversee(1, &[HOUSE]), revoke(&[9], Grants::Stand), revoke(&[OWNER], Grants::Stand)];
    for action in owners_own.map(Action::change).into_iter().chain(others) {
        assert_eq!(room.attempt(&[HOUSE], action), DENIED);
    }
    for action in [oversee(0, &[ADMIN]), revoke(&[HOUSE], Grants::Stand)] {
        assert_eq!(room.attempt(&[ADMIN], action), DENIED);
    }
    room.must(&[HOUSE], revoke(&[ADMIN], Grants::Fall));
}

#[test]
fn an_heir_keeps_or_fells_its_forerunners_grants() {
    let mut room = overseen();
    room.must(&[HOUSE], oversee(0, &[HEIR]));
    assert_eq!((admins(&room), room.attempt(&[HOUSE], oversee(0, &[HOUSE]))), (vec![HEIR, ADMIN], DENIED));
    room.must(&[HEIR], revoke(&[HOUSE], Grants::Fall));
    assert_eq!(admins(&room), [HEIR]);
    room.must(&[OWNER], revoke(&[HOUSE], Grants::Fall));
    assert_eq!(admins(&room), [0; 0]);
}

#[test]
fn an_appointment_falls_with_its_issuer() {
    let mut room = overseen();
    room.must(&[HOUSE], oversee(0, &[HEIR]));
    room.must(&[OWNER], Action::change(Change::SetOwners(Owners::one(public(9)))));
    room.must(&[9], revoke(&[OWNER], Grants::Fall));
    assert_eq!((admins(&room), room.attempt(&[HEIR], oversee(0, &[HEIR]))), (vec![], DENIED));
}

/// Resumes as a client does after a recovery that lost these writes.
fn resume(room: &mut Room, era: Era, lost: &[Write]) -> Vec<u8> {
    let repeats = keelway_log::repeats(lost, &room.policy_entries());
    let [shut, open] = [false, true].map(|open| Change::Resume { era, open });
    for change in [shut].into_iter().chain(repeats).chain([open]) {
        room.must(&[OWNER], Action::change(change));
    }
    admins(room)
}

#[test]
fn a_lost_change_of_overseers_ends_the_oversight_once() {
    for signer in [HOUSE, OWNER] {
        let mut room = overseen();
        let lost = [room.write(&[signer], oversee(0, &[HEIR]))];
        assert_eq!(resume(&mut room, 1, &[]), [HOUSE, ADMIN]);
        assert_eq!(resume(&mut room, 2, &lost), [ADMIN]);
        assert_eq!(keelway_log::repeats(&lost, &room.policy_entries()), []);
    }
}

#[test]
fn a_leader_takes_only_the_end_of_an_oversight() {
    let mut room = overseen();
    let end = Action::change(room.policy().end_of_oversight(NsId([0; 32])).unwrap());
    assert!(keelway_log::Policy::appoints_overseers(&room.write(&[OWNER], oversee(0, &[HEIR]))));
    assert!(!keelway_log::Policy::appoints_overseers(&room.write(&[OWNER], end.clone())));
    room.must(&[OWNER], end);
    assert_eq!((admins(&room), room.policy().end_of_oversight(NsId([0; 32]))), (vec![ADMIN], None));
}

#[test]
fn a_lost_return_to_former_owners_is_repeated_once() {
    let mut room = overseen();
    let [away, back] = [HEIR, OWNER].map(|one| Change::SetOwners(Owners::one(public(one))));
    room.must(&[OWNER], Action::change(away.clone()));
    let lost = [room.write(&[HEIR], Action::change(back.clone()))];
    room.must(&[HEIR], Action::change(Change::Resume { era: 1, open: false }));
    assert_eq!(keelway_log::repeats(&lost, &room.policy_entries()), std::slice::from_ref(&back));
    room.must(&[HEIR], Action::change(back));
    room.must(&[OWNER], Action::change(away));
    assert_eq!(keelway_log::repeats(&lost, &room.policy_entries()), []);
}

#[test]
fn at_most_32_apps_have_overseers() {
    let mut room = Room::new();
    (0..32).chain([0]).for_each(|app| _ = room.must(&[OWNER], oversee(app, &[HOUSE])));
    assert_eq!(room.attempt(&[OWNER], oversee(32, &[HOUSE])), DENIED);
}

#[test]
fn an_admin_trims_only_a_groups_log() {
    let id = "ab".repeat(32);
    for (name, may) in
        [("group/app/ID/g", true), ("group/ns/ID/g", true), ("group/app/x/g", false), ("lot/app/ID/g", false)]
    {
        let mut room = Room::named(&name.replace("ID", &id), Owners::one(public(OWNER)), Vec::new());
        room.must(&[OWNER], room.create());
        room.must(&[OWNER], grant(Role::Admin, &[ADMIN]));
        room.must(&[ADMIN], grant(Role::Inviter, &[5]));
        let trims =
            [5, ADMIN].map(|key| room.attempt(&[key], Action::change(Change::Trim { floor: 2 })) != DENIED);
        assert_eq!(trims, [false, may], "{name}");
    }
}
