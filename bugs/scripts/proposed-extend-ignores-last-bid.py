"""A first `--extend` that is proposed and submitted must keep a namespace open for that long after its last data.

A bid is saved, and the proposal is submitted after it, before the closing time. With --control it is submitted before the bid.
"""

from closingkit import *

with Network() as net:
    net.create("lot", "--close-at", "15s")
    net.ok("ns", "set", "lot", "--extend", "10m", "--propose", "extension")
    net.ok("sign", "extension")
    steps = [("write", "lot", "first"), ("submit", "extension")]
    for step in reversed(steps) if CONTROL else steps:
        net.ok(*step)
    time.sleep(16)
    told = bid(net, "lot", "second")
finish(
    told["outcome"] != "saved",
    f"with an extension of 10 minutes, a bid 16 s after the last is {told['outcome']} ({told['reason']})",
)
