#!/usr/bin/env python3
"""A gateway's reads stop for as long as its writes go on, though every member is back.

Promises: a follow outlasts crashes (docs/guarantees.md), only a committee without a majority stops its reads,
and all goes on once faults end.
Steps: five members, of which two followers share a site with a gateway. One client of that gateway follows a namespace
and writes to it ten times a second. The two followers are killed, and start again after 3 s.
Every write is still saved at once, but the follow
gets no entry, and reads of the head time out at that gateway. They all go on as soon as the writes pause.
With --control the writes go through another gateway.

Cause: a quiet committee's writes go straight to its leader, and its reads to `Route::member` (crates/gateway/src/route.rs).
When that member fails, `Route::seek` asks only the next best, which is dead too. A route asks again only once it stalls,
and each receipt from the leader resets `heard_at` in `Route::answered`. So the route never gets a member, and
`Route::assign` leaves every query waiting, with no decline that would send its client elsewhere.
"""

import threading

import keelway
from recordkit import *

WATCHED_S = 20


def scene(net):
    nodes = net.found(7, 5, ["a", "b", "b", "c", "c", "c", "a"])
    near, gateway, other = nodes[3:5], nodes[5], nodes[6]
    key = keelway.Key.generate()
    client, elsewhere = (keelway.connect(node.url, net.id, key=key) for node in (gateway, other))
    ns = client.create("chat")
    client.set(ns, public=True)
    net.place(ns, nodes[:5])
    writer, seen, saved, done = elsewhere if CONTROL else client, [0], [], threading.Event()

    def follow():
        for entry in client.read(ns, follow=True):
            seen[0] = entry.seq

    def write():
        while not done.wait(0.1):
            saved.append(writer.write(ns, "hello").seq)

    for work in (follow, write):
        threading.Thread(target=work, daemon=True).start()
    until("the follow is under way", lambda: seen[0] > 50)
    for node in near:
        node.send(signal.SIGSTOP)
    for node in near:
        node.stop()
    began, before = time.monotonic(), saved[-1]
    time.sleep(3)
    for node in near:
        node.start()
    head = call(gateway.port, f"/v1/ns/{ns}/head?timeout=10s", patience=15)[0]
    time.sleep(max(0, began + WATCHED_S - time.monotonic()))
    last, got = saved[-1], seen[0]
    if last - before < 5 * WATCHED_S:
        return 2, f"set-up failed: only {last - before} writes were saved"
    done.set()
    time.sleep(3)
    return last - got > 50 or head != 200, (
        f"{WATCHED_S} s after two of five members were down for 3 s, {last - before} more writes were saved, up to {last}. The follow "
        f"was at {got}, and the head's status was {head}. 3 s after the writes ended it was at {seen[0]}"
    )


main(scene)
