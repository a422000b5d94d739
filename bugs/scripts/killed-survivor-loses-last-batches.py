"""A recovery must keep the saved writes that a survivor has on its disk.

Twenty writes and a revocation are saved, and a second later the power is cut on all three nodes. Only the leader keeps its disk.
With --give-up two nodes keep theirs, and the plan gives their committee up. With --control the one survivor keeps running.
"""

from restorekit import *

GIVES_UP = "--give-up" in sys.argv and not CONTROL
with Network(3, ("--no-tickets", "--members", "3")) as net:
    net.create("orders")
    net.key("bob")
    net.ok("grant", "orders", "bob")
    time.sleep(7)  # A checkpoint passes.
    leader = net.leader("orders")
    lost = [node for node in net.nodes if node is not leader][GIVES_UP:]
    save(net, "saved", 20)
    last = net.ok("revoke", "orders", "bob")[0]["seq"]
    time.sleep(1)
    down = lost if CONTROL else net.nodes
    cut_power(down)
    power_on(down, on_new_disks=lost)
    print("the plan:", recover(net, flags=["--give-up", "00/0"] * GIVES_UP))
    kept = net.ok("read", "orders", "--timeout", "20s")[-1]["seq"]
    net.ok("ns", "resume", "orders", "--timeout", "20s")
    code = net.text("write", "orders", "revoked", "--key", "bob")[0]
    archives = list(net.home.glob("*/data/archive/*"))
finish(
    kept < last,
    f"{kept} of {last} saved entries are kept, with {len(archives)} archives, and the revoked key's write exits {code}",
)
