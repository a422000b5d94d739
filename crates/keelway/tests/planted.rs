//! Each test plants a fault beside a running benchmark, and expects the run to fail and to name it.
#![cfg(target_os = "linux")]

use keelway_format::wire::Reply;
use keelway_format::{Page, decode_all, encode};
use serde_json::Value;
use std::io::{BufRead, BufReader, Lines, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStderr, Command, Stdio};
use std::sync::{Arc, Mutex};
use tempfile::TempDir;
use tungstenite::protocol::{Role, WebSocket};

const MISSED: i32 = 4;
const BROKEN: i32 = 6;
const ROOM: &str = "seconds = 2
    warm_up = 0
    namespaces = [{ name = 'room' }]
    writes = [{ name = 'bids', to = 'room', rate = 50 }]\n";

struct Bench {
    child: Child,
    stages: Lines<BufReader<ChildStderr>>,
}

impl Bench {
    fn start(home: &Path, workload: &str, flags: &[&str]) -> Self {
        let file = tempfile::NamedTempFile::with_suffix_in(".toml", home).unwrap().keep().unwrap().1;
        std::fs::write(&file, workload).unwrap();
        let mut command = Command::new(env!("CARGO_BIN_EXE_keelway"));
        command.arg("bench").arg(file).args(["--json", "--stages", "--data=data"]).args(flags);
        command.current_dir(home).env("KEELWAY_HOME", home).stdout(Stdio::piped()).stderr(Stdio::piped());
        let mut child = command.spawn().unwrap();
        Self { stages: BufReader::new(child.stderr.take().unwrap()).lines(), child }
    }

    /// Waits for a line about a stage, and returns what follows `start` in it.
    fn reach(&mut self, start: &str) -> String {
        let mut lines = self.stages.by_ref().map(Result::unwrap).inspect(|line| println!("{line}"));
        lines.find_map(|line| Some(line.split_once(start)?.1.to_owned())).expect(start)
    }

    /// The exit code, and what the report says went wrong.
    fn end(self) -> (i32, String) {
        let output = self.child.wait_with_output().unwrap();
        let report: Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
        let stderr: Vec<_> = self.stages.map(Result::unwrap).collect();
        let said = format!("{} {} {:?}", report["missed"], report["checked"]["examples"], stderr.last());
        (output.status.code().unwrap(), said)
    }

    fn must_end_with(self, code: i32, words: &str) {
        let (ended, said) = self.end();
        assert!(ended == code && said.contains(words), "{ended}: {said}");
    }
}

fn shell(script: &str) {
    assert!(Command::new("sh").args(["-c", script]).status().unwrap().success(), "{script}");
}

fn node_folders(home: &Path) -> Vec<PathBuf> {
    let network = std::fs::read_dir(home.join("data")).unwrap().next().unwrap().unwrap().path();
    (1..=3).map(|nth| network.join(format!("node{nth}"))).collect()
}

fn settings(node: &Path) -> keelway_node::Config {
    keelway_node::Config::read(&node.join("node.toml")).unwrap()
}

/// Starts three nodes, and returns the folder of one that does not lead.
fn start_with_follower(home: &Path) -> (Bench, PathBuf) {
    let mut bench = Bench::start(home, &format!("{ROOM}network.nodes = 3"), &[]);
    let leader = bench.reach("leader is ");
    let follower = node_folders(home).into_iter().find(|node| settings(node).url().unwrap() != leader);
    (bench, follower.unwrap())
}

fn devnet() -> (keelway_devnet::Devnet, TempDir) {
    let (home, binary) = (tempfile::tempdir().unwrap(), Path::new(env!("CARGO_BIN_EXE_keelway")));
    (keelway_devnet::Devnet::start(&home.path().join("net"), binary, &<_>::default()).unwrap(), home)
}

#[test]
fn an_entry_that_no_part_sent() {
    let (devnet, home) = devnet();
    let url = format!("--url={}", devnet.urls().join(","));
    let start = |flags: &[&str]| Bench::start(home.path(), ROOM, &[&[&*url, "--seed=1"], flags].concat());
    assert_eq!(start(&["--setup=only"]).end().0, 0);
    let (first, mut second) =
        (start(&["--setup=done", "--part=1/2"]), start(&["--setup=done", "--part=2/2"]));
    second.reach("running");
    // While the second part is stopped, the first cannot begin its final read.
    shell(&format!("kill -STOP {}", second.child.id()));
    start(&["--setup=done", "--seconds=0.2"]).end();
    shell(&format!("kill -CONT {}", second.child.id()));
    first.must_end_with(BROKEN, "entries are writes that no load process sent");
    assert_eq!(second.end().0, BROKEN);
}

