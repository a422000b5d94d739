"""A node restarts in a container whose /proc/uptime starts afresh, as under lxcfs. No clock has moved, so none may be blamed.

With --control the file is left alone.
"""

from hostkit import *

with Network() as net:
    net.create("orders")
    node = net.nodes[0]
    node.stop()
    if not CONTROL:
        replace_file(net, "/proc/uptime", "1.00 1.00\n")
    node.start() or setup_failed("the node did not start")
    net.ok("write", "orders", "a bid")
    faults = node.status()["clock_faults"]
finish(bool(faults), f"the node reports these clock faults: {faults}")
