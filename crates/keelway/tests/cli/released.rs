//! Data that a release has written opens, whole, in every later one.
//!
//! An archive that is unpacked with `-m` stands for data that is upgraded in place, and any other for a backup.

use crate::app_rights::names;
use crate::shell::{Running, Shell};
use std::net::SocketAddr;

#[test]
fn the_data_of_0_1_0_opens_whole() {
    opens_whole("0.1.0");
}

#[test]
fn the_data_of_0_2_0_opens_whole() {
    opens_whole("0.2.0");
}

#[test]
fn the_data_of_0_3_0_opens_whole() {
    opens_whole("0.3.0");
}

#[test]
fn the_data_of_0_4_0_opens_whole() {
    opens_whole("0.4.0");
}

#[test]
fn the_data_of_0_5_0_opens_whole() {
    opens_whole("0.5.0");
}

#[test]
fn the_data_of_09b51ef6_opens_whole() {
    opens_whole("09b51ef6");
}

#[test]
fn the_data_of_0_6_0_opens_whole() {
    opens_whole("0.6.0");
}

#[test]
fn the_backup_cursors_and_group_of_0_6_0_go_on() {
    places_go_on("0.6.0-places");
}

#[test]
fn the_batches_withdrawals_app_and_archive_of_0_6_0_go_on() {
    let shell = Shell::offline();
    let _node = open(&shell, "0.6.0-batches");
    for read in ["keelway read lot --json", "keelway read lot --archive archive --json"] {
        assert_eq!(shell.ok(read), shell.ok("cat entries.json"));
    }
    shell.ok("keelway verify backup.kwb && keelway app sync house");
    shell.fails(5, "keelway write lot withdrawn --key alice", "not a writer");
    shell.ok("seq 10 | keelway write lot --batch --id ten --key bob; keelway write lot more --key bob");
    shell.ok("keelway archive lot --to archive && keelway ns trim lot --below 1000");
    assert_eq!(shell.data("keelway read lot --archive archive").len(), 2011);
}

#[test]
fn the_backup_cursors_and_group_of_0_5_0_go_on() {
    places_go_on("0.5.0-places");
}

#[test]
fn the_backup_cursors_and_group_of_09b51ef6_go_on() {
    places_go_on("09b51ef6-places");
}

/// The namespaces that `make-rooms.sh` wrote.
const ROOMS: [&str; 9] =
    ["recovered", "frozen", "house", "lot", "sellers-lot", "second-lot", "extended", "placed", "hex"];

#[test]
fn the_overseers_extension_placement_and_era_of_09b51ef6_open_back_up_and_audit() {
    let shell = Shell::offline();
    let _node = open(&shell, "09b51ef6-rooms");
    shell.ok("keelway node backup new.kwb --config home/dev/node1/node.toml");
    shell.ok("for file in new.kwb backup.kwb night.kwb receipt; do keelway verify $file; done");
    let stored = "jq -c '{seq, time, kind, signer, data, keys, settings}'";
    for ns in ROOMS {
        shell.ok(&format!("keelway export {ns} --out {ns}.live"));
        shell.ok(&format!("keelway export {ns} --backup backup.kwb --out {ns}.old"));
        shell.ok(&format!("keelway export {ns} --backup new.kwb --out {ns}.new"));
        let entries = shell.ok(&format!("{stored} entries/{ns}"));
        assert_eq!(shell.ok(&format!("keelway read {ns} --json | {stored}")), entries, "{ns}");
        for export in
            [format!("exports/{ns}"), format!("{ns}.live"), format!("{ns}.old"), format!("{ns}.new")]
        {
            shell.ok(&format!("keelway verify {export}"));
            assert_eq!(
                shell.ok(&format!("keelway read --export {export} --json | {stored}")),
                entries,
                "{export}"
            );
        }
    }
}

