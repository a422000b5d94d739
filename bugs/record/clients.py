"""HTTP, event streams and the command line. Every call is recorded, with its answer."""

import asyncio
import base64
import json
import os
from collections import defaultdict
from collections.abc import AsyncIterator, Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from time import monotonic
from typing import Any

import sock
from ed25519 import Key
from record import Attempt, History, Read, Seen
from wire import Entry, Write, payload_hash, u64

PATIENCE_S = 2
LINE_LIMIT = 8 << 20
BROKEN = (OSError, EOFError, TimeoutError)
Json = dict[str, Any]
Connection = tuple[asyncio.StreamReader, asyncio.StreamWriter]


@dataclass(frozen=True)
class Access:
    network: bytes
    ports: tuple[int, ...]
    home: Path
    binaries: tuple[str, ...]


def clean_env(home: Path) -> dict[str, str]:
    return {k: v for k, v in os.environ.items() if not k.startswith("KEELWAY_")} | {"KEELWAY_HOME": str(home)}


def seen_from(entry: Json) -> Seen:
    payload = base64.b64decode(entry["data_b64"]) if "data_b64" in entry else entry["data"].encode()
    signer = bytes.fromhex(entry["signer"]) if len(entry.get("signer") or "") == 64 else None
    content = payload_hash(payload) if entry["kind"] == "data" else None
    return Seen(entry["seq"], entry["time"], entry["kind"], signer, content, monotonic())


def seen_in(entry: Entry) -> Seen:
    write = entry.write
    content = write.content if write.action.kind == "data" else None
    return Seen(entry.seq, entry.time, write.action.kind, write.signers[0], content, monotonic())


def raw_token(token: str) -> bytes | None:
    return base64.urlsafe_b64decode(token[6:-1] + "==") if token else None


def attempt_from(write: Write, via: str, node: int, began: float, answer: Json) -> Attempt:
    outcome = answer.get("outcome", "unknown")
    return Attempt(
        write, via, node, began, monotonic(), outcome, answer.get("seq"), answer.get("reason"), answer.get("at"),
        answer.get("term"), answer.get("max_payload"), answer.get("close_at"),
    )  # fmt: skip


async def read_headers(reader: asyncio.StreamReader) -> dict[str, str]:
    lines = (await reader.readuntil(b"\r\n\r\n")).decode().lower().split("\r\n")[1:-2]
    return dict(line.split(": ", 1) for line in lines)


async def read_body(reader: asyncio.StreamReader, headers: dict[str, str]) -> AsyncIterator[bytes]:
    if "transfer-encoding" not in headers:
        yield await reader.readexactly(int(headers.get("content-length", 0)))
        return
    while chunk := (await reader.readexactly(int(await reader.readuntil(b"\r\n"), 16) + 2))[:-2]:
        yield chunk


