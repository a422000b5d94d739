//! `status`, `doctor` and the console name a slow member and its stage, and say why a node does not answer.

use crate::commands::eventually;
use crate::health::kill;
use crate::shell::{Shell, text};
use serde_json::json;

#[test]
fn two_followers_that_pause_are_named_with_their_stage() {
    let shell = Shell::with_network(3);
    shell.ok("keelway ns create room");
    let status = shell.json(0, "keelway status");
    let (leader, members) =
        (&status["committees"][0]["leader"], status["committees"][0]["members"].as_array().unwrap());
    let followers = Vec::from_iter(members.iter().filter(|member| *member != leader).map(text));
    let pids =
        Vec::from_iter(followers.iter().map(|node| format!("$(cat home/dev/{node}/node.pid)"))).join(" ");
    let _writer =
        shell.start("keelway write room --lines >/dev/null < <(while echo bid; do sleep 0.002; done)");
    let pauses = shell.start(&format!(
        "sh -c 'while kill -STOP {pids}; do sleep 0.08; kill -CONT {pids}; sleep 0.02; done'"
    ));

    let (url, settings) = (text(&shell.nodes()[0]["url"]), format!("home/dev/{}/node.toml", text(leader)));
    for asked in [
        "keelway status".into(),
        format!("keelway node doctor --config {settings} | grep ^NOTE"),
        format!("curl -s {url}/console/overview.json"),
    ] {
        let names =
            Vec::from_iter(followers.iter().map(|node| format!("grep '{node} is slow at node_late' said")));
        eventually(&shell, &format!("{asked} >said && {}", names.join(" && ")));
    }
    drop(pauses);
    shell.ok(&format!("kill -CONT {pids}"));
}

#[test]
fn a_stopped_node_and_a_frozen_one_are_told_apart() {
    let shell = Shell::with_network(5);
    kill(&shell, "node4");
    shell.ok("kill -STOP $(cat home/dev/node5/node.pid)");
    let url = text(&shell.nodes()[0]["url"]);
    let said = shell.run("keelway status --json || true; keelway status").stdout;
    let console = format!("curl -s {url}/console/overview.json");
    eventually(
        &shell,
        &format!("{console} | grep 'the connection is refused' | grep 'no answer comes in time'"),
    );
    shell.ok("kill -CONT $(cat home/dev/node5/node.pid)");
    let status: serde_json::Value = serde_json::from_str(said.lines().next().unwrap()).unwrap();
    assert_eq!(
        [&status["nodes"][3]["silence"], &status["nodes"][4]["silence"]],
        [&json!("refused"), &json!("timed_out")]
    );
    assert!(
        said.contains("node4: the connection is refused") && said.contains("node5: no answer comes in time"),
        "{said}"
    );
}

#[test]
fn a_certificate_from_an_unknown_authority_is_named() {
    let shell = Shell::with_network(3);
    kill(&shell, "node3");
    shell.ok(r#"key="-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 30"; node=home/dev/node3
        openssl req -x509 $key -subj /CN=private -out ca.pem -keyout ca.key
        openssl req -x509 $key -subj /CN=node -CA ca.pem -CAkey ca.key -addext basicConstraints=CA:FALSE \
            -addext subjectAltName=IP:127.0.0.1 -out $node/tls.pem -keyout $node/tls.key
        printf '\n[clients.tls]\ncertificate = "tls.pem"\nkey = "tls.key"\n' >>$node/node.toml"#);
    let url = text(&shell.nodes()[2]["url"]).replace("http:", "https:");
    let (settings, operator) =
        ("--config home/dev/node3/node.toml", text(&shell.json(0, "keelway status")["nodes"][2]["operator"]));
    shell.ok(&format!(
        "cp home/dev/keys/{operator}.key home/keys/theirs.key
         keelway node init {settings} --name node3 --site here --operator theirs --operator-name {operator} --clients-advertise {url}
         keelway node add home/dev/node3/card.toml --key theirs"
    ));
    let _node = shell.start(&format!("keelway node run {settings}"));
    // This home's profile has the node's former URL, at which it still answers.
    let status = shell.json(0, "keelway dev status");
    let status = format!(
        "keelway --home other --network {} --node {} status",
        text(&status["network"]),
        text(&status["nodes"][0]["url"])
    );
    const WHY: &str = "its certificate is from an unknown certificate authority";
    eventually(&shell, &format!("{status} | grep 'node3: {WHY}'"));
    for node in ["node1", "node3"] {
        let found = shell.run(&format!("keelway node doctor --config home/dev/{node}/node.toml")).stdout;
        assert!(found.contains(WHY), "{found}");
    }
    eventually(&shell, &format!("SSL_CERT_FILE=ca.pem {status} | grep '3 of 3 nodes answer'"));
}