/// Relays a client's connection, but puts the first head of all connections in place of the next two.
fn replay_a_head(
    client: TcpStream,
    node: &str,
    heads: &Mutex<Vec<Arc<Page>>>,
) -> Result<(), Box<dyn std::error::Error>> {
    let mut node = TcpStream::connect(node.trim_start_matches("http://"))?;
    let (mut requests, mut onward) = (client.try_clone()?, node.try_clone()?);
    std::thread::spawn(move || std::io::copy(&mut requests, &mut onward));
    let mut header = Vec::new();
    while !header.ends_with(b"\r\n\r\n") {
        let mut byte = [0];
        node.read_exact(&mut byte)?;
        header.extend(byte);
    }
    (&client).write_all(&header)?;
    let mut node = WebSocket::from_raw_socket(node, Role::Client, None);
    let mut client = WebSocket::from_raw_socket(client, Role::Server, None);
    loop {
        let mut replies: Vec<Reply> = decode_all(&node.read()?.into_data())?;
        for reply in &mut replies {
            if let Reply::Page { page, .. } = reply
                && page.runs.is_empty()
            {
                let mut heads = heads.lock().unwrap();
                heads.push(page.clone());
                if heads.len() <= 3 {
                    *page = heads[0].clone();
                }
            }
        }
        client.send(replies.iter().flat_map(encode).collect::<Vec<u8>>().into())?;
    }
}

#[test]
fn a_head_that_goes_backward() {
    let (devnet, home) = devnet();
    let (liar, node) = (TcpListener::bind("127.0.0.1:0").unwrap(), devnet.urls().remove(0));
    let url = format!("--url=http://{}", liar.local_addr().unwrap());
    std::thread::spawn(move || {
        let heads = Arc::new(Mutex::default());
        for client in liar.incoming() {
            let (node, heads) = (node.clone(), heads.clone());
            std::thread::spawn(move || drop(replay_a_head(client.unwrap(), &node, &heads)));
        }
    });
    let workload = format!("{ROOM}readers = [{{ name = 'r', of = 'room', kind = 'hopping', every = 0.5 }}]");
    Bench::start(home.path(), &workload, &[&url]).must_end_with(BROKEN, "entries where there are");
}

#[test]
fn a_followers_disk_that_lacks_saved_entries() {
    let home = tempfile::tempdir().unwrap();
    let (bench, follower) = start_with_follower(home.path());
    // The node goes on with the folder that it opened, and reports that it is level. The check finds this one.
    let emptied = keelway_node::Config { data: follower.join("empty"), ..settings(&follower) };
    std::fs::write(follower.join("node.toml"), toml::to_string(&emptied).unwrap()).unwrap();
    bench.must_end_with(
        BROKEN,
        &format!("the disk of {}: it lacks entry 1", follower.file_name().unwrap().display()),
    );
}

#[test]
fn a_node_that_stops_by_itself() {
    let home = tempfile::tempdir().unwrap();
    let (bench, follower) = start_with_follower(home.path());
    shell(&format!("kill -KILL {}", std::fs::read_to_string(follower.join("node.pid")).unwrap()));
    bench.must_end_with(MISSED, "stopped by itself");
}

#[test]
fn a_proxy_that_runs_out_of_files() {
    let home = tempfile::tempdir().unwrap();
    let network = "network = { nodes = 3, sites = 3, round_trips_ms = [2] }";
    let mut bench = Bench::start(home.path(), &format!("{ROOM}{network}"), &[]);
    bench.reach("warming up");
    let children = std::fs::read_to_string(format!("/proc/{0}/task/{0}/children", bench.child.id())).unwrap();
    let is_proxy = |pid: &&str| std::fs::read(format!("/proc/{pid}/cmdline")).unwrap().ends_with(b"links\0");
    shell(&format!("prlimit --nofile=3 --pid {}", children.split_whitespace().find(is_proxy).unwrap()));
    let _dial = TcpStream::connect(settings(&node_folders(home.path())[0]).address().unwrap()).unwrap();
    bench.must_end_with(MISSED, "Too many open files");
}

#[test]
fn a_page_or_a_record_replaces_no_other_file() {
    let home = tempfile::tempdir().unwrap();
    std::fs::write(home.path().join("alice.key"), "secret").unwrap();
    for flag in ["--page=alice.key", "--record=alice.key"] {
        Bench::start(home.path(), ROOM, &[flag]).must_end_with(1, "choose another name");
        assert_eq!(std::fs::read_to_string(home.path().join("alice.key")).unwrap(), "secret");
    }
}
