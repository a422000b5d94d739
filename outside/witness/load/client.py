"""What every part of the load shares: the stage, and a client that sends until it has a verdict."""

import asyncio
import hashlib
import itertools
import os
import random
from collections.abc import Awaitable, Callable, Coroutine, Sequence
from dataclasses import dataclass
from multiprocessing.synchronize import Event, Semaphore
from pathlib import Path
from typing import Any, TypeVar

import aiohttp

from .. import wire
from ..record import PROGRESS_LIMIT_S, Recorder, Trouble, clock_ms, logged, now
from ..wire import Key, Write, WriteId
from .socket import Answer, Socket

T = TypeVar("T")

DEADLINE_MS = 30_000
TOKEN_LIFE_MS = 1_800_000
INVITATION_LIFE_MS = 600_000
HOUR_MS = 3_600_000
OPERATOR = "operator1"
WRITERS = 64
PAGE_ENTRIES = 2000
BURST_WRITES = 1500
PAST_THE_END = 1 << 40
ROOMS = [f"room-{number}" for number in range(6)]
PUBLIC = ["auction", "contest", "door", "mixed", "rush", *ROOMS]
STANDING = [*PUBLIC, "private", "hall", "ledger", "reel"]


@dataclass(frozen=True)
class Stage:
    """A network and the load's place in it. `run` keeps its keys, and so its namespaces, apart from others'."""

    network: str
    urls: list[str]
    binary: Path
    folder: Path
    seed: int
    run: str
    rate: float
    arrivals: Semaphore
    """Released once by each of the load's processes, when it is about to connect."""
    healed: Event
    """Every fault has been undone: start nothing new, and finish what is open."""
    written: Event
    """The last write has its verdict: readers must now reach the end."""
    upgrading: Event
    """Each member's floor is being put on record, so no retention is set or lifted."""
    seats: Any
    """Shared memory: for each node, the last entry of the hall that its seated reader has. Empty if there are none."""
    old_binary: Path | None
    """The build that the network starts as. Its command line and its kind of invitation then carry the load."""
    pings: bool
    """Silent follows ping. Only other machines need that: this one's kernel closes a dead node's connections."""
    batches: bool = False
    """The load has atomic batches, so its sockets name the version that reads them."""
    withdrawals: bool = False
    """It has withdrawals, which take that too."""
    hubs: bool = False
    """Gateways steer the writers of a busy committee, so the SDKs also write to the busiest namespace."""
    relays: bool = False
    """The hall's pages are so heavy that gateways pass them on."""
    rush: float = 0
    """Further writes a second, all to one namespace."""
    owed: Any = ()
    """Shared memory: for each process of the rush, how many writes are due and have no verdict."""
    operator: bytes = b""
    """The secret of the operator who issues tickets, if the network needs them."""

    def key(self, name: str) -> Key:
        return Key(hashlib.sha256(f"{self.run} {name}".encode()).digest())

    def policy(self, name: str) -> bytes:
        return wire.first_policy(bytes.fromhex(self.network), name, [self.key("owner").public])

    def ns(self, name: str) -> bytes:
        return wire.digest(2, self.policy(name))

    def ticket(self, app: bytes, issued: int = 0, writes_until: int | None = None) -> bytes:
        """Unless it says when it was issued, it is the same each time that hour."""
        issued = issued or clock_ms() // HOUR_MS * HOUR_MS
        return Key(self.operator).ticket(bytes.fromhex(self.network), app, issued, writes_until)

    def busiest(self) -> bytes:
        return self.ns("rush" if self.rush else "auction")


class Stuck(Exception):
    """Something made no progress on a healthy network."""


