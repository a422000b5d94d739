"""Measures one client: `python speed.py URL NETWORK [WRITES] [PAYLOAD_BYTES] [batches]`."""

import asyncio
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager

import keelway

URL, NETWORK = sys.argv[1:3]
COUNT = int(sys.argv[3]) if len(sys.argv) > 3 else 300_000
PAYLOAD = bytes(int(sys.argv[4]) if len(sys.argv) > 4 else 256)
BATCHES = sys.argv[5:] == ["batches"]


@contextmanager
def timed(what: str) -> Iterator[None]:
    start = time.perf_counter()
    yield
    print(f"{what:<24} {COUNT / (time.perf_counter() - start):>9.0f} a second")


def blocking() -> None:
    with keelway.connect(URL, NETWORK, key=keelway.Key.generate()) as client:
        client.create("speed")
        if BATCHES:
            client.set("speed", batches=True)
        with timed("ordered writes"), client.writer("speed") as writer:
            for _ in range(COUNT):
                writer.write(PAYLOAD)
        with timed("entries read"):
            assert sum(entry.data == PAYLOAD for entry in client.read("speed")) == COUNT


async def awaiting() -> None:
    async with await keelway.connect_async(URL, NETWORK, key=keelway.Key.generate()) as client:
        await client.create("speed")
        if BATCHES:
            await client.set("speed", batches=True)
        with timed("ordered writes, asyncio"):
            async with client.writer("speed") as writer:
                for _ in range(COUNT):
                    await writer.write(PAYLOAD)
        with timed("entries read, asyncio"):
            assert sum([entry.data == PAYLOAD async for entry in await client.read("speed")]) == COUNT


blocking()
asyncio.run(awaiting())
