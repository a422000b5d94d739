"""Two members are put back from backups that hold a lost child, beside a third that kept its disk. The committee never saves again.

Three nodes are backed up on Monday. `orders` gets a committee of its own and two entries, and they are backed up on Tuesday.
All are restored to Monday and confirmed, and twelve entries are saved, the last two being the lost ones, sent again.
n1 and n3 are then put back from Tuesday's backups and confirmed, as docs/operators.md says.
With --control Monday's backups are put back.
"""

from operatorkit import *

with Network(before_start=repair(review_every="2s", balance=False)) as net:
    n1, n2, n3 = net.nodes
    via = ("--node", n2.url)
    ns = net.create("orders", "--public")

    def settle(why):
        is_busy = lambda seat: seat["gated"] or seat["catching_up"] or seat["learners"] or seat["outgoing"]
        is_whole = lambda: all(
            seats and not any(map(is_busy, seats)) for seats in (node.status()["replicas"] for node in net.nodes)
        )
        wait(lambda: is_whole() and "and 0 lack" in net.text("status")[1], 60) or setup_failed("not healthy " + why)

    def back_up(name, how=signal.SIGTERM):
        for node in net.nodes:
            node.stop(how)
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

    def confirm(nodes):
        for node in nodes:
            net.ok("node", "confirm-restore", "--config", node.config)

    back_up("monday")
    net.ok("ns", "set", "orders", "--own-committee")
    wait(lambda: net.ok("ns", "show", "orders")[0]["own_committee"], 20) or setup_failed("no birth")
    time.sleep(2)
    for i in range(2):
        net.ok("write", "orders", f"order {i}", "--id", f"order-{i}")
    back_up("tuesday")
    put_back(net.nodes, "monday")
    confirm(net.nodes)
    settle("after the restore")
    write = lambda i: net.ok("write", "orders", f"order {i}", "--id", f"order-{i}")[0]["seq"]
    saved = {write(i): f"order {i}" for i in reversed(range(12))}

    put_back([n1, n3], "monday" if CONTROL else "tuesday")
    time.sleep(5)
    confirm([n1, n3])

    def read():
        code, entries, _ = net.run("read", "orders", "--timeout", "5s", *via)
        return {entry["seq"]: entry["data"] for entry in entries if entry.get("kind") == "data"}

    is_back = wait(lambda: net.text("status", *via)[0] == 0 and read() == saved, 60)
    print(net.text("status", *via)[1], "rejections:", [node.log().count("rejected a batch") for node in net.nodes])
    if not is_back:
        for node in net.nodes:
            node.stop(), node.start()
        confirm(net.nodes)
        print("restarting and confirming all helps:", bool(wait(lambda: read() == saved, 40)))
finish(not is_back, f"the saved writes can be read within 60 s: {bool(is_back)}")
