//! A small form of each committed workload, on real nodes. It is run for its promises: every write
//! that should be saved is, every fault takes effect, and the checker finds nothing. Times are ignored.

use serde_json::Value;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};
use std::sync::{Condvar, Mutex};

/// Each test starts up to ten nodes, so a large machine runs no more at once than this.
const AT_ONCE: usize = 4;
const SMALL: [&str; 2] = ["--scale=0.005", "--seconds=3"];

fn folder() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads")
}

fn keelway(home: &Path, args: &[&str]) -> Output {
    static RUNNING: (Mutex<usize>, Condvar) = (Mutex::new(0), Condvar::new());
    *RUNNING.1.wait_while(RUNNING.0.lock().unwrap(), |running| *running == AT_ONCE).unwrap() += 1;
    let mut command = Command::new(env!("CARGO_BIN_EXE_keelway"));
    command
        .args(args)
        .current_dir(home)
        .env("KEELWAY_HOME", home)
        .env("KEELWAY_BENCH_DATA", home.join("data"));
    let output = command.output();
    *RUNNING.0.lock().unwrap() -= 1;
    RUNNING.1.notify_one();
    output.unwrap()
}

/// The report of a run that must succeed and leave no data behind.
fn report(home: &Path, args: &[&str]) -> Value {
    let output = keelway(home, &[args, &["--json"]].concat());
    let report: Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
    let [seed, missed, checked, events] = ["seed", "missed", "checked", "events"].map(|key| &report[key]);
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(
        output.status.success(),
        "{stderr}\nseed {seed}\nmissed {missed}\nchecked {checked}\nevents {events}"
    );
    assert_eq!(std::fs::read_dir(home.join("data")).map_or(0, Iterator::count), 0);
    report
}

fn small(name: &str) -> Value {
    let (home, file) = (tempfile::tempdir().unwrap(), folder().join(name.replace('_', "-") + ".toml"));
    let report = report(home.path(), &["bench", file.to_str().unwrap(), SMALL[0], SMALL[1]]);
    assert!(report["sent"].as_u64() > Some(0) && report["saved"] == report["sent"]);
    assert!(report["checked"]["receipts"].as_u64() > Some(0) && report["violations"] == 0);
    assert!(report["replica_entries"].as_u64() > Some(0));
    report
}

fn named<'a>(list: &'a Value, name: &str) -> &'a Value {
    list.as_array().unwrap().iter().find(|item| item["name"] == name).unwrap()
}

macro_rules! workloads {
    ($($name:ident),* ; $($other:ident),*) => {
        $(#[test]
        fn $name() {
            small(stringify!($name));
        })*

        #[test]
        fn every_committed_workload_has_a_test() {
            let tested = [$(stringify!($name),)* $(stringify!($other)),*].map(|name| name.replace('_', "-") + ".toml");
            for file in std::fs::read_dir(folder()).unwrap() {
                let name = file.unwrap().file_name().into_string().unwrap();
                assert!(!name.ends_with(".toml") || tested.contains(&name), "add {name} to the list in {}", file!());
            }
        }
    };
}

workloads!(
    auction, three_sites, neighbours, kill_leader, freeze_leader, cut_off_leader, lose_operator, move_committee,
    kill_in_mid_move, rolling_restart, revocation_race, no_majority, roster_down, power_cuts, partitions, bad_disks,
    lost_disk, bad_hosts, herd, large, invited, flooders, idle, cold, catch_up, crowd, recovery, spread, own_committees, handovers, everyday,
    tidewell, overload, overload_spread, wake_up, lose_site, lose_all, impatient_herd, restless_crowd, many_gateways, batches,
    stalling_followers;
    misbehaving, thin_links
);

#[test]
fn thin_links() {
    let report = small("thin_links");
    let nodes = report["traffic"].as_array().unwrap();
    let total = |count: &str| nodes.iter().map(|node| node[count].as_u64().unwrap()).sum::<u64>();
    assert_eq!(Some(nodes.len() as u64), report["nodes"].as_u64());
    assert!(Some(total("requests")) >= report["sent"].as_u64());
    assert!(total("messages_sent") >= total("socket_writes") && total("socket_writes") > 0);
    assert!(
        ["messages_received", "packets_sent", "packets_received"].map(total).iter().all(|count| *count > 0)
    );
}

