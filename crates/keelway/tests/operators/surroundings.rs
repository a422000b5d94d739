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
