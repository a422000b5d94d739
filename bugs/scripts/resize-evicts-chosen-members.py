"""An operator has moved a namespace to three nodes of its own with `ns move`. The app then asks for five members, and later for three again.
The committee shrinks by letting two of the chosen nodes go, and stays pinned on the two that nobody chose. No fault, default settings.

With --control the app asks only for three."""

from operatorkit import *

with Network(3) as net:
    ns = net.create("orders", "--own-committee")
    net.ok("write", "orders", "one")
    chosen = [join(net, f"fra{number}", operator="op-fra", site="fra") for number in range(1, 4)]
    names = {node.name for node in chosen}
    members = lambda: set(net.ok("ns", "show", ns, "--timeout", "30s")[0]["members"])
    net.ok("ns", "move", ns, "--to", ",".join(names), "--config", configs(net), limit=90)
    for size in () if CONTROL else (5, 3):
        net.ok("ns", "set", ns, "--members", size)
        wait(lambda: len(members()) == size, 60) or setup_failed(f"it did not come to {size} members")
        time.sleep(12)
    if CONTROL:
        net.ok("ns", "set", ns, "--members", 3)
        time.sleep(40)
    now = members()
    held = [one for node in running(net) for one in node.status()["replicas"] if len(one["committee"]) > 60]
finish(
    now != names,
    f"{sorted(names)} were chosen and are well; the members are {sorted(now)}; pinned is {held[0]['pinned']}",
)
