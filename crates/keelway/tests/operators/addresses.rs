//! Nodes that come back somewhere else.

use crate::shell::{Shell, text};

#[test]
fn a_node_with_no_seat_finds_the_others_new_addresses_though_it_starts_first() {
    let shell = Shell::with_network(4);
    let urls =
        Vec::from_iter(shell.nodes().iter().map(|node| text(&node["url"]).replace("127.0.0.1", "127.0.0.2")));
    let operator = text(&shell.nodes()[3]["operator"]);
    shell.ok(&format!(
        "cp home/dev/keys/{operator}.key home/keys; keelway ns create room --public; keelway node drain node4 --wait --key {operator}; keelway dev stop"
    ));
    shell.ok(r"sed -i 's/127\.0\.0\.1:/127.0.0.2:/' home/dev/node?/node.toml home/profiles/dev.toml");
    let join = urls[..3].join(",");
    let run = |at: usize| {
        shell.start(&format!("keelway node run --config home/dev/node{at}/node.toml --notes notes --join {join} 2>home/dev/node{at}/node.log"))
    };
    let _gateway = run(4);
    // Its first question to the others must come before they run.
    shell.ok("sleep 4");
    let _members = [1, 2, 3].map(run);
    let ns = text(&shell.json(0, "keelway ns show room --timeout 30s")["ns"]);
    shell.ok(&format!("curl -sf --retry 3 --retry-delay 1 {}/v1/ns/{ns}", urls[3]));
}

#[test]
fn a_network_goes_on_after_every_node_has_changed_its_address() {
    let shell = Shell::with_network(3);
    let nodes = shell.nodes();
    shell.ok("keelway ns create room; keelway write room before; keelway dev stop");
    shell.ok(r"sed -i 's/127\.0\.0\.1:/127.0.0.2:/' home/dev/node?/node.toml home/profiles/dev.toml");
    let urls = Vec::from_iter(nodes.iter().map(|node| text(&node["url"]).replace("127.0.0.1", "127.0.0.2")))
        .join(",");
    let run = |at: usize| {
        shell.start(&format!("keelway node run --config home/dev/node{at}/node.toml --notes notes --join {urls} 2>home/dev/node{at}/node.log"))
    };
    let _nodes = [1, 2, 3].map(run);
    shell.ok("keelway write room after");
    assert_eq!(shell.data("keelway read room"), ["before", "after"]);
}
