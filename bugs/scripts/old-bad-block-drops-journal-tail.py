"""A bad block among old entries of one namespace must not cost a killed node's backup the last writes of another.

The block is in `ledger`, long before the last checkpoint but in the journal's open segment, and the nightly backup holds its
entries. Twenty later writes to `orders` are intact, and known to be committed. The power fails everywhere, and only this
folder is left. Both namespaces must come back whole. With --control one byte of that block is bad, in place of all.
"""

from decreekit import *

BLOCK = 4096

with Network(3, THREE, STILL) as net:
    survivor = net.nodes[0]
    net.create("ledger"), net.create("orders")
    ledger = {}
    for _ in range(20):
        ledger |= save(net, "ROTTEN" + "x" * 1000, 1, "ledger")
    saved = save(net, "old", 5)
    files = nightly(net, [survivor])
    time.sleep(7)
    saved |= save(net, "new", 20)
    time.sleep(1)
    cut_power(net.nodes)
    segment = next(file for file in survivor.folder.glob("data/journal/*.segment") if b"ROTTEN" in file.read_bytes())
    content = segment.read_bytes()
    block = (content.index(b"ROTTEN") // BLOCK + 2) * BLOCK
    with segment.open("r+b") as file:
        file.seek(content.index(b"ROTTEN", block) if CONTROL else block)
        file.write(bytes(1 if CONTROL else BLOCK))

    files += try_backup(net, survivor, "stopped")
    power_on(net.nodes, on_new_disks=net.nodes)
    must_recover(net, files, resume=["orders"])
    read_at(net, survivor, "ledger", 20) == ledger or finish(True, "`ledger` is not as the nightly backup holds it")
    kept = read_at(net, survivor, seconds=20) or {}
finish(kept != saved, f"{len(kept)} of the {len(saved)} saved writes of the undamaged namespace are recovered")
