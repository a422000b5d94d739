"""What a scenario works with: a real network, and a client behind its adapter."""

import base64
import json
import os
import signal
import socket
import subprocess
import sys
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from functools import cache
from pathlib import Path
from shutil import copy
from tempfile import mkdtemp
from typing import Any
from urllib.parse import urlsplit

import keelway

Json = dict[str, Any]

HERE = Path(__file__).parent
BINARY = Path(os.environ["KEELWAY_BIN"])
BLOCK_PORTS = 64
ADAPTERS = {
    "rust": [str(BINARY.with_name("keelway-conformance"))],
    "python": [sys.executable, str(HERE / "python/adapter.py")],
    "typescript": ["node", str(HERE / "../sdk/typescript/dist/test/adapter.js")],
}


@dataclass(frozen=True)
class Key:
    seed: str
    public: str
    printed: str


OWNER, ALICE, BOB = (Key(**key) for key in json.loads((HERE / "../vectors/ids.json").read_text())["keys"][:3])


@cache
def crowd() -> list[str]:
    """As many keys as one entry holds."""
    return [keelway.Key.generate().public for _ in range(16_384)]


class Network:
    """By default five nodes, all members of every committee. Its command line signs as OWNER."""

    def __init__(self, home: Path) -> None:
        self.home = home
        self.frozen: list[int] = []
        self.claim: socket.socket | None = None

    def start(self, *flags: str) -> None:
        shape = () if "--nodes" in flags else ("--nodes", "5", "--members", "5")
        [status] = self.cli("dev", "--detach", *shape, *flags)
        (self.home / "keys/dev.key").write_text(OWNER.seed)
        self.id: str = status["network"]
        self.urls: list[str] = [node["url"] for node in status["nodes"]]
        # Listening on its first port keeps other networks off a block, also while all its nodes are down.
        port = urlsplit(self.urls[0]).port or 0
        self.claim = socket.create_server(("127.0.0.1", port - port % BLOCK_PORTS))

    def stop(self) -> None:
        self.thaw()
        self.cli("dev", "stop")
        if self.claim:
            self.claim.close()

    def cli(self, *args: str, timeout: str = "30s") -> list[Json]:
        command = [str(BINARY), *args, "--json", "--home", str(self.home), "--timeout", timeout]
        done = subprocess.run(command, stdout=subprocess.PIPE, check=True)
        return [json.loads(line) for line in done.stdout.splitlines()]

    def nodes(self) -> list[Json]:
        return list(self.cli("dev", "status")[0]["nodes"])

    def leader(self, ns: str) -> str:
        name = self.cli("ns", "show", ns)[0]["leader"]
        return next(str(node["url"]) for node in self.nodes() if node["name"] == name)

    def kill(self, *urls: str) -> None:
        for node in self.nodes():
            if node["url"] in urls:
                os.kill(node["pid"], signal.SIGKILL)

    def freeze(self, *urls: str) -> None:
        for node in self.nodes():
            if node["url"] in urls:
                os.kill(node["pid"], signal.SIGSTOP)
                self.frozen.append(node["pid"])
                while not _is_stopped(node["pid"]):
                    time.sleep(0.001)

    def thaw(self) -> None:
        while self.frozen:
            with suppress(ProcessLookupError):
                os.kill(self.frozen.pop(), signal.SIGCONT)

    def back_up(self, *namespaces: str) -> Path:
        """A backup with every entry of the roster and of these, which are all the other namespaces."""
        backup, config = Path(mkdtemp(dir=self.home)) / "node1.kwb", self.home / "dev/node1/node.toml"
        while True:
            saved = sum(self.cli("ns", "show", ns)[0]["last_seq"] for ns in (self.id, *namespaces))
            self.cli("node", "backup", str(backup), "--config", str(config), "--replace")
            if self.cli("verify", str(backup))[0]["entries"] >= saved:
                return backup
            time.sleep(0.1)

    def recover(self, backup: Path, *others: Path) -> None:
        """Loses every disk, and begins the next era from the backups."""
        self.cli("dev", "stop")
        for node in self.nodes():
            self.cli("dev", "start", node["name"], "--new-disk")
        copy(self.home / "dev/keys/steward.key", self.home / "keys")
        plan = str(backup.with_name("plan"))
        self.cli("recover", "plan", *map(str, (backup, *others)), "--out", plan, timeout="10s")
        self.cli("sign", plan, "--key", "steward")
        self.cli("recover", "apply", plan)

    def log(self, ns: str) -> list[Json]:
        """The entries as the command line reads them, in an adapter's form."""

        def payload(entry: Json) -> bytes:
            if entry["kind"] != "data":
                return b""
            return base64.b64decode(entry["data_b64"]) if "data_b64" in entry else str(entry["data"]).encode()

        return [
            {name: entry[name] for name in ("seq", "time", "kind", "signer", "batch") if name in entry}
            | {"data": payload(entry).hex()}
            for entry in self.cli("read", ns)
        ]

    def payloads(self, ns: str) -> list[bytes]:
        return [bytes.fromhex(entry["data"]) for entry in self.log(ns) if entry["kind"] == "data"]


def _is_stopped(pid: int) -> bool:
    """Until one of its threads is given a processor and takes the signal, a process's others run on."""
    with suppress(FileNotFoundError, ProcessLookupError):
        return all("State:\tT" in status.read_text() for status in Path(f"/proc/{pid}").glob("task/*/status"))
    return False


class Client:
    """One client in a process of its own."""

    def __init__(self, language: str) -> None:
        self.process = subprocess.Popen(
            ADAPTERS[language], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )

    def stop(self) -> None:
        with self.process:
            self.process.kill()

    def send(self, **request: Any) -> Json:
        assert self.process.stdin
        assert self.process.stdout
        print(json.dumps(request, default=bytes.hex), file=self.process.stdin, flush=True)
        answer = dict(json.loads(self.process.stdout.readline()))
        # Only a gathered write's retry may lack one, and `test_gathered.py` says when.
        if answer.get("outcome") == "saved" and "+" not in (request.get("id") or ""):
            assert answer["receipt"], "a saved write has no receipt"
        return answer

    def call(self, op: str, ns: str, key: Key | None = OWNER, **values: Any) -> Json:
        return self.send(op=op, ns=ns, **values, **({"seed": key.seed} if key else {}))

    def create(self, name: str = "room") -> str:
        return str(self.send(op="create", seed=OWNER.seed, name=name)["ns"])

    def write(self, ns: str, data: bytes, key: Key = OWNER, **options: Any) -> Json:
        return self.call("write", ns, key, data=data, **options)

    def flush(self) -> list[int | None]:
        return list(self.send(op="flush")["seqs"])

    def take(self, ns: str, count: int = 1_000_000) -> Json:
        return self.send(op="take", ns=ns, count=count)

    def read(self, ns: str, key: Key | None = OWNER, **options: Any) -> list[Json] | str:
        """All of a range, or the error that ended it."""
        answer = self.call("open", ns, key, **options) or self.take(ns)
        return str(answer["error"]) if "error" in answer else list(answer["entries"])

    def url(self) -> str:
        return str(self.send(op="url")["url"])


Connect = Callable[..., Client]


def fate(written: Json) -> int | str:
    """A write's number, or its outcome and reason."""
    return (
        int(written["seq"]) if written["outcome"] == "saved" else f"{written['outcome']}: {written['reason']}"
    )


def numbered(first: int, end: int) -> list[bytes]:
    return [b"payload %d" % number for number in range(first, end)]
