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

#[test]
fn a_start_waits_for_the_join_nodes_before_it_gives_a_peer_up() {
    let (net, silent) = (Net::start(3), std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let ns = net.create("lot", false);
    net.devnet.kill(2).unwrap();
    std::thread::scope(|scope| {
        let asked = scope.spawn(|| silent.accept());
        let began = std::time::Instant::now();
        net.reconfigure(0, |config| config.join = vec![format!("http://{}", silent.local_addr().unwrap())]);
        net.save(0, ns, keelway_format::Action::data("a bid"));
        // Load can only lengthen this.
        assert!(began.elapsed() >= std::time::Duration::from_secs(2) && asked.is_finished());
    });
}
