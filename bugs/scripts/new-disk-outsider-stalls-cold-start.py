"""After a power cut the network must serve, or `status` must not ask for a node that is already running.

Four nodes lose power, and the one outside the roster's committee returns on a new disk. With --control it keeps its disk.
"""

from restorekit import *

with Network(4, ("--no-tickets", "--members", "3")) as net:
    net.create("orders")
    save(net, "saved", 1)
    settle(net, "at first")
    members = net.ok("ns", "show", net.id)[0]["members"]
    (outsider,) = (node for node in net.nodes if node.name not in members)
    cut_power(net.nodes)
    power_on(net.nodes, on_new_disks=[] if CONTROL else [outsider])
    serves = wait(lambda: net.text("status")[0] == 0, 20)
    said = net.text("status")[1]
    print(said)
    if not serves:
        for node in net.nodes:
            net.text("node", "vouch", "--config", node.config)
        print("after vouching, a write exits", net.text("write", "orders", "later", "--timeout", "20s")[0])
is_misled = f"start those, such as {outsider.name}" in said
finish(not serves and is_misled, f"the network serves: {serves}; `status` asks for a running node: {is_misled}")
