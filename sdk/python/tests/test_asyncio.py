import asyncio
import gc
import os

import keelway
import pytest
from conftest import Network
from keelway import AsyncClient, Key


async def connect(network: Network) -> AsyncClient:
    client = await keelway.connect_async(network.urls, network.id, key=Key.generate())
    await client.create("room")
    return client


def test_concurrent_writes_reach_a_follower(network: Network) -> None:
    async def main() -> None:
        async with await connect(network) as client:
            reader = await client.read("room", 2, 201, follow=True)
            saved = await asyncio.gather(*(client.write("room", str(n)) for n in range(200)))
            assert {entry.seq: int(entry.data) async for entry in reader} == {
                s.seq: n for n, s in enumerate(saved)
            }
            with pytest.raises(keelway.NotYet):
                await client.write("room", "bid", key=Key.generate())

    asyncio.run(main())


def test_a_writer_keeps_order_and_lets_other_tasks_run(network: Network) -> None:
    async def main() -> None:
        async with await connect(network) as client:
            other = asyncio.create_task(asyncio.sleep(0))
            async with client.writer("room") as writer:
                pending = [await writer.write(str(n)) for n in range(5000)]
                assert other.done()
            assert [(await write).seq for write in pending] == list(range(2, 5002))

    asyncio.run(main())


def test_cancelled_waits_lose_no_entry(network: Network) -> None:
    async def main() -> None:
        async with await connect(network) as client:
            reader, seen = await client.read("room", 2, follow=True), list[int]()
            writing = asyncio.gather(*(client.write("room", "bid") for _ in range(300)))
            while len(seen) < 300:
                waiting = asyncio.ensure_future(anext(reader))
                await asyncio.sleep(0)
                waiting.cancel()
                await asyncio.wait([waiting])
                seen += [] if waiting.cancelled() else [waiting.result().seq]
            await writing
            assert seen == list(range(2, 302))

    asyncio.run(main())


def test_a_follow_waits_for_its_namespace_and_ends_with_the_client(network: Network) -> None:
    async def main() -> None:
        client = await connect(network)
        opening = asyncio.create_task(client.read("later", follow=True, wait=True))
        assert (await client.head("later")).size == 0
        await client.create("later")
        reader = await opening
        assert (await anext(reader)).kind == "create"
        asyncio.get_running_loop().call_later(0.05, client.close)
        assert [entry async for entry in reader] == []

    asyncio.run(main())


def test_finished_event_loops_leave_no_sockets(network: Network) -> None:
    client = asyncio.run(connect(network))
    before = len(os.listdir("/dev/fd"))
    for _ in range(30):
        asyncio.run(client.head("room"))
    gc.collect()
    assert len(os.listdir("/dev/fd")) < before + 10
