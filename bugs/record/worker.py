"""A process that loads its own namespaces, settles every write, reads the final logs and judges them."""

import asyncio
import pickle
import random
import signal
from collections import Counter
from collections.abc import Awaitable, Callable, Coroutine
from dataclasses import dataclass, field
from functools import partial
from multiprocessing.connection import Connection
from pathlib import Path
from time import monotonic
from typing import Any

import plant
import wire
from clients import Access, Client
from judge import Judge, meaning
from record import History, Read, Weather
from rights import NOW, Policy
from story import CROWDS, Story

MOST_IN_FLIGHT = 600
PROGRESS_S = 60
HOT, FOLLOWED, WATCHED = 5, 14, 60


@dataclass
class Verdict:
    counts: Counter[str] = field(default_factory=Counter)
    violations: list[tuple[str, str]] = field(default_factory=list)
    planted: dict[str, bool] = field(default_factory=dict)


class Worker:
    def __init__(self, access: Access, seed: str, namespaces: int, rate: int, folder: Path) -> None:
        self.client, self.rng, self.seed, self.rate, self.folder = (
            Client(access),
            random.Random(seed),
            seed,
            rate,
            folder,
        )
        self.stories: list[Story] = []
        self.slots: list[Story | None] = [None] * namespaces
        self.tasks: set[asyncio.Task[None]] = set()
        self.watchers: list[asyncio.Task[None]] = []
        self.loading, self.creating = True, asyncio.Semaphore(50)

    def spawn(self, work: Coroutine[Any, Any, None]) -> None:
        task = asyncio.create_task(work)
        self.tasks.add(task)
        task.add_done_callback(self.forget)

    def forget(self, task: asyncio.Task[None]) -> None:
        """A task that failed is kept, so that its error is raised when the load ends."""
        if not task.cancelled() and not task.exception():
            self.tasks.discard(task)

    async def tend(self, slot: int) -> None:
        """Keeps a live namespace in the slot. Slot 0 has large payloads, so that segments fill and are cleaned."""
        while self.loading:
            size = 30_000 if slot == 0 else 200
            story = Story(
                self.client,
                self.rng,
                f"{self.seed}-{len(self.stories)}",
                size,
                mortal=slot >= HOT,
                room=self.seed.endswith("rooms"),
            )
            self.stories.append(story)
            async with self.creating:
                if not await story.create():
                    continue
            self.slots[slot] = story
            if slot < WATCHED:
                story.watching = True
                self.watchers += [asyncio.create_task(story.watch()), asyncio.create_task(story.listen())]
            if CROWDS and slot in (1, 2, 3):
                self.watchers += [asyncio.create_task(story.crowd(node)) for node in range(CROWDS[0])]
            with (self.folder / "namespaces").open("a") as listing:
                print(*[story.ns.hex()] * (8 if slot < HOT else 1), file=listing)
            while self.loading and not story.over:
                if slot < FOLLOWED:
                    await story.follow()
                await asyncio.sleep(0.05 if slot < FOLLOWED else 1)
            await asyncio.sleep(1)

    async def load(self) -> None:
        for slot in range(len(self.slots)):
            self.spawn(self.tend(slot))
        while self.loading:
            await asyncio.sleep(0.01)
            for _ in range(min(self.rate // 100, MOST_IN_FLIGHT + len(self.slots) - len(self.tasks))):
                luck = self.rng.random()
                pool = self.slots[:HOT] if luck < 0.4 else self.slots if luck < 0.95 else self.stories
                if (story := self.rng.choice(pool)) and story.last:
                    self.spawn(story.step())
        await asyncio.gather(*self.tasks)

    async def each(self, work: Callable[[Story], Awaitable[None]]) -> None:
        turns = asyncio.Semaphore(24)

        async def one(story: Story) -> None:
            async with turns:
                await work(story)

        await asyncio.gather(*map(one, self.stories))

    async def settle(self, story: Story, until: float) -> None:
        """Sends again every write that has no final verdict, so that each number is known even if it is trimmed."""
        attempts = story.history.attempts
        saved = {meaning(a.write) for a in attempts if a.outcome == "saved"}
        refused = {a.write.hash for a in attempts if a.outcome == "refused"}
        waiting = [(w, raw) for w, raw in story.sent if meaning(w) not in saved and w.hash not in refused]
        turns = asyncio.Semaphore(12)

        async def one(write: wire.Write, raw: bytes) -> None:
            async with turns:
                while monotonic() < until and (await story.send(write, raw, 1)).outcome == "unknown":
                    await asyncio.sleep(0.05)

        for _ in range(3):
            await asyncio.gather(*(one(*write) for write in waiting))
            saved = {meaning(a.write) for a in attempts if a.outcome == "saved"}
            waiting = [(w, raw) for w, raw in waiting if w.after and meaning(w) not in saved]
        story.guess = Policy()
        for seq, write in sorted({a.seq: a.write for a in reversed(attempts) if a.seq}.items()):
            story.guess.apply(write, seq)

    async def audit(self, story: Story) -> None:
        """Asks today's leader about old writes, lost rights, the floor and the head."""
        if not story.guess.owners(NOW).keys:
            return
        for write in self.rng.sample(story.sent, min(len(story.sent), 8 + len(story.sent) // 50)):
            await story.send(*write, 3)
        for _ in range(3):
            await story.data(story.anybody())
        key = story.owner()
        for via, start in (("head", 1), ("policy", 1), ("range", 1), ("range", story.floor)):
            read = Read(via, story.node(), key.public, start, monotonic())
            await self.client.get(story.history, read, story.token(key), 100)
            story.floor = max(story.floor, read.floor or 0)

    async def await_watcher(self, story: Story, until: float) -> None:
        while story.watching and not story.watcher_is_level():
            if monotonic() > until:
                story.history.problems.append(
                    (
                        "progress",
                        f"ns {story.ns.hex()}: {story.watched} or {story.furthest_behind} with heads to {[x[0] for x in story.furthest_behind.heads[-2:]]} is short of {story.last}",
                    )
                )
                break
            await asyncio.sleep(0.1)
        story.watching = False

    async def export(self, story: Story) -> None:
        file, binary = self.folder / f"{story.ns.hex()}.export", self.client.access.binaries[0]
        if not story.guess.owners(NOW).keys:
            return
        for args in (["export", story.ns.hex(), "--out", file], ["verify", file]):
            code, _, err = await self.client.command(binary, story.node(), story.owner(), args, patience=PROGRESS_S)
            if code:
                story.history.problems.append(("certified", f"{args[0]} of {story.ns.hex()} exited {code}: {err}"))
        if file.exists():
            story.history.export = wire.read_export(file.read_bytes())
            file.unlink()

    async def serve(self, pipe: Connection) -> None:
        load = asyncio.create_task(self.load())
        while order := await asyncio.to_thread(pipe.recv):
            if order == "stop":
                self.loading = False
                await load
            elif order == "settle":
                await self.each(partial(self.settle, until=monotonic() + PROGRESS_S))
            elif order == "audit":
                await self.each(self.audit)
            elif order == "catch up":
                await self.each(partial(self.await_watcher, until=monotonic() + PROGRESS_S))
            elif order == "export":
                await asyncio.gather(*self.watchers)
                await self.each(self.export)
            else:
                histories = [story.history for story in self.stories]
                (self.folder / f"record-{self.seed}.pickle").write_bytes(pickle.dumps((histories, order)))
                return pipe.send(judge_all(histories, order))
            pipe.send(None)


def judge_all(histories: list[History], weather: Weather) -> Verdict:
    verdict, sound = Verdict(), []
    for history in histories:
        judge = Judge(history, weather).run()
        verdict.counts += judge.counts
        verdict.violations += judge.violations
        if not judge.violations and 30 < judge.size < 1500:
            sound.append(history)
    verdict.planted = plant.try_all(sound, weather)
    return verdict


def main(pipe: Connection, access: Access, seed: str, namespaces: int, rate: int, folder: Path) -> None:
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    asyncio.run(Worker(access, seed, namespaces, rate, folder).serve(pipe))
