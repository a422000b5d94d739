"""One member that is put back from a backup of a history that a restore has lost counts as caught up, and its entries replace saved ones.

Three nodes are backed up on Monday and on Tuesday. All are restored to Monday and confirmed, and entries 3 to 7 are saved again with other data.
n1's data is then put back from its latest backup, Tuesday's. It rejoins, and `status` is healthy. n1 comes to lead, and n3 gets a new disk.
With --stop there is no new disk: n2 is only stopped, after `ok-to-stop` has said yes. With --control n1 is put back from Monday's backup.
"""

from operatorkit import *

with Network(before_start=repair(review_every="2s", balance=False)) as net:
    n1, n2, n3 = net.nodes
    net.create("orders", "--public")
    net.create("other")

    def settle(why):
        is_whole = lambda: all(
            len(seat["members"]) == 3
            and not (seat["gated"] or seat["catching_up"] or seat["learners"] or seat["outgoing"])
            for node in net.nodes
            for seat in node.status()["replicas"] or [{"members": []}]
        )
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

    back_up("monday")
    for i in range(5):
        net.ok("write", "orders", f"lost {i}")
    back_up("tuesday")
    put_back(net.nodes, "monday")
    for node in net.nodes:
        net.ok("node", "confirm-restore", "--config", node.config)
    settle("after the restore")
    saved = {net.ok("write", "orders", f"saved {i}")[0]["seq"]: f"saved {i}" for i in range(5)}
    for i in range(30):
        net.ok("write", "other", "x")

    put_back([n1], "monday" if CONTROL else "tuesday")
    settle("after n1's restore")
    if "--stop" in sys.argv:
        net.ok("node", "ok-to-stop", "n2")
        n2.stop()
        time.sleep(3)
        code, _, why = net.text("read", "orders")
        finish(code != 0, f"with n2 stopped, `status` exits {net.text('status')[0]}, and a read exits {code} {why}")

    # Any restart of the leader could do this.
    while not n1.status()["replicas"][0]["leads"]:
        for node in n2, n3:
            admin(node, "/transfer", {"committee": "00/0", "to": key_of(n1)})
        time.sleep(0.5)
    new_disk(n3)
    settle("after n3's new disk")
    print(net.text("status")[1])
    code, entries, why = net.run("read", "orders")
    kept = {entry["seq"]: entry["data"] for entry in entries if entry["kind"] == "data"}
    print("the next write:", net.text("write", "orders", "next")[:2])
    time.sleep(2)
    print("running:", [node.name for node in running(net)], "n2 says:", complaints(n2)[-2:])
finish(kept != saved, f"saved {saved}. A read exits {code} with {kept} {why}")
