"""The binary protocol, bare: one request to one node, with no retry that could hide what the node said."""

import asyncio
import itertools
from collections.abc import AsyncIterator, Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass

import aiohttp

from ..proofs import Certificate, Handover, Page, PolicyPage, charter_name, read_founding, read_node, read_proof
from ..record import Attempt, Chain, Floor, Head, Recorder, Seen, Trouble, Vouched, clock_ms, glimpse_of, now
from ..wire import Cursor, Malformed, Write, digest, maybe, u32, u64

ANSWER_WAIT_S = 2.0
REDIAL_WAIT_S = 0.2
PING_AFTER_S = 1.0
MESSAGE_BYTES = 8 << 20
VERSION = b"\2" + u64((1 << 52) + 4)
"""The request that names a client's version."""

# Each variant's name, and the size of the number that it carries.
REFUSALS = [
    *[("malformed", 0), ("too_large", 0), ("bad_signature", 0), ("wrong_network", 0), ("revoked", 8)],
    *[("issuer_revoked", 8), ("names_revoked_key", 8), ("invitation_expired", 0), ("closed", 0)],
    *[("deleted", 8), ("conflict", 8), ("seq_passed", 8), ("expired", 8), ("predecessor_lost", 0)],
]
NOT_YETS = [
    *[("no_namespace", 0), ("not_writer", 0), ("not_entitled", 0), ("seq_ahead", 8)],
    *[("predecessor_missing", 0), ("deadline_too_far", 8), ("no_ticket", 0), ("over_quota", 0)],
    *[("blocked", 0), ("disk_full", 0), ("other_era", 0), ("frozen", 4), ("over_rate", 8), ("over_size", 4)],
    *[("closes_early", 8), ("unplaceable", 0), ("forgotten", 0), ("ticket_lapsed", 0), ("outdated", 0)],
    *[("no_batches", 0), ("over_burst", 8), ("network_outdated", 0), ("withdrawn", 8), ("no_withdrawals", 0)],
    ("withheld", 20),
]
DECLINES = [
    ("busy", 4),
    ("unavailable", 0),
    ("not_reader", 0),
    ("token_time", 8),
    ("trimmed", 8),
    ("deleted", 8),
]

stream_numbers = itertools.count()


@dataclass(frozen=True, slots=True)
class Answer:
    outcome: str
    reason: str = ""
    seq: int | None = None
    charter: str = ""


@dataclass(frozen=True, slots=True)
class Located:
    chain: list[Handover]
    leader: str


Reply = Answer | Page | PolicyPage | Located | bytes
SILENCE = Answer("unknown", "silence")
FOUNDING_TAG = -1


def _variant(cursor: Cursor, table: list[tuple[str, int]], number: int) -> tuple[str, int | None]:
    name, size = table[number]
    return name, cursor.int(size) if size else None


def _read_decline(cursor: Cursor) -> Answer:
    match cursor.int(1):
        case 0:  # Unless the write is a forgery, the judge holds this against the node.
            return Answer("refused", *_variant(cursor, REFUSALS, cursor.int(1)))
        case 1:
            return Answer("not_yet", *_variant(cursor, NOT_YETS, cursor.int(1)))
        case other:
            return Answer("unknown", *_variant(cursor, DECLINES, other - 2))


