//! Whom an app's roles and bans reach, and whom they must not.

use crate::relay::relayed;
use crate::shell::{Shell, text};
use keelway_format::wire::{Reply, Request};
use keelway_format::{Decline, NotYet};

fn house(keys: &str) -> Shell {
    let shell = Shell::with_network(3);
    shell.ok(&format!("for key in {keys}; do keelway key new $key; done; keelway ns create lot --app house"));
    shell
}

fn writes(shell: &Shell, ns: &str, key: &str) -> bool {
    let ran = shell.run(&format!("keelway write {ns} bid --key {key}"));
    assert!([0, 3, 5].contains(&ran.code), "{ran:?}");
    ran.code == 0
}

#[test]
fn a_catalogs_writer_draws_no_other_keys_namespace_into_the_app() {
    let shell = house("seller");
    shell.ok("keelway grant house seller --role writer,reader");
    let payroll = shell.ok("keelway ns create payroll");
    let sold = shell.ok("keelway ns create sold --key seller");
    shell.ok("keelway ns rotate sold dev --key seller");
    for ns in [&payroll, &sold, &"ab".repeat(32)] {
        shell.ok(&format!(r#"keelway write house '{{"ns":"{ns}","name":"lot-7"}}' --key seller"#));
    }
    assert_eq!(
        shell.exits(0, "keelway app grant house seller --role reader").stderr.matches("skipped").count(),
        3
    );
    shell.ok("keelway read lot --key seller");
    for ns in [payroll, sold] {
        shell.exits(5, &format!("keelway read {ns} --key seller"));
    }
}

#[test]
fn a_ban_fails_while_it_does_not_hold_in_a_namespace_that_a_stranger_listed() {
    let shell = house("clerk cheat");
    let vase = shell.ok("keelway ns create vase --open");
    shell.ok(&format!(r#"keelway grant house clerk; keelway write house '{{"ns":"{vase}"}}' --key clerk"#));
    let ban = "keelway app revoke house cheat --ungranted";
    assert!(shell.exits(5, ban).stderr.contains("none of its owners"));
    assert!(writes(&shell, "vase", "cheat"));
    shell.ok(&format!("keelway ns create vase --app house; {ban}; keelway app revoke house clerk"));
    assert!(!writes(&shell, "vase", "cheat") && !writes(&shell, "vase", "clerk"));
}

#[test]
fn a_catalogs_inviter_or_admin_bans_nobody_that_it_does_not_outrank() {
    let shell = house("clerk manager boss bob cheat desk");
    shell.ok("keelway app grant house boss --role admin; keelway app grant house bob cheat");
    shell.ok("keelway grant house clerk --role inviter; keelway grant house manager --role admin");
    shell.ok("keelway grant house bob --key clerk; keelway revoke house bob --key clerk");
    shell.ok("keelway revoke house boss cheat --ungranted --grants fall --key manager");
    shell.ok("keelway app grant house desk --role inviter; keelway ns create later --app house");
    for ns in ["lot", "later"] {
        assert_eq!(["boss", "bob", "cheat"].map(|key| writes(&shell, ns, key)), [true, true, false]);
    }
}

#[test]
fn a_sellers_lot_gets_earlier_and_later_bans_or_is_not_listed() {
    let shell = house("seller early late");
    shell.ok("keelway app revoke house early --ungranted; keelway grant house seller");
    let create = "keelway ns create vase --app house --open --key seller";
    shell.fails(5, create, "read the catalog");
    assert_eq!(shell.json(0, "keelway app list house")["name"], "lot");
    shell.ok(&format!("keelway grant house seller --role reader; {create}"));
    shell.ok("keelway app revoke house late --ungranted");
    assert_eq!(["early", "late", "seller"].map(|key| writes(&shell, "vase", key)), [false, false, true]);
}

#[test]
fn a_ban_that_names_a_lots_owner_fails_there_but_bars_the_others() {
    let shell = house("seller cheat");
    shell.ok("keelway grant house seller --role writer,reader; keelway app grant house dev --role admin");
    shell.ok("keelway ns create vase --app house --open --key seller");
    shell.exits(5, "keelway app revoke house seller cheat --ungranted");
    assert!(!writes(&shell, "vase", "cheat"));
}

#[test]
fn a_grant_that_names_a_banned_key_changes_nothing() {
    let shell = house("bob ann cheat");
    shell.ok("keelway app revoke house cheat --ungranted");
    assert_eq!(shell.json(3, "keelway app grant house bob cheat")["reason"], "names_revoked_key");
    shell.ok("keelway ns create later --app house");
    assert!(!writes(&shell, "lot", "bob") && !writes(&shell, "later", "bob"));

    shell.ok("keelway revoke lot ann --ungranted; keelway app grant house ann bob");
    assert!(writes(&shell, "lot", "bob") && writes(&shell, "later", "ann"));
}

#[test]
fn a_lot_has_its_limits_and_the_bans_before_anybody_else_can_write() {
    let shell = house("bob cheat");
    shell.ok("keelway app revoke house cheat --ungranted");
    let mut is_listed = false;
    let cut = |request: &Request| {
        let Request::Write { tag, write } = request else { return None };
        let was_listed = is_listed;
        is_listed |= write.payload().is_some();
        was_listed.then_some(Reply::Declined { tag: *tag, why: Decline::NotYet(NotYet::DiskFull) })
    };
    let create = "keelway ns create vase --app house --open --max-payload 2B";
    relayed(&shell, cut, |flags| shell.exits(5, &format!("{create} {flags}")));
    shell.ok("keelway app grant house bob");
    assert_eq!(shell.json(5, "keelway write vase bid --key bob")["reason"], "over_size");
    assert_eq!(shell.json(3, "keelway write vase b --key cheat")["reason"], "revoked");
    shell.ok(create);
    assert_eq!(shell.json(0, "keelway ns policy vase")["open"], true);
}

#[test]
fn a_ban_reaches_a_lot_whatever_its_listing_calls_it() {
    let shell = house("cheat");
    let rests = [r#","name":"Violin \ud83c""#, "", r#","name":7"#];
    for (at, rest) in rests.iter().enumerate() {
        let ns = shell.ok(&format!("keelway ns create lot{at} --open"));
        shell.ok(&format!(r#"keelway write house '{{"ns":"{ns}"{rest}}}'"#));
    }
    shell.ok("keelway app revoke house cheat --ungranted");
    assert!(!(0..rests.len()).any(|at| writes(&shell, &format!("lot{at}"), "cheat")));
}

#[test]
fn a_former_owners_app_grants_fall_wherever_they_were_copied() {
    let shell = house("new thief bob");
    shell.ok("keelway app grant house thief bob; keelway invite --app house bob");
    shell.ok("keelway ns rotate house new; keelway ns rotate lot new");
    shell.ok("keelway ns create second --app house --key new; keelway app grant house bob --key new");
    assert!(writes(&shell, "second", "thief") && !writes(&shell, "second", "dev"));
    shell.ok("keelway app revoke house dev --grants fall --key new");
    for ns in ["lot", "second"] {
        assert_eq!(["thief", "bob"].map(|key| writes(&shell, ns, key)), [false, true]);
    }
}

#[test]
fn a_lot_that_is_listed_again_gets_the_fall_that_it_missed() {
    let shell = house("desk thief");
    shell.ok("keelway app grant house desk --role inviter; keelway grant lot thief --key desk");
    shell.ok("keelway app revoke house desk; keelway ns trim house --below 1000");
    shell.ok("keelway revoke house desk --grants fall --ungranted");
    assert!(writes(&shell, "lot", "thief"));
    shell.ok("keelway ns create lot --app house");
    assert!(!writes(&shell, "lot", "thief"));
}

#[test]
fn data_under_the_id_of_a_ban_does_not_keep_the_ban_out() {
    let shell = house("cheat");
    shell.ok("keelway app grant house cheat; keelway ns create rehearsal");
    let id = text(&shell.json(0, "keelway app revoke rehearsal cheat --ungranted")["id"]);
    shell.ok(&format!("keelway write lot bid --id {id}; keelway app revoke house cheat"));
    assert!(!writes(&shell, "lot", "cheat"));
}

#[test]
fn an_apps_invitation_counts_in_no_catalog_that_the_app_lists() {
    let shell = house("guest");
    shell.ok("keelway ns create vase --app spring; keelway ns create spring --app house");
    shell.ok("keelway invite --app house guest >invitation");
    shell.ok("keelway ns create autumn --app house; keelway ns create urn --app autumn");
    let invited = "guest --invitation invitation";
    assert_eq!(["lot", "spring", "autumn"].map(|ns| writes(&shell, ns, invited)), [true, false, false]);
}

#[test]
fn listing_another_keys_lot_again_makes_no_twin() {
    let shell = house("partner clerk");
    shell.ok(
        "keelway grant house partner clerk --role writer,reader; keelway app grant house dev --role admin",
    );
    let vase = shell.ok("keelway ns create vase --app house --key partner");
    shell.ok("keelway ns trim house --below 1000");
    shell.fails(2, "keelway ns create vase --app house --key clerk", "stands for");
    assert_eq!(shell.ok("keelway ns create vase --app house"), vase);
    assert_eq!(text(&shell.json(0, "keelway app list house")["ns"]), vase);
}

#[test]
fn a_key_whose_role_has_fallen_can_be_granted_anew_or_banned_by_an_admin() {
    let shell = house("new desk thief boss moderator");
    shell.ok("keelway app grant house desk thief --role admin; keelway ns rotate house new; keelway ns rotate lot new");
    shell.ok(
        "keelway app revoke house dev --grants fall --key new; keelway grant lot desk --role admin --key new",
    );
    shell.ok("keelway grant house moderator --role admin --key new");
    shell.ok("keelway app grant house moderator boss --role admin --key new");
    shell.ok("keelway app revoke house thief --key moderator; keelway ns create later --app house --open --key new");
    assert!(writes(&shell, "lot", "desk") && !writes(&shell, "later", "thief"));
    assert_eq!(
        shell.json_lines(5, "keelway app revoke house boss --key moderator")[0]["reason"],
        "not_entitled"
    );
}

#[test]
fn a_writer_neither_makes_a_lot_a_catalog_nor_needs_a_say_in_a_catalogs_policy() {
    let shell = house("seller guest");
    let ns = "ab".repeat(32);
    shell.ok("keelway app grant house seller --role writer,reader");
    shell.ok(&format!(r#"keelway write lot '{{"ns":"{ns}"}}' --id catalog/{ns} --key seller"#));
    shell.ok("keelway invite --app house guest >invitation");
    assert!(writes(&shell, "lot", "guest --invitation invitation"));
    shell.ok("keelway ns create shop --app house; keelway ns create vase --app shop --key seller");
}

#[test]
fn an_admins_listing_does_no_more_than_that_admin_could() {
    let shell = house("rogue friend clerk");
    let payroll = shell.ok("keelway ns create payroll");
    shell.ok(
        "for ns in payroll house; do keelway grant $ns rogue --role admin; done; keelway grant payroll clerk",
    );
    shell.ok(&format!(r#"keelway write house '{{"ns":"{payroll}"}}' --key rogue"#));
    shell.ok("keelway app grant house friend --role admin; keelway revoke payroll rogue --grants fall");
    shell.ok(
        "keelway revoke house clerk --ungranted --key rogue; keelway app revoke house rogue --grants fall",
    );
    assert_eq!(["friend", "clerk"].map(|key| writes(&shell, "payroll", key)), [false, true]);
}

#[test]
fn an_inviter_of_the_catalog_and_the_app_bans_its_own_guest_from_later_lots() {
    let shell = house("desk cheat bob");
    shell.ok("keelway grant house desk --role inviter; keelway app grant house desk --role inviter");
    shell.ok("keelway grant lot bob; keelway grant house cheat bob --key desk; keelway revoke house cheat bob --key desk");
    shell.ok("keelway ns create later --app house --open; keelway ns create lot --app house");
    assert!(!writes(&shell, "later", "cheat") && writes(&shell, "lot", "bob"));
}

#[test]
fn a_fall_reaches_the_grants_of_a_key_that_was_banned_before() {
    let shell = house("new thief friend");
    shell.ok("keelway app grant house thief --role inviter; keelway ns rotate house new; keelway ns rotate lot new");
    shell.ok("keelway ns create second --app house --key new; keelway grant second friend --key thief");
    shell
        .ok("keelway app revoke house thief --key new; keelway app revoke house dev --grants fall --key new");
    assert!(!writes(&shell, "second", "friend"));
}

#[test]
fn an_apps_invitation_counts_in_no_catalog_that_only_sellers_have_filled() {
    let shell = house("seller guest");
    shell.ok("keelway ns create shop --app house; keelway grant shop seller --role writer,reader");
    shell.ok("keelway ns create vase --app shop --key seller; keelway invite --app house guest >invitation");
    assert!(!writes(&shell, "shop", "guest --invitation invitation"));
}

#[test]
#[ignore = "open: sellers-catalog-takes-app-invitation"]
fn an_apps_invitation_counts_in_no_lot_that_a_seller_then_makes_a_catalog() {
    let shell = house("seller guest");
    shell.ok("keelway invite --app house guest >invitation; keelway ns create shop --app house");
    shell
        .ok("keelway grant shop seller --role writer,reader; keelway ns create vase --app shop --key seller");
    assert!(!writes(&shell, "shop", "guest --invitation invitation"));
}

#[test]
fn a_catalog_is_known_by_a_late_listing_or_one_that_was_made_again() {
    let shell = house("guest");
    shell.ok("for ns in late again; do keelway ns create $ns --app house; done");
    shell.ok("seq 300 | keelway write late -; keelway ns create urn --app late");
    shell.ok("keelway ns create vase --app again; keelway ns trim again --below 1000");
    shell.ok("keelway ns create vase --app again; keelway invite --app house guest >invitation");
    let invited = "guest --invitation invitation";
    assert_eq!(["lot", "late", "again"].map(|ns| writes(&shell, ns, invited)), [true, false, false]);
}

#[test]
fn a_ban_succeeds_only_if_it_reaches_every_trimmed_listing() {
    let shell = house("cheat thief");
    shell.ok("keelway app grant house cheat thief; keelway ns trim house --below 1000");
    shell.ok("keelway app revoke house cheat");
    assert!(!writes(&shell, "lot", "cheat"));
    let vase = shell.ok("keelway ns create vase --open");
    shell.ok(&format!(r#"keelway write house '{{"ns":"{vase}"}}'; keelway ns trim house --below 2000"#));
    assert!(shell.exits(5, "keelway app revoke house thief").stderr.contains("only trimmed entries listed"));
    assert_eq!(["lot", "vase"].map(|ns| writes(&shell, ns, "thief")), [false, true]);
}

#[test]
fn a_seller_lists_in_a_joint_catalog_only_once_bans_can_reach_its_lot() {
    let shell = house("ann seller manager cheat");
    shell
        .ok("keelway grant house seller --role writer,reader; keelway ns rotate house dev,ann --threshold 2");
    let create = "keelway ns create vase --app house --open --key seller";
    shell.fails(5, create, "no ban would reach it");
    let jointly = |change: &str| {
        shell.ok(&format!("keelway {change} --propose it; keelway sign it; keelway sign it --key ann"));
        shell.ok("keelway submit it; rm it");
    };
    jointly("grant house manager --role admin");
    shell.ok(create);
    jointly("revoke house cheat --ungranted");
    shell.ok("keelway ns create lot --app house; keelway app revoke house cheat --ungranted --key manager");
    assert_eq!(["cheat", "ann"].map(|key| writes(&shell, "vase", key)), [false, true]);
    shell.exits(5, "keelway ns close vase --key ann");
}

#[test]
fn a_sellers_repeat_passes_its_lot_from_the_catalogs_former_owner_to_the_new_one() {
    let shell = house("seller new cheat");
    let create = "keelway ns create vase --app house --key seller";
    shell.ok(&format!("keelway grant house seller --role writer,reader; {create}"));
    // A proposal that another key submits changes only the catalog.
    shell.ok("keelway ns rotate house new --propose it; keelway sign it");
    assert_unfinished(&shell, "keelway submit it --key new");
    shell.ok("keelway ns rotate lot new; keelway grant lot dev --role admin --key new");
    let ban = "keelway app revoke house cheat --ungranted --key new";
    shell.exits(5, ban);
    shell.ok(&format!("{create}; {ban}; keelway app grant house dev --role reader --key new"));
    shell.ok("keelway read vase");
    assert_eq!(["lot", "vase"].map(|ns| writes(&shell, ns, "dev")), [true, false]);
    shell.ok("keelway app revoke house dev --key new");
    shell.exits(5, "keelway read vase");
}

#[test]
fn the_catalogs_present_owner_outranks_the_apps_admins_in_a_sellers_lot() {
    let shell = house("seller new early late shill");
    shell.ok("keelway grant house seller --role writer,reader; keelway app grant house early --role admin");
    shell.ok("keelway ns create vase --app house --key seller; keelway app grant house late --role admin");
    shell.ok("keelway grant vase shill --key early; keelway app revoke house early --grants fall");
    assert_eq!(["early", "shill", "late"].map(|key| writes(&shell, "vase", key)), [false, false, true]);
    shell.exits(5, "keelway revoke vase dev --key late");
    shell.exits(5, "keelway ns trim vase --below 3");

    shell.ok("keelway ns rotate house new");
    assert_eq!(["dev", "new", "late"].map(|key| writes(&shell, "vase", key)), [false, true, true]);
    shell.ok("keelway ns rotate house dev --key new; keelway app revoke house new late --grants fall");
    assert_eq!(["dev", "new", "late"].map(|key| writes(&shell, "vase", key)), [true, false, false]);
}

#[test]
fn a_former_owner_that_may_read_the_catalog_can_finish_its_rotation() {
    let shell = house("seller new");
    shell.ok("keelway grant house seller dev --role writer,reader; keelway ns create vase --app house --key seller");
    shell.ok("keelway ns rotate house new --propose it; keelway sign it");
    assert_unfinished(&shell, "keelway submit it --key new");
    shell.ok("keelway ns rotate house new");
    assert_eq!(["dev", "new"].map(|key| writes(&shell, "vase", key)), [false, true]);
    shell.ok("keelway revoke vase dev --grants fall --key seller");
    assert!(!writes(&shell, "vase", "new"), "handing on does not outrun the seller");
}

/// A house in which a seller has listed `vase`.
fn market(keys: &str) -> Shell {
    let shell = house(&format!("seller {keys}"));
    shell.ok(
        "keelway grant house seller --role writer,reader; keelway ns create vase --app house --key seller",
    );
    shell
}

fn assert_unfinished(shell: &Shell, rotation: &str) {
    assert!(shell.exits(5, rotation).stderr.contains("a former owner may still oversee"));
}

#[test]
fn a_rotation_fails_while_a_former_owner_oversees_a_lot() {
    let shell = market("ann ben");
    shell.ok("keelway ns rotate house ann --propose it; keelway sign it");
    assert_unfinished(&shell, "keelway submit it --key ann");
    assert_unfinished(&shell, "keelway ns rotate house ann --key ann");
    assert_unfinished(&shell, "keelway ns rotate house ben --key ann");
    assert_unfinished(&market("ann ben"), "keelway ns rotate house ann ben --threshold 2");
}

#[test]
fn a_rotation_succeeds_only_if_it_knows_every_trimmed_listing() {
    let shell = market("new");
    shell.ok("keelway ns trim house --below 1000; keelway ns rotate house new");
    assert_eq!(["dev", "new"].map(|key| writes(&shell, "vase", key)), [false, true]);
    shell.ok(r#"rm -r "${KEELWAY_HOME:?}/listings""#);
    assert_unfinished(&shell, "keelway ns rotate house dev --key new");
}

#[test]
fn a_retried_rotation_succeeds_only_if_it_knows_that_nothing_is_left() {
    let shell = market("new");
    let rotate = "keelway ns rotate house new --id handover";
    shell.ok(&format!("{rotate} && {rotate}"));
    shell.ok(r#"rm -rf "${KEELWAY_HOME:?}/rotations""#);
    assert_unfinished(&shell, rotate);
    shell.ok(&format!("keelway ns rotate house dev --key new && {rotate}"));
    assert_eq!(["dev", "new"].map(|key| writes(&shell, "vase", key)), [true, false]);
}

#[test]
fn a_retry_of_a_replaced_rotation_hands_on_to_the_present_owner() {
    let shell = market("second third");
    shell.ok("keelway ns set house --public; keelway ns rotate house second --propose it; keelway sign it");
    assert_unfinished(&shell, "keelway submit it --key second");
    assert_unfinished(&shell, "keelway ns rotate house third --key second");
    shell.ok("keelway submit it");
    assert_eq!(["dev", "second", "third"].map(|key| writes(&shell, "vase", key)), [false, false, true]);
}

#[test]
fn an_owner_that_submits_its_rotation_hands_on() {
    let shell = market("new");
    shell.ok("keelway ns rotate house new --propose it; keelway sign it; keelway submit it");
    assert_eq!(["dev", "new"].map(|key| writes(&shell, "vase", key)), [false, true]);
}

#[test]
fn a_takeover_fails_until_no_former_owner_oversees_a_lot() {
    let (shell, takeover) = (market("spare"), "keelway ns recover house spare --key spare --id mine");
    shell.ok("keelway ns set house --recovery spare");
    assert_unfinished(&shell, takeover);
    shell.ok("keelway ns create vase --app house --key seller");
    shell.ok(takeover);
    assert_eq!(["dev", "spare"].map(|key| writes(&shell, "vase", key)), [false, true]);
}

#[test]
fn a_rotation_knows_a_catalog_that_keeps_only_other_data() {
    rotate_after_a_notice_by("dev");
}

#[test]
#[ignore = "open: rotation-misses-unmarked-catalog"]
fn a_rotation_knows_a_catalog_that_keeps_only_a_sellers_other_data() {
    rotate_after_a_notice_by("seller");
}

fn rotate_after_a_notice_by(key: &str) {
    let shell = market("new");
    shell.ok(r#"keelway ns trim house --below 1000; rm -r "${KEELWAY_HOME:?}/listings""#);
    shell.ok(&format!("keelway write house notice --key {key}"));
    assert!(shell.run("keelway ns rotate house new").code != 0 || !writes(&shell, "vase", "dev"));
}

#[test]
#[ignore = "open: takeover-leaves-overseers"]
fn a_takeover_of_a_catalog_reaches_its_sellers_lots() {
    let shell = house("seller spare");
    shell.ok(
        "keelway grant house seller --role writer,reader; keelway ns create vase --app house --key seller",
    );
    shell.ok("keelway ns set house --recovery spare; keelway ns recover house spare --key spare");
    shell.run("keelway app revoke house dev --key spare");
    assert!(!writes(&shell, "vase", "dev"));
}

#[test]
#[ignore = "open: overseer-revokes-sellers-admin"]
fn a_catalogs_owner_cannot_revoke_a_sellers_own_admin() {
    let shell = market("aide");
    shell.ok("keelway grant vase aide --role admin --key seller");
    shell.run("keelway revoke vase aide");
    assert!(writes(&shell, "vase", "aide"));
}

#[test]
#[ignore = "open: ban-fails-after-relisting"]
fn a_ban_succeeds_once_each_trimmed_listing_is_made_again() {
    let shell = house("cheat");
    let vase = shell.ok("keelway ns create vase --open");
    shell.ok(&format!(r#"keelway write house '{{"ns":"{vase}"}}'; keelway ns trim house --below 1000"#));
    shell.ok("keelway ns create vase --app house");
    shell.ok("keelway app revoke house cheat");
}

#[test]
fn a_grant_skips_a_strangers_namespace_and_a_ban_fails_there() {
    let shell = house("partner bob");
    for made in ["feed --public", "diary"] {
        let ns = shell.ok(&format!("keelway ns create {made} --key partner"));
        shell.ok(&format!(r#"keelway write house '{{"ns":"{ns}"}}'"#));
    }
    assert_eq!(shell.exits(0, "keelway app grant house bob").stderr.matches("skipped").count(), 2);
    assert!(shell.exits(5, "keelway app revoke house bob").stderr.contains("2 of the namespaces"));
}

#[test]
fn a_seller_is_a_key_that_a_namespace_itself_lets_write_and_read() {
    let shell = house("seller cheat guest");
    shell.ok("keelway ns create shop --app house; keelway grant shop seller --role writer,reader");
    shell.ok("keelway ns create vase --app shop --key seller; keelway ns set lot --public; keelway grant lot cheat");
    shell.ok(
        "keelway ns create decoy --app lot --key cheat; keelway app grant house seller --role writer,reader",
    );
    shell.ok("keelway invite --app house guest >invitation");
    assert_eq!(["lot", "shop"].map(|ns| writes(&shell, ns, "guest --invitation invitation")), [true, false]);
}
