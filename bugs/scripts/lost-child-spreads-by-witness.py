"""A member that is put back with a lost child hands that child's entries to another, and they replace saved writes.

Three nodes are backed up on Monday. `orders` gets a committee of its own and twelve entries, and they are backed up on Tuesday.
All are restored to Monday and confirmed. Five entries are saved. n2 keeps its disk from then on.
n3 is put back from Tuesday and n1 from Monday, and both are confirmed. n1 crashes as the committee elects, is put back again, and is confirmed again.
With --control n3 is put back from Monday.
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
    for i in range(12):
        net.ok("write", "orders", f"lost {i}")
    back_up("tuesday")
    put_back(net.nodes, "monday")
    confirm(net.nodes)
    settle("after the restore")
    saved = {net.ok("write", "orders", f"saved {i}")[0]["seq"]: f"saved {i}" for i in range(5)}
    root = lambda node: node.status()["replicas"][0]

    for node in net.nodes:
        node.stop()
    n2.start()
    put_back([n3], "monday" if CONTROL else "tuesday")
    put_back([n1], "monday")
    time.sleep(5)
    background(confirm, [n3, n1])
    end = time.monotonic() + 20
    while not root(n2)["leads"]:
        time.monotonic() < end or setup_failed("no election")
    n1.stop(signal.SIGKILL)
    wait(lambda: root(n3)["applied"] > 0 and root(n3)["last_index"] == root(n2)["last_index"], 10) or setup_failed(
        "n3 does not catch up"
    )
    wait(lambda: not root(n2)["leads"], 40) or setup_failed("n2 does not step down")
    put_back([n1], "monday")
    confirm([n1])
    wait(lambda: root(n2)["leads"] or root(n3)["leads"], 20)
    print("n3 leads:", root(n3)["leads"])
    time.sleep(10)

    def read(node):
        code, entries, why = net.run("read", "orders", "--timeout", "5s", "--node", node.url)
        return {entry["seq"]: entry["data"] for entry in entries if entry.get("kind") == "data"} or why

    reads = [read(node) for node in net.nodes]
    for leader in n1, n3:
        for node in running(net):
            admin(node, "/transfer", {"committee": f"{ns}/256", "to": key_of(leader)})
        time.sleep(3)
        reads += [read(node) for node in running(net)]
    print(
        net.text("status", *via)[1],
        "rejections:",
        [node.log().count("rejected a batch") for node in net.nodes],
        "running:",
        len(running(net)),
    )
    wrong = [one for one in reads if one != saved]
finish(bool(wrong), f"saved {saved}. {len(wrong)} of {len(reads)} reads differ: {wrong[-1:]}")
