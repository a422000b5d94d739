"""A plan must fill the gap that a bad byte makes from another backup, also in a survivor's last seconds.

n2 stores one write and stops. Twenty more are saved, and the power fails. n3 loses its disk, and n1 has a bad byte in the
write that n2 holds. With --control the power fails eight seconds later, with the same bad byte.
"""

from decreekit import *

with Network(3, THREE, STILL) as net:
    survivor, behind, lost = net.nodes
    net.create("orders")
    restart(net)
    saved = save(net, "ROTTEN" + "x" * 200, 1)
    time.sleep(0.5)
    behind.stop()
    saved |= save(net, "new", 20)
    time.sleep(8.7 if CONTROL else 0.7)
    cut_power(net.nodes)
    segment = next(
        file for file in sorted(survivor.folder.glob("data/journal/*.segment")) if b"ROTTEN" in file.read_bytes()
    )
    with segment.open("r+b") as file:
        file.seek(segment.read_bytes().index(b"ROTTEN") + 50)
        file.write(b"y")
    files = try_backup(net, survivor, "now")
    survivor.start() and time.sleep(3)
    survivor.alive() or survivor.start("--new-disk")
    power_on([behind, lost], on_new_disks=[lost])
    files += nightly(net, [behind], "now")
    b"ROTTEN" in files[-1].read_bytes() or setup_failed("n2 lacks the first write")
    made = must_recover(net, files, resume=["orders"])
    kept = read_at(net, lost, seconds=20) or {}
finish(kept != saved, f"{len(kept)} of {len(saved)} saved writes remain. The plan passes over {made['passed_over']}")
