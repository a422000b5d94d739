//! Tickets, quotas and blocks, and what a node's operator can ask of it.

use crate::shell::{Shell, text};
use keelway_format::{Time, Token, wire::Query};
use serde_json::Value;

const ISSUE: &str = "keelway ticket issue dev --key dev-operator";

fn on_every_node(command: &str) -> String {
    format!("for n in 1 2 3; do keelway node {command} --config $KEELWAY_HOME/dev/node$n/node.toml; done")
}

#[track_caller]
fn not_yet(shell: &Shell, command: &str, reason: &str) {
    assert_eq!(shell.json(5, command)["reason"], reason, "{command}");
}

#[test]
fn an_app_needs_a_ticket_stays_within_it_and_can_be_blocked() {
    let shell = Shell::offline();
    shell.ok("keelway dev --detach --nodes 3 --tickets; keelway key new bidder; keelway key new other");
    not_yet(&shell, "keelway ns create a", "no_ticket");
    shell.fails(2, "keelway ticket use nonsense", "not a ticket");
    shell.fails(2, &format!("keelway ticket use $({ISSUE} --expires 2020-01-01T00:00:00Z)"), "expired");
    for command in ["ticket use", "ns create a --ticket"] {
        shell.fails(
            2,
            &format!("keelway {command} $(keelway ticket issue dev --key other)"),
            "operator list",
        );
    }

    shell.ok(&format!(
        "{ISSUE} --max-namespaces 2 --max-size 20KB > ticket; keelway ns create a --ticket ticket"
    ));
    shell.ok("keelway ns create b; keelway ns create b; keelway grant a bidder --role writer");
    not_yet(&shell, "keelway ns create c", "over_quota");
    not_yet(&shell, "keelway ns create c --key other", "no_ticket");
    let large = "keelway write a $(printf %012000d 0) --key bidder";
    shell.ok(large);
    not_yet(&shell, large, "over_quota");

    // Every member has the count and the limits, and keeps them.
    shell.ok(&format!("{}; keelway dev stop; keelway dev --detach", on_every_node("block other")));
    not_yet(&shell, large, "over_quota");
    let apps = shell.json_lines(0, "keelway node apps --config $KEELWAY_HOME/dev/node2/node.toml");
    assert_eq!(apps[0]["app"], shell.json(0, "keelway key show dev")["key"]);
    assert_eq!((&apps[0]["namespaces"], &apps[0]["max_bytes"]), (&2.into(), &20_000.into()));
    assert!((12_000..20_000).contains(&apps[0]["bytes"].as_u64().unwrap()), "{apps:?}");
    not_yet(&shell, "keelway ns create c --key other", "blocked");

    shell.ok(&format!("keelway ticket use $({ISSUE}); keelway ns create c; {large}"));
    shell.ok(&on_every_node("block dev"));
    not_yet(&shell, "keelway write a bid --key bidder", "blocked");
    shell.ok(&format!("keelway revoke a bidder; keelway read a; {}", on_every_node("block dev --undo")));
    shell.ok("keelway write a again");
}

#[test]
fn every_node_says_who_may_write_to_a_private_namespace_and_shows_no_data() {
    let shell = Shell::with_network(5);
    shell.ok("keelway key new bidder; keelway ns create lot; keelway grant lot bidder --role writer");
    shell.ok("keelway write lot secret --key bidder; keelway revoke lot bidder");
    let (ns, key) = (text(&shell.json(0, "keelway ns show lot")["ns"]), shell.ok("keelway key show bidder"));
    for node in shell.nodes() {
        let ask = |at: u64| -> Value {
            let url = format!("{}/may-write?ns={ns}&key={}&at={at}", text(&node["admin"]), key.trim());
            let token = format!("Authorization: Bearer $(<'{}/admin.token')", text(&node["data"]));
            serde_json::from_str(&shell.ok(&format!("curl -sS -H @- '{url}' <<<\"{token}\""))).unwrap()
        };
        assert_eq!(ask(2)["reason"], "not_writer");
        assert_eq!(ask(3)["may_write"], true);
        assert_eq!((&ask(5)["reason"], &ask(5)["since"]), (&"revoked".into(), &4.into()));
        assert_eq!(ask(6)["code"], "bad_request");
        let data = shell.ok(&format!("curl -sS {}/v1/ns/{ns}/entries", text(&node["url"])));
        assert!(data.contains("not_reader"), "{data}");
    }
}

