"""Apps whose tickets lapse or are withdrawn while they write, and are then renewed."""

import asyncio

from .. import wire
from ..record import Ticketed, clock_ms, now
from ..wire import Key, Role
from . import cli
from .client import OPERATOR, Client

LAPSES_AFTER_MS = 3000
TRIES_FOR_S = 2.5
"""Past the lapse, and so past the step of a clock that a node believes."""


def _issue(client: Client, app: Key, ns: bytes, writes_until: int | None) -> bytes:
    client.record(Ticketed(ns.hex(), now(), writes_until))
    return client.stage.ticket(app.public, clock_ms(), writes_until)


async def _volley(client: Client, ns: bytes, key: Key) -> list[str]:
    answers = await asyncio.gather(*(socket.write(client.sign(key, ns)) for socket in client.sockets))
    await client.pause(0.2)
    return [answer.reason or answer.outcome for answer in answers]


async def _withdraw(client: Client, app: Key, ns: bytes) -> None:
    client.record(Ticketed(ns.hex(), now(), None, is_withdrawal=True))
    while (await cli.run(client, "ticket", "withdraw", app.public.hex(), "--key", OPERATOR))[0]:
        client.demand_progress("a ticket cannot be withdrawn")


async def _tenant(client: Client, withdraws: bool) -> None:
    app, writer, cheat = (client.new_key() for _ in range(3))
    policy = wire.first_policy(bytes.fromhex(client.stage.network), client.unique(), [app.public, client.owner.public])
    ns, until = wire.digest(2, policy), None if withdraws else clock_ms() + LAPSES_AFTER_MS
    ticket = _issue(client, app, ns, until)
    for action in (wire.create(policy), wire.grant(Role.WRITER, [writer.public, cheat.public])):
        write = client.sign(app, ns, action)
        while (answer := await client.any_socket().write(write, [ticket])).outcome != "saved":
            write = client.sign(app, ns, action) if answer.reason == "expired" else write
            if answer.reason in ("ticket_lapsed", "no_ticket") and until and until < clock_ms():
                return  # A fault has outlasted its ticket.
            client.demand_progress(f"the making of {ns.hex()[:12]}, which has a ticket, is {answer}")
            await client.pause(0.2)
    if withdraws:
        await _volley(client, ns, writer)
        await _withdraw(client, app, ns)
    while "ticket_lapsed" not in await _volley(client, ns, writer):
        client.demand_progress(f"the ticket of {ns.hex()[:12]} does not lapse")
    end = now() + TRIES_FOR_S
    while now() < end:
        await _volley(client, ns, writer)
    await client.change(ns, wire.revoke(cheat.public), app)
    await client.size(ns)
    ticket = _issue(client, app, ns, None)
    while "saved" not in await _volley(client, ns, writer):
        client.any_socket().show(ticket)
        client.demand_progress(f"{ns.hex()[:12]} takes no data although its ticket was renewed")


async def tenants(client: Client, withdraws: bool) -> None:
    while client.running():
        await _tenant(client, withdraws)
