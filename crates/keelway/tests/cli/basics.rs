//! The first commands that anybody runs, and what scripts rely on.

use crate::shell::{Shell, text};
use serde_json::json;

#[test]
fn the_first_example_works_as_written() {
    let shell = Shell::offline();
    shell.ok("keelway dev --detach");
    let ns = shell.ok("keelway ns create auction");
    assert_eq!(shell.ok(r#"keelway write auction '{"bid": 100}'"#), "saved at 2");
    assert!(shell.ok("keelway read auction").ends_with(r#"{"bid": 100}"#));
    let alice = text(&shell.json(0, "keelway key new alice")["key"]);
    assert_eq!(shell.ok("keelway grant auction alice"), "saved at 3");
    assert_eq!(shell.ok(r#"keelway write auction '{"bid": 110}' --key alice"#), "saved at 4");
    assert_eq!(shell.ok("keelway revoke auction alice"), "saved at 5");
    shell.fails(3, r#"keelway write auction '{"bid": 120}' --key alice"#, "refused: alice was revoked at 5");

    let entries = shell.json_lines(0, &format!("keelway read {ns}"));
    let kinds: Vec<_> = entries.iter().map(|entry| text(&entry["kind"])).collect();
    assert_eq!(kinds, ["create", "data", "grant", "data", "revoke"]);
    assert_eq!((&entries[3]["seq"], &entries[3]["signer"]), (&json!(4), &json!(alice)));
    assert_eq!(shell.data("keelway read auction --from 3 --to 4"), [r#"{"bid": 110}"#]);
    assert_eq!(shell.json(0, "keelway read auction --from last")["seq"], 5);

    let shown = shell.json(0, "keelway ns show auction");
    assert_eq!((&shown["ns"], &shown["last_seq"]), (&json!(ns), &json!(5)));
    assert!(shown["members"].as_array().unwrap().contains(&shown["leader"]), "{shown}");
    assert!(shell.nodes().iter().any(|node| node["name"] == shown["leader"]));
}

#[test]
fn data_and_ids_outlive_every_node() {
    let shell = Shell::with_network(3);
    shell.ok("keelway ns create log; seq 500 | keelway write log --lines");
    let id = text(&shell.json(0, "keelway write log last")["id"]);
    let before = shell.ok("keelway read log --json");

    let kill_all = || {
        for pid in shell.nodes().iter().map(|node| &node["pid"]) {
            shell.ok(&format!("kill -KILL {pid}"));
        }
        while shell.nodes().iter().any(|node| !node["pid"].is_null()) {}
    };
    kill_all();
    let lost = shell.json(4, "keelway write log lost --id retried --timeout 200ms");
    assert_eq!((&lost["outcome"], &lost["id"]), (&json!("unknown"), &json!("retried")));
    shell.fails(4, "keelway read log --timeout 200ms", "`keelway dev --detach` starts");
    shell.ok("keelway dev --detach");
    assert_eq!(shell.ok("keelway read log --json"), before);
    assert_eq!(shell.ok(&format!("keelway write log last --id {id}")), "saved at 502");
    assert_eq!(shell.ok("keelway write log lost --id retried"), "saved at 503");

    kill_all();
    for node in shell.nodes() {
        shell.ok(&format!("keelway dev start {}", text(&node["name"])));
    }
    assert_eq!(shell.ok("keelway write log more"), "saved at 504");
    shell.ok("keelway dev stop; keelway dev --detach");
    assert_eq!(shell.ok("keelway read log --json --to 502"), before);
    assert_eq!(shell.data("keelway read log --from 503"), ["lost", "more"]);
}

#[test]
fn outcomes_have_their_exit_codes() {
    let shell = Shell::with_network(3);
    shell.ok("keelway ns create room; keelway key new stranger");
    let saved = shell.json(0, "keelway write room a --id first");
    assert_eq!(saved, json!({"outcome": "saved", "seq": 2, "reason": null, "id": "first"}));
    assert_eq!(shell.json(0, "keelway write room a --id first"), saved);
    assert_eq!(shell.json(3, "keelway write room b --id first")["reason"], "conflict");
    assert_eq!(shell.json(3, "keelway write room b --expect-seq 2")["reason"], "seq_passed");
    assert_eq!(shell.json(5, "keelway write room b --expect-seq 9")["reason"], "seq_ahead");
    assert_eq!(shell.json(0, "keelway write room b --expect-seq 3")["seq"], 3);
    assert_eq!(shell.json(5, "keelway write room c --key stranger")["outcome"], "not_yet");
    assert_eq!(shell.json(5, "keelway write nowhere c")["reason"], "no_namespace");
    shell.ok("head -c 1048576 /dev/zero >full; keelway write room <full; echo >>full");
    assert_eq!(shell.json(3, "keelway write room <full")["reason"], "too_large");
    shell.fails(5, "keelway read nowhere", "no such namespace");
    shell.fails(5, "keelway ns show nowhere", "no such namespace");
    shell.fails(5, "keelway read room --key stranger", "private");
    shell.fails(1, "keelway write room c --key nobody", "keelway key new nobody");
    shell.fails(2, "keelway write", "required");
    shell.ok("keelway ns close room");
    assert_eq!(shell.json(3, "keelway write room d")["reason"], "closed");
}

#[test]
fn creating_is_safe_to_repeat_and_names_keep_their_meaning() {
    let shell = Shell::with_network(3);
    let create = "keelway ns create lot --public --own-committee";
    let ns = shell.ok(create);
    assert_eq!(shell.ok(create), ns);
    let shown = shell.json(0, "keelway ns show lot");
    assert_eq!((&shown["last_seq"], &shown["own_committee"]), (&json!(2), &json!(true)));
    shell.fails(3, "keelway ns create lot --own-committee=false", "keelway ns set");

    shell.ok("keelway key new alice");
    assert_ne!(shell.ok("keelway ns create lot --key alice"), ns);
    assert_eq!(shell.json(0, "keelway ns show lot --key alice")["ns"], ns.as_str());
    let hers = shell.ok("keelway ns create hers --key alice");
    assert_eq!(shell.json(0, "keelway ns show hers")["ns"], hers.as_str());

    let bulk = r"{ printf '\xef\xbb\xbf'; seq -f 'lot-%g' 300; echo; } | sed 's/$/\r/' | keelway ns create -";
    let created = shell.json_lines(0, bulk);
    assert_eq!(created.len(), 300);
    assert_eq!(shell.json_lines(0, bulk), created);
    for (at, name) in [(0, "lot-1"), (299, "lot-300")] {
        assert_eq!(shell.json(0, &format!("keelway ns show {name}"))["ns"], created[at]["ns"]);
    }
    let mixed = shell.exits(1, r"printf 'a\n\xff\nb\n' | keelway ns create -");
    assert_eq!(mixed.stdout.lines().count(), 2);
    assert!(mixed.stderr.contains("line 2"), "{}", mixed.stderr);
}

#[test]
fn a_flag_beats_the_environment_which_beats_the_profile() {
    let shell = Shell::with_network(3);
    let (a, b) = (shell.ok("keelway key new a"), shell.ok("keelway key new b"));
    assert_eq!(shell.ok("keelway key show"), shell.ok("keelway key show dev"));
    assert_eq!(shell.ok("KEELWAY_KEY=a keelway key show"), a);
    assert_eq!(shell.ok("KEELWAY_KEY=a keelway key show --key b"), b);

    let ns = shell.ok("keelway ns create room --open --public");
    let (network, url) =
        (text(&shell.json(0, "keelway dev status")["network"]), text(&shell.nodes()[0]["url"]));
    let guest = "export KEELWAY_HOME=$PWD/guest;";
    shell.fails(1, &format!("{guest} keelway read {ns}"), "keelway profile add");
    shell.ok(&format!("{guest} keelway read {ns} --network {network} --node {url}"));
    shell.ok(&format!(
        "{guest} keelway key new me; keelway profile add far --network {network} --node {url} --key me"
    ));
    shell.ok(&format!("{guest} keelway ns alias theirs {ns}; keelway write theirs hello"));

    shell.ok(&format!("kill -KILL {}", shell.nodes()[0]["pid"]));
    assert_eq!(shell.data(&format!("keelway read room --node {url}")), ["hello"]);
}

#[test]
fn a_creation_is_done_though_the_names_other_namespace_cannot_be_reached() {
    let shell = Shell::offline();
    shell.ok("keelway dev --detach --nodes 5 --members 3; keelway key new app");
    let old = shell.ok("keelway ns create lot --own-committee");
    let new = shell.ok("keelway ns create lot --own-committee --key app");
    shell.ok(&format!("keelway ns move {old} --to node3,node4,node5"));
    shell.ok(&format!("keelway ns move {new} --to node1,node2,node3"));
    for node in &shell.nodes()[3..] {
        shell.ok(&format!("kill -KILL {}", node["pid"]));
    }
    let said = shell.exits(0, "keelway ns create lot --key app --timeout 10s").stderr;
    assert!(said.contains(&format!("lot still stands for {old}")), "{said}");
}
