"""`network upgrade --leave-behind` counts on a node that `ok-to-stop` has just let go, and committees lose their quorum.

Promises: "A yes from `ok-to-stop` holds for a minute or until the node restarts, and no other answer counts on that node
meanwhile", and `--leave-behind` stops only "nodes that every committee can spare" (docs/operators.md).

Steps: in a network of 0.6.0, two of three nodes run this release. The operator of one of them gets a yes from
`ok-to-stop`. The stewards raise the version with `--leave-behind`, and the operator reboots its node. It passes if the raise is
turned down, or a write is saved after the reboot. With --control the node has already stopped when the stewards ask.

Cause: `Laggards::judge` (crates/keelway/src/commands/operate/upgrade.rs) calls `stalls_without`, and neither reads nor leaves
the notices of `stop::ask`. The rebooted node then waits at the restart gate for the one that was left behind."""

import fieldnet
from decreekit import *

NEXT = fieldnet.BIN
use_binary(os.environ.get("KEELWAY_0_6_BIN") or setup_failed("set KEELWAY_0_6_BIN"))

with Network(3, THREE, STILL) as net:
    rebooted, other, laggard = net.nodes
    net.create("orders")
    use_binary(NEXT)
    for node in (rebooted, other):
        node.stop()
        node.start()
        settle(net, "after an upgrade")
    wait(lambda: net.text("node", "ok-to-stop", rebooted.name)[0] == 0, 30) or setup_failed("no yes from `ok-to-stop`")
    CONTROL and rebooted.stop()
    raised = net.text("network", "upgrade", "--leave-behind", "--key", "steward")[0]
    raised or wait(lambda: not laggard.alive(), 20) or setup_failed("the node that was left behind goes on")
    rebooted.stop()
    reboot_notes(rebooted)
    rebooted.start()
    written = net.text("write", "orders", "one", "--timeout", "30s")[0]
    finish(written != 0, f"the raise exits {raised}, and a write after the reboot exits {written}")
