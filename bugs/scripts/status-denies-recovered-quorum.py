"""After a recovery with `--at`, `status` must not say that a committee which saves writes has no quorum.

All disks are lost, and n2 and n3 come back at new addresses. The steward follows the manual, and gives those with `--at`.
With --control the addresses stay.
"""

from decreekit import *

with Network(3, THREE, STILL) as net:
    net.create("orders")
    save(net, "old", 5)
    files, moved = nightly(net, net.nodes), net.nodes[1:]
    cut_power(net.nodes)
    for node in [] if CONTROL else moved:
        text, old = node.config.read_text(), (node.peer, node.client, node.admin)
        node.new_ports()
        for was, now in zip(old, (node.peer, node.client, node.admin)):
            text = text.replace(f":{was}", f":{now}")
        node.config.write_text(text)
        net.ok("profile", "add", "main", "--node", node.url)
    power_on(net.nodes, on_new_disks=net.nodes)
    must_recover(
        net, files, *(flag for node in moved for flag in ("--at", f"{node.name}={node.url}")), resume=["orders"]
    )
    save(net, "before", 1)
    is_well = wait(lambda: (said := net.text("status"))[0] != 4 and said[1] and "has no quorum" not in said[1], 30)
    print(net.text("status")[1], end="")
    save(net, "after", 1)
    cut_power(moved)
    net.text("status")[0] == 4 or finish(True, "`status` does not exit 4 with two of three members down")
finish(not is_well, f"writes are saved, and `status` {'agrees' if is_well else 'denies it for 30 s'}")
