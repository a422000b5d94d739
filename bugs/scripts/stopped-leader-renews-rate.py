"""A key's use of its allowance must outlast a leader that is stopped with writes in flight.

The limit is 50 a day. While the followers hang, the leader takes 50 writes of one key and then one of a bidder, and
saves none. The leader is stopped, and the followers restarted. The bidder uses its whole amount. Then the old leader
starts and comes to lead, and the bidder sends 50 more. With --control no writes are in flight at the stop.
"""

import keelway
from restorekit import *


def bids(client: keelway.Client, key: keelway.Key) -> int:
    for count in range(50):
        try:
            client.write(ns, "bid", key=key)
        except keelway.NotYet:
            return count
    return 50


with Network(3) as net:
    old, *others = net.nodes
    ns = net.ok("ns", "create", "orders", "--open", "--public", "--per-key", "50/day")[0]["ns"]
    bidder = keelway.Key.generate()
    lead(net, old)
    hasty = keelway.connect([old.url], net.id, key=keelway.Key.generate(), timeout=2)
    hasty.write(ns, "warm", key=keelway.Key.generate())
    for node in others:
        node.child.send_signal(signal.SIGSTOP)
    if not CONTROL:
        crowd = hasty.writer(ns)
        for _ in range(50):
            crowd.write("in flight")
        time.sleep(0.03)
        for call in (lambda: hasty.write(ns, "in flight", key=bidder), crowd.flush):
            try:
                call()
            except keelway.Unknown:
                pass
    hasty.close()
    old.stop(signal.SIGTERM)
    for node in others:
        node.stop(signal.SIGKILL)
    for node in others:
        node.start()
    with keelway.connect([node.url for node in others], net.id, timeout=40) as client:
        before = bids(client, bidder)
        before >= 49 or setup_failed(f"only {before} bids were saved at first")
        old.start()
        settle(net, "after the faults")
        lead(net, old)
        after = bids(client, bidder)
finish(before + after > 50, f"under 50/day one key saved {before} writes, and {after} more under the old leader")
