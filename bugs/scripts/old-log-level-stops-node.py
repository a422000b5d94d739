"""Three nodes of 0.3.0 run with log.level = "info,keelway_node::peers", which logs as `info` does, and everything of that one module. They are upgraded as
CHANGELOG.md says. They must start. With --control the level is "info,keelway_node::peers=trace", which means the same."""

from operatorkit import *

NEW, LEVEL = fieldnet.BIN, "info,keelway_node::peers" + "=trace" * CONTROL
use_binary(os.environ.get("KEELWAY_LAST_BIN") or setup_failed("set KEELWAY_LAST_BIN"))


def set_level(node):
    node.config.write_text(node.config.read_text().replace('level = "info"', f'level = "{LEVEL}"'))
    LEVEL in node.config.read_text() or setup_failed("the level is not set")


with Network(3, before_start=set_level) as net:
    net.create("lot"), net.ok("write", "lot", "a bid")
    logged = {word: sum(node.log().count(f" {word} ") for node in net.nodes) for word in ("INFO", "DEBUG")}
    for node in net.nodes:
        node.stop()
    use_binary(NEW)
    started = [bool(node.start()) for node in net.nodes]
    said = net.nodes[0].log().strip().split("\n")[-1]
    write = net.text("write", "lot", "another", "--timeout", "10s")[0]
finish(
    not all(started),
    f"0.3.0 logged {logged}; after the upgrade, started: {started}, a write exits {write}, and the log ends {said[-150:]!r}",
)
