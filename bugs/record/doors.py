"""Python, TypeScript and the proxy behind one interface, so that cursors and retries pass from each to the others.

A read gives events: `entries` with their `cursors`, or a failure with its `code`, `ns`, `floor`, `cursor` and `message`.
"""

import asyncio
import json
import os
import re
import subprocess
from collections.abc import AsyncIterator
from contextlib import suppress
from itertools import count
from pathlib import Path
from time import monotonic
from typing import NamedTuple, Protocol
from urllib.parse import urlencode

import keelway
from clients import BROKEN, Access, Json, clean_env, read_body, read_headers

LEASE_S = 2
Places = dict[str, str]  # Cursors by their IDs. The caller moves them with each event, before it asks for the next.
Events = AsyncIterator[Json]
PYTHON_CODES = {
    "NotFound": "no_namespace", "NotReader": "not_reader", "ReadTimeout": "timeout", "ProofFailed": "broken_promise",
}  # fmt: skip
PROXY_CODES = {
    "go on from the cursor": "diverged", "were trimmed": "trimmed", "no such namespace": "no_namespace",
    "is private": "not_reader", "frozen|resume": "frozen", "try again|join again": "timeout",
}  # fmt: skip


class Signer:
    """A key that every door has."""

    def __init__(self, home: Path) -> None:
        self.seed = os.urandom(32)
        self.key = keelway.Key.from_seed(self.seed)
        self.public, self.name = self.key.public, f"k{self.key.public[:20]}"
        self.key.save(home / "keys" / f"{self.name}.key")


class Request(NamedTuple):
    """`value` is the payload of `data`, the key of a `revoke`, or the floor of a `trim`. A `close` has none."""

    ns: str
    kind: str
    value: str | int | None
    name: str
    era: int | None = None


class Door(Protocol):
    name: str

    async def send(self, request: Request, by: Signer) -> Json: ...

    def read(self, ns: str, by: Signer, cursors: Places, seconds: float) -> Events:
        """Follows from the cursor, or from the earliest entry."""

    def consume(self, app: str, group: str | None, by: Signer, cursors: Places | None, seconds: float) -> Events:
        """Follows an app, alone or in a group. Without `cursors`, the group's log has the places."""


def entry_json(entry: keelway.Entry) -> Json:
    fields = {name: getattr(entry, name) for name in ("ns", "seq", "kind", "signer")}
    return fields | {"time": round(entry.time * 1000), "data": entry.data.decode()}


def python_failure(error: keelway.KeelwayError) -> Json:
    kind = type(error).__name__
    code = getattr(error, "reason", PYTHON_CODES.get(kind, kind.lower()))
    return {name: getattr(error, name, None) for name in ("ns", "floor", "cursor")} | {
        "code": code,
        "message": str(error),
    }


class Python:
    name = "python"

    def __init__(self, access: Access, urls: list[str]) -> None:
        self.client = keelway.AsyncClient(urls, access.network.hex(), timeout=3)

    async def send(self, request: Request, by: Signer) -> Json:
        client, (ns, kind, value, name, era) = self.client, request
        calls = {
            "data": lambda: client.write(ns, value, key=by.key, id=name),
            "revoke": lambda: client.revoke(ns, value, key=by.key, id=name),
            "trim": lambda: client.trim(ns, value, key=by.key, id=name, era=era),
            "close": lambda: client.close_namespace(ns, key=by.key, id=name),
        }
        try:
            saved = await calls[kind]()
        except keelway.KeelwayError as error:
            return {"reason": python_failure(error)["code"]}
        return {"seq": saved.seq, "era": saved.era}

    async def read(self, ns: str, by: Signer, cursors: Places, seconds: float) -> Events:
        try:
            resume = cursors.get(ns)
            with await self.client.read(ns, "earliest", follow=True, resume=resume, key=by.key) as reader:
                asyncio.get_running_loop().call_later(seconds, reader.close)
                async for entry in reader:
                    yield {"entries": [entry_json(entry)], "cursors": [reader.cursor]}
        except keelway.ReadError as error:
            yield python_failure(error)

    async def consume(self, app: str, group: str | None, by: Signer, cursors: Places | None, seconds: float) -> Events:
        failures: list[Json] = []
        terms = {"follow": True, "key": by.key, "on_error": lambda error: failures.append(python_failure(error))}
        try:
            async with asyncio.timeout(seconds):
                if group:
                    places = None if cursors is None else lambda _: [*cursors.values()]
                    batches = await self.client.join(group, app=app, lease=LEASE_S, places=places, **terms)
                else:
                    batches = await self.client.read_app(app, resume="\n".join(cursors.values()) or None, **terms)
                async with batches:
                    async for batch in batches:
                        while failures:
                            yield failures.pop(0)
                        yield {"entries": [*map(entry_json, batch.entries)], "cursors": [*batch.cursors.values()]}
        except keelway.KeelwayError as error:
            failures.append(python_failure(error))
        except TimeoutError:
            pass
        for failure in failures:
            yield failure


