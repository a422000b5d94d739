"""A lot must stay open for its extension after its last bid, in whichever order its owner gives the two settings.

A lot has a bid. Its owner sets `--extend 10m`, and then `--close-at 2s`. A second bid follows 4 s later.
With --control the two commands come in the other order.
"""

from restorekit import *

with Network() as net:
    net.create("lot")
    net.ok("write", "lot", "a bid")
    flags = [("--extend", "10m"), ("--close-at", "2s")]
    for flag in reversed(flags) if CONTROL else flags:
        net.ok("ns", "set", "lot", *flag)
    time.sleep(4)
    result = net.run("write", "lot", "a higher bid")[1][0]
told = " ".join(filter(None, (result["outcome"], result["reason"])))
finish(result["outcome"] != "saved", f"with an extension of 10 minutes, a bid 4 s after the last is {told}")
