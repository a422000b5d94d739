"""While a committee is unsure of the time, a live reader that is revoked during a handover still misses the bids just before, if others are writing.

One member of three booted 15 minutes fast and another is down. Eight bidders write steadily. Each of six live readers is revoked 0.1 s after the leader
is told to hand over. --control leaves out the handover."""

import threading

import keelway
from recordkit import *


def scene(net):
    a, fast, c, gateway = net.found(4, repair='balance = false\ndead_after = "1h"', clocks={1: 900})
    house = keelway.connect([a.url], net.id, key=keelway.Key.generate())
    ns = house.create("lot")
    net.place(ns, [a, fast, c])
    c.stop()
    time.sleep(33)

    def bid():
        while True:
            house.write(ns, "a bid"), time.sleep(0.003)

    for _ in range(8):
        threading.Thread(target=bid, daemon=True).start()
    missed = []
    for _ in range(6):
        committee = net.place(ns, [a, fast, c])
        reader, got, ended = keelway.Key.generate(), [], []
        granted = house.grant(ns, reader.public, "reader").seq
        guest = keelway.connect(gateway.url, net.id, key=reader)

        def follow():
            try:
                got.extend(entry.seq for entry in guest.read(ns, follow=True))
            except keelway.ReadError as error:
                ended.append(error)

        threading.Thread(target=follow, daemon=True).start()
        until("the reader is live", lambda: got and got[-1] >= granted)
        time.sleep(1)
        CONTROL or a.admin("/transfer", {"committee": committee, "to": fast.key})
        time.sleep(0.1)
        at = house.revoke(ns, reader.public).seq
        until("the reader is told", lambda: ended)
        guest.close()
        missed.append(at - 1 - got[-1])
    return max(missed) > 0, f"entries before the revocation that each live reader missed: {missed}"


main(scene)
