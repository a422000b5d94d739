//! What a namespace takes for free, and where its policy stops growing.

use crate::room::*;
use keelway_format::{Action, Change, Grants, Role};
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
    let setting = Action::change(Change::SetOpen(false));
    let empty = [revoke(&[8], Grants::Stand), revoke(&[9], Grants::Fall), revoke(&[2; 3], Grants::Stand)];
    for action in empty.iter().chain([&setting, &grant(Role::Writer, &[3]), &bid()]) {
        assert!(!room.log.is_free(action), "{action:?}");
    }
    room.must(&[2], bid());
    assert!(room.log.is_free(&setting) && room.log.is_free(&empty[0]));
}

#[test]
fn what_ends_rights_or_drops_data_is_always_free_but_only_once() {
    let mut room = spent();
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
    let fits =
        |room: &Room, action: Action, limit| room.log.has_room_for(&room.clone().write(&[17], action), limit);
    let setting = Action::change(Change::SetOpen(false));
    assert!(fits(&room, grant(Role::Writer, &[17]), 17));
    assert!(!fits(&room, grant(Role::Writer, &[17]), 16));
    assert!(!fits(&room, room.invited(OWNER, 17, false), 16));
    assert!(fits(&room, setting.clone(), 16));
    room.must(&[OWNER], setting.clone());
    assert!(!fits(&room, setting, 16));
    assert!(fits(&room, bid(), 16) && fits(&room, revoke(&[2, 3], Grants::Fall), 16));
}
