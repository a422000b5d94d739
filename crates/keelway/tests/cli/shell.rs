//! A private `KEELWAY_HOME` and working folder, with a shell that has the binary on its path.

use serde_json::Value;
use std::io::{BufRead, BufReader};
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Mutex;
use std::sync::mpsc::{self, Receiver};
use std::time::Duration;
use tempfile::TempDir;

/// Long enough that only a hang reaches it.
const PATIENCE: Duration = Duration::from_secs(60);

pub struct Shell(TempDir, Mutex<Vec<TcpListener>>);

#[derive(Debug)]
pub struct Ran {
    pub code: i32,
    pub stdout: String,
    pub stderr: String,
    pub bytes: Vec<u8>,
}

impl Shell {
    pub fn offline() -> Self {
        Self(TempDir::new().unwrap(), Mutex::default())
    }

    /// With a network of `nodes` nodes and committees of three.
    pub fn with_network(nodes: usize) -> Self {
        let shell = Self::offline();
        shell.ok(&format!("keelway dev --detach --nodes {nodes} --members 3"));
        shell
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn command(&self, script: &str) -> Command {
        let bin = Path::new(env!("CARGO_BIN_EXE_keelway")).parent().unwrap();
        let mut command = Command::new("bash");
        command
            .args(["-e", "-o", "pipefail", "-c", script])
            .current_dir(&self.0)
            .stdin(Stdio::null())
            .env_clear();
        command.env("PATH", format!("{}:{}", bin.display(), std::env::var("PATH").unwrap()));
        command
            .env("KEELWAY_HOME", self.path("home"))
            .env("KEELWAY_TIMEOUT", format!("{}s", PATIENCE.as_secs()));
        command
    }

    /// A detached network holds its ports only while its nodes run, and another test's must not take them meanwhile.
    fn keep_ports(&self) {
        let nodes = std::fs::read_dir(self.path("home/dev")).into_iter().flatten().flatten();
        let settings =
            nodes.filter_map(|node| keelway_node::Config::read(&node.path().join("node.toml")).ok());
        let ports = settings.map(|settings| settings.clients.listen.port());
        self.1.lock().unwrap().extend(keelway_devnet::reclaim(ports));
    }

    /// Addresses for a node to listen at, which no other test takes while this shell lasts.
    pub fn free_addresses<const N: usize>(&self) -> [SocketAddr; N] {
        let (ports, claims) = keelway_devnet::reserve(N).unwrap();
        self.1.lock().unwrap().extend(claims);
        std::array::from_fn(|index| (Ipv4Addr::LOCALHOST, ports[index]).into())
    }

    pub fn run(&self, script: &str) -> Ran {
        let output = self.command(script).output().unwrap();
        self.keep_ports();
        let text = |bytes| String::from_utf8_lossy(bytes).into_owned();
        let (stdout, stderr) = (text(&output.stdout), text(&output.stderr));
        Ran { code: output.status.code().unwrap_or(-1), stdout, stderr, bytes: output.stdout.clone() }
    }

    #[track_caller]
    pub fn exits(&self, code: i32, script: &str) -> Ran {
        let ran = self.run(script);
        assert_eq!(ran.code, code, "{script}\n{:.2000}\n{:.2000}", ran.stdout, ran.stderr);
        ran
    }

    /// The output, without its last line feed.
    #[track_caller]
    pub fn ok(&self, script: &str) -> String {
        self.exits(0, script).stdout.trim_end().into()
    }

    /// Checks the exit code, that the message has these words, and that no result was printed.
    #[track_caller]
    pub fn fails(&self, code: i32, script: &str, words: &str) {
        let ran = self.exits(code, script);
        assert!(ran.stderr.contains(words), "{script} did not say {words:?}:\n{}", ran.stderr);
        assert_eq!(ran.stdout, "", "{script}");
    }

    #[track_caller]
    pub fn json(&self, code: i32, script: &str) -> Value {
        let [one] = self.json_lines(code, script).try_into().expect("one line of JSON");
        one
    }

    #[track_caller]
    pub fn json_lines(&self, code: i32, script: &str) -> Vec<Value> {
        let ran = self.exits(code, &format!("{script} --json"));
        ran.stdout.lines().map(|line| serde_json::from_str(line).expect(line)).collect()
    }

    /// The payloads that a `read` prints.
    #[track_caller]
    pub fn data(&self, read: &str) -> Vec<String> {
        let entries = self.json_lines(0, read).into_iter().filter(|entry| entry["kind"] == "data");
        entries.map(|entry| text(&entry["data"])).collect()
    }

    pub fn nodes(&self) -> Vec<Value> {
        self.json(0, "keelway dev status")["nodes"].as_array().unwrap().clone()
    }

    /// Starts one command that goes on running.
    pub fn start(&self, command: &str) -> Running {
        let mut child = self.command(&format!("exec {command}")).stdout(Stdio::piped()).spawn().unwrap();
        let (stdout, (sender, lines)) = (BufReader::new(child.stdout.take().unwrap()), mpsc::channel());
        std::thread::spawn(move || {
            stdout.lines().map_while(Result::ok).try_for_each(|line| sender.send(line))
        });
        Running { child, lines }
    }
}

impl Drop for Shell {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!(
                "{}",
                self.run("find . -name '*.log' -o -name log -type f | xargs -r tail -n 15").stdout
            );
        }
        self.run("keelway dev stop");
    }
}

