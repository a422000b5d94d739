"""One busy namespace at a time, through the Python SDK, with a record and a judge of its own."""

import asyncio
import copy
import json
import pickle
import random
import signal
from array import array
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from itertools import accumulate, count
from multiprocessing.connection import Connection
from pathlib import Path
from time import monotonic

import keelway
from clients import Access, Json, clean_env
from story import BUSY_BYTE
from worker import PROGRESS_S, Verdict

LIFE_S = 35
Command = Callable[[list[str]], Awaitable[tuple[int, Json]]]


@dataclass(slots=True)
class Sent:
    """`what` is the payload's serial number, or a change as (kind, value). `lane` is the ordered writer, if any."""

    what: object
    signer: str
    lane: int | None
    began: float
    ended: float = 0
    outcome: str = ""
    seq: int = 0
    reason: str = ""
    expect: int | None = None


@dataclass
class Got:
    via: str
    key: str
    start: object
    began: float
    ended: float = 0
    opened: float = 0
    seqs: array = field(default_factory=lambda: array("q"))
    serials: array = field(default_factory=lambda: array("q"))
    arrived: array = field(default_factory=lambda: array("d"))
    size: int | None = None
    error: str = ""
    floor: int = 0

    def __str__(self) -> str:
        got = f"{self.seqs[0]}-{self.seqs[-1]}" if self.seqs else "nothing"
        return f"[{self.via} by {self.key[:8]} from {self.start} {self.began:.3f}..{self.ended:.3f}: {got} size {self.size} {self.error}]"


@dataclass
class Room:
    ns: str
    sent: list[Sent] = field(default_factory=list)
    got: list[Got] = field(default_factory=list)
    size: int = 0
    problems: list[tuple[str, str]] = field(default_factory=list)


