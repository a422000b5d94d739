#!/usr/bin/env python3
"""Runs one test network over several Linux machines, with many node processes on each.

It only calls the operators' own commands. Every machine works out its share from the same plan, so
nothing but public files travels. docs/benchmarks.md has the steps.
"""

import argparse
import json
import os
import signal
import subprocess
import time
import urllib.request
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, dataclass
from pathlib import Path

# Each node has ports of its own, so that one machine can stand in for several.
FIRST_PORT = 5_000
# One load machine speaks for thousands of clients.
CONNECTIONS_PER_ADDRESS = 16_000
# The machines share a private network, and the loads that misbehave on purpose speak no TLS.
CLEAR_TEXT = {"KEELWAY_CLEAR_TEXT": "true"}


@dataclass
class Node:
    name: str
    operator: str
    operator_key: str
    host: str
    site: str
    # Clients'. Peers have the next, and the admin port the one after.
    port: int


def keelway(*args: object) -> str:
    command = [os.environ.get("KEELWAY_BIN", "keelway"), *map(str, args)]
    done = subprocess.run(command, capture_output=True, text=True, check=False, env=os.environ | CLEAR_TEXT)
    if done.returncode != 0:
        raise SystemExit(done.stderr)
    return done.stdout


def plan(args: argparse.Namespace) -> None:
    """Makes the operators' keys, and shares the nodes out as `keelway dev` does."""
    names = [f"operator{k + 1}" for k in range(args.operators)]
    keys = [json.loads(keelway("key", "new", name, "--json"))["key"] for name in names]
    held, nodes = [0] * args.operators, []
    for at in range(args.nodes):
        k = min(range(args.operators), key=lambda k: held[k] ** 2 * (k + 1))
        held[k] += 1
        host, _, site = args.hosts[at % len(args.hosts)].partition("=")
        port = FIRST_PORT + 3 * at
        nodes.append(Node(f"node{at + 1}", names[k], keys[k], host, site or "site1", port))
    args.plan.write_text(json.dumps([asdict(node) for node in nodes]))


def planned(args: argparse.Namespace) -> list[Node]:
    return [Node(**node) for node in json.loads(args.plan.read_text())]


def local(args: argparse.Namespace) -> list[Node]:
    nodes = [node for node in planned(args) if node.host == args.host]
    return [node for node in nodes if not args.only or {node.name, node.operator} & set(args.only)]


def running(args: argparse.Namespace) -> list[int]:
    """A pid counts only while its process still runs this node's settings."""
    pids = []
    for node in local(args):
        folder = args.folder / node.name
        try:
            pid = int((folder / "node.pid").read_text())
            if bytes(folder / "node.toml") in Path(f"/proc/{pid}/cmdline").read_bytes():
                pids.append(pid)
        except FileNotFoundError:
            continue
    return pids


def init(args: argparse.Namespace) -> None:
    def one(node: Node) -> None:
        folder = args.folder / node.name
        folder.mkdir(parents=True)
        (folder / "node.toml").write_text(
            f"[clients]\nmax_connections_per_address = {CONNECTIONS_PER_ADDRESS}\n"
        )
        flags = {
            "config": folder / "node.toml",
            "notes": args.notes,
            "name": node.name,
            "site": node.site,
            "operator": node.operator_key,
            "operator-name": node.operator,
            "clients-listen": f"{args.listen}:{node.port}",
            "clients-advertise": f"http://{node.host}:{node.port}",
            "peers-listen": f"{args.listen}:{node.port + 1}",
            "peers-advertise": f"{node.host}:{node.port + 1}",
            "admin-listen": f"127.0.0.1:{node.port + 2}",
        }
        keelway("node", "init", *(f"--{flag}={value}" for flag, value in flags.items()))
        (args.cards / f"{node.name}.toml").write_bytes((folder / "card.toml").read_bytes())

    args.cards.mkdir(parents=True, exist_ok=True)
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(one, local(args)))


