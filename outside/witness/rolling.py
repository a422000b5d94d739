"""An upgrade to the next version, one node at a time and with faults on the way, as the manual describes it."""

import asyncio
from pathlib import Path

from .commands import NOT_YET, UNKNOWN, attempt, demand
from .faults import Faults, Target, carve, kill, reboot, shuffle, stop_cleanly, wipe
from .load.client import Stuck
from .network import Node
from .record import PROGRESS_LIMIT_S, Trouble, now


async def _install(faults: Faults, node: Node, release: Path | None) -> None:
    await demand(faults.client, "node", "ok-to-stop", node.name, again=(UNKNOWN, NOT_YET))
    await stop_cleanly(faults, node)
    node.next_release = release
    node.start()
    await faults.recover()


async def _raised(faults: Faults) -> None:
    limit = now() + PROGRESS_LIMIT_S
    while (version := (await demand(faults.client, "status"))[0]["version"])["committees_behind"]:
        if now() > limit:
            raise Stuck(f"after `network upgrade`, `status` says {version}")
        await asyncio.sleep(0.5)


async def upgrade(faults: Faults, release: Path) -> None:
    client = faults.client
    laggard, waverer, *others = faults.random.sample(faults.nodes, len(faults.nodes))

    async def roll_most(_: Faults, __: Target) -> None:
        """One node also goes back, and the stewards try too early."""
        for node in (waverer, *others):
            await _install(faults, node, release)
        await _install(faults, waverer, None)
        if (early := await attempt(client, "network", "upgrade", "--key", "steward")).code != NOT_YET:
            client.record(Trouble("upgrades", f"with two nodes behind, `network upgrade` gives {early}"))

    async def raise_partly(_: Faults, target: Target) -> None:
        await _install(faults, waverer, release)
        await demand(client, "network", "upgrade", "--partly", "--key", "steward")
        await kill(faults, target)

    async def raise_all(_: Faults, target: Target) -> None:
        await _install(faults, laggard, release)
        await demand(client, "network", "upgrade", "--key", "steward")
        await client.pause(1)
        await reboot(faults, target)
        await faults.recover()
        await _raised(faults)

    async def go_back_too_late(_: Faults, target: Target) -> None:
        node, limit = target.leader, now() + PROGRESS_LIMIT_S
        await stop_cleanly(faults, node)
        node.next_release = None
        node.start()
        while node.exit_code() is None and now() < limit:
            await asyncio.sleep(0.1)
        if node.stop() != 1:
            client.record(Trouble("upgrades", f"the old release did not refuse the raised data of {node.name}"))
        node.next_release = release
        node.start()

    for step in (roll_most, wipe, shuffle, raise_partly, carve, raise_all, go_back_too_late):
        await faults.strike(step, "mixed")
