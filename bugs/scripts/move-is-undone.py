"""`ns move` says "moved", and the members then "stay its members until one must be replaced". Default settings.

An operator moves a namespace to its own three nodes while one of the namespace's old members is down.
With --control that member is up.
"""

from operatorkit import *

with Network() as net:
    ns = net.create("orders", "--own-committee")
    net.ok("write", "orders", "one")
    wait(lambda: net.ok("ns", "show", ns)[0]["own_committee"], 20) or setup_failed("no committee of its own")
    for name in ("fra1", "fra2", "fra3"):
        join(net, name, operator="op-fra", site="fra")
    time.sleep(25)
    show = lambda: net.ok("ns", "show", ns, "--timeout", "30s")[0]
    members = lambda: sorted(one if isinstance(one, str) else one["name"] for one in show()["members"])
    old = show()
    down = next(
        node for node in net.nodes if node.name in members() and node.name != old["leader"] and node.name[0] == "n"
    )
    if not CONTROL:
        down.stop()
        time.sleep(1)
    code, out, err = net.text("ns", "move", ns, "--to", "fra1,fra2,fra3", "--config", configs(net), limit=60)
    print("ns move:", code, out.strip(), err)
    code == 0 or setup_failed("the move failed")
    began = time.monotonic()
    if not CONTROL:
        down.start()
    left = wait(lambda: members() != ["fra1", "fra2", "fra3"], 45)
    took = time.monotonic() - began
    time.sleep(3)
    now = members()
    healthy = net.ok("status")[0]["down"] == []
finish(
    left,
    f"{took:.0f} s after `ns move` said 'moved to fra1, fra2, fra3', its members are {now}; all nodes answer: {healthy}",
)
