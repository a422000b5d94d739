//! Whom a client believes at a URL that names no key.

use crate::relay::relay;
use crate::shell::{Shell, text};
use keelway_client::{Client, Options, Read};
use keelway_format::wire::{Query, Reply, Request};

#[test]
fn a_retired_founder_is_not_believed_at_its_first_address() {
    let shell = Shell::with_network(4);
    let network = text(&shell.json(0, "keelway dev status")["network"]);
    let url = text(&shell.nodes()[0]["url"]).replace("http", "https");
    let read = format!("keelway --home other --network {network} --node {url} read {network}");
    shell.ok(&read);
    shell.ok("cp home/dev/keys/*.key home/keys/");
    shell.ok("for key in home/dev/keys/*.key; do keelway node retire node1 --key $(basename $key .key) && break; done");
    let refused = shell.exits(4, &format!("{read} --timeout 5s")).stderr;
    assert!(refused.contains("use the URL with #KEY"), "{refused}");
}

#[test]
fn operators_reach_a_founder_while_the_roster_is_down() {
    let shell = Shell::with_network(3);
    let (network, nodes) = (text(&shell.json(0, "keelway dev status")["network"]), shell.nodes());
    shell.ok(&format!("kill -KILL {} {}", nodes[1]["pid"], nodes[2]["pid"]));
    let url = text(&nodes[0]["url"]).replace("http", "https");
    let status = shell
        .exits(4, &format!("keelway --home other --network {network} --node {url} status --timeout 10s"));
    assert!(status.stdout.contains("1 of 3 nodes answer"), "{status:?}");
}

#[test]
fn an_old_roster_does_not_pass_for_the_present_one() {
    let shell = Shell::with_network(3);
    let network = text(&shell.json(0, "keelway dev status")["network"]).parse().unwrap();
    let (node, runtime) = (text(&shell.nodes()[0]["url"]), tokio::runtime::Runtime::new().unwrap());
    let connect =
        |url: &str| Client::connect_with(Options { discover: false, ..Options::new([url], network) });
    let old = runtime.block_on(async {
        let mut reader = connect(&node).await.unwrap().read(Read::new(network)).await.unwrap();
        reader.next_batch().await.unwrap().unwrap().page
    });
    shell.ok("cp home/dev/keys/steward.key home/keys/; keelway operator admit dev --key steward");
    let replay = |request: &Request| match *request {
        Request::Query { tag, query: Query::Read { from: 1, .. }, .. } => {
            Some(Reply::Page { tag, page: old.clone() })
        }
        _ => None,
    };
    let ask = |url: &str| runtime.block_on(async { connect(url).await.unwrap().proved_roster().await });
    assert!(ask(&node).unwrap().size > old.head.item.size);
    assert!(relay(&node, replay, ask).is_err());
}
