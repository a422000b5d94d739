#!/usr/bin/env python3
"""A link that is short of bandwidth passes for a lossy one and gets 16 connections, so writes wait and leaders fall.

Steps: three members and three gateways in three network namespaces, 60 ms apart, with reno. Each site's uplink carries
10 Mbit/s behind a queue of 30 ms, and loses packets only when that is full. Two members each take 20 short bids a
second. A gateway takes 20 writes of 20,000 bytes a second for 25 s, whose two copies fill 64% of the leader's uplink.
--control gives the uplinks 100 Mbit/s. It stands if the p99 wait of the long writes is over 0.8 s.
Release 0.6.0 passes, with 0.3 s.

Cause: `Path::is_lossy` (crates/node/src/tcp.rs) tells a full path from a lossy one only by a round trip that has
doubled, which no queue shorter than the round trip can do. So `Braid::ask_for_more`
(crates/node/src/peers/braid/mod.rs) doubles the strands at each overflow, and nothing takes them back when the rate
does not rise. Their windows shrink to a few packets, losses end in time-outs, and the whole stream waits for each.
"""

from sitekit import *

MBIT, QUEUE_S = 100 if CONTROL else 10, 0.03
RATE, SIZE, SECONDS, DRAIN = 20, 20000, 25, 10


def p99(results):
    return quantile([(at or SECONDS + DRAIN) - due for due, at in results], 0.99)


sites = Sites(0.06, "reno")
sites.set(mbit=MBIT, queue=QUEUE_S)
with Network(6, found=("--no-tickets", "--members", "3")) as net:
    lot = move(net, "lot", net.nodes[:3])
    leader = net.leader(lot)
    follower, zero = next(node for node in net.nodes[:3] if node is not leader), now() + 8
    bidders = [apart(net, node, writer(lot, 20, 100, zero, SECONDS, DRAIN)) for node in (leader, follower)]
    heavy = apart(net, net.nodes[follower.number + 2], writer(lot, RATE, SIZE, zero, SECONDS, DRAIN))
    sleep_until(zero)
    before = len(sites.connections(leader.site))
    sleep_until(zero + SECONDS - 2)
    after = len(sites.connections(leader.site))
    bids, long = [result for finished in bidders for result in finished()], heavy()
    unsaved = sum(at is None for _, at in bids + long)
    finish(
        p99(long) > 0.8,
        f"the p99 wait was {p99(bids):.2f} s for bids and {p99(long):.2f} s for long writes, and {unsaved} stayed unsaved; "
        f"the leader's site went from {before} to {after} connections, and the leader from {leader.name} to {net.leader(lot).name}",
    )
