"""A reader that is revoked while its gateway changes members misses entries from before."""

import signal
import threading
import time

import keelway
from recordkit import CONTROL, main, until


def scene(net):
    a, b, c, gateway = net.found(4, sites=["s0", "s1", "s2", "s1"])
    owner, reader, got, ended = keelway.Key.generate(), keelway.Key.generate(), [], []
    house, guest = keelway.connect(a.url, net.id, key=owner), keelway.connect(gateway.url, net.id, key=reader)
    ns = house.create("lot")
    net.place(ns, [a, b, c])  # The gateway reads from b, which shares its site.
    house.grant(ns, reader.public, "reader")

    def follow():
        try:
            got.extend(entry.seq for entry in guest.read(ns, follow=True))
        except keelway.ReadError as error:
            ended.append(type(error).__name__)

    threading.Thread(target=follow, daemon=True).start()
    time.sleep(1)
    first = house.write(ns, "first").seq
    until("the reader is level", lambda: first in got)
    if not CONTROL:
        b.send(signal.SIGSTOP)
    for n in range(5):
        house.write(ns, f"bid {n}")
    at = house.revoke(ns, reader.public).seq
    until("the reader is told", lambda: ended)
    stands = got[-1] < at - 1
    return (
        stands,
        f"{'FAULT' if stands else 'ok'}: revoked at {at}, the reader got entries to {got[-1]} and then {ended[0]}",
    )


main(scene)
