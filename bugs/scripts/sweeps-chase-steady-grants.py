"""A sweep must end while others go on changing the app (docs/rooms.md: "Sweeps may overlap").

The steps: an app has 20 lots, and its server is 50 ms from the nodes. For 15 s it calls `app.grant` for 40 new bidders a second,
each in a thread. No call may take more than 10 s. With --control each call waits for the one before.

The cause: `Sweep::complete` (crates/client/src/app/sweep.rs, and `complete` in app.ts) plans again whenever the catalog has moved
since its last plan, with no limit. Each plan finds the newest grants missing, and writes them too. So every open sweep takes on
every later grant, which slows the others, and many end only when the grants do.
"""

from concurrent.futures import ThreadPoolExecutor

import keelway
from catalogkit import *
from shelfkit import Delay

with Network() as net:
    house = net.create("house")
    for number in range(20):
        net.create(f"lot-{number}", "--app", "house")
    far = Delay(net.nodes[0].client, lambda: 0.025)
    with keelway.connect([f"http://127.0.0.1:{far.port}"], net.id, key=own_key(net)) as client:
        app, calls, began = client.app(house), [], time.monotonic()

        def sign_up():
            called = time.monotonic()
            app.grant([fresh_keys(1)[0].hex()])
            return time.monotonic() - called

        with ThreadPoolExecutor(600) as pool:
            while time.monotonic() < began + 15:
                calls.append(pool.submit(sign_up))
                calls[-1].result() if CONTROL else time.sleep(0.025)
        took = sorted(call.result() for call in calls)
finish(
    took[-1] > 10,
    f"{len(took)} grants took {took[len(took) // 2]:.1f} s at the median and {took[-1]:.1f} s at most",
)
