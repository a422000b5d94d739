"""`ok-to-stop` says yes to a member and to the newcomer that is about to get a vote, and the committee then stops.

n3 is drained, and n4 copies its seat over a link of 40 Mbit/s. Meanwhile the operators of n1 and n4 each ask, and each stops its
node within the minute for which a yes holds. With --control they ask after the move.
"""

from hostkit import *
from operatorkit import repair, setup_failed

with Network(size=3, before_start=repair(balance=False, review_every="2s")) as net:
    n1, n2, n3 = net.nodes
    net.create("orders")
    net.ok("write", "orders", "--lines", stdin=("x" * 500_000 + "\n") * 80)
    net.nodes.append(n4 := Host(net, "n4"))
    net.ok("operator", "admit", net.key("op-n4"), "--key", "steward")
    n4.init("--network", net.id, "--join", n1.url)
    net.ok("node", "add", n4.folder / "card.toml", "--key", "op-n4")
    n4.start()
    shape({node: 40 for node in (n1, n2, n3)})
    net.ok("node", "drain", "n3", "--key", "op-n3")
    wait(lambda: n4.status()["replicas"], 20) or setup_failed("n4 got no seat")
    has_moved = lambda: wait(lambda: not n3.status()["replicas"], 45) or setup_failed("the move did not end")
    if CONTROL:
        has_moved()
    began = time.monotonic()
    told = [node for node in (n1, n4) if net.text("node", "ok-to-stop", node.name)[0] == 0]
    has_moved()
    for node in told:
        node.stop()
    took = time.monotonic() - began
    took < 60 or setup_failed("the minute has passed")
    code = net.text("write", "orders", "a bid", "--node", n2.url)[0]
    print(net.text("status", "--node", n2.url)[1])
finish(
    code != 0,
    f"{[node.name for node in told]} were told yes and stopped within {took:.0f} s; a write then exits {code}",
)
