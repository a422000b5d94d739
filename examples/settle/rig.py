"""A network, a PostgreSQL server and workers, all in one temporary folder."""

import asyncio
import json
import os
import shutil
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

import keelway
import psycopg

HERE = Path(__file__).parent
BINARY = os.environ["KEELWAY_BIN"]
# Long enough that only a hang reaches it.
PATIENCE_S = 300
WRITES_IN_FLIGHT = 5000
# The lot, number and payload of each bid that the example, or `keelway pipe`, has booked.
BOOKED = {
    "example": "select lot, seq, convert_from(data, 'utf8') from bids",
    "pipe": "select ns, seq, data from keelway_entries where kind = 'data'",
}


def until(condition: Callable[[], object]) -> None:
    give_up = time.monotonic() + PATIENCE_S
    while not condition():
        assert time.monotonic() < give_up, "it never happened"
        time.sleep(0.05)


class House:
    def __init__(self, folder: Path, stack: ExitStack) -> None:
        self.home, self.stack = folder / "home", stack
        self.database = start_postgres(folder / "postgres", stack)
        self.db = stack.enter_context(psycopg.connect(self.database, autocommit=True))
        self.db.execute((HERE / "schema.sql").read_bytes())
        stack.callback(self.cli, "dev", "stop")
        [status] = self.cli("dev", "--detach", "--nodes", "3")
        self.network: str = status["network"]
        self.nodes: list[dict[str, Any]] = status["nodes"]
        self.urls: list[str] = [node["url"] for node in self.nodes]
        self.key = self.home / "keys/dev.key"

    def command(self, *args: str) -> list[str]:
        return [BINARY, *args, "--json", "--home", str(self.home), "--timeout", f"{PATIENCE_S}s"]

    def cli(self, *args: str, lines: str = "") -> list[Any]:
        printed = subprocess.check_output(self.command(*args), input=lines, text=True)
        return [json.loads(line) for line in printed.splitlines()]

    def create(self, numbers: range) -> list[str]:
        names = "".join(f"lot {number}\n" for number in numbers)
        return [made["ns"] for made in self.cli("ns", "create", "-", "--app", "house", lines=names)]

    def bid(self, lots: list[str]) -> list[tuple[str, int, str]]:
        """Bids once for each item, and returns what the receipts say."""

        async def bid_all() -> list[tuple[str, int, str]]:
            bids = [(lot, json.dumps({"bid": number}).ljust(64)) for number, lot in enumerate(lots)]
            seqs: list[int] = []
            async with keelway.AsyncClient(self.urls, self.network, key=keelway.Key.load(self.key)) as client:
                for at in range(0, len(bids), WRITES_IN_FLIGHT):
                    writes = [client.write(*bid) for bid in bids[at : at + WRITES_IN_FLIGHT]]
                    seqs += [saved.seq for saved in await asyncio.gather(*writes)]
            return [(lot, seq, data) for (lot, data), seq in zip(bids, seqs, strict=True)]

        return asyncio.run(bid_all())

    def start_worker(self, kind: str) -> subprocess.Popen[bytes]:
        example = [sys.executable, str(HERE / "settle.py"), self.network, str(self.key), *self.urls]
        pipe = self.command(
            *"pipe --app house --group settle --follow --lease 3s --to".split(), self.database
        )
        worker = subprocess.Popen(
            example if kind == "example" else pipe, env=os.environ | {"DATABASE_URL": self.database}
        )
        self.stack.enter_context(worker)
        self.stack.callback(worker.kill)
        return worker

    def lag(self) -> Any:
        return self.cli("pipe", "--app", "house", "--group", "settle", "--lag")[0]

    def count(self, query: str) -> int:
        [(count,)] = self.db.execute(f"select count(*) from ({query}) found".encode())
        return int(count)


def start_postgres(folder: Path, stack: ExitStack) -> str:
    """It listens only on a socket in its folder. It will not run as root."""
    programs = max(Path("/usr/lib/postgresql").glob("*/bin"))
    user = "postgres" if os.getuid() == 0 else None
    folder.mkdir()
    if user:
        folder.parent.chmod(0o711)
        shutil.chown(folder, user)

    def control(*args: str) -> None:
        subprocess.run(
            [programs / "pg_ctl", "--silent", "-D", folder, *args], user=user, cwd=folder, check=True
        )

    control("init", "-o", "--username=clerk --auth=trust --encoding=utf8 --locale=C --no-sync")
    control("start", "--log", "log", "-o", f"-c listen_addresses= -k {folder}")
    stack.callback(control, "stop", "--mode=immediate")
    return f"postgres://clerk@/postgres?host={folder}"


@contextmanager
def open_house() -> Iterator[House]:
    with TemporaryDirectory(prefix="keelway-settle-") as folder, ExitStack() as stack:
        yield House(Path(folder), stack)
