//! Whole networks that come back from a power cut.

use crate::commands::eventually;
use crate::health::kill;
use crate::leaving::keep_still;
use crate::shell::Shell;

/// node1, node2 and node3 hold the roster, and node4, node5 and node6 hold `room`. All have lost power.
fn after_a_power_cut() -> Shell {
    let shell = Shell::with_network(3);
    keep_still(&shell);
    shell.ok("keelway ns create room; keelway dev add 3; keelway ns move room --to node4,node5,node6");
    shell.ok("keelway write room before");
    (1..=6).for_each(|at| kill(&shell, &format!("node{at}")));
    // The restart notes are in memory.
    shell.ok(r#"notes=$(sed -n 's/^notes = "\(.*\)"/\1/p' home/dev/node1/node.toml); rm -r "${notes:?}"/keelway-*"#);
    shell
}

fn status_says(shell: &Shell, text: &str) {
    eventually(shell, &format!("(keelway status --timeout 3s || true) | grep '{text}'"));
}

#[test]
fn the_rosters_committee_says_which_outsiders_it_waits_for_and_goes_on_once_they_run() {
    let shell = after_a_power_cut();
    shell.ok("for at in 1 2 3 4; do keelway dev start node$at; done");
    status_says(&shell, "waits for 1 more of the nodes outside it.* node[56], node[56]$");
    eventually(&shell, "cat home/dev/node[123]/node.log | grep 'waits for 1 more of the nodes outside it'");
    shell.ok("keelway dev start node5; keelway dev start node6; keelway write room after");
    assert_eq!(shell.data("keelway read room"), ["before", "after"]);
}

#[test]
fn another_committee_says_that_it_waits_for_the_roster_and_takes_a_vouch_instead() {
    let shell = after_a_power_cut();
    shell.ok("for at in 4 5 6; do keelway dev start node$at; done");
    eventually(&shell, "cat home/dev/node[456]/node.log | grep 'waits for the roster to show'");
    shell.ok("for at in 4 5; do keelway node vouch --config home/dev/node$at/node.toml; done");
    let url = crate::shell::text(&shell.nodes()[3]["url"]);
    shell.ok(&format!("keelway write room after --node {url}"));
}
