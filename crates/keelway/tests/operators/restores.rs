//! Data that comes back from a backup, and moves that must last.

use crate::commands::eventually;
use crate::shell::Shell;

#[test]
fn a_network_that_is_restored_whole_waits_and_takes_no_vouch() {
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
    assert!(shell.ok("keelway status || true").contains("the stewards must recover"));
    shell.fails(1, "keelway node vouch --config home/dev/node1/node.toml", "data is a copy");
}

#[test]
fn a_founders_folder_that_was_copied_before_its_first_start_must_arrive() {
    let shell = Shell::offline();
    shell.ok(r#"keelway key new acme; mkdir notes
          keelway node init --name one --site here --operator acme --notes notes --peers-advertise 127.0.0.1:1 \
              --peers-listen 127.0.0.1:0 --clients-listen 127.0.0.1:0 --admin-listen 127.0.0.1:0
          keelway network found card.toml --stewards acme
          sleep 0.05; cp -r data backup; rm -r data; mv backup data"#);
    shell.fails(1, "timeout 30 keelway node run --config node.toml", "had never run");
    let _node = shell.start("keelway node run --config node.toml --arrive 2>log");
    shell.ok("for try in $(seq 200); do grep -q 'leading committee' log && exit; sleep 0.3; done; false");
    shell.ok("! grep 'data is a copy' log");
}

#[test]
fn a_node_that_stops_as_soon_as_it_is_drained_has_a_mark_that_no_backup_holds() {
    let shell = Shell::with_network(4);
    shell.ok("cp home/dev/keys/operator?.key home/keys; keelway ns create room");
    let member = shell.ok("keelway ns show room --json | jq -r .leader");
    let (mark, operator) = (format!("cat home/dev/{member}/data/origin"), member.replace("node", "operator"));
    let backed_up = shell.ok(&mark);
    shell.ok(&format!("keelway node drain {member} --wait --key {operator}; keelway dev stop"));
    assert_ne!(shell.ok(&mark), backed_up);
}

#[test]
fn a_node_that_cannot_renew_its_mark_acknowledges_no_change_of_members() {
    let shell = Shell::with_network(3);
    shell.ok("cp home/dev/keys/operator1.key home/keys; keelway ns create room");
    eventually(&shell, "keelway status | grep ' 0 lack a member'");
    // No file can be renamed over a folder, whoever runs the test.
    shell.ok("cd home/dev/node1/data; mv origin kept; mkdir origin");
    shell.ok("keelway dev add 1; keelway node drain node1 --key operator1");
    eventually(&shell, "grep 'cannot write .*origin' home/dev/node1/*.log");
    shell.ok("grep 'stopping: cannot write .*origin' home/dev/node1/*.log");
    eventually(&shell, "keelway dev status --json | jq -e '.nodes[0].pid == null'");
    shell.ok("(cd home/dev/node1/data; rmdir origin; mv kept origin); keelway dev start node1");
    shell.ok("keelway node drain node1 --wait --key operator1; ! grep 'data is a copy' home/dev/node1/*.log");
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

#[test]
fn a_move_back_calls_off_the_one_under_way() {
    let shell = Shell::with_network(3);
    shell.ok("keelway ns create room; keelway ns move room --to node1,node2,node3; keelway dev add 2");
    let nodes = shell.nodes();
    let [admin, key] = ["admin", "key"]
        .map(|field| Vec::from_iter(nodes.iter().map(|node| crate::shell::text(&node[field]))));
    let ns = crate::shell::text(&shell.json(0, "keelway ns show room")["ns"]);
    // The second newcomer is paused, so the move cannot end.
    shell.ok("kill -STOP $(cat home/dev/node5/node.pid)");
    let body = serde_json::json!({"committee": format!("{ns}/256"), "nodes": [key[0], key[3], key[4]]});
    let post = |at: usize| {
        let token = format!("-H \"Authorization: Bearer $(cat home/dev/node{}/data/admin.token)\"", at + 1);
        format!("curl -sf {token} -H 'Content-Type: application/json' -d '{body}' {}/move", admin[at])
    };
    shell.ok(&format!(
        "for try in $(seq 100); do {} || {} || {} && exit; sleep 0.1; done; false",
        post(0),
        post(1),
        post(2)
    ));
    shell.ok("keelway ns show room");
    shell.ok("keelway ns move room --to node1,node2,node3 --config home/dev/node1/node.toml,home/dev/node2/node.toml,home/dev/node3/node.toml");
    let aims_back = |admin: &String| {
        let status =
            serde_json::from_str::<serde_json::Value>(&shell.ok(&format!("curl -s {admin}/status"))).unwrap();
        let is_back = |seat: &serde_json::Value| {
            seat["committee"] == body["committee"] && seat["aim"] == serde_json::json!(key[..3])
        };
        status["replicas"].as_array().unwrap().iter().any(is_back)
    };
    let is_called_off = admin[..3].iter().any(aims_back);
    shell.ok("kill -CONT $(cat home/dev/node5/node.pid)");
    assert!(is_called_off);
}
