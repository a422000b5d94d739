"""One app at a time, through the command line and the Python SDK, with a record and a judge of its own.

Creations race grants and bans. Lots close softly. Two groups consume the app, while their workers are killed and frozen:
`mail` is `keelway pipe --exec`, and `books` is this file as a program, which keeps its places in SQLite as docs/groups.md says.
"""

import asyncio
import copy
import json
import pickle
import random
import re
import signal
import sqlite3
import subprocess
import sys
import time
from collections import Counter, defaultdict
from collections.abc import Awaitable, Callable
from contextlib import suppress
from dataclasses import dataclass, field
from itertools import count
from math import inf
from multiprocessing.connection import Connection
from pathlib import Path
from time import monotonic
from typing import NamedTuple, TypeVar

import keelway
from clients import Access, clean_env
from worker import PROGRESS_S, Verdict

T = TypeVar("T")
LIFE_S, LEASE_S, EXTEND_S = 45, 2, 2
DISKS_FILL = False


class Row(NamedTuple):
    seq: int
    time: float
    kind: str
    signer: str
    data: bytes
    keys: list[str]


class Bid(NamedTuple):
    ns: str
    signer: str
    issuer: str | None
    data: bytes
    began: float
    seq: int
    reason: str


class Batch(NamedTuple):
    worker: str
    fence: int
    entries: list[tuple[str, int, bytes]]


@dataclass
class Record:
    catalog: str
    done: dict[tuple[str, str], float] = field(default_factory=dict)  # When a (`create`, `ban` or role, ID) exited 0.
    bids: list[Bid] = field(default_factory=list)
    logs: dict[str, list[Row]] = field(default_factory=dict)
    roles: dict[tuple[str, str], list[str]] = field(default_factory=dict)
    read: list[tuple[str, int, bytes]] = field(default_factory=list)
    mail: list[Batch] = field(default_factory=list)
    mail_log: list[Row] = field(default_factory=list)
    books: list[tuple[str, int, bytes]] = field(default_factory=list)
    closes: dict[str, tuple[float, float | None]] = field(
        default_factory=dict
    )  # `close_at`, and the watch's last word.
    problems: list[tuple[str, str]] = field(default_factory=list)
    counts: Counter = field(default_factory=Counter)


def row(entry: keelway.Entry) -> Row:
    return Row(entry.seq, entry.time, entry.kind, entry.signer, entry.data, entry.keys)


def urls_of(access: Access) -> list[str]:
    return [f"http://127.0.0.1:{port}" for port in access.ports]


def blames_a_full_disk(said: str) -> bool:
    """Nothing promises that a command or a worker waits for room."""
    return DISKS_FILL and bool(re.search(r"disk.*full|full.*disk", said))


async def insist(call: Callable[[], Awaitable[T]]) -> T:
    """Repeats a call while it gets no answer."""
    while True:
        try:
            return await call()
        except (keelway.Unknown, keelway.ReadTimeout):
            await asyncio.sleep(0.2)
        except keelway.WriteError as error:
            if error.reason not in ("expired", "disk_full"):
                raise
            await asyncio.sleep(0.2)


