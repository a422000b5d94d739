"""ONE keyless connection sends one message of `Locate` queries about a PRIVATE namespace, and takes the answers as they come.

The namespace has been moved a few times, and the gateway is not on its committee. The queries are within the connection's
limits, so they may be answered or told "busy". No other committee may lose its leader for it.
--control: the same moves and writers, with 500 queries.  MOVES=N sets the moves.
"""

import stresslib
from fieldkit import *

COUNT, MOVES, WATCH_S = 500 if "--control" in sys.argv else 60_000, int(os.environ.get("MOVES", 9)), 20
with Network(4, found=("--no-tickets", "--members", "3")) as net:
    me = stresslib.Key(bytes.fromhex((net.home / "home/keys/me.key").read_text().strip()))
    target, gateway = bytes.fromhex(net.create("target")), net.nodes[3]
    for left in range(MOVES, 0, -1):
        net.ok(
            "ns",
            "move",
            "target",
            "--to",
            "n1,n2,n3" if left % 2 else "n1,n2,n4",
            *[part for node in net.nodes for part in ("--config", node.config)],
        )
    others = [bytes.fromhex(net.create(f"other {number}")) for number in range(8)]
    probes = [
        stresslib.Probe(net.nodes[number % 4].client, lambda ns=ns: me.write(ns, stresslib.data(b"x")), 0.05, 10)
        for number, ns in enumerate(others)
    ]
    time.sleep(3)
    marks, start, taken, peak = [len(node.log()) for node in net.nodes], time.monotonic(), [0], 0
    link = stresslib.Socket(gateway.client)

    def take():
        try:
            while True:
                taken[0] += len(link.message())
        except (OSError, ValueError):
            pass

    background(take)
    link.send(b"".join(stresslib.query(tag, target, b"\3") for tag in range(COUNT)))
    while time.monotonic() < start + WATCH_S and peak < 2500:
        time.sleep(0.1)
        for node in filter(Node.alive, net.nodes):
            peak = max(
                peak, int(Path(f"/proc/{node.child.pid}/status").read_text().split("RssAnon:")[1].split()[0]) // 1024
            )
    said = [line for node, mark in zip(net.nodes, marks) for line in node.log()[mark:].splitlines()]
    slowest = max(probe.stop().waits(start)[-1] for probe in probes)
broken = sum("too far behind" in line for line in said)
elections = sum(" leading committee" in line and " in term " in line for line in said)
finish(
    broken > 0,
    f"{COUNT} queries, sent once ({taken[0] >> 20} MiB of answers taken): {broken} links between nodes broke, "
    f"{elections} new leaders, the slowest write to another namespace took {slowest:.0f} ms, largest node {peak} MiB",
)
