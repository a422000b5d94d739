"""One slow clock of three makes a retention drop bids that are seconds old.

A lot keeps its entries for 30 s, and has been quiet for longer. One member is away while the others are restarted, and
one of those has a clock that is an hour slow. Five bids are saved, and the absent member returns.
With --brief-jump no member is away or slow. They are restarted in turn, and later all clocks step back for 5 s.
--control leaves every clock right.
"""

import os
import signal
import sys
import time

import keelway
from recordkit import CONTROL, call, main, until

JUMPS = "--brief-jump" in sys.argv
AGE = 30


def scene(net):
    def step_clocks(seconds):
        (net.folder / "clock.new").write_text(f"{seconds:+}\n")
        (net.folder / "clock.new").replace(net.folder / "clock")
        time.sleep(2.5)

    def start(node):
        faked = {"LD_PRELOAD": os.environ["FAKETIME_LIB"], "FAKETIME_TIMESTAMP_FILE": str(net.folder / "clock"), "NO_FAKE_STAT": "1",
                 "FAKETIME_CACHE_DURATION": "1", "FAKETIME_DONT_FAKE_MONOTONIC": "1", "FAKETIME_FORCE_MONOTONIC_FIX": "0"}  # fmt: skip
        plain, net.env = net.env, net.env | (faked if JUMPS else {})
        node.start()
        net.env = plain
        until("the node runs", node.status)

    a, slow, c = net.found(clocks={} if CONTROL or JUMPS else {1: -3600})
    ns = net.run("ns", "create", "lot", "--max-age", f"{AGE}s", "--public")["ns"]
    net.place(ns, [a, slow, c])
    step_clocks(0)
    time.sleep(2 * AGE + 15)
    if JUMPS:
        for node in (a, slow, c):
            node.stop(signal.SIGTERM), start(node), time.sleep(1)
        step_clocks(0 if CONTROL else -3600)
    else:
        c.stop(signal.SIGTERM)
        for node in (a, slow):
            node.stop(signal.SIGTERM), start(node), time.sleep(1)
    key = keelway.Key.load(net.folder / "home/keys/steward.key")
    with keelway.connect(a.url, net.id, key=key, timeout=20) as client:
        began = time.time()
        saved = [client.write(ns, f"bid {n}").seq for n in range(5)]
    step_clocks(0) if JUMPS else start(c)
    while time.time() < began + AGE - 5:
        status, answer = call(a.port, f"/v1/ns/{ns}/entries?from={saved[0]}&timeout=1s")
        if answer.get("code") == "trimmed":
            return (
                True,
                f"FAULT: bids {saved} were to be kept for {AGE} s. {time.time() - began:.0f} s after they were signed: {answer}",
            )
        time.sleep(0.3)
    assert status == 200 and len(answer["entries"]) == 5, answer
    return False, f"ok: bids {saved} are still served after {AGE - 5} s"


main(scene)