class House:
    def __init__(
        self, access: Access, clients: list[keelway.AsyncClient], rng: random.Random, name: str, folder: Path
    ) -> None:
        self.access, self.clients, self.rng, self.name, self.folder = access, clients, rng, name, folder / name
        self.owner, self.serials, self.on = keelway.Key.generate(), count(), True
        self.owner.save(access.home / "keys" / f"{name}.key"), self.folder.mkdir()
        self.banning: set[str] = set()
        self.told_to_end: set[str] = set()
        self.record = Record(clients[0].namespace(name, self.owner.public))
        self.lots, self.bidders, self.workers, self.tasks, self.follows, self.watches = [], [], {}, [], [], []

    def client(self) -> keelway.AsyncClient:
        return self.rng.choice(self.clients)

    def line(self, *args: object) -> list[str]:
        return [
            self.access.binaries[0],
            *map(str, args),
            "--key",
            self.name,
            "--node",
            self.rng.choice(urls_of(self.access)),
        ]

    async def command(self, *args: object) -> str:
        """Repeats it until it exits 0, as the guide says."""
        for _ in range(60):
            child = await asyncio.create_subprocess_exec(
                *self.line(*args, "--timeout", "3s"),
                env=clean_env(self.access.home),
                stdout=subprocess.PIPE,
                stderr=subprocess.PIPE,
            )
            out, err = await child.communicate()
            self.record.counts[f"app {args[1]} exits {child.returncode}"] += 1
            if not child.returncode:
                return out.decode().strip()
            if child.returncode == 3 and args[1] == "grant" and args[3] in self.banning:
                return ""
            if child.returncode != 4 and b"expired" not in out + err and not blames_a_full_disk((out + err).decode()):
                self.record.problems.append(
                    (
                        "app-command",
                        f"`{' '.join(map(str, args))}` at {monotonic():.3f} exited {child.returncode}: {out[-300:]} {err[-300:]}",
                    )
                )
            await asyncio.sleep(0.5)
        raise RuntimeError(f"{args} never succeeded: {err}")

    async def create(self) -> None:
        ns = self.client().namespace(name := f"{self.name}-{next(self.serials)}", self.owner.public)
        self.lots.append(ns)
        await self.command(
            "ns",
            "create",
            name,
            "--app",
            self.record.catalog,
            *["--open"] * (self.rng.random() < 0.3),
            "--extend",
            f"{EXTEND_S}s",
        )
        self.record.done["create", ns] = monotonic()
        with (self.folder.parent / "namespaces").open("a") as listing:
            print(ns, file=listing)
        if self.rng.random() < 0.3:
            close_at = round(time.time() + self.rng.uniform(0.5, 3))
            await insist(lambda: self.client().close_at(ns, close_at, key=self.owner, id="close"))
            self.record.closes[ns] = close_at, None
            self.watches.append(asyncio.create_task(insist(lambda: self.watch(ns, close_at))))

    async def watch(self, ns: str, close_at: float) -> None:
        async for state in await self.client().closing(ns, key=self.owner):
            if state.closed:
                self.record.closes[ns] = close_at, state.closes_at

    async def grant(self) -> None:
        key, role = keelway.Key.generate(), self.rng.choice(("writer", "writer", "inviter"))
        self.bidders.append((key, None, None))
        await self.command("app", "grant", self.record.catalog, key.printed, "--role", role)
        if key.printed in self.banning:
            return
        self.record.done[role, key.public] = monotonic()
        if role == "inviter":
            guest = keelway.Key.generate()
            key.save(self.access.home / "keys" / f"k{key.public[:20]}.key")
            line = [
                self.access.binaries[0],
                "invite",
                "--app",
                self.record.catalog,
                guest.public,
                "--key",
                f"k{key.public[:20]}",
                "--timeout",
                "3s",
            ]
            done = await asyncio.to_thread(
                subprocess.run, line, env=clean_env(self.access.home), capture_output=True, text=True
            )
            self.bidders += [(guest, key.public, done.stdout.strip())] * (not done.returncode)

    async def ban(self) -> None:
        if len(self.bidders) > 3:
            key = self.rng.choice(self.bidders[-8:])[0]
            self.banning.add(key.printed)
            await self.command(
                "app",
                "revoke",
                self.record.catalog,
                key.public,
                "--ungranted",
                "--grants",
                self.rng.choice(("stand", "fall")),
            )
            self.record.done.setdefault(("ban", key.public), monotonic())

    async def bid(self) -> None:
        if self.lots and self.bidders:
            ns, (key, issuer, invitation) = (
                self.rng.choice(self.lots[-self.rng.choice((2, 8, 99)) :]),
                self.rng.choice(self.bidders[-10:]),
            )
            data, began, seq, reason = b"bid %d" % next(self.serials), monotonic(), 0, ""
            try:
                seq = (await self.client().write(ns, data, key=key, invitation=invitation)).seq
            except keelway.WriteError as error:
                reason = error.reason
            self.record.bids.append(Bid(ns, key.public, issuer, data, began, seq, reason))

    async def again(self, step: Callable[[], Awaitable[None]], pause: float) -> None:
        while self.on:
            await step()
            await asyncio.sleep(self.rng.uniform(0, 2 * pause))

    async def read_app(self) -> None:
        """Takes its cursor from client to client."""
        cursor, complain = (
            None,
            lambda error: (
                isinstance(error, keelway.ReadTimeout) or self.record.problems.append(("app-read", repr(error)))
            ),
        )
        while True:
            with suppress(keelway.ReadTimeout):
                async with await self.client().read_app(
                    self.record.catalog, follow=True, resume=cursor, key=self.owner, on_error=complain
                ) as batches:
                    async for batch in batches:
                        self.record.read += [(entry.ns, entry.seq, entry.data) for entry in batch.entries]
                        cursor = batches.cursor
                        if self.on and self.rng.random() < 0.002:
                            break

    async def follow_the_groups_log(self) -> None:
        log, ns = (
            self.record.mail_log,
            self.client().namespace(f"group/app/{self.record.catalog}/mail", self.owner.public),
        )
        with suppress(keelway.Trimmed):
            async for entry in await insist(lambda: self.client().read(ns, follow=True, wait=True, key=self.owner)):
                log.append(row(entry))

    def start_worker(self, group: str, slot: int) -> None:
        name = f"{group}-{next(self.serials)}"
        line = self.line(
            "pipe",
            "--app",
            self.record.catalog,
            "--group",
            group,
            "--follow",
            "--lease",
            f"{LEASE_S}s",
            "--exec",
            f"(echo; echo $KEELWAY_FENCE; cat) >> {name}.got; sleep 0.1",
        )
        if group == "books":
            urls = self.rng.sample(urls_of(self.access), len(self.access.ports))
            line = [
                sys.executable,
                "-B",
                __file__,
                self.access.network.hex(),
                self.record.catalog,
                self.access.home / "keys" / f"{self.name}.key",
                *urls,
            ]
        with (self.folder / f"{name}.err").open("w") as err:
            self.workers[group, slot] = (
                subprocess.Popen(line, cwd=self.folder, env=clean_env(self.access.home), stdout=err, stderr=err),
                name,
            )

    def restart_workers(self) -> None:
        """A following worker waits out an outage, and ends only if it is told to."""
        for place, (child, name) in list(self.workers.items()):
            if (code := child.poll()) is not None:
                said = (self.folder / f"{name}.err").read_text()
                if code > 0 and blames_a_full_disk(said[-400:]):
                    self.record.counts["note: a group's worker ended on a full disk"] += 1
                elif name not in self.told_to_end or code not in (0, 4, -signal.SIGKILL, -signal.SIGTERM):
                    self.record.problems.append(
                        ("group-worker-ends", f"{self.name} {name} exited {code} by {monotonic():.3f}: {said[-400:]}")
                    )
                self.start_worker(*place)

    async def harm_a_worker(self) -> None:
        child, name = self.rng.choice(list(self.workers.values()))
        child.send_signal(how := self.rng.choice((signal.SIGKILL, signal.SIGTERM, signal.SIGSTOP)))
        self.told_to_end |= set() if how == signal.SIGSTOP else {name}
        self.record.counts[f"group workers sent {how.name}"] += 1
        await asyncio.sleep(self.rng.uniform(0, 2 * LEASE_S))
        child.send_signal(signal.SIGCONT), self.restart_workers()

    async def begin(self) -> None:
        await insist(lambda: self.client().create(self.name, key=self.owner))
        with (self.folder.parent / "namespaces").open("a") as listing:
            print(*[self.record.catalog] * 8, file=listing)
        with sqlite3.connect(self.folder / "books.db") as db:
            db.executescript(
                "pragma journal_mode=wal; create table rows(ns, seq, data); create table places(ns primary key, cursor); create table fences(share primary key, fence)"
            )
        for slot in range(5):
            self.start_worker("mail" if slot < 3 else "books", slot)
        steps = [
            (self.create, 2),
            (self.create, 2),
            (self.grant, 1.2),
            (self.ban, 2),
            (self.harm_a_worker, 1),
            *[(self.bid, 0.1)] * 12,
        ]
        self.tasks = [asyncio.create_task(self.again(*step)) for step in steps]
        self.follows = [asyncio.create_task(self.read_app()), asyncio.create_task(self.follow_the_groups_log())]

    def collect(self) -> None:
        self.record.mail = mail = []
        for file in self.folder.glob("*.got"):
            for line in file.read_text().splitlines():
                with suppress(ValueError):  # A killed worker tears its last line.
                    if isinstance(said := json.loads(line), int):
                        mail.append(Batch(file.stem, said, []))
                    else:
                        mail[-1].entries.append(
                            (said["ns"], said["seq"], said["data"].encode() * (said["kind"] == "data"))
                        )
        with sqlite3.connect(self.folder / "books.db") as db:
            self.record.books = db.execute("select * from rows order by rowid").fetchall()

    async def end(self, calm: asyncio.Event) -> None:
        """Waits until everybody has reached the end, or for PROGRESS_S after the faults have ended."""
        record, until, self.on = self.record, inf, False
        await asyncio.gather(*self.tasks)

        async def read(ns: str) -> None:
            record.logs[ns] = [row(entry) async for entry in await self.client().read(ns, key=self.owner)]
            policy = await self.client().policy(ns, key=self.owner)
            record.roles |= {(ns, key.public): policy.roles(key.public) for key, _, _ in self.bidders}

        for ns in self.lots:  # So that no bid without an answer lands later.
            await insist(
                lambda: self.client().close_namespace(ns, key=self.owner, id="end")
            ) if ns not in record.closes else None
        while True:
            watched = all(watch.done() for watch in self.watches)
            await asyncio.gather(*(insist(lambda ns=ns: read(ns)) for ns in (record.catalog, *self.lots)))
            await asyncio.sleep(2)
            self.restart_workers(), self.collect()
            ends = {(ns, len(record.logs[ns])) for ns in self.lots}
            got = (record.read, record.books, [entry for batch in record.mail for entry in batch.entries])
            until = min(until, monotonic() + PROGRESS_S if calm.is_set() else inf)
            if monotonic() > until or (watched and all(ends <= {entry[:2] for entry in entries} for entries in got)):
                return self.close()

    def close(self) -> None:
        for child, _ in self.workers.values():
            child.kill(), child.wait()
        for task in (*self.follows, *self.watches):
            if task.done() and not task.cancelled() and task.exception():
                self.record.problems.append(("app-read", f"a follow of {self.name} failed: {task.exception()!r}"))
            task.cancel()
        self.follows = self.watches = []


