//! Whom an app's roles and bans reach, and whom they must not.

use crate::relay::relayed;
use crate::shell::{Shell, text};
use keelway_format::wire::{Reply, Request};
use keelway_format::{Decline, NotYet};

pub fn house(keys: &str) -> Shell {
    let shell = Shell::with_network(3);
    shell.ok(&format!("for key in {keys}; do keelway key new $key; done; keelway ns create lot --app house"));
    shell
}

pub fn writes(shell: &Shell, ns: &str, key: &str) -> bool {
    let ran = shell.run(&format!("keelway write {ns} bid --key {key}"));
    assert!([0, 3, 5].contains(&ran.code), "{ran:?}");
    ran.code == 0
}

/// For a command that goes on past a namespace that fails, and then exits 5.
pub fn names(shell: &Shell, command: &str, words: &str) {
    let ran = shell.exits(5, command);
    assert!(ran.stderr.contains(words), "{ran:?}");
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
    assert!(shell.exits(5, ban).stderr.contains("foreign"));
    assert!(writes(&shell, "vase", "cheat"));
    shell.ok(&format!("keelway ns create vase --app house; {ban}; keelway app revoke house clerk"));
    assert!(!writes(&shell, "vase", "cheat") && !writes(&shell, "vase", "clerk"));
}

