//! `node backup`, on folders and files that are not as on an ordinary night.

use crate::commands::eventually;
use crate::shell::Shell;

const BACKUP: &str = "keelway node backup n.kwb --config home/dev/node1/node.toml --replace";

/// A node that has been killed, and holds two entries beside these.
fn killed_after(writes: &str) -> Shell {
    let shell = Shell::offline();
    shell.ok(&format!("keelway dev --detach --nodes 1; keelway ns create auction; {writes}"));
    // The flush of this read's batch notes that the writes are committed.
    shell.ok("keelway read auction; kill -KILL $(cat home/dev/node1/node.pid); keelway dev stop");
    shell
}

#[test]
fn a_killed_nodes_backup_holds_its_last_writes() {
    let shell = killed_after("seq 20 | keelway write auction --lines");
    assert_eq!(shell.json(0, BACKUP)["left_out"], 0);
    assert_eq!(shell.json(0, "keelway verify n.kwb")["entries"], 22);
}

/// Each was killed with its last write in the journal alone. Only 0.5.0 noted commits there.
#[test]
fn the_journal_tail_of_each_release_is_saved_or_counted() {
    for release in ["0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0"] {
        let shell = Shell::offline();
        shell.ok(&format!("tar -xzmf '{}/tests/released/{release}.tar.gz'", env!("CARGO_MANIFEST_DIR")));
        let files = || shell.ok("find home/dev/node1 -type f | sort | xargs md5sum");
        let before = files();
        let left_out = shell.json(0, BACKUP)["left_out"].as_u64().unwrap();
        assert_eq!(files(), before, "{release}");
        let read_only = format!("mount --bind -o ro home/dev/node1 home/dev/node1 && {BACKUP}");
        shell.ok(&format!("unshare --map-root-user --mount sh -c '{read_only}'"));
        let entries = shell.json(0, "keelway verify n.kwb")["entries"].as_u64().unwrap();
        let written = shell.ok("cat entries.json").lines().count() as u64;
        assert!(
            entries + left_out > written,
            "{release}: {entries} and {left_out} of {written} and the roster's"
        );
        assert!(left_out <= u64::from(release < "0.5.0"), "{release}: {left_out}");
    }
}

#[test]
fn a_bad_byte_is_reported_and_costs_no_other_namespace() {
    let shell = killed_after(&format!(
        "keelway ns create ledger; keelway write ledger ROTTEN; {BACKUP}; seq 20 | keelway write auction --lines"
    ));
    shell.ok("cp n.kwb good; sed -i s/ROTTEN/ROTTON/ home/dev/node1/data/journal/*.segment");
    shell.fails(1, &format!("{BACKUP} >said"), "The data folder is damaged");
    let verified = shell.json(0, "cmp good n.*.kwb; keelway verify n.kwb");
    assert_eq!((&verified["entries"], &verified["damaged"]), (&23.into(), &1.into()));
}

/// Spoils `len` bytes at the start, in the middle and at the end of each of the index's files, in turn.
fn with_each_damage_to_the_index(len: usize, mut check: impl FnMut(&Shell)) {
    let shell = killed_after(&format!("{BACKUP}; seq 20 | keelway write auction --lines"));
    for name in shell.ok("ls home/dev/node1/data/tables/*.segment").lines() {
        let (path, sound) = (shell.path(name), std::fs::read(shell.path(name)).unwrap());
        for at in [0, sound.len() / 2, sound.len() - len] {
            let mut bytes = sound.clone();
            bytes[at..at + len].iter_mut().for_each(|byte| *byte ^= 0x55);
            std::fs::write(&path, bytes).unwrap();
            shell.ok(&format!("rm -f n.kwb; {BACKUP} >said 2>&1 || test $? = 1"));
            check(&shell);
        }
        std::fs::write(&path, sound).unwrap();
    }
}

#[test]
fn a_bad_byte_in_the_index_is_reported_and_costs_a_stopped_node_no_entry() {
    let mut reports = 0;
    with_each_damage_to_the_index(1, |shell| {
        let verified = shell.json(0, "keelway verify n.kwb");
        assert_eq!((&verified["entries"], &verified["damaged"]), (&22.into(), &0.into()));
        reports += usize::from(shell.ok("cat said").contains("the index has a bad byte"));
    });
    // Those in the list of tables, and a root. Other bytes may not be read.
    assert!(reports >= 4);
}

