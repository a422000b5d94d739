//! Nobody is told that a node may stop while a committee needs it.

use crate::commands::eventually;
use crate::health::{cut_off, kill};
use crate::shell::{Shell, text};
use keelway_format::NodeInfo;
use keelway_ops::Card;

#[test]
fn the_only_member_that_the_others_reach_may_not_stop() {
    let shell = Shell::with_network(3);
    shell.ok("keelway ns create room");
    let hub = text(&shell.json(0, "keelway ns show room")["leader"]);
    shell.ok(&format!("keelway node ok-to-stop {hub}"));
    for node in ["node1", "node2", "node3"].into_iter().filter(|node| *node != hub) {
        kill(&shell, node);
        shell.ok(&format!(
            r#"sed -i '/^\[peers]/,/^listen/s/^listen = .*/listen = "127.0.0.1:0"/' home/dev/{node}/node.toml
               keelway dev start {node}"#
        ));
        eventually(&shell, "keelway status | grep ' 0 lack a member'");
    }
    shell.ok("keelway write room served");
    shell.exits(5, &format!("keelway node ok-to-stop {hub}"));
}

#[test]
fn a_name_that_a_retired_node_shares_stands_for_both() {
    let shell = Shell::with_network(3);
    shell.ok("cp home/dev/keys/operator?.key home/keys; keelway ns create room");
    // The member with the highest key takes the name of the one with the lowest, which is dead and retired.
    let mut nodes = ["node1", "node2", "node3"];
    nodes.sort_by_cached_key(|node| node_key(&shell, node));
    let [old, _, new] = nodes;
    let operator = |node: &str| node.replace("node", "operator");
    shell.ok("keelway node init --config spare/node.toml --name node4 --site here --operator operator1 \
              --peers-listen 127.0.0.1:1 --clients-listen 127.0.0.1:2
              keelway node add spare/card.toml --key operator1");
    kill(&shell, old);
    shell.ok(&format!("keelway node retire {old} --key {}", operator(old)));
    let network = keelway_node::founding::read(&shell.path("home/dev/network.bin")).unwrap();
    let listed = network.genesis().nodes.iter().find(|node| node.name == new).unwrap().clone();
    let NodeInfo { key: new_key, disk, operator: by, site, address, url, .. } = listed;
    let card = Card {
        name: old.into(),
        site,
        operator_name: operator(new),
        operator: by,
        key: new_key,
        disk,
        address,
        url,
    };
    std::fs::write(shell.path("card.toml"), toml::to_string(&card).unwrap()).unwrap();
    shell.ok(&format!("keelway node add card.toml --key {}", operator(new)));
    eventually(&shell, &format!("[ $(keelway status --nodes | grep -c '^{old} ') = 2 ]"));
    shell.exits(5, &format!("keelway node ok-to-stop {new_key}"));
    shell.exits(5, &format!("keelway node ok-to-stop {old}"));
    shell.fails(1, &format!("keelway ns move room --to {old},{},node4", nodes[1]), "more than one node");
}

fn node_key(shell: &Shell, name: &str) -> String {
    let nodes = shell.json(0, "keelway status")["nodes"].as_array().unwrap().clone();
    text(&nodes.iter().find(|node| node["name"] == name).unwrap()["key"])
}

/// Restarts the founders so that they split and move no committee for evenness. Later nodes copy their settings.
pub fn keep_still(shell: &Shell) {
    for node in ["node1", "node2", "node3"] {
        kill(shell, node);
        shell.ok(&format!(
            r"sed -i '/^\[repair]/a balance = false' home/dev/{node}/node.toml; keelway dev start {node}"
        ));
    }
}

fn move_shared_committee_off_the_founders(shell: &Shell) {
    let keys = ["node4", "node5", "node6"].map(|node| node_key(shell, node));
    let body = serde_json::json!({"committee": "00/0", "nodes": keys});
    let moves = format!(
        r#"for node in home/dev/node[1-6]; do
             curl -s --noproxy '*' -H "Authorization: Bearer $(cat $node/data/admin.token)" --json '{body}' \
                  "$(sed -n '/^\[admin]/,/^listen/s/^listen = "\(.*\)"/\1/p' $node/node.toml)/move"
           done"#
    );
    let has_moved = "keelway status --committees | grep '^00/0 .*: node4, node5, node6$'";
    eventually(shell, &format!("{moves}; {has_moved}"));
    eventually(shell, "keelway status --json | jq -e '.nodes[0].seats == 1'");
}

#[test]
fn a_retired_node_is_waited_for_by_a_gateway_that_has_forgotten_it() {
    let shell = Shell::with_network(3);
    shell.ok("keelway ns create orders --own-committee; cp home/dev/keys/operator1.key home/keys");
    eventually(&shell, "keelway ns show orders --json | jq -e .own_committee");
    keep_still(&shell);
    shell.ok("keelway dev add 4; cp home/dev/keys/operator7.key home/keys");
    shell.ok("keelway node drain node7 --key operator7 --wait");
    let gateway = text(&shell.nodes()[6]["url"]);

    // The shared committee leaves the founders, and that of the orders then loses its majority.
    move_shared_committee_off_the_founders(&shell);
    kill(&shell, "node3");
    cut_off(&shell, "node2");

    let retire = format!("keelway node retire node1 --key operator1 --node {gateway}");
    shell.ok(&retire);
    eventually(
        &shell,
        &format!("curl -s --noproxy '*' {gateway}/v1/nodes | jq -e 'all(.nodes[]; .name != \"node1\")'"),
    );
    shell.exits(124, &format!("timeout 3 {retire} --wait"));
    assert_eq!(shell.json(4, &format!("keelway status --node {gateway}"))["nodes"][0]["name"], "node1");

    shell.ok(&format!("keelway dev start node3; timeout 120 {retire} --wait"));
    assert!(!shell.ok("keelway ns show orders").contains("node1"));
}

#[test]
fn a_node_that_was_shut_out_while_it_was_down_gives_up_its_seats() {
    let shell = Shell::with_network(4);
    shell.ok("cp home/dev/keys/operator1.key home/keys; keelway ns create room");
    kill(&shell, "node1");
    shell.ok("keelway node retire node1 --key operator1");
    let urls = Vec::from_iter(shell.nodes().iter().map(|node| text(&node["url"])));
    for url in &urls[1..] {
        eventually(&shell, &format!("curl -s --noproxy '*' {url}/v1/nodes | jq -e '.total == 3'"));
    }
    shell.ok("keelway dev start node1");
    eventually(&shell, &format!("curl -s --noproxy '*' {}/v1/seats | jq -e '.total == 0'", urls[0]));
}

#[test]
fn status_through_a_node_that_reaches_no_committee_blames_none() {
    let shell = Shell::with_network(4);
    let retired = text(&shell.nodes()[0]["url"]);
    shell.ok("cp home/dev/keys/operator1.key home/keys; keelway node retire node1 --wait --key operator1");
    for url in shell.nodes().iter().map(|node| text(&node["url"])) {
        eventually(&shell, &format!("curl -s --noproxy '*' {url}/v1/nodes | jq -e '.total == 3'"));
    }
    kill(&shell, "node1");
    shell.ok("keelway dev start node1");
    let network = text(&shell.json(0, "keelway status")["network"]);
    let alone = format!("KEELWAY_HOME=bare keelway status --network {network} --node {retired}");
    assert_eq!(shell.json(0, &alone)["unfit"], serde_json::json!({}));
}

#[test]
fn an_event_stream_on_a_retired_node_ends() {
    let shell = Shell::with_network(4);
    let (url, ns) =
        (text(&shell.nodes()[0]["url"]), text(&shell.json(0, "keelway ns create lot --public")["ns"]));
    let stream = format!("'{url}/v1/ns/{ns}/entries?from=1&timeout=10s' -H 'Accept: text/event-stream'");
    shell.ok(&format!("curl -sN --noproxy '*' {stream} >events 2>&1 &"));
    let merged = format!("curl -sN --noproxy '*' '{url}/v1/events?ns={ns}&timeout=10s'");
    shell.ok(&format!("({merged}; echo ended) >merged 2>&1 &"));
    eventually(&shell, "grep '^data: ' events && grep '^data: ' merged");
    shell.ok("cp home/dev/keys/operator1.key home/keys; keelway node retire node1 --wait --key operator1");
    eventually(&shell, &format!("curl -s --noproxy '*' {url}/readyz | grep not_ready"));
    eventually(&shell, "grep '^event: problem' events");
    eventually(&shell, "grep '^event: problem' merged && grep ^ended merged");
}

#[test]
fn a_dev_network_reopens_after_a_retirement() {
    let shell = Shell::with_network(4);
    shell.ok("cp home/dev/keys/operator4.key home/keys; keelway node retire node4 --wait --key operator4");
    eventually(&shell, "keelway status | grep '^3 of 3 nodes'");
    shell.ok("keelway dev stop; keelway dev --detach; keelway ns create room");
}

#[test]
fn two_operators_who_ask_at_once_are_not_both_told_yes() {
    let shell = Shell::with_network(3);
    let asked = shell.run("keelway node ok-to-stop node1 & keelway node ok-to-stop node2; wait $!");
    assert_ne!(asked.code, 0, "{}", asked.stdout);
}

#[test]
fn a_stranger_keeps_nobody_from_stopping() {
    let shell = Shell::with_network(3);
    shell.ok("keelway ns create room; mkdir strangers; tar -cC home --exclude ./dev . | tar -xC strangers");
    let asked = "keelway node ok-to-stop node2 --home strangers 2>&1";
    eventually(&shell, &format!("({asked} || true) | grep 'needs a key'"));
    shell.ok("keelway node ok-to-stop node1 --home strangers --config home/dev/node1/node.toml");
    shell.exits(5, asked);
}

#[test]
fn a_yes_holds_until_that_node_has_restarted() {
    let shell = Shell::with_network(3);
    shell.ok("keelway ns create room");
    eventually(&shell, "keelway node ok-to-stop node1");
    assert_eq!(shell.json(5, "keelway node ok-to-stop node2")["stopping"], serde_json::json!(["node1"]));
    shell.ok("keelway node ok-to-stop node1");
    kill(&shell, "node1");
    shell.ok("keelway dev start node1");
    eventually(&shell, "keelway status | grep ' 0 lack a member'");
    shell.ok("keelway node ok-to-stop node3");
}

#[test]
fn a_yes_for_a_node_that_does_not_answer_the_asker_holds_too() {
    let shell = Shell::with_network(3);
    shell.ok("keelway ns create room");
    kill(&shell, "node3");
    eventually(&shell, "keelway node ok-to-stop node3");
    // The asker could not tell a dead node from one that only others reach. One of the two that it told forgets.
    shell.ok("keelway dev start node3");
    kill(&shell, "node1");
    shell.ok("keelway dev start node1");
    eventually(&shell, "keelway status | grep ' 0 lack a member'");
    assert_eq!(shell.json(5, "keelway node ok-to-stop node2")["stopping"], serde_json::json!(["node3"]));
}

#[test]
fn a_wait_for_a_drain_takes_no_other_nodes_word() {
    let shell = Shell::with_network(3);
    shell.ok("cp home/dev/keys/operator1.key home/keys");
    let url = text(&shell.nodes()[0]["url"]);
    keep_still(&shell);
    shell.ok("keelway dev add 1");
    // The spare node has no seat, and answers at the URL of one that has.
    ["node1", "node4"].into_iter().for_each(|node| kill(&shell, node));
    let _spare = shell.start(&format!(
        "keelway node run --config home/dev/node4/node.toml --peers-listen 127.0.0.1:0 --clients-listen {} 2>log",
        url.trim_start_matches("http://")
    ));
    eventually(&shell, &format!("curl -sf --noproxy '*' {url}/livez"));
    let gateway = text(&shell.nodes()[1]["url"]);
    shell.fails(
        1,
        &format!("keelway node drain node1 --key operator1 --wait --node {gateway}"),
        "another node answers",
    );
}

#[test]
fn neither_status_nor_the_console_misses_a_committee_of_which_only_its_parent_knows() {
    let shell = Shell::with_network(3);
    shell.ok("keelway ns create orders --own-committee");
    eventually(&shell, "keelway ns show orders --json | jq -e .own_committee");
    let ns = text(&shell.json(0, "keelway ns show orders")["ns"]);
    keep_still(&shell);
    shell.ok("keelway dev add 3");
    move_shared_committee_off_the_founders(&shell);
    ["node1", "node2", "node3"].into_iter().for_each(|node| kill(&shell, node));
    let (gateway, network) =
        (text(&shell.nodes()[3]["url"]), shell.ok("keelway status --json | jq -r .network || true"));
    // A new home has met no charter.
    let status =
        shell.json(4, &format!("KEELWAY_HOME=new keelway status --network {network} --node {gateway}"));
    assert_eq!(status["stalled"][0]["committee"], format!("{ns}/256"));
    let console_shows = |node: usize, up: usize| {
        let shows = format!(
            r#"(.nodes | map(select(.up)) | length) == {up} and (.committees[0] | .prefix == "{ns}/256" and .health == "no_quorum")"#
        );
        let url = text(&shell.nodes()[node]["url"]);
        eventually(&shell, &format!("curl -s {url}/console/overview.json | jq -e '{shows}'"));
    };
    (3..5).for_each(|node| console_shows(node, 3));
    shell.ok("keelway dev start node1 --new-disk");
    console_shows(5, 4);
}
