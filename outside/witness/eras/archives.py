"""A namespace that two archivers keep trimming through kills and recoveries, and a slow consumer of its archive."""

import asyncio

from ..commands import attempt, demand, end, spawn
from ..load.cli import KEY, PROOF_FAILED, note_result
from ..load.client import Client, Stuck
from ..record import PROGRESS_LIMIT_S, Counted, Trouble, now
from .disasters import LEDGER
from .mirrors import Mirror, pipe_for_a_while


async def _archiver(client: Client, *flags: str) -> None:
    while True:
        process = await spawn(
            client, "archive", LEDGER, "--to", "vault", "--follow", *flags, "--node", client.any_url()
        )
        try:
            await client.pause(15)
            if process.returncode == PROOF_FAILED:
                client.record(Trouble("archives", f"an archiver says {(await process.communicate())[1].decode()}"))
        finally:
            await end(process)


async def _consumer(mirror: Mirror, ns: str) -> None:
    file = mirror.client.stage.folder / "vault.cursor"
    while True:
        words = (LEDGER, "--archive", "vault", "--cursor", str(file))
        for cursor in await pipe_for_a_while(mirror, *words, ns=ns, batch_s=0.02):
            mirror.undo(cursor)
            file.write_text(cursor)


async def play(client: Client, is_over: asyncio.Event) -> None:
    """Writes until `is_over`. The consumer must then keep moving until it has all that the archive and the log hold."""
    ns, mirror, whole = client.stage.ns(LEDGER), Mirror(client, "pipe_archive"), Mirror(client, "final")
    await demand(client, "archive", LEDGER, "--to", "vault")
    async with asyncio.TaskGroup() as group:
        tasks = [
            group.create_task(_archiver(client, "--keep", "20KB", "--part-age", "1s")),
            group.create_task(_archiver(client, "--keep", "0B", "--part-size", "10KB")),
            group.create_task(_consumer(mirror, ns.hex())),
        ]
        while not is_over.is_set():
            pipeline, sent, lines = client.unique(), now(), [client.unique().encode() for _ in range(100)]
            written = await attempt(client, "write", ns.hex(), "--lines", "--key", KEY, stdin=b"\n".join(lines))
            for line, result in zip(lines, written.lines, strict=False):
                note_result(client, "cli", ns, line, sent, result, pipeline)
            await client.pause(0.4)
        await demand(client, "ns", "close", LEDGER)
        for archiver in tasks[:2]:
            archiver.cancel()
        # The archive shows no lost entry once it has been added to in the latest era.
        await demand(client, "archive", LEDGER, "--to", "vault")
        whole.take_json(await demand(client, "read", LEDGER, "--archive", "vault"), ns.hex())

        def lag() -> int:
            return whole.last[ns.hex()][0] - mirror.last.get(ns.hex(), (0,))[0]

        client.record(Counted("entries by which the archive's consumer lagged at the end", least := lag()))
        limit = now() + PROGRESS_LIMIT_S
        while lag() > 0:
            if lag() < least:
                least, limit = lag(), now() + PROGRESS_LIMIT_S
            if now() > limit:
                raise Stuck(f"the archive's consumer stays {least} entries behind")
            await asyncio.sleep(0.1)
        tasks[2].cancel()
    # A trim that was on its way when its archiver was killed may have landed since.
    start = str(whole.last[ns.hex()][0] + 1)
    whole.take_json(await demand(client, "read", LEDGER, "--archive", "vault", "--from", start), ns.hex())
