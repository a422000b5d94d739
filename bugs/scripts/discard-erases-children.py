"""In a network that was once restored, a node that returns to a committee erases every committee under it that it holds.

Six nodes are put back from copies once, and confirmed. Nothing is lost. n1, n2 and n3, which hold the shared committee, are drained and undrained.
`orders` is moved to them, and saves five entries. n4, n5 and n6 are then drained one by one, so the shared committee returns. No node fails.
With --control there is no restore.
"""

from operatorkit import *

with Network(before_start=repair(review_every="2s", balance=False)) as net:
    first = list(net.nodes)
    second = [join(net, f"n{number}") for number in (4, 5, 6)]
    ns = net.create("orders", "--public")

    def settle(why):
        is_busy = lambda seat: seat["gated"] or seat["catching_up"] or seat["learners"] or seat["outgoing"]
        is_whole = lambda: not any(is_busy(seat) for node in net.nodes for seat in node.status()["replicas"])
        wait(lambda: is_whole() and "and 0 lack" in net.text("status")[1], 60) or setup_failed("not healthy " + why)

    def drain(node, *flags):
        net.ok("node", "drain", node.name, *flags, "--key", f"op-{node.name}", "--timeout", "60s")

    if not CONTROL:
        for node in net.nodes:
            node.stop()
        for node in net.nodes:
            (node.folder / "data").rename(node.folder / "old")
            shutil.copytree(node.folder / "old", node.folder / "data")
            reboot_notes(node)
            node.start()
        for node in net.nodes:
            net.ok("node", "confirm-restore", "--config", node.config)
        settle("after the restore")

    for node in first:
        drain(node, "--wait")
    for node in first:
        drain(node, "--undo")
    time.sleep(3)
    net.ok("ns", "move", "orders", "--to", "n1,n2,n3", "--config", configs(net), "--timeout", "60s")
    saved = {net.ok("write", "orders", f"saved {i}")[0]["seq"]: f"saved {i}" for i in range(5)}
    settle("after the move")

    for node in second:
        drain(node, "--wait")
        time.sleep(2)
    time.sleep(3)
    print(net.text("status")[1], "discards:", {node.name: node.log().count("afresh") for node in net.nodes})
    code, entries, why = net.run("read", "orders", "--timeout", "10s")
    kept = {entry["seq"]: entry["data"] for entry in entries if entry.get("kind") == "data"}
    if kept != saved:
        print("heads:", [get(f"{node.url}/v1/ns/{ns}/head?timeout=3s")[0] for node in net.nodes])
        print("created again:", net.text("ns", "create", "orders", "--public", "--timeout", "10s")[0])
        print("the next write:", net.text("write", "orders", "other data", "--timeout", "10s")[1:])
finish(kept != saved, f"saved {saved}. A read exits {code} with {kept} {why}")
