"""The bare socket of docs/formats.md. Certificates are not checked here, but each page is hashed up to its head."""

import asyncio
import struct
from collections.abc import AsyncIterator
from typing import Any, NamedTuple

from wire import Entry, Reader, h, u64

REFUSALS = (("malformed", 0), ("too_large", 0), ("bad_signature", 0), ("wrong_network", 0), ("revoked", "at"),
            ("issuer_revoked", "at"), ("names_revoked_key", "at"), ("invitation_expired", 0), ("closed", 0),
            ("deleted", "at"), ("conflict", "at"), ("seq_passed", "last_seq"), ("expired", "now"),
            ("predecessor_lost", 0))  # fmt: skip
NOT_YETS = (("no_namespace", 0), ("not_writer", 0), ("not_entitled", 0), ("seq_ahead", "last_seq"),
            ("predecessor_missing", 0), ("deadline_too_far", "now"), ("no_ticket", 0), ("over_quota", 0),
            ("blocked", 0), ("disk_full", 0), None, ("frozen", "era"), ("over_rate", "retry_ms"), ("over_size", "max_payload"),
            ("closes_early", "close_at"))  # fmt: skip
KNOWS_CLOSES_EARLY = b"\2" + u64(2**53 - 2)


class Page(NamedTuple):
    ns: bytes
    size: int
    root: bytes
    policy_hash: bytes
    time: int
    entries: list[Entry]
    sound: bool


def reason(r: Reader, table: Any) -> dict[str, Any]:
    name, field = table[r.int(1)]
    return {"reason": name, "code": name} | (
        {field: r.int(4 if field in ("era", "max_payload") else 8)} if field else {}
    )


