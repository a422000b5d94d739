"""Two copies that hold an undone move wait beside the member that kept its disk. The operator mends them, and its writes are lost.

Four nodes are backed up on Monday. `orders` moves from n1,n2,n3 to n2,n3,n4, and they are backed up on Tuesday. All are restored to Monday and confirmed. Four entries are saved.
n2 and n3 are put back from Tuesday and confirmed, while n1 runs. They wait, and log that they need a backup from before the move. Both get Monday's, and are confirmed.
With --one only n2 does. With --reboot nothing is mended, and n1 is off for 35 s. With --control n4, which they have told of the move, gets Monday's too.
"""

from operatorkit import *

with Network(before_start=repair(review_every="2s", balance=False)) as net:
    n1, n2, n3 = net.nodes
    join(net, "n4")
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
    net.ok("ns", "move", "orders", "--to", "n2,n3,n4", "--config", configs(net), "--timeout", "60s")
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

    def confirm(nodes):
        for node in nodes:
            net.ok("node", "confirm-restore", "--config", node.config)

    put_back([n2, n3], "tuesday")
    confirm([n2, n3])
    time.sleep(8)
    all("has missed" in node.log() for node in (n2, n3)) or setup_failed("they are not overtaken")
    net.text("read", "orders", "--timeout", "2s")[0] == 4 or setup_failed("the committee does not wait")
    if "--reboot" in sys.argv and not CONTROL:
        n1.stop()
        time.sleep(35)
        n1.start()
    else:
        mended = net.nodes[1:] if CONTROL else [n2] if "--one" in sys.argv else [n2, n3]
        put_back(mended, "monday")
        time.sleep(3)
        confirm(mended)
    time.sleep(10)
    code, entries, _ = net.run("read", "orders", "--node", n1.url, "--timeout", "10s")
    read = {entry["seq"]: entry["data"] for entry in entries if entry.get("kind") == "data"}
    holders = [node.name for node in net.nodes if any(ns in seat["committee"] for seat in node.status()["replicas"])]
finish(
    "n1" not in holders or code == 0 and read != saved,
    f"saved {saved}. A read exits {code} with {read}. The committee is on {holders}",
)
