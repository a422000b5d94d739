#!/usr/bin/env python3
"""What the drill needs on its machines beside workloads/machines.py, whose plan it shares. README.md has the steps."""

import argparse
import json
import os
import shutil
import socket
import subprocess
import sys
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

MACHINES = Path(__file__).resolve().parents[2] / "workloads" / "machines.py"
OPERATOR_OF_MACHINE = (1, 1, 2, 3, 4, 5)
FIRST_PORT, ADMIN_OFFSET = 5000, 2
BLOCK = bytes(4096)
POLL_S = 0.5

Node = dict[str, Any]


def call(url: str, body: object = None, token: str = "") -> Any:
    """None if the node does not answer, or declines."""
    data = None if body is None else json.dumps(body).encode()
    try:
        headers = {"Content-Type": "application/json", "Authorization": f"Bearer {token}"}
        request = urllib.request.Request(url, data, headers)
        with urllib.request.urlopen(request, timeout=1) as answer:
            return json.load(answer)
    except (OSError, ValueError):
        return None


def seats(node: Node) -> Any:
    return call(f"http://{node['host']}:{node['port']}/v1/seats")


def planned(args: argparse.Namespace) -> list[Node]:
    return list(json.loads(args.plan.read_text()))


def plan(args: argparse.Namespace) -> None:
    """Two nodes on each of six machines, of which the first two share an operator."""
    new_key = [os.environ.get("KEELWAY_BIN", "keelway"), "key", "new", "--json"]
    keys = {k: json.loads(subprocess.check_output([*new_key, f"operator{k}"]))["key"] for k in {*OPERATOR_OF_MACHINE}}
    places = [place for place in zip(args.hosts, OPERATOR_OF_MACHINE, strict=True) for _ in range(2)]
    nodes = [
        {"name": f"node{at + 1}", "operator": f"operator{k}", "operator_key": keys[k]}
        | {"host": host, "site": f"site{k if args.sites else 1}", "port": FIRST_PORT + 3 * at}
        for at, (host, k) in enumerate(places)
    ]
    args.plan.write_text(json.dumps(nodes))


def boot(args: argparse.Namespace) -> None:
    """Unless this machine's nodes run, starts them as after a reboot, and prints what the control files kept."""
    first = next(node for node in planned(args) if node["host"] == args.host)
    with socket.socket() as probe:
        if probe.connect_ex(("127.0.0.1", first["port"] + ADMIN_OFFSET)) == 0:
            return
    kept = {path.name: path.stat().st_size for path in args.folder.glob("*.control")}
    print(json.dumps({"at": time.time(), **kept}), flush=True)
    shutil.rmtree(args.notes, ignore_errors=True)
    args.notes.mkdir()
    subprocess.run([MACHINES, "--plan", args.plan, "start", args.host, args.folder], check=True)
    subprocess.Popen([sys.executable, __file__, "control", args.folder], stdin=subprocess.DEVNULL)


def control(args: argparse.Namespace) -> None:
    """Appends to two new files and flushes one, to show that a power cut drops what was not flushed."""
    paths = [args.folder / f"{name}.control" for name in ("flushed", "unflushed")]
    for path in paths:
        path.unlink(missing_ok=True)
    flushed, unflushed = (path.open("xb", buffering=0) for path in paths)
    while True:
        flushed.write(BLOCK), unflushed.write(BLOCK)
        os.fsync(flushed.fileno())
        time.sleep(POLL_S)


def lead(args: argparse.Namespace) -> None:
    """Asks every committee that this machine leads to hand over to the operator's member."""
    nodes = planned(args)
    theirs = {answer["node"] for node in nodes if node["operator"] == args.operator and (answer := seats(node))}
    for node in nodes:
        if node["host"] == args.host and (answer := seats(node)) and answer["node"] not in theirs:
            for seat in answer["seats"]:
                if seat["leads"] and (heirs := theirs.intersection(seat["members"])):
                    body = {"committee": seat["committee"], "to": min(heirs)}
                    token = (args.folder / node["name"] / "data" / "admin.token").read_text()
                    call(f"http://127.0.0.1:{node['port'] + ADMIN_OFFSET}/transfer", body, token)


def watch(args: argparse.Namespace) -> None:
    """Prints each node's two hottest namespaces, which it leads, twice a second."""
    nodes = planned(args)
    with ThreadPoolExecutor(len(nodes)) as pool:
        while True:
            at, answers = time.time(), zip(nodes, pool.map(seats, nodes), strict=True)
            hottest = {node["name"]: answer["traffic"]["hottest"][:2] for node, answer in answers if answer}
            print(json.dumps({"at": at, **hottest}), flush=True)
            time.sleep(POLL_S)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--plan", type=Path, default=Path("plan.json"))
    commands, each = parser.add_subparsers(required=True), {}
    for run in (plan, boot, control, lead, watch):
        each[run] = commands.add_parser(run.__name__, help=run.__doc__)
        each[run].set_defaults(run=run)
    each[plan].add_argument("hosts", nargs=len(OPERATOR_OF_MACHINE), metavar="HOST")
    each[plan].add_argument("--sites", action="store_true", help="a site for each operator, and not one for all")
    for run in (boot, lead):
        each[run].add_argument("host", help="this machine, as the plan names it")
    for run in (boot, control, lead):
        each[run].add_argument("folder", type=Path)
    each[boot].add_argument("--notes", type=Path, required=True, help="the folder that `init` was given; it is emptied")
    each[lead].add_argument("operator")
    args = parser.parse_args()
    args.run(args)


if __name__ == "__main__":
    main()
