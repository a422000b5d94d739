"""Atomic batches on the binary protocol: steady ones, races, forgeries, and a log that is trimmed inside them."""

import asyncio
from collections.abc import Sequence
from dataclasses import replace

from .. import wire
from ..record import clock_ms
from ..wire import BATCH_ENTRIES, Key, Role, Write, WriteId
from .client import DEADLINE_MS, PAGE_ENTRIES, Client

STEADY = ["auction", "hall", "private", "door", "mixed"]
STEADY_BATCHES_PER_S, OPEN_BATCHES = 10, 30
BATCH_BYTES = 1 << 20


async def prepare(client: Client) -> None:
    for name in (*STEADY, "contest", "reel", "rush") * client.stage.batches:
        await client.change(client.stage.ns(name), wire.allow_batches(True))


def _payloads(client: Client) -> list[bytes]:
    """Most are a few, some are as many or as large as a batch may be, and some have an empty one."""
    count = client.random.choices([2, 3, 7, 40, BATCH_ENTRIES], [100, 100, 100, 30, 1])[0]
    size = client.random.choices([0, 100, BATCH_BYTES // count], [200, 100, 1])[0]
    payloads = [client.unique().encode().ljust(size, b".") for _ in range(count)]
    if client.random.random() < 0.1:
        payloads[client.random.randrange(count)] = b""
    return payloads


def _sign(
    client: Client,
    key: Key,
    ns: bytes,
    payloads: Sequence[bytes] = (),
    write_id: WriteId | None = None,
    expect_seq: int | None = None,
) -> Write:
    write_id = write_id or client.auto_id()
    batch = wire.batch(key, ns, write_id, payloads or _payloads(client))
    return wire.sign(key, ns, write_id, batch.encode(), expect_seq=expect_seq)


async def steady(client: Client, name: str) -> None:
    """Some go to several nodes at once, and some come again."""
    ns, room = client.stage.ns(name), asyncio.Semaphore(OPEN_BATCHES)

    async def see_through(write: Write) -> None:
        await asyncio.gather(*(client.settle(write) for _ in range(client.random.choice([1, 1, 1, 3]))))
        room.release()
        if client.random.random() < 0.1:
            await client.pause(5 if client.running() else 0)
            await client.settle(write)

    async with asyncio.TaskGroup() as group:
        while client.running():
            await room.acquire()
            group.create_task(see_through(_sign(client, client.random.choice(client.writers), ns)))
            await client.pause(2 / STEADY_BATCHES_PER_S)


async def conflicts(client: Client) -> None:
    """One name for a batch, a longer one, the same in another order, and its first payload. Then each signed afresh."""
    ns = client.stage.ns("contest")
    while client.running():
        key, name, payloads = client.random.choice(client.writers), client.unique(), _payloads(client)[:7]
        payloads = [payload[:100] for payload in payloads]
        for _ in range(2):
            write_id = WriteId.named(name, clock_ms() + DEADLINE_MS)
            writes = [_sign(client, key, ns, one, write_id) for one in (payloads, [*payloads, b""], payloads[::-1])]
            writes.append(wire.sign(key, ns, write_id, wire.data(payloads[0])))
            await asyncio.gather(*map(client.settle, client.random.sample(writes, len(writes))))
            await client.pause(0.3)


async def expected_numbers(client: Client) -> None:
    """Batches race for each of the next numbers, some of which the winner takes too."""
    ns = client.stage.ns("contest")
    while client.running():
        size, keys = await client.size(ns), client.random.sample(client.writers, 6)
        writes = [_sign(client, key, ns, expect_seq=size + 1 + n % 3) for n, key in enumerate(keys)]
        await asyncio.gather(*map(client.settle, writes))
        await client.pause(0.3)


async def _race(client: Client, ns: bytes, key: Key, change: bytes) -> None:
    """The key sends batches through every node before, during and after the change."""
    async with asyncio.TaskGroup() as group:
        for volley in range(8):
            if volley == 4:
                group.create_task(client.change(ns, change))
            for socket in client.sockets:
                group.create_task(client.settle(_sign(client, key, ns), socket))
            await client.pause(0.01)


async def revocations(client: Client) -> None:
    ns = client.stage.ns("door")
    while client.running():
        key = client.new_key()
        await client.settle(_sign(client, key, ns))
        await client.change(ns, wire.grant(Role.WRITER, [key.public]))
        await _race(client, ns, key, wire.revoke(key.public))
        await client.pause(3)


async def switches(client: Client) -> None:
    """The owner keeps allowing and forbidding batches."""
    ns = await client.create("switched")
    while client.running():
        for allowed in (True, False):
            await _race(client, ns, client.random.choice(client.writers), wire.allow_batches(allowed))
            await client.pause(3)


async def forgers(client: Client) -> None:
    """Each forgery keeps a true batch's signature. That even holds for one that lacks its first payload."""
    ns = client.stage.ns("auction")
    while client.running():
        # A node checks less of a connection that has proved good, and slows one that has forged.
        socket, key = client.dial(client.any_url()), client.random.choice(client.writers)
        await asyncio.gather(*(socket.write(client.sign(key, ns)) for _ in range(40)))
        batch = wire.batch(key, ns, write_id := client.auto_id(), [client.payload() for _ in range(3)])
        true = wire.sign(key, ns, write_id, batch.encode())
        first, second, third = batch.payloads
        others = [
            batch.skip(1),
            replace(batch.skip(1), index=0, count=2),
            replace(batch, count=2, payloads=[first, second]),
            replace(batch, payloads=[second, first, third]),
            replace(batch, payloads=[first, second + third[:1], third[1:]]),
        ]
        bad = [wire.forge(true, batch.encode(), other.encode()) for other in client.random.sample(others, len(others))]
        await asyncio.gather(*map(socket.write, bad))
        await client.settle(true)
        await asyncio.gather(*map(socket.write, bad))
        socket.close()
        await client.pause(3)


async def reel(client: Client) -> None:
    """Puts batches on record, and trims to any entry. Every node must then serve from just there, and know the IDs."""
    ns, start, floor, old = client.stage.ns("reel"), 1, 1, list[Write]()
    while client.running():
        writes = [_sign(client, client.random.choice(client.writers), ns) for _ in range(3)]
        await asyncio.gather(*map(client.settle, writes))
        start, old = await client.put_on_record(ns, start), old + writes
        for _ in range(2):
            floor = client.random.randint(floor, start - 1)
            await client.change(ns, wire.trim(floor))
            await asyncio.gather(*map(client.settle, client.random.sample(old, min(len(old), 5))))
            token, asks = client.token(client.owner, ns), [(max(1, floor - 1), 1), (floor, 1), (floor, PAGE_ENTRIES)]
            await asyncio.gather(*(socket.read(ns, *ask, token) for socket in client.sockets for ask in asks))
            await client.pause(1)
