"""A client with two follows of a lot misses the entries before its revocation in one of them, if its challenge has just lapsed.

Promise: a live reader that is revoked gets every earlier entry before `NotReader` (journal/bugs/challenge-hides-last-entries.md).

Steps: one member of three booted 15 minutes fast and another is down, so readers sign the leader's challenge. All clocks are
shifted so that it lapses 50 s into the run. Twelve clients each follow a private lot twice, and are level. Just after the
lapse each lot gets a bid, and its reader is revoked. With --control that happens just before the lapse.

Cause: `Bequests` (crates/gateway/src/arrears.rs) keeps one heir for each connection, namespace and key, and `hand_to` gives
the arrears to the first follow that asks anew. The other gets no grant, and is told `NotReader` at once.
"""

import threading

import keelway
from recordkit import *


def follow(guest, ns, got, ended):
    try:
        got.extend(entry.seq for entry in guest.read(ns, follow=True))
    except keelway.ReadError as error:
        ended.append(type(error).__name__)


def scene(net):
    lapse = int(time.time()) + 50
    shift = (300 - lapse) % 600 - 300
    clocks = {0: shift, 1: shift + 900, 2: shift, 3: shift}
    a, fast, c, gateway = net.found(4, repair='balance = false\ndead_after = "1h"', clocks=clocks)
    house = keelway.connect([a.url], net.id, key=keelway.Key.generate())
    lots = [house.create(f"lot {number}") for number in range(12)]
    net.place(lots[0], [a, fast, c])
    c.stop()
    time.sleep(lapse - 12 - time.time())
    net.place(lots[0], [a, fast, c])
    readers, ended = [], []
    for ns in lots:
        key, both = keelway.Key.generate(), ([], [])
        granted = house.grant(ns, key.public, "reader").seq
        guest = keelway.connect(gateway.url, net.id, key=key, stay=True)
        for got in both:
            threading.Thread(target=follow, args=(guest, ns, got, ended), daemon=True).start()
        until("both follows are level", lambda: all(granted in got for got in both))
        readers.append((ns, key, both, guest))
    time.sleep(lapse + (-3 if CONTROL else 1) - time.time())
    bids = []
    for ns, key, *_ in readers:
        bids.append(house.write(ns, "the last bid").seq)
        house.revoke(ns, key.public)
        time.sleep(0.02)
    until("every follow is told", lambda: len(ended) == 2 * len(lots))
    missed = [sum(bid not in got for got in both) for bid, (_, _, both, _) in zip(bids, readers)]
    return (
        any(missed),
        f"{'FAULT' if any(missed) else 'ok'}: each client's follows that missed the bid before its revocation: {missed}",
    )


main(scene)
