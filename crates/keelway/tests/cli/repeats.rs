//! Commands that are repeated after time has passed, or after the log has changed.

use crate::relay::relayed;
use crate::shell::{Shell, text};
use base64::{Engine, engine::general_purpose::STANDARD};
use keelway_format::wire::{Reply, Request};
use keelway_format::{
    Action, Body, Change, Decline, NotYet, Retention, Role, SecretKey, Time, WriteId, encode,
};

#[test]
fn a_closing_time_given_as_a_wait_is_safe_to_repeat() {
    let shell = Shell::with_network(3);
    let closing = || shell.json(0, "keelway ns policy lot")["close_at"].clone();
    shell.ok("keelway ns create lot --close-at 1h");
    let first = closing();
    shell.ok("keelway ns create lot --close-at 1h --max-age 30d --app shop");
    shell.ok("echo lot | keelway ns create - --close-at 1h");
    shell.fails(3, "keelway ns create lot --close-at 2h", "another setting");
    assert_eq!(closing(), first);
    assert_eq!(shell.json(0, "keelway app list shop")["name"], "lot");

    let set = "keelway ns set lot --public --close-at 3h --max-size 1GB --id extend";
    assert_eq!(shell.json(0, set), shell.json(0, set));
    shell.exits(3, &set.replace("3h", "4h"));
    shell.ok("keelway ns create brief; keelway ns set brief --close-at 10s --id soon");
    shell.exits(3, "keelway ns set brief --close-at 1s --id soon");
    let saved = shell.json(0, "keelway ns set lot --close-at 5h");
    assert_eq!(shell.json(0, &format!("keelway ns set lot --close-at 5h --id {}", saved["id"])), saved);
}

#[test]
fn a_proposal_whose_closing_time_is_long_past_closes_nothing() {
    let shell = Shell::with_network(3);
    let ns = shell.ok("keelway ns create lot").parse().unwrap();
    let seed = hex::decode(shell.ok("cat home/keys/dev.key")).unwrap();
    let owner = SecretKey::from_seed(seed.try_into().unwrap());
    let now = u64::try_from(jiff::Timestamp::now().as_millisecond()).unwrap();
    let id = WriteId::Named { deadline: Time(now + 86_400_000), name: rand::random() };
    let body = Body::new(ns, id, Action::change(Change::CloseAt(Some(Time(now - 3 * 86_400_000)))));
    let signed = body.clone().with_shares(vec![body.share(&owner)]);
    let file = format!("keelway proposal 1\n{}\n", STANDARD.encode(encode(&vec![signed.clone()])));
    std::fs::write(shell.path("plan"), file).unwrap();

    shell.ok("keelway sign plan --show; keelway key new stranger");
    shell.fails(3, "keelway sign plan", "past");
    shell.fails(3, "keelway submit plan", "past");
    shell.fails(5, "keelway submit plan --key stranger", "nothing was sent");
    shell.ok("keelway write lot bid");

    // One that was saved in its time still gets its number.
    std::fs::write(shell.path("write"), encode(&signed)).unwrap();
    let url = text(&shell.nodes()[0]["url"]);
    shell.ok(&format!(
        "curl -fsS --noproxy '*' -H 'Content-Type: application/octet-stream' --data-binary @write {url}/v1/ns/{ns}/writes"
    ));
    assert_eq!(shell.json(0, "keelway submit plan")["seq"], 3);
}

#[test]
fn an_apps_grant_that_has_fallen_is_made_anew() {
    let shell = Shell::with_network(3);
    shell.ok("for key in admin desk bidder; do keelway key new $key; done; keelway ns create lot --app shop");
    shell.ok("keelway grant shop desk --role reader; keelway grant lot admin --role admin");
    let grant = "keelway app grant shop bidder --key desk";
    shell.ok(&format!("keelway grant lot desk --role inviter --key admin; {grant}"));
    shell.ok("keelway revoke lot admin --grants fall");
    assert_eq!(shell.json(5, grant)["reason"], "not_entitled");
    shell.ok("keelway grant lot desk --role inviter");
    assert_eq!(shell.json(0, grant), shell.json(0, grant));
    shell.ok("keelway write lot bid --key bidder");
}

