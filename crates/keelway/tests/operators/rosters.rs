//! The roster says the same at every node, and a command that cannot change it says so.

use crate::commands::eventually;
use crate::leaving::keep_still;
use crate::shell::{Shell, text};

/// The roster's only member is recovered from before `lost` admissions, and takes `new` others. node2 keeps its data.
fn outlives_a_restore(lost: usize, new: usize) {
    let shell = Shell::offline();
    shell.ok("keelway dev --detach --nodes 1; keelway dev add 1; cp home/dev/keys/*.key home/keys");
    let admit = |prefix: &str, count: usize| {
        (0..count).for_each(|at| {
            _ = shell.ok(&format!("keelway operator admit $(keelway key new {prefix}{at}) --key steward"))
        })
    };
    let agree = || {
        let [one, two] = [0, 1].map(|at| {
            let admin = text(&shell.nodes()[at]["admin"]);
            format!("$(curl -sf {admin}/status | jq -c .operators)")
        });
        eventually(&shell, &format!(r#"[ "{one}" = "{two}" ]"#));
    };
    // A kill could take the latest entries from the index.
    let stop =
        |node: &str| shell.ok(&format!("cd home/dev/{node}; kill $(cat node.pid); flock node.pid true"));
    stop("node1");
    shell.ok("keelway node backup old.kwb --config home/dev/node1/node.toml; keelway dev start node1");
    admit("lost", lost);
    agree();
    stop("node2");
    stop("node1");
    shell.ok("keelway dev start node1 --new-disk; keelway recover plan old.kwb --lost node2 --out plan");
    shell.ok("keelway sign plan --key steward; keelway recover apply plan");
    admit("new", new);
    for _ in 0..2 {
        shell.ok("keelway dev start node2");
        agree();
        stop("node2");
    }
}

#[test]
fn a_node_drops_the_entries_that_a_restored_roster_has_lost() {
    outlives_a_restore(2, 1);
}

#[test]
fn it_does_so_though_as_many_others_have_taken_their_numbers() {
    outlives_a_restore(2, 2);
}

#[test]
fn members_that_a_restored_roster_has_lost_go_on_and_can_be_listed_again() {
    let shell = Shell::with_network(3);
    keep_still(&shell);
    shell.ok("keelway ns create room --own-committee; keelway write room first");
    eventually(&shell, "keelway status | grep '^2 of 2 committees .* 0 lack a member'");
    shell.ok("keelway dev stop; for at in 1 2 3; do cp -a home/dev/node$at/data node$at; done
         keelway dev --detach; keelway dev add 3; keelway ns move room --to node4,node5,node6
         keelway write room second; keelway dev stop
         for at in 1 2 3; do rm -r home/dev/node$at/data; mv node$at home/dev/node$at/data; done
         keelway dev --detach");
    let nodes = shell.nodes();
    let are_listed = |value: bool| {
        for admin in nodes[3..].iter().map(|node| text(&node["admin"])) {
            eventually(&shell, &format!("curl -sf {admin}/status | jq -e '.listed == {value}'"));
        }
    };
    let write =
        |data: &str| shell.ok(&format!("keelway write room {data} --node {}", text(&nodes[3]["url"])));
    are_listed(false);
    write("third");
    shell.ok("keelway dev stop; keelway dev --detach");
    write("fourth");
    assert_eq!(shell.data("keelway read room"), ["first", "second", "third", "fourth"]);
    let status = format!("keelway status --node {}", text(&nodes[3]["url"]));
    eventually(&shell, &format!("{status} | grep 'node4 holds seats, but is not in the roster'"));
    shell.ok(
        "cp home/dev/keys/*.key home/keys
         for at in 4 5 6; do
           keelway operator admit operator$at --key steward; keelway node add home/dev/node$at/card.toml --key operator$at
         done",
    );
    are_listed(true);
}

#[test]
fn members_find_each_other_at_addresses_that_a_restored_roster_has_lost() {
    let shell = Shell::with_network(3);
    keep_still(&shell);
    shell.ok("keelway ns create room --own-committee; keelway dev add 3; cp home/dev/keys/*.key home/keys
         keelway ns move room --to node4,node5,node6; keelway write room first");
    let nodes = shell.nodes();
    let agree = || {
        let size =
            |at: usize| format!("$(curl -sf {}/status | jq -e .roster_size)", text(&nodes[at]["admin"]));
        (3..6).for_each(|at| eventually(&shell, &format!(r#"[ "{}" = "{}" ]"#, size(0), size(at))));
    };
    ["node4", "node5", "node6"].into_iter().for_each(|node| crate::health::kill(&shell, node));
    shell.ok(r"keelway node backup old.kwb --config home/dev/node1/node.toml
         for at in 4 5 6; do
           settings=home/dev/node$at/node.toml
           sed -i '/^\[peers\]/,/^listen/s/127\.0\.0\.1:/127.0.0.2:/' $settings
           keelway node init --config $settings --name node$at --site here --operator operator$at
           keelway node add home/dev/node$at/card.toml --key operator$at
         done
         keelway dev --detach");
    agree();
    ["node1", "node2", "node3"].into_iter().for_each(|node| crate::health::kill(&shell, node));
    shell.ok("for at in 1 2 3; do keelway dev start node$at --new-disk; done");
    let at = |at: usize| format!("--at node{}={}", at + 1, text(&nodes[at]["url"]));
    shell.ok(&format!("keelway recover plan old.kwb {} {} {} --out plan", at(3), at(4), at(5)));
    shell.ok("keelway sign plan --key steward; keelway recover apply plan");
    agree();
    // A block returns once the index is on disk, and with it the restored roster.
    shell.ok("for at in 4 5 6; do keelway node block steward --config home/dev/node$at/node.toml; done");
    shell.ok("keelway dev stop; keelway dev --detach");
    shell.ok(&format!("keelway write room second --node {}", text(&nodes[3]["url"])));
}

#[test]
fn a_node_that_waits_to_be_added_joins_a_roster_that_was_restored_meanwhile() {
    let shell = Shell::offline();
    shell.ok("keelway dev --detach --nodes 1; cp home/dev/keys/*.key home/keys");
    let (network, first) = (text(&shell.json(0, "keelway status")["network"]), shell.nodes().remove(0));
    shell.ok("keelway dev stop; cp -a home/dev/node1/data backup; keelway dev --detach
         for at in 1 2 3 4 5; do keelway operator admit $(keelway key new lost$at) --key steward; done");
    let [_, _, high, low] = std::process::id().to_be_bytes();
    let ip = format!("127.{}.{low}.77", high | 0x80);
    shell.ok(&format!(
        "keelway node init --name late --site here --operator operator1 --notes notes --network {network} --join {} \
             --clients-listen {ip}:9400 --peers-listen {ip}:9401 --admin-listen {ip}:9402",
        text(&first["url"])
    ));
    let _node = shell.start("keelway node run --config node.toml 2>log");
    let says = |what: &str| eventually(&shell, &format!("curl -sf http://{ip}:9402/status | jq -e '{what}'"));
    says(".operators | length == 6");
    shell.ok(
        "keelway dev stop; rm -r home/dev/node1/data; mv backup home/dev/node1/data; keelway dev --detach
         keelway node add card.toml --key operator1",
    );
    says(".listed and (.operators | length == 1)");
}

#[test]
fn the_node_of_a_fallen_operator_is_not_said_to_be_retired() {
    let shell = Shell::with_network(3);
    let network = text(&shell.json(0, "keelway status")["network"]);
    shell.ok(&format!(
        "cp home/dev/keys/*.key home/keys; keelway key new heir; keelway operator admit $(keelway key new late) --key steward
         keelway node init --config spare/node.toml --name node4 --site here --operator late \
             --peers-listen 127.0.0.1:1 --clients-listen 127.0.0.1:2
         keelway node add spare/card.toml --key late
         keelway ns rotate {network} heir --key steward
         keelway revoke {network} steward --grants fall --ungranted --key heir"
    ));
    shell.fails(1, "keelway node retire node4 --key late", "admission has fallen");
    shell.ok("keelway operator admit late --key heir; keelway node retire node4 --key late");
}
