//! Giving a whole app to other owners.

use crate::app_rights::{house, names, writes};
use crate::relay::relayed;
use crate::shell::Shell;
use keelway_format::wire::{Reply, Request};
use keelway_format::{Change, Decline, NotYet, NsId};

fn owned_by(shell: &Shell, key: &str) -> [bool; 3] {
    let owns = |ns| shell.run(&format!("keelway ns set {ns} --public=false --key {key}")).code == 0;
    ["house", "lot", "vase"].map(owns)
}

#[test]
fn a_rotation_changes_one_namespace_and_a_ban_then_names_the_lots() {
    let shell = house("new");
    shell.ok("keelway ns create vase --app house --public; keelway ns rotate house new");
    assert_eq!(owned_by(&shell, "new"), [true, false, false]);
    shell.exits(5, "keelway ns rotate house new --app");
    names(&shell, "keelway app revoke house dev --key new", "2 of the namespaces");
}

#[test]
fn a_former_owner_that_may_read_the_catalog_can_finish_its_rotation() {
    let shell = house("new other");
    shell
        .ok("keelway ns create vase --app house; keelway ns set house --public; keelway ns rotate house new");
    shell.exits(5, "keelway ns rotate house other --app");
    assert_eq!(owned_by(&shell, "dev"), [false, true, true]);
    shell.ok("keelway ns rotate house new --app");
    assert_eq!(owned_by(&shell, "new"), [true; 3]);
}

#[test]
fn an_apps_rotation_leaves_the_catalog_until_each_lot_has_gone_and_can_be_repeated() {
    let (shell, rotate) = (house("new"), "keelway ns rotate house new --app");
    let vase: NsId = shell.ok("keelway ns create vase --app house").parse().unwrap();
    let stall = |request: &Request| match request {
        Request::Write { tag, write } if write.body.ns == vase => {
            Some(Reply::Declined { tag: *tag, why: Decline::NotYet(NotYet::DiskFull) })
        }
        _ => None,
    };
    relayed(&shell, stall, |flags| names(&shell, &format!("{rotate} {flags}"), "keeps its owners"));
    assert_eq!(owned_by(&shell, "new"), [false, true, false]);
    shell.ok(&format!("{rotate}; {rotate}"));
    assert_eq!(owned_by(&shell, "new"), [true; 3]);

    shell.ok(&format!("keelway ns rotate house dev --app --key new; {rotate}"));
    assert_eq!(owned_by(&shell, "new"), [true; 3]);
    shell.ok("keelway app revoke house dev --grants fall --key new");
}

#[test]
fn a_rotation_that_one_lot_is_sure_to_fail_changes_nothing() {
    let shell = house("new heir seller");
    shell.ok("keelway ns create vase --app house; keelway ns set house --recovery heir");
    for obstacle in ["revoke vase new --ungranted", "ns rotate vase seller"] {
        let ran = shell.run(&format!("keelway {obstacle}; keelway ns rotate house new --app"));
        assert!(ran.code != 0 && ran.stderr.contains("keeps its owners"), "{ran:?}");
    }
    assert_eq!(owned_by(&shell, "new"), [false; 3]);
    shell.ok("keelway ns recover house heir --app --key heir");
}

#[test]
#[ignore = "open: refused-rotation-ends-recovery-keys"]
fn a_rotation_that_a_fault_cuts_short_leaves_the_catalog_its_recovery_keys() {
    let shell = house("new heir");
    let vase: NsId = shell.ok("keelway ns create vase --app house").parse().unwrap();
    shell.ok("keelway ns set house --recovery heir");
    let stall = |request: &Request| match request {
        Request::Write { tag, write } if write.body.ns == vase => {
            Some(Reply::Declined { tag: *tag, why: Decline::NotYet(NotYet::DiskFull) })
        }
        _ => None,
    };
    relayed(&shell, stall, |flags| shell.exits(5, &format!("keelway ns rotate house new --app {flags}")));
    shell.ok("keelway ns recover house heir --key heir");
}

#[test]
fn a_lot_that_is_listed_during_a_rotation_goes_with_it() {
    let (shell, mut is_first) = (house("new"), true);
    let list = |request: &Request| {
        let Request::Write { write, .. } = request else { return None };
        if matches!(write.body.action.changes(), [Change::SetOwners(_)]) && std::mem::take(&mut is_first) {
            shell.ok("keelway ns create vase --app house");
        }
        None
    };
    relayed(&shell, list, |flags| shell.ok(&format!("keelway ns rotate house new --app {flags}")));
    assert_eq!(owned_by(&shell, "new"), [true; 3]);
}

