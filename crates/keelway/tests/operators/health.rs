//! The health checks count only members that are at work, and a node runs once and on its own data.

use crate::commands::eventually;
use crate::shell::Shell;
use serde_json::json;

pub fn kill(shell: &Shell, node: &str) {
    shell.ok(&format!("kill -9 $(cat home/dev/{node}/node.pid); flock home/dev/{node}/node.pid true"));
}

/// Restarts a node with nothing listening at the address that its peers dial, and unable to dial them.
/// Its client port answers as before.
pub fn cut_off(shell: &Shell, node: &str) {
    kill(shell, node);
    shell.ok(&format!(
        r#"sed -i '/^\[peers]/,/^listen/s/^listen = .*/listen = "127.0.0.1:0"\ndial_from = "::1"/' home/dev/{node}/node.toml
           keelway dev start {node}"#
    ));
}

#[test]
fn a_member_that_answers_and_stores_nothing_counts_toward_no_quorum() {
    let shell = Shell::with_network(3);
    let doctor = |node: &str| {
        shell.run(&format!("keelway node doctor --timeout 3s --config home/dev/{node}/node.toml")).stdout
    };
    shell.ok("keelway ns create room; keelway node ok-to-stop node1");
    cut_off(&shell, "node3");
    shell.ok("keelway write room still");
    let verdict = shell.json(5, "keelway node ok-to-stop node1");
    assert_eq!(verdict["stalled"][0]["waits_for"], json!(["node1", "node3"]));
    assert_eq!(verdict["unfit"], json!({"node3": "does not store its leader's batches"}));

    cut_off(&shell, "node2");
    std::thread::scope(|scope| {
        scope.spawn(|| assert!(doctor("node1").contains("WRONG committees")));
        assert_eq!(shell.json(4, "keelway status")["down"], json!([]));
    });
}

#[test]
fn doctor_finds_something_else_at_a_peer_address() {
    let shell = Shell::with_network(3);
    let settings = keelway_node::Config::read(&shell.path("home/dev/node3/node.toml")).unwrap();
    cut_off(&shell, "node3");
    let squatter = std::net::TcpListener::bind(settings.address().unwrap()).unwrap();
    let found = shell.exits(1, "keelway node doctor --timeout 3s --config home/dev/node1/node.toml").stdout;
    assert!(found.contains("cannot dial node3"), "{found}");
    drop(squatter);
}

#[test]
fn a_committee_that_is_recovered_onto_one_node_lacks_members() {
    let shell = Shell::with_network(3);
    assert_eq!(shell.json(0, "keelway status")["degraded"], 0);
    shell.ok("keelway node backup all.kwb --config home/dev/node1/node.toml");
    kill(&shell, "node2");
    kill(&shell, "node3");
    shell.ok("cp home/dev/keys/steward.key home/keys
              keelway recover plan all.kwb --lost node2,node3 --out plan --timeout 10s
              keelway sign plan --key steward; keelway recover apply plan");
    let status = shell.json(0, "keelway status");
    assert_eq!(status["degraded"], status["committees"].as_array().unwrap().len());
}

#[test]
fn a_member_with_no_room_for_data_counts_toward_no_quorum() {
    let shell = Shell::with_network(3);
    shell.ok("keelway ns create room; mkdir small");
    kill(&shell, "node3");
    // The disk is smaller than a node's reserve, and only this process sees it.
    let _node = shell.start(
        "unshare --map-root-user --mount sh -c 'mount -t tmpfs -o size=400m small small; cp -r home/dev/node3/data small; \
         exec keelway node run --config home/dev/node3/node.toml --data small/data 2>home/dev/node3/node.log'",
    );
    let is_named = "keelway status | grep 'node3 answers, but is out of disk space'";
    shell.ok(&format!("for _ in $(seq 300); do if {is_named}; then exit; fi; sleep 0.2; done; exit 1"));
    assert_eq!(
        shell.json(5, "keelway node ok-to-stop node1")["stalled"][0]["waits_for"],
        json!(["node1", "node3"])
    );
    shell.ok("keelway node ok-to-stop node3");
}

#[test]
fn a_copy_of_a_node_gives_way_to_the_one_at_its_address() {
    let shell = Shell::with_network(3);
    shell.ok("keelway ns create room");
    kill(&shell, "node2");
    shell.ok("cp -r home/dev/node2 home/dev/twin; keelway dev start node2");
    let ports = "--peers-listen 127.0.0.1:0 --clients-listen 127.0.0.1:0 --admin-listen 127.0.0.1:0";
    let twin = format!("timeout 60 keelway node run --config home/dev/twin/node.toml --notes notes {ports}");
    shell.fails(1, &twin, "another process runs this node");
    kill(&shell, "node3");
    shell.ok("keelway write room served");
}

#[test]
fn a_node_refuses_the_data_of_another() {
    let shell = Shell::with_network(3);
    shell.ok("keelway ns create room; keelway dev stop");
    let run = "timeout 60 keelway node run --config home/dev/node1/node.toml --notes notes --data home/dev/node2/data";
    shell.fails(1, run, "this folder belongs to");
    shell.fails(1, &format!("{run} --new-disk"), "this folder belongs to");
    // The folders of 0.2.0 have no label.
    shell.ok("rm home/dev/node2/data/label");
    shell.fails(1, run, "holds the data of node2");
    shell.ok("keelway dev --detach; keelway write room served");
}

#[test]
fn no_stop_counts_on_a_member_that_does_not_sign_yet() {
    let shell = Shell::with_network(3);
    shell.ok("keelway dev stop; sed -i 's/^\\[repair]/&\\nbalance = false/' home/dev/node?/node.toml");
    shell.ok("keelway dev --detach; keelway dev add 1");
    let settings =
        |node| keelway_node::Config::read(&shell.path(&format!("home/dev/{node}/node.toml"))).unwrap();
    let url = settings("node1").url().unwrap();
    eventually(&shell, &format!("curl -s {url}/v1/nodes | jq -e '.total == 4'"));
    kill(&shell, "node4");
    let _silent = std::net::TcpListener::bind(settings("node4").address().unwrap()).unwrap();
    shell.ok("kill $(cat home/dev/node1/node.pid); flock home/dev/node1/node.pid true");
    let _restarted = shell.start("keelway node run --config home/dev/node1/node.toml 2>log");
    eventually(&shell, "keelway node ok-to-stop node2");
    shell.ok(&format!("curl -sf {url}/readyz"));
}
