"""Nodes that a decree has named lost are no outsiders, so a cold start of the roster must not wait for them.

`orders` lives on n4, n5 and n6, which are destroyed, named lost, and replaced. Later the power fails on the other three,
which all come back. With --control the lost nodes are retired too.
"""

from decreekit import *

with Network(3, THREE, STILL) as net:
    rest, site = list(net.nodes), [join(net, f"n{number}") for number in (4, 5, 6)]
    net.create("orders")
    move_namespace(net, "orders", site)
    settle(net, "after the move")
    saved = save(net, "old", 5)
    files = nightly(net, site[:1])
    cut_power(site)
    must_recover(net, files + nightly(net, rest, "now"), "--lost", "n4,n5,n6", resume=["orders"])
    for node in site if CONTROL else []:
        net.ok("node", "retire", node.name, "--key", node.operator)
    saved |= save(net, "new", 5)
    time.sleep(2)
    cut_power(rest)
    power_on(rest)
    kept = wait(lambda: read_at(net, rest[0]), 40)
    status = " ".join(net.text("status")[1].split())
finish(
    kept != saved, "all serve again" if kept == saved else f"nothing is served 40 s after the power cut: {status[:420]}"
)
