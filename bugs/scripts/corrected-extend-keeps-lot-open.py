"""An owner who takes back a first `--extend` must know that it has moved the close, and be able to put that back.

A lot closes in 5 s and has a bid. Its owner sets `--extend 2h`, and at once `--extend none`, with the former closing time
if the first command said that it moved that. A bid follows 7 s later.
With --control the first bid comes between the two commands, so the client does not move `close_at`.
"""

from restorekit import *

with Network() as net:
    net.create("lot", "--close-at", "5s")
    asked = net.ok("ns", "closing", "lot")[0]["closes_at"]
    CONTROL or net.ok("write", "lot", "a bid")
    code, _, said = net.text("ns", "set", "lot", "--extend", "2h")
    code == 0 or setup_failed(said)
    CONTROL and net.ok("write", "lot", "a bid")
    net.ok("ns", "set", "lot", "--extend", "none", *(["--close-at", asked] if "--close-at" in said else []))
    closes_at = net.ok("ns", "closing", "lot")[0]["closes_at"]
    time.sleep(7)
    outcome = net.run("write", "lot", "a late bid")[1][0]["outcome"]
finish(outcome == "saved", f"the owner set {asked}, the lot closes at {closes_at}, and a late bid is {outcome}")
