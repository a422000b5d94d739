//! Follows docs/recovery.md word for word, under load. No entry may be replaced before its owner's `Resume`.

use crate::commands::eventually;
use crate::shell::{Running, Shell, text};
use keelway_client::{Access, Client, Outcome, Read};
use keelway_format::{Action, Change, Entry, Era, Hash, NsId, SecretKey, Seq};
use serde_json::Value;
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use tokio::runtime::Runtime;

const PAGE: &str = include_str!("../../../../docs/recovery.md");
/// Long enough that only a hang reaches it.
const PATIENCE: Duration = Duration::from_secs(120);
const WRITERS: usize = 3;
const CREATE: &str =
    "cp home/dev/keys/*.key home/keys; keelway ns create shared --public; keelway ns create auction";

/// The page's command that has these words.
fn command(words: &str) -> &'static str {
    let mut commands = PAGE.lines().map(str::trim).filter(|line| line.starts_with("keelway "));
    commands.find(|line| line.contains(words)).unwrap_or_else(|| panic!("the page has no `{words}`"))
}

/// The same for another node than the page's.
fn on(node: &str, words: &str) -> String {
    command(words).replace("acme-1", node).replace("node.toml", &format!("home/dev/{node}/node.toml"))
}

/// A write that a writer was told is saved.
#[derive(Clone, Copy, Debug)]
struct Saved {
    seq: Seq,
    era: Era,
    write: Hash,
}

struct Drill {
    runtime: Runtime,
    restarted: Vec<Running>,
    shell: Shell,
    client: Client,
    owner: SecretKey,
    names: BTreeMap<&'static str, NsId>,
    saved: Arc<Mutex<BTreeMap<NsId, Vec<Saved>>>>,
    /// The longest copy of each namespace in the backups so far.
    backed_up: BTreeMap<&'static str, Seq>,
}

impl Drill {
    /// The roster and `shared` are on nodes 1 to 3, and `auction` is on nodes 4 to 6.
    fn apart() -> Self {
        let shell = Shell::with_network(3);
        shell.ok(CREATE);
        shell.ok("keelway dev stop; sed -i 's/^\\[repair]/&\\nbalance = false/' home/dev/node?/node.toml");
        shell.ok("keelway dev --detach; keelway dev add 3; keelway ns move auction --to node4,node5,node6");
        Self::on(shell)
    }

    /// Six nodes share several committees.
    fn mingled() -> Self {
        let shell = Shell::with_network(6);
        shell.ok(CREATE);
        Self::on(shell)
    }

    fn on(shell: Shell) -> Self {
        eventually(&shell, "keelway status | grep ' 0 lack a member'");
        let (runtime, status) = (Runtime::new().unwrap(), shell.json(0, "keelway dev status"));
        let urls = Vec::from_iter(shell.nodes().iter().map(|node| text(&node["url"])));
        let client =
            runtime.block_on(Client::connect(urls, text(&status["network"]).parse().unwrap())).unwrap();
        let owner = keelway_node::keyfile::read(&shell.path("home/keys/dev.key")).unwrap();
        let names =
            BTreeMap::from(["shared", "auction"].map(|name| (name, client.namespace(owner.public(), name))));
        let (restarted, saved, backed_up) = Default::default();
        let drill = Self { runtime, restarted, shell, client, owner, names, saved, backed_up };
        drill.names.values().for_each(|ns| (0..WRITERS).for_each(|_| drill.write(*ns)));
        drill.await_writes(&["shared", "auction"]);
        drill
    }

