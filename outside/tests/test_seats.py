"""The hall's seated reader, at a node that is slow to answer its ranges."""

import asyncio
from multiprocessing import Event, Semaphore
from pathlib import Path

import aiohttp
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer
from paper import NETWORK, NS, OWNER, certificate

from witness import wire
from witness.load import hall, socket
from witness.load.client import Client, Place, Stage
from witness.record import Recorder
from witness.wire import u32, u64

WRITE = wire.sign(OWNER, NS, wire.WriteId(1, bytes(8)), wire.data(b"bid"))
LEAF = WRITE.leaf(1, 0)
HEAD = u32(0) + NS + u64(1) + LEAF + bytes(40) + u32(0) + u32(1) + u32(0) + certificate(NS, {})
GRANT = u64(1) + u32(1) + LEAF + u32(0) + HEAD
RANGE = u64(0) + u32(0) + u32(1) + u64(0) + u32(1) + wire.blob(WRITE.raw) + HEAD


def test_a_late_range_counts_and_is_asked_for_once(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(socket, "ANSWER_WAIT_S", 0.1)
    seats, ranges = [0], list[bytes]()

    async def node(request: web.Request) -> web.WebSocketResponse:
        await (ws := web.WebSocketResponse()).prepare(request)
        await ws.send_bytes(b"\4" + (await ws.receive_bytes())[1:9] + GRANT)
        async for message in ws:
            ranges.append(tag := message.data[1:9])
            await asyncio.sleep(0.3)
            await ws.send_bytes(b"\4" + tag + RANGE)
        return ws

    async def sit(client: Client) -> None:
        reader = asyncio.create_task(hall.seated(client, 0, Place()))
        async with asyncio.timeout(30):
            while not seats[0] and len(ranges) < 2 and not reader.done():
                await asyncio.sleep(0.01)

    async def run() -> None:
        (app := web.Application()).router.add_get("/v1/socket", node)
        async with TestServer(app) as server, aiohttp.ClientSession() as http:
            urls, signals = [f"http://{server.host}:{server.port}"], (Semaphore(), Event(), Event(), Event())
            stage = Stage(NETWORK.hex(), urls, Path(), tmp_path, 1, "run", 0, *signals, seats, None, False)
            await sit(Client(stage, "seat", http, record))

    record = Recorder(tmp_path, "seat")
    asyncio.run(run())
    record.close()
    assert (seats, len(ranges)) == ([1], 1)
