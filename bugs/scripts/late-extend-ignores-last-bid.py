"""`ns set --extend` must keep a namespace open for that long after its last data.

A bid is saved, and the extension is set after it, before the closing time. With --control it is set before the bid.
"""

from restorekit import *

with Network() as net:
    net.create("lot", "--close-at", "8s")
    steps = [("write", "lot", "first"), ("ns", "set", "lot", "--extend", "10m")]
    for step in reversed(steps) if CONTROL else steps:
        net.ok(*step)
    time.sleep(9)
    code, *said = net.text("write", "lot", "second")
finish(code != 0, f"with an extension of 10 minutes, a bid 9 s after the last exits {code}: {''.join(said).strip()}")