#[test]
fn a_trimmed_catalog_serves_for_what_it_still_lists_and_can_be_refilled() {
    let shell = Shell::with_network(3);
    shell.ok("keelway key new bob; keelway ns create old --app shop; keelway ns create new --app shop");
    shell.ok("keelway app grant shop bob; keelway ns trim shop --below 3");
    assert!(shell.exits(0, "keelway app revoke shop bob").stderr.contains("1 to 2 have been trimmed"));
    shell.exits(3, "keelway write new bid --key bob");

    shell.ok("keelway ns create old --app shop; keelway ns create old --app shop");
    let listed = shell.json_lines(0, "keelway app list shop");
    assert_eq!(Vec::from_iter(listed.iter().map(|listing| text(&listing["name"]))), ["new", "old"]);
}

#[test]
fn a_setting_puts_back_nothing_that_another_command_has_just_changed() {
    let shell = Shell::with_network(3);
    for (lot, more) in (0..30).zip([&[""][..], &["--public"], &["--public", "--open"]].into_iter().cycle()) {
        let sizes =
            more.iter().map(|more| format!("keelway ns set lot{lot} --max-size 1GB {more} & pids+=($!); "));
        let sizes = String::from_iter(sizes);
        shell.ok(&format!(
            "keelway ns create lot{lot} --max-age 30d
             {sizes} keelway ns set lot{lot} --max-age none; for pid in ${{pids[@]}}; do wait $pid; done"
        ));
        let policy = shell.json(0, &format!("keelway ns policy lot{lot}"));
        assert_eq!(
            (policy["max_age_ms"].as_u64(), policy["max_bytes"].as_u64()),
            (None, Some(1_000_000_000))
        );
    }

    let set = "keelway ns set lot0 --max-age 1d --id once";
    let saved = shell.json(0, set);
    shell.ok("keelway ns set lot0 --max-size 2GB");
    assert_eq!(shell.json(0, set), saved);
    shell.ok("keelway ns create old; keelway ns set old --max-age 1s; keelway ns create old --max-size 1GB");
    assert_eq!(shell.json(0, "keelway ns policy old")["max_age_ms"], 1000);
}

#[test]
fn a_command_that_is_refused_sets_nothing() {
    let shell = Shell::with_network(3);
    shell.ok("keelway ns create lot; keelway ns close lot");
    let before = shell.json(0, "keelway ns policy lot");
    shell.fails(3, "keelway ns set lot --public --open --close-at 1h --max-age 1d", "closed");
    assert_eq!(shell.json(0, "keelway ns policy lot"), before);
}

#[test]
fn each_command_takes_one_entry() {
    let shell = Shell::with_network(3);
    shell.ok("keelway ns create lot --public --close-at 1h --max-age 30d --members 3; keelway key new bob");
    shell.ok("keelway ns set lot --open --max-size 1GB --own-committee; keelway grant lot bob --role writer,reader");
    shell.ok("keelway ns set lot --public=false --max-age none --propose plan; keelway sign plan; keelway submit plan");
    let log = shell.json_lines(0, "keelway read lot");
    let kinds = Vec::from_iter(log.iter().map(|entry| text(&entry["kind"])));
    assert_eq!(kinds, ["create", "set", "set", "grant_roles", "set"]);
    assert_eq!(log[3]["roles"], serde_json::json!(["reader", "writer"]));
    assert_eq!(log[4]["settings"], serde_json::json!({"public": false, "max_age_ms": null}));
    shell.ok("keelway write lot bid --key bob; keelway read lot --key bob");
}

/// Sends one of a creation's settings as 0.4.0 does, and returns the outcome.
fn create_as_0_4_0(shell: &Shell, ns: &str, change: Change) -> String {
    send_named(shell, ns, &format!("create/{}", Action::change(change.clone()).kind()), change)
}

