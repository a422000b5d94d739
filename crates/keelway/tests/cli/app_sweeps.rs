//! Sweeps, creations and handovers that overlap, and plain changes of a catalog.

use crate::app_rights::{house, names, writes};
use crate::relay::relayed;
use crate::shell::{Shell, text};
use keelway_format::wire::{Reply, Request};
use keelway_format::{Change, Decline, NotYet, Write};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use serde_json::Value;
use std::collections::{BTreeMap, BTreeSet};

/// Holds the first request that `is_held` picks while `meanwhile` runs. A command that `is_killed` lands that one, and
/// no later write.
fn paused(
    shell: &Shell,
    command: &str,
    mut is_held: impl FnMut(&Request) -> bool + Send,
    is_killed: bool,
    meanwhile: impl FnOnce() + Send,
) -> bool {
    let mut meanwhile = Some(meanwhile);
    let meddle = |request: &Request| {
        if let (true, None, Request::Write { tag, .. }) = (is_killed, &meanwhile, request) {
            return Some(Reply::Declined { tag: *tag, why: Decline::NotYet(NotYet::DiskFull) });
        }
        meanwhile.take_if(|_| is_held(request)).into_iter().for_each(|work| work());
        None
    };
    let ran = relayed(shell, meddle, |flags| shell.run(&format!("{command} {flags} --timeout 60s")));
    // A grant that a withdrawal has overtaken rightly fails.
    let is_overtaken = command.contains(" grant ") && ran.code == 5 && ran.stderr.contains("withdrew");
    assert!(ran.code == 0 || is_killed || is_overtaken, "{command}: {ran:?}");
    meanwhile.is_none()
}

fn write_that(test: impl Fn(&Write, &Change) -> bool) -> impl FnMut(&Request) -> bool {
    move |request| matches!(request, Request::Write { write, .. } if write.body.action.changes().iter().any(|one| test(write, one)))
}

/// Owners, the recovery commitment, and each key's roles or `revoked`.
type State = (Value, Value, BTreeMap<String, BTreeSet<String>>);

fn list(value: &Value) -> BTreeSet<String> {
    value.as_array().into_iter().flatten().map(text).collect()
}

fn state_of(shell: &Shell, ns: &str, key: &str) -> State {
    let policy = shell.json(0, &format!("keelway ns policy {ns} --key {key}"));
    let held = |one: &Value| {
        if one["revoked_at"].is_null() { list(&one["roles"]) } else { ["revoked".into()].into() }
    };
    let holders = shell.json_lines(0, &format!("keelway ns policy {ns} --keys --key {key}"));
    let roles = holders.iter().map(|one| (text(&one["key"]), &held(one) - &["owner".into()].into()));
    (
        policy["owners"].clone(),
        policy["recovery"].clone(),
        roles.filter(|(_, roles)| !roles.is_empty()).collect(),
    )
}

/// What every lot must have, by the last word on each key in the catalog's entries.
fn model(shell: &Shell, app: &str, key: &str) -> State {
    let (mut roles, mut owners) = (BTreeMap::<String, BTreeSet<String>>::new(), BTreeSet::new());
    for entry in shell.json_lines(0, &format!("keelway read {app} --key {key}")) {
        let keys = list(&entry["keys"]);
        match text(&entry["kind"]).as_str() {
            "app_grant" => {
                keys.into_iter().for_each(|key| roles.entry(key).or_default().extend(list(&entry["roles"])))
            }
            "withdraw" => roles.retain(|key, _| !keys.contains(key)),
            "revoke" => roles.extend(keys.into_iter().map(|key| (key, ["revoked".into()].into()))),
            "create" | "set_owners" => {
                roles.retain(|key, _| keys.contains(key) || !owners.contains(key));
                owners = keys;
            }
            _ => {}
        }
    }
    let (owners, recovery, _) = state_of(shell, app, key);
    (owners, recovery, roles)
}

/// A command, and those that run while its request number `held` waits. One that is killed is then repeated.
#[derive(Debug)]
struct Act {
    command: String,
    held: u32,
    is_killed: bool,
    meanwhile: Vec<Act>,
}

