#!/usr/bin/env python3
"""Times one ordered writer through each client, on a network of three local nodes. Prints lines a second.

It needs a release build, `npm ci` in sdk/typescript, and the Python package in this interpreter.
"""

import argparse
import json
import os
import re
import subprocess
import sys
import time
from http.client import HTTPConnection
from pathlib import Path
from tempfile import TemporaryDirectory

ROOT = Path(__file__).resolve().parent.parent
BINARY = os.environ.get("KEELWAY_BIN", str(ROOT / "target/release/keelway"))
PROXY_WRITES, PROXY_BYTES = 10_000, 4_000_000


def output(*command: object) -> str:
    return subprocess.check_output([str(part) for part in command], text=True)


class Run:
    def __init__(self, home: Path, count: int, size: int, batches: bool) -> None:
        self.home, self.count, self.size = home, count, size
        self.batches = ["batches"] * batches
        self.network = json.loads(output(BINARY, "dev", "--detach", "--json"))

    def create(self, name: str) -> str:
        output(BINARY, "ns", "create", name, *(f"--{flag}" for flag in self.batches))
        return name

    def cli(self) -> float:
        lines, results = self.home / "lines", self.home / "results"
        lines.write_bytes((b"x" * self.size + b"\n") * self.count)
        command = [BINARY, "write", self.create("cli"), "--lines"]
        with lines.open() as source, results.open("w") as sink:
            start = time.perf_counter()
            subprocess.run(command, stdin=source, stdout=sink, check=True)
            took = time.perf_counter() - start
        assert results.read_text().count("saved at") == self.count
        return self.count / took

    def python(self) -> float:
        script, url = ROOT / "sdk/python/examples/speed.py", self.network["nodes"][0]["url"]
        told = output(
            sys.executable, script, url, self.network["network"], self.count, self.size, *self.batches
        )
        return float(re.findall(r"(\d+) a second", told)[0])

    def typescript(self) -> float:
        script = ROOT / "sdk/typescript/dist/examples/speed.js"
        return float(output("node", script, self.count, self.size, *self.batches).split()[0])

    def proxy(self) -> float:
        """One caller, which waits for each call's answer."""
        path, each = f"/v1/ns/{self.create('proxy')}/batch", min(PROXY_WRITES, PROXY_BYTES // self.size)
        body, calls = json.dumps({"writes": [{"data": "x" * self.size}] * each}), max(1, self.count // each)
        with subprocess.Popen([BINARY, "proxy", "--json"], stdout=subprocess.PIPE) as proxy:
            try:
                assert proxy.stdout
                told = json.loads(proxy.stdout.readline())
                http, start = HTTPConnection(told["url"].removeprefix("http://")), time.perf_counter()
                for _ in range(calls):
                    http.request("POST", path, body, {"Authorization": f"Bearer {told['token']}"})
                    assert http.getresponse().read().count(b'"saved"') == each
                return calls * each / (time.perf_counter() - start)
            finally:
                proxy.terminate()


def main() -> None:
    clients = ["cli", "python", "typescript", "proxy"]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--count", type=int, default=2_000_000)
    parser.add_argument("--payload", type=int, default=100, help="bytes")
    parser.add_argument("--singly", action="store_true", help="leave batches off")
    parser.add_argument("--only", nargs="+", choices=clients, default=clients)
    args = parser.parse_args()
    with TemporaryDirectory() as home:
        os.environ["KEELWAY_HOME"] = home
        try:
            run = Run(Path(home), args.count, args.payload, not args.singly)
            rates = {name: round(getattr(run, name)()) for name in args.only}
        finally:
            output(BINARY, "dev", "stop")
    print(json.dumps({"payload": args.payload, "batches": not args.singly, **rates}))


if __name__ == "__main__":
    main()
