"""A first `--extend` that the owner has signed must count from the last data, whoever submits it.

A bid is saved, and a key with no right then submits the proposal. With --control the owner submits it.
"""

from closingkit import *

with Network() as net:
    net.key("clerk")
    net.create("lot", "--close-at", "15s")
    net.ok("ns", "set", "lot", "--extend", "10m", "--propose", "extension")
    net.ok("sign", "extension")
    net.ok("write", "lot", "first")
    code = net.text("submit", "extension", "--key", "me" if CONTROL else "clerk")[0]
    time.sleep(16)
    told = bid(net, "lot", "second")
finish(
    told["outcome"] != "saved",
    f"`submit` exits {code}, and a bid 16 s after the last is {told['outcome']} ({told['reason']})",
)
