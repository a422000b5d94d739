"""A stranger's writes, which no namespace takes, must not make a gateway hold other apps' bids until their lots have closed.

The promise: "Overload, quotas and full disks never cause `refused`, or shut out a revocation or other namespaces"
(docs/guarantees.md). README.md admits only that a wave can delay a busy namespace.

The steps: 36 nodes run with default settings. One gateway's timers are about a millisecond late, as they typically are on the
project's own cluster: it is stopped for 3 ms at a time. A key with no right anywhere writes through it, once to each of 300 IDs that
do not exist, three times in a second. Then a bidder sends one bid through it to each of 7 quiet lots, a second before they close.
It passes if every bid is saved, in each of six rounds. With --control the gateway is just as late, and there is no stranger.

The cause: `Wave::adapt` in crates/core/src/edge/waves.rs takes a timer that is over 0.5 ms late for overload, and slows to 16
committees a second. `Edge::defers` in crates/core/src/edge/mod.rs counts writes before any check, and puts every quiet namespace's
write in that line, whoever sent it and whatever its lot's closing time.
"""

import asyncio

from operatorkit import *

keelway = python_sdk()
PAUSES = """import os, signal, sys, time
while True:
    os.kill(int(sys.argv[1]), signal.SIGSTOP), time.sleep(0.003), os.kill(int(sys.argv[1]), signal.SIGCONT), time.sleep(0.001)"""

with Network(36, ("--no-tickets", "--members", "3")) as net:
    gateway, results = net.nodes[-1], []
    net.children.append(subprocess.Popen([sys.executable, "-c", PAUSES, str(gateway.child.pid)]))

    async def timed(client, ns):
        began = time.monotonic()
        try:
            await client.write(ns, "bid")
            return time.monotonic() - began, "saved"
        except keelway.WriteError as error:
            return time.monotonic() - began, error.reason

    async def scene(round):
        owner = await keelway.connect_async([net.nodes[0].url], net.id, key=own_key(net))
        lots = [await owner.create(f"lot-{round}-{number}") for number in range(7)]
        close_at = time.time() + 7
        await asyncio.gather(*(owner.set(lot, open=True, close_at=close_at) for lot in lots))
        bidder, stranger = [
            await keelway.connect_async([gateway.url], net.id, key=keelway.Key.generate()) for _ in "ab"
        ]
        await timed(bidder, lots[0])
        wave = []
        for before_close in () if CONTROL else (1.9, 1.5, 1.1):
            await asyncio.sleep(close_at - before_close - time.time())
            wave += [asyncio.create_task(timed(stranger, os.urandom(32).hex())) for _ in range(300)]
        await asyncio.sleep(close_at - 1 - time.time())
        time.time() < close_at - 0.9 or setup_failed("the script itself is late")
        results.extend(await asyncio.gather(*(timed(bidder, lot) for lot in lots)))
        print("the stranger's outcomes:", {outcome for _, outcome in await asyncio.gather(*wave)})
        await asyncio.gather(owner.aclose(), bidder.aclose(), stranger.aclose())

    for round in range(6):
        asyncio.run(scene(round))
lost = [outcome for _, outcome in results if outcome != "saved"]
finish(
    bool(lost),
    f"{len(lost)} of {len(results)} bids are not saved {set(lost) or ''}, and the longest waited {max(results)[0]:.2f} s",
)
