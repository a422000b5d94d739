//! Follows the manual word for word through both changes of key, under load.

use crate::commands::eventually;
use crate::health::kill;
use crate::shell::{Shell, text};
use keelway_check::{Checker, ClientId, Record};
use keelway_client::{Client, Outcome, Read};
use keelway_format::{NsId, SecretKey};
use serde_json::Value;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::runtime::Runtime;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

const OPERATORS: &str = include_str!("../../../../docs/operators.md");
/// Long enough that only a hang reaches it.
const PATIENCE: Duration = Duration::from_secs(120);
const EARLIER_BYTES: u64 = 8_000_000;

struct Drill {
    runtime: Runtime,
    shell: Shell,
    client: Client,
    owner: SecretKey,
    ns: NsId,
    record: Arc<Mutex<Record>>,
}

impl Drill {
    /// Five nodes of the operator `acme`, who all sit on each committee. The app's key is `dev`.
    fn new() -> Self {
        let (shell, runtime) = (Shell::offline(), Runtime::new().unwrap());
        shell.ok(
            "keelway dev --detach --nodes 5 --members 5 --operators 1 --tickets; cp home/dev/keys/steward.key home/keys
                  for name in acme operator; do cp home/keys/dev-operator.key home/keys/$name.key; done",
        );
        let network = text(&shell.json(0, "keelway dev status")["network"]).parse().unwrap();
        let urls = Vec::from_iter(shell.nodes().iter().map(|node| text(&node["url"])));
        let client = runtime.block_on(Client::connect(urls, network)).unwrap().with_timeout(PATIENCE);
        let owner = keelway_node::keyfile::read(&shell.path("home/keys/dev.key")).unwrap();
        let ns = client.namespace(owner.public(), "auction");
        Self { runtime, shell, client, owner, ns, record: Arc::default() }
    }

    /// The page's command, with this network's keys and paths.
    fn command(&self, words: &str) -> String {
        let mut lines = OPERATORS.lines().rev().filter(|line| line.starts_with("keelway "));
        let mut command = lines
            .find(|line| line.contains(words))
            .expect(words)
            .replace("node.toml", "home/dev/node1/node.toml");
        for (blank, name) in [("OLD_KEY", "acme"), ("NEW_KEY", "acme-next")] {
            command = command.replace(blank, &format!("$(keelway key show {name})"));
        }
        command
    }

    fn follow(&self, commands: &[&str]) {
        commands.iter().for_each(|words| drop(self.shell.ok(&self.command(words))));
    }

    /// Runs `work` while four writers write. Returns the outcomes other than "saved".
    fn under_load(&self, work: impl FnOnce()) -> Vec<Outcome> {
        let (stop, mut writers) = (CancellationToken::new(), JoinSet::new());
        for _ in 0..4 {
            let (client, key, ns) = (self.client.clone(), self.owner.clone(), self.ns);
            let (record, stop) = (self.record.clone(), stop.clone());
            let write = async move {
                let mut others = Vec::new();
                loop {
                    let written = client.write(ns, &key, "bid").await;
                    let write = written.write.unwrap();
                    if let Outcome::Saved(seq) = written.outcome {
                        record.lock().unwrap().answered(
                            ClientId(0),
                            &write,
                            keelway_check::Outcome::Saved(seq),
                        );
                    } else {
                        record.lock().unwrap().sent(&write);
                        others.push(written.outcome);
                    }
                    if stop.run_until_cancelled(tokio::time::sleep(Duration::from_millis(10))).await.is_none()
                    {
                        return others;
                    }
                }
            };
            writers.spawn_on(write, self.runtime.handle());
        }
        work();
        stop.cancel();
        self.runtime.block_on(writers.join_all()).concat()
    }

    fn first_nodes_status(&self) -> Value {
        let admin = text(&self.shell.nodes()[0]["admin"]);
        serde_json::from_str(&self.shell.ok(&format!("curl -s {admin}/status"))).unwrap()
    }

    /// A client that knows only the network's ID reads the log, which must bear out every receipt.
    fn check(self) {
        let (network, url) = (self.client.network(), text(&self.shell.nodes()[0]["url"]));
        let entries = self.runtime.block_on(async {
            let stranger = Client::connect([url], network).await.unwrap().with_timeout(PATIENCE);
            let (mut reader, mut entries) =
                (stranger.read(Read::new(self.ns).key(&self.owner)).await.unwrap(), Vec::new());
            while let Some(batch) = reader.next_batch().await {
                entries.extend(batch.unwrap().entries);
            }
            entries
        });
        let mut record = self.record.lock().unwrap().clone();
        let (bids, commands): (Vec<_>, Vec<_>) =
            entries.iter().partition(|entry| entry.write.payload().is_some_and(|payload| payload == "bid"));
        assert!(!bids.is_empty());
        commands.iter().for_each(|entry| record.sent(&entry.write));
        let checker = Checker::new(network, record);
        checker.whole_log(self.ns, entries);
        let report = checker.finish();
        assert!(report.is_clean(), "{report}");
    }
}

