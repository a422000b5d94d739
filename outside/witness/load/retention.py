"""A namespace whose retention is set and lifted again and again, and the times that no run should reach."""

import asyncio

from .. import wire
from ..record import clock_ms
from .client import Client

MAX_AGE_MS = 1500
WRITES_PER_ROUND = 40
FLOOR_RISES_EVERY_S = 5.0
DAY_MS = 86_400_000


async def prepare(client: Client) -> None:
    """Only a committee that believes a wrong clock closes the auction, or drops its entries."""
    for change in (wire.close_at(clock_ms() + DAY_MS), wire.retain(DAY_MS)):
        await client.change(client.stage.ns("auction"), change)


async def _watch(client: Client, ns: bytes, seq: int, wait_s: float) -> None:
    """Asks every node for the first entry and for `seq`, until none has `seq` or the time is up."""
    token = client.token(client.owner, ns)
    for _ in range(round(wait_s / 0.2)):
        asks = [socket.read(ns, start, 1, token) for socket in client.sockets for start in (1, seq)]
        if not any(await asyncio.gather(*asks)):
            return
        await asyncio.sleep(0.2)


async def _retain(client: Client, ns: bytes, seq: int, max_age_ms: int | None) -> None:
    while client.stage.upgrading.is_set() and client.running():
        await _watch(client, ns, seq, 0.2)
        await asyncio.sleep(0.1)
    await client.change(ns, wire.retain(max_age_ms))


async def retention(client: Client) -> None:
    """Entries are on record before the retention is set. It is lifted at any moment, before or after they go."""
    ns, start = await client.create("retained"), 1
    while client.running():
        writes = [client.sign(client.random.choice(client.writers), ns) for _ in range(WRITES_PER_ROUND)]
        await asyncio.gather(*map(client.settle, writes))
        start = await client.put_on_record(ns, start)
        await _retain(client, ns, start - 1, MAX_AGE_MS)
        await _watch(client, ns, start - 1, client.random.uniform(0.5, 2) * FLOOR_RISES_EVERY_S)
        await _retain(client, ns, start - 1, None)
        start = await client.put_policy_on_record(ns, start)
        await asyncio.gather(*map(client.settle, writes[:5]))
        await _watch(client, ns, start - 1, client.random.uniform(0, 1.5) * FLOOR_RISES_EVERY_S)