def claims_in(log: list[Row]) -> dict[int, str]:
    """How each claim ended, by the table in docs/groups.md."""
    ends, workers = {}, {}
    for entry in log:
        for name in [name for name, (_, _, until) in workers.items() if until <= round(entry.time * 1000)]:
            ends[workers.pop(name)[0]] = "lapse"
        said = json.loads(entry.data) if entry.kind == "data" else {}
        op, held = said.get("op"), workers.get(said.get("worker"))
        if held and op in ("claim", "leave"):
            ends[workers.pop(said["worker"])[0]] = op
        if op == "claim" or (op == "save" and held and held[0] == said["fence"]):
            fence, lease = (entry.seq, said["lease_ms"]) if op == "claim" else held[:2]
            workers[said["worker"]] = fence, lease, round(entry.time * 1000) + lease
    return ends


def judge(record: Record) -> Verdict:
    verdict, done, logs = Verdict(Counter(record.counts), list(record.problems)), record.done, record.logs
    fail = lambda check, what: verdict.violations.append((check, f"app {record.catalog[:12]}: {what}"))  # noqa: E731
    lots = [ns for kind, ns in done if kind == "create"]
    listed = Counter(json.loads(entry.data)["ns"] for entry in logs[record.catalog] if entry.kind == "data")
    if listed != Counter(lots):
        fail("app-listing", f"{len(lots)} were created, and the catalog lists {listed.total()}")
    revoked = {(ns, key) for ns in lots for entry in logs[ns] if entry.kind == "revoke" for key in entry.keys}
    for kind, key in done:
        for ns in lots:
            if kind == "ban" and (ns, key) not in revoked:
                fail("app-ban", f"{key[:8]} is not revoked in {ns[:12]}")
            if kind in ("writer", "inviter") and ("ban", key) not in done and kind not in record.roles[ns, key]:
                fail("app-grant", f"{key[:8]} is no {kind} in {ns[:12]}")
    for bid in record.bids:
        before = lambda *what: done.get(what, inf) < bid.began  # noqa: E731, B023
        verdict.counts[f"app bids {bid.reason or 'saved'}"] += 1
        verdict.counts["app bids saved by invitation"] += bool(bid.seq and bid.issuer)
        verdict.counts["app bids after a ban"] += before("ban", bid.signer)
        if bid.seq and (bid.seq > len(logs[bid.ns]) or logs[bid.ns][bid.seq - 1].data != bid.data):
            fail("saved-is-kept", bid)
        if (before("ban", bid.signer) or before("ban", bid.issuer)) and any(
            entry.data == bid.data for entry in logs[bid.ns]
        ):
            fail("app-ban", f"{bid} landed after the ban")
        granted = before("inviter", bid.issuer or bid.signer) or before("writer", bid.signer)
        if bid.reason in ("not_writer", "not_entitled", "no_namespace") and granted and before("create", bid.ns):
            fail("app-grant", f"{bid} was turned away after the grant")
    everything = {(ns, entry.seq, entry.data) for ns in lots for entry in logs[ns]}

    def in_order(check: str, entries: list, last: dict) -> None:
        for ns, seq, _ in entries:
            if last.setdefault(ns, seq - 1) != seq - 1:
                return fail(check, f"{seq} of {ns[:12]} came after {last[ns]}")
            last[ns] = seq

    for check, entries in (
        ("app-read", record.read),
        ("group-exactly-once", record.books),
        ("group-at-least-once", [e for batch in record.mail for e in batch.entries]),
    ):
        if odd := everything ^ set(entries):
            fail(
                check,
                f"{len(odd & everything)} entries never came and {len(odd - everything)} are not in the log, such as {min(odd)}",
            )
        if check != "group-at-least-once":
            in_order(check, entries, dict.fromkeys(lots, 0))
    by_fence, ends, first = defaultdict(list), claims_in(record.mail_log), {}
    for batch in record.mail:
        by_fence[batch.fence].append(batch)
    for fence, batches in sorted(by_fence.items()):
        in_order("group-order", [entry for batch in batches for entry in batch.entries], {})
        if len({batch.worker for batch in batches}) > 1 or (
            fence <= len(record.mail_log) and b'"claim"' not in record.mail_log[fence - 1].data
        ):
            fail("group-fence", f"the fence {fence} is not one worker's claim")
        for batch in batches:
            for entry in batch.entries:
                if earlier := first.get(entry):
                    verdict.counts["group entries that came again"] += 1
                    if earlier is not by_fence[earlier.fence][-1] or ends.get(earlier.fence, "lapse") != "lapse":
                        fail(
                            "group-repeats",
                            f"{entry} came to {earlier.worker} under {earlier.fence}, which ended by {ends.get(earlier.fence)}, and again under {fence}",
                        )
                first[entry] = batch
    for ns, (close_at, said) in record.closes.items():
        closes_at = close_at
        for entry in (entry for entry in logs[ns] if entry.kind == "data"):
            if entry.time >= closes_at + 1e-4 and any(e.kind == "close_at" for e in logs[ns][: entry.seq]):
                fail("after-the-close", f"{entry} of {ns[:12]}, which closed at {closes_at}")
            closes_at = max(close_at, entry.time + EXTEND_S)
        if said is None or abs(said - closes_at) > 1e-4:
            fail("closing", f"the watch of {ns[:12]} ended with {said}, and it closed at {closes_at}")
    verdict.counts.update(
        {
            "apps": 1,
            "app lots": len(lots),
            "app entries": len(everything),
            "app closes watched": len(record.closes),
            "group claims": len(by_fence),
        }
    )
    return verdict


