"""`read --archive --to` must not succeed with entries that a recovery has lost, while the live log has others at their numbers.

With --control the archiver runs again after the recovery.
"""

from decreekit import *

with Network(3, THREE, STILL) as net:
    net.create("orders")
    kept = save(net, "kept", 5)
    files = nightly(net, net.nodes)
    save(net, "lost", 5)
    net.ok("archive", "orders", "--to", "vault")
    cut_power(net.nodes)
    power_on(net.nodes, on_new_disks=net.nodes)
    must_recover(net, files, resume=["orders"])
    save(net, "new", 10)
    CONTROL and net.ok("archive", "orders", "--to", "vault")
    code, entries, why = net.run("read", "orders", "--archive", "vault", "--to", 10)
    lost = [entry["data"] for entry in entries if entry.get("data", "").startswith("lost")]
finish(code == 0 and bool(lost), f"the read exits {code} with {lost}, and says {why!r}")
