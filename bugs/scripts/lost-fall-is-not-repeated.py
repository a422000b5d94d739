"""The grants that a lost revocation felled must fall when `ns resume` repeats it.

In `again`, a leaked admin key is revoked, and then once more with `--grants fall`. In `after`, it is revoked with
`--grants after 20`. A first recovery loses both, and the thief grants its other key in `after`, at a number below 20.
A second recovery is also given a backup that holds them. With --control the first recovery has that backup.
"""

from closingkit import *

with Network(*THREE) as net:
    lots = {name: net.create(name) for name in ("again", "after")}
    leaked, thief = net.key("leaked"), net.key("thief")
    for ns in lots.values():
        net.ok("grant", ns, leaked, "--role", "admin")
    net.ok("grant", lots["again"], thief, "--key", "leaked")
    net.ok("revoke", "again", leaked)
    early = take_backup(net, "early", *lots.values())
    net.ok("revoke", "again", leaked, "--grants", "fall")
    save(net, "bid", 20, "after")
    net.ok("revoke", "after", leaked, "--grants", "after", "20")
    late = take_backup(net, "late", *lots.values())
    recover_from(net, late if CONTROL else early, *lots.values())
    net.run("grant", lots["after"], thief, "--key", "leaked")
    recover_from(net, take_backup(net, "resumed", *lots.values()), flags=[late])
    for name in lots:
        print(name, net.text("ns", "resume", name, "--timeout", "30s"))
    taken = [name for name, ns in lots.items() if bid(net, ns, "bid", "--key", "thief")["outcome"] == "saved"]
finish(bool(taken), f"the thief's bid is saved in {taken}")
