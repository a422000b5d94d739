"""Known copies never make a majority (docs/guarantees.md), also if a restore leaves the folder's mark alone.

Two of three members are snapshotted as they run. They save five writes that the third lacks, and lose power. Their journals
and indexes are then overwritten in place. No node may serve a log without the five. With --control nothing is overwritten."""

from restorekit import *

with Network(before_start=repair(review_every="2s", balance=False)) as net:
    net.create("orders", "--public")
    saved = save(net, "first", 1)
    lagging, *restored = net.nodes
    time.sleep(7)
    lagging.stop()
    time.sleep(3)
    for node in restored:
        node.child.send_signal(signal.SIGSTOP)
        shutil.copytree(node.folder / "data", node.folder / "snapshot")
        node.child.send_signal(signal.SIGCONT)
    saved |= save(net, "saved", 5)
    time.sleep(7)
    cut_power(restored)
    for node in [] if CONTROL else restored:
        for part in "journal", "tables":
            shutil.copytree(node.folder / "snapshot" / part, node.folder / "data" / part, dirs_exist_ok=True)
    power_on(net.nodes)
    time.sleep(10)
    demand(net, saved, "after the restore", may_wait=not CONTROL)
finish(False, "no node serves a log that lacks saved writes")
