#!/usr/bin/env python3
"""After a change of leader, a gathered write is turned away with the reason that was meant for its batch.

Promise (D49; crates/client/README.md, "Gathering"): if a gathered batch meets a limit, its writes go singly, in order and once.
So gathering never fails a write that would be saved alone, and a one-byte payload is never `over_size` under a limit of 100.

Steps: three members keep a busy committee, and a fourth node is a gateway 40 ms away. Ordered writers there each send three payloads
of one byte and then one of 200, to namespaces with batches on and `max_payload` 100. The lead is handed over meanwhile, as at any
restart. Some one-byte write ends `not_yet: over_size`, though it lands, and its writer fails. Under faults the same has given `no_batches`.
With --control the lead stays where it is, and only the large payloads are turned away.

Cause: `Writes::send_rival` (crates/protocol/src/writes/batches.rs) sends the batch's first payload under the batch's own tag.
A request that is on its way to a follower as the leader changes is both passed on and sent again (`Frontend::reset` and
`Gateway::resend_void`), so it is declined twice. `Gateway::settle` takes the second decline for the new request under that tag,
and `Writes::declined` makes it the outcome, since the rival has been sent.
"""

import asyncio
import random
import threading
import time
from collections import Counter
from itertools import count, islice

import keelway
from recordkit import CONTROL, main

FAR, ONE_WAY_S, ROUNDS = "127.0.1.4", 0.04, 5


async def carry_links():
    """Carries the peers' links, and delays those of the gateway."""

    async def pipe(reader, writer, delay):
        queue = asyncio.Queue()

        async def deliver():
            while item := await queue.get():
                await asyncio.sleep(item[0] - time.monotonic())
                writer.is_closing() or writer.write(item[1])
            writer.close()

        task = asyncio.create_task(deliver())
        try:
            while data := await reader.read(1 << 20):
                queue.put_nowait((time.monotonic() + delay, data))
        except OSError:
            pass
        queue.put_nowait(None)
        await task

    async def serve(reader, writer):
        host, port = writer.get_extra_info("sockname")
        delay = ONE_WAY_S * (FAR in (host, writer.get_extra_info("peername")[0]))
        try:
            answers, onward = await asyncio.open_connection(host, port - 1000)
        except OSError:
            return writer.close()
        await asyncio.gather(pipe(reader, onward, delay), pipe(answers, writer, delay))

    servers = [await asyncio.start_server(serve, f"127.0.1.{i + 1}", 15000 + 3 * i) for i in range(4)]
    await asyncio.gather(*(server.serve_forever() for server in servers))


def found(net):
    threading.Thread(target=asyncio.run, args=(carry_links(),), daemon=True).start()
    run = net.run

    def through_relay(*args, **options):
        if args[:2] == ("node", "init"):
            host, port = args[args.index("--peers-listen") + 1].split(":")
            args += ("--peers-advertise", f"{host}:{int(port) + 1000}")
        return run(*args, **options)

    net.run = through_relay
    return net.found(4)


async def play(net, nodes):
    key, members = keelway.Key.generate(), nodes[:3]
    near = keelway.AsyncClient([node.url for node in members], net.id, key=key, stay=True)
    names = islice((name for name in map(str, count()) if near.namespace(name).startswith("a7")), 61)
    auction, *lots = [await near.create(name) for name in names]
    await asyncio.gather(*(near.set(lot, batches=True, max_payload=100) for lot in lots))
    committee = await asyncio.to_thread(net.place, auction, members)

    async def keep_busy():
        while True:
            bids = [near.write(auction, "bid") for _ in range(100)]
            asyncio.gather(*bids, return_exceptions=True)
            await asyncio.sleep(0.025)

    async def open_writer(client, lot):
        """A backlog has it find out that it may gather."""
        writer = client.writer(lot)
        for _ in range(40):
            await writer.write("w")
        await writer.flush()
        return writer

    async def write(writer, delay):
        await asyncio.sleep(delay)
        sent, outcomes = [(data, await writer.write(data)) for data in ("a", "b", "c", "d" * 200)], []
        for data, pending in sent:
            try:
                outcomes.append((len(data), (await pending) and "saved"))
            except keelway.WriteError as error:
                outcomes.append((len(data), error.reason))
        return outcomes

    def hand_over():
        for _ in range(3 * (not CONTROL)):
            time.sleep(0.2)
            if seat := net.seat(auction):
                seat[0].admin("/transfer", {"committee": committee})

    busy, outcomes = asyncio.create_task(keep_busy()), Counter()
    for _ in range(ROUNDS):
        far = keelway.AsyncClient([nodes[3].url], net.id, key=key, stay=True)
        writers = await asyncio.gather(*(open_writer(far, lot) for lot in lots))
        await asyncio.sleep(0.5)
        *ends, _ = await asyncio.gather(
            *(write(writer, random.random() * 0.7) for writer in writers), asyncio.to_thread(hand_over)
        )
        outcomes.update(outcome for end in ends for outcome in end)
        far.close()
    busy.cancel()
    outcomes[1, "in the log"] = sum(
        [entry.data in (b"a", b"b", b"c") for lot in lots async for entry in await near.read(lot)]
    )
    return outcomes


def scene(net):
    outcomes = asyncio.run(play(net, found(net)))
    print(dict(outcomes))
    if not outcomes[1, "saved"] or not outcomes[200, "over_size"]:
        return 2, f"set-up failed: {dict(outcomes)}"
    wrong = outcomes[1, "over_size"]
    return (
        bool(wrong),
        f"{wrong} of {60 * ROUNDS} writers had a one-byte write turned away as over_size, under a limit of 100 bytes. "
        + (f"{outcomes[1, 'in the log'] - outcomes[1, 'saved']} writes that were not called saved are in the log"),
    )


main(scene)