#[test]
fn a_rotation_succeeds_only_if_it_knows_every_trimmed_listing() {
    let shell = house("new");
    shell.ok("keelway ns create vase --app house; keelway ns trim house --below 1000");
    shell.ok("keelway ns rotate house new --app");
    assert_eq!(owned_by(&shell, "new"), [true; 3]);
    shell.ok(r#"rm -r "${KEELWAY_HOME:?}/listings"; keelway write house notice --key new"#);
    names(&shell, "keelway ns rotate house dev --app --key new", "only trimmed entries listed");
    shell.exits(5, "keelway ns rotate house dev --app --key new");
}

#[test]
fn a_rotation_names_a_foreign_lot_and_hands_over_the_rest() {
    let shell = house("new seller");
    let vase = shell.ok("keelway ns create vase");
    shell.ok(&format!(r#"keelway grant house seller; keelway write house '{{"ns":"{vase}"}}' --key seller"#));
    names(&shell, "keelway app sync house", "foreign");
    names(&shell, "keelway ns rotate house new --app", "foreign");
    shell.exits(5, "keelway ns rotate house new --app");
    assert_eq!(owned_by(&shell, "new"), [true, true, false]);
}

#[test]
fn a_takeover_reaches_each_lot_that_has_the_catalogs_commitment() {
    let (shell, takeover) = (house("spare"), "keelway ns recover house spare --key spare --app");
    shell.ok(
        "keelway ns set house --recovery spare; keelway app sync house; keelway ns create vase --app house",
    );
    shell.ok(&format!("{takeover}; {takeover}; keelway app revoke house dev --key spare"));
    assert_eq!(owned_by(&shell, "spare"), [true; 3]);
    assert!(!writes(&shell, "vase", "dev"));
}

#[test]
fn a_takeover_names_a_lot_that_lacks_the_commitment() {
    let shell = house("spare");
    shell.ok("keelway ns set house --recovery spare; keelway ns create vase --app house");
    shell.ok("keelway ns set lot --recovery none");
    names(&shell, "keelway ns recover house spare --key spare --app", "1 of the namespaces");
    assert_eq!(owned_by(&shell, "spare"), [true, false, true]);
}

#[test]
fn each_owner_that_signs_alone_bans_in_the_others_lots() {
    let shell = house("ann cheat");
    shell
        .ok("keelway ns rotate house dev ann --threshold 1 --app; keelway ns create vase --app house --open");
    shell.ok("keelway app revoke house cheat --ungranted --key ann");
    assert!(!writes(&shell, "vase", "cheat"));
}

#[test]
fn owners_who_sign_together_ban_through_an_admin_of_the_app() {
    let shell = house("ann manager cheat");
    shell.ok("keelway app grant house manager --role admin; keelway grant house manager --role admin");
    shell
        .ok("keelway ns rotate house dev ann --threshold 2 --app; keelway ns create vase --app house --open");
    shell.ok("keelway app revoke house cheat --ungranted --key manager");
    assert!(!writes(&shell, "vase", "cheat"));
}

#[test]
fn an_earlier_handover_to_the_same_key_does_not_pass_for_this_one() {
    let (shell, takeover) = (house("spare thief"), "keelway ns recover house spare --key spare --app");
    shell.ok("keelway ns create vase --app house");
    for key in ["dev", "spare"] {
        shell.ok(&format!(
            "keelway ns set house --recovery spare --key {key}; keelway app sync house --key {key}"
        ));
        shell.ok(&format!("keelway ns rotate house thief --app --keep-recovery --key {key}; {takeover}"));
        assert_eq!(owned_by(&shell, "spare"), [true; 3]);
    }
    shell.ok("keelway ns rotate vase dev --key spare");
    names(&shell, "keelway ns rotate house thief --app --key spare", "keeps its owners");
}

#[test]
fn a_rotation_from_before_an_app_came_back_does_not_pass_for_a_repeat() {
    let (shell, rotate) = (house("new"), "keelway ns rotate house new --app");
    shell.ok(&format!("{rotate}; keelway ns rotate house dev --app --key new"));
    shell.ok("keelway ns create vase --app house; keelway ns rotate house new");
    shell.exits(5, rotate);
}

#[test]
fn a_sync_names_each_lot_that_keeps_a_banned_key_or_a_former_recovery_key() {
    let shell = house("buyer cheat manager leaked fresh");
    shell.ok("keelway grant house manager --role admin; keelway app grant house manager --role admin");
    shell.ok("keelway ns set house --recovery leaked; keelway app sync house");
    shell.ok("keelway ns set house --recovery fresh; keelway ns set lot --recovery leaked");
    names(&shell, "keelway app sync house --key manager", "1 of the namespaces");
    shell.ok("keelway app sync house; keelway app sync house --key manager");

    shell.ok("keelway ns set lot --public; keelway ns rotate lot buyer; keelway app sync house");
    names(&shell, "keelway revoke house cheat --ungranted", "1 of the namespaces");
    names(&shell, "keelway app sync house", "1 of the namespaces");
}

#[test]
fn a_sync_ends_a_former_recovery_key_in_a_lot_whose_listing_is_trimmed() {
    let shell = house("leaked fresh");
    shell.ok("keelway ns set house --recovery leaked; keelway app sync house");
    shell.ok("keelway ns trim house --below 1000; keelway ns set house --recovery fresh");
    shell.ok("keelway app sync house");
    assert_ne!(shell.run("keelway ns recover lot leaked --key leaked").code, 0);
    shell.ok("keelway ns recover lot fresh --key fresh");
}