fn send_named(shell: &Shell, ns: &str, name: &str, change: Change) -> String {
    let seed = hex::decode(shell.ok("cat home/keys/dev.key")).unwrap();
    let owner = SecretKey::from_seed(seed.try_into().unwrap());
    let now = u64::try_from(jiff::Timestamp::now().as_millisecond()).unwrap();
    let (url, action) = (text(&shell.nodes()[0]["url"]), Action::change(change));
    let id = WriteId::from_text(name, Time(now + 86_400_000));
    std::fs::write(shell.path("write"), encode(&Body::new(ns.parse().unwrap(), id, action).sign(&owner)))
        .unwrap();
    shell.ok(&format!(
        "curl -sS --noproxy '*' -H 'Content-Type: application/octet-stream' --data-binary @write {url}/v1/ns/{ns}/writes | jq -r .outcome"
    ))
}

const AN_HOUR: Change = Change::SetRetention(Retention { max_age_ms: Some(3_600_000), max_bytes: None });

#[test]
fn a_creation_that_0_4_0_repeats_undoes_no_later_change() {
    let shell = Shell::with_network(3);
    let ns = shell.ok("keelway ns create lot --public --max-age 1h");
    shell.ok("keelway ns set lot --public=false --max-age none");
    for change in [AN_HOUR, Change::SetPublic(true)] {
        assert_eq!(create_as_0_4_0(&shell, &ns, change), "not_yet");
    }
    assert_eq!(shell.json(0, "keelway ns policy lot")["last_seq"], 3);
}

#[test]
fn a_command_that_0_4_0_saved_as_several_entries_is_saved_when_it_is_repeated() {
    let shell = Shell::with_network(3);
    let (ns, bob) = (shell.ok("keelway ns create lot"), SecretKey::from_seed([7; 32]).public());
    let grants = [Role::Writer, Role::Reader].map(|role| Change::grant([role], vec![bob]));
    for (id, [first, last]) in [("a", [AN_HOUR, Change::SetPublic(true)]), ("b", grants)] {
        send_named(&shell, &ns, &format!("{}/1", WriteId::from_text(id, Time(0))), first);
        send_named(&shell, &ns, id, last);
    }
    assert_eq!(shell.json(0, "keelway ns set lot --public --max-age 1h --id a")["seq"], 3);
    assert_eq!(shell.json(0, &format!("keelway grant lot {bob} --role writer,reader --id b"))["seq"], 5);
    shell.exits(3, "keelway ns set lot --public --max-age 2h --id a");
    shell.exits(3, "keelway ns set lot --max-age 1h --id a");
    shell.exits(3, &format!("keelway grant lot {bob} --role inviter,reader --id b"));
    assert_eq!(shell.json(0, "keelway ns policy lot")["last_seq"], 5);
}

#[test]
fn an_unfinished_creation_sets_no_field_that_has_been_set_since() {
    let shell = Shell::with_network(3);
    shell.ok("keelway ns create lot; keelway ns set lot --public --max-age 1h");
    shell.ok("keelway ns set lot --public=false --max-age none --open=false");
    let before = shell.json(0, "keelway ns policy lot");
    shell.ok("keelway ns create lot --public --max-age 1h");
    shell.fails(3, "keelway ns create lot --open", "another setting");
    assert_eq!(shell.json(0, "keelway ns policy lot"), before);
}

#[test]
fn data_under_a_creations_name_does_not_keep_its_settings_out() {
    let shell = Shell::with_network(3);
    shell.ok("keelway ns create lot; keelway write lot bid --id create/set_public");
    assert_eq!(shell.json(0, "keelway ns create lot --public")["seq"], 3);
    assert_eq!(shell.json(0, "keelway ns create lot --public")["seq"], 3);
}

#[test]
fn a_creation_that_0_4_0_made_is_repeated_without_undoing_later_changes() {
    let shell = Shell::with_network(3);
    let ns = shell.ok("keelway ns create lot");
    for change in [AN_HOUR, Change::SetPublic(true)] {
        assert_eq!(create_as_0_4_0(&shell, &ns, change), "saved");
    }
    shell.ok("keelway ns set lot --public=false --max-age none");
    let before = shell.json(0, "keelway ns policy lot");
    shell.ok("keelway ns create lot --public --max-age 1h");
    shell.fails(3, "keelway ns create lot --public --max-age 2h", "another setting");
    assert_eq!(shell.json(0, "keelway ns policy lot"), before);
}

