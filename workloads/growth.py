#!/usr/bin/env python3
"""Measures what ten times the data does to a write's wait, a node's memory and its start.

It fills four networks of three nodes on this machine: 400,000 and 4 million namespaces, and 1 and
10 million entries in one namespace. Every node holds everything. The two sizes then take turns, so
that a host whose speed drifts treats them alike. docs/benchmarks.md explains the rows.
"""

import argparse
import json
import shutil
import subprocess
import sys
import time
import tomllib
import urllib.request
from collections import defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path
from statistics import median
from typing import Any

SIZES = {"namespaces": (400_000, 4_000_000), "entries": (1_000_000, 10_000_000)}
# Beside the one long namespace, for the cold writes.
FEW_NAMESPACES = 50_000
WRITES_PER_S = 2_000
ROUND_S = 5
LIGHT_WRITES_PER_S = 100
# A node holds a write's ID until its deadline. That memory follows the fill's speed, not the size.
SETTLE_S = 33
# How long a node runs before it may be killed again.
UP_S = 0.2
PATIENCE_S = 60
POLL_S = 0.0005


def say(text: str) -> None:
    print(time.strftime("%T"), text, file=sys.stderr, flush=True)


def wait_until(done: Callable[[], object], what: str) -> float:
    """Returns the moment at which `done` held."""
    limit = time.monotonic() + PATIENCE_S
    while not done():
        if time.monotonic() > limit:
            raise SystemExit(f"waited {PATIENCE_S} s for {what}")
        time.sleep(POLL_S)
    return time.monotonic()


def stream(to: str, rate: float, gateways: int = 1) -> str:
    """A section of a workload. Its name seeds its picks, so each has other cold namespaces."""
    lines = [f'name = "{to}-{time.time_ns()}"', f'to = "{to}"', f"rate = {rate}", f"gateways = {gateways}"]
    return "\n".join([*lines, 'pick_namespaces = "uniform"'])


class Node:
    def __init__(self, binary: Path, folder: Path) -> None:
        self.binary, self.folder = binary, folder
        self.config = tomllib.loads((folder / "node.toml").read_text())
        self.url = f"http://{self.config['clients']['listen']}"
        self.start()

    def start(self) -> None:
        command = [self.binary, "node", "run", "--config", self.folder / "node.toml"]
        with (self.folder / "node.log").open("a") as log:
            self.process = subprocess.Popen(
                list(map(str, command)), stdin=subprocess.DEVNULL, stdout=log, stderr=log
            )

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()

    def status(self) -> dict[str, Any]:
        """Empty while the node does not listen."""
        try:
            with urllib.request.urlopen(f"http://{self.config['admin']['listen']}/status") as answer:
                return dict(json.load(answer))
        except OSError:
            return {}

    def is_ready(self) -> bool:
        return bool(self.status().get("ready"))

    def indexes(self, which: str) -> dict[str, int]:
        return {replica["committee"]: replica[which] for replica in self.status()["replicas"]}

    def resident_mib(self) -> float:
        lines = Path(f"/proc/{self.process.pid}/status").read_text().splitlines()
        return next(int(line.split()[1]) for line in lines if line.startswith("VmRSS:")) / 1024