def planted(record: Record) -> dict[str, bool]:
    bid = next(bid for bid in record.bids if bid.seq and not bid.issuer and ("ban", bid.signer) not in record.done)
    early = next(a for a, b in zip(record.mail, record.mail[1:]) if a.fence == b.fence and a.entries)
    plants = {
        "app-listing": lambda twin: twin.logs[twin.catalog].clear(),
        "app-ban": lambda twin: twin.done.update({("ban", bid.signer): 0}),
        "app-grant": lambda twin: twin.bids.append(bid._replace(seq=0, reason="not_writer", began=monotonic() + 10**9)),
        "app-read": lambda twin: twin.read.append(twin.read[0]),
        "group-exactly-once": lambda twin: twin.books.append(twin.books[-1]),
        "group-at-least-once": lambda twin: [
            batch.entries.remove(early.entries[0]) for batch in twin.mail if early.entries[0] in batch.entries
        ],
        "group-order": lambda twin: twin.mail.append(early),
        "group-fence": lambda twin: twin.mail.append(Batch("another", early.fence, [])),
        "group-repeats": lambda twin: twin.mail.append(early._replace(fence=2**39)),
        "saved-is-kept": lambda twin: twin.bids.append(bid._replace(data=b"lost")),
        "after-the-close": lambda twin: (
            twin.closes.update({bid.ns: (1, 1.0)}),
            twin.logs[bid.ns].insert(0, Row(0, 0, "close_at", "", b"", [])),
        ),
        "closing": lambda twin: twin.closes.update({bid.ns: (2**40, 1.0)}),
    }
    caught = {}
    for check, plant in plants.items():
        plant(twin := copy.deepcopy(record))
        caught[f"apps: {check}"] = any(name == check for name, _ in judge(twin).violations)
    return caught