#[test]
fn a_policy_names_the_floor_that_a_retention_has_reached() {
    let shell = Shell::with_network(3);
    let ns = shell.ok("keelway ns create lot --public --max-age 1s");
    shell.ok("keelway write lot bid");
    shell.ok("for _ in $(seq 300); do keelway read lot --from 3 --to 3 || exit 0; sleep 0.2; done; exit 1");
    assert_eq!(shell.json(0, "keelway ns policy lot")["first_seq"], 4);
    let url = text(&shell.nodes()[0]["url"]);
    assert_eq!(shell.ok(&format!("curl -fsS --noproxy '*' {url}/v1/ns/{ns}/policy | jq .first_seq")), "4");
}

#[test]
fn a_repeated_creation_keeps_the_parts_of_a_setting_that_it_was_not_given() {
    let shell = Shell::with_network(3);
    shell.ok("keelway ns create lot; keelway ns set lot --max-age 1h");
    shell.ok("keelway ns create lot --close-at 1h --max-size 10GB");
    assert_eq!(shell.json(0, "keelway ns policy lot")["max_age_ms"], 3_600_000);
}

#[test]
fn a_lifted_limit_is_never_back_in_force_even_for_a_moment() {
    let shell = Shell::with_network(3);
    for (lot, more) in [("quiet", "--public"), ("busy", "")] {
        shell.ok(&format!("keelway ns create {lot} --max-age 30d"));
        let mut lifted_at = None;
        // In the busy lot a bid overtakes each write that has a condition, and the lifting any other.
        let overtake = |request: &Request| {
            let Request::Write { write, .. } = request else { return None };
            if lot == "busy" && write.body.expect_seq.is_some() {
                shell.ok("keelway write busy bid");
            } else if lifted_at.is_none() {
                lifted_at = shell.json(0, &format!("keelway ns set {lot} --max-age none"))["seq"].as_u64();
            }
            None
        };
        let set = |flags: &str| shell.run(&format!("keelway ns set {lot} --max-size 1GB {more} {flags}"));
        let ran = relayed(&shell, overtake, set);
        assert!(ran.code == 0 && lifted_at.is_some(), "{ran:?}");
        let log = shell.json_lines(0, &format!("keelway read {lot}"));
        let mut since = log.iter().skip_while(|entry| entry["seq"].as_u64() != lifted_at);
        assert!(!since.any(|entry| text(&entry["data"]).contains("30days")), "{log:?}");
    }
}

/// Sets part of a busy lot's placement, which another command changes just before. Returns whether that was ever undone.
fn undoes_a_placement(flags: &str) -> bool {
    let shell = Shell::with_network(3);
    shell.ok("keelway ns create busy");
    let mut rival_at = None;
    let overtake = |request: &Request| {
        let Request::Write { write, .. } = request else { return None };
        if write.body.expect_seq.is_some() {
            shell.ok("keelway write busy bid");
        } else if rival_at.is_none() {
            rival_at = shell.json(0, "keelway ns set busy --members 3")["seq"].as_u64();
        }
        None
    };
    let set = format!("keelway ns set busy --own-committee {flags}");
    let saved = relayed(&shell, overtake, |relay| shell.json(0, &format!("{set} {relay}")));
    let policy = shell.json(0, "keelway ns policy busy");
    assert_eq!((policy["own_committee"].as_bool(), policy["members"].as_u64()), (Some(true), Some(3)));
    let again = format!("keelway ns set busy --own-committee --id {}", text(&saved["id"]));
    assert_eq!(shell.json(0, &again)["seq"], saved["seq"]);
    // A second entry has put back what the first undid.
    shell.json_lines(0, "keelway read busy").last().unwrap()["seq"].as_u64() > rival_at.map(|seq| seq + 1)
}

#[test]
fn a_placement_in_a_busy_namespace_undoes_no_other_even_for_a_moment() {
    assert!(!undoes_a_placement(""));
}

#[test]
fn a_named_placement_in_a_busy_namespace_undoes_no_other() {
    assert!(!undoes_a_placement("--id move"));
}

