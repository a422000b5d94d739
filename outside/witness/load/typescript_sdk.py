"""The TypeScript client, run in Node by the script beside this file."""

import asyncio
import json
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from pathlib import Path

from ..record import Head, Seen, Trouble, now
from .cli import KEY, note_result
from .client import Client, Place
from .http import glimpse_of_json

LINE_BYTES = 64 << 20


@asynccontextmanager
async def _started(client: Client, jobs: dict[str, str | bool]) -> AsyncIterator[asyncio.subprocess.Process]:
    stage, pipe = client.stage, asyncio.subprocess.PIPE
    process = await asyncio.create_subprocess_exec(
        *("node", Path(__file__).with_suffix(".mjs"), json.dumps(jobs), stage.folder / "home" / "keys" / f"{KEY}.key"),
        *(stage.network, *client.random.sample(stage.urls, len(stage.urls))),
        stdin=pipe,
        stdout=pipe,
        limit=LINE_BYTES,
    )
    try:
        yield process
    finally:
        with suppress(ProcessLookupError):
            process.kill()
        await process.communicate()


async def _run(client: Client, written: bytes, followed: bytes, at: Place, has_written: asyncio.Event) -> None:
    """Writes to one namespace and follows another, unless it is empty."""
    stream, reader = client.unique(), client.writers[0].public.hex()
    jobs: dict[str, str | bool] = {"write": written.hex(), "follow": followed.hex(), "batches": client.stage.batches}
    async with _started(client, jobs) as process:
        assert process.stdin
        assert process.stdout
        async for line in process.stdout:
            match json.loads(line):
                case {"entries": page}:
                    entries = [glimpse_of_json(entry) for entry in page]
                    client.record(Seen("typescript", followed.hex(), reader, stream, 1, now(), entries))
                    at.last = entries[-1][0] if entries else at.last
                case {"size": size, "asked": asked, "done": done}:
                    client.record(Head("typescript", written.hex(), asked, done, size))
                case {"ended": True}:
                    has_written.set()
                case {"payload": text, "sent": sent, "pipeline": pipeline} as result:
                    payload = text.encode() if isinstance(text, str) else [one.encode() for one in text]
                    note_result(client, "typescript", written, payload, sent, result, pipeline)
                    client.demand_progress(f"the TypeScript client gives {result}")
            if not client.running():
                process.stdin.close()
        if (code := await process.wait()) or followed:
            client.record(Trouble("progress", f"the TypeScript client ended with {code}, having followed to {at.last}"))
        has_written.set()


async def writers(client: Client) -> None:
    await _run(client, client.stage.ns("mixed"), b"", Place(), asyncio.Event())


async def follower(client: Client, ns: bytes, at: Place) -> None:
    await _run(client, b"", ns, at, asyncio.Event())


async def roamer(client: Client) -> None:
    """Writes to a busy namespace, which gets it steered to a hub, and follows a private one on the same connection."""
    private, at, has_written = client.stage.ns("hall"), Place(), asyncio.Event()
    running = _run(client, client.stage.busiest(), private, at, has_written)
    await client.follow_to_end(private, "TypeScript roamer", running, at, has_written)