class TypeScript:
    name = "typescript"

    def __init__(self, child: asyncio.subprocess.Process) -> None:
        self.child, self.tags = child, count()
        self.open: dict[int, asyncio.Queue[Json]] = {}
        self.listener = asyncio.create_task(self.listen())

    @staticmethod
    async def start(access: Access, urls: list[str]) -> "TypeScript":
        line = ["node", Path(__file__).with_name("agent.mjs"), access.network.hex(), *urls]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "limit": 64 << 20}
        sdk = os.path.abspath(os.environ.get("KEELWAY_TS") or Path(__file__).resolve().parents[2] / "sdk/typescript")
        with (access.home.parent / "typescript.log").open("w") as log:
            return TypeScript(
                await asyncio.create_subprocess_exec(*line, stderr=log, env=os.environ | {"KEELWAY_TS": sdk}, **pipes)
            )

    async def listen(self) -> None:
        async for line in self.child.stdout:
            answer = json.loads(line)
            self.open[answer["tag"]].put_nowait(answer)

    async def call(self, op: str, by: Signer, **terms: object) -> Events:
        answers = self.open[tag := next(self.tags)] = asyncio.Queue()
        self.child.stdin.write(json.dumps({"tag": tag, "op": op, "seed": by.seed.hex(), **terms}).encode() + b"\n")
        while "done" not in (answer := await answers.get()):
            yield answer
        del self.open[tag]

    async def send(self, request: Request, by: Signer) -> Json:
        [answer] = [answer async for answer in self.call("send", by, **request._asdict())]
        return {"reason": answer.get("code"), "era": 0} | answer

    def read(self, ns: str, by: Signer, cursors: Places, seconds: float) -> Events:
        return self.call("read", by, ns=ns, cursors=cursors, seconds=seconds)

    def consume(self, app: str, group: str | None, by: Signer, cursors: Places | None, seconds: float) -> Events:
        return self.call("consume", by, app=app, group=group, cursors=cursors, seconds=seconds)


def proxy_failure(said: Json) -> Json:
    """The proxy gives a read's failure only in words."""
    text = said["error"]
    other = "timeout" if said.get("status") == 504 else "other"
    code = next((code for words, code in PROXY_CODES.items() if re.search(words, text)), other)
    floor, cursor = re.search(r"below (\d+)", text), re.search(r"from the cursor (\S+)", text)
    return {
        "code": code,
        "ns": said.get("ns"),
        "floor": floor and int(floor[1]),
        "cursor": cursor and cursor[1],
        "message": text,
    }


class Proxy:
    name = "proxy"

    def __init__(self, access: Access, port: int) -> None:
        self.port, self.token = port, os.urandom(16).hex()
        line = [access.binaries[0], "proxy", "--port", str(port), "--all-keys", "--admin", "--timeout", "3s"]
        env = clean_env(access.home) | {"KEELWAY_PROXY_TOKEN": self.token}
        with (access.home.parent / "proxy.log").open("w") as log:
            self.child = subprocess.Popen(["setpriv", "--pdeathsig", "KILL", *line], env=env, stdout=log, stderr=log)

    async def call(self, method: str, path: str, body: Json | str = "", **query: object) -> Json:
        data = (body if isinstance(body, str) else json.dumps(body)).encode()
        target = f"/v1/{path}?" + urlencode({name: value for name, value in query.items() if value is not None})
        head = f"{method} {target} HTTP/1.1\r\nHost: 127.0.0.1\r\nAuthorization: Bearer {self.token}\r\n"
        head += f"Content-Type: application/json\r\nContent-Length: {len(data)}\r\n\r\n"
        with suppress(*BROKEN):
            reader, writer = await asyncio.open_connection("127.0.0.1", self.port)
            try:
                async with asyncio.timeout(15):
                    writer.write(head.encode() + data)
                    status = int((await reader.readexactly(12))[9:])
                    parts = [part async for part in read_body(reader, await read_headers(reader))]
                    return {"status": status} | json.loads(b"".join(parts) or "{}")
            finally:
                writer.close()
        return {"status": 504, "error": "the proxy did not answer"}

    async def send(self, request: Request, by: Signer) -> Json:
        ns, kind, value, name, era = request
        path, body = {
            "data": ("entries", value),
            "revoke": ("revocations", {"keys": [value], "ungranted": True}),
            "trim": ("trim", {"below": value}),
            "close": ("close", ""),
        }[kind]
        said = await self.call("POST", f"ns/{ns}/{path}", body, key=by.name, id=name, era=era)
        if "error" in said:
            return {"reason": proxy_failure(said)["code"], "message": said["error"]}
        return {"era": 0} | said

    async def read(self, ns: str, by: Signer, cursors: Places, seconds: float) -> Events:
        until, cursor = monotonic() + seconds, cursors.get(ns)
        while monotonic() < until:
            said = await self.call("GET", f"ns/{ns}/page", key=by.name, cursor=cursor, follow="true")
            if "error" in said:
                yield proxy_failure(said | {"ns": ns})
                return
            if said["entries"]:
                yield {
                    "entries": [entry | {"ns": ns} for entry in said["entries"]],
                    "cursors": [cursor := said["cursor"]],
                }
            await asyncio.sleep(0.1)

    async def consume(self, app: str, group: str | None, by: Signer, cursors: Places | None, seconds: float) -> Events:
        terms = {"group": group, "app": app, "follow": True, "lease_ms": 4000, "own_places": cursors is not None}
        until, progress = monotonic() + seconds, {}
        said = await self.call("POST", "workers", terms, key=by.name)
        worker = said.get("worker")
        while said["status"] == 200 and monotonic() < until:
            said = await self.call("POST", f"workers/{worker}", progress)
            progress = {"done": said.get("turn"), "places": [*(cursors or {}).values()]}
            if said.get("kind") == "entries":
                yield said
            elif said.get("kind") == "failed":
                yield proxy_failure(said)
        if said["status"] != 200:
            yield proxy_failure(said)
        if worker:
            await self.call("DELETE", f"workers/{worker}")
