"""The hall: a busy private namespace with readers on every node, some of whom keep losing their right."""

import asyncio

from .. import wire
from ..wire import Key, Role
from . import readers, writers
from .client import PAGE_ENTRIES, Client, Place, Stage

COPIES_BYTES_PER_S = 14 << 20
"""To all readers' nodes together."""
RELAYED_BYTES_PER_S = 6 << 20
"""To each reader's node. Three such copies are more than a member sends itself."""
SHARE_OF_RATE = 0.4
RANGES_AT_ONCE = 10
"""Of 1 MiB each."""
SHORT_TOKEN_MS = 1200
VANISHED_AFTER_S = 10.0


def seat_key(stage: Stage, node: int) -> Key:
    return stage.key(f"seat-{node}")


async def prepare(client: Client) -> None:
    """The SDKs read with the first writer's key."""
    stage, ns = client.stage, client.stage.ns("hall")
    keys = [client.writers[0], *(seat_key(stage, node) for node in range(len(stage.urls)))]
    await client.change(ns, wire.grant(Role.READER, [key.public for key in keys]))
    await client.change(ns, wire.OWN_COMMITTEE)


async def speakers(client: Client) -> None:
    stage, rate = client.stage, client.stage.rate * SHARE_OF_RATE
    bytes_per_s = RELAYED_BYTES_PER_S if stage.relays else COPIES_BYTES_PER_S / (len(stage.urls) - 1)
    await writers.steady(client, "hall", rate, round(bytes_per_s / rate))


async def seated(client: Client, node: int, at: Place) -> None:
    """Stays with one node, and asks only for what a pushed page shows it to lack. So it stops if pushes do.

    It repeats no request that is still open. So it stops if one is dropped, and a late answer is not wasted.
    """
    stage, ns = client.stage, client.stage.ns("hall")
    while True:
        socket, token = client.dial(stage.urls[node]), client.token(seat_key(stage, node), ns)
        # Another machine can vanish without closing its connections.
        socket.answer_wait_s = VANISHED_AFTER_S if stage.pings else None
        async for page in socket.follow(ns, token):
            if page.entries and page.entries[0].seq <= at.last + 1:
                at.last = max(at.last, page.entries[-1].seq)
            while at.last < page.size:
                if filling := await socket.read(ns, at.last + 1, PAGE_ENTRIES, token):
                    at.last += len(filling.entries)
                else:
                    await client.pause(0.1)
            stage.seats[node] = at.last
        socket.close()
        await client.pause(0.2)


async def roll_call(client: Client) -> None:
    """Asks every node for an entry at one moment, so that several members answer from one batch."""
    ns = client.stage.ns("hall")
    while client.running():
        token = client.token(client.owner, ns)
        await asyncio.gather(*(socket.read(ns, 1, 1, token) for socket in client.sockets))
        await client.pause(0.1)


async def _rummage(client: Client, ns: bytes, token: bytes, size: int) -> None:
    starts = [client.random.randint(1, size) for _ in range(RANGES_AT_ONCE)] + [size]
    await asyncio.gather(*(client.any_socket().read(ns, start, PAGE_ENTRIES, token) for start in starts))


async def _expel(client: Client, ns: bytes) -> None:
    """The reader asks for many ranges as it is revoked. Then it does so again, while the owner loads the leader."""
    tokens, revoke = await readers.doomed(client, ns)
    size, owner = await client.size(ns), client.token(client.owner, ns)

    async def end() -> None:
        await asyncio.gather(_rummage(client, ns, tokens[0], size), revoke())
        await asyncio.gather(*(_rummage(client, ns, token, size) for token in (owner, tokens[0])))

    await readers.lose_right(client, ns, tokens, client.stage.urls, end)


async def ushers(client: Client) -> None:
    """Rights end in each of three ways, on all nodes at once: an expiry, a revocation, a return to private."""
    stage, ns = client.stage, client.stage.ns("hall")
    while client.running():
        # An expiry shows nothing unless the hall is growing just then, so the first comes before any fault.
        tokens: list[bytes | None] = [client.token(seat_key(stage, 0), ns, SHORT_TOKEN_MS)]
        await readers.lose_right(client, ns, tokens, stage.urls, lambda: asyncio.sleep(SHORT_TOKEN_MS / 1000))
        for _ in range(3):
            await _expel(client, ns)
        await client.change(ns, wire.MAKE_PUBLIC)
        tokens = [None, client.token(client.new_key(), ns)]
        await readers.lose_right(client, ns, tokens, stage.urls, lambda: client.change(ns, wire.MAKE_PRIVATE))
