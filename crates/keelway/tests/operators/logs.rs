//! A node whose log is not being read.

use crate::shell::Shell;

#[test]
fn a_node_whose_log_is_a_full_pipe_serves_and_stops() {
    let shell = Shell::offline();
    shell.ok("keelway dev --detach --nodes 1; keelway ns create room; keelway dev stop; mkfifo log");
    let _node = shell.start(
        "bash -c 'exec 2<>log; dd if=/dev/zero of=log oflag=nonblock 2>/dev/null; \
         exec flock pid sh -c \"echo \\$\\$ >pid; exec keelway node run --config home/dev/node1/node.toml --notes notes\"'",
    );
    shell.ok("keelway write room served --timeout 60s");
    shell.ok("kill $(cat pid); flock --timeout 60 pid true");
}

#[test]
fn a_level_that_earlier_releases_took_does_not_stop_a_node() {
    let shell = Shell::offline();
    shell.ok("keelway dev --detach --nodes 1; keelway ns create room");
    for (level, warnings) in [("info,keelway_node::peers", "0"), ("warning", "1")] {
        shell.ok(&format!(
            r#"keelway dev stop; sed -i 's/^level = .*/level = "{level}"/' home/dev/node1/node.toml
               keelway dev --detach; keelway write room served"#
        ));
        assert_eq!(shell.run("grep -c 'log.level is' home/dev/node1/node.log").stdout.trim(), warnings);
    }
}