class Auction:
    def __init__(self, clients: list[keelway.AsyncClient], rng: random.Random, name: str, rate: int) -> None:
        self.clients, self.rng, self.rate, self.owner = clients, rng, rate, keelway.Key.generate()
        names = (f"{name}.{nonce}" for nonce in count())
        self.name = next(n for n in names if int(clients[0].namespace(n, self.owner.public)[:2], 16) == BUSY_BYTE)
        self.room = Room(clients[0].namespace(self.name, self.owner.public))
        self.ns, self.serials, self.lanes, self.last, self.on = self.room.ns, count(1), count(), 1, True
        self.writers: list = []
        self.public, self.dropping = rng.random() < 0.4, rng.choice(("none", "trim", "retention"))
        self.tasks: list[asyncio.Task] = []

    def client(self) -> keelway.AsyncClient:
        return self.rng.choice(self.clients)

    def payload(self, serial: int) -> bytes:
        return b"%d " % serial + b"." * (serial % 97)

    async def outcome(self, sent: Sent, call: Awaitable[keelway.Saved]) -> Sent:
        try:
            sent.seq, sent.outcome = (await call).seq, "saved"
            self.last = max(self.last, sent.seq)
        except keelway.WriteError as error:
            sent.outcome, sent.reason = type(error).__name__, error.reason
        sent.ended = monotonic()
        return sent

    def note(self, what: object, key: keelway.Key, lane: int | None = None, expect: int | None = None) -> Sent:
        self.room.sent.append(sent := Sent(what, key.public, lane, monotonic(), expect=expect))
        return sent

    async def change(self, kind: str, *args: object) -> None:
        name = f"change {next(self.serials)}"
        for _ in range(600):
            sent = self.note((kind, args[0], name), self.owner)
            if (await self.outcome(sent, getattr(self.client(), kind)(self.ns, *args, key=self.owner, id=name))).seq:
                return
            await asyncio.sleep(0.2)

    async def retention(self, size: str) -> None:
        name = f"change {next(self.serials)}"
        for _ in range(10):
            sent = self.note(("retention", size, name), self.owner)
            args = ["ns", "set", self.ns, "--max-size", size, "--id", name, "--key", self.key_name]
            code, answer = await self.command(args)
            sent.outcome, sent.seq, sent.ended = (
                "saved" if code == 0 else "Unknown",
                answer.get("seq") or 0,
                monotonic(),
            )
            if code == 0:
                return

    async def bidder(self) -> None:
        """An ordered writer, replaced after each failure."""
        while self.on:
            key = self.rng.choice(self.writers[-4:])
            writer, lane, queue, failed = self.client().writer(self.ns, key=key), next(self.lanes), asyncio.Queue(), []

            async def collect(queue: asyncio.Queue = queue, failed: list[int] = failed) -> None:
                while item := await queue.get():
                    if not (await self.outcome(*item)).seq:
                        failed.append(1)

            self.tasks.append(asyncio.create_task(collect()))
            due = monotonic()
            try:
                while self.on and not failed:
                    await asyncio.sleep(0.004)
                    due = max(due, monotonic() - 0.1)
                    while due < monotonic() and queue.qsize() < 4000:
                        due += 4 / self.rate
                        sent = self.note(serial := next(self.serials), key, lane)
                        sent.outcome, sent.ended = "unsent", monotonic()
                        queue.put_nowait((sent, await writer.write(self.payload(serial))))
            except keelway.WriteError:
                await asyncio.sleep(0.01)
            queue.put_nowait(None)

    async def single(self) -> None:
        """Named writes through two clients at once, and writes that expect a number."""
        while self.on:
            await asyncio.sleep(0.02)
            key, serial = self.rng.choice(self.writers[-5:]), next(self.serials)
            expect = self.last + self.rng.randint(1, 12) if self.rng.random() < 0.2 else None
            terms = {"key": key, "id": f"bid {serial}", "expect_seq": expect}
            await asyncio.gather(
                *(
                    self.outcome(
                        self.note(serial, key, None, expect),
                        self.client().write(self.ns, self.payload(serial), **terms),
                    )
                    for _ in range(2)
                )
            )

    async def read(
        self, via: str, key: keelway.Key, start: object, to: int | None = None, resume: str | None = None, most: int = 0
    ) -> str | None:
        self.room.got.append(got := Got(via, key.public, start, monotonic()))
        try:
            with await self.client().read(self.ns, start, to, follow=via != "range", key=key, resume=resume) as reader:
                got.opened = monotonic()
                async for entry in reader:
                    serial = int(entry.data.split(b" ")[0]) if entry.kind == "data" else 0
                    if serial and entry.data != self.payload(serial):
                        serial = -1
                    got.seqs.append(entry.seq), got.serials.append(serial), got.arrived.append(monotonic())
                    if len(got.seqs) == most:
                        return reader.cursor
        except keelway.ReadError as error:
            got.error, got.floor = f"{type(error).__name__}: {error}", getattr(error, "floor", 0)
        finally:
            got.ended = monotonic()
        return None

    async def watcher(self) -> None:
        while True:
            await self.read("watch", self.owner, "earliest")
            await asyncio.sleep(0.1)

    async def hopper(self) -> None:
        """Takes its cursor from client to client."""
        cursor, start = None, "last"
        while True:
            cursor = await self.read("hop", self.owner, start, None, cursor, self.rng.randint(1, 3000))
            last = next(got for got in reversed(self.room.got) if got.via == "hop")
            start = last.seqs[-1] + 1 if cursor else "last"
            await asyncio.sleep(0.02)

    async def looker(self) -> None:
        while self.on:
            await asyncio.sleep(0.02)
            start = self.rng.choice(("last", "earliest", max(self.last - 30, 1), self.rng.randint(1, self.last)))
            await self.read("range", self.owner, start, start + 60 if isinstance(start, int) else None, None, 80)
            self.room.got.append(got := Got("head", self.owner.public, 0, monotonic()))
            try:
                got.size = (await self.client().head(self.ns, key=self.owner)).size
            except keelway.ReadError as error:
                got.error = f"{type(error).__name__}: {error}"
            got.ended = monotonic()

    async def guest_reader(self) -> None:
        while self.on and not self.public:
            key = keelway.Key.generate()
            await self.change("grant", key.public, "reader")
            self.followers.append(asyncio.create_task(self.read("guest", key, "next")))
            await asyncio.sleep(self.rng.uniform(0.2, 1.2))
            await self.change("revoke", key.public)

    async def new_bidder(self) -> None:
        key = keelway.Key.generate()
        await self.change("grant", key.public, "writer")
        self.writers.append(key)

    async def house(self) -> None:
        while self.on:
            await asyncio.sleep(self.rng.uniform(0.5, 3))
            await self.new_bidder()
            await self.change("revoke", self.writers[-5].public)
            if self.dropping == "trim" and self.rng.random() < 0.5:
                await self.change("trim", max(self.last - self.rng.choice((0, 2000, 10_000)), 1))
            if self.dropping == "retention" and self.rng.random() < 0.3:
                await self.retention(self.rng.choice(("200KB", "2MB", "none")))

    async def begin(self, folder: Path, command: Command) -> None:
        self.key_name, self.command, self.followers = f"b{self.owner.public[:20]}", command, []
        self.owner.save(folder / "home" / "keys" / f"{self.key_name}.key")
        while True:
            try:
                await self.client().create(self.name, key=self.owner)
                break
            except keelway.WriteError:
                await asyncio.sleep(0.2)
        if self.public:
            await self.change("set_public", True)
        await asyncio.gather(*(self.new_bidder() for _ in range(4)))
        with (folder / "namespaces").open("a") as listing:
            print(*[self.ns] * 30, file=listing)
        (folder / "busy").write_text(self.ns)
        loops = [self.bidder] * 4 + [self.single, self.single, self.looker, self.looker, self.guest_reader, self.house]
        self.tasks += [asyncio.create_task(loop()) for loop in loops]
        self.followers += [asyncio.create_task(loop()) for loop in (self.watcher, self.watcher, self.hopper)]

    async def end(self) -> None:
        """Once faults have ended, every follow reaches the end, and every revoked reader is told so."""
        until = monotonic() + PROGRESS_S
        while pending := [task for task in self.tasks if not task.done()]:
            await asyncio.gather(*pending)
        await asyncio.gather(*self.tasks)
        await self.read("range", self.owner, "earliest")
        self.room.size = (await self.client().head(self.ns, key=self.owner)).size
        while behind := [
            g
            for g in self.room.got
            if not g.ended
            and (
                g.via == "guest"
                or (g.seqs[-1] if g.seqs else g.start - 1 if isinstance(g.start, int) else 0) < self.room.size
            )
        ]:
            if monotonic() > until:
                self.room.problems += [
                    ("progress", f"ns {self.ns[:12]}: {got} is short of {self.room.size}") for got in behind
                ]
                break
            await asyncio.sleep(0.2)
        for task in self.followers:
            task.cancel()
        await asyncio.wait(self.followers)