def judge_all(records: list[Record]) -> Verdict:
    total = Verdict()
    for record in records:
        verdict = judge(record)
        total.counts += verdict.counts
        total.violations += verdict.violations
        if not verdict.violations and not total.planted:
            with suppress(StopIteration):
                total.planted = planted(record)
    return total


async def serve(pipe: Connection, access: Access, seed: str, folder: Path) -> None:
    rng, urls, houses, endings, calm = random.Random(seed), urls_of(access), [], [], asyncio.Event()
    clients = [
        keelway.AsyncClient(urls[i:] + urls[:i], access.network.hex(), timeout=3) for i in range(min(len(urls), 8))
    ]

    async def load() -> None:
        while not calm.is_set():
            houses.append(house := House(access, clients, rng, f"house{len(houses)}", folder))
            await house.begin()
            with suppress(TimeoutError):
                await asyncio.wait_for(calm.wait(), LIFE_S)
            endings.append(asyncio.create_task(house.end(calm)))

    loading = asyncio.create_task(load())
    try:
        while order := await asyncio.to_thread(pipe.recv):
            if order == "stop":
                calm.set()
            elif order == "catch up":
                await loading, await asyncio.gather(*endings)
            elif not isinstance(order, str):
                records = [house.record for house in houses]
                (folder / f"apps-{seed}.pickle").write_bytes(pickle.dumps(records))
                return pipe.send(judge_all(records))
            pipe.send(None)
    finally:
        for house in houses:
            house.close()


