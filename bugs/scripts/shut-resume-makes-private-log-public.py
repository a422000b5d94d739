"""A resumption must not let strangers read a namespace that was private both before and after what the recovery lost.

The promise: a lost setting is not repeated if it lets strangers in, and `resume --shut` "admits only owners" (docs/clients.md).

The steps: a private namespace gets `--public` in one change with a new recovery key, and is then made private again. A recovery loses
both behind a bad byte. The owner runs `ns resume --shut`, and writes a secret. It passes if a stranger cannot read that.
With --control the recovery key is replaced in a change of its own.

The cause: `Thaw::before` in crates/member/src/lead/thaw.rs saves the whole lost change before the `Resume`, as it does one that has a
closing time. Only a plain `resume` repeats the later change that made the namespace private.
"""

from decreekit import *

with Network(3, THREE, STILL) as net:
    net.key("former"), net.key("fresh"), net.key("stranger")
    ns = net.create("vault", "--recovery", "former")
    save(net, "BEFORE" + "x" * 200, 1, ns)
    CONTROL and net.ok("ns", "set", ns, "--recovery", "fresh")
    net.ok("ns", "set", ns, "--public", *([] if CONTROL else ["--recovery", "fresh"]))
    net.ok("ns", "set", ns, "--public=false")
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
    net.ok("ns", "resume", ns, "--shut")
    net.ok("write", ns, "a secret")
    code, entries, _ = net.run("read", ns, "--key", "stranger")
    seen = [entry["data"] for entry in entries if entry["kind"] == "data"]
finish(bool(seen), f"a stranger's read exits {code} with {seen}")
