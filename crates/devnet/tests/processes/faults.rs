//! Saved writes outlive what the library can do to a node.

use crate::support::{BINARY, Net, eventually};
use keelway_format::Action;

#[test]
fn writes_go_on_when_the_leader_is_killed_frozen_or_stopped() {
    let net = Net::start(3);
    let (ns, devnet) = (net.create("auction", true), &net.devnet);
    for fault in ["kill", "freeze", "terminate"] {
        let leader = net.leader(0, ns);
        match fault {
            "kill" => devnet.kill(leader),
            "freeze" => devnet.freeze(leader),
            _ => devnet.terminate(leader),
        }
        .unwrap();
        net.save((leader + 1) % 3, ns, Action::data(fault));
        if fault == "freeze" { devnet.thaw(leader) } else { devnet.start_node(leader, false) }.unwrap();
        if fault == "terminate" {
            let log = std::fs::read_to_string(&devnet.nodes()[leader].log).unwrap();
            assert!(log.contains("handing over") && !log.contains("stopped while leading"), "{log}");
        }
        devnet.wait_ready(leader).unwrap();
    }
    (0..3).for_each(|at| assert_eq!(net.payloads(at, ns), ["kill", "freeze", "terminate"]));
}

#[test]
fn a_power_cut_and_a_restored_backup_lose_nothing() {
    let net = Net::start(3);
    let (ns, devnet, backup) = (net.create("auction", true), &net.devnet, net.folder.path().join("backup"));
    devnet.kill(1).unwrap();
    devnet.copy_data(1, &backup).unwrap();
    devnet.start_node(1, false).unwrap();
    net.save(1, ns, Action::data("after the backup"));
    devnet.stop().unwrap();
    devnet.restore_data(1, &backup).unwrap();
    devnet.start_all().unwrap();
    assert_eq!(net.save(1, ns, Action::data("after the cut")), 3);
    assert_eq!(net.payloads(1, ns), ["after the backup", "after the cut"]);
}

#[test]
fn an_empty_data_folder_starts_only_as_a_new_disk() {
    let net = Net::start(3);
    let (ns, devnet) = (net.create("auction", true), &net.devnet);
    net.save(0, ns, Action::data("first"));
    devnet.kill(2).unwrap();
    devnet.wipe(2).unwrap();
    assert!(devnet.start_node(2, false).unwrap_err().to_string().contains("--new-disk"));
    devnet.start_node(2, true).unwrap();
    net.save(2, ns, Action::data("second"));
    assert_eq!(net.payloads(2, ns), ["first", "second"]);

    let votes =
        |status: serde_json::Value| status["replicas"][0]["generation"] == 2 && status["ready"] == true;
    let began = std::time::Instant::now();
    while !votes(devnet.status(2).unwrap()) {
        assert!(began.elapsed().as_secs() < 120, "the node never gets its seat back");
        std::thread::sleep(std::time::Duration::from_millis(20));
    }
    devnet.kill(1).unwrap();
    net.save(2, ns, Action::data("on the new disk's vote"));
    let mut again = std::process::Command::new(BINARY);
    again.args(["node", "run", "--new-disk", "--config"]).arg(&devnet.nodes()[1].config);
    assert!(String::from_utf8(again.output().unwrap().stderr).unwrap().contains("holds this node's data"));
}

/// A lost link starts an election, so dials that cross must not look like a peer starting afresh.
#[test]
fn no_link_is_lost_until_a_node_dies_and_then_only_its_own() {
    let net = Net::start(9);
    let ns = net.create("auction", true);
    (0..9).for_each(|at| _ = net.save(at, ns, Action::data("bid")));
    let losses = || -> Vec<String> {
        let logs = net.devnet.nodes().iter().map(|node| std::fs::read_to_string(&node.log).unwrap());
        logs.collect::<String>().lines().filter(|line| line.contains("link lost")).map(Into::into).collect()
    };
    assert_eq!(losses(), [""; 0]);
    net.devnet.restart(4).unwrap();
    net.save(4, ns, Action::data("bid"));
    eventually("a peer notices", || !losses().is_empty());
    assert!(losses().iter().all(|line| line.contains("node5")), "{:?}", losses());
}
