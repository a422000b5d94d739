//! `crates/log/README.md`, one story at a time.

use crate::room::*;
use keelway_format::Role::{Admin, Inviter, Reader, Writer};
use keelway_format::*;
use keelway_log::{Decision, GRANTS_PER_ROLE, Right};

const ADMIN: u8 = 4;
const INVITER: u8 = 5;
const NOT_ENTITLED: Decision = Decision::NotYet(NotYet::NotEntitled);
const NOT_WRITER: Decision = Decision::NotYet(NotYet::NotWriter);

/// Entries 1 to 3: an owner, its admin, and the admin's inviter.
fn staffed() -> Room {
    let mut room = Room::new();
    room.must(&[OWNER], grant(Admin, &[ADMIN]));
    room.must(&[ADMIN], grant(Inviter, &[INVITER]));
    room
}

fn writers(room: &Room) -> Vec<u8> {
    (1..20).filter(|key| room.policy().may_write(&public(*key), room.time)).collect()
}

#[test]
fn writers_do_not_read_and_readers_do_not_write() {
    let mut room = staffed();
    room.must(&[INVITER], grant(Writer, &[6]));
    room.must(&[INVITER], grant(Reader, &[7]));
    let readers: Vec<u8> = (1..20).filter(|key| room.policy().may_read(Some(&public(*key)))).collect();
    assert_eq!((writers(&room), readers), (vec![1, 4, 5, 6], vec![1, 4, 5, 7]));
    assert!(!room.policy().may_read(None));
    room.must(&[OWNER], Action::change(Change::SetPublic(true)));
    assert!(room.policy().may_read(None));
}

#[test]
fn a_key_grants_only_lower_ranks() {
    let mut room = staffed();
    room.must(&[INVITER], grant(Writer, &[6]));
    for (signer, role) in [(ADMIN, Admin), (INVITER, Inviter), (6, Writer), (6, Reader), (7, Reader)] {
        assert_eq!(room.attempt(&[signer], grant(role, &[9])), NOT_ENTITLED);
    }
    let right = Right { role: Writer, issuer: Some(public(INVITER)), granted_at: 4 };
    assert_eq!(room.policy().rights(&public(6)).collect::<Vec<_>>(), [right]);
}

#[test]
fn an_inviter_revokes_only_its_own_guests() {
    let mut room = staffed();
    room.must(&[ADMIN], grant(Writer, &[6]));
    room.must(&[INVITER], grant(Writer, &[6, 7, 8]));
    for target in [OWNER, ADMIN, INVITER, 6, 9] {
        assert_eq!(room.attempt(&[INVITER], revoke(&[7, target], Grants::Stand)), NOT_ENTITLED);
    }
    room.must(&[INVITER], revoke(&[7], Grants::Stand));
    room.must(&[OWNER], Action::change(Change::SetOpen(true)));
    assert_eq!(room.attempt(&[INVITER], revoke(&[8], Grants::Stand)), NOT_ENTITLED);
    room.must(&[ADMIN], revoke(&[8, 9], Grants::Stand));
    assert_eq!(writers(&room)[..7], [1, 2, 3, 4, 5, 6, 10]);
}

#[test]
fn an_admin_cannot_topple_its_peers_through_a_former_owner() {
    let mut room = staffed();
    assert_eq!(room.attempt(&[OWNER], revoke(&[OWNER], Grants::Stand)), NOT_ENTITLED);
    room.must(&[OWNER], Action::change(Change::SetOwners(Owners::one(public(2)))));
    assert_eq!(writers(&room), [2, ADMIN, INVITER]);
    assert_eq!(room.attempt(&[ADMIN], revoke(&[OWNER], Grants::Fall)), NOT_ENTITLED);
    let at = room.must(&[2], revoke(&[OWNER], Grants::Fall));
    assert_eq!(writers(&room), [2]);
    let back = Action::change(Change::SetOwners(Owners::one(public(OWNER))));
    assert_eq!(room.attempt(&[2], back), refused(Refusal::NamesRevokedKey { at }));
}