#[test]
fn a_block_is_on_disk_when_it_is_confirmed() {
    let shell = Shell::offline();
    shell.ok("keelway dev --detach --nodes 1; keelway dev stop");
    let [admin] = shell.free_addresses();
    let call = r#"curl -sf -H @- <<<"Authorization: Bearer $(<home/dev/node1/data/admin.token)""#;
    for blocks in 0..5 {
        let mut node = shell.start(&format!(
            "bash -c 'echo $$ >pid; exec keelway node run --config home/dev/node1/node.toml --notes notes 2>log \
             --clients-listen 127.0.0.1:0 --peers-listen 127.0.0.1:0 --admin-listen {admin}'"
        ));
        node.await_ready(admin);
        let apps: Vec<Value> =
            serde_json::from_str(&shell.ok(&format!("{call} http://{admin}/apps"))).unwrap();
        assert_eq!(apps.len(), blocks);
        let body = serde_json::json!({"app": shell.ok(&format!("keelway key new app{blocks} >&2; keelway key show app{blocks}")), "blocked": true});
        shell.ok(&format!(
            "{call} -H 'Content-Type: application/json' -d '{body}' http://{admin}/block; kill -KILL $(<pid)"
        ));
    }
}

#[test]
fn a_ticket_is_kept_while_the_roster_cannot_be_read() {
    let shell = Shell::offline();
    shell.ok(&format!("keelway dev --detach --nodes 3 --tickets; {ISSUE} > ticket"));
    for node in &shell.nodes()[1..] {
        shell.ok(&format!("kill -KILL {}", node["pid"]));
    }
    assert!(shell.exits(0, "keelway ticket use ticket --timeout 1s").stderr.contains("cannot be read"));
}

#[test]
fn an_app_and_its_host_see_its_use_and_a_silent_node_is_named() {
    let shell = Shell::offline();
    shell.ok(&format!(
        "keelway dev --detach --nodes 3 --tickets; keelway key new other; keelway ticket use $({ISSUE})
         keelway ns create a; keelway ns create b; keelway write a $(printf %050000d 0); keelway read a; keelway read a"
    ));
    for key in ["dev", "dev-operator"] {
        let usage = shell.json(0, &format!("keelway usage dev --key {key}"));
        let bytes = ["stored_bytes", "written_bytes", "read_bytes"]
            .map(|name| usage[name].as_u64().unwrap() / 10_000);
        assert_eq!((&usage["namespaces"], bytes), (&2.into(), [5, 5, 10]), "{usage}");
    }
    shell.fails(5, "keelway usage dev --key other", "only an app and the operators");

    let (node, app) = (&shell.nodes()[2], text(&shell.json(0, "keelway key show dev")["key"]));
    let network = text(&shell.json(0, "keelway dev status")["network"]);
    for token in [format!("{network} --key other"), "a".into()] {
        let url = format!("{}/v1/usage?app={app}&token=$(keelway token {token})", text(&node["url"]));
        assert!(shell.ok(&format!("curl -s \"{url}\"")).contains("not_reader"), "{token}");
    }
    let key = keelway_node::keyfile::read(&shell.path("home/keys/dev.key")).unwrap();
    let expires = Time(std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 + 600_000);
    let (network, query) = (network.parse().unwrap(), Query::Follow);
    let carried = Token::sign_for(&key, network, expires, query);
    for (token, word) in [
        (Token::sign(&key, network, expires), "report"),
        (carried, "not_reader"),
        (carried.sent_with(query), "not_reader"),
    ] {
        let answer = shell.ok(&format!("curl -s '{}/v1/usage?app={app}&token={token}'", text(&node["url"])));
        assert!(answer.contains(word), "{answer}");
    }
    shell.ok(&format!("kill -KILL {}", node["pid"]));
    assert!(shell.json(4, "keelway usage")["missing"]["node3"].is_string());
}

#[test]
fn an_operator_is_told_that_its_present_key_withdraws_nothing() {
    let shell = Shell::offline();
    shell.ok("keelway dev --detach --nodes 1 --tickets");
    shell.fails(2, "keelway ticket withdraw dev-operator --key dev-operator", "your own key");
}

#[test]
fn a_host_stops_an_app_by_a_withdrawal_or_a_lapse_and_lets_it_go_on() {
    let shell = Shell::offline();
    let until = |words| {
        format!("until (keelway write lot bid --json || true) | grep {words}; do ((SECONDS < 60)); done")
    };
    shell.ok(&format!(
        "keelway dev --detach --nodes 3 --tickets; {ISSUE} --writes-until 35d >ticket; keelway ticket use ticket
        keelway ns create lot; keelway write lot first; keelway ticket withdraw dev --key dev-operator"
    ));
    shell.ok(&until("ticket_lapsed"));
    shell.fails(2, "keelway ticket use ticket", "has been withdrawn");
    shell.fails(5, "keelway ns create other", "no current ticket");
    shell.ok("keelway read lot; keelway ns trim lot --below 3");
    shell.ok(&format!("keelway ticket use $({ISSUE} --writes-until 35d)"));
    shell.ok(&until("'\"saved\"'"));
    // `ticket use` refuses one that has lapsed already.
    shell.ok(&format!("{ISSUE} --writes-until 1ms >$(echo home/tickets/*/*.ticket)"));
    shell.ok(&until("ticket_lapsed"));
}
