"""One run: make the app, load it through faults and disasters, and wait for every consumer to reach the end."""

import argparse
import asyncio
import json
import os
import signal
from collections.abc import Awaitable, Callable, Coroutine
from pathlib import Path
from typing import Any

from .. import faults as usual
from ..commands import attempt, demand
from ..load import cast, cli
from ..load.client import Client, Stage, Stuck, perform
from ..network import Network
from ..play import WARM_UP_S, join, spawn
from ..proofs import Directory
from ..record import PROGRESS_LIMIT_S, now
from . import archives, mirrors, writers
from .disasters import APP, DISASTERS, LEDGER, LOTS, MARGIN_S, EraFaults, all_disks, relocate
from .mirrors import Mirror

FAULTS: list[usual.Kind] = [
    *(usual.kill, usual.reboot, usual.blackout, usual.freeze, usual.cut, usual.restore, usual.wipe),
    *(usual.move, usual.carve, usual.storm, relocate),
]
ENDS = "ends.json"
"""The last entry of each lot that the catalog lists."""


class Consumer:
    def __init__(self, consume: Callable[[Mirror], Coroutine[Any, Any, None]], lots: list[str] | None) -> None:
        self.consume, self.lots, self.__name__ = consume, lots, consume.__name__

    def __call__(self, client: Client) -> list[Awaitable[None]]:
        return [self._to_the_end(client)]

    async def _to_the_end(self, client: Client) -> None:
        mirror, stage = Mirror(client, self.__name__), client.stage
        async with asyncio.TaskGroup() as group:
            task = group.create_task(self.consume(mirror))
            while not stage.written.is_set():
                await asyncio.sleep(0.1)
            ends, limit = json.loads((stage.folder / ENDS).read_text()), now() + PROGRESS_LIMIT_S
            wanted = [stage.ns(name).hex() for name in self.lots] if self.lots else list(ends)
            while behind := [ns for ns in wanted if list(mirror.last.get(ns, ())) != ends[ns]]:
                if now() > limit:
                    ns = behind[0]
                    raise Stuck(
                        f"{self.__name__} stays at {mirror.last.get(ns)} of {ns[:12]}, which ends at {ends[ns]}"
                    )
                await asyncio.sleep(0.1)
            task.cancel()


def app_writers(client: Client) -> list[Awaitable[None]]:
    return [writers.repeater(client), writers.auctioneer(client), writers.through_proxy(client), cli.lines(client)]


async def _write(client: Client, ns: str, binary: Path | None = None) -> None:
    text, sent = client.unique(), now()
    (result,) = await demand(client, "write", ns, text, "--id", text, binary=binary)
    cli.note_result(client, "cli", bytes.fromhex(ns), text.encode(), sent, result)


async def _prepare(client: Client, network: Network) -> None:
    """Uses the build that the nodes start as."""
    binary = network.nodes[0].binary
    await cli.make_profile(client)
    for name in (*LOTS, LEDGER):
        flags = ["--app", APP] * (name in LOTS) + ["--public", "--own-committee"] * (name == "mixed")
        flags += ["--batches"] * client.stage.batches
        await demand(client, "ns", "create", name, *flags, binary=binary)
        await demand(client, "grant", name, client.writers[0].public.hex(), binary=binary)
        await _write(client, client.stage.ns(name).hex(), binary=binary)


async def _upgrade(faults: usual.Faults) -> None:
    await asyncio.sleep(MARGIN_S)
    await asyncio.gather(*(usual.stop_cleanly(faults, node) for node in faults.nodes))
    for node in faults.nodes:
        node.binary = faults.client.stage.binary
        node.start()


async def _disturb(faults: EraFaults, args: argparse.Namespace) -> None:
    """The faults are spread before, between and after the disasters."""
    random, kinds = faults.random, (FAULTS + [usual.rekey] * 2 * (args.members >= 5)) * args.rounds
    random.shuffle(kinds)
    spells = [kinds[number :: args.disasters + 1] for number in range(args.disasters + 1)]

    async def strike(kinds: list[usual.Kind]) -> None:
        for kind in kinds:
            await faults.strike(kind, random.choice(["mixed", APP]))
            await faults.hold()

    await strike(spells[0])
    order = random.sample(DISASTERS, len(DISASTERS))
    for number, spell in enumerate(spells[1:]):
        await strike([order[number % len(order)], *spell])


async def _read_everything(client: Client) -> None:
    """Closes each listed lot, so that no write that is still on its way can come after the end."""
    final, ends = Mirror(client, "final"), {}
    listed = {line["ns"] for line in await demand(client, "app", "list", APP)}
    unlisted = set((client.stage.folder / writers.CREATED).read_text().split()) - listed
    for ns in listed:
        if not (await attempt(client, "ns", "resume", ns)).code:
            await _write(client, ns)
            await demand(client, "ns", "close", ns)
            final.take_json(await demand(client, "read", ns), ns)
            ends[ns] = final.last[ns]
    for ns in unlisted:
        final.take_json((await attempt(client, "read", ns)).lines, ns)
    (client.stage.folder / ENDS).write_text(json.dumps(ends))


async def play(stage: Stage, network: Network, args: argparse.Namespace) -> None:
    async def direct(client: Client) -> None:
        founding = await client.insist("the founding policy", lambda socket: socket.founding())
        faults = EraFaults(client, network, Directory(founding), args.hold)
        await _prepare(client, network)
        await faults.recover()
        if args.upgrade_from:
            await _upgrade(faults)
            await faults.recover()
            await faults.strike(all_disks, "mixed")
        await demand(client, "app", "grant", APP, "owner", "--role", "inviter")
        consumers = [Consumer(*one) for one in (dict.fromkeys(mirrors.OF_THE_APP) | mirrors.OF_SOME_LOTS).items()]
        writing = [spawn(stage, part) for part in (app_writers, cast.python_writers, cast.typescript_writers)]
        reading = [spawn(stage, part) for part in consumers]
        try:
            for _ in (*writing, *reading):
                await asyncio.to_thread(stage.arrivals.acquire, timeout=PROGRESS_LIMIT_S)
            await asyncio.sleep(WARM_UP_S)
            async with asyncio.TaskGroup() as group:
                is_over = asyncio.Event()
                group.create_task(client.reporting(archives.play(client, is_over)))
                await _disturb(faults, args)
                stage.healed.set()
                is_over.set()
            await join(writing)
            await _read_everything(client)
            stage.written.set()
            await join(reading)
        finally:
            for process in (*writing, *reading):
                if process.is_alive() and process.pid:
                    os.kill(process.pid, signal.SIGINT)  # It then ends the commands that it has started.
            for process in (*writing, *reading):
                process.join(5)
                process.kill()

    await perform(stage, "director", direct)
