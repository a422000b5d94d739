"""A node is retired, and its replacement takes its name, as the roster allows. `ok-to-stop NAME` must answer for the replacement.

With --control the replacement has another name.
"""

from operatorkit import *

with Network(4, ("--no-tickets", "--members", "3")) as net:
    n1, n2, n3, n4 = net.nodes
    ns = net.create("orders")
    # The fault needs the new key to sort after the old one, which is so for half of all keys.
    old = min(net.nodes, key=key_of)
    others = [node for node in net.nodes if node is not old]
    old.stop(signal.SIGKILL)
    name = "spare" if CONTROL else old.name
    net.ok("node", "retire", old.name, "--key", f"op-{old.name}", "--timeout", "30s")
    new = join(net, "new", operator=f"op-{old.name}", site=old.name, called=name)
    while key_of(new) < key_of(old):
        net.ok("node", "retire", key_of(new), "--key", f"op-{old.name}", "--timeout", "30s")
        name = f"spare{len(net.nodes)}" if CONTROL else name
        new = join(net, f"new{len(net.nodes)}", operator=f"op-{old.name}", site=old.name, called=name)
    time.sleep(1)
    net.ok(
        "ns", "move", ns, "--to", f"{key_of(new)},{others[0].name},{others[1].name}", "--config", configs(net), limit=60
    )
    wait(lambda: net.run("status")[1][0]["degraded"] == 0, 15)
    others[0].stop()
    by_key = net.text("node", "ok-to-stop", key_of(new))
    by_name = net.text("node", "ok-to-stop", name)
    print("by key: ", by_key[:2], "\nby name:", by_name[:2])
    by_key[0] == 5 or setup_failed("the replacement is not needed")
    write = None
    if by_name[0] == 0:
        new.stop()
        write = net.run("write", ns, "x", "--node", others[1].url)[0]
finish(
    by_name[0] == 0,
    f"`ok-to-stop {name}` exits {by_name[0]}, and {by_key[0]} for that node's key; a write after the approved stop exits {write}",
)
