"""A replaced recovery key must stay barred through a second recovery.

The promise: after a recovery that lost a change of recovery keys, "a replaced recovery key cannot take over meanwhile"
(docs/clients.md), and backups carry that bar into a second recovery (journal/withheld-entries.md).

The steps: an owner replaces a leaked recovery key, and a recovery loses that change behind a bad byte. The owner runs
`ns resume --shut`, and the leaked key is still barred. All disks are lost again, and the stewards recover from fresh, sound backups.
It passes if the leaked key's `ns recover` fails. With --control the owner does not resume between the two recoveries.

The cause: at a `Resume`, `Withholdings::heed` in crates/member/src/upkeep/withheld.rs keeps the bar in a record of size 0.
`Tails::choose` in crates/recover/src/plan/merge/tails.rs takes only records of the copy's size, so the next seed has no bar.
A plain `ns resume` by a client of 0.6.0 leaves the same record, for good.
"""

from decreekit import *

MARK = b"BEFORE"

with Network(3, THREE, STILL) as net:
    net.key("leaked"), net.key("fresh")
    ns = net.create("vault", "--recovery", "leaked")
    save(net, "BEFORE" + "x" * 200, 1, ns)
    net.ok("ns", "set", ns, "--recovery", "fresh")
    time.sleep(7)
    cut_power(net.nodes)
    for segment in net.nodes[0].folder.glob("data/journal/*.segment"):
        if (at := segment.read_bytes().find(MARK)) >= 0:
            with segment.open("r+b") as file:
                file.seek(at + 50)
                file.write(b"y")
    files = try_backup(net, net.nodes[0], "now")
    power_on(net.nodes, on_new_disks=net.nodes)
    must_recover(net, files)
    CONTROL or net.ok("ns", "resume", ns, "--shut")
    takeover = ("ns", "recover", ns, "leaked", "--key", "leaked")
    net.text(*takeover)[0] or setup_failed("the replaced key works after one recovery")
    files = nightly(net, net.nodes)
    cut_power(net.nodes)
    power_on(net.nodes, on_new_disks=net.nodes)
    must_recover(net, files)
    code, out, why = net.text(*takeover)
finish(code == 0, f"after the second recovery, the replaced key's takeover is {last(out + why)!r}")
