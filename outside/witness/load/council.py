"""Namespaces that two of three owners govern, with an admin, from their creation to their deletion."""

import asyncio
from collections.abc import Sequence

from .. import wire
from ..wire import Key, Role, Write
from . import writers
from .client import Client

THRESHOLD = 2
RACING_WRITES = 3


async def _overreach(client: Client, ns: bytes, *tries: tuple[Key | Sequence[Key], bytes]) -> None:
    """Sends changes whose signers lack the right. The judge objects to any that lands."""
    await asyncio.gather(*(client.settle(client.sign(signers, ns, action)) for signers, action in tries))


async def _admin(client: Client, ns: bytes, owners: list[Key]) -> None:
    """An admin appoints an inviter, who grants a writer. The admin is revoked while that writer is busy."""
    admin, rival, inviter, writer, expelled, stranger = (client.new_key() for _ in range(6))
    await client.change(ns, wire.grant(Role.ADMIN, [admin.public, rival.public]), owners[:2])
    await client.change(ns, wire.grant(Role.INVITER, [inviter.public]), admin)
    await client.change(ns, wire.grant(Role.WRITER, [writer.public, expelled.public]), inviter)
    await _overreach(
        *(client, ns, (admin, wire.grant(Role.ADMIN, [stranger.public])), (admin, wire.DELETE)),
        *((admin, wire.revoke(rival.public)), (admin, wire.revoke(owners[1].public)), (inviter, wire.CLOSE)),
        *((inviter, wire.revoke(client.writers[0].public)), (owners[1], wire.grant(Role.WRITER, [stranger.public]))),
        *(([owners[1], admin], wire.MAKE_PUBLIC), ([owners[1]], wire.MAKE_PUBLIC)),
    )
    await writers.race(client, ns, expelled, wire.revoke(expelled.public), by=client.random.choice([admin, inviter]))
    await writers.race(client, ns, writer, wire.revoke(admin.public, grants_fall=True), by=owners[1:])


async def _rotate(client: Client, ns: bytes, owners: list[Key]) -> list[Key]:
    """Two owners are replaced while they write together. Two pairs sign the change, and it must apply once."""
    new = [client.owner, client.new_key(), client.new_key()]
    rotation = wire.set_owners(THRESHOLD, [key.public for key in new])
    while True:
        write_id = client.auto_id()
        copies = [wire.sign(pair, ns, write_id, rotation) for pair in (owners[:2], owners[1:])]
        rivals = [client.sign(owners[1:], ns) for _ in range(RACING_WRITES)]
        answers = await asyncio.gather(*(_soon(client, write) for write in (*copies, *rivals)))
        if "saved" in answers[:2]:
            await _overreach(client, ns, (owners[1:], wire.DELETE), (owners[:2], wire.MAKE_PUBLIC))
            return new
        client.demand_progress(f"a rotation of {ns.hex()[:12]}'s owners is {answers[:2]}")


async def _soon(client: Client, write: Write) -> str:
    await client.pause(0.01)
    return (await client.settle(write)).outcome


async def _delete(client: Client, ns: bytes, owners: list[Key]) -> None:
    """The deletion races with writes, and names its number, so that all that it drops is on record."""
    start, writes = 1, list[Write]()
    while True:
        start = await client.put_on_record(ns, start)
        deletion = wire.sign(owners[1:], ns, client.auto_id(), wire.DELETE, expect_seq=start)
        writes += (rivals := [client.sign(client.random.choice(client.writers), ns) for _ in range(RACING_WRITES)])
        if (await asyncio.gather(*(_soon(client, write) for write in (deletion, *rivals))))[0] == "saved":
            break
        client.demand_progress(f"the deletion of {ns.hex()[:12]} is not saved")
    await client.put_policy_on_record(ns, start)
    token = client.token(client.owner, ns)
    await asyncio.gather(*(socket.read(ns, 1, 10, token) for socket in client.sockets))
    await asyncio.gather(*map(client.settle, [*writes, client.sign(client.writers[0], ns)]))


async def councils(client: Client) -> None:
    while client.running():
        owners = [client.owner, client.new_key(), client.new_key()]
        network, keys = bytes.fromhex(client.stage.network), [key.public for key in owners]
        policy = wire.first_policy(network, client.unique(), keys, THRESHOLD)
        ns = wire.digest(2, policy)
        await _overreach(client, ns, (owners[1], wire.create(policy)))
        await client.change(ns, wire.create(policy), owners[1:])
        await client.change(ns, wire.grant(Role.WRITER, [key.public for key in client.writers]), owners)
        await _admin(client, ns, owners)
        await _delete(client, ns, await _rotate(client, ns, owners))
        await client.pause(1.0)
