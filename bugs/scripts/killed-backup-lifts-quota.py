"""A ticket's limit must hold after a recovery that brings the app's namespace back.

An app with a ticket for 200 KB creates its first namespace. A second later the power fails. The stopped nodes are backed
up, and recovered onto new disks. With --control the power fails ten seconds later.
"""

from decreekit import *

LIMIT = 200_000

with Network(3, ("--members", "3")) as net:
    ticket = net.ok("ticket", "issue", "me", "--key", "op-n1", "--max-size", f"{LIMIT}B")[0]["ticket"]
    net.ok("ticket", "use", ticket)
    time.sleep(7)
    net.create("orders")
    time.sleep(10 if CONTROL else 1)
    cut_power(net.nodes)
    files = nightly(net, net.nodes)
    power_on(net.nodes, on_new_disks=net.nodes)
    must_recover(net, files, resume=["orders"])
    _, results, _ = net.run("write", "orders", "--lines", stdin=("x" * 10_000 + "\n") * 300)
    saved = 10_000 * sum(result["outcome"] == "saved" for result in results)
finish(saved > LIMIT, f"under a limit of {LIMIT} bytes, {saved} are saved after the recovery")
