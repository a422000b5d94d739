"""A node that has no seat is put back from a backup that holds a lost child, and is never confirmed. Once it leads the parent, a namespace is lost to the whole network.

Six nodes are backed up on Monday. `orders` moves to n4, n5 and n6, and they are backed up on Tuesday. All are restored to Monday and confirmed.
Five entries are saved, and the shared committee moves to n1, n2 and n5. n4 is put back from Tuesday, is given n2's seat, and leads for a while.
It is then started on an empty folder, as the manual says, and all are restarted. With --control n4 is put back from Monday.
"""

from operatorkit import *

with Network(before_start=repair(review_every="2s", balance=False)) as net:
    n1, n2, n3 = net.nodes
    for number in 4, 5, 6:
        join(net, f"n{number}")
    ns = net.create("orders", "--public")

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

    def move(nodes, may_wait=lambda: False):
        keys = [key_of(node) for node in nodes]

        def has_moved():
            for node in running(net):
                for seat in node.status()["replicas"]:
                    if seat["committee"] == "00/0" and seat["leads"]:
                        if sorted(seat["members"]) == sorted(keys) and not seat["outgoing"]:
                            return True
                        if sorted(seat["aim"]) != sorted(keys):
                            admin(node, "/move", {"committee": "00/0", "nodes": keys})

        wait(lambda: has_moved() or may_wait(), 40) or setup_failed("the shared committee does not move")
        time.sleep(2)

    def read(node):
        code, entries, _ = net.run("read", "orders", "--node", node.url, "--timeout", "5s")
        return f"exit {code}" if code else {entry["seq"]: entry["data"] for entry in entries if entry["kind"] == "data"}

    n4, n5, n6 = net.nodes[3:]
    back_up("monday")
    net.ok("ns", "move", "orders", "--to", "n4,n5,n6", "--config", configs(net), "--timeout", "60s")
    for i in range(3):
        net.ok("write", "orders", f"lost {i}")
    back_up("tuesday")
    put_back(net.nodes, "monday")
    for node in net.nodes:
        net.ok("node", "confirm-restore", "--config", node.config)
    settle("after the restore")
    saved = {net.ok("write", "orders", f"saved {i}")[0]["seq"]: f"saved {i}" for i in range(5)}
    move([n1, n2, n5])

    put_back([n4], "monday" if CONTROL else "tuesday")
    time.sleep(5)
    move([n1, n4, n5], may_wait=lambda: "which a restore may have lost" in n4.log())
    for node in net.nodes:
        admin(node, "/transfer", {"committee": "00/0", "to": key_of(n4)})
    time.sleep(10)
    print("while n4 leads:", read(n1))
    new_disk(n4)
    time.sleep(10)
    for node in net.nodes:
        node.stop()
    for node in net.nodes:
        node.start()
    time.sleep(10)
    reads = [read(node) for node in (n1, n3, n4, n5)]
    print(net.text("status")[1])
finish(
    any(one != saved for one in reads),
    f"saved {saved}. After n4's cure and a restart of all, n1, n3, n4 and n5 give {reads}",
)