def main(pipe: Connection, access: Access, seed: str, folder: Path) -> None:
    asyncio.run(serve(pipe, access, seed, folder))


def keep_books(network: str, catalog: str, key_file: str, *urls: str) -> None:
    db = sqlite3.connect("books.db", timeout=60, isolation_level=None)
    db.execute("pragma synchronous=off")

    def places(claim: keelway.Claim) -> list[str]:
        db.execute("begin immediate")
        db.executemany(
            "insert into fences values (?, ?) on conflict do update set fence = max(fence, excluded.fence)",
            [(share, claim.fence) for share in claim.shares],
        )
        db.execute("commit")
        return [cursor for (cursor,) in db.execute("select cursor from places")]

    client = keelway.Client(urls, network, key=keelway.Key.load(key_file), timeout=10)
    for batch in client.join("books", app=catalog, follow=True, lease=LEASE_S, places=places):
        time.sleep(0.05)
        db.execute("begin immediate")
        fences = dict(db.execute("select * from fences"))
        if all(fences[share] == batch.claim.fence for share in batch.claim.shares):
            db.executemany(
                "insert into rows values (?, ?, ?)", [(entry.ns, entry.seq, entry.data) for entry in batch.entries]
            )
            db.executemany("replace into places values (?, ?)", batch.cursors.items())
        db.execute("commit")


if __name__ == "__main__":
    try:
        keep_books(*sys.argv[1:])
    except (keelway.Unknown, keelway.ReadTimeout):
        sys.exit(4)