def start(args: argparse.Namespace) -> None:
    for node in local(args):
        folder = args.folder / node.name
        (folder / "network.bin").write_bytes(args.network_file.read_bytes())
        command = [os.environ.get("KEELWAY_BIN", "keelway"), "node", "run", "--config"]
        with (folder / "node.log").open("a") as log:
            child = subprocess.Popen(
                [*command, folder / "node.toml"], stdin=subprocess.DEVNULL, stdout=log, stderr=log
            )
        (folder / "node.pid").write_text(str(child.pid))


def kill(args: argparse.Namespace) -> None:
    pids = running(args)
    for pid in pids:
        os.kill(pid, signal.SIGKILL)
    print(json.dumps({"killed": len(pids), "at": time.time()}))


def usage(args: argparse.Namespace) -> None:
    def cpu_s(pid: int) -> float:
        # The process's CPU clock counts nanoseconds, where /proc counts ticks.
        return time.clock_gettime((~pid << 3) | 2)

    def mib(pid: int, field: str) -> float:
        lines = Path(f"/proc/{pid}/smaps_rollup").read_text().splitlines()
        return next(int(line.split()[1]) for line in lines if line.startswith(field)) / 1024

    pids = running(args)
    before = sum(map(cpu_s, pids))
    time.sleep(args.seconds)
    report = {"nodes": len(pids), "cores": (sum(map(cpu_s, pids)) - before) / args.seconds}
    resident = [mib(pid, "Rss:") for pid in pids]
    report |= {"resident_mib": sum(resident), "most_resident_mib": max(resident, default=0)}
    report["proportional_mib"] = sum(mib(pid, "Pss:") for pid in pids)
    print(json.dumps({name: round(value, 4) for name, value in report.items()}))


def leaders(args: argparse.Namespace) -> None:
    """Adds up why this machine's nodes became leaders, since each of them started."""
    counts: Counter[str] = Counter()
    for node in local(args):
        try:
            with urllib.request.urlopen(f"http://127.0.0.1:{node.port + 2}/status", timeout=10) as answer:
                changes = json.load(answer)["leader_changes"]
        except OSError:
            counts["nodes that did not answer"] += 1
            continue
        for kind in ("elections", "handovers"):
            counts.update({f"{kind} because {cause}": count for cause, count in changes[kind].items()})
    print(json.dumps(counts))


def urls(args: argparse.Namespace) -> None:
    nodes = [node for node in planned(args) if args.site in (None, node.site)]
    print(",".join(f"{args.scheme}://{node.host}:{node.port}" for node in nodes))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--plan", type=Path, default=Path("plan.json"))
    commands = parser.add_subparsers(required=True)
    each = {}
    for run in (plan, urls, init, start, kill, usage, leaders):
        each[run] = commands.add_parser(run.__name__)
        each[run].set_defaults(run=run)
    each[plan].add_argument("--nodes", type=int, required=True)
    each[plan].add_argument("--operators", type=int, required=True)
    each[plan].add_argument("hosts", nargs="+", metavar="HOST[=SITE]")
    for run in (init, start, kill, usage, leaders):
        each[run].add_argument("host", help="this machine, as the plan names it")
        each[run].add_argument("folder", type=lambda text: Path(text).resolve())
        each[run].add_argument("--only", nargs="+", metavar="NODE|OPERATOR")
    each[urls].add_argument("--site", help="only this site's nodes")
    each[urls].add_argument("--scheme", choices=["http", "https"], default="http")
    each[init].add_argument("--cards", type=Path, default=Path("cards"))
    each[init].add_argument("--listen", default="0.0.0.0")
    each[init].add_argument("--notes", type=Path, default=Path("/dev/shm"))
    each[start].add_argument("--network-file", type=Path, default=Path("network.bin"))
    each[usage].add_argument("--seconds", type=float, default=30)
    args = parser.parse_args()
    args.run(args)


if __name__ == "__main__":
    main()
