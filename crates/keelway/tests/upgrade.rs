//! Rolls real nodes under load to the next release, back, and on again, and then raises the network.
//!
//! This executable stands in for that release. Given `node run`, it is a node that also speaks the next version.
//! In a folder with the file `previous` it is held to the version before this one, whose links have another form.
//! `KEELWAY_RELEASED` may give the full path of a released binary to roll from.

#[allow(dead_code, reason = "the operators' tests use the rest")]
#[path = "operators/load.rs"]
mod load;

use clap::Parser;
use keelway_client::{Read, Reader};
use keelway_devnet::Spec;
use keelway_format::{Entry, NsId, Placement};
use keelway_roster::version::{LATEST, Version};
use libtest_mimic::{Arguments, Trial};
use load::Load;
use std::path::PathBuf;
use std::process::{Command, ExitCode};
use std::time::{Duration, Instant};
use tempfile::TempDir;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const NEXT: Version = LATEST + 1;
const PREVIOUS: &str = "previous";
const NODES: usize = 5;
/// Long enough that only a hang reaches it.
const PATIENCE: Duration = Duration::from_secs(180);
const LAST_BID: &str = "sold";

#[derive(Parser)]
struct NextRelease {
    #[command(subcommand)]
    command: keelway_node::Command,
}

fn main() -> anyhow::Result<ExitCode> {
    if std::env::args().nth(1).as_deref() == Some("node") {
        let keelway_node::Command::Run(args) = NextRelease::parse_from(std::env::args().skip(1)).command;
        let link = PathBuf::from(std::env::args().next().expect("it has a name"));
        let version = if link.with_file_name(PREVIOUS).exists() { LATEST - 1 } else { NEXT };
        args.run(keelway_node::Host { version, ..Default::default() })?;
        return Ok(ExitCode::SUCCESS);
    }
    let test = Trial::test("a_network_under_load_rolls_on_and_back_and_is_raised", || {
        tokio::runtime::Runtime::new()?.block_on(roll_and_raise());
        Ok(())
    });
    let from_previous = Trial::test("a_network_under_load_rolls_from_the_previous_version", || {
        tokio::runtime::Runtime::new()?.block_on(roll_from_previous());
        Ok(())
    });
    Ok(libtest_mimic::run(&Arguments::from_args(), vec![test, from_previous]).exit_code())
}

#[derive(Clone, Copy)]
enum Release {
    Previous,
    This,
    Next,
}

struct Network {
    load: Load,
    /// It holds the link by which nodes are started, and the stewards' files.
    folder: TempDir,
    auction: NsId,
    follower: tokio::task::JoinHandle<Vec<Entry>>,
}

impl Release {
    fn install(self, folder: &TempDir) -> PathBuf {
        let binary = match self {
            Self::This => {
                std::env::var_os("KEELWAY_RELEASED").unwrap_or(env!("CARGO_BIN_EXE_keelway").into()).into()
            }
            Self::Previous | Self::Next => std::env::current_exe().unwrap(),
        };
        if let Self::Previous = self {
            std::fs::write(folder.path().join(PREVIOUS), "").unwrap();
        }
        let [new, link] = ["new", "keelway"].map(|name| folder.path().join(name));
        std::os::unix::fs::symlink(binary, &new).unwrap();
        std::fs::rename(new, &link).unwrap();
        link
    }
}

impl Network {
    async fn under_load(release: Release, version: Version) -> Self {
        // No member is replaced, so the node that is left behind keeps its seats.
        let repair = keelway_node::config::Repair { dead_after: None, balance: Some(false), ..load::quick() };
        let (folder, spec) = (
            TempDir::new().unwrap(),
            Spec { nodes: NODES, members: Some(3), repair, version, ..Spec::default() },
        );
        let mut load = Load::start_from(&release.install(&folder), spec).await;
        std::fs::create_dir(folder.path().join("keys")).unwrap();
        std::fs::copy(
            load.devnet.nodes()[0].config.with_file_name("../keys/steward.key"),
            folder.path().join("keys/steward.key"),
        )
        .unwrap();
        let auction = load.create("auction", Placement { own_committee: true, ..Placement::default() }).await;
        let follower = tokio::spawn(until_sold(load.client.read(Read::new(auction).follow()).await.unwrap()));
        (0..8).for_each(|_| load.write(auction, 64, Duration::from_millis(20)));
        load.quiet(8).await;
        Self { load, folder, auction, follower }
    }

    async fn end(self) {
        let (logs, Self { load, folder: _folder, auction, follower }) =
            (Vec::from_iter((0..NODES).map(|at| self.log(at))), self);
        load.write_once(auction, LAST_BID).await;
        let stored = until_sold(load.client.read(Read::new(auction)).await.unwrap()).await;
        assert!(tokio::time::timeout(PATIENCE, follower).await.unwrap().unwrap() == stored);
        for log in logs {
            assert!(!log.contains("rejected a batch"), "{log}");
        }
        load.check(0).await;
    }