#[test]
fn each_role_reports_the_stages_of_a_bid() {
    let home = tempfile::tempdir().unwrap();
    let flags = "bench auction --rate 6000 --bidders 50 --seconds 2 --nodes 8 --members 3 --gateways 2";
    let run = report(home.path(), &flags.split_whitespace().collect::<Vec<_>>());
    let count = |role: &str, stage: &str| {
        let roles = run["roles"].as_array().unwrap().iter().filter(|one| one["role"] == role);
        let mut stages = roles.flat_map(|role| role["stages"].as_array().unwrap());
        stages.find(|one| one["stage"] == stage).map_or(0, |one| one["count"].as_u64().unwrap())
    };
    for (role, stage) in
        [("gateways", "gateway_held"), ("gateways", "gateway_asked"), ("leaders", "leader_queue")]
    {
        assert!(2 * count(role, stage) >= run["saved"].as_u64().unwrap(), "{stage}: {}", run["roles"]);
    }
    let others = [("leaders", "leader_flight"), ("followers", "member_check"), ("followers", "member_flush")];
    for (role, stage) in others.into_iter().chain([("gateways", "node_link"), ("gateways", "node_reply")]) {
        assert!(count(role, stage) > 0, "{stage}: {}", run["roles"]);
    }
}

#[test]
fn misbehaving() {
    let report = small("misbehaving");
    let count = |stream, outcome| named(&report["streams"], stream)[outcome].as_u64().unwrap();
    for stream in ["guests", "latecomers", "duplicates", "replays"] {
        assert!(count(stream, "saved") > 0, "{stream}");
    }
    assert!(count("forgeries", "refused") > 0 && count("strangers", "refused") == 0);
    let entries = |readers| named(&report["readers"], readers)["entries"].as_u64().unwrap();
    assert!(["late", "hopping", "auditing"].into_iter().all(|readers| entries(readers) > 0));
    assert_eq!(entries("snooping"), 0);
}

#[test]
fn the_auction_reports_its_stable_fields_and_its_record_checks_again() {
    let home = tempfile::tempdir().unwrap();
    let flags = "bench auction --rate 200 --bidders 50 --seconds 1 --payload 64 --nodes 3 --members 3 --gateways 0 \
        --readers 2 --connections 2 --quiet-namespaces 10 --fail-leader kill --seed 7 --record saved --page page.html";
    let run = report(home.path(), &flags.split_whitespace().collect::<Vec<_>>());
    assert_eq!(
        [&run["sent"], &run["saved"], &run["violations"], &run["read_ms"]["count"]],
        [200, 200, 0, 400]
    );
    for waits in ["ack_ms", "read_ms"] {
        assert!(
            ["p50", "p99", "p999", "max", "worst_second_p99"].iter().all(|key| run[waits][key].is_number())
        );
    }
    assert!(run["saved_per_s"].is_number() && run["longest_wait_ms"] == run["ack_ms"]["max"]);
    assert!(std::fs::read_to_string(home.path().join("page.html")).unwrap().contains("<svg"));
    assert_eq!(report(home.path(), &["bench", "check", "saved"]), run["checked"]);
}

#[test]
fn several_processes_share_one_load() {
    let home = tempfile::tempdir().unwrap();
    let text = "seconds = 1\nwarm_up = 0\nprocesses = 3\nnetwork.nodes = 3\nnamespaces = [{ name = 'room' }]\n\
        writes = [{ name = 'bids', to = 'room', rate = 100 }]\nreaders = [{ name = 'all', of = 'room', count = 4 }]";
    std::fs::write(home.path().join("w.toml"), text).unwrap();
    let run = report(home.path(), &["bench", "w.toml"]);
    assert_eq!([&run["saved"], &run["read_ms"]["count"], &run["read_ms"]["endless"]], [100, 400, 0]);
}

#[test]
fn writes_that_go_unsaved_wait_for_ever_and_fail_the_run() {
    let home = tempfile::tempdir().unwrap();
    let text = "seconds = 1\nwarm_up = 0\nnetwork.nodes = 3\nnamespaces = [{ name = 'room' }]\n\
        writes = [{ name = 'bids', to = 'room', rate = 10, conduct = 'forged', expect = 'all-saved' }]";
    std::fs::write(home.path().join("w.toml"), text).unwrap();
    let output = keelway(home.path(), &["bench", "w.toml", "--json"]);
    let run: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(output.status.code(), Some(4));
    assert!(run["ack_ms"]["p50"].is_null() && run["ack_ms"]["endless"] == 10 && run["violations"] == 0);
}

#[test]
fn the_demo_keeps_every_promise() {
    let output = keelway(tempfile::tempdir().unwrap().path(), &["demo"]);
    let text = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success(), "{text}{}", String::from_utf8_lossy(&output.stderr));
    assert!(text.contains("kill the leader") && text.matches("  kept  ").count() == 5, "{text}");
}
