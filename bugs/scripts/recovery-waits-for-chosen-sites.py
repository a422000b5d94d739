"""A recovery must not seat a namespace elsewhere while no node at its sites answers, and must say so.

There are six nodes, each at a site of its own. A namespace names the three that hold no other seat, and those are lost
after a backup. With --control the namespace names no sites, and is only moved there.
"""

from connectorskit import *
from decreekit import *

with Network(3, THREE, repair(balance=False)) as net:
    lot = net.create("lot")
    far = apart(net, lot)
    CONTROL or net.ok("ns", "set", lot, "--sites", ",".join(node.name for node in far))
    net.ok("write", lot, "the bidder's home address")
    time.sleep(2)
    backup = back_up(net, far[0])
    for node in far:
        node.stop()
    lost = [flag for node in far for flag in ("--lost", node.name)]
    code, _, why = plan(net, backup, *lost)
finish(
    code != 0 if CONTROL else code == 0 or "no node there can take a seat" not in why, f"the plan exits {code}: {why}"
)
