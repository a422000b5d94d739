"""A payload that was deleted under 0.4.0 must leave the members' files after the upgrade.

With --control it is deleted after the upgrade. It needs KEELWAY_0_4_BIN.
"""

from chorekit import *

MARK, NEW = "a secret payload", os.environ["KEELWAY_BIN"]
use_binary(os.environ.get("KEELWAY_0_4_BIN") or setup_failed("set KEELWAY_0_4_BIN"))

with Network(3, THREE) as net:
    net.create("orders"), net.create("kept")
    save(net, "k" * 2000, 500, "kept")
    save(net, MARK, 1)
    delete = ("ns", "delete", "orders", "--timeout", "30s")
    CONTROL or net.ok(*delete)
    time.sleep(7)
    upgrade(net, NEW)
    CONTROL and net.ok(*delete)
    left = lambda: {node.name: files for node in net.nodes if (files := holds(node, MARK))}
    wait(lambda: time.sleep(1) or not left(), 100)
    found = left()
finish(bool(found), f"after the upgrade, and up to 100 s, the deleted payload is in {found or 'no file'}")
