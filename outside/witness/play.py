"""One run from start to end: make the namespaces, load them through the faults, heal, and read the final logs."""

import asyncio
import multiprocessing
from collections.abc import Awaitable, Callable, Sequence
from itertools import pairwise
from multiprocessing.process import BaseProcess

from . import wire
from .load import batches, cast, cli, hall, retention
from .load.client import PUBLIC, STANDING, Client, Stage, perform
from .proofs import Directory
from .record import PROGRESS_LIMIT_S, Attempt, Founding, Logged, load

Disturbance = Callable[[Client, Directory], Awaitable[None]]
WARM_UP_S = 3.0
"""For the clients' processes to connect. Only a follow that has begun is promised to outlast faults."""
STRETCH_ENTRIES = 100_000
"""One process reads so much of the rush's log, which has no batches."""


async def play(stage: Stage, extras: Sequence[str], disturb: Disturbance) -> None:
    async def direct(client: Client) -> None:
        async with asyncio.timeout(PROGRESS_LIMIT_S):
            directory = await _prepare(client)
        writers, followers = ([spawn(stage, part) for part in parts] for parts in cast.parts(extras, stage))
        try:
            for _ in (*writers, *followers):
                if not await asyncio.to_thread(stage.arrivals.acquire, timeout=PROGRESS_LIMIT_S):
                    raise RuntimeError("one of the load's processes did not start")
            await asyncio.sleep(WARM_UP_S)
            await client.reporting(disturb(client, directory))
            stage.healed.set()
            await join(writers)
            stage.written.set()
            await join(followers)
        finally:
            for process in (*writers, *followers):
                process.kill()

    await perform(stage, "director", direct)
    await perform(stage, "final", _read_everything)


async def _prepare(client: Client) -> Directory:
    founding = await client.insist("the founding policy", lambda socket: socket.founding())
    client.record(Founding(client.stage.network, founding.hex()))
    await cli.make_profile(client)
    await asyncio.gather(*map(client.create, STANDING))
    await asyncio.gather(*(client.change(client.stage.ns(name), wire.MAKE_PUBLIC) for name in PUBLIC))
    await client.change(client.stage.ns("auction"), wire.OWN_COMMITTEE)
    await hall.prepare(client)
    await retention.prepare(client)
    await batches.prepare(client)
    if client.stage.rush:
        await client.change(client.stage.ns("rush"), wire.OWN_COMMITTEE)
    return Directory(founding)


def spawn(stage: Stage, part: cast.Part) -> BaseProcess:
    context = multiprocessing.get_context("spawn")
    process = context.Process(target=cast.play, args=(stage, part), name=part.__name__, daemon=True)
    process.start()
    return process


async def join(processes: Sequence[BaseProcess]) -> None:
    for process in processes:
        await asyncio.to_thread(process.join, 3 * PROGRESS_LIMIT_S)
        if process.exitcode != 0:
            raise RuntimeError(f"the load's process `{process.name}` failed, so the record is not whole")


async def _read_everything(client: Client) -> None:
    stage = client.stage
    on_record: dict[str, int] = {}
    deleted: set[str] = set()
    for event in load(file for file in sorted(stage.folder.glob("*.jsonl")) if not file.name.startswith("rusher")):
        if isinstance(event, Attempt):
            on_record.setdefault(event.ns, 0)
        elif isinstance(event, Logged):
            on_record[event.ns] = event.seq + event.entries - 1
            if wire.read_write(wire.Cursor(bytes.fromhex(event.write))).action == wire.PolicyChange(wire.Change.DELETE):
                deleted.add(event.ns)
    for ns, last in sorted(on_record.items()):
        await _read_log(client, bytes.fromhex(ns), None if ns in deleted else last + 1)
    for name in ("door", "private", "ledger", "reel"):
        for binary in filter(None, (stage.binary, stage.old_binary)):
            await cli.audit(client, stage.ns(name), binary)


async def _read_log(client: Client, ns: bytes, start: int | None) -> None:
    """Writes once more through every node, reads all, and fetches the handovers behind every certificate."""
    name = ns.hex()[:12]
    if ns in map(client.stage.ns, STANDING):
        for socket in client.sockets:
            write = client.sign(client.owner, ns)
            while (answer := await socket.write(write)).outcome != "saved":
                client.demand_progress(f"a write to {name} through {socket.url} is {answer}")
                await client.pause(0.2)
    if start and client.stage.rush and ns == client.stage.ns("rush"):
        starts = range(start, await client.size(ns), STRETCH_ENTRIES)
        await join([spawn(client.stage, cast.Scribe(ns, first, end)) for first, end in pairwise(starts)])
        start = starts[-1]
    if start:
        await client.put_on_record(ns, start)
    await client.insist(f"locating {name}", lambda socket: socket.locate(ns))