class Network:
    def __init__(self, binary: Path, data: Path, axis: str, size: int, scale: float) -> None:
        self.binary, self.axis, self.size, self.scale = binary, axis, round(size * scale), scale
        self.home = data / f"{axis}-{self.size}"
        self.filled = self.home / "filled"
        self.nodes: list[Node] = []
        self.figures: dict[str, list[float]] = defaultdict(list)

    def command(self, *args: object) -> list[str]:
        return list(map(str, [self.binary, "--home", self.home, *args]))

    def run(self, *args: object) -> str:
        done = subprocess.run(self.command(*args), capture_output=True, text=True, check=False)
        if done.returncode != 0:
            raise SystemExit(f"{self.home.name}: exit {done.returncode}\n{done.stdout}{done.stderr}")
        return done.stdout

    @contextmanager
    def running(self, keep: bool) -> Iterator[None]:
        if not self.filled.exists():
            self.home.mkdir(parents=True)
            self.run("dev", "--nodes", 3, "--detach")
            self.run("dev", "stop")
        try:
            for folder in sorted(self.home.glob("dev/node*")):
                self.nodes.append(Node(self.binary, folder))
            wait_until(lambda: all(node.is_ready() for node in self.nodes), "the nodes to be ready")
            yield
        finally:
            for node in self.nodes:
                node.kill()
            if not (keep and self.filled.exists()):
                for folder in {self.home, *(node.config["notes"] for node in self.nodes)}:
                    shutil.rmtree(folder)

    def bench(self, setup: str, seconds: int, *streams: str) -> list[object]:
        """The arguments for a load, with those groups of namespaces that its streams name."""
        few = round(FEW_NAMESPACES * self.scale)
        namespaces, entries = (self.size, 0) if self.axis == "namespaces" else (few, self.size)
        groups = {
            "quiet": f"count = {namespaces}\napps = {min(namespaces, 3_000)}",
            "busy": f"entries = {entries}",
            # A timed run ends by auditing each log that it wrote, which would take minutes for the long one.
            "short": 'made = "at-first-write"',
        }
        named = [name for name in groups if any(f'to = "{name}"' in text for text in streams)]
        file = self.home / "workload.toml"
        file.write_text(
            f"seconds = {seconds}\nwarm_up = 1\n"
            + "".join(f'[[namespaces]]\nname = "{name}"\n{groups[name]}\n' for name in named)
            + "".join(f"[[writes]]\n{text}\n" for text in streams)
        )
        urls = ",".join(node.url for node in self.nodes)
        return ["bench", file, "--url", urls, "--seed", 1, "--setup", setup, "--json"]

    def fill(self) -> None:
        if not self.filled.exists():
            self.run(*self.bench("only", 1, stream("quiet", 1), stream("busy", 1)))
            self.filled.touch()
            say(f"{self.home.name} is filled")

    def settle(self, seconds: float) -> None:
        time.sleep(max(0, self.filled.stat().st_mtime + seconds - time.time()))

    def time_writes(self) -> None:
        rate = max(10, WRITES_PER_S * self.scale)
        report = json.loads(
            self.run(*self.bench("done", ROUND_S, stream("quiet", rate), stream("short", rate)))
        )
        for kind, measured in zip(("cold", "warm"), report["streams"], strict=True):
            for name, field in (("p50", "p50"), ("p99", "p99"), ("p99.9", "p999")):
                self.figures[f"{kind} write, {name}, ms"].append(measured["ack_ms"][field])

    def weigh(self, when: str) -> None:
        self.figures[f"memory {when}, MiB"] += [node.resident_mib() for node in self.nodes]

    @contextmanager
    def lightly_loaded(self) -> Iterator[None]:
        def applied() -> int:
            return int(self.nodes[0].status()["counters"]["entries_applied"])

        writes = stream("busy", LIGHT_WRITES_PER_S, gateways=0)
        command, before = self.command(*self.bench("done", 10 * PATIENCE_S, writes)), applied()
        with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as load:
            try:
                wait_until(lambda: applied() > before + 10, "the light load to begin")
                yield
                if load.poll() is not None:
                    raise SystemExit(f"{self.home.name}: the light load ended early")
            finally:
                load.kill()

    def time_start(self, when: str) -> None:
        *others, node = self.nodes
        node.kill()
        commits = [other.indexes("commit") for other in others]

        def is_level() -> bool:
            applied = node.indexes("applied")
            return all(applied[name] >= index for commit in commits for name, index in commit.items())

        began = time.monotonic()
        node.start()
        for name, done in (("listening", node.status), ("ready", node.is_ready), ("level", is_level)):
            ended = wait_until(done, f"a node to be {name}")
            self.figures[f"start {when}, {name}, ms"].append(1000 * (ended - began))
        time.sleep(UP_S)
        self.figures[f"memory after a start {when}, MiB"].append(node.resident_mib())


def time_starts(pair: list[Network], when: str, starts: int) -> None:
    say(f"{pair[0].axis}: starts {when}")
    for network in starts * pair:
        network.time_start(when)


def report(small: Network, large: Network) -> None:
    def cell(values: list[float]) -> str:
        return f"{median(values):.1f} ({min(values):.1f} to {max(values):.1f})"

    print(f"\n| Median (range) | {small.size:,} {small.axis} | {large.size:,} | Change |\n|---|---|---|---|")
    for name, values in small.figures.items():
        change = median(large.figures[name]) / median(values) - 1
        print(f"| {name} | {cell(values)} | {cell(large.figures[name])} | {change:+.0%} |")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=lambda text: Path(text).resolve(), help="a release build of keelway")
    parser.add_argument("data", type=lambda text: Path(text).resolve(), help="a folder with 25 GB free")
    parser.add_argument("--axis", choices=SIZES, help="only this one")
    parser.add_argument("--rounds", type=int, default=3, help=f"of {ROUND_S} s of writes, for each size")
    parser.add_argument("--starts", type=int, default=11, help="at rest, and again under load")
    parser.add_argument("--settle", type=float, default=SETTLE_S, help="seconds of rest after a fill")
    parser.add_argument("--scale", type=float, default=1, help="multiplies the sizes and the rate")
    parser.add_argument("--keep", action="store_true", help="leave the data, for another run to use")
    args = parser.parse_args()

    pairs = [
        [Network(args.binary, args.data, axis, size, args.scale) for size in sizes]
        for axis, sizes in SIZES.items()
        if args.axis in (None, axis)
    ]
    networks = [network for pair in pairs for network in pair]
    with ExitStack() as stack:
        for network in networks:
            stack.enter_context(network.running(args.keep))
        with ThreadPoolExecutor() as pool:
            list(pool.map(Network.fill, networks))
        for pair in pairs if args.rounds else []:
            say(f"{pair[0].axis}: writes")
            for network in pair:
                network.settle(args.settle)
            for network in args.rounds * pair:
                network.time_writes()
            for network in pair:
                network.weigh("after the writes")
        for pair in pairs if args.starts else []:
            for network in pair:
                network.settle(args.settle)
            time_starts(pair, "at rest", args.starts)
            with pair[0].lightly_loaded(), pair[1].lightly_loaded():
                time_starts(pair, "under load", args.starts)
    for pair in pairs:
        report(*pair)


if __name__ == "__main__":
    main()