def judge(room: Room) -> Verdict:
    verdict = Verdict(Counter(), list(room.problems))
    counts, failed = verdict.counts, Counter()

    def fail(check: str, what: object) -> None:
        failed[check] += 1
        if failed[check] <= 3:
            verdict.violations.append((check, f"busy ns {room.ns[:12]}: {what}"))

    log, at, tries, told = {}, {}, defaultdict(list), []

    def place(seq: int, what: object, source: object) -> None:
        if (
            log.setdefault(seq, what if isinstance(what, int) else 0) != (what if isinstance(what, int) else 0)
            or seq > room.size
        ):
            fail("same-for-all", f"{source} has {what} at {seq} of {room.size}, and another has {log[seq]}")
        if what and at.setdefault(what, seq) != seq:
            fail("exactly-once", f"{what} is at {seq} and {at[what]}")

    for sent in room.sent:
        tries[sent.what].append(sent)
        counts[f"busy {sent.outcome} {sent.reason}"] += 1
        if sent.seq:
            place(sent.seq, sent.what, sent), told.append((sent.ended, sent.seq))
    for got in room.got:
        counts[f"busy reads by {got.via} {got.error.split(':')[0]}"] += 1
        counts["busy entries read"] += len(got.seqs)
        for seq, serial in zip(got.seqs, got.serials):
            place(seq, serial, got)
        told += [*zip(got.arrived, got.seqs), (got.ended, got.size or 0)]
    told.sort()
    told_at, highest = [when for when, _ in told], [0, *accumulate((seq for _, seq in told), max)]
    known = lambda when: highest[bisect_left(told_at, when)]  # noqa: E731
    changes = lambda kind: {what[1]: seq for what, seq in at.items() if not isinstance(what, int) and what[0] == kind}  # noqa: E731
    granted, revoked, public, lanes = changes("grant"), changes("revoke"), changes("set_public"), defaultdict(list)
    for what, sents in tries.items():
        first, seq = sents[0], at.get(what)
        if first.lane is not None:
            lanes[first.lane].append((first, seq))
        if seq and known(first.began) >= seq:
            fail("real-time", f"{first} is at {seq}, after {known(first.began)}")
        if seq and first.expect not in (None, seq):
            fail("expect-seq", f"{first} is at {seq}")
        if (
            seq
            and isinstance(what, int)
            and not granted.get(first.signer, seq) < seq < revoked.get(first.signer, seq + 1)
        ):
            fail("revoked", f"{first} is at {seq}, but its key was revoked at {revoked.get(first.signer)}")
        if seq and all(sent.outcome in ("Refused", "unsent") for sent in sents):
            fail("refused-for-ever", f"{first} is at {seq}")
        for sent in sents:
            if sent.reason == "revoked" and (sent.signer not in revoked or seq):
                fail("true-reasons", f"{sent}, at {seq}")
            if sent.reason == "disk_full" and not isinstance(what, int) and what[0] == "revoke" and what[1] in granted:
                fail("full-disks-take-revocations", sent)
            if sent.reason in ("conflict", "not_writer", "not_entitled", "no_namespace", "bad_signature"):
                fail("true-reasons", sent)
    for serial in at.keys() - tries.keys():
        fail("nothing-invented", f"{serial} at {at[serial]}")
    whole = len(log) == room.size
    for writes in lanes.values():
        for (before, a), (after, b) in zip(writes, writes[1:]):
            if b and (b < a if a else whole):
                fail("in-order", f"{after} is at {b}, but {before} is at {a}")
            if after.seq and not before.seq:
                counts["note: an ordered write was told saved after one that was not"] += 1
                fail("in-order-outcomes", f"{after} after {before}, which is at {a}")
    floors = sorted((got.ended, got.floor) for got in room.got if got.floor)
    floors += [
        (sent.ended, min(sent.what[1], sent.seq))
        for sent in room.sent
        if sent.seq and not isinstance(sent.what, int) and sent.what[0] == "trim"
    ]
    floors.sort()
    floor_at, floor = [when for when, _ in floors], [0, *accumulate((n for _, n in floors), max)]
    may_go = (
        room.size
        if any(s.what[0] == "retention" for s in room.sent if not isinstance(s.what, int))
        else max(changes("trim"), default=1)
    )
    for got in room.got:
        low, seqs, error = known(got.began), got.seqs, got.error.split(":")[0]
        if seqs and (
            list(seqs) != list(range(seqs[0], seqs[0] + len(seqs)))
            or (isinstance(got.start, int) and seqs[0] != got.start)
        ):
            fail("gap-free", got)
        if (
            got.size is not None
            and got.size < low
            or seqs
            and seqs[0] < {"last": low, "next": low + 1}.get(got.start, 0)
        ):
            fail("never-backward", f"{got}, after {low}")
        if (
            got.via == "range"
            and not error
            and isinstance(got.start, int)
            and got.start + len(seqs) <= min(low, got.start + 60)
        ):
            fail("never-backward", f"{got}, after {low}")
        if (seqs[0] if seqs else got.floor or room.size + 1) < floor[bisect_left(floor_at, got.began)]:
            fail("floor-goes-back", f"{got}, after the floor {floor[bisect_left(floor_at, got.began)]}")
        if got.floor > may_go or (got.start == "earliest" and seqs and seqs[0] > may_go):
            fail("saved-is-kept", f"{got}, and only those below {may_go} may go")
        if error in ("ProofFailed", "NotFound", "Deleted") or (error == "NotReader" and got.key not in revoked):
            fail("true-reasons", got)
        if error == "ReadTimeout" and got.via != "range" and got.via != "head" and seqs:
            fail("follow-times-out", got)
        if error == "Trimmed" and got.start in ("earliest", "last") and not seqs:
            fail("earliest-trimmed", got)
        if got.key in revoked and seqs and not public:
            counts["busy readers revoked while following"] += 1
            if seqs[-1] > revoked[got.key]:
                fail("private", f"{got}, revoked at {revoked[got.key]}")
            counts["note: a revoked reader missed entries before its revocation"] += (
                error == "NotReader" and seqs[-1] < revoked[got.key] - 1
            )
    counts.update({"busy namespaces": 1, "busy entries": room.size})
    seconds = Counter(int(sent.ended) for sent in room.sent if sent.seq)
    counts["seconds above 2000 writes"] += sum(n > 2000 for n in seconds.values())
    return verdict


