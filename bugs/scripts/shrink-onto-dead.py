"""A committee of five with two dead members shrinks onto those two, and so destroys its own majority for good.

Five nodes, default settings. Two die. The other three save writes. The owner then runs `ns set --members 3`.
With --control that command is left out.
"""

from quorumkit import *

with cluster(5, members=5) as net:
    ns = net.create("orders")
    net.ok("write", "orders", "first")
    head = net.leader(ns)
    dead = [node for node in net.nodes if node is not head][-2:]
    live = [node for node in net.nodes if node not in dead]
    own = lambda: [seat for node in live if (seat := seats(node).get(ns + "/256"))]
    for node in dead:
        node.stop(signal.SIGKILL)
    via = ("--node", head.url)
    seq = net.ok("write", "orders", "second", *via)[0]["seq"]
    if not CONTROL:
        net.ok("ns", "set", "orders", "--members", "3", *via)
    wait(lambda: any(len(seat["members"]) == 3 for seat in own()), 25)
    time.sleep(1)
    reads = lambda: any(line.get("data") == "second" for line in net.run("read", "orders", *via, "--timeout", "5s")[1])
    writes = lambda: net.run("write", "orders", "third", "--id", "third", *via, "--timeout", "5s")[0] == 0
    works = wait(lambda: reads() and writes(), 20)
    name = {status(node)["node"]: node.name for node in net.nodes if up(node)}
    seat = (own() or [seats(head)["00/0"]])[0]
    print(
        "members:",
        [name.get(key, "DEAD") for key in seat["members"]],
        "outgoing:",
        [name.get(key, "DEAD") for key in seat["outgoing"]],
    )
    cured = ""
    if not works:
        print(*(line for line in net.text("status", *via)[1].splitlines() if "quorum" in line), sep="\n")
        # All that an operator can do: replace the dead nodes, vouch, and restart.
        for node in dead:
            shutil.rmtree(node.folder / "data")
            node.start("--new-disk", "--join", head.url)
        for node in net.nodes:
            if node not in dead:
                node.stop(), node.start()
            net.run("node", "vouch", "--config", node.config)
        cured = (
            f"; after the two come back on new disks, and all are restarted and vouched for: {bool(wait(reads, 40))}"
        )
        print("another namespace takes a write:", net.run("ns", "create", "other")[0] == 0)
finish(
    not works,
    f"with 3 of its 5 members running on their own disks, entry {seq} can be read and a write is saved: {bool(works)}{cured}",
)
