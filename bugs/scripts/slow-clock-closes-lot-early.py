"""One slow clock of three closes a lot for ever, long before the time that its owner asked for. The owner's clock is right.

The committee has been quiet for 70 s. One member is away while the others are restarted, and one of those is an hour slow.
Through that node the owner says `ns set lot --close-at 60s`. Then the third member returns. --control leaves every clock right.
"""

import signal
import time

from recordkit import CONTROL, main, until


def scene(net):
    a, slow, c = net.found(clocks={} if CONTROL else {1: -3600})
    ns = net.run("ns", "create", "lot")["ns"]
    net.place(ns, [a, slow, c])
    time.sleep(70)
    c.stop(signal.SIGTERM)
    for node in (a, slow):
        node.stop(signal.SIGTERM), node.start(), until("the node runs", node.status), time.sleep(1)
    began = time.time()
    net.run("ns", "set", "lot", "--close-at", "60s", "--node", slow.url)
    c.start(), until("the node runs", c.status), time.sleep(3)
    bid = net.command("write", "lot", "bid", "--node", a.url)
    told = f"exited {bid.returncode}: {(bid.stdout + bid.stderr).strip()}"
    return bid.returncode == 3, f"{time.time() - began:.0f} s after `--close-at 60s`, a bid {told}"


main(scene)
