"""After a power cut soon after a change of members, no member's backup can export a namespace that was written since.

Promise: "An owner needs no decree to export" from a backup, which holds what a stopped node knows to be committed
(docs/recovery.md).

Steps: a namespace has five old writes. A member gets a new disk and rejoins, and five more writes are saved. Two seconds later
the power fails, and each stopped folder is backed up. It passes if some backup exports all ten. With --control no disk is replaced.

Cause: `begin_backup` (crates/core/src/restore/backup.rs) takes handovers only from the index, and drops those that
`JournalTail` has read. It does take the journal's heads, which the new members signed. `Claim::certified` then knows no charter
for them, and the older head that the index had is gone from the copy."""

from decreekit import *

with Network(3, THREE, STILL) as net:
    net.create("orders")
    saved = save(net, "old", 5)
    restart(net)
    if not CONTROL:
        new_disk(net.nodes[2])
        settle(net, "after the new disk")
    saved |= save(net, "new", 5)
    time.sleep(2)
    cut_power(net.nodes)
    exported, why = [], ""
    for file in nightly(net, net.nodes):
        code, lines, why = net.run("export", "orders", "--backup", file, "--out", "orders.export", "--replace")
        exported.append(0 if code else lines[0]["last_seq"])
    finish(
        max(exported) < max(saved),
        f"of {max(saved)} entries, the backups export {exported}: {why.partition('.kwb: ')[2]}",
    )
