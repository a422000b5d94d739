"""Backing up a stopped node must not upgrade it.

One node of a network of 0.2.0 is stopped, backed up with the present command line, and started again with 0.2.0. It must
serve as before, whether or not the backup was refused. With --control there is no backup. After the upgrade itself, the
stopped node's backup must hold the writes. It needs KEELWAY_OLD_BIN.
"""

from chorekit import *

NEW, OLD = os.environ["KEELWAY_BIN"], os.environ.get("KEELWAY_OLD_BIN") or setup_failed("set KEELWAY_OLD_BIN")
use_binary(OLD)

with Network(3, THREE) as net:
    node, ns = net.nodes[0], net.create("orders")
    saved = save_marked(net, "saved", 20)
    node.stop()
    use_binary(NEW)
    code = None if CONTROL else nightly(net, node, net.home / "before.kwb")[0]
    use_binary(OLD)
    if not node.start() or read_at(net, node, seconds=20) != saved:
        finish(True, f"the backup exits {code}. Then 0.2.0 says {node.log().splitlines()[-1]}")
    upgrade(net, NEW)
    back_up_all_of(net, node, net.home / "running.kwb", ns, saved)
    node.stop()
    (safe := net.home / "safe").mkdir()
    nightly(net, node, safe / "n1.kwb")
    kept = most_kept(net, safe, ns, saved)
finish(
    kept < len(saved), f"0.2.0 starts again, and after the upgrade a backup holds {kept} of {len(saved)} saved writes"
)