impl Act {
    fn draw(dice: &mut StdRng, app: &str, depth: u32) -> Self {
        let (user, number) = (["ann", "ben"].choose(dice).unwrap(), dice.random::<u32>());
        let (plain, keep) =
            (["", "app"].choose(dice).unwrap(), ["", "--keep-recovery"].choose(dice).unwrap());
        let command = match dice.random_range(0..12) {
            0 | 1 => format!("app grant {app} {user}"),
            2 | 3 => format!("{plain} withdraw {app} {user} --ungranted"),
            4 => format!("{plain} revoke {app} {} --ungranted", ["cheat", "crook"].choose(dice).unwrap()),
            5 | 6 => format!("ns set {app} --recovery {}", [user, "none"].choose(dice).unwrap()),
            7 => format!("ns create lot-{number} --app {app}"),
            8 => format!("ns rotate {app} dev --app {keep}"),
            9 => format!("ns rotate {app} dev partner --threshold 1 --app {keep}"),
            10 => format!("app grant {app} {} --role inviter", ["dev", "partner"].choose(dice).unwrap()),
            _ => format!("app sync {app}"),
        };
        let count = if depth > 0 && dice.random_ratio(depth, 2) { dice.random_range(1..=3) } else { 0 };
        let meanwhile = (0..count).map(|_| Self::draw(dice, app, depth - 1)).collect();
        Self { command, held: dice.random_range(1..14), is_killed: dice.random_ratio(1, 8), meanwhile }
    }

    fn run(&self, shell: &Shell) {
        let command = format!("keelway {}", self.command);
        if !self.meanwhile.is_empty() {
            let mut left = self.held;
            let is_held = |request: &Request| {
                left -= u32::from(matches!(request, Request::Write { .. } | Request::Query { .. }));
                left == 0
            };
            paused(shell, &command, is_held, self.is_killed, || {
                self.meanwhile.iter().for_each(|act| act.run(shell))
            });
        }
        if self.meanwhile.is_empty() || self.is_killed {
            shell.ok(&command);
        }
    }
}

#[test]
fn every_lot_ends_as_a_plain_model_of_the_catalog_says_however_commands_overlap() {
    let shell = house("ann ben cheat crook partner heir");
    let seeds = std::env::var("SWEEP_SEEDS").map_or(6, |count| count.parse().unwrap());
    for seed in 0..seeds {
        let (mut dice, app, mut story) = (StdRng::seed_from_u64(seed), format!("app-{seed}"), Vec::new());
        shell.ok(&format!("for lot in vase urn; do keelway ns create $lot-{seed} --app {app}; done"));
        let check = |key, story: &[Act]| {
            let due = model(&shell, &app, key);
            for lot in shell.json_lines(0, &format!("keelway app list {app} --key {key}")) {
                assert_eq!(state_of(&shell, &text(&lot["ns"]), key), due, "seed {seed}: {story:#?}");
            }
        };
        for _ in 0..6 {
            story.push(Act::draw(&mut dice, &app, 2));
            story.last().unwrap().run(&shell);
            check("dev", &story[story.len() - 1..]);
        }
        shell.ok(&format!("keelway ns rotate {app} heir --app"));
        check("heir", &story);
    }
}

#[test]
fn a_killed_sweep_brings_no_former_recovery_key_back() {
    for last in ["fresh", "none"] {
        let shell = house("leaked fresh");
        let lot = text(&shell.json(0, "keelway ns show lot")["ns"]);
        let copy =
            write_that(|write, change| write.body.ns.to_string() == lot && change.recovery().is_some());
        let replace = || drop(shell.ok(&format!("keelway ns set house --recovery {last}")));
        assert!(paused(&shell, "keelway ns set house --recovery leaked", copy, true, replace));
        shell.exits(5, "keelway ns recover lot leaked --key leaked");
    }
}

#[test]
fn a_killed_creation_adds_no_removed_owner() {
    let shell = house("partner");
    shell.ok("keelway ns rotate house dev partner --threshold 1 --app");
    let copy = write_that(|_, change| matches!(change, Change::SetOwners(_)));
    let remove = || drop(shell.ok("keelway ns rotate house dev --app"));
    assert!(paused(&shell, "keelway ns create vase --app house", copy, true, remove));
    assert!(!writes(&shell, "vase", "partner"));
}

