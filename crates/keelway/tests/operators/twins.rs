//! The folder that a moved node leaves on its old host.

use crate::shell::{Running, Shell, text};
use keelway_format::NodeInfo;
use keelway_ops::Card;

/// Stops node3, and lists a copy of it at another address.
fn with_a_moved_node() -> Shell {
    let shell = Shell::with_network(3);
    shell.ok(r"keelway ns create room; cp home/dev/keys/operator3.key home/keys
          kill -9 $(cat home/dev/node3/node.pid); flock home/dev/node3/node.pid true
          cp -r home/dev/node3 home/dev/moved; sed -i 's/127\.0\.0\.1/127.0.0.2/' home/dev/moved/node.toml");
    let directory = keelway_node::founding::read(&shell.path("home/dev/network.bin")).unwrap();
    let founder = directory.genesis().nodes.iter().find(|node| node.name == "node3").unwrap();
    let NodeInfo { key, disk, name, operator, site, address, url } = founder.clone();
    let [address, url] = [address, url].map(|text| text.replace("127.0.0.1", "127.0.0.2"));
    let card = Card { name, site, operator_name: "operator3".into(), operator, key, disk, address, url };
    std::fs::write(shell.path("card.toml"), toml::to_string(&card).unwrap()).unwrap();
    shell.ok("keelway node add card.toml --key operator3");
    shell
}

fn start_moved(shell: &Shell) -> Running {
    shell.start("keelway node run --config home/dev/moved/node.toml --notes notes 2>home/dev/moved/node.log")
}

fn await_roster(shell: &Shell, host: &str) {
    let nodes = shell.nodes();
    let size = |url: String| format!("$(curl -s {url}/v1/seats | jq .roster_size)");
    let (its, latest) =
        (size(text(&nodes[2]["url"]).replace("127.0.0.1", host)), size(text(&nodes[0]["url"])));
    // The roster has its first entry, and the move.
    let has_it = format!(r#"[ "{its}" = "{latest}" ] && [ {latest} -gt 1 ]"#);
    shell.ok(&format!("for _ in $(seq 300); do if {has_it}; then exit; fi; sleep 0.2; done; exit 1"));
}

fn expect_only_the_moved_one(shell: &Shell) {
    shell.ok("for _ in $(seq 300); do if grep 'another process runs this node' home/dev/node3/node.log; then exit; fi; sleep 0.2; done; exit 1");
    // The moved folder is a copy, so it counts only once its committee has taken it back.
    let url = text(&shell.nodes()[2]["url"]).replace("127.0.0.1", "127.0.0.2");
    shell.ok(&format!(
        "for _ in $(seq 300); do if curl -sf {url}/readyz; then exit; fi; sleep 0.2; done; exit 1"
    ));
    shell.ok(&format!("keelway write room served --node {url}"));
}

#[test]
fn an_old_folder_that_starts_before_the_moved_node_gives_way_to_it() {
    let shell = with_a_moved_node();
    shell.ok("keelway dev start node3");
    await_roster(&shell, "127.0.0.1");
    let _moved = start_moved(&shell);
    expect_only_the_moved_one(&shell);
}

#[test]
fn an_old_folder_that_starts_after_the_moved_node_gives_way_to_it() {
    let shell = with_a_moved_node();
    let _moved = start_moved(&shell);
    await_roster(&shell, "127.0.0.2");
    // It may exit before the command has seen it listen.
    shell.run("keelway dev start node3");
    expect_only_the_moved_one(&shell);
}

#[test]
fn a_folder_that_has_departed_runs_only_as_a_copy_that_arrives() {
    let shell = Shell::offline();
    shell.ok("keelway dev --detach --nodes 1; keelway ns create room");
    let depart = "keelway node depart --config home/dev/node1/node.toml";
    shell.fails(1, depart, "another process");
    shell.ok(&format!(
        r"keelway dev stop; {depart}; sleep 0.05
          cp -r home/dev/node1 home/dev/moved; sed -i 's/127\.0\.0\.1/127.0.0.2/' home/dev/moved/node.toml"
    ));
    shell.fails(1, "timeout 30 keelway node run --config home/dev/node1/node.toml --arrive", "has departed");
    shell.fails(1, "timeout 30 keelway node run --config home/dev/moved/node.toml", "start it with --arrive");
    let url = text(&shell.nodes()[0]["url"]).replace("127.0.0.1", "127.0.0.2");
    let await_moved =
        || shell.ok(&format!("curl -sf --retry 60 --retry-delay 1 --retry-all-errors {url}/readyz"));
    let moved =
        shell.start("keelway node run --config home/dev/moved/node.toml --notes notes --arrive 2>log");
    await_moved();
    shell.ok(&format!("keelway write room moved --node {url}"));
    drop(moved);
    let _moved = start_moved(&shell);
    await_moved();
    shell.ok(&format!("keelway write room again --node {url}"));
}
