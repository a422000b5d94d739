"""The layout of a trial, and one machine's share of it: its folders, its processes and its way to the others."""

import argparse
import contextlib
import gzip
import json
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import TypeVar

from . import Failure, Json
from .meeting import Meeting
from .summary import RESULTS, summarize, violations

T = TypeVar("T")
Child = subprocess.Popen[str]

STEP_LIMIT_S = 30
PORT_LIMIT = 16_384
LOG_TAIL_BYTES = 20_000


@dataclass(frozen=True)
class Node:
    name: str
    machine: int
    host: str
    site: str
    client_port: int
    peer_port: int
    admin_port: int


def steps(text: str) -> str:
    if not re.fullmatch(r"[1-9]\d*:\d+(,[1-9]\d*:\d+)*", text):
        raise argparse.ArgumentTypeError("write whole numbers as SECONDS:RATE,SECONDS:RATE")
    return text


def label(text: str) -> str:
    if not re.fullmatch(r"\w[\w.-]*", text):
        raise argparse.ArgumentTypeError("use letters, digits, dots and dashes")
    return text


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--hosts", required=True, metavar="HOST=SITE,...", help="every machine, in the same order on each")
    add("--index", required=True, type=int, help="this machine's position in --hosts, from 0")
    add("--data", required=True, type=Path, help="a folder on the disk to measure")
    add("--out", required=True, type=Path, help="results and logs go to OUT/LABEL")
    add("--label", required=True, type=label)
    add("--nodes", type=int, default=5, help="on each machine")
    add("--steps", type=steps, default="8:40000,3:80000,9:40000", help="SECONDS:RATE, for all machines")
    add("--readers", type=int, default=20, help="full readers, dealt over the sites and machines")
    add("--listen", default="0.0.0.0", help="the address on which other machines reach this one")
    add("--base-port", type=int, default=5000, help="the meeting's port; each node takes three after it")


def retry(what: str, attempt: Callable[[], T]) -> T:
    deadline = time.monotonic() + STEP_LIMIT_S
    while True:
        try:
            return attempt()
        except (OSError, Failure) as error:
            if time.monotonic() > deadline:
                raise Failure(f"{what} did not succeed in {STEP_LIMIT_S} s: {error}") from error
        time.sleep(0.05)


def call(argv: Sequence[object], limit_s: float = STEP_LIMIT_S) -> str:
    words = list(map(str, argv))
    try:
        done = subprocess.run(words, capture_output=True, text=True, timeout=limit_s, check=False)
    except subprocess.TimeoutExpired as error:
        raise Failure(f"`{' '.join(words)[:200]}` took over {limit_s} s") from error
    if done.returncode != 0:
        raise Failure(f"`{' '.join(words)[:200]}` exited with {done.returncode}: {done.stderr[-400:]}")
    return done.stdout