    /// Repeats a command until it exits with `code` and prints `words`, in which the versions have names.
    fn says(&self, command: &str, code: i32, words: &str) {
        let words = words.replace("{THIS}", &LATEST.to_string()).replace("{NEXT}", &NEXT.to_string());
        let (devnet, began) = (&self.load.devnet, Instant::now());
        let mut keelway = Command::new(env!("CARGO_BIN_EXE_keelway"));
        keelway.args(command.split(' ')).current_dir(&self.folder).env("KEELWAY_HOME", self.folder.path());
        keelway
            .env("KEELWAY_NETWORK", devnet.network().to_string())
            .env("KEELWAY_NODE", &devnet.nodes()[0].url);
        loop {
            let ran = keelway.output().unwrap();
            let said = String::from_utf8([ran.stdout, ran.stderr].concat()).unwrap();
            if ran.status.code() == Some(code) && said.contains(&words) {
                return;
            }
            assert!(began.elapsed() < PATIENCE, "`keelway {command}` ended with {}: {said}", ran.status);
            std::thread::sleep(Duration::from_millis(100));
        }
    }

    fn stop(&self, at: usize) {
        let devnet = &self.load.devnet;
        let node = &devnet.nodes()[at];
        self.says(&format!("node ok-to-stop {} --config {}", node.name, node.config.display()), 0, "");
        devnet.terminate(at).unwrap();
    }

    fn start(&self, at: usize, release: Release) -> anyhow::Result<()> {
        release.install(&self.folder);
        self.load.devnet.start_node(at, false)?;
        self.load.devnet.wait_ready(at)
    }

    fn roll(&self, nodes: impl IntoIterator<Item = usize>, release: Release) {
        for at in nodes {
            self.stop(at);
            self.start(at, release).unwrap();
        }
    }

    fn log(&self, at: usize) -> String {
        std::fs::read_to_string(&self.load.devnet.nodes()[at].log).unwrap()
    }
}

async fn until_sold(mut reader: Reader) -> Vec<Entry> {
    let mut entries = Vec::new();
    loop {
        for entry in reader.next_batch().await.unwrap().unwrap().entries {
            if entry.write.payload().is_some_and(|payload| payload == LAST_BID) {
                return entries;
            }
            entries.push(entry);
        }
    }
}

async fn roll_and_raise() {
    let (network, slow) = (Network::under_load(Release::This, LATEST).await, NODES - 1);
    network.says("network upgrade --key steward", 0, "at version {THIS}, and no node speaks a later one");
    network.says("status --nodes", 0, env!("CARGO_PKG_VERSION"));

    network.roll(0..NODES, Release::Next);
    network.says("status", 0, "every node speaks version {NEXT}");
    network.says("network upgrade --propose raise", 0, "raise the network to version {NEXT}");
    network.says("sign raise --key steward", 0, "");
    network.roll(0..NODES, Release::This);
    network.says("submit raise", 5, "once the nodes speak version {NEXT}");
    network.roll([0], Release::Next);
    network.says("network upgrade --key steward --leave-behind", 5, "committees would have no quorum");
    network.roll(1..slow, Release::Next);
    network.says("status", 0, "4 of 5 nodes speak version {NEXT}. Not: node5 (");
    network.says("network upgrade --key steward", 5, "Not: node5 (");
    network.says("submit raise", 5, "Not: node5 (");

    network.says("submit raise --leave-behind", 0, "saved");
    network.says("network upgrade --key steward", 0, "at version {NEXT}, and no node speaks a later one");
    network.says("status", 0, "Not: node5");
    assert!(
        network
            .log(slow)
            .contains(&format!("the network is at version {NEXT}, and this release speaks up to"))
    );
    network.start(slow, Release::Next).unwrap();

    network.stop(1);
    assert!(network.start(1, Release::This).is_err());
    assert!(
        network
            .log(1)
            .contains(&format!("the data folder is at version {NEXT}, and this release speaks up to"))
    );
    network.start(1, Release::Next).unwrap();

    network.end().await;
}

async fn roll_from_previous() {
    let network = Network::under_load(Release::Previous, LATEST - 1).await;
    network.roll(0..2, Release::This);
    network.says("status", 0, "2 of 5 nodes speak version {THIS}");
    network.roll([0], Release::Previous);
    network.roll([0, 2, 3, 4], Release::This);
    network.says("network upgrade --key steward", 0, "at version {THIS}, and no node speaks a later one");
    network.end().await;
}
