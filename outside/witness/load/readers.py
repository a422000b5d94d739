"""Readers on the binary protocol, which hop between nodes, and readers who lose their right in mid-read."""

import asyncio
from collections.abc import Awaitable, Callable, Sequence

from .. import wire
from ..wire import Role
from . import http
from .client import STANDING, Client, Place


async def hopper(client: Client) -> None:
    """Reads the newest entries, or any older ones, of one namespace after another from any node."""
    sizes = dict.fromkeys(map(client.stage.ns, STANDING), 1)
    while client.running():
        ns = client.random.choice(list(sizes))
        start = client.random.choice([sizes[ns], client.random.randint(1, sizes[ns])])
        if page := await client.any_socket().read(ns, start, 50, client.token(client.owner, ns)):
            sizes[ns] = max(1, page.size)
        await client.pause(0.05)


async def _listen(client: Client, url: str, ns: bytes, token: bytes | None) -> None:
    """Takes whatever one node pushes, even after the follow has ended, until it is cancelled."""
    socket = client.dial(url)
    try:
        async for _ in socket.follow(ns, token):
            pass
        await asyncio.Event().wait()
    finally:
        socket.close()


async def _poll(client: Client, ns: bytes, token: bytes | None, start: int) -> None:
    """Reads on from `start`, and now and then asks for older entries."""
    while True:
        if page := await client.any_socket().read(ns, start, 500, token):
            start += len(page.entries)
        if client.random.random() < 0.2:
            await client.any_socket().read(ns, client.random.randint(1, start), 20, token)
        await client.pause(0.03)


async def lose_right(
    client: Client, ns: bytes, tokens: Sequence[bytes | None], urls: Sequence[str], end: Callable[[], Awaitable[None]]
) -> None:
    """Each token's bearer follows on those nodes, and reads in every other way, before, during and after `end`."""
    size = await client.size(ns)
    async with asyncio.TaskGroup() as group:

        def listen() -> list[asyncio.Task[None]]:
            return [group.create_task(_listen(client, url, ns, token)) for token in tokens for url in urls]

        tries = listen()
        for token in tokens:
            tries.append(group.create_task(_poll(client, ns, token, size)))
            for is_latest in (False, True):
                tries.append(group.create_task(http.events(client, ns, token, Place(size - 1), is_latest)))
        await client.pause(1.0)
        await end()
        tries += listen()
        await asyncio.sleep(0.5)
        for task in tries:
            task.cancel()


async def doomed(client: Client, ns: bytes) -> tuple[list[bytes], Callable[[], Awaitable[None]]]:
    """The tokens of a new reader and of a stranger, and a call that revokes the reader."""
    reader, stranger = client.new_key(), client.new_key()
    await client.change(ns, wire.grant(Role.READER, [reader.public]))
    return [client.token(key, ns) for key in (reader, stranger)], lambda: client.change(ns, wire.revoke(reader.public))


async def expelled(client: Client) -> None:
    """A reader of a private namespace that few nodes follow is revoked, and keeps trying. So does a stranger."""
    ns = client.stage.ns("private")
    while client.running():
        (reader, stranger), revoke = await doomed(client, ns)
        await lose_right(client, ns, [reader, reader, stranger], [client.any_url()], revoke)
