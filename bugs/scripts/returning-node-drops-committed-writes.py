"""A lost node that returns must archive as a backup the entries that it knows to be committed.

Tens of thousands of writes are saved, and a second later the power fails. n1 is named lost, and the others recover from the nightly
backup. n1 then returns. Its archives must hold all that a backup of it holds, which a trial on a copy of its folder
shows beforehand. With --control a checkpoint passes before the power fails.
"""

from decreekit import *

with Network(3, THREE, STILL) as net:
    away, *emptied = net.nodes
    net.create("orders")
    lead(net, away)
    files = nightly(net, emptied)
    time.sleep(7)  # The checkpoints come to rest.
    saved, began = {}, time.monotonic()
    while len(saved) < 60_000 and time.monotonic() < began + 2:
        saved |= save(net, f"new {len(saved)}", 20_000 if saved else 10_000)
    time.sleep(8 if CONTROL else 1)
    cut_power(net.nodes)

    data = away.folder / "data"
    data.rename(real := away.folder / "real")
    shutil.copytree(real, data)
    power_on([away])
    wait(lambda: not any(seat["unsettled_entries"] for seat in away.status()["replicas"]), 20)
    known = net.ok("verify", nightly(net, [away], "trial")[0])[0]["entries"]
    cut_power([away])
    shutil.rmtree(data)
    real.rename(data)

    power_on(emptied, on_new_disks=emptied)
    must_recover(net, files, "--lost", away.name, resume=["orders"])
    power_on([away])

    def in_backups() -> int:
        return sum(net.ok("verify", file)[0]["entries"] for file in data.glob("archive/*.kwb"))

    wait(in_backups, 60) and wait(lambda: in_backups() >= known, 10)
    kept, lines = in_backups(), archived([away], "*.jsonl").count(b"\n")
    settle(net, "after n1's return")
finish(
    kept < known,
    f"n1 knew {known} entries to be committed. It archived {kept} as a backup, and {lines} as unsigned lines",
)
