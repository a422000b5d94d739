"""Writes to one namespace that keep to a timetable: what a fault holds up is made good afterwards."""

import asyncio
import gc

from ..record import now
from .client import Client
from .writers import BURSTS_PER_S, see_through

RATE_PER_PROCESS = 1600
OPEN_S = 5
"""So many seconds' worth of writes may lack a verdict, so the writers go on through a fault."""
ANSWER_WAIT_S = 20
"""A backlog can outlast the usual wait. It would be sent for ever, as a late answer settles nothing."""


async def rush(client: Client, number: int, rate: float) -> None:
    """Keeps its slot of `Stage.owed` at the number of writes that are due and have no verdict."""
    ns, owed, began, sent, settled = client.stage.ns("rush"), client.stage.owed, now(), 0, 0
    gc.disable()  # A socket keeps every write for its late verdicts, and collecting only walks over them.
    for socket in client.sockets:
        socket.answer_wait_s = ANSWER_WAIT_S

    def settle() -> None:
        nonlocal settled
        settled += 1

    async with asyncio.TaskGroup() as group:
        while client.running():
            due, socket = int((now() - began) * rate), client.any_socket()
            owed[number] = due - settled
            for _ in range(min(due - sent, int(OPEN_S * rate) - (sent - settled), int(4 * rate / BURSTS_PER_S))):
                write = client.sign(client.random.choice(client.writers), ns)
                group.create_task(see_through(client, write, socket, settle))
                sent += 1
            await asyncio.sleep(1 / BURSTS_PER_S)
