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
    return {"outcome": "saved", "seq": saved.seq, "reason": None, "id": saved.id}


async def _single(client: Client, sdk: Any, ns: bytes) -> None:
    while client.running():
        payload, write_id = client.payload(), client.random.choice([None, client.unique()])
        verdicts = 0
        while verdicts < 2:
            sent = now()
            result = await result_of(sdk.write(ns.hex(), payload, id=write_id))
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
        pipeline, writes = client.unique(), []
        with suppress(keelway.WriteError):
            async with sdk.writer(ns.hex()) as writer:
                for _ in range(200):
                    payload, sent = client.payload(), now()
                    writes.append((payload, sent, await writer.write(payload)))
                    await client.pause(0.01)
        for payload, sent, pending in writes:
            note_result(client, "python", ns, payload, sent, await result_of(pending), pipeline)


async def writers(client: Client) -> None:
    async with await connect(client) as sdk:
        ns = client.stage.ns("mixed")
        await asyncio.gather(_single(client, sdk, ns), _ordered(client, sdk, ns))


async def follower(client: Client, ns: bytes, at: Place) -> None:
    stream, reader = client.unique(), client.writers[0].public.hex()
    async with await connect(client) as sdk:
        try:
            async for entry in await sdk.read(ns.hex(), follow=True):
                payload = entry.data if entry.kind == "data" else None
                seen = glimpse(entry.seq, round(entry.time * 1000), entry.signer, payload)
                client.record(Seen("python", ns.hex(), reader, stream, 1, now(), [seen]))
                at.last = entry.seq
        except keelway.ReadError as error:
            client.record(Trouble("progress", f"the Python client's follow ended at {at.last}: {error!r}"))
