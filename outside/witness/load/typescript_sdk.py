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
async def _started(client: Client, job: str, ns: bytes) -> AsyncIterator[asyncio.subprocess.Process]:
    stage, pipe = client.stage, asyncio.subprocess.PIPE
    process = await asyncio.create_subprocess_exec(
        *("node", Path(__file__).with_suffix(".mjs"), job, ns.hex(), stage.folder / "home" / "keys" / f"{KEY}.key"),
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


async def writers(client: Client) -> None:
    ns = client.stage.ns("mixed")
    async with _started(client, "write", ns) as process:
        assert process.stdin
        assert process.stdout
        async for line in process.stdout:
            result = json.loads(line)
            if "size" in result:
                client.record(Head("typescript", ns.hex(), result["asked"], result["done"], result["size"]))
            else:
                payload = result["payload"].encode()
                note_result(client, "typescript", ns, payload, result["sent"], result, result["pipeline"])
            if not client.running():
                process.stdin.close()
            client.demand_progress(f"the TypeScript client gives {result}")
        if code := await process.wait():
            client.record(Trouble("progress", f"the TypeScript client's writer ended with {code}"))


async def follower(client: Client, ns: bytes, at: Place) -> None:
    stream, reader = client.unique(), client.writers[0].public.hex()
    async with _started(client, "follow", ns) as process:
        assert process.stdout
        async for line in process.stdout:
            entries = [glimpse_of_json(entry) for entry in json.loads(line)["entries"]]
            client.record(Seen("typescript", ns.hex(), reader, stream, 1, now(), entries))
            at.last = entries[-1][0] if entries else at.last
        client.record(Trouble("progress", f"the TypeScript client's follow ended at {at.last}"))