#[test]
fn wider_damage_to_the_index_leaves_a_backup() {
    with_each_damage_to_the_index(8, |shell| {
        assert_eq!(shell.json(0, "keelway verify n.kwb")["entries"], 22)
    });
}

const SPOIL_INDEX: &str = "for file in home/dev/node1/data/tables/*.segment; do
    dd if=/dev/zero of=$file bs=16 count=1 conv=notrunc; done";

/// Replaces the one node's disk, and recovers the network from these backups.
fn recover(shell: &Shell, backups: &str) {
    shell.ok("keelway dev stop; keelway dev start node1 --new-disk; cp home/dev/keys/steward.key home/keys");
    shell.ok(&format!("keelway recover plan {backups} --out plan --timeout 20s"));
    shell.ok("keelway sign plan --key steward; keelway recover apply plan; keelway ns resume auction");
}

fn payloads(shell: &Shell, flags: &str) -> String {
    shell.ok(&format!("keelway read auction --json {flags} | grep -o '<[a-z]*>' | tr -d '\n'"))
}

#[test]
fn a_journal_without_its_index_fills_in_what_an_earlier_backup_lacks() {
    let shell = killed_after(&format!(
        "keelway write auction '<dropped>'; keelway write auction '<old>'; {BACKUP}; mv n.kwb nightly.kwb
         keelway ns trim auction --below 3; keelway write auction '<new>'"
    ));
    shell
        .ok(&format!("sed -i 's/<dropped>/<erased >/' home/dev/node1/data/journal/*.segment; {SPOIL_INDEX}"));
    shell.fails(1, &format!("{BACKUP} >said"), "The data folder is damaged");
    recover(&shell, "n.kwb nightly.kwb");
    assert_eq!(payloads(&shell, "--from 3"), "<old><new>");
}

#[test]
fn a_deletion_leaves_the_nodes_archives_and_spares_their_other_namespaces() {
    let shell = Shell::offline();
    shell.ok("keelway dev --detach --nodes 1; keelway ns create auction; keelway ns create ledger");
    shell.ok(&format!("keelway write auction '<secret>'; keelway write ledger '<kept>'; {BACKUP}"));
    let archive = "home/dev/node1/data/archive";
    shell.ok(&format!("mkdir {archive}; cp n.kwb {archive}/before-era-1-0-0.kwb"));
    for name in ["auction", "ledger"] {
        let mut line = shell.json(0, &format!("keelway read {name} --from 2"));
        line["ns"] = shell.json(0, &format!("keelway ns show {name}"))["ns"].take();
        shell.ok(&format!("echo '{line}' >>{archive}/unsettled-in-era-0-0-0.jsonl"));
    }
    let holders = |payload| shell.ok(&format!("grep -rlaF '{payload}' {archive} | wc -l"));
    assert_eq!(holders("<secret>"), "2");

    shell.ok("keelway ns delete auction");
    eventually(&shell, &format!("! grep -rqaF '<secret>' {archive}"));
    assert_eq!(holders("<kept>"), "2");
    assert_eq!(shell.json(0, &format!("keelway verify {archive}/*.kwb"))["namespaces"], 2);
}

#[test]
fn a_deletion_leaves_the_archives_of_nodes_that_have_no_seat_for_it() {
    let shell = Shell::offline();
    shell.ok("keelway dev --detach --nodes 6; keelway ns create auction; keelway ns create ledger");
    shell.ok("keelway write auction '<secret>'; keelway write ledger '<kept>'");
    for name in ["auction", "ledger"] {
        let mut line = shell.json(0, &format!("keelway read {name} --from 2"));
        line["ns"] = shell.json(0, &format!("keelway ns show {name}"))["ns"].take();
        shell.ok(&format!("echo '{line}' >>unsettled-in-era-0-0-0.jsonl"));
    }
    shell.ok("keelway ns delete auction");
    shell.ok("for data in home/dev/node*/data; do mkdir $data/archive; cp *.jsonl $data/archive; done");
    let archives = "home/dev/node*/data/archive";
    eventually(&shell, &format!("! grep -rqaF '<secret>' {archives}"));
    assert_eq!(shell.ok(&format!("grep -rlaF '<kept>' {archives} | wc -l")), "6");
}

