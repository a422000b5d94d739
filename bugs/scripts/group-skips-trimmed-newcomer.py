"""A group, or a reader of an app, must say so if entries of a later namespace were dropped before it got them.

Both run once. A namespace is then created, written and trimmed, and they run again.
With --control it is created before their first run, so that they have a place in it.
"""

from restorekit import *

with Network() as net:
    net.create("orders" if CONTROL else "other", "--app", "shop")
    pipes = [("pipe", "--app", "shop", *place, "--exec", "cat") for place in (("--group", "books"), ("--cursor", "at"))]
    for pipe in pipes:
        net.ok(*pipe)
    net.create("orders", "--app", "shop")
    net.ok("ns", "trim", "orders", "--below", max(save(net, "saved", 5)))
    results = [net.text(*pipe) for pipe in pipes]
    silent = sum(code == 0 and not why for code, _, why in results)
finish(silent > 0, f"{silent} of 2 pipes pass over four bids that were saved after their first run, without a word")
