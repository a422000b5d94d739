//! The operators' commands, as a script would run them.

use crate::shell::{Shell, text};
use serde_json::json;

/// Repeats a command until it succeeds.
pub fn eventually(shell: &Shell, script: &str) {
    shell.ok(&format!("for _ in $(seq 600); do if {script}; then exit; fi; sleep 0.2; done; exit 1"));
}

/// Each operator has a home of its own, and only public keys, cards and the network file pass between them.
#[test]
fn three_operators_found_a_network_and_two_of_three_stewards_admit_and_remove_a_fourth() {
    let (shell, notes) = (Shell::offline(), tempfile::tempdir_in("/dev/shm").unwrap());
    let [_, _, high, low] = std::process::id().to_be_bytes();
    let ip = |at: usize| format!("127.{}.{low}.{}", high | 0x80, at + 1);
    let init = |at: usize, who: &str, more: &str| {
        let key = text(&shell.json(0, &format!("keelway --home {who} key new {who}"))["key"]);
        shell.ok(&format!(
            "keelway --home {who} node init --config {who}/node.toml --name {who}-1 --site site{at} --operator {who} \
             --clients-listen {0}:9400 --peers-listen {0}:9401 --admin-listen {0}:9402 --notes {1} {more}",
            ip(at),
            notes.path().display()
        ));
        key
    };
    let founders = ["acme", "bolt", "cask"];
    let stewards: Vec<_> = (0..).zip(founders).map(|(at, who)| init(at, who, "")).collect();
    let found = |who: &str, cards: &str| {
        let stewards = stewards.join(",");
        shell.ok(&format!(
            "keelway network found {cards} --stewards {stewards} --threshold 2 --out {who}/network.bin"
        ))
    };
    shell.fails(
        1,
        "keelway network found */card.toml --stewards $(keelway --home acme key show acme) --members 7",
        "at least 7",
    );
    let network = found("acme", "{acme,bolt,cask}/card.toml");
    assert_eq!([found("bolt", "{cask,bolt,acme}/card.toml"), found("cask", "*/card.toml")], [&*network; 2]);
    let run = |who: &str| shell.start(&format!("keelway node run --config {who}/node.toml 2>{who}/node.log"));
    let _founders = founders.map(run);
    let url = format!("http://{}:9400", ip(0));
    let by = |who: &str| format!("keelway --home {who} --key {who} --network {network} --node {url}");
    eventually(&shell, &format!("{} status | grep 'network open'", by("acme")));
    shell.fails(5, &format!("{} operator list", by("acme")), "network open");
    let stewards_sign = |command: &str| {
        let (acme, bolt) = (by("acme"), by("bolt"));
        shell.ok(&format!("rm -f plan; {acme} {command} --propose plan; {acme} sign plan; {bolt} sign plan; {bolt} submit plan"))
    };
    stewards_sign("network open");

    let dune = init(3, "dune", &format!("--network {network} --join {url}"));
    let _joiner = run("dune");
    let (add, doctor) =
        (format!("{} node add dune/card.toml", by("dune")), "keelway node doctor --config dune/node.toml");
    shell.fails(1, &add, "operator admit");
    eventually(&shell, &format!("({doctor} || true) | grep 'WRONG roster.*node add'"));
    shell.exits(4, &format!("{} --timeout 2s ns create outside", by("dune").replace(&ip(0), &ip(3))));
    shell.fails(5, &format!("{} operator admit {dune}", by("acme")), "2 of the stewards must sign this");
    stewards_sign(&format!("operator admit {dune}"));
    shell.fails(1, &format!("{} node add dune/card.toml", by("acme")), "belongs to the operator");
    shell.ok(&add);
    let through_dune = by("dune").replace(&ip(0), &ip(3));
    shell.fails(5, &format!("{through_dune} ns create inside"), "ticket use");
    // An operator that came after the founding can issue tickets too.
    shell.ok(&format!("{through_dune} ticket use $({through_dune} ticket issue dune)"));
    eventually(&shell, &format!("{through_dune} ns create inside"));
    shell.ok(&format!("{through_dune} write inside hello"));
    eventually(&shell, doctor);

    shell.ok(&format!("keelway --home dune node init --config dune/node.toml --site elsewhere && {add}"));
    shell.ok(&format!(
        "{} ns move inside --to bolt-1,cask-1,dune-1 --config acme/node.toml,bolt/node.toml,cask/node.toml",
        by("dune")
    ));
    eventually(&shell, &format!("{} status --nodes | grep 'dune-1 *dune *elsewhere *serving'", by("acme")));
    stewards_sign("operator remove dune");
    eventually(&shell, &format!("{} ns show inside | grep 'members.*acme-1'", by("dune")));
    assert_eq!(shell.json_lines(0, &format!("{} operator list", by("acme"))).len(), 3);
    assert_eq!(shell.data(&format!("{} read inside", by("dune"))), ["hello"]);
}

