//! A node that missed a join meets the newcomer over real TLS links.

use crate::support::{Net, eventually};
use keelway_format::Action;
use serde_json::json;

#[test]
fn a_member_that_missed_a_join_goes_on_with_the_newcomer_alone() {
    let mut net = Net::start(3);
    let ns = net.create("auction", true);
    net.devnet.terminate(1).unwrap();
    let newcomer = net.devnet.add(1).unwrap().start;
    let devnet = &net.devnet;
    let nodes = [0, 1, newcomer].map(|at| devnet.nodes()[at].key);
    let committee = devnet.status(0).unwrap()["replicas"][0]["committee"].clone();
    let order = json!({"committee": committee, "nodes": nodes});
    eventually("a leader takes the move", || {
        [0, 2].iter().any(|at| devnet.command(*at, "move", order.clone()).is_ok())
    });
    eventually("the newcomer has its seat", || devnet.status(2).unwrap()["replicas"] == json!([]));
    net.save(newcomer, ns, Action::data("before"));

    [0, 2].into_iter().for_each(|at| devnet.kill(at).unwrap());
    devnet.start_node(1, false).unwrap();
    assert_eq!(net.save(1, ns, Action::data("after")), 3);
    assert_eq!(net.payloads(1, ns), ["before", "after"]);
}