class Client:
    def __init__(self, access: Access) -> None:
        self.access = access
        self.idle: dict[int, list[Connection]] = defaultdict(list)
        self.env = clean_env(access.home)
        self.sockets = [sock.Shared(port) for port in access.ports]

    async def connect(self, node: int) -> Connection:
        return await asyncio.open_connection("127.0.0.1", self.access.ports[node], limit=LINE_LIMIT)

    async def call(self, node: int, path: str, body: bytes | None = None, patience: int = PATIENCE_S) -> Json:
        """A lost connection or a time-out gives the code `lost`."""
        idle, writer = self.idle[node], None
        while idle and idle[-1][0].at_eof():
            idle.pop()[1].close()
        try:
            async with asyncio.timeout(patience + 0.5):
                reader, writer = idle.pop() if idle else await self.connect(node)
                request = f"{'POST' if body else 'GET'} {path}timeout={patience}s HTTP/1.1\r\nHost: 127.0.0.1\r\n"
                writer.write(f"{request}Content-Length: {len(body or b'')}\r\n\r\n".encode() + (body or b""))
                parts = [part async for part in read_body(reader, await read_headers(reader))]
        except BROKEN:
            if writer:
                writer.close()
            return {"code": "lost"}
        idle.append((reader, writer))
        answer: Json = json.loads(b"".join(parts))
        return answer

    async def post(self, history: History, node: int, write: Write, raw: bytes) -> Attempt:
        began = monotonic()
        answer = await self.call(node, f"/v1/ns/{write.ns.hex()}/writes?", raw)
        history.attempts.append(attempt := attempt_from(write, "http", node, began, answer))
        return attempt

    async def post_on_socket(self, history: History, node: int, write: Write, raw: bytes) -> Attempt:
        began = monotonic()

        def keep(answer: Json) -> Attempt:
            history.attempts.append(attempt := attempt_from(write, "socket", node, began, answer))
            return attempt

        return keep(await self.sockets[node].ask(lambda tag: b"\0" + u64(tag) + raw, PATIENCE_S, keep))

    def take_page(self, history: History, read: Read, page: sock.Page) -> None:
        if not page.sound or page.ns != history.ns:
            history.problems.append(("certified", f"{read} got a page that does not lead to its head {page.size}"))
        read.entries += map(seen_in, page.entries)
        read.heads.append((page.size, page.root, monotonic()))

    async def get_on_socket(
        self, history: History, read: Read, token: str, limit: int, shared: sock.Shared | None = None
    ) -> Read:
        what = sock.fill(read.start, limit) if read.via == "fill" else sock.read(read.start, limit)
        if read.via == "page" and read.start % 3 == 0:
            what = sock.read_on(read.start, limit, int.from_bytes(os.urandom(6)))
        answer = await (shared or self.sockets[read.node]).ask(
            lambda t: sock.query(t, history.ns, raw_token(token), what), PATIENCE_S
        )
        if isinstance(answer, sock.Page):
            self.take_page(history, read, answer)
            read.size, read.root, read.policy_hash, answer = answer.size, answer.root, answer.policy_hash, {}
        return finish(history, read, answer)

    async def follow_on_socket(
        self, history: History, read: Read, token: str, seconds: float | None, again: float
    ) -> Read:
        """The first grant is the read's size. With `again`, the follow is asked for again under its tag that often."""
        answer: Json = {}
        with suppress(*BROKEN):
            async with asyncio.timeout(seconds):
                socket = await sock.Socket.open(self.access.ports[read.node])
                request, asked = sock.query(1, history.ns, raw_token(token), sock.FOLLOW), monotonic()
                try:
                    socket.send(request)
                    async for tag, reply in socket.replies():
                        if isinstance(reply, dict):
                            answer = reply
                            break
                        if reply:
                            self.take_page(history, read, reply)
                            if tag and read.size is None:
                                read.size, read.root, read.policy_hash = reply.size, reply.root, reply.policy_hash
                                read.granted = monotonic()
                        if again and monotonic() > asked + again:
                            socket.send(request)
                            asked = monotonic()
                finally:
                    socket.writer.close()
        return finish(history, read, answer)

    async def fill_beside_a_follow(
        self, history: History, like: Read, token: str, seconds: float, start: Callable[[], int]
    ) -> None:
        """Follows, and asks for fills on that connection, also once the follow has ended. Each fill is a read of its own."""
        shared, until = sock.Shared(self.access.ports[like.node]), monotonic() + seconds
        await shared.ask(lambda tag: sock.query(tag, history.ns, raw_token(token), sock.FOLLOW), PATIENCE_S)
        while shared.socket and monotonic() < until:
            read = Read("fill", like.node, like.key, start(), monotonic(), expires=like.expires)
            await self.get_on_socket(history, read, token, 6, shared)
            await asyncio.sleep(0.06)
        if shared.socket:
            shared.socket.writer.close()

    async def get(self, history: History, read: Read, token: str, limit: int = 1) -> Read:
        what = f"entries?from={read.start}&limit={limit}&" if read.via == "range" else f"{read.via}?"
        answer = await self.call(read.node, f"/v1/ns/{history.ns.hex()}/{what}{token}")
        read.entries = [seen_from(entry) for entry in answer.get("entries", ())]
        read.size, read.root = answer.get("last_seq"), bytes.fromhex(answer.get("root", "")) or None
        read.policy_hash = bytes.fromhex(answer.get("policy_hash", "")) or None
        if "keys" in answer:
            read.roles = {bytes.fromhex(k["key"]): (set(k["roles"]), k["revoked_at"]) for k in answer["keys"]}
            read.summary = answer | {"keys": None}
        return finish(history, read, answer)

    async def stream(self, history: History, read: Read, token: str, seconds: float | None) -> Read:
        problem: Json = {}
        with suppress(*BROKEN):
            async with asyncio.timeout(seconds):
                reader, writer = await self.connect(read.node)
                try:
                    resume = f"Last-Event-ID: {read.start - 1}\r\n" if read.start > 1 else ""
                    request = f"GET /v1/ns/{history.ns.hex()}/entries?{token}from=1 HTTP/1.1\r\nHost: 127.0.0.1\r\n"
                    writer.write(f"{request}Accept: text/event-stream\r\n{resume}\r\n".encode())
                    headers, pending = await read_headers(reader), b""
                    async for chunk in read_body(reader, headers):
                        if "event-stream" not in headers["content-type"]:
                            problem = json.loads(chunk)
                        *lines, pending = (pending + chunk).split(b"\n")
                        for event in (json.loads(line[6:]) for line in lines if line.startswith(b"data: ")):
                            if "code" in event:
                                problem = event
                            else:
                                read.entries.append(seen_from(event))
                finally:
                    writer.close()
        return finish(history, read, problem)

    def key_name(self, key: Key) -> str:
        name = f"k{key.public.hex()[:20]}"
        if not (path := self.access.home / "keys" / f"{name}.key").exists():
            path.touch(0o600)
            path.write_text(key.seed.hex() + "\n")
        return name

    async def command(
        self, binary: str, node: int, key: Key, args: Sequence[object], stdin: bytes = b"", patience: int = PATIENCE_S
    ) -> tuple[int, list[Json], str]:
        child = await asyncio.create_subprocess_exec(
            binary, *map(str, args), "--json", "--key", self.key_name(key), "--timeout", f"{patience}s",
            "--node", f"http://127.0.0.1:{self.access.ports[node]}",
            env=self.env, stdin=asyncio.subprocess.PIPE, stdout=asyncio.subprocess.PIPE, stderr=asyncio.subprocess.PIPE,
        )  # fmt: skip
        out, err = await child.communicate(stdin)
        return await child.wait(), [json.loads(line) for line in out.splitlines()], err.decode().strip()


def finish(history: History, read: Read, answer: Json) -> Read:
    read.ended, read.error, read.floor = monotonic(), answer.get("code"), answer.get("floor")
    history.reads.append(read)
    return read
