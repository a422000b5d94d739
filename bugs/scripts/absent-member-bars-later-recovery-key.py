"""The keys that are named with `--recovery` take over with `ns recover` (docs/rights.md), whichever member leads.

The steps: an owner replaces its recovery key, a recovery loses that change behind a bad byte, and `ns resume` repeats it. One
member is down while the owner resumes, names a third key, writes, and trims. The member returns, catches up and comes to lead.
The third key's `ns recover` must be saved. With --control the owner does not trim.

The cause: the recovery leaves each member a `Withheld` row that bars all but the second key, until `Withholdings::heed` sees the
next change. A member that catches up past a trim shows `heed` only what `keep_setter` (crates/member/src/upkeep/mod.rs) keeps, which is
retentions and deletions. So the bar stays, and catch-up hands it on to new members. For the same reason a member that misses a
`Resume` in that way keeps the whole tail, and its later backups hold those payloads after their trim.
"""

from decreekit import *

with Network(3, THREE, STILL) as net:
    net.key("first"), net.key("second"), net.key("third")
    ns = net.create("vault", "--recovery", "first")
    save(net, "BEFORE" + "x" * 200, 1, ns)
    net.ok("ns", "set", ns, "--recovery", "second")
    time.sleep(7)
    cut_power(net.nodes)
    for segment in net.nodes[0].folder.glob("data/journal/*.segment"):
        if (at := segment.read_bytes().find(b"BEFORE")) >= 0:
            with segment.open("r+b") as file:
                file.seek(at + 50)
                file.write(b"y")
    files = try_backup(net, net.nodes[0], "now")
    power_on(net.nodes, on_new_disks=net.nodes)
    must_recover(net, files)
    settle(net, "after the recovery")
    absent = next(node for node in net.nodes if node is not net.leader(ns))
    absent.stop()
    net.ok("ns", "resume", ns)
    net.ok("ns", "set", ns, "--recovery", "third")
    end = max(save(net, "x" * 50_000, 1500, ns))
    CONTROL or net.ok("ns", "trim", ns, "--below", f"{end}@1")
    time.sleep(10)
    for node in running(net):
        node.stop()
        node.start()
    absent.start()
    time.sleep(3)
    settle(net, "after the member's return")
    "caught up with committee" in absent.log().rpartition("started")[2] or setup_failed("the member copied nothing")
    lead(net, absent)
    code, out, why = net.text("ns", "recover", ns, "third", "--key", "third")
finish(code != 0, f"the latest recovery key's takeover is {last(out + why)!r}")