def skip_proof_and_certificate(r: Reader) -> bytes:
    """Returns what tells one leader's time from another's: the committee, the generation and the term."""
    r.int(4), r.many(r.hash)
    start = r.at
    r.take((r.int(2) + 7) // 8), r.take(16)
    term = r.data[start : r.at]
    r.take(40), r.take(68 * r.int(4))
    return term


def append(frontier: list[bytes], size: int, root: bytes, leaves: int) -> int:
    frontier.append(root)
    bits = size // leaves
    while bits & 1:
        frontier[-2:], bits = [h(1, *frontier[-2:])], bits >> 1
    return size + leaves


def page(r: Reader) -> Page:
    size, frontier, entries = r.int(), list(r.many(r.hash)), []
    for _ in range(r.int(4)):
        time, count, writes = r.int(), r.int(4), Reader(r.blob())
        for _ in range(count):
            entries.append(entry := Entry(size + 1, time, writes.write()))
            size = append(frontier, size, h(0, u64(entry.seq), u64(time), entry.write.hash), 1)
    right = r.many(r.hash)
    ns, head_size, root, policy_hash, time = r.hash(), r.int(), r.hash(), r.hash(), r.int()
    r.int(4), skip_proof_and_certificate(r)
    for subtree in right:
        leaves = 1 << max((head_size - size).bit_length() - 1, 0)
        size = append(frontier, size, subtree, min(leaves, size & -size) if size else leaves)
    while len(frontier) > 1:
        frontier[-2:] = [h(1, *frontier[-2:])]
    return Page(ns, head_size, root, policy_hash, time, entries, size == head_size and frontier in ([], [root]))


def replies(data: bytes) -> list[tuple[int | None, Any]]:
    """Each reply's tag, and a Page or an answer in the words of the HTTP API."""
    r, found = Reader(data), []
    while r.at < len(data):
        match r.int(1):
            case 0:
                r.take(75)
                found.append((None, None))
            case 2:
                first = len(found)
                for _ in range(r.int(4)):
                    tag, _, refused = r.int(), r.int(4), r.int(1)
                    saved = (
                        {"outcome": "refused"} | reason(r, REFUSALS)
                        if refused
                        else {"outcome": "saved", "seq": r.int()}
                    )
                    found.append((tag, saved))
                term = skip_proof_and_certificate(r)
                for _, verdict in found[first:]:
                    verdict["term"] = term
            case 3:
                tag, kind = r.int(), r.int(1)
                if kind < 2:
                    answer = {"outcome": ("refused", "not_yet")[kind]} | reason(r, (REFUSALS, NOT_YETS)[kind])
                else:
                    name, field, size = (("busy", "retry", 4), ("unavailable", "", 0), ("not_reader", "", 0),
                                         ("token_expired", "now", 8), ("trimmed", "floor", 8), ("deleted", "at", 8))[kind - 2]  # fmt: skip
                    answer = {"code": name, field: r.int(size)}
                found.append((tag, answer))
            case 4:
                found.append((r.int(), page(r)))
            case 5:
                found.append((None, page(r)))
            case other:
                raise ValueError(f"a reply of kind {other} that was not asked for")
    return found


def query(tag: int, ns: bytes, token: bytes | None, what: bytes) -> bytes:
    return b"\1" + u64(tag) + ns + (b"\1" + token if token else b"\0") + what


def read(start: int, limit: int) -> bytes:
    return b"\0" + struct.pack("<QI", start, limit)


def read_on(start: int, limit: int, number: int) -> bytes:
    return b"\6" + struct.pack("<QIQ", start, limit, number)


def fill(start: int, limit: int) -> bytes:
    return b"\7" + struct.pack("<QI", start, limit)


FOLLOW = b"\1"


class Socket:
    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self.reader, self.writer = reader, writer

    @staticmethod
    async def open(port: int) -> "Socket":
        reader, writer = await asyncio.open_connection("127.0.0.1", port)
        try:
            writer.write(b"GET /v1/socket HTTP/1.1\r\nHost: 127.0.0.1\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
                         b"Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\nSec-WebSocket-Version: 13\r\n\r\n")  # fmt: skip
            if b" 101 " not in (await reader.readuntil(b"\r\n\r\n"))[:20]:
                raise EOFError
        except BaseException:
            writer.close()
            raise
        return Socket(reader, writer)

    def send(self, data: bytes, opcode: int = 2) -> None:
        n = len(data)
        size = bytes([128 | n]) if n < 126 else struct.pack(">BH", 254, n) if n < 65536 else struct.pack(">BQ", 255, n)
        if not self.writer.is_closing():
            self.writer.write(bytes([128 | opcode]) + size + bytes(4) + data)

    async def replies(self) -> AsyncIterator[tuple[int | None, Any]]:
        message = b""
        while True:
            first, n = await self.reader.readexactly(2)
            if n > 125:
                n = int.from_bytes(await self.reader.readexactly(2 if n == 126 else 8), "big")
            body = await self.reader.readexactly(n)
            if first & 15 == 8:
                raise EOFError
            if first & 15 == 9:
                self.send(body, 10)
            elif first & 15 != 10:
                message += body
                if first & 128:
                    for reply in replies(message):
                        yield reply
                    message = b""


class Shared:
    """One connection that carries many namespaces' writes and ranges. A verdict that comes again goes to `again`."""

    def __init__(self, port: int) -> None:
        self.port, self.tag, self.lock = port, 0, asyncio.Lock()
        self.socket: Socket | None = None
        self.open: dict[int, asyncio.Future[Any]] = {}
        self.late: dict[int, Any] = {}

    async def listen(self, socket: Socket) -> None:
        try:
            async for tag, answer in socket.replies():
                if (future := self.open.pop(tag, None)) and not future.done():
                    future.set_result(answer)
                elif tag in self.late:
                    self.late[tag](answer)
        except (OSError, EOFError):
            pass
        finally:
            socket.writer.close()
            self.socket, self.late = None, {}
            for future in self.open.values():
                if not future.done():
                    future.set_result({"code": "lost"})
            self.open = {}

    async def ask(self, request: Any, patience: float, again: Any = None) -> Any:
        try:
            async with asyncio.timeout(patience):
                async with self.lock:
                    if not self.socket:
                        self.socket = await Socket.open(self.port)
                        self.socket.send(KNOWS_CLOSES_EARLY)
                        self.task = asyncio.create_task(self.listen(self.socket))
                self.tag += 1
                self.open[self.tag] = future = asyncio.get_running_loop().create_future()
                if again:
                    self.late[self.tag] = again
                self.socket.send(request(self.tag))
                return await future
        except (OSError, EOFError, TimeoutError):
            return {"code": "lost"}
