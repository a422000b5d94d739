//! Links between nodes that only one end can dial.

use crate::support::Net;
use keelway_format::Action;

#[test]
fn a_node_that_cannot_be_dialled_gets_its_ranges() {
    let net = Net::start(6);
    let ns = net.create("feed", true);
    net.save(0, ns, Action::data("by the bulk channel"));
    let members = net.get(0, &format!("/v1/ns/{ns}?timeout=60s")).1["members"].clone();
    let seated: Vec<_> = members
        .as_array()
        .unwrap()
        .iter()
        .map(|name| net.devnet.find(name.as_str().unwrap()).unwrap())
        .collect();
    let gateway = (0..6).find(|at| !seated.contains(at)).unwrap();
    net.reconfigure(gateway, |config| config.peers.listen.set_port(0));
    assert_eq!(net.payloads(gateway, ns), ["by the bulk channel"]);
}
