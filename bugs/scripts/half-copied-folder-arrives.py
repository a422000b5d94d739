"""`--arrive` must refuse a folder whose copying was interrupted.

All nodes move in two passes of rsync: one in advance, and one after `node depart`. The second pass ends after the files
at the top of the data folder, which rsync sends first. With --two it does so on two nodes, and with --control on none.
"""

from restorekit import *

with Network(3, ("--no-tickets", "--members", "3")) as net:
    broken = [] if CONTROL else net.nodes[: 2 if "--two" in sys.argv else 3]
    net.create("orders")
    saved = save(net, "before", 5)
    copy_folders(net, "new")
    saved |= save(net, "after", 20)
    for node in net.nodes:
        node.stop()
    for node in net.nodes:
        net.ok("node", "depart", "--config", node.config)
        unsent = ["--exclude=/*/"] * (node in broken)
        subprocess.run(["rsync", "-aI", "--delete", *unsent, "data/", "new/"], cwd=node.folder, check=True)
        (node.folder / "data").rename(node.folder / "departed")
        (node.folder / "new").rename(node.folder / "data")
        reboot_notes(node)
    started = [node.name for node in net.nodes if node.start("--arrive")]
    code, results, _ = net.run("write", "orders", "next", "--timeout", "15s")
    seq = None if code else results[0]["seq"]
finish(seq in saved, f"{started} arrive, and a write after entry {max(saved)} gets number {seq}")
