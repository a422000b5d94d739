"""`app sync` must not exit 0 while a replaced recovery key can take a lot whose listing is trimmed, and which this home knows.

With --control the listing is not trimmed.
"""

from devkit import *

with Dev() as net:
    net.key("leaked"), net.key("fresh")
    net.create("house", "--recovery", "leaked")
    net.create("lot", "--app", "house")
    CONTROL or net.ok("ns", "trim", "house", "--below", 1000)
    net.ok("ns", "set", "house", "--recovery", "fresh")
    code = net.text("app", "sync", "house")[0]
    takes = net.text("ns", "recover", "lot", "leaked", "--key", "leaked")[0] == 0
finish(code == 0 and takes, f"the sync exits {code}, and the former key takes the lot: {takes}")
