"""The latest recovery key must be able to take over while a lost change of recovery keys waits to be repeated.

The promise: until `resume` repeats that change, "a replaced recovery key cannot take over meanwhile, and its successor can"
(docs/clients.md).

The steps: an owner replaces its recovery key, and a recovery loses that change behind a bad byte. The owner's key, which a thief may
hold, runs `ns resume --shut`. It passes if the latest recovery key's `ns recover` is saved. With --control nobody resumes.

The cause: at a `Resume`, `Withholdings::heed` in crates/member/src/upkeep/withheld.rs keeps the bar and drops the handovers. The log
names the former key, which is barred, so no key can take over. A plain `ns resume` by a client of 0.6.0 does the same for good,
and `ns policy` goes on showing the barred commitment.
"""

from decreekit import *

MARK = b"BEFORE"

with Network(3, THREE, STILL) as net:
    net.key("former"), net.key("fresh")
    ns = net.create("vault", "--recovery", "former")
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
    code, out, why = net.text("ns", "recover", ns, "fresh", "--key", "fresh")
finish(code != 0, f"the latest recovery key's takeover is {last(out + why)!r}")
