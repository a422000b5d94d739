"""One slow clock of three closes a lot for ever, in the middle of the extension that its last bid earned.

The lot closes at 35 s, with an extension of 30 s. One member is an hour slow. After 20 quiet seconds another is away while
the others restart, and a bid is saved. The next comes 18 s after it, when all three run again. --control leaves every clock right.
A committee that holds the first bid back while it doubts the time keeps the promise, if it takes the bid once the member is back.
The lot must still close when the second bid's extension is over.
"""

import signal
import time

from recordkit import CONTROL, main, until


def scene(net):
    a, slow, c = net.found(clocks={} if CONTROL else {1: -3600})
    net.place(net.run("ns", "create", "lot")["ns"], [a, slow, c])
    net.run("ns", "set", "lot", "--close-at", "35s", "--extend", "30s", "--node", a.url)
    began = time.monotonic()
    bid = lambda name: net.command("write", "lot", name, "--id", name, "--node", a.url, "--timeout", "2s")
    time.sleep(20)
    c.stop(signal.SIGTERM)
    for node in (a, slow):
        node.stop(signal.SIGTERM), node.start(), until("the node runs", node.status)
    sent, first = time.monotonic(), bid("first")
    c.start(), until("the node runs", c.status)
    while first.returncode in (4, 5) and time.monotonic() < sent + 20:
        first = bid("first")
    if first.returncode:
        return (
            True,
            f"a bid {sent - began:.0f} s after `--close-at 35s` exited {first.returncode}: {first.stderr.strip()}",
        )
    time.sleep(max(sent + 18 - time.monotonic(), 0))
    while (second := bid("second")).returncode in (4, 5) and time.monotonic() < sent + 26:
        pass
    told = f"exited {second.returncode}: {(second.stdout + second.stderr).strip()}"
    seen = f"with `--extend 30s`, a bid {time.monotonic() - sent:.0f} s after the last saved one {told}"
    if second.returncode:
        return True, seen
    time.sleep(35)
    late = bid("late").returncode
    return late == 0, f"{seen}; one 35 s after that exited {late}"


main(scene)