#[test]
fn a_leaked_inviters_grants_stand_or_fall_as_the_revoker_says() {
    let mut room = staffed();
    let before_the_leak = room.must(&[6], room.invited(INVITER, 6, false));
    room.must(&[7], room.invited(INVITER, 7, false));
    room.must(&[INVITER], grant(Writer, &[8]));
    room.must(&[ADMIN], grant(Writer, &[8]));
    let at = room.must(&[ADMIN], revoke(&[INVITER], Grants::Stand));
    assert_eq!(writers(&room), [1, 4, 6, 7, 8]);
    room.must(&[ADMIN], revoke(&[INVITER], Grants::FallAfter(before_the_leak)));
    assert_eq!(writers(&room), [1, 4, 6, 8]);
    room.must(&[ADMIN], revoke(&[INVITER], Grants::Fall));
    room.must(&[ADMIN], revoke(&[INVITER], Grants::Stand));
    assert_eq!((writers(&room), room.policy().revoked_at(&public(INVITER))), (vec![1, 4, 8], Some(at)));
    assert_eq!(room.attempt(&[7], bid()), NOT_WRITER);
    room.must(&[ADMIN], grant(Writer, &[7]));
    room.must(&[7], bid());
}

#[test]
fn grants_fall_all_the_way_down_and_stay_fallen() {
    let mut room = staffed();
    room.must(&[INVITER], grant(Writer, &[6]));
    room.must(&[OWNER], revoke(&[ADMIN], Grants::Fall));
    assert_eq!(writers(&room), [OWNER]);
    assert_eq!(room.attempt(&[7], room.invited(INVITER, 7, false)), NOT_ENTITLED);
    room.must(&[OWNER], grant(Inviter, &[INVITER]));
    assert_eq!(writers(&room), [OWNER, INVITER]);
}

#[test]
fn a_key_keeps_a_bounded_number_of_grants() {
    let mut room = staffed();
    room.must(&[ADMIN], grant(Inviter, &[10, 11, 12, 13, 14, 15]));
    for inviter in [10, 10, 11, 12, 13, 14] {
        room.must(&[inviter], grant(Writer, &[6]));
    }
    assert_eq!(room.policy().rights(&public(6)).count(), GRANTS_PER_ROLE);
    room.must(&[ADMIN], revoke(&[10], Grants::Fall));
    room.must(&[15], grant(Writer, &[6]));
    let issuers: Vec<_> = room.policy().rights(&public(6)).filter_map(|right| right.issuer).collect();
    assert_eq!(issuers, keys(&[11, 12, 13, 15]));
}

#[test]
fn an_invitation_is_recorded_once_and_rides_with_pipelined_writes() {
    let mut room = staffed();
    let invited = room.invited(INVITER, 6, true);
    let first = room.must(&[6], invited.clone());
    room.time = room.time.plus_ms(60_000);
    room.must(&[6], invited.clone());
    let rights: Vec<_> =
        room.policy().rights(&public(6)).map(|right| (right.role, right.granted_at)).collect();
    assert_eq!(rights, [(Writer, first), (Reader, first)]);
    room.time = room.time.plus_ms(1);
    assert_eq!(room.attempt(&[6], invited), refused(Refusal::InvitationExpired));
    room.must(&[6], bid());
    assert_eq!(room.attempt(&[7], room.invited(6, 7, false)), NOT_ENTITLED);
}

#[test]
fn owners_act_only_together() {
    let mut room = Room::unborn(Owners::new(2, keys(&[1, 2, 3])), Vec::new());
    assert_eq!(room.attempt(&[1], room.create()), NOT_ENTITLED);
    room.must(&[1, 3], room.create());
    room.must(&[2], bid());
    assert_eq!(room.attempt(&[2], grant(Writer, &[6])), NOT_ENTITLED);
    assert_eq!(room.attempt(&[6], room.invited(2, 6, false)), NOT_ENTITLED);
    assert_eq!(room.attempt(&[1, 2, 9], grant(Writer, &[6])), NOT_ENTITLED);
    assert_eq!(room.attempt(&[1, 9], bid()), NOT_WRITER);
    room.must(&[1, 2], grant(Writer, &[6]));
    room.must(&[2, 3], Action::change(Change::SetOwners(Owners::new(2, keys(&[2, 3])))));
    let at = room.must(&[2, 3], revoke(&[1], Grants::Fall));
    assert_eq!(room.attempt(&[1, 2, 3], bid()), refused(Refusal::Revoked { at }));
    assert_eq!(writers(&room), [2, 3, 6]);
}

