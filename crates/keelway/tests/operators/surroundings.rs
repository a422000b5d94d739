//! A node on a host whose disk, uptime or names mislead it.

use crate::shell::Shell;
use serde_json::json;

const RUN: &str = "keelway node run --config home/dev/node1/node.toml --notes notes";

fn stopped() -> Shell {
    let shell = Shell::offline();
    shell.ok(
        "keelway dev --detach --nodes 1; keelway ns create room; keelway write room sealed; keelway dev stop",
    );
    shell
}

#[test]
fn one_failed_read_does_not_cost_a_node_its_disk() {
    let shell = stopped();
    let segment = shell.ok("ls $PWD/home/dev/node1/data/journal/0*.segment | tail -n 1");
    let strace =
        format!("strace -f -qq -o calls -P {segment} -e trace=pread64 -e inject=pread64:error=EIO:when=1");
    shell.fails(1, &format!("{strace} timeout 60 {RUN} --new-disk"), "no damage was found");
    assert_eq!(shell.ok("grep -c INJECTED calls"), "1");
}

#[test]
fn a_node_flushes_a_copy_of_its_data_before_it_runs_on_it() {
    let shell = stopped();
    let data = shell.ok("realpath home/dev/node1/data");
    // The second copy is like one of an earlier release that has lost its files' times.
    for copy in ["cp -a", "rm old/origin; cp -r"] {
        shell.ok(&format!("rm -rf old; mv {data} old; {copy} old {data}"));
        let files = shell.ok(&format!("find {data}/journal {data}/tables {data}/label {data}/index"));
        // The node ends at its first socket, which is before it can answer anybody.
        let strace = "strace -f -qq -y -o calls -e trace=fsync,listen -e inject=listen:error=EADDRINUSE";
        shell.fails(1, &format!("{strace} timeout 60 {RUN}"), "peers.listen");
        let calls = shell.ok("cat calls");
        files.lines().for_each(|file| assert!(calls.contains(&format!("<{file}>")), "{file}: {calls}"));
    }
}

#[test]
fn a_containers_own_uptime_is_no_jump_of_the_clock() {
    let shell = stopped();
    for uptime in ["9000000.00", "1.00"] {
        shell.ok(&format!("echo {uptime} 1.00 >uptime"));
        let _node = shell.start(&format!(
            "unshare --map-root-user --mount sh -c 'mount --bind uptime /proc/uptime && exec {RUN} 2>>home/dev/node.log'"
        ));
        shell.ok("keelway write room more");
        assert_eq!(shell.json(0, "keelway status")["clock_faults"], json!([]));
    }
}

#[test]
fn peers_get_past_a_names_first_address() {
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/operators/two-addresses.sh");
    Shell::offline().ok(&format!("unshare --map-root-user --net --mount bash '{script}'"));
}

#[test]
fn a_disk_that_is_short_of_inodes_counts_as_full_and_the_doctor_says_why() {
    let shell = Shell::offline();
    let script = "ip link set lo up; mkdir data; mount -t tmpfs -o size=3g,nr_inodes=32,mode=700 tmpfs data
        keelway key new acme
        keelway node init --name a --site a --operator acme --notes notes --peers-advertise 127.0.0.1:7401
        keelway network found card.toml --stewards acme
        keelway node doctor --timeout 1s
        keelway node run &
        timeout 60 sh -c \"until curl -s 127.0.0.1:7402/metrics | grep ^keelway_disk_free_bytes; do sleep 0.1; done\"
        kill $!";
    let said = shell.ok(&format!("unshare --map-root-user --net --mount bash -c '{script}'"));
    assert!(said.contains("inodes free") && said.ends_with("keelway_disk_free_bytes 0"), "{said}");
}

#[test]
fn as_a_containers_first_process_every_command_ends_on_a_signal() {
    let shell = Shell::with_network(3);
    let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    shell.ok(&format!(
        "keelway ns create bids; keelway key new acme; mkfifo lines
         keelway node init --name a --site a --operator acme --notes notes --peers-advertise 127.0.0.1:1 \
             --network $(printf %064d 1) --join http://{}",
        silent.local_addr().unwrap()
    ));
    for command in ["proxy", "write bids --lines <>lines", "read bids --follow", "node run"] {
        let first = shell
            .start(&format!("bash -c 'echo $$ >pid; exec unshare --map-root-user --pid --fork --kill-child keelway {command} >said'"));
        shell.ok("timeout 60 bash -c 'until [ -s pid ]; do sleep 0.02; done'");
        let child = format!("$(xargs </proc/{0}/task/{0}/children)", shell.ok("cat pid; rm pid"));
        let catches_term = format!("grep -qsE \"^SigCgt:.*[4-7c-f]...$\" /proc/{child}/status");
        shell.ok(&format!("timeout 60 bash -c 'until {catches_term}; do sleep 0.02; done'; kill {child}"));
        assert_eq!(first.finish().1, Some(143), "{command}");
    }
}

#[test]
fn a_node_listens_at_an_advertised_host_that_has_only_ipv6() {
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/operators/ipv6.sh");
    for host in ["[fd00:9::1]", "six.test"] {
        Shell::offline().ok(&format!("unshare --map-root-user --net --mount bash '{script}' '{host}'"));
    }
}
