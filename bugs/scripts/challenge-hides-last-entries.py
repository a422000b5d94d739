"""While a committee is unsure of the time, a live reader that is revoked misses entries from before its revocation.

One member of three booted 15 minutes fast and another is down, so readers sign the leader's challenge. Each of six live readers gets a few bids and is then
revoked, three of them just after the leader has handed over. --control leaves that clock right."""

import threading

import keelway
from recordkit import *


def scene(net):
    a, fast, c, gateway = net.found(4, repair='balance = false\ndead_after = "1h"', clocks={} if CONTROL else {1: 900})
    owner = keelway.Key.generate()
    house = keelway.connect([a.url], net.id, key=owner)
    ns = house.create("lot")
    net.place(ns, [a, fast, c])
    c.stop()
    time.sleep(33)
    missed = []
    for index in range(6):
        committee = net.place(ns, [a, fast, c])
        reader, got, ended = keelway.Key.generate(), [], []
        granted = house.grant(ns, reader.public, "reader").seq
        guest = keelway.connect(gateway.url, net.id, key=reader)

        def follow():
            try:
                got.extend(entry.seq for entry in guest.read(ns, follow=True))
            except keelway.ReadError as error:
                ended.append(type(error).__name__)

        threading.Thread(target=follow, daemon=True).start()
        until("the reader is live", lambda: granted in got)
        time.sleep(1)
        if index % 2:
            first = house.write(ns, "first").seq
            until("the reader is level", lambda: first in got)
            time.sleep(0.5)
            a.admin("/transfer", {"committee": committee, "to": fast.key})
        for n in range(5 if index % 2 else 1):
            house.write(ns, f"bid {n}")
        at = house.revoke(ns, reader.public).seq
        until("the reader is told", lambda: ended)
        guest.close()
        print(
            "after a handover" if index % 2 else "with no change",
            f"revoked at {at}, got entries to {got[-1]}, then {ended[0]}",
        )
        missed.append(at - 1 - got[-1])
    stands = max(missed) > 0
    return (
        stands,
        f"{'FAULT' if stands else 'ok'}: entries before the revocation that each live reader missed: {missed}",
    )


main(scene)
