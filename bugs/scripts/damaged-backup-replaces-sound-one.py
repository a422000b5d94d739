"""`node backup --replace` must keep a sound file if the new one, from a damaged disk, cannot give its entries back.

The nightly backup holds 20 writes. Then come a large write, which later gets one bad byte on that node, and a trim of
the first five. The nightly job runs again, and every disk is lost. A recovery from all the job's files must bring back
the 15 writes that were not trimmed. With --control no byte is changed.
"""

from decreekit import *

with Network(3, THREE, STILL) as net:
    node = net.nodes[0]
    (safe := net.home / "safe").mkdir()
    job = ("node", "backup", safe / "n1.kwb", "--config", node.config, "--replace")
    net.create("orders")
    saved = save(net, "old" + "x" * 2000, 20)
    time.sleep(2)
    net.ok(*job)

    save(net, "ROTTEN" + "x" * 2000, 1)
    floor = min(saved) + 5
    net.ok("ns", "trim", "orders", "--below", floor)
    owed = {seq: text for seq, text in saved.items() if seq >= floor}
    time.sleep(7)
    restart(net)  # The entries' segment is closed.
    for segment in node.folder.glob("data/journal/*.segment"):
        if (at := segment.read_bytes().find(b"ROTTEN")) >= 0 and not CONTROL:
            with segment.open("r+b") as file:
                file.seek(at + 100)
                file.write(b"y")
    print("the job:", *net.text(*job))
    files = sorted(safe.iterdir())
    print("its files:", *(file.name for file in files))

    cut_power(net.nodes)
    power_on(net.nodes, on_new_disks=net.nodes)
    must_recover(net, files)
    net.text("ns", "resume", "orders")
    kept = owed.items() & (read_at(net, node, seconds=20) or {}).items()
finish(len(kept) < len(owed), f"{len(kept)} of the {len(owed)} writes of the last sound backup are recovered")
