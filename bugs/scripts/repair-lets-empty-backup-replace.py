"""A change of members since the last backup must not let the nightly job destroy the last copy of saved writes.

A namespace's three members are backed up. One gets a new disk and its seat back, and then all three lose their disks.
They start with --new-disk, and the nightly job runs again. With --control no disk is replaced in between.
"""

from restorekit import *

with Network(3, ("--no-tickets", "--members", "3"), repair(balance=False)) as net:
    site = [join(net, f"n{number}") for number in (4, 5, 6)]
    net.create("orders")
    move_namespace(net, "orders", site)
    saved = save(net, "saved", 20)
    settle(net, "after the move")
    time.sleep(2)
    for node in net.nodes:
        back_up(net, node)
    if not CONTROL:
        new_disk(site[0])
        settle(net, "after a new disk")
    members = net.ok("ns", "show", "orders")[0]["members"]
    lost = [node for node in net.nodes if node.name in members]
    cut_power(lost)
    power_on(lost, on_new_disks=lost)
    time.sleep(5)
    for node in net.nodes:
        net.text("node", "backup", f"{node.name}.kwb", "--config", node.config, "--replace")
    net.ok("recover", "plan", *net.home.glob("*.kwb"), "--out", "plan", "--timeout", "4s")
    net.ok("sign", "plan", "--key", "steward")
    net.ok("recover", "apply", "plan", "--timeout", "20s")
    kept = read_at(net, net.nodes[0], seconds=20) or {}
finish(kept != saved, f"{len(kept)} of {len(saved)} saved writes are recovered")
