"""Clients of the HTTP API: posts, ranges, heads and event streams."""

import asyncio
import base64
import json
from contextlib import suppress
from typing import Any

import aiohttp

from ..record import LATEST, Glimpse, Head, Seen, glimpse, now
from ..wire import Write, token_text
from .client import PUBLIC, Client, Place
from .socket import SILENCE, Answer, attempt, expiry_of, reader_of

BROKEN = (aiohttp.ClientError, OSError)
BRIEFLY = aiohttp.ClientTimeout(total=3)
LINE_BYTES = 4 << 20


def glimpse_of_json(entry: dict[str, Any]) -> Glimpse:
    """For the form that the HTTP API and the command line share."""
    payload = None
    if entry["kind"] == "data":
        payload = base64.b64decode(entry["data_b64"]) if "data_b64" in entry else entry["data"].encode()
    span = (entry["batch"]["first"], entry["batch"]["last"]) if entry.get("batch") else None
    return glimpse(entry["seq"], entry["time"], entry["signer"], payload, span)


async def _post(client: Client, write: Write) -> Answer:
    sent, answer = now(), SILENCE
    with suppress(*BROKEN):
        url = f"{client.any_url()}/v1/ns/{write.ns.hex()}/writes"
        async with client.http.post(url, data=write.raw, timeout=BRIEFLY) as response:
            body = await response.json()
            answer = Answer(body.get("outcome", "unknown"), body.get("reason") or "", body.get("seq"))
    client.record(attempt("http", write, sent, answer))
    return answer


async def _head(client: Client, ns: bytes) -> None:
    asked = now()
    with suppress(*BROKEN):
        async with client.http.get(f"{client.any_url()}/v1/ns/{ns.hex()}/head", timeout=BRIEFLY) as response:
            if response.ok:
                body = await response.json()
                client.record(Head("http", ns.hex(), asked, now(), body["last_seq"], body["root"]))


async def poster(client: Client) -> None:
    """Posts until there is a verdict, posts again, and at once asks any node for the head."""
    while client.running():
        ns = client.stage.ns(client.random.choice(PUBLIC))
        write = client.sign(client.random.choice(client.writers), ns)
        while (answer := await _post(client, write)).outcome not in ("saved", "refused"):
            client.demand_progress(f"a post to {ns.hex()[:12]} is {answer}")
            await client.pause(0.2)
        await asyncio.gather(_head(client, ns), _post(client, write))
        await client.pause(0.05)


async def ranges(client: Client, ns: bytes, at: Place) -> None:
    """Long polls, each on any node, from the last answer's `next`."""
    stream, start = client.unique(), 1
    while True:
        asked, url = now(), f"{client.any_url()}/v1/ns/{ns.hex()}/entries?from={start}&wait=1s"
        with suppress(*BROKEN):
            async with client.http.get(url, timeout=BRIEFLY) as response:
                if response.ok:
                    body = await response.json()
                    entries = [glimpse_of_json(entry) for entry in body["entries"]]
                    client.record(Seen("http", ns.hex(), "", stream, 1, now(), entries))
                    client.record(Head("http", ns.hex(), asked, now(), body["last_seq"]))
                    start = body["next"]
                    at.last = start - 1
        await client.pause(0.1)


async def events(client: Client, ns: bytes, token: bytes | None, at: Place, is_latest: bool = False) -> None:
    """An event stream that resumes by `Last-Event-ID` on another node every few seconds, or when it breaks.

    With `is_latest` it asks only for the newest entries.
    """
    stream, start = client.unique(), at.last + 1
    so_far = (LATEST if is_latest else "events", ns.hex(), reader_of(token), stream, start)
    while True:
        asked, url = now(), f"{client.any_url()}/v1/ns/{ns.hex()}/entries?from={start}{'&latest=20ms' * is_latest}"
        headers = {"Accept": "text/event-stream"}
        if token:
            headers["Authorization"] = f"Bearer {token_text(token)}"
        if at.last >= start:
            headers["Last-Event-ID"] = str(at.last)
        stay = aiohttp.ClientTimeout(total=client.random.uniform(1, 8))
        with suppress(*BROKEN):
            async with client.http.get(url, headers=headers, timeout=stay) as response:
                rest = b""
                async for chunk in response.content.iter_any():
                    *whole, rest = (rest + chunk).split(b"\n\n")
                    if entries := [entry for event in whole if (entry := _entry_in(event, at))]:
                        client.record(Seen(*so_far, now(), entries, asked, expiry_of(token)))
        await client.pause(0.2)


def _entry_in(event: bytes, at: Place) -> Glimpse | None:
    fields = {name: value.strip() for name, _, value in (line.partition(b":") for line in event.split(b"\n"))}
    if b"data" not in fields or fields.get(b"event") == b"problem":
        return None
    at.last = int(fields[b"id"])
    return glimpse_of_json(json.loads(fields[b"data"]))
