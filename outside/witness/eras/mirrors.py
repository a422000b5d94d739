"""Consumers that each keep a copy of the app, and do what a `diverged` error tells them to."""

import asyncio
import json
import re
from collections.abc import Awaitable, Callable, Iterable
from contextlib import suppress
from pathlib import Path
from typing import Any

import aiohttp
import keelway

from ..commands import attempt, end, kill, spawn
from ..load.client import ROOMS, Client
from ..load.http import BRIEFLY, BROKEN, glimpse_of_json
from ..record import Counted, Glimpse, Seen, Trouble, Undone, glimpse, now
from ..wire import token_text
from .disasters import APP, GROUP
from .writers import owner_of

ADVISED_CURSOR = re.compile(r"go on from the cursor (\S+)")
LONGEST_TURN_S = 12
"""A consumer stops after up to this long, and resumes from its cursors."""


class Mirror:
    """One consumer's copy, which lies in the record."""

    def __init__(self, client: Client, via: str) -> None:
        self.client, self.via = client, via
        self.last: dict[str, Glimpse] = {}
        self.cursors: dict[str, str] = {}

    def take(self, entries: Iterable[tuple[str, Glimpse]]) -> None:
        pages: dict[str, list[Glimpse]] = {}
        for ns, entry in entries:
            pages.setdefault(ns, []).append(entry)
        for ns, page in pages.items():
            self.client.record(Seen(self.via, ns, "", self.via, 1, now(), page))
            self.last[ns] = page[-1]

    def take_json(self, entries: Iterable[dict[str, Any]], ns: str = "") -> None:
        self.take((entry.get("ns", ns), glimpse_of_json(entry)) for entry in entries)

    def take_python(self, entries: Iterable[Any]) -> None:
        self.take(
            (e.ns, glimpse(e.seq, round(e.time * 1000), e.signer, e.data if e.kind == "data" else None, e.batch))
            for e in entries
        )

    def undo(self, cursor: str) -> None:
        ns, kept = re.split("[:@]", cursor)[:2]
        self.client.record(Undone(ns, self.via, int(kept)))
        self.cursors[ns] = cursor

    def note(self, error: str) -> None:
        """Counts an error after which the consumer starts again."""
        self.client.record(Counted(f"{self.via}: {re.sub('[0-9a-f]{8,}|[0-9]+', 'N', error.strip())[:150]}", 1))


async def _connect(client: Client) -> Any:
    urls = client.random.sample(client.stage.urls, len(client.stage.urls))
    return await keelway.connect_async(urls, client.stage.network, key=owner_of(client))


async def python_follow(mirror: Mirror) -> None:
    """One follow, which nothing but a recovery may end."""
    ns = mirror.client.stage.ns(ROOMS[0]).hex()
    async with await _connect(mirror.client) as sdk:
        while True:
            try:
                async for entry in await sdk.read(ns, follow=True, resume=mirror.cursors.get(ns)):
                    mirror.take_python([entry])
            except keelway.Diverged as error:
                mirror.undo(error.cursor)
            except keelway.ReadError as error:
                return mirror.client.record(Trouble("progress", f"the Python client's follow ended with {error!r}"))


async def _python_turns(mirror: Mirror, turn: Callable[[Any, Callable[[Any], None]], Awaitable[None]]) -> None:
    def stop(error: Exception) -> None:
        raise error

    async with await _connect(mirror.client) as sdk:
        while True:
            try:
                await asyncio.wait_for(turn(sdk, stop), mirror.client.random.uniform(2, LONGEST_TURN_S))
            except keelway.Diverged as error:
                mirror.undo(error.cursor)
            except keelway.KeelwayError as error:
                mirror.note(repr(error))
                await mirror.client.pause(1)
            except TimeoutError:
                await mirror.client.pause(1)


async def python_app(mirror: Mirror) -> None:
    async def turn(sdk: Any, stop: Callable[[Any], None]) -> None:
        resume = "\n".join(mirror.cursors.values()) or None
        async with await sdk.read_app(APP, follow=True, resume=resume, on_error=stop) as batches:
            async for batch in batches:
                mirror.take_python(batch.entries)
                mirror.cursors |= batch.cursors

    await _python_turns(mirror, turn)


async def python_group(mirror: Mirror) -> None:
    """Two workers keep their own places, by the manual's recipe for exactly once."""
    fences = [0] * 64

    def places(claim: Any) -> list[str]:
        for share in claim.shares:
            fences[share] = max(fences[share], claim.fence)
        return list(mirror.cursors.values())

    async def turn(sdk: Any, stop: Callable[[Any], None]) -> None:
        async with await sdk.join("python", app=APP, follow=True, lease=2, places=places, on_error=stop) as batches:
            async for batch in batches:
                if all(fences[share] == batch.claim.fence for share in batch.claim.shares):
                    mirror.take_python(batch.entries)
                    mirror.cursors |= batch.cursors

    await asyncio.gather(_python_turns(mirror, turn), _python_turns(mirror, turn))