class Machine:
    def __init__(self, args: argparse.Namespace) -> None:
        self.args, self.index, self.began = args, int(args.index), time.monotonic()
        places = [place.partition("=") for place in args.hosts.split(",")]
        self.hosts, self.sites = [host for host, _, _ in places], [site or "main" for _, _, site in places]
        self.seconds = sum(int(step.split(":")[0]) for step in args.steps.split(","))
        self.nodes = [self.node(machine, nth) for machine in range(len(places)) for nth in range(args.nodes)]
        self.own = [node for node in self.nodes if node.machine == self.index]
        if not self.own:
            raise Failure(f"--index must be below {len(places)}, and --nodes at least 1")
        if self.nodes[-1].admin_port >= PORT_LIMIT:
            raise Failure(f"ports would pass {PORT_LIMIT}: lower --base-port or --nodes")
        self.out = Path(args.out, args.label)
        self.children: dict[str, Child] = {}

    def node(self, machine: int, nth: int) -> Node:
        """Every node has ports of its own, so that one host can stand in for several."""
        port = self.args.base_port + 1 + 3 * (machine * self.args.nodes + nth)
        return Node(
            f"m{machine}n{nth}", machine, self.hosts[machine], self.sites[machine], *range(port, port + 3)
        )

    def share(self, count: int) -> int:
        """This machine's share when `count` things are dealt to the sites in turn."""
        turns = sorted(range(len(self.sites)), key=lambda at: self.sites[:at].count(self.sites[at]))
        return len(range(turns.index(self.index), count, len(turns)))

    @contextlib.contextmanager
    def joined(self) -> Iterator[None]:
        """Meets the other machines. Afterwards it ends every child, keeps the logs' ends and deletes the data."""
        args = self.args
        with Meeting(self.hosts, self.index, args.label, args.listen, args.base_port) as self.meeting:
            self.out.mkdir(parents=True, exist_ok=True)
            args.data.mkdir(parents=True, exist_ok=True)
            self.data = Path(tempfile.mkdtemp(prefix=f"{args.label}-", dir=args.data)).resolve()
            self.memory = Path(tempfile.mkdtemp(prefix="trial-", dir="/dev/shm"))
            try:
                yield
            finally:
                for child in self.children.values():
                    child.kill()
                for child in self.children.values():
                    child.wait()
                logs = [f"== {name}\n{self.log(name, LOG_TAIL_BYTES)}\n" for name in self.children]
                (self.out / f"machine{self.index}.log.gz").write_bytes(gzip.compress("".join(logs).encode()))
                shutil.rmtree(self.data)
                shutil.rmtree(self.memory)

    def spawn(self, name: str, argv: Sequence[object], stdin: int = subprocess.DEVNULL) -> Child:
        """The child dies with this process. Call it on the main thread, since the kernel watches the thread."""
        with (self.data / f"{name}.log").open("w") as log:
            words = ["setpriv", "--pdeathsig", "KILL", *map(str, argv)]
            self.children[name] = subprocess.Popen(words, text=True, stdin=stdin, stdout=log, stderr=log)
        return self.children[name]

    def log(self, name: str, size: int = 400) -> str:
        return (self.data / f"{name}.log").read_bytes()[-size:].decode(errors="replace").strip()

    def output(self, name: str, limit_s: float) -> Json:
        """Waits for a child whose last line is a JSON object."""
        try:
            if self.children[name].wait(limit_s) != 0:
                raise Failure(f"{name} exited with {self.children[name].returncode}: {self.log(name)}")
        except subprocess.TimeoutExpired as error:
            raise Failure(f"{name} is {limit_s:.0f} s overdue: {self.log(name)}") from error
        return dict(json.loads((self.data / f"{name}.log").read_text().splitlines()[-1]))

    def hand_in(self, result: Json, limit_s: float) -> bool:
        """The first machine saves and prints the merged result. Returns whether every promise was kept."""
        place = {"host": self.hosts[self.index], "site": self.sites[self.index]}
        machines = self.meeting.hand_in(place | result, limit_s)
        if self.index != 0:
            return not result.get("violations")
        trial = {"args": vars(self.args), "machines": machines}
        (self.out / RESULTS).write_bytes(gzip.compress(json.dumps(trial, default=str).encode(), 3))
        summary = summarize(trial)
        (self.out / "summary.txt").write_text(summary + "\n")
        print(summary, flush=True)
        return not violations(machines)


def run(args: argparse.Namespace, trial: Callable[[Machine], bool]) -> None:
    """Exits with 1 if the trial could not be run, and with 6 if a promise was broken."""
    for number in (signal.SIGTERM, signal.SIGHUP):
        signal.signal(number, lambda *_: sys.exit("stopped by a signal"))
    try:
        machine = Machine(args)
        with machine.joined():
            is_sound = trial(machine)
    except (Failure, OSError) as error:
        sys.exit(f"== {args.label} FAILED: {error}")
    sys.exit(0 if is_sound else 6)
