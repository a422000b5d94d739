"""A move since the last backup must not let the nightly job destroy the last copy of saved writes.

Every node is backed up. A namespace moves to three other nodes, which then lose their disks and start with --new-disk.
The nightly job runs again before the recovery. With --control it does not.
"""

from restorekit import *

with Network(3, ("--no-tickets", "--members", "3"), repair(balance=False)) as net:
    site = [join(net, f"n{number}") for number in (4, 5, 6)]
    net.create("orders")
    move_namespace(net, "orders", net.nodes[:3])
    saved = save(net, "saved", 20)
    time.sleep(2)
    for node in net.nodes:
        back_up(net, node)
    move_namespace(net, "orders", site)
    settle(net, "after the move")
    time.sleep(15)
    cut_power(site)
    power_on(site, on_new_disks=site)
    time.sleep(5)
    for node in [] if CONTROL else net.nodes:
        print(*net.text("node", "backup", f"{node.name}.kwb", "--config", node.config, "--replace"))
    net.ok("recover", "plan", *net.home.glob("*.kwb"), "--out", "plan", "--timeout", "4s")
    net.ok("sign", "plan", "--key", "steward")
    net.ok("recover", "apply", "plan", "--timeout", "20s")
    kept = read_at(net, net.nodes[0], seconds=20) or {}
finish(kept != saved, f"{len(kept)} of {len(saved)} saved writes are recovered")
