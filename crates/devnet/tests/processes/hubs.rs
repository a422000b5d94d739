//! Gateways that send through a hub.

use crate::support::{BINARY, Net, agent, eventually};
use keelway_devnet::{Devnet, Spec};
use keelway_format::{Action, SecretKey};
use std::collections::BTreeSet;

fn counter(net: &Net, at: usize, name: &str) -> u64 {
    let page = agent().get(format!("http://{}/metrics", net.devnet.nodes()[at].admin)).call();
    let (page, name) = (page.unwrap().body_mut().read_to_string().unwrap(), format!("keelway_{name}_total "));
    page.lines().find_map(|line| line.strip_prefix(&name)).unwrap().parse().unwrap()
}

#[test]
fn writes_go_through_a_hub_and_are_saved_once_though_it_freezes_or_dies() {
    let (folder, spec) =
        (tempfile::tempdir().unwrap(), Spec { nodes: 7, members: Some(3), ..Spec::default() });
    let devnet = Devnet::start(folder.path(), BINARY.as_ref(), &spec).unwrap();
    let net = Net { devnet, folder, owner: SecretKey::from_seed([7; 32]) };
    let ns = net.create("lot", true);
    let members = net.get(0, &format!("/v1/ns/{ns}?timeout=60s")).1["members"].clone();
    let mut gateways = BTreeSet::from_iter(0..7);
    for name in members.as_array().unwrap() {
        let member = net.devnet.find(name.as_str().unwrap()).unwrap();
        gateways.remove(&member);
        net.reconfigure(member, |config| {
            (config.peers.most_gateways, config.repair.balance) = (0, Some(false))
        });
    }
    let members = &BTreeSet::from_iter(0..7) - &gateways;
    let mut written = Vec::new();
    let mut write_on_each = |gateways: &BTreeSet<usize>| {
        for at in gateways {
            written.push(written.len().to_string());
            let seq = net.save(*at, ns, Action::data(written[written.len() - 1].clone()));
            assert_eq!(seq, 1 + written.len() as u64);
        }
    };
    let total =
        |gateways: &BTreeSet<usize>, name| gateways.iter().map(|at| counter(&net, *at, name)).sum::<u64>();
    for fail in [Devnet::freeze, Devnet::kill] {
        let mut hub = None;
        eventually("a hub carries the others' writes and their receipts", || {
            let running = gateways.iter().chain(&members);
            let before = Vec::from_iter(running.map(|at| (*at, counter(&net, *at, "parcels_carried"))));
            write_on_each(&gateways);
            let least = 2 * (gateways.len() as u64 - 1);
            hub = before.into_iter().find(|(at, then)| counter(&net, *at, "parcels_carried") >= then + least);
            // A member is a gateway too as it starts, and the committee could not spare two.
            if let Some((member, _)) = hub.take_if(|(hub, _)| members.contains(hub)) {
                net.devnet.restart(member).unwrap();
            }
            hub.is_some()
        });
        let (hub, _) = hub.unwrap();
        gateways.remove(&hub);
        let lost = total(&gateways, "hubs_lost");
        fail(&net.devnet, hub).unwrap();
        eventually("its leaves have left it", || {
            write_on_each(&gateways);
            total(&gateways, "hubs_lost") > lost
        });
    }
    write_on_each(&gateways);
    assert_eq!(net.payloads(*gateways.first().unwrap(), ns), written);
}