#[test]
fn recovery_works_once_for_the_committed_owners() {
    let heirs = Owners::new(2, keys(&[8, 9]));
    let mut room =
        Room::unborn(Owners::one(public(OWNER)), vec![Change::SetRecovery(Some(heirs.commitment()))]);
    room.must(&[OWNER], room.create());
    let recover = Action::change(Change::Recover(heirs));
    assert_eq!(room.attempt(&[8], recover.clone()), NOT_ENTITLED);
    assert_eq!(room.attempt(&[8], Action::change(Change::Recover(Owners::one(public(8))))), NOT_ENTITLED);
    room.must(&[8, 9], recover.clone());
    assert_eq!(writers(&room), [8, 9]);
    assert_eq!(room.attempt(&[8, 9], recover), NOT_ENTITLED);
}

#[test]
fn a_closing_time_moves_until_it_has_passed() {
    let mut room = staffed();
    let close_at = |ms| Action::change(Change::CloseAt(Some(START.plus_ms(ms))));
    assert_eq!(room.attempt(&[INVITER], close_at(10)), NOT_ENTITLED);
    room.must(&[ADMIN], close_at(10));
    room.time = START.plus_ms(9);
    room.must(&[ADMIN], close_at(20));
    room.time = START.plus_ms(19);
    room.must(&[ADMIN], bid());
    room.time = START.plus_ms(20);
    for late in [bid(), close_at(30), Action::change(Change::CloseAt(None))] {
        assert_eq!(room.attempt(&[OWNER], late), refused(Refusal::Closed));
    }
}

#[test]
fn a_closed_namespace_can_still_be_tidied_and_deleted() {
    let mut room = staffed();
    room.must(&[ADMIN], Action::change(Change::Close));
    assert_eq!(room.attempt(&[OWNER], bid()), refused(Refusal::Closed));
    room.must(&[ADMIN], grant(Reader, &[7]));
    room.must(&[ADMIN], revoke(&[INVITER], Grants::Stand));
    let trim = |floor| Action::change(Change::Trim { floor });
    assert_eq!(room.attempt(&[ADMIN], trim(3)), NOT_ENTITLED);
    let floor = room.must(&[OWNER], trim(Seq::MAX));
    room.must(&[OWNER], trim(2));
    assert_eq!(room.policy().floor(), floor);
    assert_eq!(room.attempt(&[ADMIN], Action::change(Change::Delete)), NOT_ENTITLED);
    let at = room.must(&[OWNER], Action::change(Change::Delete));
    for action in [bid(), trim(9), room.create()] {
        assert_eq!(room.attempt(&[OWNER], action), refused(Refusal::Deleted { at }));
    }
}

#[test]
fn settings_take_the_highest_rank_among_them_and_leave_the_other_fields() {
    let mut room = staffed();
    let set = |settings: &[Setting]| Action::change(Change::set(settings.to_vec()));
    let whole = Retention { max_age_ms: Some(1000), max_bytes: Some(2000) };
    room.must(&[OWNER], Action::change(Change::SetRetention(whole)));
    room.must(&[ADMIN], set(&[Setting::Members(Some(5)), Setting::CloseAt(None)]));
    let beyond = room.write(&[ADMIN], set(&[Setting::Members(Some(7)), Setting::MaxAge(None)]));
    assert_eq!(room.offer(&beyond), NOT_ENTITLED);
    room.must(&[OWNER], set(&[Setting::OwnCommittee(true), Setting::MaxAge(None)]));
    assert_eq!(room.policy().retention(), Retention { max_age_ms: None, ..whole });
    assert_eq!(
        *room.policy().placement(),
        Placement { own_committee: true, members: Some(5), sites: vec![] }
    );
}