#[test]
fn the_rights_closing_time_and_eras_of_09b51ef6_still_hold() {
    let shell = Shell::offline();
    let _node = open(&shell, "09b51ef6-rooms");
    // In `sellers-lot` an overseer gave the role and the ban.
    for lot in ["lot", "sellers-lot", "second-lot"] {
        shell.ok(&format!("keelway write {lot} more --key bidder"));
        assert_eq!(shell.json(3, &format!("keelway write {lot} more --key cheat"))["reason"], "revoked");
    }
    assert_eq!(
        shell.ok("keelway ns closing extended --json | jq .closes_at"),
        shell.ok("jq .closes_at closing.json")
    );
    shell.ok("keelway write placed more && keelway write hex more && keelway write recovered more");
    assert_eq!(shell.data("keelway pipe recovered --cursor place --exec cat"), ["more"]);
    shell.fails(6, "keelway pipe recovered --cursor lost-place --exec cat", "era 1");
    assert_eq!(shell.json(5, "keelway write frozen more")["reason"], "frozen");
    shell.ok("keelway ns resume frozen && keelway write frozen more");
    assert_eq!(shell.data("keelway read frozen"), ["kept", "more"]);
}

fn places_go_on(archive: &str) {
    let shell = Shell::offline();
    let _node = open(&shell, archive);
    for place in ["lot --cursor place", "--app house --cursor places", "--app house --group mail"] {
        assert_eq!(shell.data(&format!("keelway pipe {place} --exec cat")), ["late"], "{place}");
    }
    assert_eq!(shell.json(0, "keelway verify backup.kwb")["namespaces"], 4);
    shell.ok("keelway export lot --backup backup.kwb --out export; grep -q early export");
}

#[test]
fn a_very_long_invitation_of_0_2_0_outlasts_the_upgrade() {
    keeps_long_invitations("0.2.0-long-invitation", &["small", "big", "late"]);
}

#[test]
fn a_very_long_invitation_of_0_2_0_outlasts_an_upgrade_by_way_of_0_3_0() {
    keeps_long_invitations("0.3.0-long-invitation", &["small", "big"]);
}

#[test]
fn a_copy_of_each_release_waits_unless_it_has_departed_and_then_opens_whole() {
    for release in ["0.1.0", "0.2.0", "0.3.0", "0.4.0"] {
        let unpack = |flags| {
            let (shell, folder) = (Shell::offline(), concat!(env!("CARGO_MANIFEST_DIR"), "/tests/released"));
            shell.ok(&format!("tar {flags} -xzf '{folder}/{release}.tar.gz'"));
            shell
        };
        let shell = unpack("");
        let arrive = "timeout 30 keelway node run --config home/dev/node1/node.toml --notes notes --arrive";
        shell.fails(1, arrive, "keelway node depart");
        // Its data is still there for a recovery.
        shell.ok("keelway node backup copy.kwb --config home/dev/node1/node.toml && keelway verify copy.kwb");
        let shell = unpack("");
        let _node = start(&shell, "");
        shell.ok("for try in $(seq 200); do grep -q 'data is a copy' log && exit; sleep 0.3; done; false");
        shell.fails(4, "keelway write auction early --key bob --timeout 1s --expect-seq 1", "");
        let shell = unpack("-m");
        shell.ok("cd home/dev/node1; rm -f data/origin; keelway node depart --config node.toml");
        shell.ok("cd home/dev/node1; sleep 0.05; mv data departed; cp -a departed data");
        let (mut node, address) = start(&shell, "--arrive");
        node.await_ready(address);
        is_whole(&shell);
    }
}

#[test]
fn a_policy_that_lost_such_an_invitation_and_grew_under_0_3_0_is_mended() {
    keeps_long_invitations("0.3.0-grown-invitation", &["small", "big", "new"]);
}

fn keeps_long_invitations(archive: &str, lots: &[&str]) {
    let shell = Shell::offline();
    let _node = open(&shell, archive);
    shell.ok("keelway verify export");
    for lot in lots {
        shell.ok(&format!("keelway write {lot} again --key guest; keelway ns policy {lot}"));
        shell.ok(&format!("keelway export {lot} --out {lot}; keelway verify {lot}"));
    }
}

fn open(shell: &Shell, release: &str) -> Running {
    shell.ok(&format!("tar -xzmf '{}/tests/released/{release}.tar.gz'", env!("CARGO_MANIFEST_DIR")));
    // The archive stands for a folder that is upgraded in place. With its mark it would be a backup.
    shell.ok("rm -f home/dev/node1/data/origin");
    let (mut node, address) = start(shell, "");
    node.await_ready(address);
    node
}

