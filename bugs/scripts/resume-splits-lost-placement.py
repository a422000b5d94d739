"""A plain `resume` must be able to repeat a lost setting that the network can still honour.

The promise: for a lost setting, `resume` "repeats it, unless the owners have set that field since" (docs/clients.md).

The steps: a namespace at three sites asks, in one change, for five sites and five members. A bad byte in an earlier payload makes a
recovery lose that change. All five nodes return, and the owner runs `ns resume` twice. It passes if the namespace opens.
With --control the change names only the sites.

The cause: `steps` in crates/log/src/resumption.rs sends each lost field as an entry of its own, `Members` before `Sites`. Five
members do not fit the three former sites, so every `resume` ends there as `unplaceable`, and the namespace stays shut. The message
does not say which lost change it means.
"""

from decreekit import *

with Network(5, THREE, STILL) as net:
    ns = net.create("vault", "--sites", "n1,n2,n3")
    time.sleep(6)
    save(net, "BEFORE" + "x" * 200, 1, ns)
    net.ok("ns", "set", ns, "--sites", "n1,n2,n3,n4,n5", *([] if CONTROL else ["--members", "5"]))
    time.sleep(7)
    cut_power(net.nodes)
    for segment in (file for node in net.nodes for file in node.folder.glob("data/journal/*.segment")):
        if (at := segment.read_bytes().find(b"BEFORE")) >= 0:
            with segment.open("r+b") as file:
                file.seek(at + 50)
                file.write(b"y")
    files = [file for node in net.nodes for file in try_backup(net, node, "now")]
    power_on(net.nodes, on_new_disks=net.nodes)
    must_recover(net, files)
    for _ in range(2):
        code, out, why = net.text("ns", "resume", ns, "--timeout", "20s")
finish(code != 0, f"the second `ns resume` exits {code}: {(out + why).strip()[:100]}")