#[test]
fn a_killed_withdrawal_undoes_no_later_grant() {
    let shell = house("bidder");
    shell.ok("keelway app grant house bidder");
    let copy = write_that(|_, change| matches!(change, Change::Withdraw { copy_of: Some(_), .. }));
    let give_back = || drop(shell.ok("keelway app grant house bidder"));
    assert!(paused(&shell, "keelway app withdraw house bidder", copy, true, give_back));
    assert!(writes(&shell, "lot", "bidder"));
}

#[test]
fn a_first_extension_overwrites_no_closing_time_that_came_meanwhile() {
    let shell = house("desk");
    shell.ok("keelway ns set lot --close-at 10m; keelway write lot bid; keelway grant lot desk --role admin");
    let second_try = write_that(|_, change| change.closing_time().is_some());
    let postpone = || drop(shell.ok("keelway ns set lot --close-at 2100-01-01T00:00:00Z --key desk"));
    assert!(paused(&shell, "keelway ns set lot --extend 1h", second_try, false, postpone));
    let policy = shell.ok("keelway ns policy lot");
    assert!(policy.contains("2100-01-01") && policy.contains("3600000"), "{policy}");
}

#[test]
fn a_plain_change_of_a_catalog_reaches_its_lots_or_fails() {
    let shell = house("ann ben cheat manager");
    shell.ok("keelway app grant house ann ben cheat; keelway grant house manager --role admin");
    assert_eq!(shell.ok("keelway revoke house ann").lines().count(), 1);
    shell.ok("keelway withdraw house ben");
    names(&shell, "keelway revoke house cheat --key manager", "though their catalog is");
    assert_eq!(["ann", "ben", "cheat"].map(|key| writes(&shell, "lot", key)), [false, false, true]);
    shell
        .ok("keelway ns set house --recovery manager --propose plan; keelway sign plan; keelway submit plan");
    shell.ok("keelway ns recover lot manager --key manager");
}

#[test]
fn a_stored_catalog_gets_its_mark_from_a_sweep_and_a_lot_gets_none() {
    let shell = house("cheat guest");
    let vase = shell.ok("keelway ns create vase --open");
    shell.ok(&format!(
        r#"keelway ns create old; keelway write old '{{"ns":"{vase}"}}'; keelway app sync old"#
    ));
    shell.ok("keelway revoke old cheat --ungranted");
    assert!(!writes(&shell, "vase", "cheat"));
    shell.ok("keelway app sync lot; keelway ns create old --app house");
    let invitation = shell.ok("keelway invite --app house guest");
    shell.ok(&format!("keelway write lot bid --key guest --invitation {invitation}"));
    shell.exits(5, &format!("keelway write old bid --key guest --invitation {invitation}"));
}

#[test]
fn a_handover_leaves_the_former_owner_no_role_and_no_recovery_key() {
    for (how, key) in [("rotate", "dev"), ("recover", "heir")] {
        let shell = house("heir guest");
        shell.ok("keelway ns set house --recovery heir; keelway invite --app house guest");
        shell.ok("keelway grant house dev --role reader");
        shell.ok(&format!("for _ in 1 2; do keelway ns {how} house heir --app --key {key}; done"));
        for ns in ["house", "lot"] {
            shell.exits(5, &format!("keelway read {ns}"));
            assert_eq!(state_of(&shell, ns, "heir").1, Value::Null);
        }
    }
}

#[test]
fn a_grant_gives_back_no_role_that_was_withdrawn_after_its_call() {
    let shell = house("bob");
    shell.ok("keelway grant lot bob; keelway withdraw lot bob; keelway grant lot bob");
    let (mut is_grant, mut is_first) = (write_that(|_, change| change.gives().is_some()), true);
    let withdraw = |request: &Request| {
        if is_grant(request) && std::mem::take(&mut is_first) {
            shell.ok("sleep 1; keelway withdraw lot bob");
        }
        None
    };
    shell.ok("keelway withdraw lot bob");
    relayed(&shell, withdraw, |flags| shell.fails(5, &format!("keelway grant lot bob {flags}"), "withdrew"));
    assert!(!writes(&shell, "lot", "bob"));
}

