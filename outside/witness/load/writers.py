"""Writers on the binary protocol. Each runs until the faults end, then settles what it has open."""

import asyncio
from collections.abc import Callable, Sequence

from .. import wire
from ..record import clock_ms, now
from ..wire import Key, Role, Write, WriteId
from .client import DEADLINE_MS, Client
from .socket import Socket

BURSTS_PER_S = 25
SURGE_EVERY_S, REST_S = 9.0, 2.0
OPEN_WRITES = 1500
"""For each steady writer, so that one stalled namespace does not use up the process."""


async def see_through(client: Client, write: Write, first: Socket, settled: Callable[[], None]) -> None:
    """Some writes go to several nodes at once, and some come again."""
    if (luck := client.random.random()) < 0.03:
        await asyncio.gather(client.settle(write, first), client.settle(write), client.settle(write))
    else:
        await client.settle(write, first)
    settled()
    if luck > 0.98:
        await client.pause(5 if client.running() else 0)
        await client.settle(write)


async def steady(client: Client, name: str, rate: float, padding: int = 0, rests: bool = False) -> None:
    """Bursts through one node after another."""
    ns, room = client.stage.ns(name), asyncio.Semaphore(OPEN_WRITES)
    burst = max(1, round(rate / BURSTS_PER_S))
    async with asyncio.TaskGroup() as group:
        while client.running():
            if rests and now() % SURGE_EVERY_S < REST_S:
                await asyncio.sleep(REST_S)
            tick = asyncio.create_task(asyncio.sleep(burst / rate))
            first = client.any_socket()
            for _ in range(burst):
                await room.acquire()
                action = wire.data(client.payload() + b"." * padding)
                write = client.sign(client.random.choice(client.writers), ns, action)
                group.create_task(see_through(client, write, first, room.release))
            await tick


async def conflicts(client: Client) -> None:
    """One name with three payloads at once. Later each of them again, signed afresh as after a restart."""
    ns = client.stage.ns("contest")
    while client.running():
        key, name = client.random.choice(client.writers), client.unique()
        actions = [wire.data(client.payload()) for _ in range(3)]
        for _ in range(2):
            write_id = WriteId.named(name, clock_ms() + DEADLINE_MS)
            await asyncio.gather(*(client.settle(wire.sign(key, ns, write_id, a)) for a in actions))
            await client.pause(0.1)


async def expected_numbers(client: Client) -> None:
    """Three keys race for each of the next two numbers."""
    ns = client.stage.ns("contest")
    while client.running():
        size = await client.size(ns)
        writes = [
            wire.sign(key, ns, client.auto_id(), wire.data(client.payload()), expect_seq=size + 1 + n % 2)
            for n, key in enumerate(client.random.sample(client.writers, 6))
        ]
        await asyncio.gather(*map(client.settle, writes))
        await client.pause(0.1)


async def chains(client: Client) -> None:
    """Chained writes, each through another node, with deadlines so near that some pass."""
    ns = client.stage.ns("mixed")
    while client.running():
        key, writes = client.random.choice(client.writers), list[Write]()
        for _ in range(5):
            write_id = client.auto_id(client.random.choice([5, 300, 2000, 2000, 2000]))
            after = writes[-1].id if writes else None
            writes.append(wire.sign(key, ns, write_id, wire.data(client.payload()), after))
        await asyncio.gather(*(client.settle(write, patient=True) for write in writes))


async def race(
    client: Client,
    ns: bytes,
    key: Key,
    change: bytes,
    invitation: bytes | None = None,
    by: Key | Sequence[Key] | None = None,
) -> None:
    """The key writes through every node before, during and after the change."""

    async def change_soon() -> None:
        await client.pause(0.2)
        await client.change(ns, change, by)
        await asyncio.sleep(0.1)

    async with asyncio.TaskGroup() as group:
        changing = group.create_task(change_soon())
        for volley in range(OPEN_WRITES // len(client.sockets)):
            for socket in client.sockets:
                action = wire.data(client.payload(), invitation if volley % 2 == 0 else None)
                group.create_task(client.settle(client.sign(key, ns, action), socket))
            await asyncio.sleep(0.02)
            if changing.done():
                break


async def revocations(client: Client, name: str) -> None:
    """Revokes a busy writer, or the inviter of one. A key that was never granted tries too."""
    ns = client.stage.ns(name)
    while client.running():
        key, inviter = client.new_key(), client.new_key()
        await client.settle(client.sign(client.new_key(), ns))
        if client.random.random() < 0.6:
            await client.change(ns, wire.grant(Role.WRITER, [key.public]))
            await race(client, ns, key, wire.revoke(key.public))
        else:
            await client.change(ns, wire.grant(Role.INVITER, [inviter.public]))
            invitation = client.invite(inviter, ns, key)
            revocation = wire.revoke(inviter.public, grants_fall=client.random.random() < 0.7)
            await race(client, ns, key, revocation, invitation)
        await client.pause(0.5)


async def lots(client: Client) -> None:
    """Short-lived namespaces, made in mid-fault and closed on a busy writer. Some get their own committee."""
    while client.running():
        ns = await client.create(f"lot-{client.unique()}")
        if client.random.random() < 0.1:
            await client.change(ns, wire.OWN_COMMITTEE)
        await race(client, ns, client.random.choice(client.writers), wire.CLOSE)
        await client.pause(1.5)