def planted(room: Room) -> dict[str, bool]:
    """Plants faults in a copy of a sound record."""
    acks = [i for i, sent in enumerate(room.sent) if sent.seq and sent.lane is not None]
    long = max(range(len(room.got)), key=lambda i: len(room.got[i].seqs))

    def spoilt(check: str, sent: dict = {}, got: Callable[[Got], object] | None = None) -> bool:
        twin = Room(room.ns, list(room.sent), list(room.got), room.size)
        twin.sent[acks[0]], twin.got[long] = copy.copy(room.sent[acks[0]]), copy.deepcopy(room.got[long])
        for name, value in sent.items():
            setattr(twin.sent[acks[0]], name, value)
        if got:
            got(twin.got[long])
        return any(name == check for name, _ in judge(twin).violations)

    return {
        "busy_moved_ack": spoilt("same-for-all", {"seq": room.sent[acks[-1]].seq}),
        "busy_wrong_signer": spoilt("revoked", {"signer": "00"}),
        "busy_late_sending": spoilt("real-time", {"began": room.sent[acks[-1]].ended + 1}),
        "busy_gap": spoilt("gap-free", got=lambda got: (got.seqs.pop(5), got.serials.pop(5))),
        "busy_stale_head": spoilt("never-backward", got=lambda got: got.__dict__.update(size=1, began=monotonic())),
    }