#[test]
fn a_grant_that_a_leader_has_room_for_outlasts_the_other_issuers() {
    for (role, most) in
        [(Reader, 2 * GRANTS_PER_ROLE), (Writer, 2 * GRANTS_PER_ROLE), (Inviter, GRANTS_PER_ROLE)]
    {
        let (mut room, admins) = (staffed(), Vec::from_iter(10..10 + most as u8));
        room.must(&[OWNER], grant(Admin, &admins));
        let has_room = |room: &mut Room, by| {
            let write = room.write(&[by], grant(role, &[6]));
            room.log.has_room_for(&write, 1 << 20)
        };
        for &admin in &admins {
            assert!(has_room(&mut room, admin));
            room.must(&[admin], grant(role, &[6]));
        }
        assert!(!has_room(&mut room, OWNER) && has_room(&mut room, admins[most - 1]));
        room.must(&[OWNER], revoke(&admins[..most - 1], Grants::Fall));
        assert!(room.policy().has_role(&public(6), role));
        room.must(&[OWNER], revoke(&admins, Grants::Fall));
        assert!(!room.policy().has_role(&public(6), role));
    }
}

fn has_room(room: &mut Room, signer: u8, action: Action) -> bool {
    let write = room.write(&[signer], action);
    room.log.has_room_for(&write, 1 << 20)
}

#[test]
fn a_second_grant_stands_on_the_right_that_its_issuer_has_gained_since_the_first() {
    let co_owner = Action::change(Change::SetOwners(Owners::new(1, keys(&[OWNER, INVITER]))));
    for (promotion, role) in [grant(Inviter, &[INVITER]), grant(Admin, &[INVITER]), co_owner]
        .into_iter()
        .flat_map(|promotion| [(promotion.clone(), Writer), (promotion, Reader)])
    {
        let mut room = staffed();
        room.must(&[INVITER], grant(role, &[6, 7, 8]));
        room.must(&[OWNER], promotion);
        for _ in 0..2 * GRANTS_PER_ROLE {
            assert!(has_room(&mut room, INVITER, grant(role, &[6, 7])));
            room.must(&[INVITER], grant(role, &[6, 7]));
        }
        let write = room.write(&[6], bid());
        assert!(!room.policy().rests_on_renewal(&write));
        room.must(&[OWNER], revoke(&[ADMIN], Grants::Fall));
        assert_eq!([6, 7, 8].map(|key| room.policy().has_role(&public(key), role)), [true, true, false]);
        assert_eq!(room.policy().rests_on_renewal(&write), role == Writer);
        room.must(&[INVITER], revoke(&[7], Grants::Stand));
        room.must(&[OWNER], withdraw(&[role], &[6]));
        assert!(!room.policy().has_role(&public(6), role));
    }
}

#[test]
fn a_renewal_takes_no_place_that_a_stored_log_gave_to_another_issuer() {
    let (mut room, others) = (staffed(), Vec::from_iter(10..9 + 2 * GRANTS_PER_ROLE as u8));
    room.must(&[OWNER], grant(Inviter, &others));
    room.must(&[INVITER], grant(Writer, &[6]));
    room.must(&[OWNER], grant(Inviter, &[INVITER]));
    for issuer in [&[INVITER], &others[..]].concat() {
        room.must(&[issuer], grant(Writer, &[6]));
    }
    room.must(&[OWNER], revoke(&[&[INVITER], &others[..others.len() - 1]].concat(), Grants::Fall));
    room.must(&[6], bid());
}

#[test]
fn a_leader_has_no_room_for_a_second_grant_of_a_rank_that_would_fall_with_the_first() {
    let mut room = staffed();
    assert!(has_room(&mut room, ADMIN, grant(Inviter, &[INVITER])));
    room.must(&[OWNER], Action::change(Change::SetOwners(Owners::new(1, keys(&[OWNER, ADMIN])))));
    assert!(!has_room(&mut room, ADMIN, grant(Inviter, &[INVITER])));
    room.must(&[ADMIN], withdraw(&[Inviter], &[INVITER]));
    assert!(has_room(&mut room, ADMIN, grant(Inviter, &[INVITER])));
}
