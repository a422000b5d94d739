"""One member of three is down, and another's clock is 3 s fast. A lot keeps its entries for 5 s, yet a minute later it still serves them all,
though they are too old by every clock. --control leaves the clock right."""

import glob

from recordkit import *

os.environ.setdefault("FAKETIME_LIB", glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0])
WATCHED = 60


def scene(net):
    nodes = net.found(clocks={} if CONTROL else {1: 3})
    ns = net.run("ns", "create", "lot", "--max-age", "5s")["ns"]
    net.place(ns, nodes)
    nodes[2].stop()
    time.sleep(3)
    for number in range(5):
        net.run("write", "lot", f"bid {number}")

    def served():
        done = net.command("read", "lot", "--from", "earliest", "--json")
        if done.returncode:
            raise RuntimeError(done.stderr)
        return sum(json.loads(line)["kind"] == "data" for line in done.stdout.splitlines())

    began = time.monotonic()
    while (count := served()) and time.monotonic() < began + WATCHED:
        time.sleep(1)
    took = time.monotonic() - began
    if count:
        nodes[2].start()
        until("the bids go once the third member is back", lambda: not served())
    return count > 0, f"{took:.0f} s after they were saved, {count} of 5 bids with an age limit of 5 s are served"


main(scene)