pub struct Running {
    child: Child,
    lines: Receiver<String>,
}

impl Running {
    /// None once the command has ended.
    #[track_caller]
    pub fn next(&self) -> Option<Value> {
        match self.lines.recv_timeout(PATIENCE) {
            Ok(line) => Some(serde_json::from_str(&line).expect(&line)),
            Err(mpsc::RecvTimeoutError::Disconnected) => None,
            Err(hang) => panic!("{hang}"),
        }
    }

    /// Waits until the node that this command runs is ready at `address`. Another node's answer does not count.
    #[track_caller]
    pub fn await_ready(&mut self, address: SocketAddr) {
        let (url, start) = (format!("http://{address}/readyz"), std::time::Instant::now());
        loop {
            let probe = Command::new("curl").args(["-sf", "--max-time", "5", &url]).output().unwrap();
            assert_eq!(self.child.try_wait().unwrap(), None, "the node has ended");
            if probe.status.success() {
                return;
            }
            assert!(start.elapsed() < PATIENCE, "the node is not ready");
            std::thread::sleep(Duration::from_millis(100));
        }
    }

    /// Waits until the command has taken over SIGTERM.
    pub fn await_handler(&self) {
        let (status, start) = (format!("/proc/{}/status", self.child.id()), std::time::Instant::now());
        let is_caught = |line: &str| {
            line.strip_prefix("SigCgt:\t")
                .is_some_and(|mask| u64::from_str_radix(mask, 16).unwrap() >> 14 & 1 == 1)
        };
        let is_keelway = |status: &str| status.starts_with("Name:\tkeelway");
        while !std::fs::read_to_string(&status)
            .is_ok_and(|status| is_keelway(&status) && status.lines().any(is_caught))
        {
            assert!(start.elapsed() < PATIENCE, "SIGTERM would end it at once");
            std::thread::sleep(Duration::from_millis(10));
        }
    }

    pub fn signal(&self, name: &str) {
        let kill = format!("kill -{name} {}", self.child.id());
        assert!(Command::new("bash").args(["-c", &kill]).status().unwrap().success());
    }

    /// The remaining lines and the exit code.
    pub fn finish(mut self) -> (Vec<Value>, Option<i32>) {
        (std::iter::from_fn(|| self.next()).collect(), self.child.wait().unwrap().code())
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

#[track_caller]
pub fn text(value: &Value) -> String {
    value.as_str().unwrap_or_else(|| panic!("{value} is not text")).into()
}
