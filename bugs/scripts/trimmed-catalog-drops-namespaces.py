"""A group, or a reader of an app, must not silently drop a namespace in which it has a place.

Both deal with a lot. The catalog is trimmed, and five more bids are saved. Each must then give them, or say that it cannot.
With --control nothing is trimmed.
"""

from restorekit import *

with Network() as net:
    net.create("orders", "--app", "shop")
    pipes = [("pipe", "--app", "shop", *place, "--exec", "cat") for place in (("--group", "books"), ("--cursor", "at"))]
    for pipe in pipes:
        net.ok(*pipe)
    if not CONTROL:
        net.ok("ns", "trim", "shop", "--below", "3")
    save(net, "saved", 5)
    results = [net.text(*pipe) for pipe in pipes]
    silent = sum(code == 0 and not why and out.count("saved") < 5 for code, out, why in results)
    lag = net.text("pipe", "--app", "shop", "--group", "books", "--lag")[1].partition("\n")[0]
finish(silent > 0, f"{silent} of 2 pipes exit 0 without the five bids or a word, and --lag says: {lag}")
