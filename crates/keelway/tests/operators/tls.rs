//! What clients of another host can see and be shown.

use crate::shell::{Shell, text};

/// The script runs in a network namespace of its own, where its nodes have an address that is not loopback.
#[test]
fn beyond_loopback_clients_get_tls_with_no_certificate_and_clear_text_only_by_choice() {
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/operators/tls.sh");
    Shell::offline().ok(&format!("unshare --map-root-user --net bash '{script}'"));
}

#[test]
fn a_url_with_a_key_reaches_only_that_node() {
    let shell = Shell::with_network(3);
    let nodes = shell.nodes();
    let url = text(&nodes[0]["url"]).replace("http", "https");
    let network = text(&shell.json(0, "keelway status")["network"]);
    let through = |url: &str| format!("keelway --home other --network {network} --node '{url}' status");
    shell.ok(&through(&format!("{url}#{}", text(&nodes[0]["key"]))));
    let fails = |url: &str, words| shell.fails(4, &format!("{} --timeout 2s", through(url)), words);
    fails(&format!("{url}#{}", text(&nodes[1]["key"])), "another key");
    // The roster has this key, but at another address.
    fails(&url.replace("127.0.0.1", "localhost"), "does not list its key");
}

#[test]
fn the_list_of_origins_covers_the_websocket_and_posts() {
    let shell = Shell::with_network(3);
    shell.ok(r#"keelway dev stop; sed -i 's|^origins = .*|origins = ["https://ours.example"]|' home/dev/node1/node.toml"#);
    shell.ok("keelway dev --detach; keelway ns create room");
    let url = text(&shell.nodes()[0]["url"]);
    let status = |origin: &str, request: &str| {
        let ask = format!("curl -sD- -o /dev/null -m 2 -H 'Origin: https://{origin}.example' {request}");
        shell.run(&ask).stdout.split(' ').nth(1).unwrap().to_owned()
    };
    let socket = format!(
        "-H 'Connection: upgrade' -H 'Upgrade: websocket' -H 'Sec-WebSocket-Key: a' -H 'Sec-WebSocket-Version: 13' {url}/v1/socket"
    );
    assert_eq!([status("ours", &socket), status("theirs", &socket)], ["101", "403"]);
    assert_eq!(status("theirs", &format!("-d x {url}/v1/ns/{}/writes", "0".repeat(64))), "403");
    assert_eq!(status("theirs", &format!("{url}/console/main.js")), "200");
}

#[test]
fn a_follow_tells_of_an_outage_and_takes_up_an_authority_that_the_host_has_come_to_trust() {
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/operators/authorities.sh");
    Shell::offline().ok(&format!("unshare --map-root-user --net sh -c 'ip link set lo up && bash {script}'"));
}

#[test]
fn a_listed_key_is_not_believed_where_a_certificate_has_been_seen() {
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/operators/posing.sh");
    Shell::offline().ok(&format!("unshare --map-root-user --net sh -c 'ip link set lo up && bash {script}'"));
}
