"""The present stewards can recover a network, even if no backup and no node knows that they are.

After the nightly backup the steward's key is rotated, and the former key is destroyed. Every node then loses its disk.
With --control the backup is made after the rotation.
"""

from decreekit import *

with Network(3, THREE, STILL) as net:
    net.create("orders")
    saved = save(net, "old", 5)
    files = [] if CONTROL else nightly(net, net.nodes[:1])
    net.ok("ns", "rotate", net.id, net.key("successor"), "--key", "steward")
    (net.home / "home/keys/steward.key").unlink()
    time.sleep(3)
    net.ok("read", "orders")
    files = files or nightly(net, net.nodes[:1])
    cut_power(net.nodes)
    power_on(net.nodes, on_new_disks=net.nodes)
    code, _, why = make_plan(net, files, "--key", "successor")
    code and finish(True, f"`recover plan` exits {code}: {why}")
    (why := carry_out(net, "orders", steward="successor")) and finish(True, why)
    demand(net, saved, "after the recovery")
finish(False, "the successor has recovered the network")