#[test]
fn a_role_that_falls_in_the_catalog_ends_in_its_lots() {
    let shell = house("heir thief friend kept");
    shell.ok("keelway ns set house --recovery heir; keelway app grant house thief kept --role admin");
    shell.ok("keelway ns recover house heir --app --key heir; keelway ns create new --app house --key heir");
    shell.ok("keelway app grant house kept --role admin --key heir; keelway grant new friend --key thief");
    shell.ok("keelway revoke house dev --grants fall --key heir");
    for lot in ["lot", "new"] {
        assert_eq!(["thief", "friend", "kept"].map(|key| writes(&shell, lot, key)), [false, false, true]);
    }
    assert_ne!(shell.run("keelway app grant house thief --key heir").code, 0);
    shell.ok("keelway app sync house --key heir");
}

#[test]
fn a_key_that_a_fall_has_spared_is_not_banned_after_a_handover_or_a_withdrawal() {
    let shell = house("heir buyer desk bidder cheat");
    shell.ok("keelway app grant house heir desk --role inviter; keelway ns rotate house heir --app");
    shell.ok(
        "keelway app grant house desk --role admin --key heir; keelway app grant house bidder --key heir",
    );
    shell.ok("keelway ns create new --app house --key heir");
    shell.ok("keelway app revoke house dev --grants fall --ungranted --key heir");
    shell.ok("keelway app withdraw house desk --role admin --key heir");
    shell.ok(
        "keelway ns rotate house buyer --app --key heir; keelway revoke house cheat --ungranted --key buyer",
    );
    assert!(!writes(&shell, "new", "desk"), "the role that fell is gone too");
    shell.ok("keelway app grant house desk heir --key buyer");
    assert_eq!(["desk", "heir", "bidder"].map(|key| writes(&shell, "lot", key)), [true; 3]);
}

#[test]
fn a_ban_that_joint_owners_sign_reaches_the_lots_of_their_unmarked_catalog() {
    let shell = house("partner cheat");
    shell.ok("keelway ns create joint; keelway ns rotate joint dev partner --threshold 2");
    shell.ok("keelway ns create vase --app joint --open");
    shell.ok("keelway revoke joint cheat --ungranted --propose plan; keelway sign plan");
    shell.ok("keelway sign plan --key partner; keelway submit plan");
    assert!(!writes(&shell, "vase", "cheat"));
}

#[test]
fn a_rotation_that_the_catalog_would_refuse_leaves_the_recovery_keys() {
    let shell = house("heir banned");
    shell.ok("keelway ns set house --recovery heir; keelway app revoke house banned --ungranted");
    shell.exits(3, "keelway ns rotate house banned --app");
    assert_ne!(shell.run("keelway ns rotate house heir --threshold 2 --app").code, 0);
    shell.ok("keelway ns recover house heir --app --key heir");
}

#[test]
fn a_late_withdrawal_by_a_lots_admin_is_mended_by_its_second_look() {
    let shell = house("bidder seller");
    shell.ok("keelway app grant house bidder; keelway app grant house dev --role admin");
    shell.ok("keelway ns rotate lot seller");
    let is_copy = write_that(|_, change| matches!(change, Change::Withdraw { copy_of: Some(_), .. }));
    let regrant = || drop(shell.ok("keelway app sync house; keelway app grant house bidder"));
    assert!(paused(&shell, "keelway app withdraw house bidder", is_copy, false, regrant));
    assert!(writes(&shell, "lot", "bidder"));
}

#[test]
fn a_sweep_leaves_later_changes_of_other_keys_to_their_own_sweeps() {
    let shell = house("ann ben");
    let is_copy = write_that(|_, change| matches!(change, Change::Grant { .. }));
    let catalog = shell.ok("keelway ns create house");
    let mut has_tried = false;
    // Its change reaches the catalog, and no lot.
    let stop_at_lots = |request: &Request| match request {
        Request::Write { tag, write, .. } if write.body.ns.to_string() != catalog => {
            has_tried = true;
            Some(Reply::Declined { tag: *tag, why: Decline::NotYet(NotYet::DiskFull) })
        }
        _ => None,
    };
    let grant_ben = || {
        drop(relayed(&shell, stop_at_lots, |flags| {
            shell.run(&format!("keelway app grant house ben {flags}"))
        }))
    };
    assert!(paused(&shell, "keelway app grant house ann", is_copy, false, grant_ben));
    assert!(has_tried);
    assert_eq!(["ann", "ben"].map(|key| writes(&shell, "lot", key)), [true, false]);
}