/// Runs the unpacked node, and gives its address.
fn start(shell: &Shell, flags: &str) -> (Running, SocketAddr) {
    let [clients, admin] = shell.free_addresses();
    shell.ok(&format!("sed -i 's|^nodes = .*|nodes = [\"http://{clients}\"]|' home/profiles/dev.toml"));
    shell.ok(&format!(
        r#"sed -i '/^\[admin]/,/^listen/s/^listen = .*/listen = "{admin}"/' home/dev/node1/node.toml"#
    ));
    let node = shell.start(&format!(
        "keelway node run --config home/dev/node1/node.toml --notes \"$PWD/notes\" --log-level warn 2>log \
         --clients-listen {clients} --peers-listen 127.0.0.1:0 --admin-listen {admin} {flags}"
    ));
    (node, clients)
}

fn opens_whole(release: &str) {
    let shell = Shell::offline();
    let _node = open(&shell, release);
    is_whole(&shell);
}

fn is_whole(shell: &Shell) {
    let read = r#"for read in auction "trimmed --from 80" own; do keelway read $read --json; done"#;
    assert_eq!(shell.ok(read), shell.ok("cat entries.json"));
    shell.fails(5, "keelway read trimmed --from 2", "80");
    assert_eq!(shell.json(0, "keelway write auction first --key alice --id order-1")["seq"], 3);
    assert_eq!(shell.json(3, "keelway write auction again --key alice")["outcome"], "refused");
    assert_eq!(shell.json(0, "keelway write auction more --key bob")["seq"], 306);
    shell.ok("keelway verify export && keelway verify receipt");
}

/// In each of three namespaces, two members had dropped entries 1 to 23, and the third had dropped none.
/// The script runs in a network namespace of its own, where the roster's ports are free.
#[test]
fn the_floors_that_members_of_0_2_0_reached_alone_become_one() {
    let (shell, folder) = (Shell::offline(), concat!(env!("CARGO_MANIFEST_DIR"), "/tests/released"));
    shell.ok(&format!("tar -xzmf '{folder}/0.2.0-floors.tar.gz'"));
    let firsts = shell.ok(&format!("unshare --map-root-user --net bash '{folder}/read-floors.sh'"));
    assert_eq!(Vec::from_iter(firsts.lines()), ["24"; 12]);
}

/// Its terms are above 2^32, and one child was born before the restore and one after it.
#[test]
fn a_network_that_0_4_0_restored_opens_whole_and_can_be_recovered() {
    let (shell, folder) = (Shell::offline(), concat!(env!("CARGO_MANIFEST_DIR"), "/tests/released"));
    shell.ok(&format!("tar -xzmf '{folder}/0.4.0-restored.tar.gz'"));
    shell.ok(&format!(
        "unshare --map-root-user --net bash '{folder}/read-restored.sh' >log 2>&1 || ! tail -n 30 log >&2"
    ));
}

#[test]
fn an_overseen_lot_of_09b51ef6_is_foreign_until_it_is_rotated_and_listed() {
    let shell = Shell::offline();
    let _node = open(&shell, "09b51ef6-rooms");
    let (ban, read) = ("keelway app revoke house bidder", "keelway read --app house");
    for lot in ["sellers-lot", "second-lot"] {
        let ns = shell.ok(&format!("keelway ns show {lot} --json | jq -r .ns"));
        names(&shell, ban, &ns);
        names(&shell, read, &ns);
        shell.ok(&format!("keelway grant {lot} seller --role admin --key seller"));
        shell.ok(&format!("keelway ns rotate {lot} dev --key seller"));
        shell.ok(&format!("keelway ns create {lot} --app house --accept-era 1"));
    }
    shell.ok(&format!("{ban}; {read}"));
    assert_eq!(shell.json(3, "keelway write sellers-lot more --key bidder")["reason"], "revoked");
    shell.ok("keelway key new next; keelway ns rotate house next --app");
    shell.exits(5, "keelway read sellers-lot");
}
