"""A lot must close at its owner's time once a first `--extend` has been corrected or taken back.

A lot closes in 5 s and has a bid. Its owner sets `--extend 2h`, and at once `--extend none`. A bid follows 7 s later.
With --control the first bid comes between the two commands, so the client does not move `close_at`.
"""

from restorekit import *

with Network() as net:
    net.create("lot", "--close-at", "5s")
    asked = net.ok("ns", "closing", "lot")[0]["closes_at"]
    steps = [("write", "lot", "a bid"), ("ns", "set", "lot", "--extend", "2h")]
    for step in reversed(steps) if CONTROL else steps:
        net.ok(*step)
    net.ok("ns", "set", "lot", "--extend", "none")
    closes_at = net.ok("ns", "closing", "lot")[0]["closes_at"]
    time.sleep(7)
    outcome = net.run("write", "lot", "a late bid")[1][0]["outcome"]
finish(outcome == "saved", f"the owner set {asked}, the lot closes at {closes_at}, and a late bid is {outcome}")
