"""A private namespace is moved to one operator's three nodes. Later one of them gets a new disk. Default settings.

With --control that node only restarts.
"""

from operatorkit import *

with Network() as net:
    ns = net.create("orders")
    chosen = [join(net, f"fra{at}", operator="acme", site="fra") for at in (1, 2, 3)]
    time.sleep(30)
    net.ok("ns", "move", "orders", "--to", "fra1,fra2,fra3", "--config", configs(net))
    members = lambda: sorted(net.ok("ns", "show", ns)[0]["members"])
    time.sleep(15)
    pinned = [one["pinned"] for one in net.leader(ns).status()["replicas"] if one["committee"].startswith(ns)]
    pinned == [True] or setup_failed("the move was not pinned, which is move-is-undone")
    if CONTROL:
        chosen[2].stop()
        chosen[2].start()
    else:
        new_disk(chosen[2])
    time.sleep(40)
    now = members()
finish(
    now != ["fra1", "fra2", "fra3"], f"moved to fra1, fra2, fra3; with all of them healthy, the members are now {now}"
)
