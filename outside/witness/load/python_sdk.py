"""The Python client: single writes with retries, an ordered writer and a follow, all on one connection."""

import asyncio
from collections.abc import Awaitable
from contextlib import suppress
from typing import Any

import keelway

from ..record import Head, Seen, Trouble, glimpse, now
from .cli import KEY, note_result
from .client import Client, Place

OUTCOMES = {keelway.Refused: "refused", keelway.NotYet: "not_yet", keelway.Unknown: "unknown"}


async def connect(client: Client) -> Any:
    stage = client.stage
    key = keelway.Key.load(stage.folder / "home" / "keys" / f"{KEY}.key")
    urls = client.random.sample(stage.urls, len(stage.urls))
    return await keelway.connect_async(urls, stage.network, key=key, timeout=3)


async def result_of(write: Awaitable[Any]) -> dict[str, Any]:
    try:
        saved = await write
    except keelway.WriteError as error:
        return {"outcome": OUTCOMES[type(error)], "seq": None, "reason": error.reason, "id": error.id}
    last_seq = getattr(saved, "last_seq", None)  # An earlier release's client has none.
    return {"outcome": "saved", "seq": saved.seq, "last_seq": last_seq, "reason": None, "id": saved.id}


async def _single(client: Client, sdk: Any, ns: bytes) -> None:
    while client.running():
        payload, write_id = client.payload_or_batch(), client.random.choice([None, client.unique()])
        verdicts = 0
        while verdicts < 2:
            sent = now()
            write = sdk.write if isinstance(payload, bytes) else sdk.write_batch
            result = await result_of(write(ns.hex(), payload, id=write_id))
            note_result(client, "python", ns, payload, sent, result)
            write_id = result["id"] or write_id
            verdicts += result["outcome"] in ("saved", "refused")
            client.demand_progress(f"the Python client gives {result}")
        with suppress(keelway.ReadTimeout):
            asked, head = now(), await sdk.head(ns.hex())
            client.record(Head("python", ns.hex(), asked, now(), head.size))
        await client.pause(0.05)


async def _ordered(client: Client, sdk: Any, ns: bytes) -> None:
    while client.running():
        pipeline, writes, burst = client.unique(), [], client.burst()
        with suppress(keelway.WriteError):
            async with sdk.writer(ns.hex()) as writer:
                for _ in range(burst or 200):
                    payload, sent = client.payload(), now()
                    writes.append((payload, sent, await writer.write(payload)))
                    await client.pause(0 if burst else 0.01)
        for payload, sent, pending in writes:
            note_result(client, "python", ns, payload, sent, await result_of(pending), pipeline)


async def writers(client: Client) -> None:
    async with await connect(client) as sdk:
        ns = client.stage.ns("mixed")
        await asyncio.gather(_single(client, sdk, ns), _ordered(client, sdk, ns))


async def _follow(client: Client, sdk: Any, ns: bytes, at: Place) -> None:
    stream, reader = client.unique(), client.writers[0].public.hex()
    try:
        async for entry in await sdk.read(ns.hex(), follow=True):
            payload = entry.data if entry.kind == "data" else None
            seen = glimpse(entry.seq, round(entry.time * 1000), entry.signer, payload, getattr(entry, "batch", None))
            client.record(Seen("python", ns.hex(), reader, stream, 1, now(), [seen]))
            at.last = entry.seq
    except keelway.ReadError as error:
        client.record(Trouble("progress", f"the Python client's follow ended at {at.last}: {error!r}"))


async def follower(client: Client, ns: bytes, at: Place) -> None:
    async with await connect(client) as sdk:
        await _follow(client, sdk, ns, at)


async def roamer(client: Client) -> None:
    """Writes to a busy namespace, which gets it steered to a hub, and follows a private one on the same connection."""
    auction, private, at = client.stage.busiest(), client.stage.ns("hall"), Place()
    async with await connect(client) as sdk:
        following = client.follow_to_end(private, "Python roamer", _follow(client, sdk, private, at), at)
        await asyncio.gather(_single(client, sdk, auction), _ordered(client, sdk, auction), following)