class Client:
    def __init__(self, stage: Stage, name: str, http: aiohttp.ClientSession, record: Recorder) -> None:
        self.stage, self.name, self.http, self.record = stage, name, http, record
        self.random = random.Random(f"{stage.seed} {name}")
        self.owner = stage.key("owner")
        self.writers = [stage.key(f"writer-{number}") for number in range(WRITERS)]
        self.sockets = [self.dial(url) for url in stage.urls]
        self._numbers = itertools.count()
        self._healed_at: float | None = None

    def dial(self, url: str) -> Socket:
        return Socket(
            self.http, url, self.record, self.name, self.stage.pings, self.stage.batches or self.stage.withdrawals
        )

    def any_socket(self) -> Socket:
        return self.random.choice(self.sockets)

    def any_url(self) -> str:
        return self.random.choice(self.stage.urls)

    def unique(self) -> str:
        return f"{self.name}-{next(self._numbers)}"

    def new_key(self) -> Key:
        return self.stage.key(self.unique())

    def payload(self) -> bytes:
        """Never the same twice. Most are small text, and a few are large or not UTF-8."""
        size = self.random.choices([0, 100, 5000, 300_000], [5000, 1000, 20, 1])[0]
        return self.unique().encode() + self.random.randbytes(size)

    def payload_or_batch(self) -> bytes | list[bytes]:
        if self.stage.batches and self.random.random() < 0.5:
            return [self.unique().encode() for _ in range(self.random.randint(2, 9))]
        return self.payload()

    def burst(self) -> int:
        """Now and then, so many writes as an ordered writer that is given them at once will gather. Otherwise 0."""
        return BURST_WRITES * (self.stage.batches and self.random.random() < 0.25)

    def token(self, key: Key, ns: bytes, life_ms: int = TOKEN_LIFE_MS) -> bytes:
        return key.token(ns, clock_ms() + life_ms)

    def auto_id(self, life_ms: int = DEADLINE_MS) -> WriteId:
        return WriteId(clock_ms() + life_ms, os.urandom(8))

    def sign(self, key: Key | Sequence[Key], ns: bytes, action: bytes | None = None) -> Write:
        return wire.sign(key, ns, self.auto_id(), action or wire.data(self.payload()))

    def invite(self, issuer: Key, ns: bytes, guest: Key, life_ms: int = INVITATION_LIFE_MS) -> bytes:
        """Most are of version 1, and the rest are as 0.2.0 signed them."""
        is_new = not self.stage.old_binary and self.random.random() < 0.8
        return issuer.invite(ns, guest.public, clock_ms() + life_ms + wire.INVITATION_VERSION_1 * is_new)

    def running(self) -> bool:
        return not self.stage.healed.is_set()

    def demand_progress(self, what: str) -> None:
        """Raises once the network has been healthy for too long for `what` to be still open."""
        if not self.running():
            self._healed_at = self._healed_at or now()
            if now() > self._healed_at + PROGRESS_LIMIT_S:
                raise Stuck(what)

    async def pause(self, most_s: float) -> None:
        await asyncio.sleep(self.random.uniform(0, most_s))

    async def settle(self, write: Write, socket: Socket | None = None, patient: bool = False) -> Answer:
        """Sends the same bytes, to one node after another, until they get a verdict.

        Unless `patient`, it also gives up at `not_yet`.
        """
        needs_tickets = self.stage.operator and isinstance(write.action, wire.FirstPolicy)
        tickets = [self.stage.ticket(key) for key in write.keys] if needs_tickets else []
        while True:
            answer = await (socket or self.any_socket()).write(write, tickets)
            if answer.outcome in ("saved", "refused") or (answer.outcome == "not_yet" and not patient):
                return answer
            self.demand_progress(f"write {write.id.identity()} to {write.ns.hex()[:12]} is {answer}")
            socket = None
            await self.pause(0.5)

    async def change(self, ns: bytes, action: bytes, by: Key | Sequence[Key] | None = None) -> None:
        """Returns once the change is saved. The owner signs it, unless others do."""
        while (answer := await self.settle(self.sign(by or self.owner, ns, action), patient=True)).outcome != "saved":
            if answer.reason != "expired":
                raise Stuck(f"a rightful change to {ns.hex()[:12]} is {answer}")
            self.demand_progress(f"a rightful change to {ns.hex()[:12]} keeps expiring")

    async def create(self, name: str) -> bytes:
        """Makes a namespace that the usual writers may write to."""
        ns, policy = self.stage.ns(name), self.stage.policy(name)
        await self.change(ns, wire.create(policy))
        await self.change(ns, wire.grant(wire.Role.WRITER, [key.public for key in self.writers]))
        return ns

    async def insist(self, what: str, ask: Callable[[Socket], Awaitable[T | None]]) -> T:
        """Asks one node after another until one answers."""
        while (answer := await ask(self.any_socket())) is None:
            self.demand_progress(what)
            await self.pause(0.2)
        return answer

    async def size(self, ns: bytes) -> int:
        token = self.token(self.owner, ns)
        return (await self.insist(f"the head of {ns.hex()[:12]}", lambda s: s.read(ns, PAST_THE_END, 0, token))).size

    async def put_on_record(self, ns: bytes, start: int, end: int = PAST_THE_END) -> int:
        """Records the log from `start` as final, up to its last entry or the one before `end`. Returns the next number.

        A batch must not span `end`.
        """
        name, token = ns.hex()[:12], self.token(self.owner, ns)
        while True:
            limit = min(PAGE_ENTRIES, end - start)
            page = await self.insist(f"reading {name}", lambda s: s.read(ns, start, limit, token))  # noqa: B023
            for event in logged(ns, page.entries):
                self.record(event)
            start += len(page.entries)
            if start > page.size or start == end:
                return start
            if not page.entries:
                raise Stuck(f"a read of {name} from {start} of {page.size} is empty")

    async def put_policy_on_record(self, ns: bytes, start: int) -> int:
        """The same for a log that has only changes from `start` on, which may be below the floor."""
        token = self.token(self.owner, ns)
        page = await self.insist(f"the policy of {ns.hex()[:12]}", lambda socket: socket.policy(ns, start, token))
        for event in logged(ns, page.entries):
            self.record(event)
        return page.head.size + 1

    async def follow_to_end(
        self,
        ns: bytes,
        who: str,
        follower: Coroutine[Any, Any, None],
        at: "Place",
        has_written: asyncio.Event | None = None,
    ) -> None:
        """Runs a follower until it has the last entry that the load wrote, and any writes of its own have ended."""
        async with asyncio.TaskGroup() as group:
            task = group.create_task(follower)
            while not self.stage.written.is_set():
                await asyncio.sleep(0.1)
            if has_written:
                await asyncio.wait_for(has_written.wait(), PROGRESS_LIMIT_S)
            size, limit = await self.size(ns), now() + PROGRESS_LIMIT_S
            while at.last < size:
                if now() > limit:
                    raise Stuck(f"the {who} of {ns.hex()[:12]} stopped at {at.last} of {size}")
                await asyncio.sleep(0.1)
            task.cancel()

    async def reporting(self, work: Awaitable[None]) -> None:
        try:
            await work
        except* Stuck as group:
            error: BaseException = group
            while isinstance(error, BaseExceptionGroup):
                error = error.exceptions[0]
            self.record(Trouble("progress", str(error)))


@dataclass
class Place:
    """The last number that a reader was given."""

    last: int = 0


async def perform(stage: Stage, name: str, work: Callable[[Client], Awaitable[None]]) -> None:
    """Gives `work` a client with its own connections and its own file in the record."""
    record = Recorder(stage.folder, name)
    timeout = aiohttp.ClientTimeout(total=None, sock_connect=2)
    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0), timeout=timeout) as http:
        client = Client(stage, name, http, record)
        try:
            await client.reporting(work(client))
        finally:
            leftovers = [task for task in asyncio.all_tasks() if task is not asyncio.current_task()]
            for task in leftovers:
                task.cancel()  # A write that is still open records itself as unknown.
            await asyncio.gather(*leftovers, return_exceptions=True)
    record.close()