#[test]
#[ignore = "open: strangers-listing-fails-every-ban"]
fn a_ban_succeeds_beside_a_listing_by_a_key_that_is_banned_itself() {
    let shell = house("clerk cheat");
    let own = shell.ok("keelway ns create own --key clerk");
    shell.ok(&format!(r#"keelway grant house clerk; keelway write house '{{"ns":"{own}"}}' --key clerk"#));
    shell.run("keelway app revoke house clerk");
    shell.ok("keelway app revoke house cheat --ungranted");
}

#[test]
fn a_catalogs_inviter_or_admin_bans_nobody_that_it_does_not_outrank() {
    let shell = house("clerk manager boss bob cheat desk");
    shell.ok("keelway app grant house boss --role admin; keelway app grant house bob cheat");
    shell.ok("keelway grant house clerk --role inviter; keelway grant house manager --role admin");
    shell.ok("keelway grant house bob --key clerk; keelway revoke house bob --key clerk");
    shell.exits(5, "keelway revoke house boss cheat --ungranted --grants fall --key manager");
    shell.ok("keelway app grant house desk --role inviter; keelway ns create later --app house");
    for ns in ["lot", "later"] {
        assert_eq!(["boss", "bob", "cheat"].map(|key| writes(&shell, ns, key)), [true, true, false]);
    }
}

#[test]
fn only_an_owner_creates_a_lot_and_its_seller_is_an_admin_there() {
    let shell = house("seller aide early late");
    shell.ok("keelway app revoke house early --ungranted");
    for role in ["writer", "reader", "admin"] {
        shell.ok(&format!("keelway grant house seller --role {role}"));
        shell.fails(5, "keelway ns create vase --app house --open --key seller", "only an owner");
    }
    shell.ok("keelway ns create vase --app house --open; keelway grant vase seller --role admin");
    shell
        .ok("keelway grant vase aide --role inviter --key seller; keelway app revoke house late --ungranted");
    assert_eq!(["early", "late", "seller"].map(|key| writes(&shell, "vase", key)), [false, false, true]);
    shell.ok("keelway app revoke house seller");
    assert_eq!(["seller", "aide"].map(|key| writes(&shell, "vase", key)), [false, true]);
}

#[test]
fn a_sellers_own_lot_is_foreign_until_the_house_owns_and_lists_it() {
    let shell = house("seller cheat");
    let vase = shell.ok("keelway ns create vase --open --public --key seller");
    shell.ok(&format!(r#"keelway grant house seller; keelway write house '{{"ns":"{vase}"}}' --key seller"#));
    shell.ok(&format!("keelway write {vase} secret --key seller"));
    let marks = || shell.ok("keelway app list house --json | jq -sc 'map(.foreign)'");
    let (ban, read) = ("keelway app revoke house cheat --ungranted", "keelway read --app house");
    assert_eq!(marks(), "[false,true]");
    let ran = shell.exits(5, read);
    assert!(ran.stderr.contains(&vase) && !ran.stdout.contains("secret"), "{ran:?}");
    names(&shell, ban, &vase);

    shell.ok(&format!("keelway grant {vase} seller --role admin --key seller"));
    shell.ok(&format!("keelway ns rotate {vase} dev --key seller; keelway ns alias vase {vase}"));
    shell.ok(&format!("keelway ns create vase --app house; {ban}"));
    assert_eq!(marks(), "[false,false]");
    assert!(shell.ok(read).contains("secret") && !writes(&shell, &vase, "cheat"));
}

#[test]
fn a_former_owners_listings_count_only_up_to_its_rotation() {
    let shell = house("new bob");
    let vault = shell.ok("keelway ns create vault --key new");
    shell.ok("keelway ns rotate house new --app; keelway grant house dev --key new");
    shell.ok(&format!(r#"keelway write house '{{"ns":"{vault}"}}'; keelway app grant house bob --key new"#));
    assert_eq!(["lot", &vault].map(|ns| writes(&shell, ns, "bob")), [true, false]);
    shell.ok("keelway ns trim house --below 2 --key new");
    assert_eq!(shell.ok("keelway app list house --json --key new | jq -sc 'map(.foreign)'"), "[false,true]");
}

#[test]
fn a_ban_that_names_a_lots_owner_fails_there_but_bars_the_others() {
    let shell = house("partner cheat");
    shell.ok("keelway ns create vase --app house --open; keelway ns rotate vase dev partner --threshold 1");
    shell.exits(5, "keelway app revoke house partner cheat --ungranted");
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
    // Without this home's notes, no sweep reaches the lot.
    shell.exits(
        5,
        r#"rm -r "${KEELWAY_HOME:?}/listings"; keelway revoke house desk --grants fall --ungranted"#,
    );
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
fn an_apps_guest_lists_nothing_in_a_catalog_that_the_app_lists() {
    let shell = house("guest");
    shell.ok("keelway invite --app house guest >invitation; keelway ns create shop --app house");
    assert!(writes(&shell, "shop", "guest --invitation invitation"));
    shell.fails(5, "keelway ns create urn --app shop --key guest", "only an owner");

    shell.ok("keelway ns create autumn --app house; keelway ns create urn --app autumn");
    shell.ok("keelway app sync house");
    assert_eq!(
        ["lot", "autumn"].map(|ns| writes(&shell, ns, "guest --invitation invitation")),
        [true, false]
    );
}

#[test]
fn listing_another_keys_lot_again_makes_no_twin() {
    let shell = house("new");
    let lot = text(&shell.json(0, "keelway app list house")["ns"]);
    shell.ok("keelway ns trim house --below 1000; keelway ns rotate house new");
    shell.fails(2, "keelway ns create lot --app house --key new", "stands for");
    assert_eq!(shell.ok("keelway ns rotate lot new >&2; keelway ns create lot --app house --key new"), lot);
    assert_eq!(text(&shell.json(0, "keelway app list house --key new")["ns"]), lot);
}

#[test]
fn a_fall_bans_by_name_each_holder_that_the_new_owner_has_not_granted() {
    let shell = house("new desk thief boss moderator");
    shell.ok("keelway app grant house desk thief --role admin; keelway ns rotate house new --app");
    shell.ok("keelway app grant house desk --role admin --key new; keelway app revoke house dev --grants fall --key new");
    shell.ok("keelway ns create later --app house --open --key new");
    for ns in ["lot", "later"] {
        assert!(writes(&shell, ns, "desk"));
        assert_eq!(shell.json(3, &format!("keelway write {ns} bid --key thief"))["reason"], "revoked");
    }
    shell.ok("keelway grant house moderator --role admin --key new");
    shell.ok("keelway app grant house moderator boss --role admin --key new");
    assert_eq!(
        shell.json_lines(5, "keelway app revoke house boss --key moderator")[0]["reason"],
        "not_entitled"
    );
}

#[test]
fn a_writer_does_not_make_a_lot_a_catalog() {
    let shell = house("seller guest");
    let ns = "ab".repeat(32);
    shell.ok("keelway app grant house seller --role writer,reader");
    shell.ok(&format!(r#"keelway write lot '{{"ns":"{ns}"}}' --id catalog/{ns} --key seller"#));
    shell.ok("keelway invite --app house guest >invitation");
    assert!(writes(&shell, "lot", "guest --invitation invitation"));
}

#[test]
fn an_admins_listing_brings_no_role_and_no_ban() {
    let shell = house("rogue friend clerk");
    let payroll = shell.ok("keelway ns create payroll");
    shell.ok(
        "for ns in payroll house; do keelway grant $ns rogue --role admin; done; keelway grant payroll clerk",
    );
    shell.ok(&format!(r#"keelway write house '{{"ns":"{payroll}"}}' --key rogue"#));
    shell.ok("keelway app grant house friend --role admin; keelway revoke payroll rogue --grants fall");
    shell.exits(5, "keelway revoke house clerk --ungranted --key rogue");
    assert!(shell.exits(3, "keelway write house bid --key clerk").stderr.contains("revoked"));
    shell.ok("keelway app revoke house rogue --grants fall");
    assert_eq!(["friend", "clerk"].map(|key| writes(&shell, "payroll", key)), [false, true]);
}

#[test]
fn an_inviter_of_the_catalog_and_the_app_bans_its_own_guest_from_later_lots() {
    let shell = house("desk cheat bob");
    shell.ok("keelway grant house desk --role inviter; keelway app grant house desk --role inviter");
    shell.ok("keelway grant lot bob; keelway grant house cheat bob --key desk");
    shell.exits(5, "keelway revoke house cheat bob --key desk");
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
fn a_ban_from_another_home_succeeds_once_each_lot_is_listed_again() {
    let shell = house("cheat seller");
    let relist = |lot: &str| {
        shell.ok(&format!(r#"keelway ns create {lot} --app house; rm -r "$KEELWAY_HOME/listings""#))
    };
    shell.ok("keelway grant house seller; keelway app grant house cheat");
    relist("vase");
    for _ in 0..2 {
        shell.ok("keelway ns trim house --below 1000");
        relist("vase");
        shell.exits(5, "keelway app revoke house cheat");
        relist("lot");
        shell.ok("keelway app revoke house cheat");
    }
    shell.ok("keelway ns trim house --below 1000");
    let (own, all) = (shell.ok("keelway ns create own --public --key seller"), Vec::from_iter(1..100));
    shell.ok("keelway revoke own cheat --key seller --ungranted");
    shell.ok(&format!(r#"keelway write house '{{"ns":"{own}","replaces":{all:?}}}' --key seller"#));
    names(&shell, "keelway app revoke house cheat", "only trimmed entries listed");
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
fn a_fall_that_the_catalog_does_not_take_bans_no_holder() {
    let shell = house("bob");
    shell.ok("keelway app grant house bob");
    shell.exits(5, "keelway app revoke house dev --grants fall --ungranted");
    assert!(writes(&shell, "lot", "bob"));
}
