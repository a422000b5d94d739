#!/usr/bin/env python3
"""From 50 nodes on, one follower that is cut off from its fellow members stops a gateway's reads, while its writes go on.

Promises: a follow outlasts faults, and only a committee without a majority stops its reads (docs/guarantees.md).
Steps: a client follows a namespace through a gateway in a follower's site, and writes to it ten times a second. Another
client reads the head at the follower, which therefore soon misses its leader. The follower is cut off from the other two
members. Every write is still saved, but the follow gets no entry, and reads of the head time out at the first gateway.
With --control the writes go through another gateway.

Cause: the follower drops the follow, and `Route::forsake` (crates/gateway/src/route.rs) spares dials by asking only the
best member, which is that same follower. The leader's receipts keep the route from stalling, so nobody else is asked.
writes-keep-reads-waiting has the same root.
"""

import threading

import keelway
from recordkit import *

WATCHED_S = 20


def scene(net):
    nodes = net.found(50, 3, ["a", "b", "c", "c", "a", "c"] + ["a", "b", "c"] * 15)
    members, (gateway, other) = nodes[:3], nodes[3:5]
    key = keelway.Key.generate()
    client, elsewhere = (keelway.connect(node.url, net.id, key=key) for node in (gateway, other))
    ns = client.create("chat")
    client.set(ns, public=True)
    net.place(ns, members)
    writer, seen, saved, done = elsewhere if CONTROL else client, [0], [], threading.Event()

    def follow():
        for entry in client.read(ns, follow=True):
            seen[0] = entry.seq

    def write():
        while not done.wait(0.1):
            saved.append(writer.write(ns, "hello").seq)

    def poll():
        while not done.wait(0.05):
            call(members[2].port, f"/v1/ns/{ns}/head?timeout=1s")

    for work in (follow, write, poll):
        threading.Thread(target=work, daemon=True).start()
    until("the follow is under way", lambda: seen[0] > 50)
    net.cut(members[2:], members[:2])
    began, before = time.monotonic(), saved[-1]
    time.sleep(3)
    head = call(gateway.port, f"/v1/ns/{ns}/head?timeout=10s", patience=15)[0]
    time.sleep(max(0, began + WATCHED_S - time.monotonic()))
    last, got = saved[-1], seen[0]
    if last - before < 5 * WATCHED_S:
        return 2, f"set-up failed: only {last - before} writes were saved"
    done.set()
    time.sleep(3)
    return last - got > 50 or head != 200, (
        f"{WATCHED_S} s after one follower was cut off, {last - before} more writes were saved, up to {last}. The follow "
        f"was at {got}, and the head's status was {head}. 3 s after the writes ended it was at {seen[0]}"
    )


main(scene)
