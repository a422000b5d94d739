"""A node is drained, and its seat moves to a newcomer that has never restarted. The copy takes over two minutes. Default settings.

The script evaluates `keelway_replicas_gated > 0` for 2m, the rule KeelwayGated of deploy/alerts.yml. With --control the copy is quick.
"""

from operatorkit import *


def behind_slow_link(node):
    relay = Relay(node.peer, up_bytes_per_s=None if CONTROL else 250_000)
    node.net.ok("node", "init", "--peers-advertise", f"127.0.0.1:{relay.port}", cwd=node.folder)


with Network() as net:
    ns = net.create("orders")
    net.ok("write", "orders", "--lines", stdin=("x" * 20_000 + "\n") * 1800)
    net.before_start = behind_slow_link
    n4 = join(net, "n4")
    net.ok("node", "drain", "n1", "--key", "op-n1")
    wait(lambda: seats(n4)["total"], 60) or setup_failed("the move did not begin")
    began = time.monotonic()
    wait(lambda: "\nkeelway_replicas_gated 0\n" in get(f"http://127.0.0.1:{n4.admin}/metrics")[1], 125)
    held, status = time.monotonic() - began, net.text("status")
    copied = n4.status()["counters"]["catch_up_bytes"]
finish(
    held > 120,
    f"the rule held for {held:.0f} s on the newcomer, which has copied {copied >> 20} MiB; status exits {status[0]}: {status[1].splitlines()[1]}",
)