#[test]
fn the_manual_leads_through_both_changes_of_key() {
    let drill = Drill::new();
    let shell = &drill.shell;
    shell.ok("keelway ticket issue dev --key acme >app.ticket; keelway ticket use app.ticket; keelway ns create auction");
    shell.ok(&format!("printf %0{EARLIER_BYTES}d 0 | fold -w 100000 | keelway write auction --lines"));
    let (old_key, network) = (text(&drill.first_nodes_status()["node"]), drill.client.network());

    let unsaved = drill.under_load(|| {
        drill.follow(&["rotate-key", "key new acme-next", "operator rotate", "sign rotate", "submit rotate"]);
        drill.follow(&["submit rotate"]);
        shell.ok("keelway ns create later");
        shell.ok("keelway node doctor --config home/dev/node1/node.toml");
    });
    assert_eq!(unsaved, []);
    let status = drill.first_nodes_status();
    assert_ne!(status["node"], old_key);
    assert!(status["counters"]["catch_up_bytes"].as_u64().unwrap() < EARLIER_BYTES / 2, "{status}");
    assert_eq!(shell.ok("cd home/dev/node1; ls node.key*"), "node.key");
    let old_url = format!("{}#{old_key}", text(&shell.nodes()[0]["url"]).replace("http", "https"));
    shell.ok(&format!("keelway --home other --network {network} --node '{old_url}' operator list"));
    shell.fails(1, "keelway ticket withdraw dev --key acme", "not an operator's");
    // From here on, every certificate needs the new key's signature.
    shell.nodes()[3..].iter().for_each(|node| drop(shell.ok(&format!("kill -KILL {}", node["pid"]))));
    shell.ok("keelway write auction more; keelway ticket withdraw acme --key acme-next");
    eventually(shell, "(keelway write auction more --json || true) | grep ticket_lapsed");
    shell.ok("keelway ticket issue dev --key acme-next >app.ticket; keelway ticket use app.ticket");
    eventually(shell, "keelway write auction renewed");
    drill.check();
}

#[test]
fn a_node_keeps_its_name_and_a_recovery_does_not_wait_for_its_former_key() {
    let drill = Drill::new();
    let (shell, rotate) = (&drill.shell, drill.command("rotate-key"));
    shell.ok("keelway ticket issue dev --key acme >app.ticket; keelway ticket use app.ticket; keelway ns create auction");
    for node in ["node1", "node2"] {
        eventually(shell, &rotate.replace("node1", node));
    }
    shell.ok("keelway node drain node1 --undo --key acme; keelway status | grep '5 of 5 nodes answer'");
    shell.ok("keelway write auction kept");
    ["node2", "node4", "node5"].iter().for_each(|node| kill(shell, node));
    // A survivor that still leads may store more entries after its backup, and the plan would then ask for another.
    for survivor in [0, 2] {
        let admin = text(&shell.nodes()[survivor]["admin"]);
        eventually(shell, &format!("curl -s {admin}/status | grep '\"leader\":null'"));
    }
    shell.ok(
        "for node in node1 node3; do keelway node backup $node.kwb --config home/dev/$node/node.toml; done
              keelway recover plan *.kwb --lost node2,node4,node5 --out plan --timeout 10s
              keelway sign plan --key steward; keelway recover apply plan
              keelway ns resume auction; keelway read auction | grep kept",
    );
}

#[test]
fn a_change_of_key_needs_a_member_to_spare_and_its_signer_and_can_be_repeated() {
    let drill = Drill::new();
    let (shell, rotate) = (&drill.shell, drill.command("rotate-key"));
    let key = || shell.ok("cat home/dev/node1/node.key");
    let first = key();
    shell.fails(1, &rotate.replace("acme", "dev"), "belongs to the operator");
    shell.ok(&format!("kill -KILL {}", shell.nodes()[2]["pid"]));
    assert!(shell.exits(5, &rotate).stdout.contains("node3"));
    assert_eq!(key(), first);
    shell.ok("keelway dev start node3");
    eventually(shell, "keelway status | grep ' 0 lack a member'");
    // The command is killed once it has swapped the keys.
    let cut_short = shell.start(&format!("{rotate} >said"));
    shell.ok(&format!("timeout 120 sh -c 'while grep -q {first} home/dev/node1/node.key; do :; done'"));
    drop(cut_short);
    // The node may be in the middle of its restart.
    eventually(shell, &rotate);
    shell.ok("keelway node doctor --config home/dev/node1/node.toml; keelway key new next");
    shell.ok("keelway operator remove acme --propose removal; keelway sign removal --key steward");

    shell.fails(5, "keelway operator rotate acme next --key acme", "only the stewards");
    shell.fails(2, "keelway operator rotate acme acme --key steward", "in use");
    shell.ok("keelway key new stray; keelway operator rotate acme stray --propose late; keelway sign late --key steward");
    let before = shell.json(0, "keelway operator list");
    for old in [text(&before["name"]), text(&before["name"]), "acme".into()] {
        shell.ok(&format!("keelway operator rotate {old} next --key steward"));
    }
    for overtaken in ["operator rotate acme stray --key steward", "submit late", "submit removal"] {
        shell.fails(1, &format!("keelway {overtaken}"), "has been replaced");
    }
    let after = shell.json(0, "keelway operator list");
    assert_eq!([&after["name"], &after["nodes"]], [&before["name"], &before["nodes"]]);
    assert_eq!(after["key"], shell.json(0, "keelway key show next")["key"]);
    shell.fails(2, "keelway operator rotate next acme --key steward", "in use");
}

