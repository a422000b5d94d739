"""`usage` must go on counting what a node has counted once that node is retired.

An app writes 1 MB. Its leader is replaced, retired and stopped. With --control it is only drained.
"""

from connectorskit import *

SIZE = 1_000_000

with Network(found=()) as net:
    (net.home / "app.ticket").write_text(net.text("ticket", "issue", net.me, "--key", "op-n1")[1])
    net.ok("ticket", "use", "app.ticket")
    net.create("lot")
    net.ok("write", "lot", stdin="x" * SIZE)
    counted = lambda: sum(total["written_bytes"] for total in net.run("usage")[1])
    wait(lambda: counted() >= SIZE, 20) or setup_failed("the write was not counted")
    reports = net.ok("usage")[0]["reports"]
    leader = next(node for node in net.nodes if reports[node.name]["written_bytes"] >= SIZE)
    join(net, "new")
    verb = "drain" if CONTROL else "retire"
    net.ok("node", verb, leader.name, "--key", f"op-{leader.name}", "--wait", "--timeout", "90s")
    CONTROL or leader.stop()
    wait(lambda: counted() >= SIZE, 20)
    left = counted()
finish(left < SIZE, f"the app wrote {SIZE} bytes, and `usage` counts {left}")
