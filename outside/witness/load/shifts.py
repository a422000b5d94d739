"""Keys whose roles are withdrawn while they write and read, and are then given back. Old grants keep being replayed."""

import asyncio

from .. import wire
from ..wire import Key, Role, Write
from . import readers, writers
from .client import Client

ROLES = [Role.READER, Role.WRITER]


def _grant(client: Client, ns: bytes, key: Key, role: Role, since: int | None, by: Key | None = None) -> Write:
    return wire.sign(by or client.owner, ns, client.auto_id(), wire.grant(role, [key.public]), since=since)


async def _give(client: Client, ns: bytes, key: Key, since: int | None) -> None:
    for role in ROLES:
        while (await client.settle(_grant(client, ns, key, role, since), patient=True)).outcome != "saved":
            client.demand_progress(f"a role in {ns.hex()[:12]} is not given back")


async def _replay(client: Client, ns: bytes, key: Key, since: int | None, desk: Key) -> None:
    """Grants that knew of nothing after `since`, and an invitation, each through any node."""
    writes = [_grant(client, ns, key, role, since, by) for role in ROLES for by in (None, desk)]
    writes.append(client.sign(key, ns, wire.data(client.payload(), client.invite(desk, ns, key))))
    await asyncio.gather(*map(client.settle, writes))
    await client.settle(client.sign(key, ns))


async def _shifts(client: Client, ns: bytes) -> None:
    """A key is sent away, returns and leaves. Then the inviter loses its rank, and what it gave must stand."""
    key, desk, guest, since = client.new_key(), client.new_key(), client.new_key(), None
    await client.change(ns, wire.grant(Role.INVITER, [desk.public]))
    await client.change(ns, wire.grant(Role.WRITER, [guest.public]), desk)
    withdrawal = wire.withdraw(ROLES, key.public)
    for by in (client.owner, key):
        await _give(client, ns, key, since)

        async def end(since: int | None = since, by: Key = by) -> None:
            race = writers.race(client, ns, key, withdrawal, client.invite(desk, ns, key), by)
            await asyncio.gather(race, _replay(client, ns, key, since, desk))

        await readers.lose_right(client, ns, [client.token(key, ns)], [client.any_url()], end)
        await _replay(client, ns, key, since, desk)
        since = await client.size(ns)
    await writers.race(client, ns, desk, wire.withdraw([Role.INVITER], desk.public))
    await client.settle(_grant(client, ns, client.new_key(), Role.WRITER, None, desk))
    await client.change(ns, wire.data(client.payload()), guest)


async def shifts(client: Client, name: str) -> None:
    ns, early = client.stage.ns(name), client.new_key()
    await _give(client, ns, early, None)
    await client.settle(client.sign(early, ns, wire.withdraw(ROLES, early.public)))
    await client.change(ns, wire.ALLOW_WITHDRAWALS)
    while client.running():
        await _shifts(client, ns)
