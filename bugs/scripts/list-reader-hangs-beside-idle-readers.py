"""A Python reader of a list stops for ever, with no error, while other readers of its client are left unconsumed.

--control opens no other reader.
"""

import random
import threading
import time

import keelway
from recordkit import CONTROL, main


def scene(net):
    a, b, c = net.found(3)
    key, sizes = keelway.Key.generate(), random.Random(1)
    house = keelway.connect(a.url, net.id, key=key)
    lots, others = ([house.create(f"{name}{n}") for n in range(count)] for name, count in (("lot", 2), ("other", 6)))
    for ns in lots:
        for _ in range(300):
            house.write(ns, bytes(sizes.choice([2000, 20000, 100000, 400000])))
    for ns in others:
        for _ in range(30):
            house.write(ns, bytes(500000))
    client, got = keelway.connect(a.url, net.id, key=key, timeout=5), []
    reader = client.read(lots)
    time.sleep(1)
    idle = [] if CONTROL else [client.read(ns) for ns in others]
    time.sleep(1)
    thread = threading.Thread(target=lambda: got.extend(entry.seq for entry in reader), daemon=True)
    thread.start()
    thread.join(20)
    if not thread.is_alive():
        if len(got) != 602:
            raise RuntimeError(f"the read ended after {len(got)} entries")
        return False, "ok: the list's reader got all 602 entries"
    stuck = len(got)
    for other in idle:
        other.close()
    thread.join(10)
    return (
        True,
        f"FAULT: the list's reader got {stuck} of 602 entries in 20 s, and no error at its time-out of 5 s; it had {len(got)} once the idle readers were closed",
    )


main(scene)
