"""A group must say so if entries that were saved after it began are dropped before it gets them.

Its sink fails on the first batch. Five bids are saved and four trimmed, and it runs again.
With --app it reads an app. With --control the worker has a cursor file.
"""

from restorekit import *

with Network() as net:
    net.create("orders", "--app", "shop")
    source = ("--app", "shop") if "--app" in sys.argv and not CONTROL else ("orders",)
    pipe = ("pipe", *source, *(("--cursor", "at") if CONTROL else ("--group", "books")), "--exec")
    net.text(*pipe, "false")
    net.ok("ns", "trim", "orders", "--below", max(save(net, "saved", 5)))
    code, out, why = net.text(*pipe, "cat")
finish(code == 0 and not why, f"the second run exits {code}, with {out.count('saved')} of the 5 bids. {why}")