    /// Writes until the end, whatever the answers.
    fn write(&self, ns: NsId) {
        let (client, key, saved) =
            (self.client.with_timeout(Duration::from_secs(2)), self.owner.clone(), self.saved.clone());
        self.runtime.spawn(async move {
            loop {
                let written = client.write(ns, &key, vec![b'x'; 200]).await;
                if let (Outcome::Saved(seq), Some(receipt)) = (written.outcome, written.receipt) {
                    let (era, write) = (receipt.certificate().statement.era(), receipt.receipt().write);
                    saved.lock().unwrap().entry(ns).or_default().push(Saved { seq, era, write });
                }
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        });
    }

    fn saved(&self, name: &str) -> Vec<Saved> {
        self.saved.lock().unwrap().get(&self.names[name]).cloned().unwrap_or_default()
    }

    /// Waits until each has saved a few hundred more.
    fn await_writes(&self, names: &[&str]) {
        let (began, before) =
            (Instant::now(), Vec::from_iter(names.iter().map(|name| self.saved(name).len())));
        while names.iter().zip(&before).any(|(name, before)| self.saved(name).len() < before + 300) {
            assert!(
                began.elapsed() < PATIENCE,
                "writes do not go on:\n{}",
                self.shell.run("keelway status").stdout
            );
            std::thread::sleep(Duration::from_millis(50));
        }
    }

    fn log(&self, name: &str) -> Vec<Entry> {
        self.runtime.block_on(async {
            let read = Read { access: Access::from(&self.owner), ..Read::new(self.names[name]) };
            let (mut reader, mut entries) =
                (self.client.with_timeout(PATIENCE).read(read).await.unwrap(), Vec::new());
            while let Some(batch) = reader.next_batch().await {
                entries.extend(batch.unwrap().entries);
            }
            entries
        })
    }

    /// Backs up with the page's command that has these words, and notes how far the file proves each namespace.
    fn back_up(&mut self, node: &str, words: &str) {
        let backup = on(node, words);
        let file = backup.split(' ').find(|word| word.ends_with(".kwb")).unwrap();
        self.shell.ok(&backup);
        self.shell.ok(&command("verify").replace("acme-1.kwb", file));
        for name in self.names.keys() {
            let export = command("export").replace("acme-1.kwb", file).replace("auction", name);
            let ran = self
                .shell
                .run(&format!("{export} --json; keelway verify {name}.export >&2; rm {name}.export"));
            assert!([0, 5].contains(&ran.code), "{ran:?}");
            let last = serde_json::from_str::<Value>(&ran.stdout)
                .map_or(0, |saved| saved["last_seq"].as_u64().unwrap());
            let longest = self.backed_up.entry(name).or_default();
            *longest = last.max(*longest);
        }
    }

    fn lose_disks(&self, nodes: &[&str]) {
        let all = nodes.join(" ");
        self.shell.ok(&format!("cd home/dev; kill -KILL $(for node in {all}; do cat $node/node.pid; done)"));
        let is_dead = format!(".nodes[] | select(.name | inside(\"{all}\")) | .pid == null");
        eventually(&self.shell, &format!("keelway dev status --json | jq -e '[{is_dead}] | all'"));
        self.shell.ok(&format!("cd home/dev; for node in {all}; do rm -r $node/data; done"));
    }

    /// Takes steps 1 to 4, and returns how many committees were replaced.
    fn recover(&mut self, emptied: &[&str], lost: &[&str]) -> usize {
        let all = self.shell.nodes();
        let url = |name: &str| text(&all.iter().find(|node| node["name"] == name).unwrap()["url"]);
        for node in emptied {
            self.restarted
                .push(self.shell.start(&format!("{} 2>>home/dev/{node}/again.log", on(node, "--new-disk"))));
            eventually(&self.shell, &format!("curl -sf {}/livez", url(node)));
        }
        let names = all.iter().map(|node| text(&node["name"]));
        for node in names.filter(|node| !emptied.contains(&&**node) && !lost.contains(&&**node)) {
            // A leader's last entries reach the index after it has stepped down.
            eventually(&self.shell, "keelway status >/dev/null; test $? = 4");
            self.back_up(&node, "-now.kwb");
        }
        let lost = if lost.is_empty() { String::new() } else { format!("--lost {}", lost.join(",")) };
        let plan = self
            .shell
            .json(0, &format!("{} --timeout 5s", command("recover plan").replace("--lost dune-1", &lost)));
        self.shell.fails(5, command("recover apply"), "stewards must sign");
        self.shell.ok(command("sign"));
        (0..2).for_each(|_| _ = self.shell.ok(command("recover apply")));
        plan["committees"].as_array().unwrap().len()
    }

    /// Takes step 5, and holds every answer against the log before and after it.
    fn resume(&self, name: &str) {
        let frozen = self.log(name);
        assert!(
            self.backed_up[name] > 300 && frozen.len() as Seq >= self.backed_up[name],
            "{name} lacks backed-up entries"
        );
        assert_eq!(self.shell.json(5, &format!("keelway write {name} early"))["reason"], "frozen");
        assert!(
            self.saved(name).iter().all(|saved| saved.era == 0),
            "a write was saved while {name} was frozen"
        );
        self.shell.ok(&command("ns resume").replace("auction", name));
        self.await_writes(&[name]);
        let resumed_at = frozen.len() as Seq + 1;
        let lost = self.check(name, resumed_at);
        let log = self.log(name);
        assert_eq!(log[..frozen.len()], frozen);
        let is_withheld = |entry: &&Entry| entry.write.payload().is_some();
        let withheld = log[frozen.len()..].iter().take_while(is_withheld).count();
        let resumption = &log[frozen.len() + withheld].write.body;
        assert_eq!(resumption.action, Action::change(Change::Resume { era: 1, open: true }));
        assert_eq!(resumption.kept(), (withheld > 0).then_some(frozen.len() as Seq));
        println!("{name} kept {} entries, and lost {lost}", frozen.len());
    }

    /// Checks that every saved write is in the log, but for those of era 0 from `resumed_at` on, and counts those.
    fn check(&self, name: &str, resumed_at: Seq) -> usize {
        let (saved, log) = (self.saved(name), self.log(name));
        let (lost, kept): (Vec<Saved>, _) =
            saved.iter().partition(|saved| saved.era == 0 && saved.seq >= resumed_at);
        for saved in kept {
            assert_eq!(
                log.get(saved.seq as usize - 1).map(|entry| entry.write.hash()),
                Some(saved.write),
                "{saved:?}"
            );
        }
        lost.len()
    }

    fn is_untouched(&self, name: &str) {
        self.await_writes(&[name]);
        assert!(self.saved(name).iter().all(|saved| saved.era == 0));
        assert_eq!(self.check(name, Seq::MAX), 0);
    }

    fn ends_healthy(&self) {
        eventually(&self.shell, "keelway status | grep ' 0 lack a member'");
        self.shell.ok("keelway export auction --out last; keelway verify last");
    }
}

#[test]
fn a_lost_majority_goes_on_from_its_survivor_alone() {
    let mut drill = Drill::apart();
    // Writes are saved without the survivor, so it may lag. This backup only shows how far it has come.
    while drill.backed_up.get("auction").is_none_or(|last| *last <= 300) {
        drill.await_writes(&["auction"]);
        drill.back_up("node4", "--replace");
    }
    drill.shell.ok("rm node4.kwb");
    drill.lose_disks(&["node5", "node6"]);
    assert_eq!(drill.recover(&["node5"], &["node6"]), 1);
    drill.resume("auction");
    drill.is_untouched("shared");
    drill.ends_healthy();
}

#[test]
fn a_committee_that_has_lost_every_member_goes_on_from_its_backups() {
    let mut drill = Drill::apart();
    drill.await_writes(&["auction"]);
    for node in ["node4", "node5"] {
        drill.back_up(node, "--replace");
        drill.await_writes(&["auction"]);
    }
    drill.lose_disks(&["node4", "node5", "node6"]);
    assert_eq!(drill.recover(&[], &["node4", "node5", "node6"]), 1);
    drill.resume("auction");
    drill.is_untouched("shared");
    drill.ends_healthy();
}

#[test]
fn a_lost_roster_is_recovered_beside_a_committee_that_goes_on_saving() {
    let mut drill = Drill::apart();
    drill.back_up("node1", "--replace");
    drill.await_writes(&["shared"]);
    drill.lose_disks(&["node1", "node2"]);
    drill.await_writes(&["auction"]);
    assert_eq!(drill.recover(&["node1", "node2"], &[]), 1);
    drill.resume("shared");
    drill.is_untouched("auction");
    drill.shell.ok("keelway key new acme; keelway operator admit acme --key steward");
    drill.ends_healthy();
}

#[test]
fn a_whole_network_is_restored_from_backups_of_different_ages() {
    let (mut drill, all) = (Drill::mingled(), ["node1", "node2", "node3", "node4", "node5", "node6"]);
    for node in all {
        drill.back_up(node, "--replace");
        drill.await_writes(&["shared", "auction"]);
    }
    drill.lose_disks(&all);
    assert!(drill.recover(&all, &[]) > 1);
    ["shared", "auction"].into_iter().for_each(|name| drill.resume(name));
    drill.ends_healthy();
}

#[test]
fn a_backup_holds_what_was_just_saved_or_says_that_it_does_not() {
    let shell = Shell::offline();
    shell.ok("keelway dev --detach --nodes 1; keelway ns create auction");
    let backup = on("node1", "--replace");
    for saved in 1..=5 {
        let made = shell.json(0, &format!("keelway write auction bid >&2; {backup}"));
        assert_eq!((&made["entries"], &made["online"]), (&(2 + saved).into(), &true.into()));
    }
    shell.ok("keelway write auction last; keelway dev stop");
    let before = shell.ok("cd home/dev/node1/data; md5sum journal/* tables/* origin");
    let made = shell.json(0, &backup);
    assert_eq!(made["entries"].as_u64().unwrap() + made["left_out"].as_u64().unwrap(), 8, "{made}");
    assert_eq!(shell.ok("cd home/dev/node1/data; md5sum journal/* tables/* origin"), before);
}

#[test]
fn a_survivor_that_was_killed_gives_each_saved_entry_or_counts_it() {
    let shell = Shell::with_network(3);
    shell.ok(&format!("{CREATE}; seq 200 | keelway write auction --lines"));
    // With node3 away, node1 is in the last write's majority.
    shell.ok("kill -KILL $(cat home/dev/node3/node.pid); keelway write auction last; keelway dev stop");
    shell.ok("keelway dev start node1");
    eventually(&shell, "keelway status | grep 'the stewards must recover'; test ${PIPESTATUS[1]} = 0");
    let made = shell.json(0, &on("node1", "--replace"));
    let (entries, left_out) = (made["entries"].as_u64().unwrap(), made["left_out"].as_u64().unwrap());
    // The roster has one entry, `shared` two and `auction` 202.
    assert_eq!(entries + left_out, 205, "{made}");
    let plan = shell.json(0, "keelway recover plan node1.kwb --lost-silent --out plan --timeout 2s");
    assert_eq!(plan["unsettled"][0]["entries"].as_u64().unwrap_or(0), left_out, "{plan}");
}

#[test]
fn bad_files_and_a_second_plan_for_one_era_are_refused() {
    let (shell, other) = (Shell::with_network(3), Shell::offline());
    other.ok(&format!("keelway dev --detach --nodes 1; {}", on("node1", "--replace")));
    shell.ok(&format!("{CREATE}; {}", on("node1", "--replace")));
    let plan = |more: &str| format!("keelway recover plan {more} --out plan --replace --timeout 2s");
    shell.fails(3, &plan("node1.kwb"), "nothing to recover");
    shell.ok("kill -KILL $(cat home/dev/node[23]/node.pid); head -c -1 node1.kwb >short");
    eventually(&shell, "keelway status >/dev/null; test $? = 4");
    shell.ok(&on("node1", "--replace"));
    shell.fails(6, &plan("short --lost-silent"), "short: it is cut short");
    shell.fails(6, &plan(&other.path("node1.kwb").display().to_string()), "not of this one");
    shell.fails(4, &plan("node1.kwb"), "no answer from");
    shell.fails(5, &plan("--lost-silent"), "no backup holds what is on node1");
    shell.ok("test ! -e plan -a ! -e plan.seed");

    let plan = plan("node1.kwb --lost-silent");
    shell.ok(&format!("{plan}; mv plan rival; {plan}; keelway sign rival --key steward"));
    shell.fails(3, "keelway sign plan --key steward", "you have signed another for era 1");
    shell.fails(6, "keelway recover apply rival --seed plan.seed", "another plan");
    other.fails(6, &format!("keelway recover apply {}", shell.path("rival").display()), "not for this one");
    assert_eq!(shell.json(0, &plan)["era"], 2);
    shell.fails(2, &format!("{plan} --after rival --never-applied 1"), "leave out --never-applied 1");
    shell.fails(2, &format!("{plan} --never-applied 4000000"), "no plan can have had era 4000000");
    assert_eq!(shell.json(0, &format!("{plan} --never-applied 1,2"))["era"], 3);
    shell.ok("keelway sign plan --key steward; keelway recover apply plan; keelway ns resume auction");
    shell.ok("ls home/plans/*/era-3-*.begun && ! ls home/plans/*/era-1-*.begun");
}

#[test]
fn a_steward_signs_no_plan_that_leaves_out_one_which_its_home_has_signed_or_applied() {
    let shell = Shell::with_network(3);
    shell.ok(&format!("{CREATE}; kill -KILL $(cat home/dev/node[23]/node.pid)"));
    eventually(&shell, "keelway status >/dev/null; test $? = 4");
    shell.ok(&on("node1", "--replace"));
    let plan = "keelway recover plan node1.kwb --lost-silent --out plan --replace --timeout 2s";
    // The planner is another steward, whose home has no plans.
    let ignorant =
        |flags: &str| format!("mv home/plans kept; {plan} {flags}; rm -r home/plans; mv kept home/plans");
    let sign = "keelway sign plan --key steward";
    shell.ok(&format!("{plan}; {sign}; {}", ignorant("--never-applied 2")));
    shell.fails(3, sign, "leaves out the one for era 1, which you have signed");
    shell.ok(&ignorant("--never-applied 1"));
    shell.ok("for file in home/plans/*/era-1-*.plan; do touch ${file%plan}begun; done");
    shell.fails(3, sign, "leaves out the one for era 1, which you have applied");
    shell.ok(&format!("rm home/plans/*/*.begun; {sign}"));
}

#[test]
fn the_page_is_short() {
    assert!(PAGE.split_whitespace().count() < 700);
}

#[test]
fn a_decree_needs_most_stewards_whatever_their_threshold() {
    let shell = Shell::with_network(3);
    let network = text(&shell.json(0, "keelway dev status")["network"]);
    shell.ok(&format!("{CREATE}; keelway key new other"));
    shell.ok(&format!("keelway ns rotate {network} steward other --threshold 1 --key steward"));
    let export = format!("keelway export {network} --backup node1.kwb --out roster --replace --json");
    let last = &shell.json(0, &format!("keelway ns show {network}"))["last_seq"];
    eventually(&shell, &format!("{}; {export} | jq -e '.last_seq >= {last}'", on("node1", "--replace")));
    shell.ok("kill -KILL $(cat home/dev/node[23]/node.pid)");
    eventually(&shell, "keelway status >/dev/null; test $? = 4");
    shell.ok(&on("node1", "--replace"));
    shell.ok(
        "keelway recover plan node1.kwb --lost-silent --timeout 2s --out plan; keelway sign plan --key other",
    );
    shell.fails(5, "keelway recover apply plan", "2 of the stewards must sign");
    shell.ok("keelway sign plan --key steward; keelway recover apply plan");
}

#[test]
fn a_nightly_backup_replaces_the_last_one_unless_the_node_has_lost_its_entries() {
    let shell = Shell::offline();
    shell.ok("keelway dev --detach --nodes 1; keelway ns create auction");
    let backup = on("node1", "--replace");
    assert!(
        shell.json(0, &format!("{backup} >&2; keelway write auction bid >&2; {backup}"))["kept"].is_null()
    );
    shell.ok(
        "cp node1.kwb good; keelway dev stop; rm -r home/dev/node1/data; keelway dev start node1 --new-disk",
    );
    eventually(&shell, &backup);
    shell.ok(&format!("{backup}; cmp good node1.*.kwb"));
}

#[test]
fn a_member_is_found_at_a_url_that_only_the_profile_has() {
    let shell = Shell::offline();
    shell.ok("keelway dev --detach --nodes 1; keelway ns create auction");
    let moved = text(&shell.nodes()[0]["url"]).replace("127.0.0.1", "127.0.0.2");
    let listen = moved.trim_start_matches("http://");
    shell.ok("keelway dev stop");
    let _node = shell.start(&format!(
        "keelway node run --config home/dev/node1/node.toml --clients-listen {listen} 2>log"
    ));
    eventually(&shell, &format!("keelway status --node {moved} --timeout 5s"));
}

/// Loses every disk, and recovers from these backups. The nodes run until the result is dropped.
fn recover_from(shell: &Shell, backups: &str) -> Vec<Running> {
    shell.ok("keelway dev stop; rm -r home/dev/node?/data");
    let renew = |node: &Value| {
        let name = text(&node["name"]);
        let run = shell.start(&format!("{} 2>>home/dev/{name}/again.log", on(&name, "--new-disk")));
        eventually(shell, &format!("curl -sf {}/livez", text(&node["url"])));
        run
    };
    let running = Vec::from_iter(shell.nodes().iter().map(renew));
    shell.ok(&format!("keelway recover plan {backups} --out plan --replace --timeout 5s"));
    shell.ok("keelway sign plan --key steward; keelway recover apply plan");
    running
}

/// Takes backups until one holds a namespace up to entry `last`.
fn back_up_to(shell: &Shell, file: &str, ns: &str, last: Seq) {
    let backup = format!("keelway node backup {file} --config home/dev/node1/node.toml --replace");
    let export = format!("keelway export {ns} --backup {file} --out held.export --json");
    eventually(shell, &format!("rm -f held.export; {backup} && {export} | jq -e '.last_seq == {last}'"));
}

#[test]
fn a_revocation_in_a_copy_that_is_left_out_is_repeated_before_the_namespace_opens() {
    let shell = Shell::with_network(3);
    let recover = |backups: &str| {
        let running = recover_from(&shell, backups);
        shell.ok("keelway ns resume lot");
        running
    };
    let back_up = |file: &str, last: Seq| back_up_to(&shell, file, "lot", last);
    let last = || shell.json(0, "keelway write lot bid")["seq"].as_u64().unwrap();
    shell.ok("cp home/dev/keys/steward.key home/keys; keelway key new cheat; keelway ns create lot --open");
    back_up("early.kwb", last());
    shell.ok("keelway revoke lot cheat");
    back_up("late.kwb", last());
    let running = recover("early.kwb");
    shell.ok("keelway write lot bid --key cheat");
    back_up("resumed.kwb", last());
    drop(running);
    let _running = recover("resumed.kwb late.kwb");
    assert_eq!(shell.json(3, "keelway write lot bid --key cheat")["reason"], "revoked");
    shell.ok("keelway key new honest; keelway write lot bid --key honest");
}

#[test]
fn an_apps_resumption_repeats_the_lost_rotation_of_a_private_catalog_in_its_lots_too() {
    let shell = Shell::with_network(3);
    let back_up = |file: &str, key: &str| {
        for ns in ["house", "lot"] {
            let last = shell.json(0, &format!("keelway ns policy {ns} {key}"))["last_seq"].as_u64().unwrap();
            back_up_to(&shell, file, ns, last);
        }
    };
    shell.ok(
        "cp home/dev/keys/steward.key home/keys; keelway key new fresh; keelway ns create lot --app house",
    );
    back_up("early.kwb", "");
    shell.ok("keelway ns rotate house fresh --app");
    back_up("late.kwb", "--key fresh");
    let running = recover_from(&shell, "early.kwb");
    shell.ok("keelway ns resume house --app");
    back_up("resumed.kwb", "");
    drop(running);
    let _running = recover_from(&shell, "resumed.kwb late.kwb");
    shell.fails(5, "keelway ns resume house --app", "repeat");
    shell.ok("keelway ns resume house --app --key fresh");
    shell.ok("keelway write lot bid --key fresh");
    assert_eq!(shell.json(5, "keelway write lot bid")["reason"], "not_writer");
}

#[test]
fn an_apps_resumption_opens_a_lot_whose_listing_was_withheld() {
    // A leader that has already noticed its members' silence takes no listing.
    let is_withheld = |_| {
        let shell = Shell::with_network(3);
        shell.ok("cp home/dev/keys/steward.key home/keys; keelway ns create first --app house");
        shell.ok("keelway ns create lot --app other");
        shell.ok(r#"keelway read other --json | jq -j 'select(.kind == "data").data' >listing"#);
        let leader = text(&shell.json(0, "keelway ns show house")["leader"]);
        let (own, others): (Vec<_>, Vec<_>) =
            shell.nodes().into_iter().partition(|node| node["name"] == *leader);
        let (url, pids) = (text(&own[0]["url"]), format!("{} {}", others[0]["pid"], others[1]["pid"]));
        let list = format!(r#"keelway write house "$(cat listing)" --node {url} --timeout 2s"#);
        shell.ok(&format!(
            "kill -STOP {pids}; {list} || true; kill -KILL {pids}; {}",
            on(&leader, "--replace")
        ));
        let _running = recover_from(&shell, &format!("{leader}.kwb"));
        shell.ok("keelway ns resume house --app");
        let is_listed = shell.ok("keelway app list house").contains("lot");
        is_listed.then(|| shell.ok("keelway write lot bid")).is_some()
    };
    assert!((0..10).any(is_withheld));
}
