"""One bad byte in an old entry of one namespace must not cost a recovery all that the last survivor holds.

The byte is in `ledger`, in an entry that the nightly backup holds too. Twenty later writes to `orders` are intact on the
survivor. The operators try the manual's ways in turn: a backup of the running node, one of the stopped node, and
`--new-disk`. A file that either backup leaves is used, whatever its exit code. Both namespaces must come back whole.
With --control no byte is changed.
"""

from decreekit import *

with Network(3, THREE, STILL) as net:
    survivor, *lost = net.nodes
    net.create("ledger"), net.create("orders")
    ledger = save(net, "ROTTEN" + "x" * 2000, 10, "ledger")
    saved = save(net, "old", 5)
    files = nightly(net, [survivor])
    restart(net)  # The old entries' segment is closed.
    saved |= save(net, "new", 20)
    time.sleep(7)
    segment = next(
        file for file in sorted(survivor.folder.glob("data/journal/*.segment")) if b"ROTTEN" in file.read_bytes()
    )
    with segment.open("r+b") as file:
        file.seek(segment.read_bytes().index(b"ROTTEN") + 100)
        CONTROL or file.write(b"y")
    cut_power(lost)
    power_on(lost, on_new_disks=lost)

    fresh = try_backup(net, survivor, "running")
    if not fresh:
        survivor.stop()
        fresh = try_backup(net, survivor, "stopped")
    time.sleep(2)
    is_up = survivor.alive() or survivor.start() or survivor.start("--new-disk")
    print("the survivor:", *complaints(survivor)[-2:], sep="\n  ")
    code, _, why = make_plan(net, files + fresh)
    if code:
        print("`recover plan`:", why)
    must_recover(net, files + fresh, *["--lost", survivor.name] * bool(code), resume=["orders"])
    read_at(net, lost[0], "ledger", 20) == ledger or finish(True, "`ledger` is not as the nightly backup holds it")
    kept = read_at(net, lost[0], seconds=20) or {}
finish(kept != saved, f"{len(kept)} of the {len(saved)} saved writes of the undamaged namespace are recovered")