async def _typescript(mirror: Mirror, job: str) -> None:
    process = await spawn(mirror.client, Path(__file__).with_suffix(".mjs"), job, binary=Path("node"))
    try:
        assert process.stdout
        assert process.stderr
        async for text in process.stdout:
            match json.loads(text):
                case {"entries": entries}:
                    mirror.take_json(entries)
                case {"undo": cursor}:
                    mirror.undo(cursor)
                case {"error": error}:
                    mirror.note(error)
        mirror.client.record(Trouble("progress", f"{mirror.via} ended: {(await process.stderr.read()).decode()}"))
    finally:
        await end(process)


async def typescript_follow(mirror: Mirror) -> None:
    await _typescript(mirror, "follow")


async def typescript_app(mirror: Mirror) -> None:
    await _typescript(mirror, "app")


async def typescript_group(mirror: Mirror) -> None:
    await _typescript(mirror, "group")


async def pipe_for_a_while(mirror: Mirror, *words: str, ns: str = "", batch_s: float = 0.1) -> list[str]:
    """Runs `pipe` until it ends, advises a cursor or is killed. Returns the cursors that it advised."""
    client, advised = mirror.client, []
    sink = ("--exec", f"cat; echo; sleep {batch_s}")
    process = await spawn(client, "pipe", *words, "--follow", *sink, "--node", client.any_url())

    async def copy() -> None:
        assert process.stdout
        batch = []
        async for line in process.stdout:
            try:
                batch.append(json.loads(line))
            except ValueError:  # It is the blank line after a batch, or one that the kill has cut short.
                mirror.take_json(batch, ns)
                batch = []

    async def listen() -> None:
        assert process.stderr
        async for line in process.stderr:
            if cursors := ADVISED_CURSOR.findall(line.decode()):
                advised.extend(cursors)
                asyncio.get_running_loop().call_later(0.5, kill, process)
            elif line.startswith(b"error"):
                mirror.note(line.decode())

    asyncio.get_running_loop().call_later(client.random.uniform(2, LONGEST_TURN_S), kill, process)
    try:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(copy())
            tasks.create_task(listen())
    finally:
        await end(process)
    await client.pause(0.5)
    return advised


async def pipe_app(mirror: Mirror) -> None:
    file = mirror.client.stage.folder / "app.cursor"
    while True:
        for cursor in await pipe_for_a_while(mirror, "--app", APP, "--cursor", str(file)):
            mirror.undo(cursor)
            others = [line for line in file.read_text().split() if line[:64] != cursor[:64]]
            file.write_text("\n".join([*others, cursor]))


async def pipe_group(mirror: Mirror) -> None:
    """Two workers, whose places the group keeps."""
    group = ("--app", APP, "--group", GROUP)

    async def work() -> None:
        while True:
            if cursors := await pipe_for_a_while(mirror, *group, "--lease", "2s"):
                await attempt(mirror.client, "pipe", *group, "--seek", *cursors)

    await asyncio.gather(work(), work())


def _place(body: dict[str, Any]) -> dict[str, Any]:
    """Where an answer says to go on."""
    return {"from": body["next"], "era": body.get("era", 0)} | {key: body[key] for key in ["lineage"] if key in body}


async def http_ranges(mirror: Mirror) -> None:
    client, ns, place = mirror.client, mirror.client.stage.ns("mixed").hex(), _place({"next": 1})
    while True:
        with suppress(*BROKEN):
            url = f"{client.any_url()}/v1/ns/{ns}/entries?wait=1s&limit=10000"
            async with client.http.get(url, params=place, timeout=BRIEFLY) as answer:
                body = await answer.json()
                if answer.ok or body["code"] == "diverged":
                    place = _place(body)
                    mirror.take_json(body["entries"], ns) if answer.ok else mirror.undo(f"{ns}:{body['next'] - 1}")
        await client.pause(0.2)


async def http_events(mirror: Mirror) -> None:
    """A stream of a private room, which resumes by `Last-Event-ID` on any node."""
    client, ns, place, last = mirror.client, mirror.client.stage.ns(ROOMS[0]), _place({"next": 1}), ""
    while True:
        stay = aiohttp.ClientTimeout(total=client.random.uniform(1, LONGEST_TURN_S))
        url = f"{client.any_url()}/v1/ns/{ns.hex()}/entries?token={token_text(client.token(client.owner, ns))}"
        headers = {"Accept": "text/event-stream"} | ({"Last-Event-ID": last} if last else {})
        with suppress(*BROKEN):
            async with client.http.get(url, params=place, headers=headers, timeout=stay) as answer:
                while (event := await answer.content.readuntil(b"\n\n")).endswith(b"\n\n"):
                    fields = dict(line.partition(": ")[::2] for line in event.decode().split("\n"))
                    last, body = fields.get("id", last), json.loads(fields.get("data", "{}"))
                    if body.get("code") == "diverged":
                        mirror.undo(f"{ns.hex()}:{body['next'] - 1}")
                        place, last = _place(body), ""
                        break
                    if "seq" in body:
                        mirror.take_json([body], ns.hex())
        await client.pause(0.2)


OF_THE_APP = [python_app, python_group, typescript_app, typescript_group, pipe_app, pipe_group]
OF_SOME_LOTS = {python_follow: ROOMS[:1], typescript_follow: ["mixed"], http_ranges: ["mixed"], http_events: ROOMS[:1]}
