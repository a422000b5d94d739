//! Limits on writers, the soft close, and rights for a whole app.

use crate::shell::{Shell, text};
use serde_json::{Value, json};

#[test]
fn a_write_over_a_limit_is_not_yet_and_lands_once_the_limit_is_lifted() {
    let shell = Shell::with_network(3);
    let create = "keelway ns create lot --max-payload 5B --per-key 2/day,1MB/day";
    shell.ok(&format!("keelway key new bob; {create}; {create}; keelway grant lot bob"));
    assert_eq!(shell.json(5, "keelway write lot 123456")["reason"], "over_size");
    shell.ok("keelway write lot 1 --key bob --id first; keelway write lot 2 --key bob");
    let third = shell.json(5, "keelway write lot 3 --key bob");
    assert_eq!((&third["outcome"], &third["reason"]), (&json!("not_yet"), &json!("over_rate")));
    assert!((40_000_000..=43_200_000).contains(&third["retry_ms"].as_u64().unwrap()));
    assert_eq!(shell.json(0, "keelway write lot 1 --key bob --id first")["seq"], 4);
    shell.ok("keelway write lot other; keelway ns set lot --per-key none");
    assert_eq!(shell.json(0, &format!("keelway write lot 3 --key bob --id {}", third["id"]))["seq"], 8);
    let policy = shell.json(0, "keelway ns policy lot");
    assert_eq!((&policy["max_payload"], &policy["bytes_per_key"]), (&json!(5), &Value::Null));
    for wrong in ["--per-key 5", "--per-key 1/s,2/s", "--max-payload 2MB", "--extend 0s"] {
        shell.exits(2, &format!("keelway ns set lot {wrong}"));
    }
    for nothing in ["--max-age 0", "--max-age 900us", "--max-size 0GB", "--max-size 0.5B"] {
        shell.fails(2, &format!("keelway ns set lot {nothing}"), "none");
    }
}

#[test]
fn data_keeps_a_lot_open_and_readers_learn_of_its_close() {
    let shell = Shell::with_network(3);
    let create = "keelway ns create lot --public --close-at 1h --extend 2h --close-by 3h";
    let ns = shell.ok(&format!("{create} >/dev/null; {create}"));
    let time = |value: &Value| text(value).parse::<jiff::Timestamp>().unwrap().as_millisecond();
    let watching = shell.start("keelway ns closing lot --follow --json");
    let first = watching.next().unwrap();
    assert_eq!(shell.json(0, "keelway write lot bid")["seq"], 3);
    let extended = watching.next().unwrap();
    let bid = shell.json(0, "keelway read lot --from 3")["time"].as_i64().unwrap();
    assert!(time(&first["closes_at"]) < bid + 7_200_000 && time(&extended["closes_at"]) == bid + 7_200_000);

    shell.ok("keelway ns set lot --close-at 0s; keelway write lot late; keelway may-write lot dev");
    let url = text(&shell.json(0, "keelway dev status")["nodes"][0]["url"]);
    let policy = || shell.json(0, "keelway ns policy lot");
    let over_http: Value =
        shell.ok(&format!("curl -sS --noproxy '*' {url}/v1/ns/{ns}/policy")).parse().unwrap();
    assert_eq!((&over_http["closes_at"], &over_http["closed"]), (&policy()["closes_at"], &json!(false)));

    shell.ok("keelway ns set lot --extend 2s");
    assert_eq!(std::iter::from_fn(|| watching.next()).last().unwrap()["closed"], true);
    for late in ["write lot later", "ns set lot --extend 1h", "may-write lot dev"] {
        assert_eq!(shell.json(3, &format!("keelway {late}"))["reason"], "closed");
    }
    shell.ok("keelway export lot --out whole; keelway verify whole");
    shell.ok("keelway ns trim lot --below 5; keelway export lot --out rest; keelway verify rest");
}

