"""Namespaces that ask for a committee of their own never get it, if the shared committee changes its leader before their turn.

Three nodes with default settings. 1,500 namespaces are created with --own-committee. When the command has returned, the leader is
restarted with SIGTERM. With --control it is not.
"""

from quorumkit import *

COUNT = 1500
with cluster(3) as net:
    head = need(wait(lambda: leader_of(net, "00/0"), 10), "a leader")
    lots = [
        one["ns"]
        for one in net.ok("ns", "create", "-", "--own-committee", stdin="".join(f"lot{i}\n" for i in range(COUNT)))
    ]
    if not CONTROL:
        head.stop()
        need(head.start(), "the restart")
    lacking = lambda: {ns + "/256" for ns in lots} - {name for node in net.nodes for name in seats(node)}
    wait(lambda: not lacking(), 45)
    left = lacking()
    if left:
        one = min(left)
        net.ok("ns", "show", one[:64])
        print("one of them gets its committee once somebody asks for it:", wait(lambda: one not in lacking(), 10))
    print("status exits", net.text("status")[0])
finish(
    bool(left), f"{len(left)} of {COUNT} saved namespaces that ask for a committee of their own have none after 45 s"
)
