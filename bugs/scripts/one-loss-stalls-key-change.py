"""A committee must outlast the loss of one member while another replaces its key, or else refuse the change.

That member is killed once the change of seats has begun. With --control it is killed after the command has ended.
"""

from restorekit import *

ends = {}
for size in (3, 5):
    with Network(size) as net:
        net.create("orders")
        node, lost, other, *_ = net.nodes
        command = net.spawn("node", "rotate-key", "--config", node.config, "--key", "op-n1")
        while command.poll() is None and (CONTROL or not other.status()["replicas"][0]["outgoing"]):
            pass
        lost.stop(signal.SIGKILL)
        ends[size] = net.text("write", "orders", "bid")[0]
        if not ends[size] and size == 5:
            ends["rotate-key"] = command.wait(60)
finish(any(ends.values()), f"by the committee's size, a write after the loss exits {ends}")
