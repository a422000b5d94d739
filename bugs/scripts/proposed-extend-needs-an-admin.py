"""A first `--extend` that the owner has signed must count from the last data once it is saved, whoever submits it.

A bid is saved, and a key with no right then submits the proposal. If that is turned away, it must leave no entry and
name a closing time, with which the owner proposes it again. With --control the owner submits it.
"""

from closingkit import *

with Network() as net:
    net.key("clerk")
    net.create("lot", "--close-at", "15s")
    net.ok("ns", "set", "lot", "--extend", "10m", "--propose", "extension")
    net.ok("sign", "extension")
    last = net.ok("write", "lot", "first")[0]["seq"]
    code, said = net.run("submit", "extension", "--key", "me" if CONTROL else "clerk")[:2]
    if code == 5 and net.ok("read", "lot")[-1]["seq"] == last:
        named = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(said[0]["close_at"] / 1000 + 1))
        net.ok("ns", "set", "lot", "--extend", "10m", "--close-at", named, "--propose", "both")
        net.ok("sign", "both")
        net.ok("submit", "both", "--key", "clerk")
    time.sleep(16)
    told = bid(net, "lot", "second")
finish(
    told["outcome"] != "saved",
    f"`submit` exits {code}, and a bid 16 s after the last is {told['outcome']} ({told['reason']})",
)
