"""One member that is put back from a backup which holds a lost child hands it a namespace, and nobody serves that again.

Three nodes are backed up on Monday. `orders` gets a committee of its own, and they are backed up on Tuesday. All are restored to Monday and confirmed,
and entries 3 to 7 are saved. n3's disk is replaced. n1's data is then put back from its latest backup, Tuesday's, and n1 comes to lead.
With --two no disk is replaced: Tuesday's backups are of a crash, n1 and n3 are put back and confirmed beside n2, and all restart in turn.
With --control Monday's backups are put back.
"""

from operatorkit import *

TWO = "--two" in sys.argv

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
    back_up("tuesday", signal.SIGKILL if TWO else signal.SIGTERM)
    put_back(net.nodes, "monday")
    confirm(net.nodes)
    settle("after the restore")
    saved = {net.ok("write", "orders", f"saved {i}")[0]["seq"]: f"saved {i}" for i in range(5)}
    if not TWO:
        new_disk(n3)
        settle("after n3's new disk")

    put_back([n1, n3] if TWO else [n1], "monday" if CONTROL else "tuesday")
    time.sleep(5)
    if TWO:
        confirm([n1, n3])
    time.sleep(5)
    # Any restart of the leader could do this.
    for _ in range(10):
        for node in n2, n3:
            admin(node, "/transfer", {"committee": "00/0", "to": key_of(n1)})
        time.sleep(0.5)
    n1.status()["replicas"][0]["leads"] or setup_failed("n1 does not lead")
    time.sleep(5)
    for node in net.nodes:
        node.stop(), node.start()
        time.sleep(2)
    time.sleep(6)

    def read():
        code, entries, why = net.run("read", "orders", "--timeout", "10s", *via)
        return code, {entry["seq"]: entry["data"] for entry in entries if entry.get("kind") == "data"}, why

    print(net.text("status", *via)[1])
    if read()[1] != saved:
        print("confirming on all, as `status` advises")
        confirm(running(net))
        time.sleep(10)
        print(net.text("status", *via)[1], "running:", [node.name for node in running(net)])
    code, kept, why = read()
finish(kept != saved, f"saved {saved}. A read exits {code} with {kept} {why}")