class Socket:
    """A connection to one node, dialled again when it is next used."""

    def __init__(
        self,
        http: aiohttp.ClientSession,
        url: str,
        record: Recorder,
        name: str,
        pings: bool,
        names_version: bool = False,
    ) -> None:
        self.names_version = names_version
        self.http, self.url, self.record, self.name, self.pings = http, url, record, name, pings
        self.answer_wait_s: float | None = ANSWER_WAIT_S
        """With None, a request waits for as long as its connection lasts."""
        self._tags = itertools.count()
        self._waiting: dict[int, asyncio.Future[Reply]] = {}
        self._writes: dict[int, tuple[Write, float]] = {}
        self._outbox: asyncio.Queue[bytes] = asyncio.Queue()
        self._task: asyncio.Task[None] | None = None
        self._follow_tag: int | None = None
        self._follow_token: bytes | None = None
        self._pushed: asyncio.Queue[Page | None] = asyncio.Queue()

    async def write(self, write: Write, tickets: Sequence[bytes] = ()) -> Answer:
        tag, sent, answer = next(self._tags), now(), SILENCE
        self._writes[tag] = write, sent
        for ticket in tickets:
            self.show(ticket)
        try:
            reply = await self._ask(tag, b"\0" + u64(tag) + write.raw)
            answer = reply if isinstance(reply, Answer) else SILENCE
            return answer
        finally:
            self.record(attempt("socket", write, sent, answer))

    def show(self, ticket: bytes) -> None:
        """It goes out with the next request at the latest, and has no answer."""
        self._outbox.put_nowait(b"\5" + ticket)

    async def read(self, ns: bytes, start: int, limit: int, token: bytes | None = None) -> Page | None:
        return await self._page(next(self._tags), ns, token, b"\0" + u64(start) + u32(limit), start)

    async def follow(self, ns: bytes, token: bytes | None) -> AsyncIterator[Page]:
        """Yields pages until the follow ends. Live pages name no follower, so use a connection for only one."""
        self._follow_tag, self._follow_token = next(self._tags), token
        page = await self._page(self._follow_tag, ns, token, b"\1", None)
        while page:
            yield page
            page = await (self._next_pushed() if self.pings else self._pushed.get())

    async def policy(self, ns: bytes, start: int, token: bytes) -> PolicyPage | None:
        asked, page = now(), await self._query(next(self._tags), ns, token, b"\2" + u64(start))
        if not isinstance(page, PolicyPage):
            return None
        self._note(ns, page.head, token, asked, None)
        return page

    async def locate(self, ns: bytes) -> Located | None:
        reply = await self._query(next(self._tags), ns, None, b"\3")
        return reply if isinstance(reply, Located) else None

    async def founding(self) -> bytes | None:
        """Ask only on a connection with nothing else open."""
        reply = await self._ask(FOUNDING_TAG, b"\3")
        return reply if isinstance(reply, bytes) else None

    def close(self) -> None:
        if self._task:
            self._task.cancel()

    async def _next_pushed(self) -> Page | None:
        """Pings in silence, since a machine that lost power resets a connection only when it is sent something.

        Silence alone ends nothing, so a node that answers pings and pushes no pages is still caught.
        But a ping hides a stall that any message ends, or that it turns into a close.
        """
        while True:
            with suppress(TimeoutError):
                async with asyncio.timeout(PING_AFTER_S):
                    return await self._pushed.get()
            self._outbox.put_nowait(b"\4")

    async def _page(self, tag: int, ns: bytes, token: bytes | None, query: bytes, start: int | None) -> Page | None:
        asked = now()
        page = await self._query(tag, ns, token, query)
        if isinstance(page, Answer) and page.reason in ("trimmed", "deleted") and page.seq:
            self.record(Floor(ns.hex(), asked, now(), page.seq, self.url))
        if not isinstance(page, Page):
            return None
        self._note(ns, page, token, asked, start)
        return page

    async def _query(self, tag: int, ns: bytes, token: bytes | None, query: bytes) -> Reply:
        return await self._ask(tag, b"\1" + u64(tag) + ns + maybe(token) + query)

    async def _ask(self, tag: int, request: bytes) -> Reply:
        if self._task is None or self._task.done():
            self._task = asyncio.create_task(self._serve())
        loop = asyncio.get_running_loop()
        future: asyncio.Future[Reply] = loop.create_future()
        self._waiting[tag] = future
        self._outbox.put_nowait(request)
        if self.answer_wait_s is None:
            return await future
        timer = loop.call_later(self.answer_wait_s, self._answer, tag, SILENCE)
        try:
            return await future
        finally:
            timer.cancel()

    def _answer(self, tag: int, reply: Reply) -> None:
        if (future := self._waiting.pop(tag, None)) and not future.done():
            future.set_result(reply)

    async def _serve(self) -> None:
        with suppress(aiohttp.ClientError, OSError):
            async with self.http.ws_connect(f"{self.url}/v1/socket", max_msg_size=MESSAGE_BYTES + 1) as ws:
                sender = asyncio.create_task(self._send(ws))
                try:
                    async for message in ws:
                        if isinstance(message.data, bytes):
                            self._take(Cursor(message.data))
                finally:
                    sender.cancel()
        await asyncio.sleep(REDIAL_WAIT_S)
        self._outbox, self._writes = asyncio.Queue(), {}
        self._pushed.put_nowait(None)
        for tag in list(self._waiting):
            self._answer(tag, SILENCE)

    async def _send(self, ws: aiohttp.ClientWebSocketResponse) -> None:
        with suppress(aiohttp.ClientError, OSError):
            if self.names_version:
                await ws.send_bytes(VERSION)
            while True:
                message = bytearray(await self._outbox.get())
                while not self._outbox.empty() and len(message) < MESSAGE_BYTES // 2:
                    message += self._outbox.get_nowait()
                await ws.send_bytes(bytes(message))

    def _take(self, cursor: Cursor) -> None:
        try:
            while cursor.more():
                self._READERS[cursor.int(1)](self, cursor)
        except (Malformed, LookupError) as error:
            self.record(Trouble("certified", f"{self.url} sent {error!r}: {cursor.data[:200].hex()}"))

    def _hello(self, cursor: Cursor) -> None:
        cursor.int(2), cursor.hash(), cursor.key(), cursor.int(8)

    def _founding(self, cursor: Cursor) -> None:
        self._answer(FOUNDING_TAG, read_founding(cursor)[0])

    def _verdicts(self, cursor: Cursor) -> None:
        leaves, verdicts = {}, []
        for _ in range(cursor.int(4)):
            tag, position, start = cursor.int(8), cursor.int(4), cursor.at
            refused = cursor.int(1)
            reason, seq = _variant(cursor, REFUSALS, cursor.int(1)) if refused else ("", cursor.int(8))
            write, sent = self._writes[tag]
            leaves[position] = digest(9, b"\1", write.ns, write.hash, cursor.data[start : cursor.at])
            verdicts.append((tag, write, sent, "refused" if refused else "saved", reason, seq))
        root, certificate = read_proof(cursor, leaves), Certificate.read(cursor)
        for ns in {write.ns for _, write, *_ in verdicts}:
            self.record(Vouched(ns.hex(), root.hex(), certificate.raw.hex(), "receipts", clock_ms() // 1000))
        charter = charter_name(certificate)
        for tag, write, sent, outcome, reason, seq in verdicts:
            answer = Answer(outcome, reason, seq, charter)
            if tag not in self._waiting:  # It is late or a repeat, and a promise all the same.
                self.record(attempt("socket", write, sent, answer))
            self._answer(tag, answer)

    def _declined(self, cursor: Cursor) -> None:
        self._answer(tag := cursor.int(8), _read_decline(cursor))
        if tag == self._follow_tag:
            self._pushed.put_nowait(None)

    def _tagged_page(self, cursor: Cursor) -> None:
        tag, page = cursor.int(8), Page.read(cursor)
        if tag == self._follow_tag and tag not in self._waiting:
            self._push(page)
        self._answer(tag, page)

    def _live(self, cursor: Cursor) -> None:
        self._push(Page.read(cursor))

    def _push(self, page: Page) -> None:
        self._note(page.ns, page, self._follow_token, None, None)
        self._pushed.put_nowait(page)

    def _policy(self, cursor: Cursor) -> None:
        self._answer(cursor.int(8), PolicyPage.read(cursor))

    def _located(self, cursor: Cursor) -> None:
        tag, chain, leader = cursor.int(8), cursor.many(lambda: Handover.read(cursor)), cursor.key()
        cursor.many(lambda: read_node(cursor)), cursor.int(8)
        self.record(Chain([handover.raw.hex() for handover in chain]))
        self._answer(tag, Located(chain, leader.hex()))

    def _note(self, ns: bytes, page: Page, token: bytes | None, asked: float | None, start: int | None) -> None:
        name, charter = ns.hex(), charter_name(page.certificate)
        carried = "" if not page.entries else "live" if asked is None else "range"
        self.record(Vouched(name, page.batch_root.hex(), page.certificate.raw.hex(), carried))
        self.record(Head("socket", name, asked, now(), page.size, page.tree_root.hex(), charter))
        if entries := [glimpse_of(entry) for entry in page.entries]:
            stream = f"{self.name}-page-{next(stream_numbers)}"
            self.record(Seen("socket", name, reader_of(token), stream, start, now(), entries, asked, expiry_of(token)))

    _READERS: dict[int, Callable[["Socket", Cursor], None]] = {  # noqa: RUF012
        **{0: _hello, 1: _founding, 2: _verdicts, 3: _declined},
        **{4: _tagged_page, 5: _live, 6: _policy, 7: _located},
    }


def reader_of(token: bytes | None) -> str:
    return token[1:33].hex() if token else ""


def expiry_of(token: bytes | None) -> int | None:
    return Cursor(token[33:]).int(8) if token else None


def attempt(via: str, write: Write, sent: float, answer: Answer) -> Attempt:
    return Attempt(
        *(via, write.ns.hex(), write.signer.hex(), write.id.identity(), write.content.hex(), sent, now()),
        *(answer.outcome, answer.seq, answer.reason, write.hash.hex(), write.expect_seq, answer.charter),
        forged=write.forged,
    )
