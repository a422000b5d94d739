//! Data that comes back from a backup, and moves that must last.

use crate::shell::Shell;

#[test]
fn a_network_that_is_restored_whole_waits_for_its_operators_word() {
    let shell = Shell::offline();
    shell.ok(
        "keelway dev --detach --nodes 1; keelway ns create room; keelway write room kept; keelway dev stop",
    );
    shell.ok(
        "cp -a home/dev/node1/data backup; keelway dev --detach; keelway write room lost; keelway dev stop",
    );
    shell.ok("rm -r home/dev/node1/data; mv backup home/dev/node1/data");
    let _node = shell.start("keelway node run --config home/dev/node1/node.toml 2>log");
    shell.ok("for try in $(seq 100); do grep -q 'data is a copy' log && exit; sleep 0.3; done; false");
    assert_eq!(
        shell.ok("keelway write room early --timeout 5s >/dev/null 2>&1 && echo saved || echo waits"),
        "waits"
    );
    assert!(shell.ok("keelway status || true").contains("keelway node confirm-restore"));
    shell.ok("keelway node confirm-restore --config home/dev/node1/node.toml; keelway write room after");
    assert!(shell.ok("keelway read room").contains("kept"));
}

#[test]
fn a_move_to_the_present_members_pins_them() {
    let shell = Shell::offline();
    shell.ok(
        "keelway dev --detach --nodes 3; keelway ns create room; keelway ns move room --to node1,node2,node3",
    );
    let status = |node: &serde_json::Value| {
        shell.ok(&format!("curl -s {}/status", crate::shell::text(&node["admin"])))
    };
    assert!(shell.nodes().iter().map(status).any(|status| status.contains(r#""pinned":true"#)));
}
