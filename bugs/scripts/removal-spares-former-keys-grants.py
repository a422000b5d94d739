"""An operator that has once changed its key can write to the roster for ever after its removal.

Promise: `operator remove` bars an operator for ever (docs/operators.md), and its grants fall with it.

Steps: an operator joins with one node, and grants a second key of its own. The stewards replace its key, and later remove it.
It passes if neither the node's key nor the other can write to the roster, which nobody can trim. With --control the key is
not replaced.

Cause: `succession` (crates/roster/src/record.rs) revokes the former key with its grants standing, and `dismissal` names only the
present key. `operator remove` refuses the former one."""

from decreekit import *

with Network(3, THREE, STILL) as net:
    node = join(net, "dune", drained=True)
    new = net.key("next")
    net.ok("grant", net.id, net.key("other"), "--key", node.operator)
    shutil.copy(node.folder / "node.key", net.home / "home/keys/node.key")
    CONTROL or net.ok("operator", "rotate", node.operator, "next", "--key", "steward")
    net.ok("operator", "remove", node.operator if CONTROL else new, "--key", "steward")
    writers = [key for key in ("node", "other") if net.text("write", net.id, "x" * 100_000, "--key", key)[0] == 0]
    finish(bool(writers), f"after the removal, these of its keys add 100 kB to the roster: {writers}")
