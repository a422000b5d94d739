"""A recovery must keep a survivor's sound writes up to its first bad byte, though a trim follows that byte.

After the nightly backup, 100 writes are saved, then one that goes bad, and then the owner trims entries below 5. The other
two disks are lost. With --control nothing is trimmed.
"""

from decreekit import *

with Network(3, THREE, STILL) as net:
    survivor, *lost = net.nodes
    net.create("orders")
    save(net, "old", 10)
    files = nightly(net, [survivor])
    saved = save(net, "new", 100)
    save(net, "ROTTEN" + "x" * 200, 1)
    CONTROL or net.ok("ns", "trim", "orders", "--below", 5)
    time.sleep(7)
    restart(net)
    cut_power(net.nodes)
    segment = next(
        file for file in sorted(survivor.folder.glob("data/journal/*.segment")) if b"ROTTEN" in file.read_bytes()
    )
    with segment.open("r+b") as file:
        file.seek(segment.read_bytes().index(b"ROTTEN") + 50)
        file.write(b"y")
    power_on(lost, on_new_disks=lost)
    files += try_backup(net, survivor, "now")
    survivor.start() and time.sleep(3)
    survivor.alive() or survivor.start("--new-disk")
    print("passed over:", must_recover(net, files, resume=["orders"])["passed_over"])
    kept = saved.items() & (read_at(net, lost[0], seconds=20) or {}).items()
finish(len(kept) < len(saved), f"{len(kept)} of the {len(saved)} sound writes before the bad byte remain")
