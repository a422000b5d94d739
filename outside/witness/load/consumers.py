"""A group whose workers are killed and frozen, a watcher of the latest entry, and reads from a time."""

import asyncio
import json
import signal
from datetime import UTC, datetime, timedelta

from ..record import Seen, Trouble, now
from .cli import run, started
from .client import Client, Place
from .http import glimpse_of_json

LEASE_S = 1
WORKERS = 3
SHOW_BATCH = "echo $KEELWAY_FENCE; cat; echo"


async def _record_batches(client: Client, ns: bytes, at: Place, output: asyncio.StreamReader) -> None:
    worker = client.unique()
    while fence := await output.readline():
        batch = []
        while line := (await output.readline()).strip():
            batch.append(glimpse_of_json(json.loads(line)))
        client.record(Seen("group", ns.hex(), client.owner.public.hex(), f"{int(fence)} {worker}", None, now(), batch))
        at.last = max(at.last, batch[-1][0])


async def _work(client: Client, ns: bytes, at: Place) -> None:
    words = ["pipe", ns.hex(), "--group", "outside", "--follow", "--lease", f"{LEASE_S}s", "--exec", SHOW_BATCH]
    while True:
        async with started(client, *words, "--timeout", "60s", "--node", client.any_url()) as process:
            assert process.stdout
            recording = asyncio.create_task(_record_batches(client, ns, at, process.stdout))
            try:
                for next_signal in (signal.SIGSTOP, signal.SIGCONT, None):
                    await asyncio.sleep(client.random.uniform(1, 3) * LEASE_S)
                    if next_signal and process.returncode is None:
                        process.send_signal(next_signal)
            finally:
                if process.returncode is None:
                    process.kill()
                await asyncio.gather(recording, process.wait())


async def group(client: Client, ns: bytes, at: Place) -> None:
    async with asyncio.TaskGroup() as workers:
        for _ in range(WORKERS):
            workers.create_task(_work(client, ns, at))


async def _read_since(client: Client, ns: bytes, seq: int, time_ms: int) -> None:
    since = datetime.fromtimestamp(0, UTC) + timedelta(milliseconds=time_ms)
    code, lines = await run(client, "read", ns.hex(), "--from", since.isoformat(), "--to", str(seq), "--timeout", "2s")
    entries = [glimpse_of_json(line) for line in lines]
    client.record(Seen("time", ns.hex(), client.owner.public.hex(), client.unique(), None, now(), entries))
    if code == 0 and {entry[1] for entry in entries} != {time_ms}:
        client.record(Trouble("right-start", f"a read from the time of entry {seq} got {entries[:1]}"))


async def watcher(client: Client, ns: bytes, at: Place) -> None:
    """Each entry is recorded as a stream that must start just after what it says was skipped."""
    words = ["read", ns.hex(), "--from", "1", "--follow", "--latest", "100ms", "--timeout", "60s"]
    async with started(client, *words, "--node", client.any_url()) as process:
        assert process.stdout
        async for text in process.stdout:
            line = json.loads(text)
            due, entry = at.last + line["skipped"] + 1, glimpse_of_json(line)
            client.record(Seen("latest", ns.hex(), client.owner.public.hex(), client.unique(), due, now(), [entry]))
            at.last = line["seq"]
            if client.random.random() < 0.1:
                await _read_since(client, ns, line["seq"], line["time"])
        client.record(Trouble("progress", f"`read --latest` ended at {at.last} with {await process.wait()}"))