#[test]
fn a_namespace_is_moved_and_a_node_is_drained_taken_back_and_retired() {
    let shell = Shell::with_network(3);
    shell
        .ok("keelway ns create room; keelway write room before; cp home/dev/keys/operator[12].key home/keys");
    shell.fails(5, "keelway node drain node1 --key operator1", "add a node first");
    shell.ok("keelway dev add 2");
    shell.fails(2, "keelway ns move room --to node1,node4", "3, 5 or 7");
    shell.fails(1, "keelway ns move room --to node1,node4,node9", "no node is named node9");
    shell.ok("keelway ns move room --to node1,node4,node5");
    let shown = shell.json(0, "keelway ns show room");
    assert_eq!(
        (&shown["own_committee"], &shown["members"]),
        (&json!(true), &json!(["node1", "node4", "node5"]))
    );

    shell.fails(1, "keelway node drain node1 --key operator2", "belongs to the operator");
    shell.ok("keelway node drain node1 --key operator1 --wait");
    let node1 = || shell.json(0, "keelway status")["nodes"][0].clone();
    assert_eq!((&node1()["seats"], &node1()["standing"]), (&json!(0), &json!("drained")));
    shell.ok(
        "keelway node drain node1 --key operator1 --undo; keelway node retire node2 --key operator2 --wait",
    );
    shell.fails(1, "keelway node drain node2 --key operator2 --undo", "retired for good");
    shell.ok("keelway node ok-to-stop node2; keelway write room after");
    assert_eq!(shell.data("keelway read room"), ["before", "after"]);
}

#[test]
fn status_names_whom_a_committee_waits_for_and_says_when_vouching_is_the_cure() {
    let shell = Shell::with_network(3);
    shell.ok("keelway ns create room; keelway write room before");
    let kill = |at: usize| shell.ok(&format!("kill -9 {}", shell.nodes()[at]["pid"]));
    let stalled = |code, script: &str| shell.json(code, script)["stalled"].clone();
    let stall = |waits_for: &[&str], vouch: &[&str]| json!([{"committee": "00/0", "waits_for": waits_for, "vouch": vouch}]);
    assert_eq!(stalled(0, "keelway node ok-to-stop node1"), json!([]));
    assert_eq!(stalled(5, "keelway node ok-to-stop node1 node3"), stall(&["node1", "node3"], &[]));
    let said = shell.exits(5, "keelway node ok-to-stop node1 node3").stdout;
    assert!(said.contains("Ask again") && !said.contains("recover"), "{said}");
    kill(2);
    assert_eq!(stalled(5, "keelway node ok-to-stop node1"), stall(&["node1", "node3"], &[]));
    kill(1);
    assert_eq!(stalled(4, "keelway status"), stall(&["node2", "node3"], &[]));

    // A power cut, after which one disk never comes back.
    shell.ok("keelway dev stop; keelway dev start node1; keelway dev start node2");
    assert_eq!(stalled(4, "keelway status"), stall(&["node3"], &["node1", "node2"]));
    assert!(shell.exits(4, "keelway status").stdout.contains("keelway node vouch"));
    shell.exits(4, "keelway write room stalled --timeout 1s --id once");
    shell.ok("for node in node1 node2; do keelway node vouch --config home/dev/$node/node.toml; done");
    shell.ok("keelway write room stalled --id once; keelway dev start node3 --new-disk");
    eventually(&shell, "keelway node ok-to-stop node1");
    kill(0);
    shell.ok("keelway write room after");
    assert_eq!(shell.data("keelway read room"), ["before", "stalled", "after"]);
}
