"""One clock of three that is an hour fast stops every private read, and every open follow, while another member is down.
The client's clock is right, and writes are saved throughout. --control leaves that clock right."""

import threading
import time

import keelway
from recordkit import CONTROL, main


def scene(net):
    a, fast, c = net.found(clocks={} if CONTROL else {1: 3600})
    owner, seen = keelway.Key.generate(), []
    client = keelway.connect(a.url, net.id, key=owner, timeout=20)
    ns = client.create("lot")
    net.place(ns, [a, fast, c])
    threading.Thread(
        target=lambda: [seen.append(entry.seq) for entry in client.read(ns, follow=True)], daemon=True
    ).start()
    time.sleep(1)
    c.stop()
    for _ in range(90):
        last = client.write(ns, "bid").seq
        time.sleep(1)
    try:
        read = f"gives {len(list(client.read(ns)))} entries"
    except keelway.ReadError as error:
        read = f"fails with {error!r}"
    stands = seen[-1] < last
    return (
        stands,
        f"{'FAULT' if stands else 'ok'}: {last} entries are saved, the follow is at {seen[-1]}, and a new read {read}",
    )


main(scene)
