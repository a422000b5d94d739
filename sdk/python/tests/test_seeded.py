"""Seeded programs that cancel, time out and close at random points.

Each compares the log with what it was told. KEELWAY_SEEDS sets how many seeds each test runs.
"""

import asyncio
import os
from collections.abc import Awaitable
from contextlib import suppress
from random import Random
from typing import TypeVar

import keelway
import pytest
from conftest import Network
from keelway import Client, Closed, Key, Pending, Refused, WriteError

T = TypeVar("T")
SEEDS = range(int(os.environ.get("KEELWAY_SEEDS", "40")))
# Only a hang takes this long.
PATIENCE_S = 60


async def harass(rng: Random, call: Awaitable[T]) -> T | None:
    """Waits for a call, or cancels it after some steps of the loop or some time. None if it was cancelled."""
    task = asyncio.ensure_future(call)
    match rng.choice(["wait", "steps", "time"]):
        case "wait":
            return await task
        case "steps":
            for _ in range(rng.randrange(4)):
                await asyncio.sleep(0)
        case "time":
            await asyncio.wait([task], timeout=rng.random() / 200)
    task.cancel()
    await asyncio.wait([task])
    return None if task.cancelled() else task.result()


class Producer:
    """Drives one writer, and notes all that it is told."""

    def __init__(self, rng: Random, writer: keelway.AsyncWriter) -> None:
        self.rng, self.writer = rng, writer
        self.calls = 0
        self.pending: dict[int, Pending] = {}
        self.flushed = 0
        self.heard_failure = False

    async def write(self) -> None:
        # The larger sizes fill the window, and the largest is refused.
        [size] = self.rng.choices([10, 100_000, (1 << 20) + 1], [150, 30, 1])
        number, taken = self.calls, self.writer.write(f"{self.calls:<{size}}")
        self.calls += 1
        if pending := await harass(self.rng, taken):
            self.pending[number] = pending

    async def flush(self) -> None:
        calls = self.calls
        await self.writer.flush()
        self.flushed = max(self.flushed, calls)

    async def step(self) -> None:
        try:
            await (self.write() if self.rng.random() < 0.85 else harass(self.rng, self.flush()))
        except WriteError:
            self.heard_failure = True
        except Closed:
            pass


@pytest.mark.parametrize("seed", SEEDS)
def test_the_log_is_a_prefix_of_a_writers_calls(seed: int, client: Client, network: Network) -> None:
    rng, key, ns = Random(seed), Key.generate(), client.namespace("room")
    client.grant(ns, key.public)

    async def main() -> tuple[Producer, dict[int, int | WriteError]]:
        own = keelway.AsyncClient(network.urls, network.id, key=key, timeout=rng.choice([30, 30, 30, 0.02]))
        producer = Producer(rng, own.writer(ns))
        for _ in range(rng.randrange(1, 15)):
            steps = asyncio.gather(*(producer.step() for _ in range(rng.randrange(1, 10))))
            if rng.random() < 0.04:
                await asyncio.to_thread(client.revoke, ns, key.public)
            if rng.random() < 0.05:
                asyncio.get_running_loop().call_later(rng.random() / 200, own.close)
            await steps
        try:
            await harass(rng, own.aclose())
            await own.aclose()
        except WriteError:
            producer.heard_failure = True
        outcomes: dict[int, int | WriteError] = {}
        for number, pending in producer.pending.items():
            try:
                outcomes[number] = (await pending).seq
            except WriteError as error:
                outcomes[number] = error
        return producer, outcomes

    producer, outcomes = asyncio.run(asyncio.wait_for(main(), PATIENCE_S))
    # Nothing of the writer's can land after this.
    client.revoke(ns, key.public)
    log = [(int(entry.data), entry.seq) for entry in client.read(ns) if entry.kind == "data"]
    assert [number for number, _ in log] == list(range(len(log)))
    assert len(log) >= producer.flushed
    assert len(log) == producer.calls or producer.heard_failure
    for number, outcome in outcomes.items():
        if isinstance(outcome, int):
            assert log[number] == (number, outcome)
        else:
            assert producer.heard_failure
            assert number >= len(log) or not (isinstance(outcome, Refused) or outcome.id is None)


@pytest.mark.parametrize("seed", SEEDS)
def test_named_writes_land_once_however_they_are_retried(seed: int, client: Client, network: Network) -> None:
    rng, guests = Random(seed), [Key.generate().public for _ in range(3)]
    told: dict[str, int] = {}

    async def attempt(own: keelway.AsyncClient, name: str) -> None:
        with suppress(keelway.Unknown, Closed):
            call = own.grant("room", name, id=name) if name in guests else own.write("room", name, id=name)
            if saved := await harass(rng, call):
                assert told.setdefault(name, saved.seq) == saved.seq

    async def main() -> None:
        names = [*guests, "a", "b", "c"]
        while len(told) < len(names):
            own = keelway.AsyncClient(
                network.urls, network.id, key=client.key, timeout=rng.choice([30, 0.003])
            )
            asyncio.get_running_loop().call_later(rng.random() / 50, own.close)
            await asyncio.gather(*(attempt(own, name) for name in rng.choices(names, k=6)))
            await own.aclose()

    asyncio.run(asyncio.wait_for(main(), PATIENCE_S))
    log = [(entry.data.decode() or entry.keys[0], entry.seq) for entry in client.read("room", 2)]
    assert sorted(log) == sorted(told.items())


@pytest.mark.parametrize("seed", SEEDS)
def test_readers_that_stop_anywhere_resume_with_no_gap_or_repeat(
    seed: int, client: Client, network: Network
) -> None:
    rng, ids, each = Random(seed), [client.create(name) for name in "abc"], 20
    seen: list[keelway.Entry] = []

    async def consume(cursor: str) -> str:
        own = await keelway.connect_async(network.urls, network.id, key=client.key)
        if rng.random() < 0.5:
            reader = await harass(rng, own.read(ids, 2, follow=True, resume=cursor))
        else:
            reader = keelway.merge(*[await own.read(ns, 2, follow=True, resume=cursor) for ns in ids])
        if reader:
            asyncio.get_running_loop().call_later(rng.random() / 20, rng.choice([own.close, reader.close]))
            for _ in range(rng.randrange(30)):
                if entry := await harass(rng, anext(reader, None)):
                    seen.append(entry)
        await own.aclose()
        assert not reader or await anext(reader, None) is None
        return reader.cursor if reader else cursor

    async def main() -> None:
        writes = [asyncio.to_thread(client.write, ns, "bid") for ns in ids * each]
        writing, cursor = asyncio.gather(*writes), ""
        while len(seen) < len(writes):
            cursor = await consume(cursor)
        await writing

    asyncio.run(asyncio.wait_for(main(), PATIENCE_S))
    assert [[entry.seq for entry in seen if entry.ns == ns] for ns in ids] == [list(range(2, each + 2))] * 3