#[test]
fn roles_bans_and_an_invitation_reach_earlier_and_later_namespaces() {
    let shell = Shell::with_network(3);
    shell.ok("for key in desk clerk bob cheat; do keelway key new $key; done");
    shell.ok("keelway ns create early --app shop; keelway ns create apart; keelway grant apart desk --role inviter");
    assert_eq!(shell.json(0, "keelway ns show early")["last_seq"], 1);
    shell.ok("keelway app grant shop clerk cheat --role writer,reader; keelway app revoke shop cheat");
    shell.ok("keelway app grant shop desk --role inviter; keelway grant shop desk --role inviter");
    shell.ok("for key in bob cheat; do keelway invite --app shop $key --key desk >$key.txt; done");
    shell.ok("keelway ns create late --app shop --open; keelway ns set late --open=false");
    let kinds =
        || Vec::from_iter(shell.json_lines(0, "keelway read late").iter().map(|entry| text(&entry["kind"])));
    assert_eq!(kinds(), ["create", "revoke", "grant_roles", "grant", "set", "set_open", "set_open"]);

    let invited = |ns: &str, key: &str| format!("keelway write {ns} bid --key {key} --invitation {key}.txt");
    for ns in ["early", "late"] {
        shell.ok(&format!("keelway write {ns} bid --key clerk; {}", invited(ns, "bob")));
        assert_eq!(shell.json(3, &invited(ns, "cheat"))["reason"], "revoked");
    }
    for ns in ["shop", "apart"] {
        assert_eq!(shell.json(5, &invited(ns, "bob"))["reason"], "not_entitled");
    }
    shell.ok("head -c 70000 /dev/zero >large; keelway write late --key clerk <large");
    assert_eq!(shell.json(5, "keelway write late --key bob <large")["reason"], "over_size");
    shell.ok("keelway grant late bob --key desk; keelway write late --key bob <large");

    shell.ok("keelway revoke late clerk");
    let before = kinds();
    shell.ok("keelway ns create late --app shop --open");
    assert_eq!(kinds(), before);
}

#[test]
fn an_owners_invitation_needs_no_other_command() {
    let shell = Shell::with_network(3);
    shell.ok("keelway key new bob; keelway ns create early --app shop");
    shell.ok("keelway invite --app shop bob; keelway invite --app shop bob >bob.txt; keelway ns create late --app shop");
    shell.ok("for ns in early late; do keelway write $ns bid --key bob --invitation bob.txt; done");
}

#[test]
fn a_ban_that_races_creations_misses_none() {
    let shell = Shell::with_network(3);
    shell.ok("keelway key new cheat; keelway ns create shop; keelway app grant shop cheat");
    shell.ok("(for n in $(seq 40); do echo lot-$n; sleep 0.02; done | keelway ns create - --app shop) & creating=$!
              until [ -n \"$(keelway app list shop)\" ]; do :; done; keelway app revoke shop cheat; wait $creating");
    shell.ok("for n in $(seq 40); do (! keelway write lot-$n bid --key cheat 2>&1) | grep revoked; done");
}

#[test]
fn a_fifth_issuers_grant_outlasts_the_other_four() {
    let shell = Shell::with_network(3);
    shell.ok("for key in a b c d bob; do keelway key new $key; done; keelway ns create lot");
    shell.ok("keelway grant lot a b c d --role inviter; for key in a b c d dev; do keelway grant lot bob --key $key; done");
    shell.ok("keelway revoke lot a b c --grants fall");
    shell.exits(5, "keelway revoke lot bob --key d");
    shell.ok("keelway revoke lot a b c d --grants fall; keelway write lot bid --key bob");
}

#[test]
fn a_restart_gives_a_key_no_further_amount() {
    let shell = Shell::with_network(3);
    shell.ok("keelway ns create lot --per-key 1/day; keelway write lot bid");
    shell.ok("for _ in 1 2 3; do keelway dev stop; keelway dev --detach; keelway read lot; done");
    assert_eq!(shell.json(5, "keelway write lot again")["reason"], "over_rate");
}
