"""One member of three is put back from a backup that holds an undone move, and the two that kept their disks drop their saved writes.

Six nodes are backed up on Monday. `orders` moves from n1,n2,n3 to n3,n4,n5, and they are backed up on Tuesday.
All are restored to Monday and confirmed, and five entries are saved. n3 alone is then put back from Tuesday.
n1 and n2 run, reach it, and go on saving, so `status` must not say that they have no quorum. The operator confirms n3.
With --control n3 is put back from Monday, and is confirmed too.
"""

from operatorkit import *

with Network(before_start=repair(review_every="2s", balance=False)) as net:
    n1, n2, n3 = net.nodes
    for number in 4, 5, 6:
        join(net, f"n{number}")
    ns = net.create("orders", "--public", "--own-committee")

    def settle(why):
        is_busy = lambda seat: seat["gated"] or seat["catching_up"] or seat["learners"] or seat["outgoing"]
        is_whole = lambda: not any(is_busy(seat) for node in net.nodes for seat in node.status()["replicas"])
        wait(lambda: is_whole() and "and 0 lack" in net.text("status")[1], 60) or setup_failed("not healthy " + why)

    def back_up(name):
        for node in net.nodes:
            node.stop()
        for node in net.nodes:
            shutil.copytree(node.folder / "data", node.folder / name)
            node.start()
        settle("after a backup")

    def put_back(nodes, name):
        for node in nodes:
            node.stop()
        for node in nodes:
            reboot_notes(node)
            shutil.rmtree(node.folder / "data")
            shutil.copytree(node.folder / name, node.folder / "data")
            node.start()

    def write(data):
        saved[net.ok("write", "orders", data, "--node", n1.url)[0]["seq"]] = data

    wait(lambda: net.ok("ns", "show", "orders")[0]["own_committee"], 20) or setup_failed("no birth")
    time.sleep(2)
    back_up("monday")
    net.ok("ns", "move", "orders", "--to", "n3,n4,n5", "--config", configs(net), "--timeout", "60s")
    for i in range(3):
        net.ok("write", "orders", f"lost {i}")
    back_up("tuesday")
    put_back(net.nodes, "monday")
    for node in net.nodes:
        net.ok("node", "confirm-restore", "--config", node.config)
    settle("after the restore")
    saved = {}
    for i in range(4):
        write(f"saved {i}")

    put_back([n3], "monday" if CONTROL else "tuesday")
    time.sleep(8)
    write("saved 4")
    is_misreported = "no quorum" in net.text("status")[1]
    net.ok("node", "confirm-restore", "--config", n3.config)
    time.sleep(12)
    entries = net.ok("read", "orders", "--node", n1.url, "--timeout", "10s")
    read = {entry["seq"]: entry["data"] for entry in entries if entry["kind"] == "data"}
    holders = [node.name for node in net.nodes if any(ns in seat["committee"] for seat in node.status()["replicas"])]
finish(
    read != saved or is_misreported,
    f"saved {saved}, read {read}. The committee is on {holders}. Said to have no quorum: {is_misreported}",
)
