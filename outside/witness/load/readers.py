"""Readers on the binary protocol, which hop between nodes, and readers who lose their right in mid-read."""

import asyncio

from .. import wire
from ..wire import Key, Role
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


async def _listen(client: Client, ns: bytes, key: Key) -> None:
    """Takes whatever one node pushes, until it is cancelled."""
    socket = client.dial(client.any_url())
    try:
        await socket.follow(ns, client.token(key, ns))
        await asyncio.Event().wait()
    finally:
        socket.close()


async def _poll(client: Client, ns: bytes, key: Key, start: int) -> None:
    while True:
        if page := await client.any_socket().read(ns, start, 500, client.token(key, ns)):
            start += len(page.entries)
        await client.pause(0.03)


async def expelled(client: Client) -> None:
    """A reader of a busy private namespace is revoked, and keeps trying in every way. So does a stranger."""
    ns = client.stage.ns("private")
    while client.running():
        reader, stranger = client.new_key(), client.new_key()
        await client.change(ns, wire.grant(Role.READER, [reader.public]))
        size = await client.size(ns)
        async with asyncio.TaskGroup() as group:
            tries = [
                group.create_task(way)
                for key in (reader, reader, stranger)
                for way in (
                    _listen(client, ns, key),
                    _poll(client, ns, key, size),
                    http.events(client, ns, key, Place(size - 1)),
                )
            ]
            await client.pause(1.0)
            await client.change(ns, wire.revoke(reader.public))
            tries.append(group.create_task(_listen(client, ns, reader)))
            await asyncio.sleep(0.5)
            for task in tries:
                task.cancel()
