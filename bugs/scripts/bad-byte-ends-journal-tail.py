"""One bad byte in a recent entry of one namespace must not cost a recovery the later writes of another.

The power fails just after one write to `ledger` and twenty to `orders`. Two disks are lost, and the third has a bad byte in
that write to `ledger`. It is backed up while stopped. With --control no byte is changed.
"""

from decreekit import *

with Network(3, THREE, STILL) as net:
    survivor, *lost = net.nodes
    net.create("ledger"), net.create("orders")
    saved = save(net, "old", 5)
    files = nightly(net, [survivor])
    time.sleep(6)
    save(net, "ROTTEN" + "x" * 2000, 1, "ledger")
    saved |= save(net, "new", 20)
    time.sleep(0.5)
    cut_power(net.nodes)
    for segment in survivor.folder.glob("data/journal/*.segment"):
        if (at := segment.read_bytes().find(b"ROTTEN")) >= 0 and not CONTROL:
            with segment.open("r+b") as file:
                file.seek(at + 100)
                file.write(b"y")
    power_on(lost, on_new_disks=lost)
    files += try_backup(net, survivor, "stopped")
    survivor.start() or survivor.start("--new-disk") or setup_failed("the survivor does not start")
    must_recover(net, files, resume=["orders"])
    kept = read_at(net, lost[0], seconds=20) or {}
finish(kept != saved, f"{len(kept)} of the {len(saved)} saved writes of the undamaged namespace are recovered")
