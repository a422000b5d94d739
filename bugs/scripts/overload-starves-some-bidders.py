#!/usr/bin/env python3
"""In an overload most bids are saved at once, while those of the busiest gateway wait until it has ended.

Steps: nine nodes in three sites 30 ms apart, of which three are a lot's members. Each site's uplink carries 40 Mbit/s,
so the lot can save about 1,100 bids of 2,000 bytes a second. For 15 s, one gateway's writer sends 700 a second, and a
writer at each of five others sends 180. --control sends a third of that.
It stands if a bid is never saved, or if in over a fifth of the seconds the p99 wait of the bids that were due in it is
more than three times their median and half a second.

Cause: `Pool::credit` (crates/flow/src/pool.rs) grants every gateway the same. A light gateway never reaches that figure,
so the heavy and the far ones bear the whole deficit. `Deferred::serve` (crates/core/src/edge/deferred.rs) does the same
to a gateway's connections, which the mode --connections shows: all the writers then use one gateway.
"""

from sitekit import *

RATES, SIZE, SECONDS, DRAIN = [700] + [180] * 5, 2000, 15, 45

sites = Sites(0.03, "reno")
with Network(9, found=("--no-tickets", "--members", "3")) as net:
    lot = move(net, "lot", net.nodes[:3])
    sites.set(mbit=40, queue=0.1)
    gateways = [net.nodes[3]] * len(RATES) if "--connections" in sys.argv else net.nodes[3:]
    zero, part = now() + 3, 1 / 3 if CONTROL else 1
    writers = [
        apart(net, node, writer(lot, rate * part, SIZE, zero, SECONDS, DRAIN)) for node, rate in zip(gateways, RATES)
    ]
    results = [result for finished in writers for result in finished()]
    unsaved = sum(at is None for _, at in results)
    waits = [[(at or SECONDS + DRAIN) - due for due, at in results if int(due) == second] for second in range(SECONDS)]
    seconds = [(quantile(some, 0.5), quantile(some, 0.99)) for some in waits]
    print("each second's median/p99:", *(f"{median:.1f}/{p99:.1f}" for median, p99 in seconds))
    if not CONTROL and seconds[-1][1] < 2:
        give_up("the lot was not overloaded")
    uneven = sum(p99 > 3 * median + 0.5 for median, p99 in seconds)
    median, p99 = max(seconds, key=lambda second: second[1] - 3 * second[0])
    finish(
        unsaved > 0 or uneven > SECONDS / 5,
        f"{uneven} of {SECONDS} seconds were uneven, the worst with a median of {median:.1f} s and a p99 of {p99:.1f} s; "
        f"{unsaved} bids were not saved, and the last was at {max(at or 0 for _, at in results):.0f} s",
    )
