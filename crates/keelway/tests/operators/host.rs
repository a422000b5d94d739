//! A node among the other users, programs and limits of its host.

use crate::shell::{Running, Shell, text};
use std::net::TcpStream;

/// Stops the network, and runs its first node after `setup` in the same shell.
fn run_alone(shell: &Shell, setup: &str) -> Running {
    shell.ok("keelway dev stop");
    let node = shell.start(&format!(
        "bash -c '{setup}; echo $$ >pid; exec keelway node run --config home/dev/node1/node.toml --notes notes 2>log'"
    ));
    shell.ok("keelway ns show room");
    node
}

fn with_room() -> Shell {
    let shell = Shell::offline();
    shell.ok("umask 022; keelway dev --detach --nodes 1; keelway ns create room; keelway write room sealed");
    shell
}

#[test]
fn other_users_can_read_no_data_even_after_an_upgrade() {
    let shell = with_room();
    let modes = || shell.ok("cd home/dev/node1/data; stat -c %a . journal index admin.token | xargs");
    assert_eq!(modes(), "700 700 700 600");
    shell.ok("chmod -R go+rX home/dev/node1/data");
    let _node = run_alone(&shell, "umask 022");
    assert_eq!(modes(), "755 700 700 600");
}

#[test]
fn commands_need_the_token_and_metrics_do_not() {
    let shell = with_room();
    let admin = text(&shell.nodes()[0]["admin"]);
    let status = |flags: &str, path: &str| {
        shell.ok(&format!("curl -so /dev/null -w '%{{http_code}}' {flags} {admin}{path}"))
    };
    let token = shell.ok("cat home/dev/node1/data/admin.token");
    let shown = format!("-H 'Authorization: bearer {token}'");
    for path in ["/drain", "/vouch", "/move", "/carve", "/transfer", "/block", "/apps", "/may-write"] {
        assert_eq!(
            [status("-X POST", path), status("-H 'Authorization: Bearer '", path)],
            ["401"; 2],
            "{path}"
        );
    }
    for path in ["/metrics", "/status", "/livez", "/readyz"] {
        assert_eq!([status("", path), status("-H 'Host: rebound.example'", path)], ["200", "421"], "{path}");
    }
    assert_eq!(status(&shown, "/apps"), "200");
    shell.ok("keelway dev stop; keelway dev --detach; keelway node apps --config home/dev/node1/node.toml");
    assert_eq!(status(&shown, "/apps"), "401");
}

/// A folder that anybody can write in stands for another user's, which only root could make.
#[test]
fn links_that_wait_in_the_note_folder_neither_stop_a_node_nor_are_followed() {
    let shell = with_room();
    let folder = format!("keelway-{}", text(&shell.nodes()[0]["key"]));
    shell.ok(&format!(
        r#"mkdir -m 1777 notes; mkdir -m 777 notes/{folder}; echo precious >victim
           old=$(sed -n 's/^notes = "\(.*\)"/\1/p' home/dev/node1/node.toml)
           for note in $(ls $old/{folder}); do ln -s $PWD/victim notes/{folder}/$note; done"#
    ));
    for _ in 0..2 {
        let _node = run_alone(&shell, ":");
        shell.ok("keelway write room more");
        assert_eq!(shell.ok("cat victim; stat -c %a notes/*"), "precious\n777\n700");
    }
}

#[test]
fn idle_connections_are_turned_away_before_storage_runs_out_of_files() {
    let shell = with_room();
    let url = text(&shell.nodes()[0]["url"]);
    let peers =
        shell.ok(r#"sed -n '/^\[peers]/,/^listen/s/^listen = "\(.*\)"/\1/p' home/dev/node1/node.toml"#);
    let _node = run_alone(&shell, "ulimit -n 1024");
    shell.ok("mkfifo lines");
    let writer = shell.start("keelway write room --lines --json <lines");
    let mut lines = std::fs::File::create(shell.path("lines")).unwrap();
    let mut write = |bytes: usize| {
        std::io::Write::write_all(&mut lines, ("x".repeat(bytes) + "\n").as_bytes()).unwrap();
        assert_eq!(writer.next().unwrap()["outcome"], "saved");
    };
    write(1);

    rlimit::increase_nofile_limit(u64::MAX).unwrap();
    let dial = |address: &str| Vec::from_iter((0..1100).map(|_| TcpStream::connect(address).unwrap()));
    let _idle = [dial(url.trim_start_matches("http://")), dial(&peers)];
    // Enough to fill a segment of the journal, and so to need a new file.
    (0..70).for_each(|_| write(1_000_000));
}

#[test]
fn a_hang_up_does_not_end_a_node() {
    let shell = with_room();
    let _node = run_alone(&shell, ":");
    shell.ok("kill -HUP $(cat pid); keelway write room after");
}

#[test]
fn the_alpha_verifier_can_be_turned_off() {
    let shell = with_room();
    let _node = run_alone(&shell, "export KEELWAY_NO_IFMA=1");
    shell.ok("keelway write room checked; grep 'verifier=.AVX2 or portable' log");
}
