"""Writes that must never land, the largest that may, and a log that is trimmed as it grows."""

import asyncio
from dataclasses import replace

from .. import wire
from ..wire import Role, Write
from .client import Client

LARGEST_PAYLOAD = 1 << 20
WRITES_PER_TRIM = 40


async def forgers(client: Client) -> None:
    """Each forgery has the ID of a true write that follows it, and must not stand in its way."""
    ns, elsewhere = client.stage.ns("door"), client.stage.ns("contest")
    sockets = [client.dial(url) for url in client.stage.urls]  # A node slows a connection that has forged.
    while client.running():
        key, stranger, payload = client.random.choice(client.writers), client.new_key(), client.payload()
        true = client.sign(key, ns, wire.data(payload))
        by_stranger = wire.sign(stranger, ns, true.id, wire.data(payload))
        invitation = client.invite(stranger, ns, stranger)
        false_invitation = invitation.replace(stranger.public, client.owner.public)
        bad = [
            wire.forge(true, payload, payload[::-1]),
            wire.forge(true, ns, elsewhere),
            wire.forge(by_stranger, stranger.public, key.public),
            replace(client.sign(stranger, ns, wire.data(payload, false_invitation)), forged=True),
            client.sign(stranger, ns, wire.data(payload, invitation)),
            client.sign(key, ns, wire.grant(Role.WRITER, [stranger.public])),
            client.sign(key, ns, wire.revoke(client.writers[0].public)),
        ]
        await asyncio.gather(*(client.random.choice(sockets).write(write) for write in bad))
        await client.settle(true)
        await asyncio.gather(*(client.random.choice(sockets).write(write) for write in bad))
        await client.pause(0.5)


async def ledger(client: Client) -> None:
    """Puts entries on record and trims them. Then it sends their writes again, and asks for them."""
    ns, floor, old = client.stage.ns("ledger"), 1, list[Write]()
    while client.running():
        payloads = [client.payload() for _ in range(WRITES_PER_TRIM)]
        if client.random.random() < 0.2:
            payloads.append(client.random.randbytes(LARGEST_PAYLOAD))
        writes = [client.sign(client.random.choice(client.writers), ns, wire.data(payload)) for payload in payloads]
        await asyncio.gather(*map(client.settle, writes))
        floor = await client.put_on_record(ns, floor)
        await client.change(ns, wire.trim(floor))
        old += writes[:5]
        await asyncio.gather(*map(client.settle, client.random.sample(old, min(len(old), WRITES_PER_TRIM))))
        await asyncio.gather(*(s.read(ns, floor - 1, 1, client.token(client.owner, ns)) for s in client.sockets))
        await client.pause(1.5)
