//! What a namespace takes for free, and where its policy stops growing.

use crate::room::*;
use keelway_format::{Action, Change, Grants, Owners, Role};
use keelway_log::FREE_ITEMS_IN_A_ROW;

/// Key 2 is a writer, and the log ends with all the settings that are free.
fn spent() -> Room {
    let mut room = Room::new();
    room.must(&[OWNER], grant(Role::Writer, &[2]));
    room.must(&[2], bid());
    let strangers = revoke(&[9; FREE_ITEMS_IN_A_ROW as usize], Grants::Stand);
    assert!(room.log.is_free(&strangers));
    room.must(&[OWNER], strangers);
    room
}

#[test]
fn a_run_of_settings_and_empty_revocations_is_metered_until_data_comes() {
    let mut room = spent();
    let setting = Action::change(Change::CloseAt(None));
    let empty = [revoke(&[8], Grants::Stand), revoke(&[9], Grants::Fall), revoke(&[2; 3], Grants::Stand)];
    for action in empty.iter().chain([&setting, &grant(Role::Writer, &[3]), &bid()]) {
        assert!(!room.log.is_free(action), "{action:?}");
    }
    room.must(&[2], bid());
    assert!(room.log.is_free(&setting) && room.log.is_free(&empty[0]));
}

#[test]
fn a_run_of_the_owners_own_settings_is_metered_until_data_comes() {
    let (mut room, setting) = (spent(), Action::change(Change::SetOpen(false)));
    for _ in 0..FREE_ITEMS_IN_A_ROW {
        assert!(room.log.is_free(&setting));
        room.must(&[OWNER], setting.clone());
    }
    assert!(!room.log.is_free(&setting));
    room.must(&[2], bid());
    assert!(room.log.is_free(&setting));
}

#[test]
fn what_ends_rights_or_drops_data_is_always_free_but_only_once() {
    let mut room = spent();
    for _ in 0..FREE_ITEMS_IN_A_ROW {
        room.must(&[OWNER], Action::change(Change::SetOpen(false)));
    }
    let (trim, close) = (Action::change(Change::Trim { floor: u64::MAX }), Action::change(Change::Close));
    for action in [revoke(&[2], Grants::Stand), revoke(&[2], Grants::Fall), trim, close] {
        assert!(room.log.is_free(&action), "{action:?}");
        room.must(&[OWNER], action.clone());
        assert!(!room.log.is_free(&action), "{action:?} again");
    }
    assert!(room.log.is_free(&Action::change(Change::Delete)));
}

#[test]
fn a_full_policy_takes_data_and_real_revocations_and_a_few_settings() {
    let mut room = Room::new();
    room.must(&[OWNER], grant(Role::Writer, &Vec::from_iter(2..17)));
    assert_eq!(room.policy().items(), 16);
    let fits = |room: &Room, action: Action, limit| {
        let signer = if action.invitation().is_some() { 17 } else { OWNER };
        room.log.has_room_for(&room.clone().write(&[signer], action), limit)
    };
    let setting = Action::change(Change::SetOpen(false));
    assert!(fits(&room, grant(Role::Writer, &[17]), 17));
    assert!(!fits(&room, grant(Role::Writer, &[17]), 16));
    assert!(!fits(&room, room.invited(OWNER, 17, false), 16));
    assert!(fits(&room, setting.clone(), 16));
    room.must(&[OWNER], setting.clone());
    assert!(!fits(&room, setting, 16));
    assert!(fits(&room, bid(), 16) && fits(&room, revoke(&[2, 3], Grants::Fall), 16));
}

const LIMIT: u64 = 1 << 18;

/// Appends the write if the policy has room for it.
fn admits(room: &mut Room, signer: u8, action: Action, limit: u64) -> bool {
    let write = room.write(&[signer], action);
    let fits = room.log.has_room_for(&write, limit);
    assert!(!fits || room.offer(&write) == keelway_log::Decision::Accept);
    fits
}

/// `signer` grants and revokes `guest` for as long as there is room.
fn exhaust(room: &mut Room, signer: u8, guest: u8) {
    for falls in [false, true] {
        for count in [16_384, 1024, 64, 4, 1] {
            let keys = vec![public(guest); count];
            let change = match falls {
                false => Change::Grant { role: Role::Writer, keys },
                true => Change::Revoke { keys, grants: Grants::Stand },
            };
            while admits(room, signer, Action::change(change.clone()), LIMIT) {}
        }
    }
}