#[test]
fn a_creation_that_stops_short_prints_an_id_for_its_settings() {
    let shell = Shell::with_network(3);
    shell.ok("keelway ns create lot");
    let create = "keelway ns create lot --close-at 1h --public";
    let turn_away = |request: &Request| match request {
        Request::Write { tag, write } if matches!(write.body.action, Action::Change(_)) => {
            Some(Reply::Declined { tag: *tag, why: Decline::NotYet(NotYet::DiskFull) })
        }
        _ => None,
    };
    let stopped = relayed(&shell, turn_away, |flags| shell.json(5, &format!("{create} {flags}")));
    shell.ok(create);
    assert_eq!(shell.ok(&format!("keelway fate lot --id {}", text(&stopped["id"]))), "saved at 2");
}

#[test]
fn the_id_of_a_creation_that_stops_short_is_saved_only_with_every_step() {
    let shell = Shell::with_network(3);
    shell.ok("keelway ns create lot --public; keelway ns create shop");
    let turn_away = |request: &Request| match request {
        Request::Write { tag, write } if !matches!(&write.body.action, Action::Create(first) if first.name == "shop") => {
            Some(Reply::Declined { tag: *tag, why: Decline::NotYet(NotYet::DiskFull) })
        }
        _ => None,
    };
    let fate_of_stopped = |create: &str| {
        let stopped = relayed(&shell, turn_away, |flags| shell.json(5, &format!("{create} {flags}")));
        format!("keelway fate lot --id {}", text(&stopped["id"]))
    };
    for more in ["--public --max-age 1d", "--public --app shop"] {
        let create = format!("keelway ns create lot {more}");
        let fate = fate_of_stopped(&create);
        assert!(text(&shell.json(5, &fate)["message"]).contains("repeating the `ns create`"));
        shell.ok(&format!("{create}; {fate}"));
    }
    shell.fails(4, &fate_of_stopped("keelway ns create lot --max-age 2d"), "repeat");
    let relisting = fate_of_stopped("keelway ns create lot --app shop");
    shell.ok(&format!("{relisting}; keelway ns trim shop --below 3"));
    shell.exits(5, &relisting);
}

#[test]
fn a_creation_that_stops_at_its_catalog_prints_an_id_for_its_own_namespace() {
    let shell = Shell::with_network(3);
    let create = "keelway ns create lot --app shop";
    let turn_away = |request: &Request| match *request {
        Request::Write { tag, .. } => Some(Reply::Declined { tag, why: Decline::NotYet(NotYet::DiskFull) }),
        _ => None,
    };
    let stopped = relayed(&shell, turn_away, |flags| shell.json(5, &format!("{create} {flags}")));
    let fate = format!("keelway fate {} --id {}", text(&stopped["ns"]), text(&stopped["id"]));
    shell.exits(5, &format!("keelway ns create shop; {fate}"));
    assert_eq!(shell.ok(create), text(&stopped["ns"]));
    shell.ok(&fate);
}

#[test]
fn a_name_that_looks_like_a_creations_id_is_a_name() {
    let shell = Shell::with_network(3);
    shell.ok("keelway ns create lot --public");
    for id in ["creation:lot=17", "creation:set_public=1", "creation-000000000000:set_public=1"] {
        let fate = shell.json(5, &format!("keelway fate lot --id {id}"));
        assert!(text(&fate["message"]).contains("writing again under this ID"));
        shell.ok(&format!("keelway write lot bid --id {id}; keelway fate lot --id {id}"));
    }
}

#[test]
fn a_guests_second_line_may_reach_the_leader_before_its_first() {
    let shell = Shell::with_network(3);
    shell.ok(
        "keelway ns create lot; keelway key new guest; keelway invite lot guest >invitation; seq 2 >lines",
    );
    let mut is_first = true;
    let turn_away = |request: &Request| match *request {
        Request::Write { tag, .. } if std::mem::take(&mut is_first) => {
            Some(Reply::Declined { tag, why: Decline::Busy { retry_ms: 500 } })
        }
        _ => None,
    };
    relayed(&shell, turn_away, |flags| {
        shell.ok(&format!("keelway write lot --lines --key guest --invitation invitation {flags} <lines"))
    });
    assert_eq!(shell.data("keelway read lot"), ["1", "2"]);
}