async def serve(pipe: Connection, access: Access, seed: str, rate: int, ballast_mb: int, folder: Path) -> None:
    async def command(args: list) -> tuple[int, dict]:
        child = await asyncio.create_subprocess_exec(access.binaries[0], *args, "--json", env=clean_env(access.home),
                                                     stdout=asyncio.subprocess.PIPE, stderr=asyncio.subprocess.DEVNULL)  # fmt: skip
        out, _ = await child.communicate()
        return child.returncode, json.loads(out.splitlines()[0]) if out else {}

    rng, urls, auctions = random.Random(seed), [f"http://127.0.0.1:{port}" for port in access.ports], []
    clients = [
        keelway.AsyncClient(urls[i:] + urls[:i], access.network.hex(), timeout=rng.choice((3, 10, 30)))
        for i in range(len(urls))
    ]

    async def load() -> None:
        for n in count():
            auction = Auction(clients, rng, f"{seed}-{n}", rate)
            await auction.begin(folder, command)
            auctions.append(auction)
            for older in auctions[:-1]:
                older.on = False
            await asyncio.sleep(LIFE_S)

    async def ballast(name: str) -> None:
        """Large writes that are trimmed at once, and not judged. They make the cleaner move everybody else's entries."""
        client, key = rng.choice(clients), keelway.Key.generate()
        while True:
            try:
                ns = await client.create(name, key=key)
                while True:
                    pace = asyncio.create_task(asyncio.sleep(12 / ballast_mb))
                    saved = await asyncio.gather(*(client.write(ns, bytes(500_000), key=key) for _ in range(4)))
                    await client.trim(ns, saved[0].seq, key=key), await pace
            except keelway.WriteError:
                await asyncio.sleep(0.5)

    loading = asyncio.create_task(load())
    weights = [asyncio.create_task(ballast(f"ballast {n}")) for n in range(6 * bool(ballast_mb))]
    while order := await asyncio.to_thread(pipe.recv):
        if order == "stop":
            if loading.done():
                loading.result()
            for task in (loading, *weights):
                task.cancel()
            for auction in auctions:
                auction.on = False
        elif order == "catch up":
            await asyncio.gather(*(auction.end() for auction in auctions))
        elif not isinstance(order, str):
            rooms = [auction.room for auction in auctions]
            (folder / f"busy-{seed}.pickle").write_bytes(pickle.dumps(rooms))
            return pipe.send(judge_all(rooms))
        pipe.send(None)


def judge_all(rooms: list[Room]) -> Verdict:
    total, sound = Verdict(), []
    for room in rooms:
        verdict = judge(room)
        total.counts += verdict.counts
        total.violations += verdict.violations
        sound += [room] * (not verdict.violations and room.size > 1000)
    total.planted = planted(min(sound, key=lambda room: room.size)) if sound else {}
    return total


def main(pipe: Connection, access: Access, seed: str, rate: int, ballast_mb: int, folder: Path) -> None:
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    asyncio.run(serve(pipe, access, seed, rate, ballast_mb, folder))
