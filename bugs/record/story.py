"""One namespace's life: its owners, admins, inviters, guests and readers, each acting at random."""

import asyncio
import random
import re
import time
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import replace
from time import monotonic

import wire
from clients import Client, attempt_from, finish, seen_from
from ed25519 import Key
from record import Asked, Attempt, History, Read
from rights import NOW, Policy
from wire import ADMIN, INVITER, OWNER, READER, WRITER, Action, Invitation, Owners, Write, WriteId

BUSY_BYTE = 0xA7
SIZES = [None]
CROWDS: list[int] = []
WITHOUT: set[str] = set()  # Kinds of request that are not sent. The judge never sees this.
APPS = (wire.h(0, b"one app"), wire.h(0, b"another app"))
Step = Callable[[], Awaitable[object]]
Signing = tuple[list[Key], bool]


def now_ms() -> int:
    return int(time.time() * 1000)


class Story:
    """`guess` is built from acknowledgements as they come. It steers the load, and the judge never sees it."""

    def __init__(
        self, client: Client, rng: random.Random, name: str, payload_size: int, mortal: bool, room: bool
    ) -> None:
        """Only a room has limits, soft closes, apps and fills, so that these take no load from the other namespaces."""
        self.client, self.rng, self.payload_size, self.mortal, self.room = client, rng, payload_size, mortal, room
        self.keys: dict[bytes, Key] = {}
        self.guess, self.guessed = Policy(), set[int]()
        self.sent: list[tuple[Write, bytes]] = []
        self.resignable: list[tuple[Key, WriteId, bytes, Invitation | None]] = []
        self.tokens: dict[bytes, str] = {}
        self.last, self.floor, self.cursor, self.serial = 0, 1, 1, 0
        self.founders, self.heirs = self.new_owners(), self.new_owners()
        changes = [
            Action("set_public", (rng.random() < ((0.6 if room else 1) if CROWDS else 0.3),)),
            Action("set_recovery", (wire.commitment(self.heirs),)),
        ]
        changes += [Action("grant", (role, (self.new_key().public,))) for role in (READER, WRITER, INVITER, ADMIN)]
        if payload_size > 1000:
            changes.append(Action("set_retention", (None, 40 * payload_size)))
        self.rates = {"writes_per_key": (rng.randint(2, 6), 1000), "bytes_per_key": (payload_size * 3, 1000)}
        if rng.random() < 0.4:  # Only a slow rate goes into checkpoints and catch-ups.
            self.rates["writes_per_key"] = rng.randint(8, 20), 60_000
        self.extends = rng.random() < 0.5
        if room:
            changes.append(wire.settings(app=rng.choice((*APPS, None)), **{"extend_ms": 1500} if self.extends else {}))
        self.extends |= "late-extensions" not in WITHOUT
        self.refused_as_closed = False
        beside_the_busy_one = rng.random() < 0.6
        for nonce in range(10_000):
            self.creation = Action("create", (client.access.network, f"{name}.{nonce}", self.founders, tuple(changes)))
            self.ns = wire.h(2, wire.put_first_policy(*self.creation.args))
            if self.ns[0] == BUSY_BYTE or not beside_the_busy_one:
                break
        self.crowded: dict[int, Read] = {}
        self.listened = Read("live", 0, None, 1, 0)
        self.history = History(self.ns)
        self.watching, self.watched = False, Read("stream", 0, None, 1, 0)
        self.steps: dict[Step, float] = {
            self.data: 40, self.guest: 5, self.repeat: 10, self.sign_again: 5, self.grant: 8, self.revoke: 2,
            self.rotate: 0.4, self.recover: 0.3, self.trim: 0.5, self.settings: 0.9, self.end: 0.25 * mortal,
            self.recreate: 1, self.chain: 2, self.fate: 0.25, self.may_write: 0.15, self.eavesdrop: 0.8,
            self.forge: 0.02, self.look: 18, self.cli_write: 0.15, self.cli_change: 0.1, self.cli_lines: 0.1, self.cli_read: 0.15,
        }  # fmt: skip
        if room:
            self.steps |= {
                self.set: 2, self.grant_roles: 4, self.soft_close: 0.6 * mortal, self.burst: 0.8, self.large: 0.2, self.early_resume: 0.06,
                self.rival_signings: 1, self.filler: 0.6 * ("fills" not in WITHOUT),
            }  # fmt: skip

    async def step(self) -> None:
        await self.rng.choices(list(self.steps), list(self.steps.values()))[0]()

    @property
    def over(self) -> bool:
        return (
            bool(self.guess.get("delete", NOW))
            or self.guess.closed(NOW, 0 if self.room else now_ms())
            or self.refused_as_closed
        )

    def chance(self, share: float) -> bool:
        return self.rng.random() < share

    def node(self) -> int:
        return self.rng.randrange(len(self.client.access.ports))

    def new_key(self) -> Key:
        key = Key(self.rng.randbytes(32))
        return self.keys.setdefault(key.public, key)

    def new_owners(self, kept: Sequence[bytes] = ()) -> Owners:
        keys = {*kept, *(self.new_key().public for _ in range(self.rng.randint(1, 3)))}
        return Owners(self.rng.randint(1, len(keys)), tuple(sorted(keys)))

    def holder(self, *roles: int) -> Key:
        """Mostly a key that holds one of the roles, and sometimes one that has lost it."""
        grants = [grant for grant in self.guess.grants[-80:] if grant.role in roles]
        live = [grant for grant in grants if grant.role in self.guess.roles(grant.key, NOW)]
        pool = live if live and self.chance(0.8) else grants
        return self.keys[self.rng.choice(pool).key] if pool else self.anybody()

    def anybody(self) -> Key:
        return self.rng.choice(list(self.keys.values())[-100:])

    def quorum(self, owners: Owners, short: bool = False) -> Signing:
        count = max(owners.threshold - 1, 1) if short else self.rng.randint(owners.threshold, len(owners.keys))
        return [self.keys[key] for key in self.rng.sample(owners.keys, count)], count > 1 or self.chance(0.2)

    def signing(self, rank: int) -> Signing:
        """Mostly signers of that rank. Else too few owners, former owners, or owners with a stranger."""
        if rank != OWNER:
            return [self.holder(rank)], False
        owners, luck = self.guess.owners(NOW), self.rng.random()
        if luck < 0.08:
            return self.quorum(self.rng.choice(self.guess.settings["owners"])[1])
        keys, together = self.quorum(owners, short=luck < 0.2)
        return ([*keys, self.new_key()], True) if 0.16 < luck < 0.24 else (keys, together)

    def label(self) -> str:
        self.serial += 1
        return f"{self.ns.hex()[:8]}-{self.serial}"

    def payload(self) -> bytes:
        size = self.rng.randrange(self.payload_size)
        return self.label().encode() + (self.rng.randbytes(size) if self.chance(0.5) else b"." * size)

    def deadline(self) -> int:
        return now_ms() + self.rng.choice((20, 1500, 6000, 30_000, 30_000, 120_000, 120_000, 200_000))

    def new_id(self, named: bool) -> WriteId:
        return WriteId(named, self.deadline(), wire.name_of(self.label()) if named else self.rng.randbytes(8))

    def keep(self, raw: bytes) -> tuple[Write, bytes]:
        self.sent.append((wire.Reader(raw).write(), raw))
        return self.sent[-1]

    def learn(self, attempt: Attempt) -> None:
        self.refused_as_closed |= attempt.reason == "closed"
        if attempt.seq and attempt.seq not in self.guessed:
            self.guessed.add(attempt.seq)
            self.last = max(self.last, attempt.seq)
            self.guess.apply(attempt.write, attempt.seq)

    async def send(self, write: Write, raw: bytes, tries: int) -> Attempt:
        while True:
            post = self.client.post if self.chance(0.5) else self.client.post_on_socket
            self.learn(attempt := await post(self.history, self.node(), write, raw))
            tries -= 1
            if attempt.outcome != "unknown" or not tries:
                return attempt
            await asyncio.sleep(0.1)

    async def create(self) -> bool:
        keys, together = self.quorum(self.founders)
        write_id = WriteId(True, now_ms() + 3_600_000, wire.name_of("create"))
        attempt = await self.send(*self.keep(wire.sign(self.ns, keys, together, write_id, self.creation)), 10)
        return attempt.outcome == "saved"

    async def recreate(self) -> None:
        """The creation again, under a new ID, by its founders or by anybody."""
        keys, together = self.quorum(self.founders) if self.chance(0.7) else ([self.anybody()], False)
        await self.send(*self.keep(wire.sign(self.ns, keys, together, self.new_id(self.chance(0.5)), self.creation)), 2)

    async def forge(self) -> None:
        """A write with a spoilt signature, and then the true one."""
        raw = wire.sign(self.ns, [self.holder(WRITER)], False, self.new_id(True), self.payload())
        answer = await self.client.call(
            self.node(), f"/v1/ns/{self.ns.hex()}/writes?", raw[:-40] + bytes(8) + raw[-32:]
        )
        if answer.get("outcome") == "saved":
            self.history.problems.append(("nothing-invented", f"ns {self.ns.hex()}: a forgery got {answer}"))
        await self.send(*self.keep(raw), 2)

    async def chain(self) -> None:
        """Writes that each name the one before, sent at once through any nodes."""
        key, after, writes = self.holder(WRITER), None, []
        for _ in range(self.rng.randint(2, 5)):
            write_id = self.new_id(self.chance(0.3))
            writes.append(self.keep(wire.sign(self.ns, [key], False, write_id, self.payload(), None, after)))
            after = write_id
        await asyncio.gather(*(self.send(*write, 3) for write in writes))

    async def rival_signings(self) -> None:
        """Two signings of one name race, and each has a successor. Only the winner's may land."""
        key, first, payload, writes = self.holder(WRITER), self.new_id(self.chance(0.8)), self.payload(), []
        for nonce in (self.rng.getrandbits(52), self.rng.getrandbits(52)):
            writes.append(wire.sign(self.ns, [key], False, first, payload, None, None, None, nonce))
            named = nonce if self.chance(0.9) else None
            writes.append(
                wire.sign(
                    self.ns,
                    [key],
                    False,
                    self.new_id(self.chance(0.5)),
                    self.payload(),
                    None,
                    first,
                    None,
                    nonce + 1,
                    named,
                )
            )
        await asyncio.gather(*(self.send(*self.keep(raw), 3) for raw in writes))

    async def filler(self) -> None:
        """A follower that keeps filling, and is often revoked or has its entries trimmed meanwhile."""
        key, seconds = None if self.chance(0.15) else self.reader(), self.rng.uniform(1, 4)
        like = Read(
            "fill", self.node(), key and key.public, 0, 0, expires=now_ms() + self.rng.choice((1500, 60_000, 60_000))
        )
        token, first = f"token={wire.token(key, self.ns, like.expires)}&" if key else "", self.last

        async def meddle() -> None:
            await asyncio.sleep(seconds / 2)
            if key and self.chance(0.4):
                await self.change(self.signing(OWNER), "revoke", (key.public,), None)
            elif self.chance(0.4):
                await self.change(self.signing(OWNER), "trim", self.last)

        start = lambda: self.rng.randint(first, self.last) if self.chance(0.7) else self.start()  # noqa: E731
        await asyncio.gather(meddle(), self.client.fill_beside_a_follow(self.history, like, token, seconds, start))

    async def set(self) -> None:
        """Several fields in one entry, by an owner or an admin."""
        rng, size = self.rng, self.payload_size
        fields = {
            "public": self.chance(0.75 if CROWDS else 0.25), "open": self.chance(0.2), "app": rng.choice((*APPS, None)),
            "max_age_ms": rng.choice((None, None, None, 2000, 15_000)), "max_bytes": rng.choice([60 * size] + [None] * 3 * (size < 1000)),
            "max_payload": rng.choice((None, None, size * 9 // 10)), "own_committee": self.chance(0.1),
        } | {name: rng.choice((rate, None, None)) for name, rate in self.rates.items()}  # fmt: skip
        change = wire.settings(**dict(rng.sample(sorted(fields.items()), rng.randint(1, 3))))
        await self.change(self.signing(rng.choice((OWNER, OWNER, ADMIN))), "set", *change.args)

    async def grant_roles(self) -> None:
        roles = tuple(sorted(self.rng.sample(range(self.rng.randint(2, 4)), 2)))
        key, kind = (
            self.new_key() if self.chance(0.6) else self.anybody(),
            "app_grant" if self.chance(0.03) else "grant_roles",
        )
        await self.change(self.signing(self.rng.choice((INVITER, ADMIN, OWNER))), kind, roles, (key.public,))

    async def burst(self) -> None:
        """One key sends more than any rate allows, on the socket, whose certificates name the leader's term."""
        key, node = self.holder(WRITER), self.node()
        writes = [self.keep(wire.sign(self.ns, [key], False, self.new_id(False), self.payload())) for _ in range(10)]
        for attempt in await asyncio.gather(
            *(self.client.post_on_socket(self.history, node, *write) for write in writes)
        ):
            self.learn(attempt)

    async def large(self) -> None:
        """A payload at or just over a guest's default limit."""
        payload = self.label().encode().ljust(65_536 + self.chance(0.7))
        await self.send(*self.keep(wire.sign(self.ns, [self.holder(WRITER)], False, self.new_id(False), payload)), 2)

    async def early_resume(self) -> None:
        """A `Resume` of another era than the committee's must not land."""
        await self.change(self.signing(OWNER), "resume", 1, self.chance(0.5))

    async def soft_close(self) -> None:
        """A closing time that bids keep moving, while the policy is read and the last bid may be trimmed."""
        rng, fields = self.rng, {"close_at": now_ms() + self.rng.choice((300, 1500))}
        if self.extends:
            fields["extend_ms"] = rng.choice((400, 1500, 4000))
        if self.chance(0.5):
            fields["close_by"] = now_ms() + rng.choice((1000, 3000, 6000))
        for _ in range(3):
            if not (due := (await self.change(self.signing(ADMIN), "set", *wire.settings(**fields).args)).close_at):
                break
            fields["close_at"] = due
        for _ in range(8):
            await asyncio.sleep(rng.random() * 0.8)
            key = self.owner()
            read = Read("policy", self.node(), key.public, 1, monotonic())
            step = rng.choices((self.data, self.guest, self.trim, self.grant, self.may_write), (10, 3, 2, 2, 1))[0]
            await asyncio.gather(step(), self.client.get(self.history, read, self.token(key)))

    async def fate(self) -> None:
        write, _ = self.rng.choice(self.sent if self.chance(0.5) else self.sent[-10:])
        if not write.together and write.action.kind != "create":
            named, deadline, tail = write.id
            text = f"named-{tail.hex()}" if named else f"auto-{deadline:016x}{tail[::-1].hex()}"
            await self.ask("fate", write, self.keys[write.signers[0]], None, ["fate", self.ns.hex(), "--id", text])

    async def may_write(self) -> None:
        key, at = self.anybody(), self.rng.randint(2, self.last + 1) if self.chance(0.5) else None
        await self.ask(
            "may-write", None, key, at, ["may-write", self.ns.hex(), key.public.hex(), *["--at", at] * bool(at)]
        )

    async def ask(self, what: str, write: Write | None, key: Key, at: int | None, args: Sequence[object]) -> None:
        began, signer = monotonic(), key if write else self.owner()
        code, lines, err = await self.client.command(self.client.access.binaries[0], self.node(), signer, args)
        self.history.asked.append(
            Asked(what, write, key.public, at, began, monotonic(), code, lines[0] if lines else {"err": err})
        )

    async def eavesdrop(self) -> None:
        """A follow on the bare socket or an event stream, by a key that may lose its right or whose token may expire."""
        key = None if self.chance(0.25) else self.reader()
        read = Read(
            self.rng.choice(("live", "live", "stream")), self.node(), key and key.public, self.last + 1, monotonic()
        )
        read.expires = now_ms() + self.rng.choice((800, 2000, 60_000))
        token, seconds = f"token={wire.token(key, self.ns, read.expires)}&" if key else "", self.rng.uniform(1, 5)
        if read.via == "live":
            await self.client.follow_on_socket(self.history, read, token, seconds, self.rng.choice((0, 0.01, 0.3)))
        else:
            await self.client.stream(self.history, read, token, seconds)

    async def crowd(self, node: int) -> None:
        """One follow at each node: keyless while the namespace is public, and else by any reader. With enough nodes, some are behind relays."""
        while self.watching and not self.guess.get("delete", NOW):
            key = None if self.guess.get("set_public", NOW) or self.chance(0.2) else self.reader()
            self.crowded[node] = read = Read("live", node, key and key.public, 1, monotonic())
            await self.client.follow_on_socket(self.history, read, self.token(key) if key else "", None, 0)
            await asyncio.sleep(0.5)

    async def listen(self) -> None:
        """A follow on the bare socket, left open for as long as its node keeps it."""
        while self.watching and not self.guess.get("delete", NOW):
            key = self.owner()
            self.listened = Read("live", self.node(), key.public, 1, monotonic())
            await self.client.follow_on_socket(self.history, self.listened, self.token(key), None, 0)
            await asyncio.sleep(0.2)

    async def change(self, signing: Signing, kind: str, *args: object) -> Attempt:
        raw = wire.sign(self.ns, *signing, self.new_id(self.chance(0.5)), Action(kind, args))
        return await self.send(*self.keep(raw), 12)

    async def data(self, key: Key | None = None, invitation: Invitation | None = None, delay: float = 0) -> None:
        await asyncio.sleep(delay)
        keys, together = ([key], False) if key else self.signing(self.rng.choice((*[WRITER] * 8, *range(5))))
        write_id, payload = self.new_id(self.chance(0.5)), self.payload()
        expect_seq = self.last + self.rng.randint(1, 2) if self.chance(0.04) else None
        if write_id.named and not together and not expect_seq:
            self.resignable.append((keys[0], write_id, payload, invitation))
        write = self.keep(wire.sign(self.ns, keys, together, write_id, payload, invitation, None, expect_seq))
        copies = 3 if self.chance(0.1) else 1
        await asyncio.gather(*(self.send(*write, self.rng.randint(1, 3)) for _ in range(copies)))

    async def guest(self, issuer: Key | None = None, delay: float = 0) -> None:
        issuer = issuer or self.signing(self.rng.choice((INVITER, INVITER, INVITER, ADMIN, OWNER, WRITER)))[0][0]
        key = self.new_key() if self.chance(0.7) else self.anybody()
        app = self.rng.choice(APPS) if self.room and self.chance(0.5) else None
        await self.data(
            key,
            wire.invite(
                issuer, self.ns, key.public, self.chance(0.5), self.deadline(), bool(app) or self.chance(0.85), app
            ),
            delay,
        )

    async def repeat(self) -> None:
        await self.send(*self.rng.choice(self.sent if self.chance(0.6) else self.sent[-20:]), 1)

    async def sign_again(self) -> None:
        """An old named ID under a new deadline, with its payload or with another."""
        if self.resignable:
            key, write_id, payload, invitation = self.rng.choice(self.resignable)
            write_id, payload = (
                write_id._replace(deadline=self.deadline()),
                payload if self.chance(0.6) else self.payload(),
            )
            await self.send(*self.keep(wire.sign(self.ns, [key], False, write_id, payload, invitation)), 2)

    async def grant(self) -> None:
        role = self.rng.choice((READER, READER, WRITER, WRITER, WRITER, INVITER, INVITER, ADMIN))
        rank = max(role, WRITER) + 1
        rank = rank if self.chance(0.7) else self.rng.choice((INVITER, ADMIN, OWNER))
        keys = {(self.new_key() if self.chance(0.6) else self.anybody()).public for _ in range(self.rng.randint(1, 2))}
        await self.change(self.signing(rank), "grant", role, tuple(sorted(keys)))

    async def revoke(self) -> None:
        """The victim, its guests and those below it write through many nodes meanwhile."""
        role = self.rng.choice((READER, WRITER, INVITER, INVITER, ADMIN, ADMIN, OWNER))
        former = self.rng.choice(self.guess.settings["owners"][-3:])[1].keys
        victim = self.keys[self.rng.choice(former)] if role == OWNER else self.holder(role)
        rank = self.rng.randint(min(max(role, WRITER) + self.chance(0.9), OWNER), OWNER)
        below = [victim.public]
        for grant in self.guess.grants[-200:]:
            if grant.issuer in below:
                below.append(grant.key)
        racers = [victim] * 4 + [self.keys[key] for key in self.rng.choices(below, k=4)]
        after = self.rng.choice((None, 0, 0, self.rng.randint(1, self.last + 5)))

        async def revocation() -> None:
            await asyncio.sleep(0.004)
            await self.change(self.signing(rank), "revoke", (victim.public,), after)

        await asyncio.gather(
            revocation(),
            self.guest(victim, self.rng.random() * 0.01),
            *(self.data(key, None, self.rng.random() * 0.012) for key in racers),
        )

    async def rotate(self) -> None:
        """The old owners race their own replacement."""
        owners = self.guess.owners(NOW)
        kept = [key for key in (*owners.keys[:2], self.anybody().public) if self.chance(0.3)]
        old = self.quorum(owners)
        await asyncio.gather(
            self.change(self.signing(OWNER), "set_owners", self.new_owners(kept)),
            self.change(old, "grant", ADMIN, (self.new_key().public,)),
            self.change(old, "set_owners", self.new_owners()),
        )

    async def recover(self) -> None:
        if self.chance(0.5):
            await self.change(self.quorum(self.heirs, self.chance(0.2)), "recover", self.heirs)
        else:
            self.heirs = self.new_owners()
            await self.change(self.signing(OWNER), "set_recovery", wire.commitment(self.heirs))

    async def trim(self) -> None:
        floor = self.rng.randint(self.last // 2, self.last + 10)
        await self.change(self.signing(OWNER if self.chance(0.9) else ADMIN), "trim", floor)

    async def settings(self) -> None:
        rng, kind = (
            self.rng,
            self.rng.choice(("set_public", "set_open", "set_retention", "set_retention", "set_placement")),
        )
        if kind == "set_retention":
            sizes = [20 * self.payload_size, 60 * self.payload_size] + [None] * 3 * (self.payload_size < 1000)
            await self.change(
                self.signing(OWNER), kind, rng.choice((None, None, None, 2000, 15_000)), rng.choice(sizes)
            )
        elif kind == "set_placement":
            await self.change(self.signing(ADMIN), kind, self.chance(0.3), rng.choice(SIZES))
        else:
            await self.change(self.signing(OWNER), kind, self.chance(0.75 if CROWDS and kind == "set_public" else 0.25))

    async def end(self) -> None:
        kind = self.rng.choice(("delete", "delete", "close", "close_at", "close_at"))
        args = [self.rng.choice((None, now_ms() + 500, now_ms() + 4000))] if kind == "close_at" else []
        signing = self.signing(OWNER if kind == "delete" else ADMIN)
        await asyncio.gather(self.change(signing, kind, *args), *(self.data(None, None, i / 500) for i in range(4)))

    def owner(self) -> Key:
        return self.keys[self.guess.owners(NOW).keys[0]]

    def reader(self) -> Key:
        return self.owner() if self.chance(0.2) else self.holder(*self.rng.choice([[READER]] * 5 + [[INVITER, WRITER]]))

    def token(self, key: Key) -> str:
        if self.chance(0.01) or key.public not in self.tokens:
            self.tokens[key.public] = f"token={wire.token(key, self.ns, now_ms() + 3_000_000)}&"
        return self.tokens[key.public]

    def start(self) -> int:
        return max(1, self.rng.choice((self.floor, self.floor - 1, self.last - 5, self.rng.randint(1, self.last + 1))))

    async def look(self) -> None:
        key, via = (
            self.reader(),
            self.rng.choices(
                ("range", "page", "head", "policy", "fill"),
                (35, 35, 28, 2 + 2 * self.room, 16 * (self.room and "fills" not in WITHOUT)),
            )[0],
        )
        key = None if self.chance(0.1) else key
        read = Read(via, self.node(), key and key.public, self.start(), monotonic())
        get = self.client.get_on_socket if via in ("page", "fill") else self.client.get
        await get(self.history, read, self.token(key) if key else "", 4 if self.payload_size > 1000 else 15)
        self.floor = max(self.floor, read.floor or 0)

    async def follow(self) -> None:
        """Resumes the event stream on any node, under any reader's key."""
        key = self.reader()
        read = Read("stream", self.node(), key.public, self.cursor, monotonic())
        await self.client.stream(self.history, read, self.token(key), self.rng.uniform(1, 8))
        self.cursor = max(read.floor or 0, self.cursor + len(read.entries))

    async def watch(self) -> None:
        """An event stream, left open for as long as its node keeps it. So a silent stall shows at the end."""
        while self.watching and not self.guess.get("delete", NOW):
            start = max(self.watched.floor or 0, self.watched.start + len(self.watched.entries))
            key = self.owner()
            self.watched = Read("stream", self.node(), key.public, start, monotonic())
            await self.client.stream(self.history, self.watched, self.token(key), None)
            await asyncio.sleep(0.2)

    def watcher_is_level(self) -> bool:
        follows = [self.listened, *(self.crowded.values() if self.guess.get("set_public", NOW) else ())]
        heard, self.furthest_behind = min(
            ((max((x[0] for x in read.heads), default=0), read) for read in follows), key=lambda one: one[0]
        )
        level = self.watched.start + len(self.watched.entries) > self.last and heard >= self.last
        return bool(self.guess.get("delete", NOW)) or level

    async def cli(
        self, key: Key, args: Sequence[object], stdin: bytes = b""
    ) -> tuple[int, float, list[dict[str, object]], str]:
        node, began = self.node(), monotonic()
        code, lines, err = await self.client.command(
            self.rng.choice(self.client.access.binaries), node, key, args, stdin
        )
        if code not in (0, 3, 4, 5):
            self.history.problems.append(("cli", f"`{' '.join(map(str, args))}` at {began:.3f} exited {code}: {err}"))
        return node, began, lines, err

    def record_cli(self, raw: bytes, node: int, began: float, answer: dict[str, object]) -> None:
        """`raw` is a twin of what the command line signed. Sent later, it must get the same number."""
        write = replace(self.keep(raw)[0], hash=None)
        if write.id.named:
            unseen_deadline = 0 if answer.get("outcome") == "refused" else NOW
            write = replace(write, id=write.id._replace(deadline=unseen_deadline))
        self.history.attempts.append(attempt := attempt_from(write, "cli", node, began, answer))
        self.learn(attempt)

    async def cli_named(self, key: Key, args: Sequence[object], what: bytes | Action) -> None:
        name, stdin = self.label(), what if isinstance(what, bytes) else b""
        node, began, lines, _ = await self.cli(key, [*args, "--id", name], stdin)
        twin = wire.sign(self.ns, [key], False, WriteId(True, self.deadline(), wire.name_of(name)), what)
        self.record_cli(twin, node, began, lines[0] if lines else {})

    async def cli_write(self) -> None:
        await self.cli_named(self.holder(WRITER), ["write", self.ns.hex()], self.payload())

    async def cli_change(self) -> None:
        ns, target, role = (
            self.ns.hex(),
            self.holder(WRITER, INVITER).public,
            self.rng.choice((READER, WRITER, INVITER)),
        )
        heir = self.new_key().public
        admin, owner = self.holder(ADMIN), self.owner()
        choices: list[tuple[Key, list[object], Action]] = [
            (admin, ["grant", ns, heir.hex(), "--role", wire.ROLES[role]], Action("grant", (role, (heir,)))),
            (
                admin,
                ["revoke", ns, wire.printed(target) if self.room else target.hex(), "--grants", "fall"],
                Action("revoke", ((target,), 0)),
            ),
            (owner, ["ns", "trim", ns, "--below", self.last], Action("trim", (self.last,))),
            (owner, ["ns", "rotate", ns, heir.hex()], Action("set_owners", (Owners(1, (heir,)),))),
        ]
        choices += self.room * [
            (
                admin,
                ["grant", ns, wire.printed(heir), "--role", "writer,reader"],
                Action("grant_roles", ((READER, WRITER), (heir,))),
            ),
            (
                owner,
                ["ns", "set", ns, "--open=false", "--max-payload", "none"],
                wire.settings(open=False, max_payload=None),
            ),
        ]
        await self.cli_named(*self.rng.choice(choices))

    async def cli_lines(self) -> None:
        key, payloads, after = self.holder(WRITER), [self.label().encode() for _ in range(12)], None
        node, began, lines, _ = await self.cli(key, ["write", self.ns.hex(), "--lines"], b"\n".join(payloads))
        for payload, answer in zip(payloads, lines, strict=False):
            if isinstance(text := answer["id"], str):
                write_id = WriteId(False, int(text[5:21], 16), bytes.fromhex(text[21:])[::-1])
                self.record_cli(wire.sign(self.ns, [key], False, write_id, payload, None, after), node, began, answer)
                after = write_id

    async def cli_read(self) -> None:
        key, start = self.reader(), max(self.start(), self.last - 200)
        node, began, lines, err = await self.cli(key, ["read", self.ns.hex(), "--from", start])
        read = Read("cli", node, key.public, start, began, entries=[seen_from(line) for line in lines])
        floor = re.search(r"below (\d+) were trimmed", err)
        finish(self.history, read, {"code": "trimmed", "floor": int(floor[1])} if floor else {})
