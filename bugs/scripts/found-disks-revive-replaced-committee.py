"""Disks that turn up after a recovery must not revive the committee that it replaced.

Two members' volumes fail to mount, so they start with --new-disk, and the stewards recover with nobody named lost.
Later the volumes are mounted again, with no reboot and no copy, and those two nodes start before the third.
With --control their hosts reboot first.
"""

from restorekit import *

with Network(3, ("--no-tickets", "--members", "3")) as net:
    survivor, *unmounted = net.nodes
    net.create("orders")
    save(net, "before", 5)
    elsewhere = {"KEELWAY_HOME": str(shutil.copytree(net.home / "home", net.home / "other-home"))}
    time.sleep(1)
    for node in unmounted:
        node.stop()
        (node.folder / "data").rename(node.folder / "volume")
    for node in unmounted:
        node.start("--new-disk") or setup_failed(node.log()[-300:])
    recover(net, "orders")
    saved = save(net, "in era 1", 5)

    for node in net.nodes:
        node.stop()
    for node in unmounted:
        (node.folder / "data").rename(node.folder / "hidden")
        (node.folder / "volume").rename(node.folder / "data")
        if CONTROL:
            reboot_notes(node)
        node.start()
    results = net.run("write", "orders", "--lines", "--timeout", "8s", stdin="a\nb\nc\n", env=elsewhere)[1]
    again = [result["seq"] for result in results if result["outcome"] == "saved"]
finish(bool(again), f"era 1 saved writes at {list(saved)}, and the found disks then saved others at {again}")
