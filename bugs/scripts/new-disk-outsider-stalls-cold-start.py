"""After a power cut the network must serve, or `status` must name the cause and a cure that works.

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
    is_told = f"new disks, such as {outsider.name}" in said and "Run `keelway node vouch`" in said
    if not serves:
        for node in [node for node in net.nodes if node is not outsider]:
            net.text("node", "vouch", "--config", node.config)
    saves = net.text("write", "orders", "later", "--timeout", "20s")[0] == 0
finish(
    not (saves and (serves or is_told)),
    f"the network serves by itself: {serves}; `status` names the new disk: {is_told}; a write is then saved: {saves}",
)