#[test]
fn a_committee_of_three_has_no_member_to_spare() {
    let shell = Shell::offline();
    shell.ok("keelway dev --detach --nodes 3 --operators 1 --tickets");
    let ran = shell.exits(5, "keelway node rotate-key --config home/dev/node1/node.toml --key dev-operator");
    assert!(ran.stdout.contains("takes five"), "{ran:?}");
    assert_eq!(shell.ok("cd home/dev/node1; ls node.key*"), "node.key");
}

const ROTATE: &str = "keelway node rotate-key --config home/dev/node1/node.toml --key operator1";

fn five_members() -> Shell {
    let shell = Shell::offline();
    shell.ok(
        "keelway dev --detach --nodes 5 --members 5 --operators 1; cp home/dev/keys/operator1.key home/keys",
    );
    shell
}

#[test]
fn a_change_of_key_does_not_count_a_node_that_may_stop_as_its_spare() {
    let shell = five_members();
    eventually(&shell, "keelway node ok-to-stop node2 --key operator1");
    assert!(shell.exits(5, ROTATE).stdout.contains("node2"));
    assert_eq!(shell.ok("cd home/dev/node1; ls node.key*"), "node.key");
}

#[test]
fn a_node_restarts_after_its_program_has_been_replaced() {
    let shell = Shell::offline();
    shell.ok(
        "cp $(command -v keelway) installed; ./installed dev --detach --nodes 5 --members 5 --operators 1; cp home/dev/keys/operator1.key home/keys",
    );
    shell.ok("echo 'exit 1' >next; chmod +x next; mv next installed");
    eventually(&shell, ROTATE);
    shell.ok("keelway status | grep '5 of 5 nodes answer'");
}

#[test]
fn a_node_whose_key_files_are_swapped_gives_a_backup_before_it_restarts() {
    let (shell, key_file) = (Shell::with_network(3), "home/dev/node1/node.key");
    keelway_node::keyfile::prepare_next(&shell.path(key_file)).unwrap();
    keelway_node::keyfile::advance(&shell.path(key_file)).unwrap();
    shell.ok("keelway node backup running.kwb --config home/dev/node1/node.toml; keelway dev stop");
    shell.ok("keelway node backup stopped.kwb --config home/dev/node1/node.toml");
}

#[test]
fn a_name_stands_for_the_present_key_in_a_move() {
    let shell = five_members();
    shell.ok("keelway ns create room");
    eventually(&shell, ROTATE);
    shell.ok("keelway ns consent room --to node1,node2,node3,node4,node5");
}

#[test]
fn a_node_whose_change_of_key_was_cut_short_takes_its_next_key_by_itself() {
    let shell = Shell::offline();
    shell.ok(
        "keelway dev --detach --nodes 4 --members 3 --operators 1; cp home/dev/keys/operator1.key home/keys",
    );
    shell.ok("keelway node drain node1 --key operator1");
    let admin = text(&shell.nodes()[0]["admin"]);
    eventually(&shell, &format!("curl -s {admin}/status | grep '\"replicas\":\\[\\]'"));
    // The command lists the next key, and then fails to keep the former one.
    shell.ok("ln -s nowhere home/dev/node1/node.key.old");
    shell.fails(1, ROTATE, "cannot replace the key file");
    shell.ok("rm home/dev/node1/node.key.old");
    let next = keelway_node::keyfile::read(&shell.path("home/dev/node1/node.key.next")).unwrap().public();
    eventually(&shell, &format!("curl -s {admin}/status | grep '\"node\":\"{next}\"'"));
    eventually(&shell, &format!("curl -s {admin}/status | grep '\"listed\":true'"));
    // That change is over, so the command makes another.
    assert_ne!(shell.json(0, ROTATE)["key"], next.to_string());
    shell.ok("keelway status | grep '4 of 4 nodes answer'");
    assert_eq!(shell.ok("cd home/dev/node1; ls node.key*"), "node.key");
}
