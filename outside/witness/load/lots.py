"""Lots with a soft close and limits on their bidders, who come with one invitation for the whole app."""

import asyncio

from .. import wire
from ..record import clock_ms
from .client import Client

OPEN_MS = 1000
EXTEND_MS = 2500
LATEST_MS = 8000
MAX_PAYLOAD = 100
WRITES_A_DAY = 3


async def _bid_until_closed(client: Client, ns: bytes, app: bytes) -> None:
    """Each guest sends one bid that is too large, and more than its rate allows."""
    while client.running():
        guest = client.new_key()
        invitation = client.owner.invite_to_app(app, guest.public, wire.INVITATION_VERSION_1 + clock_ms() + 600_000)
        payloads = [bytes(MAX_PAYLOAD + 1), *(client.unique().encode() for _ in range(WRITES_A_DAY + 1))]
        bids = [client.sign(guest, ns, wire.data(payload, invitation)) for payload in payloads]
        stray = client.sign(guest, client.stage.ns("door"), wire.data(client.payload(), invitation))
        if any(answer.reason == "closed" for answer in await asyncio.gather(*map(client.settle, [*bids, stray]))):
            return
        await client.pause(1.2 * EXTEND_MS / 1000)


async def lots(client: Client) -> None:
    """A lot closes after a pause or a fault, or else at its latest time. Then its owner tries to extend it."""
    app = client.stage.ns("catalog")
    while client.running():
        ns = await client.create(f"lot-{client.unique()}")
        now = clock_ms()
        await client.change(
            ns, wire.lot_rules(now + OPEN_MS, EXTEND_MS, now + LATEST_MS, MAX_PAYLOAD, WRITES_A_DAY, app)
        )
        await _bid_until_closed(client, ns, app)
        await client.settle(client.sign(client.owner, ns, wire.close_at(clock_ms() + LATEST_MS)))
