"""`export` of a lot with many bidders gives up while its owner trims it steadily, though every trim keeps 2,000 entries.

--control does not trim during the exports.
"""

import os
import threading
import time

import keelway
from recordkit import CONTROL, main

BIDDERS, EVERY = int(os.environ.get("BIDDERS", 200_000)), float(os.environ.get("TRIM_EVERY", 0.01))


def scene(net):
    a, b, c = net.found(3)
    house = keelway.connect(a.url, net.id, key=keelway.Key.load(net.folder / "home/keys/steward.key"))
    ns, stop = house.create("lot"), threading.Event()
    house.grant(ns, [keelway.Key.generate().public for _ in range(BIDDERS)], "writer")
    with house.writer(ns) as writer:
        for n in range(2500):
            writer.write(f"bid {n}")

    def trim():
        while not stop.wait(EVERY):
            last = house.write(ns, "bid").seq
            if not CONTROL:
                house.trim(ns, last - 2000)

    threading.Thread(target=trim, daemon=True).start()
    time.sleep(1)
    failed, unsound, why = 0, 0, ""
    for _ in range(10):
        done = net.command("export", ns, "--out", "file", "--replace")
        if done.returncode:
            failed, why = failed + 1, f"exit {done.returncode}: {done.stderr.strip()}"
        elif (done := net.command("verify", "file")).returncode:
            unsound += 1
    stop.set()
    return (
        failed + unsound > 0,
        f"{'FAULT' if failed + unsound else 'ok'}: {failed} of 10 exports failed and {unsound} did not verify. {why}",
    )


main(scene)