#[test]
fn no_key_uses_up_the_room_of_a_higher_rank_or_the_allowance_of_its_equal() {
    let (mut room, admin, rogue, honest) = (Room::new(), 2, 3, 4);
    room.must(&[OWNER], grant(Role::Admin, &[admin]));
    room.must(&[OWNER], grant(Role::Inviter, &[rogue, honest]));
    exhaust(&mut room, rogue, 10);
    let (private, extension) =
        (Action::change(Change::SetPublic(false)), Action::change(Change::CloseAt(None)));
    assert!(room.log.is_free(&private), "an inviter has used up the owners' free settings");
    assert!(admits(&mut room, honest, grant(Role::Writer, &[11]), LIMIT));
    assert!(admits(&mut room, admin, extension, LIMIT));
    exhaust(&mut room, admin, 12);
    assert!(admits(&mut room, OWNER, grant(Role::Inviter, &[5]), LIMIT));
    assert!(admits(&mut room, OWNER, private, LIMIT));
    assert!(admits(&mut room, OWNER, Action::change(Change::SetOwners(Owners::one(public(6)))), LIMIT));
    assert!(room.policy().items() < LIMIT + LIMIT / 4);
}

#[test]
fn an_owners_key_cannot_use_up_the_room_for_a_recovery() {
    let (mut room, heir) = (Room::new(), Owners::one(public(2)));
    room.must(&[OWNER], Action::change(Change::SetRecovery(Some(heir.commitment()))));
    exhaust(&mut room, OWNER, 10);
    assert!(admits(&mut room, 2, Action::change(Change::Recover(heir)), LIMIT));
}

#[test]
fn trims_that_drop_data_never_run_out_and_no_trim_uses_up_the_settings() {
    let (mut room, trim) = (Room::new(), |floor| Action::change(Change::Trim { floor }));
    for _ in 0..40 {
        let job = room.must(&[OWNER], bid());
        assert!(admits(&mut room, OWNER, trim(job + 1), 16));
    }
    assert_eq!(room.policy().items(), 1);
    while admits(&mut room, OWNER, trim(u64::MAX), 16) {}
    room.must(&[OWNER], bid());
    assert!(admits(&mut room, OWNER, trim(u64::MAX), 16));
    assert!(admits(&mut room, OWNER, Action::change(Change::SetOpen(false)), 16));
}

#[test]
fn one_data_entry_pays_for_no_more_than_two_trims() {
    let mut room = Room::new();
    (0..40).for_each(|_| _ = room.must(&[OWNER], Action::change(Change::SetOpen(false))));
    room.must(&[OWNER], bid());
    let creeps = |floor: &u64| admits(&mut room, OWNER, Action::change(Change::Trim { floor: *floor }), 16);
    assert_eq!(Vec::from_iter((2..50).filter(creeps)), [2, 43]);
}

#[test]
fn signatures_and_owners_count_as_items() {
    let owners = Vec::from_iter(1..=32);
    let mut room = Room::unborn(Owners::new(32, keys(&owners)), Vec::new());
    room.must(&owners, room.create());
    room.must(&owners, Action::change(Change::SetOpen(false)));
    assert_eq!(room.policy().items(), 32 + 31 + 32);
}

#[test]
fn a_catalogs_ban_of_a_key_with_a_role_in_its_app_is_free() {
    let (mut room, ban) = (Room::new(), revoke(&[2], Grants::Stand));
    room.must(&[OWNER], Action::change(Change::AppGrant { roles: vec![Role::Writer], keys: keys(&[2]) }));
    room.must(&[OWNER], revoke(&[9; FREE_ITEMS_IN_A_ROW as usize], Grants::Stand));
    assert!(room.log.is_free(&ban));
    room.must(&[OWNER], ban.clone());
    assert!(!room.log.is_free(&ban));
}

#[test]
fn a_guest_is_limited_again_once_the_grant_that_freed_it_has_fallen() {
    for (trusted, is_limited) in [(3, true), (4, false)] {
        let mut room = Room::new();
        room.must(&[OWNER], grant(Role::Inviter, &[2]));
        room.must(&[3], room.invited(2, 3, false));
        room.must(&[2], grant(Role::Writer, &[3]));
        room.must(&[2], grant(Role::Writer, &[3]));
        room.must(&[OWNER], revoke(&[2], Grants::FallAfter(trusted)));
        let write = room.write(&[3], bid());
        assert_eq!(room.policy().limits_on(&write).is_some(), is_limited);
    }
}
