"""Two nodes that `ok-to-stop` has let go must not come to be a majority of one committee while that yes holds.

The operators of a member and of a node with no seat each get a yes. Another member is then drained, so the second node takes
its seat, and both stop within their minute. With --control they ask after the move.
"""

from connectorskit import *

with Network(3, ("--no-tickets", "--members", "3"), repair(balance=False, review_every="2s")) as net:
    n1, n2, n3 = net.nodes
    net.create("orders")
    spare = join(net, "spare")

    def drain() -> None:
        net.ok("node", "drain", n3.name, "--key", f"op-{n3.name}")
        wait(lambda: not n3.status()["replicas"], 40)

    CONTROL and drain()
    began = time.monotonic()
    told = [node for node in (n1, spare) if net.text("node", "ok-to-stop", node.name)[0] == 0]
    CONTROL or drain()
    for node in told:
        node.stop()
    time.monotonic() - began < 60 or setup_failed("the minute has passed")
    code = net.text("write", "orders", "a bid", "--node", n2.url, "--timeout", "20s")[0]
finish(code != 0, f"{[node.name for node in told]} were told yes and stopped; a write then exits {code}")
