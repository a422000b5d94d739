#!/usr/bin/env python3
"""Compares what each write costs the nodes of two builds, by role, and exits 1 if a count has grown.

    workloads/counts.py OLD NEW -- auction --rate 10000 --seconds 4

The builds take turns at `keelway bench` with the arguments after `--`. A busy host makes larger
batches, and so smaller counts. It needs Linux, `perf`, and the right to count system calls, which root has.
"""

import argparse
import json
import os
import signal
import subprocess
import sys
import tomllib
import urllib.request
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from statistics import median
from tempfile import TemporaryFile

EVENTS = {"task-clock": "µs", "raw_syscalls:sys_enter": "system calls", "context-switches": "switches"}
METRICS = {"flushes": "flushes", "peer_sent_messages": "messages"}
COUNTS = [*EVENTS.values(), *METRICS.values()]
ROLES = ["leader", "members", "gateways", "readers", "idle", "all"]
# A role's growth is ignored below this share of the whole network's count.
LEAST_SHARE = 0.03
HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))

# For each role and count, its amount for each write. The count "nodes" is how many had the role.
Costs = defaultdict[tuple[str, str], float]


class Meter:
    """Counts what one node does from now on."""

    def __init__(self, pid: str, config: str, stack: ExitStack) -> None:
        self.url = f"http://{tomllib.loads(Path(config).read_text())['admin']['listen']}/metrics"
        # perf counts for as long as `cat` runs, whose echo says that it has begun.
        command = ["perf", "stat", "-j", "-e", ",".join(EVENTS), "-p", pid, "cat"]
        pipe = subprocess.PIPE
        self.perf = subprocess.Popen(command, stdin=pipe, stdout=pipe, stderr=pipe, text=True)
        stack.enter_context(self.perf)
        assert self.perf.stdout
        print(file=self.perf.stdin, flush=True)
        if not self.perf.stdout.readline():
            raise OSError(f"perf cannot count: {self.perf.communicate()[1]}")
        self.before = self.metrics()

    def metrics(self) -> Counter[str]:
        with HTTP.open(self.url, timeout=10) as page:
            lines = (
                line.removeprefix("keelway_").partition("_total ")
                for line in page.read().decode().splitlines()
            )
            return Counter({name: int(value) for name, _, value in lines if value.isdigit()})

    def end(self) -> Counter[str]:
        counts = self.metrics() - self.before
        for metric, name in METRICS.items():
            counts[name] = counts[metric]
        for event in map(json.loads, self.perf.communicate()[1].splitlines()):
            # perf says this of a process that never ran.
            if event["counter-value"] != "<not counted>":
                scale = 1000 if event["unit"] == "msec" else 1
                counts[EVENTS[event["event"]]] = round(float(event["counter-value"]) * scale)
        return counts


def nodes_of(bench: int) -> dict[str, str]:
    """The settings file of each node that the benchmark has started, by its process ID."""
    lists = Path(f"/proc/{bench}/task").glob("*/children")
    pids = [pid for children in lists for pid in children.read_text().split()]
    commands = {pid: Path(f"/proc/{pid}/cmdline").read_text().split("\0") for pid in pids}
    return {pid: words[words.index("--config") + 1] for pid, words in commands.items() if "--config" in words}


def role(node: Counter[str], writes: int) -> str:
    """The first role that fits what a node has done."""
    if 2 * node["writes_accepted"] > writes:
        return "leader"
    if 100 * node["entries_applied"] > writes:
        return "members"
    # It has received something of every write, and far more than the answers to its own requests.
    if node["peer_received_bytes"] > max(64 * writes, 4096 * node["requests"]):
        return "readers"
    return "gateways" if node["requests"] else "idle"


def measure(build: Path, workload: list[str]) -> Costs:
    """Runs the workload once, and counts from before the warm-up to the last answer."""
    command = [str(build.absolute()), "bench", *workload, "--stages", "--json"]
    meters: list[Meter] = []
    nodes: list[Counter[str]] = []
    with TemporaryFile() as out, ExitStack() as stack, ThreadPoolExecutor(32) as pool:
        bench = stack.enter_context(subprocess.Popen(command, stdout=out, stderr=subprocess.PIPE, text=True))
        stack.callback(bench.send_signal, signal.SIGCONT)
        stack.callback(bench.terminate)
        line = ""
        for line in bench.stderr or []:
            stage = line.strip().partition(" ")[2]
            if stage == "signing":
                meters = list(
                    pool.map(lambda node: Meter(node[0], node[1], stack), nodes_of(bench.pid).items())
                )
            elif stage == "waiting for readers":
                # Its final read is no part of the load, and it stops the nodes after that.
                bench.send_signal(signal.SIGSTOP)
                nodes = list(pool.map(Meter.end, meters))
                bench.send_signal(signal.SIGCONT)
        code = bench.wait()
        out.seek(0)
        report = json.loads(out.read() or "{}")
    writes = sum(node["writes_accepted"] for node in nodes)
    if code or not writes:
        why = report["missed"] + report["checked"]["examples"] if report else line.strip()
        raise OSError(f"{build} bench exited {code} after {writes} writes: {why}")
    costs: Costs = defaultdict(float)
    for node in nodes:
        for group in (role(node, writes), "all"):
            costs[group, "nodes"] += 1
            for name in COUNTS:
                costs[group, name] += node[name] / writes
    waits = [f"{name} p50 {report[name]['p50']} p99 {report[name]['p99']}" for name in ("ack_ms", "read_ms")]
    print(f"{build}: {writes} writes, {costs['all', 'µs']:.0f} µs each", *waits, sep=", ", flush=True)
    return costs


def compare(old: list[Costs], new: list[Costs], tolerance: float) -> list[str]:
    """Prints the medians side by side, and returns the counts that have grown."""
    grown = []
    print(f"{'':9}", *(f"{name:>18}" for name in ["nodes", *COUNTS]))
    for group in (group for group in ROLES if any(run[group, "nodes"] for run in old + new)):
        cells = []
        for name in ["nodes", *COUNTS]:
            before, after = (median(run[group, name] for run in runs) for runs in (old, new))
            slack = max(tolerance * before, LEAST_SHARE * median(run["all", name] for run in old))
            is_steady = min(run[group, name] for run in new) > max(run[group, name] for run in old)
            if name in COUNTS and after > before + slack and is_steady:
                grown.append(f"{name} of {group}")
            digits = 0 if name in ("nodes", "µs") else 3
            cells.append(f"{before:.{digits}f} → {after:.{digits}f}")
        print(f"{group:9}", *(f"{cell:>18}" for cell in cells))
    return grown


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument(
        "--runs", type=int, choices=range(1, 10), default=3, help="of each build (default: 3)"
    )
    parser.add_argument(
        "--tolerance", type=float, default=15, help="the growth that passes, in percent (default: 15)"
    )
    parser.add_argument("old", type=Path)
    parser.add_argument("new", type=Path)
    parser.add_argument(
        "workload", nargs="+", help="the arguments of `keelway bench`, with no fault that stops a node"
    )
    args = parser.parse_args()
    os.environ["LC_NUMERIC"] = "C"
    try:
        runs = [measure(build, args.workload) for build in [args.old, args.new] * args.runs]
    except OSError as error:
        print(f"cannot compare: {error}", file=sys.stderr)
        return 2
    grown = compare(runs[::2], runs[1::2], args.tolerance / 100)
    print(f"These have grown: {', '.join(grown)}." if grown else "No count has grown.")
    return int(bool(grown))


if __name__ == "__main__":
    sys.exit(main())
