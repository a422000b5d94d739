//! `keelway dev`.

use crate::support::{BINARY, eventually};
use keelway_devnet::Devnet;
use keelway_node::Config;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Duration;

/// Stops the network even if the test fails.
struct Home(tempfile::TempDir);

impl Home {
    fn dev(&self, args: &str) -> Command {
        let mut command = Command::new(BINARY);
        command.args(["dev", "--json", "--folder"]).arg(self.0.path()).args(args.split_whitespace());
        command
    }

    fn run(&self, args: &str) -> Result<Value, String> {
        let output = self.dev(args).output().unwrap();
        let complaint = String::from_utf8(output.stderr).unwrap();
        output.status.success().then(|| serde_json::from_slice(&output.stdout).unwrap()).ok_or(complaint)
    }

    fn attach(&self) -> Devnet {
        Devnet::attach(self.0.path(), Path::new(BINARY)).unwrap()
    }
}

impl Drop for Home {
    fn drop(&mut self) {
        _ = self.dev("stop").output();
    }
}

#[test]
fn a_detached_network_is_stopped_and_reopened_with_the_same_id_and_ports() {
    let home = Home(tempfile::tempdir().unwrap());
    assert!(home.run("status").unwrap_err().contains("keelway dev"));
    assert!(home.run("--detach --nodes 3 --members 5").unwrap_err().contains("at least 5 nodes"));
    let first = home.run("--detach --nodes 4 --operators 3").unwrap();
    assert_eq!(home.run("status").unwrap(), first);
    assert_eq!(home.run("--detach").unwrap(), first);

    home.attach().kill(1).unwrap();
    assert_eq!(home.run("status").unwrap()["nodes"][1]["pid"], Value::Null);
    assert!(home.run("start node9").unwrap_err().contains("node1 to node4"));
    assert!(home.run("start node2").unwrap()["nodes"][1]["pid"].is_u64());

    let stopped = home.run("stop").unwrap();
    assert!(stopped["nodes"].as_array().unwrap().iter().all(|node| node["pid"].is_null()));
    assert!(home.run("--detach --nodes 5").unwrap_err().contains("--nodes 4"));
    let second = home.run("--detach").unwrap();
    assert_eq!(
        (&second["network"], &second["nodes"][3]["url"]),
        (&first["network"], &first["nodes"][3]["url"])
    );
}

#[test]
fn a_killed_owner_leaves_no_process_and_no_note_even_of_a_frozen_node() {
    let home = Home(tempfile::tempdir().unwrap());
    let mut owner = home.dev("").stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    let news = BufReader::new(owner.stderr.take().unwrap()).lines().next().unwrap().unwrap();
    assert!(news.starts_with("ready"), "{news}");
    let devnet = home.attach();
    let notes = Config::read(&devnet.nodes()[0].config).unwrap().notes;
    assert!(notes.exists());
    devnet.freeze(1).unwrap();
    owner.kill().unwrap();
    owner.wait().unwrap();
    eventually("all is gone", || (0..3).all(|at| devnet.pid(at).is_none()) && !notes.exists());
}

#[test]
fn a_node_that_is_still_dying_is_started_again() {
    let home = Home(tempfile::tempdir().unwrap());
    home.run("--detach").unwrap();
    let devnet = home.attach();
    let signal = |pid: u32, signal| kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
    for start in ["start node2", "--detach", "start node2 --new-disk"] {
        // Frozen until the command is under way, it is as a killed process that is slow to let go.
        let dying = devnet.pid(1).unwrap();
        devnet.freeze(1).unwrap();
        let mut command = home.dev(start).stdout(Stdio::null()).spawn().unwrap();
        std::thread::sleep(Duration::from_millis(500));
        signal(dying, Signal::KILL);
        assert!(command.wait().unwrap().success(), "{start}");
        assert!(devnet.pid(1).is_some_and(|pid| pid != dying), "{start}");
    }

    // Without the others it finds no successor, and takes its time over a gentle stop.
    let leads = |at: &usize| devnet.status(*at).unwrap().to_string().contains(r#""leads":true"#);
    eventually("a node leads", || (0..3).any(|at| leads(&at)));
    let leader = (0..3).find(leads).unwrap();
    let stopping = devnet.pid(leader).unwrap();
    (0..3).filter(|at| *at != leader).for_each(|at| devnet.freeze(at).unwrap());
    signal(stopping, Signal::TERM);
    home.run(&format!("start node{}", leader + 1)).unwrap();
    assert!(devnet.pid(leader).is_some_and(|pid| pid != stopping));
}
