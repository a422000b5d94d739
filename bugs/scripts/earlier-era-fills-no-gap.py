"""A backup from before a recovery must fill a gap in entries that the recovery kept.

A first recovery keeps all of `orders`, and its owner resumes it. Twenty more writes are saved. The same two disks fail again
before the next nightly backup, and the survivor has one bad byte in an old entry, which both earlier backups hold.
The second recovery must keep every write. With --control no byte is changed.
"""

import re

from decreekit import *

with Network(3, THREE, STILL) as net:
    survivor, *lost = net.nodes
    net.create("orders")
    saved = save(net, "ROTTEN", 1) | save(net, "old" + "x" * 500, 19)
    files = nightly(net, [survivor])
    cut_power(lost)
    power_on(lost, on_new_disks=lost)
    files += try_backup(net, survivor, "first")
    must_recover(net, files, resume=["orders"])
    restart(net)  # The old entries' segment is closed.
    saved |= save(net, "new", 20)
    time.sleep(7)
    for segment in survivor.folder.glob("data/journal/*.segment"):
        with segment.open("r+b") as file:
            for found in re.finditer(b"ROTTEN", file.read()):  # Only one copy is in use.
                file.seek(found.start())
                CONTROL or file.write(b"y")
    cut_power(lost)
    power_on(lost, on_new_disks=lost)

    files += try_backup(net, survivor, "second")
    time.sleep(2)
    survivor.alive() or survivor.start() or survivor.start("--new-disk")
    code, _, why = make_plan(net, files)
    code and print("`recover plan`:", why)
    must_recover(net, files, *["--lost", survivor.name] * bool(code), resume=["orders"])
    kept = read_at(net, lost[0], seconds=20) or {}
finish(kept != saved, f"{len(kept)} of the {len(saved)} saved writes that the backups hold are recovered")
