"""A recovery must not store a namespace's payloads outside the sites that it names, while those have room.

There are eight nodes, each at a site of its own. A namespace names five, and two of its three members lose their disks.
With --control only one does, so that no recovery is needed.
"""

from decreekit import *

SECRET = "the bidder's home address"

with Network(8, THREE, repair(review_every="1s")) as net:
    sites = ["n4", "n5", "n6", "n7", "n8"]
    lot = net.create("lot", "--sites", ",".join(sites))
    net.ok("write", lot, SECRET, "--timeout", "90s")
    settle(net, "after the placement")
    time.sleep(2)
    members = [node for node in net.nodes if node.name in net.ok("ns", "show", lot)[0]["members"]]
    lost = members[: 1 if CONTROL else 2]
    cut_power(lost)
    power_on(lost, on_new_disks=lost)
    settle(net, "after the new disk") if CONTROL else recover(net, "lot")
    files = {node.name: (node.folder / "data/journal").glob("*.segment") for node in net.nodes}
    holders = {name for name, paths in files.items() if any(SECRET.encode() in path.read_bytes() for path in paths)}
    others = sorted(holders - set(sites))
finish(
    bool(others),
    f"it names {sites}, of which {len(lost)} lost their disks, and the payload is on these others: {others}",
)