#[test]
fn a_bad_block_before_the_checkpoint_costs_no_write_after_it() {
    let shell = killed_after(&format!("{BACKUP}; seq 20 | keelway write auction --lines"));
    shell.ok("dd if=/dev/zero of=home/dev/node1/data/journal/0000000001.segment bs=1 seek=80 count=20 conv=notrunc");
    assert_eq!(shell.json(0, BACKUP)["entries"], 22);
}

#[test]
fn a_file_that_cannot_be_compared_is_kept_under_an_unused_name() {
    let (shell, other) = (killed_after("true"), killed_after("true"));
    other.ok(BACKUP);
    shell.ok(&format!("cp {} foreign; {BACKUP}; head -c -1 n.kwb >short", other.path("n.kwb").display()));
    shell.ok(&format!("for old in foreign short; do cp $old n.kwb; {BACKUP}; done 2>said"));
    shell.ok("cmp foreign n.0.kwb; cmp short n.1.kwb; grep 'not of this one' said; grep 'cut short' said");
}

#[test]
fn a_link_stays_a_link_and_stopped_backups_leave_nothing() {
    let shell = killed_after("true");
    shell.ok("mkdir safe; ln -s safe/real n.kwb; echo private | tee safe/.keelway-draft-{stopped,running}");
    shell.ok(&format!("flock safe/.keelway-draft-running sh -c '{BACKUP}; {BACKUP}'; test -L n.kwb"));
    assert_eq!(shell.ok("keelway verify safe/real >&2; ls -A safe"), ".keelway-draft-running\nreal");
}

#[test]
fn a_pipe_is_refused_with_no_verdict() {
    let shell = killed_after("true");
    shell.fails(1, &format!("mkfifo n.kwb; timeout 60 {BACKUP}"), "not a plain file");
    shell.ok(&format!("test -p n.kwb; rm n.kwb; {BACKUP}"));
    shell.fails(1, "keelway verify <(cat n.kwb)", "not a plain file");
}

#[test]
fn a_damaged_copy_replaces_no_sound_one_though_the_damage_is_in_a_later_write() {
    let shell = killed_after(&format!(
        "seq 20 | keelway write auction --lines; {BACKUP}; cp n.kwb good; keelway write auction ROTTEN; {BACKUP}"
    ));
    shell.ok("cp good n.kwb; sed -i s/ROTTEN/ROTTON/ home/dev/node1/data/journal/*.segment");
    shell.fails(1, &format!("{BACKUP} >said"), "The data folder is damaged");
    shell.ok("cmp good n.*.kwb");
}

#[test]
fn a_plan_stops_for_data_that_a_new_disk_has_set_aside() {
    let shell = killed_after(&format!(
        "keelway ns create ledger; keelway write ledger ROTTEN; keelway dev stop; {BACKUP}; mv n.kwb earlier.kwb
         keelway dev --detach; seq 20 | keelway write auction --lines"
    ));
    let (data, config) = ("home/dev/node1/data", "--config home/dev/node1/node.toml");
    shell.ok(&format!("sed -i s/ROTTEN/ROTTON/ {data}/journal/*.segment"));
    shell.fails(1, &format!("keelway node backup stopped.kwb {config} >said"), "damaged");
    let _node = shell.start(&format!("keelway node run {config} --new-disk 2>log"));
    eventually(&shell, "grep -q started log");
    shell.ok(&format!("keelway node backup now.kwb {config} 2>said; grep set-aside-1 said"));

    // The lost roster costs each plan a time-out.
    let plan = "keelway recover plan --timeout 3s --json --out plan --replace earlier.kwb now.kwb";
    eventually(&shell, &format!("! {plan} 2>said && grep 'what is on node1 in .set-aside-1' said"));
    shell.fails(
        1,
        &format!("keelway node backup aside.kwb {config} --data {data}/set-aside-1 >said"),
        "damaged",
    );
    let kept = |file| {
        eventually(&shell, &format!("{plan} {file} >made"));
        shell.ok("jq '.committees[0].entries' made").parse::<u64>().unwrap()
    };
    let with_it = ["aside.kwb", "stopped.kwb"].map(kept);
    shell.ok(&format!("mv {data}/set-aside-1 ."));
    assert_eq!(with_it, [kept("") + 20; 2]);
}
