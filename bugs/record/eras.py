"""Recoveries under load: the disasters, the stewards' steps of docs/recovery.md, the clients, and a judge of their own.

A recovery gives numbers again, so the other stories, whose judges allow no loss at all, do not run beside it.
"""

import asyncio
import copy
import json
import pickle
import random
import shutil
import signal
import subprocess
import time
from collections import Counter, defaultdict
from contextlib import suppress
from dataclasses import dataclass, field
from itertools import count
from math import inf
from time import monotonic, sleep
from typing import NamedTuple

import keelway
import story
from apps import insist, urls_of
from clients import BROKEN, Client, read_body, read_headers
from record import Recovery, Weather
from wire import covers
from worker import PROGRESS_S, Verdict

MAY_LOSE_S = 0.5  # docs/guarantees.md, "Old disks". No disk is slowed at a disaster.


class Stewards:
    def __init__(self, nemesis) -> None:
        self.nemesis, self.cluster, self.rng, self.serials = nemesis, nemesis.cluster, nemesis.rng, count()
        self.nightly, self.backed_up = [], 0.0

    def command(self, *args: object, limit: float | None = None) -> tuple[int, str]:
        try:
            done = subprocess.run(
                [self.nemesis.binary, *map(str, args), "--json"],
                env=self.cluster.env,
                cwd=self.cluster.folder,
                capture_output=True,
                text=True,
                timeout=limit,
            )
        except subprocess.TimeoutExpired:
            return -1, "interrupted"
        self.nemesis.note(
            f"  {args[0]} {args[1]} exits {done.returncode}: {done.stdout[:300]!r} {done.stderr[-500:]!r}"
        )
        return done.returncode, done.stderr if done.returncode else done.stdout

    def back_up(self, nodes: list) -> list:
        files = [self.cluster.folder / f"{node.name}-{next(self.serials)}.kwb" for node in nodes]
        for node, file in zip(nodes, files):
            for args in (("node", "backup", file, "--config", node.folder / "node.toml"), ("verify", file)):
                if (done := self.command(*args))[0]:
                    self.cluster.problems.append(("backup", f"{args[0]} of {file.name} at {monotonic():.3f}: {done}"))
        return [file for file in files if file.exists()]

    def plan(self, sources: list, lost: list) -> tuple[int, str]:
        flags = [flag for node in lost for flag in ("--lost", node.name)]
        code, said = self.command(
            "recover", "plan", *self.back_up(sources), *self.nightly, *flags, "--out", "plan", "--replace"
        )
        signed = (0, "") if code else self.command("sign", "plan", "--key", "steward")
        return signed if signed[0] else (code, said)

    def heed_status(self, led: list, wiped: set[str]) -> None:
        """Vouches where `status` asks it for the roster's committee, if docs/guarantees.md lets its cold start wait for the wiped disks."""
        done = subprocess.run(
            [self.nemesis.binary, "status", "--json"], env=self.cluster.env, capture_output=True, text=True
        )
        status = json.loads(done.stdout or "{}")
        for stall in status.get("stalled", ()):
            roster = max(
                (seat for _, seat in led if covers(seat["committee"], status["network"])),
                key=lambda seat: int(seat["committee"].split("/")[1]),
            )
            outsiders = {node.key for node in self.cluster.nodes} - set(roster["members"])
            if stall["committee"] == roster["committee"] and (wiped - outsiders or 2 * len(wiped) >= len(outsiders)):
                for node in (node for node in self.cluster.nodes if node.name in stall["vouch"]):
                    self.nemesis.counts["vouches before a plan"] += not self.command(
                        "node", "vouch", "--config", node.folder / "node.toml"
                    )[0]

    def night(self) -> None:
        self.backed_up, self.nightly = monotonic(), self.back_up(self.cluster.nodes)

    def abandon_a_plan(self) -> None:
        """A majority is away for long enough that a plan is signed, and then comes back."""
        away = (members := self.nemesis.committee())[: len(members) // 2 + 1]
        self.nemesis.note("an abandoned plan without " + " ".join(node.name for node in away))
        for node in away:
            node.stop()
        self.nemesis.counts["fault abandoned_plan"] += not self.plan(self.nemesis.rest(away), away)[0]
        for node in away:
            node.start()
        self.nemesis.heal("an abandoned plan")

    def disaster(self) -> bool:
        """A committee's majority, or all of it, loses its disks. One of them may only be away, and return after the decree."""
        nemesis, rng = self.nemesis, self.rng
        sleep(4), self.cluster.wait_until_whole(PROGRESS_S)
        members, led = nemesis.committee(), self.cluster.leaders()
        hit = rng.sample(members, len(members) if rng.random() < 0.3 else len(members) // 2 + 1)
        lost, keys, struck = hit[: rng.randint(0, 1)], {node.key for node in hit}, monotonic()
        nemesis.note(f"disaster for {[node.name for node in hit]}, of which {[node.name for node in lost]} stay away")
        left = {
            seat["committee"]: min(
                len(set(side) - keys) / len(side) for side in (seat["members"], seat["outgoing"], seat["aim"]) if side
            )
            for _, seat in led
        }
        for node in hit:
            node.send(signal.SIGSTOP)
        for node in hit:
            node.stop(), node.lose_notes()
            if node not in lost:
                shutil.rmtree(node.folder / "disk/data"), shutil.rmtree(node.folder / "copy", ignore_errors=True)
                node.flush(), node.start("--new-disk")
        if cold := not lost and rng.random() < 0.6:
            nemesis.note("  and the power fails everywhere"), nemesis.restart(nemesis.rest(hit), reboot=True)
        elif rng.random() < 0.4:
            nemesis.restart(rng.sample(nemesis.rest(hit), 1), reboot=False)
        for node in nemesis.rest(lost):
            node.wait_until_up()
        for _ in range(4):
            sleep(2)
            code, said = self.plan(nemesis.rest(hit) + [node for node in hit if node not in lost and _], lost)
            if not code:
                era = json.loads(said.splitlines()[0])["era"]
                if rng.random() < 0.5:
                    self.command("recover", "apply", "plan", limit=rng.uniform(0.05, 0.6))
                    nemesis.restart(rng.sample(nemesis.rest(lost), rng.randint(0, 2)), reboot=False, down_s=0.5)
                    [node.wait_until_up() for node in nemesis.rest(lost)]
                code, said = self.command("recover", "apply", "plan", "--timeout", "20s")
                code, said = self.command("recover", "apply", "plan", "--timeout", "20s") if code == 4 else (code, said)
            if not code:
                break
            if cold and code == 4:
                self.heed_status(led, keys)
        else:
            self.cluster.problems.append(("recovery", f"the recovery from {struck:.3f} failed four times: {said}"))
            self.cluster.keep_statuses()
            return False
        nemesis.weather.recoveries.append(Recovery(era, self.backed_up, struck, monotonic(), left))
        nemesis.counts["fault disaster"] += 1
        for node in lost:
            nemesis.pause(4), node.start()
        nemesis.wiped = True
        return nemesis.heal("a recovery")

    def run(self, recoveries: int, seconds: float, names: list[str], at_once: int) -> None:
        for turn in range(recoveries):
            if not turn or self.rng.random() < 0.4:
                sleep(3), self.night()
            if self.rng.random() < 0.4 and "abandoned-plans" not in story.WITHOUT:
                self.abandon_a_plan()
            self.nemesis.done.clear()
            self.nemesis.run(self.rng.choice((0, 2)) * seconds / recoveries, names, at_once)
            if not self.disaster():
                return


class Item(NamedTuple):
    seq: int
    time: int
    kind: str
    signer: str
    data: bytes


class Ack(NamedTuple):
    data: bytes
    began: float  # When it was first sent.
    ended: float
    seq: int
    era: int


@dataclass
class Record:
    ns: str
    owner: str
    acks: list[Ack] = field(default_factory=list)
    log: list[Item] = field(default_factory=list)
    resumes: dict[int, tuple[int, bool]] = field(
        default_factory=dict
    )  # Each `Resume` of the final log: its era, and `open`.
    revoked: dict[str, int] = field(default_factory=dict)
    openings: list[tuple[float, float]] = field(default_factory=list)  # While the owner asked for an open `Resume`.
    guest_reads: list[tuple[float, float, str]] = field(default_factory=list)
    views: dict[str, list[Item]] = field(default_factory=lambda: defaultdict(list))
    undone: list[tuple[str, list[Item]]] = field(default_factory=list)
    problems: list[tuple[str, str]] = field(default_factory=list)


def item(entry) -> Item:
    if isinstance(entry, dict):
        return Item(
            entry["seq"],
            entry["time"],
            entry["kind"],
            entry["signer"],
            entry["data"].encode() * (entry["kind"] == "data"),
        )
    return Item(entry.seq, round(entry.time * 1000), entry.kind, entry.signer, entry.data)


class Ledger:
    """A private namespace. Its readers undo just what `diverged` tells them to."""

    def __init__(self, http: Client, clients: list, rng: random.Random, name: str, pause: float) -> None:
        self.http, self.clients, self.rng, self.name, self.pause = http, clients, rng, name, pause
        self.owner, self.guest, self.serials, self.on = keelway.Key.generate(), keelway.Key.generate(), count(), True
        self.writers, self.ns = (
            [keelway.Key.generate() for _ in range(40)],
            clients[0].namespace(name, self.owner.public),
        )
        self.record, self.sent = Record(self.ns, self.owner.public), []

    def client(self):
        return self.rng.choice(self.clients)

    async def write(self) -> None:
        """New named writes, and old ones again."""
        while self.on:
            await asyncio.sleep(self.rng.uniform(0, 2 * self.pause))
            self.sent.append(
                (b"%d" % next(self.serials), self.rng.choice([self.owner] * 5 + self.writers), monotonic())
            )
            data, key, began = self.sent[-1] if self.rng.random() < 0.8 else self.rng.choice(self.sent[-300:])
            try:
                saved = await self.client().write(self.ns, data, key=key, id=data.decode())
                self.record.acks.append(Ack(data, began, monotonic(), saved.seq, saved.era))
            except (keelway.Refused, keelway.NotYet) as error:
                if error.reason not in ("frozen", "revoked", "expired", "disk_full"):
                    self.record.problems.append(("true-reasons", f"ns {self.ns[:12]} at {monotonic():.3f}: {error!r}"))
            except keelway.Unknown:
                pass

    async def resume(self, is_open: bool) -> None:
        began = monotonic()
        try:
            if await self.client().resume(self.ns, open=is_open, key=self.owner) and is_open:
                self.record.openings.append((began, monotonic()))
        except keelway.KeelwayError:
            self.record.openings += [(began, monotonic() + 30)] * is_open
            raise

    async def own(self) -> None:
        while self.on:
            await asyncio.sleep(self.rng.uniform(1, 5 + 20 * self.pause))
            with suppress(keelway.WriteError, keelway.ReadTimeout):
                try:
                    await self.client().revoke(self.ns, self.rng.choice(self.writers[:10]).public, key=self.owner)
                except keelway.NotYet:
                    if self.rng.random() < 0.5:
                        await self.resume(False), await asyncio.sleep(1.5)
                await self.resume(True)

    async def peek(self) -> None:
        while self.on:
            await asyncio.sleep(0.3)
            began, said = monotonic(), ""
            try:
                await self.client().head(self.ns, key=self.guest)
            except keelway.ReadError as error:
                said = type(error).__name__
            self.record.guest_reads.append((began, monotonic(), said))

    def undo(self, via: str, kept: int) -> None:
        self.record.undone.append((via, self.record.views[via][kept:]))
        del self.record.views[via][kept:]

    def complain(self, via: str, what: object) -> None:
        self.record.problems.append(
            (
                "era-read-fails",
                f"ns {self.ns[:12]}: {via} after {len(self.record.views[via])} at {monotonic():.3f}: {what!r}",
            )
        )

    async def follow(self, via: str, hops: float, nap: float) -> None:
        cursor = None
        while True:
            try:
                with await self.client().read(
                    self.ns, follow=True, resume=cursor, key=self.owner if hops else self.guest
                ) as reader:
                    async for entry in reader:
                        self.record.views[via].append(item(entry))
                        cursor = reader.cursor
                        if self.on and entry.time > time.time() - 1 and self.rng.random() < hops:
                            break
                await asyncio.sleep(self.rng.uniform(0, nap))
            except keelway.Diverged as error:
                self.undo(via, error.kept)
                cursor = error.cursor
            except (keelway.ReadTimeout, keelway.Frozen):
                await asyncio.sleep(0.3)
            except keelway.ReadError as error:
                self.complain(via, error), await asyncio.sleep(5)

    async def poll(self) -> None:
        view, era = self.record.views["http"], 0
        while True:
            token = self.owner.token(self.ns, expires=time.time() + 600)
            said = await self.http.call(
                self.rng.randrange(len(self.http.sockets)),
                f"/v1/ns/{self.ns}/entries?from={len(view) + 1}&era={era}&wait=1s&token={token}&",
            )
            view += map(item, said.get("entries", ()))
            era = said.get("era", era) if said.get("code") in (None, "diverged") else era
            if said.get("code") == "diverged":
                self.undo("http", said["next"] - 1)
            elif said.get("code") not in (None, "lost", "busy", "unavailable", "timeout", "not_ready"):
                self.complain("http", said), await asyncio.sleep(5)
            await asyncio.sleep(0.1)

    async def stream(self) -> None:
        """As a browser's EventSource, which is opened anew after `diverged`."""
        view, start, last_id = self.record.views["events"], "from=1", ""
        while True:
            await asyncio.sleep(0.2)
            with suppress(*BROKEN):
                reader, writer = await self.http.connect(self.rng.randrange(len(self.http.sockets)))
                try:
                    async with asyncio.timeout(self.rng.uniform(2, 20)):
                        token = self.owner.token(self.ns, expires=time.time() + 600)
                        writer.write(
                            f"GET /v1/ns/{self.ns}/entries?{start}&token={token} HTTP/1.1\r\nHost: 127.0.0.1\r\nAccept: text/event-stream\r\n{last_id}\r\n".encode()
                        )
                        headers, pending = await read_headers(reader), b""
                        async for chunk in read_body(reader, headers):
                            *events, pending = (
                                pending
                                + (
                                    chunk
                                    if "event-stream" in headers["content-type"]
                                    else b"data: " + chunk.strip() + b"\n\n"
                                )
                            ).split(b"\n\n")
                            for fields in (
                                dict(line.partition(": ")[::2] for line in event.decode().split("\n"))
                                for event in events
                            ):
                                said = json.loads(fields.get("data", "{}"))
                                last_id = f"Last-Event-ID: {fields['id']}\r\n" if "id" in fields else last_id
                                if said.get("code") == "diverged":
                                    self.undo("events", said["next"] - 1)
                                    start, last_id = f"from={said['next']}&era={said['era']}", ""
                                elif said.get("code") not in (None, "busy", "unavailable", "timeout", "not_ready"):
                                    self.complain("events", said), await asyncio.sleep(5)
                                elif "seq" in said:
                                    view.append(item(said))
                finally:
                    writer.close()

    async def begin(self, folder) -> None:
        await insist(lambda: self.client().create(self.name, key=self.owner))
        await insist(
            lambda: self.client().grant(self.ns, [key.public for key in self.writers], key=self.owner, id="writers")
        )
        await insist(lambda: self.client().grant(self.ns, self.guest.public, "reader", key=self.owner, id="guest"))
        with (folder / "namespaces").open("a") as listing:
            print(self.ns, file=listing)
        self.tasks = [asyncio.create_task(loop()) for loop in (self.write, self.write, self.own, self.peek)]
        follows = (
            self.follow("follow", 0, 0),
            self.follow("hop", self.pause, 0.1),
            self.follow("nap", self.pause, 30),
            self.poll(),
            self.stream(),
        )
        self.follows = [*map(asyncio.create_task, follows)]

    async def end(self, folder) -> None:
        record, file, self.on = self.record, folder / f"{self.ns}.export", False
        try:
            async with asyncio.timeout(PROGRESS_S + 30):
                await asyncio.gather(*self.tasks), await insist(lambda: self.resume(True))
                await insist(lambda: self.client().close_namespace(self.ns, key=self.owner, id="end"))
                while not record.log or any(view[-1:] != record.log[-1:] for view in record.views.values()):
                    await asyncio.sleep(1)
                    record.log = [item(entry) async for entry in await self.client().read(self.ns, key=self.owner)]
        except (TimeoutError, keelway.KeelwayError) as error:
            record.problems.append(
                (
                    "progress",
                    f"ns {self.ns[:12]} has {len(record.log)}, and its readers {[(via, len(view)) for via, view in record.views.items()]}: {error!r}",
                )
            )
        for task in self.follows:
            task.result() if task.done() else task.cancel()
        if record.log:
            self.owner.save(folder / "home" / "keys" / f"{self.name}.key")
            for args in (["export", self.ns, "--out", file], ["verify", file], ["read", "--export", file]):
                done = await asyncio.to_thread(
                    subprocess.run,
                    [self.http.access.binaries[0], *args, "--json", "--key", self.name],
                    env=self.http.env,
                    capture_output=True,
                )
                record.problems += [("certified", f"{args[0]} of {self.ns}: {done.stderr}")] * bool(done.returncode)
            for said in map(json.loads, done.stdout.splitlines()):
                if said["kind"] == "resume":
                    record.resumes[said["seq"]] = int(said["data"].split()[3].strip(",")), "only" not in said["data"]
                for key in said["keys"] if said["kind"] == "revoke" else ():
                    record.revoked.setdefault(key, said["seq"])


def judge(record: Record, recoveries: list[Recovery]) -> Verdict:
    verdict, log, failed = Verdict(Counter(), list(record.problems)), record.log, Counter()
    if not log:
        return verdict

    def fail(check: str, what: object) -> None:
        failed[check] += 1
        verdict.violations += [(check, f"ns {record.ns[:12]}: {what}")] * (failed[check] <= 2)

    def left(recovery: Recovery) -> float:
        return recovery.left[
            max((c for c in recovery.left if covers(c, record.ns)), key=lambda c: int(c.split("/")[1]))
        ]

    resume_at = lambda seq: record.resumes.get(max((at for at in record.resumes if at <= seq), default=0), (0, True))  # noqa: E731
    eras, numbers, places = {era for era, _ in record.resumes.values()} | {ack.era for ack in record.acks}, {}, {}
    for ack in record.acks:
        if (
            numbers.setdefault((ack.era, ack.seq), ack.data) != ack.data
            or places.setdefault((ack.era, ack.data), ack.seq) != ack.seq
        ):
            fail("era-numbers", f"{ack}, and its era also gave {numbers[ack.era, ack.seq]} that number, or it another")
        if ack.seq > len(log) or log[ack.seq - 1].data != ack.data:
            verdict.counts["acks that a recovery lost"] += 1
            since = [r.struck if left(r) else r.backed_up for r in recoveries if r.era > ack.era and left(r) <= 0.5]
            first = min(a.ended for a in record.acks if a.data == ack.data and a.seq == ack.seq)
            if first < min(since, default=inf) - MAY_LOSE_S:
                fail(
                    "recovery-keeps" if since else "saved-is-kept",
                    f"{ack} is gone, though the copies that were left are from {since}",
                )
        elif resume_at(ack.seq)[0] != ack.era and any(r.era == ack.era and r.applied < ack.began for r in recoveries):
            fail("frozen", f"{ack} follows no resumption of its era")
    if twice := [data for data, n in Counter(entry.data for entry in log if entry.kind == "data").items() if n > 1]:
        fail("exactly-once", f"{twice[:3]} are in the log twice")
    for entry in log:
        if entry.seq > record.revoked.get(entry.signer, inf):
            fail("revoked", entry)
        if entry.signer != record.owner and not resume_at(entry.seq)[1]:
            fail("shut", f"{entry} landed while only owners were admitted")
    for recovery in recoveries:
        verdict.counts["namespaces recovered"] += recovery.era in eras
        if recovery.era in eras and left(recovery) > 0.5:
            fail("needless-freeze", f"era {recovery.era} froze it, though its committee had kept its majority")
        opened = min((began for began, ended in record.openings if ended > recovery.struck), default=inf)
        for began, ended, error in record.guest_reads * (recovery.era in eras):
            if recovery.applied < began and ended < opened and not error:
                fail(
                    "frozen-private",
                    f"a guest read in {began:.3f}..{ended:.3f}, and era {recovery.era} was opened at {opened:.3f}",
                )
    for began, _, error in record.guest_reads:
        verdict.counts[f"era guest reads {error}"] += 1
        if error not in ("", "Frozen", "ReadTimeout"):
            fail("true-reasons", f"a guest's read at {began:.3f} got {error}")
    for via, view in record.views.items():
        verdict.counts["entries read"] += len(view)
        if wrong := [(seen, entry) for seen, entry in zip(view, log) if seen != entry]:
            fail("diverged", f"{via} was left with {wrong[0][0]}, and the log has {wrong[0][1]}")
    for via, undone in record.undone:
        verdict.counts[f"readers told diverged by {via}"] += 1
        if all(log[seen.seq - 1 : seen.seq] == [seen] for seen in undone[:1]):
            fail(
                "diverged-for-nothing",
                f"{via} was told to undo {len(undone)} entries, of which the first was not lost: {undone[:1]}",
            )
    verdict.counts.update(namespaces=1, entries=len(log), attempts=len(record.acks))
    return verdict


def planted(record: Record, recoveries: list[Recovery]) -> dict[str, bool]:
    (at, (era, _)), old, size = min(record.resumes.items()), record.acks[0], len(record.log)
    guests = next(entry for entry in record.log if entry.signer != record.owner)
    plants = {
        "era-numbers": lambda twin, _: twin.acks.append(old._replace(data=b"other")),
        "recovery-keeps": lambda twin, _: twin.acks.append(Ack(b"lost", -99, -99, at, 0)),
        "saved-is-kept": lambda twin, _: twin.acks.append(Ack(b"lost", 0, 0, size + 1, 2**20)),
        "frozen": lambda twin, _: twin.acks.append(old._replace(era=era, began=inf)),
        "exactly-once": lambda twin, _: twin.log.append(guests._replace(seq=size + 1)),
        "revoked": lambda twin, _: twin.revoked.update({guests.signer: 1}),
        "shut": lambda twin, _: twin.resumes.update({guests.seq - 1: (0, False)}),
        "needless-freeze": lambda _, storms: [storm.left.update(dict.fromkeys(storm.left, 1)) for storm in storms],
        "frozen-private": lambda twin, _: (twin.openings.clear(), twin.guest_reads.append((10**9, 10**9, ""))),
        "diverged": lambda twin, _: twin.views["http"].insert(at - 1, guests._replace(seq=at)),
        "diverged-for-nothing": lambda twin, _: twin.undone.append(("http", twin.log[:1])),
    }
    caught = {}
    for check, plant in plants.items():
        plant(*(twins := copy.deepcopy((record, recoveries))))
        caught[f"eras: {check}"] = any(name == check for name, _ in judge(*twins).violations)
    return caught


def judge_all(records: list[Record], weather: Weather) -> Verdict:
    total = Verdict()
    for record in sorted(records, key=lambda record: len(record.log)):
        verdict = judge(record, weather.recoveries)
        total.counts += verdict.counts
        total.violations += verdict.violations
        if not verdict.violations and not total.planted and record.resumes and min(record.resumes) > 20:
            total.planted = planted(record, weather.recoveries)
    return total


async def serve(pipe, access, seed: str, folder) -> None:
    rng, urls = random.Random(seed), urls_of(access)
    clients = [keelway.AsyncClient(urls[i:] + urls[:i], access.network.hex(), timeout=3) for i in range(len(urls))]
    ledgers = [Ledger(Client(access), clients, rng, f"ledger{n}", (0.02, 0.1, 0.1, 1)[n % 4]) for n in range(20)]
    await asyncio.gather(*(ledger.begin(folder) for ledger in ledgers))
    while order := await asyncio.to_thread(pipe.recv):
        if order == "stop":
            await asyncio.gather(*(ledger.end(folder) for ledger in ledgers))
        elif not isinstance(order, str):
            records = [ledger.record for ledger in ledgers]
            (folder / f"eras-{seed}.pickle").write_bytes(pickle.dumps((records, order)))
            return pipe.send(judge_all(records, order))
        pipe.send(None)


def main(pipe, access, seed: str, folder) -> None:
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    asyncio.run(serve(pipe, access, seed, folder))
