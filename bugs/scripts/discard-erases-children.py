"""In a network that was once recovered, a node that returns to a committee erases every committee under it that it holds.

Six nodes are put back from copies once, and recovered. Nothing is lost. n1, n2 and n3, which hold the shared committee, are drained and undrained.
`orders` is moved to them, and saves five entries. n4, n5 and n6 are then drained one by one, so the shared committee returns. No node fails.
With --control there is no recovery.
"""

from restorekit import *

with Network(before_start=repair(review_every="2s", balance=False)) as net:
    first = list(net.nodes)
    second = [join(net, f"n{number}") for number in (4, 5, 6)]
    ns = net.create("orders", "--public")

    def drain(node, *flags):
        net.ok("node", "drain", node.name, *flags, "--key", f"op-{node.name}", "--timeout", "60s")

    if not CONTROL:
        copy_folders(net, "backup")
        restore(net, "backup", "orders")
        move(net, "00/0", first) or setup_failed("the shared committee does not move")

    for node in first:
        drain(node, "--wait")
    for node in first:
        drain(node, "--undo")
    time.sleep(3)
    net.ok("ns", "move", "orders", "--to", "n1,n2,n3", "--config", configs(net), "--timeout", "60s")
    saved = {net.ok("write", "orders", f"saved {i}")[0]["seq"]: f"saved {i}" for i in range(5)}
    settle(net, "after the move")

    for node in second:
        drain(node, "--wait")
        time.sleep(2)
    time.sleep(3)
    print(net.text("status")[1])
    code, entries, why = net.run("read", "orders", "--timeout", "10s")
    kept = {entry["seq"]: entry["data"] for entry in entries if entry.get("kind") == "data"}
    if kept != saved:
        print("heads:", [get(f"{node.url}/v1/ns/{ns}/head?timeout=3s")[0] for node in net.nodes])
        print("created again:", net.text("ns", "create", "orders", "--public", "--timeout", "10s")[0])
        print("the next write:", net.text("write", "orders", "other data", "--timeout", "10s")[1:])
finish(kept != saved, f"saved {saved}. A read exits {code} with {kept} {why}")
