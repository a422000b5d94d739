#!/usr/bin/env python3
"""When a busy gateway's member goes silent, some writes wait 6 to 8 s for it, although the rest are saved at once.

Steps: three members and three gateways in three network namespaces, 30 ms apart. One writer beside the leader keeps the
committee busy. Another sends 1,000 writes a second through a gateway that has no reader, and whose nearest member
follows. The wire pauses seven times for 90 ms, and then that member is frozen, which looks like a cut of its site.
With --control the gateway has a reader too. It stands if any write waits over 2 s.

Cause: the gateway never pings that member. `Route::assign` (crates/gateway/src/route.rs) tells the watch of a request
only if the target is new or the request is the only one that waits, and `Peer::open`
(crates/member/src/link/liveness.rs) keeps that watch for 2 s. So it lapses on a route that always has a write out. Only
live pages keep it up, which is why a reader hides the bug.
The deputy then takes the new writes, so `Routes::check` (crates/gateway/src/routes.rs) sees no stall. It gets copies of
the old ones only within a budget, which pauses have shrunk (`Gateway::drive_copies`,
crates/gateway/src/deputies/copies.rs). `Route::lagging` moves on and sends nothing again. The rest wait until their
client gives the gateway up, after 6 s or more (`Link::do_what_is_due`, crates/protocol/src/link.rs).
With no deputy, as at 300 writes a second, every write waits up to 2.2 s for a probe.
"""

from sitekit import *

RATE, SECONDS, FROZEN_AT = 1000, 20, 10

sites = Sites(0.03, "reno")
with Network(6, found=("--no-tickets", "--members", "3")) as net:
    members, lot = net.nodes[:3], move(net, "lot", net.nodes[:3])
    leader = net.leader(lot)
    member = next(node for node in members if node is not leader)
    gateway, zero = net.nodes[member.number + 2], now() + 3
    busy = apart(net, net.nodes[leader.number + 2], writer(lot, 2500, 64, zero, SECONDS, 1))
    finished = apart(net, gateway, writer(lot, RATE, 64, zero, SECONDS, 6))
    following = CONTROL and apart(net, gateway, reader(lot, zero, SECONDS + 6))
    for pause in range(7):
        sleep_until(zero + 4 + 0.8 * pause)
        sites.wire.send_signal(signal.SIGSTOP)
        time.sleep(0.09)
        sites.wire.send_signal(signal.SIGCONT)
    sleep_until(zero + FROZEN_AT)
    net.leader(lot) is member and give_up("the member has become the leader")
    member.child.send_signal(signal.SIGSTOP)
    waits = [(at or SECONDS + 6) - due for due, at in finished() if due > FROZEN_AT - 1]
    late = sum(wait > 2 for wait in waits)
    finish(
        late > 0,
        f"{late} writes waited over 2 s, and the longest {max(waits):.1f} s; the median was {quantile(waits, 0.5):.2f} s",
    )
