"""`node retire` with a node's former key says that the node is retired, and it goes on serving.

Promise: `node retire` removes a node for ever (docs/operators.md), and exit 0 means that it is done (docs/cli.md).

Steps: a node's key is replaced. Its operator later retires it by the key on the card that it was founded with. It passes if the
command fails, or the node is retired. With --control the key is not replaced.

Cause: `roster::find` (crates/ops/src/roster.rs) gives the former key's listing, which the change of key has marked retired, so
`set_standing` writes nothing. The answer then prints the name, which is the heir's too. `operator remove` refuses a former key."""

from decreekit import *

with Network(5, ("--no-tickets",), STILL) as net:
    node = net.nodes[0]
    key = key_of(node)
    join(net, "spare")
    settle(net, "at the start")
    CONTROL or net.ok("node", "rotate-key", "--config", node.config, "--key", "op-n1")
    code, out, why = net.text("node", "retire", key, "--key", "op-n1")
    rows = [line.split() for line in net.text("status", "--nodes")[1].split("\n")]
    standing = [row[3] for row in rows if row[:2] == ["n1", "op-n1"]]
    finish(
        code == 0 and "serving" in standing,
        f"it exits {code} with {last(out or why)!r}, and `status` lists n1 as {standing}",
    )
