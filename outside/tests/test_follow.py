"""What a bare follow makes of a node that stops pushing, with pings and without."""

import asyncio
from contextlib import suppress
from pathlib import Path

import aiohttp
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer
from paper import NETWORK, NS, OWNER, certificate

from witness.load import socket
from witness.record import Recorder, Trouble, load
from witness.wire import u32, u64

PING = b"\4"
HELLO = b"\0\1\0" + NETWORK + b"\0" + OWNER.public + u64(0)
HEAD = NS + u64(1) + bytes(32) + bytes(40)
EMPTY_PAGE = u64(1) + u32(1) + bytes(32) + u32(0) + u32(0) + HEAD + u32(0) + u32(1) + u32(0) + certificate(NS, {})


async def follow(when_pinged: str, pings: bool, record: Recorder) -> str:
    """The node sends a follow's first page, and then nothing unasked."""

    async def node(request: web.Request) -> web.WebSocketResponse:
        await (ws := web.WebSocketResponse()).prepare(request)
        async for message in ws:
            if not message.data.startswith(PING):
                await ws.send_bytes(b"\4" + message.data[1:9] + EMPTY_PAGE)
            elif when_pinged == "closes":
                await ws.close()
            else:
                await ws.send_bytes(HELLO + (b"\5" + EMPTY_PAGE if when_pinged == "wakes" else b""))
        return ws

    (app := web.Application()).router.add_get("/v1/socket", node)
    async with TestServer(app) as server, aiohttp.ClientSession() as http:
        connection = socket.Socket(http, f"http://{server.host}:{server.port}", record, "reader", pings)
        pages = connection.follow(NS, None)
        assert (await anext(pages)).size == 1
        outcome = "stalls"
        with suppress(TimeoutError):
            async with asyncio.timeout(0.5 if when_pinged == "answers" or not pings else 30):
                outcome = "goes on" if await anext(pages, None) else "ends"
        connection.close()
        return outcome


@pytest.mark.parametrize(
    ("when_pinged", "with_pings"), [("answers", "stalls"), ("wakes", "goes on"), ("closes", "ends")]
)
def test_only_a_ping_hides_a_stall(
    when_pinged: str, with_pings: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(socket, "PING_AFTER_S", 0.05)
    record = Recorder(tmp_path, "reader")
    assert asyncio.run(follow(when_pinged, False, record)) == "stalls"
    assert asyncio.run(follow(when_pinged, True, record)) == with_pings
    record.close()
    assert not [event for event in load(sorted(tmp_path.glob("*.jsonl"))) if isinstance(event, Trouble)]
