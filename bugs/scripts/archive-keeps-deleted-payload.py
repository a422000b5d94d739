"""A deleted namespace's payloads must leave the nodes' data folders, archives included.

A recovery omits a write, so the node that was named lost archives it when it returns. The owner then deletes the namespace.
With --control the write is made after that return, so no archive holds it.
"""

from chorekit import holds
from decreekit import *

MARK = "a secret payload"

with Network(3, THREE, STILL) as net:
    away, *emptied = net.nodes
    net.create("orders")
    save(net, "old", 5)
    files = nightly(net, emptied)
    CONTROL or save(net, MARK, 1)
    time.sleep(2)
    cut_power(net.nodes)
    power_on(emptied, on_new_disks=emptied)
    must_recover(net, files, "--lost", away.name, resume=["orders"])
    power_on([away])
    has_left = lambda: all(seat["generation"] >> 32 for seat in away.status()["replicas"])
    wait(has_left, 60) or setup_failed("the lost node keeps its old seat")
    CONTROL and save(net, MARK, 1)
    net.ok("ns", "delete", "orders", "--era", 1, "--timeout", "30s")
    left = lambda: {node.name: files for node in net.nodes if (files := holds(node, MARK))}
    wait(lambda: time.sleep(1) or not left(), 100)
    found = left()
finish(bool(found), f"after the deletion, and up to 100 s, the payload is in {found or 'no file'}")
