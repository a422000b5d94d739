"""The latest recovery key must be able to take over after a former owner has resumed the namespace.

The promise: until `resume` repeats a lost change of recovery keys, "its successor can" take over (docs/clients.md).

The steps: a namespace gets a new owner, who replaces its recovery key, and a recovery loses both changes behind a bad byte. The former
owner runs `ns resume --shut`. It passes if the latest recovery key's `ns recover` is saved. With --control nobody resumes.

The cause: the former owner's `Resume` cannot follow the change of owners, so `Thaw::before` in crates/member/src/lead/thaw.rs leaves
out the new commitment too. The log names the former key, which is barred.
"""

from decreekit import *

MARK = b"BEFORE"

with Network(3, THREE, STILL) as net:
    net.key("former"), net.key("fresh"), net.key("buyer")
    ns = net.create("vault", "--recovery", "former")
    save(net, "BEFORE" + "x" * 200, 1, ns)
    net.ok("ns", "rotate", ns, "buyer")
    net.ok("ns", "set", ns, "--recovery", "fresh", "--key", "buyer")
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
