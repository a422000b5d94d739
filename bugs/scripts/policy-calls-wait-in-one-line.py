"""An idle node must answer a few dozen callers a second who ask for a small policy.

The nodes are 50 ms apart, there and back. For 20 s, 30 callers a second ask one node for a new namespace's policy.
With --control they ask for its head. A build of 0.5.0 passes.
"""

import http.client
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from distancekit import *


def ask(node, path):
    began, link = time.monotonic(), http.client.HTTPConnection(node.url.removeprefix("http://"), timeout=40)
    link.request("GET", path)
    return link.getresponse().status, time.monotonic() - began


def scene(net):
    far, calls = set(), []
    nodes = found_with_delays(net, far, 0.025)
    ns = net.run("ns", "create", "lot", "--public")["ns"]
    net.place(ns, nodes)
    far.update(node.host for node in nodes)
    time.sleep(3)
    with ThreadPoolExecutor(600) as pool:
        for _ in range(600):
            calls.append(pool.submit(ask, nodes[1], f"/v1/ns/{ns}/{'head' if CONTROL else 'policy'}"))
            time.sleep(1 / 30)
    codes, waits = zip(*(call.result() for call in calls))
    return set(codes) != {200}, f"the answers were {dict(Counter(codes))}, after a median of {sorted(waits)[300]:.2f} s"


main(scene)
