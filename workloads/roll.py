#!/usr/bin/env python3
"""Measures how long bids wait during a rolling upgrade, and during a failover of the same network.

    workloads/roll.py OLD NEW -- --rate 40000 --seconds 40

Each scene gets a new network of the binary OLD, and `keelway bench auction` with the arguments after `--`.
`roll` takes every node to NEW, back to OLD and to NEW again, and raises the version. `kill` and `freeze` hit
the auction's leader. NEW needs only `node run`: `cargo test --release -p keelway --test upgrade --no-run`
names one that speaks the next version. It exits with 1 if a promise breaks, or if in a roll a bid is not
saved, its writer or a reader waits over 500 ms for it, or NEW has no later version to raise.
"""

import argparse
import json
import os
import signal
import subprocess
import time
import urllib.request
from collections.abc import Callable
from contextlib import ExitStack, suppress
from pathlib import Path
from tempfile import TemporaryDirectory, TemporaryFile
from typing import Any

SCENES = ["calm", "roll", "kill", "freeze"]
PATIENCE_S = 60
LONGEST_WAIT_MS = 500
HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def wait_until(what: str, is_so: Callable[[], object]) -> None:
    end = time.monotonic() + PATIENCE_S
    while time.monotonic() < end:
        with suppress(OSError, subprocess.CalledProcessError):
            if is_so():
                return
        time.sleep(0.05)
    raise TimeoutError(what)


class Network:
    def __init__(self, old: Path, nodes: int, stack: ExitStack) -> None:
        self.old, self.stack = old, stack
        self.steps: list[tuple[float, str]] = []
        self.home = Path(stack.enter_context(TemporaryDirectory()))
        stack.callback(self.keelway, "dev", "stop")
        self.keelway("dev", "--detach", "--nodes", str(nodes))
        self.nodes = json.loads(self.keelway("dev", "status"))["nodes"]
        self.keelway("dev", "stop")
        (self.home / "keys/steward.key").hardlink_to(self.home / "dev/keys/steward.key")
        self.processes = [self.start(at, old) for at in range(nodes)]
        wait_until("the start", lambda: self.keelway("status"))

    def command(self, *words: str) -> list[str | Path]:
        return [self.old, "--home", self.home, "--json", *words]

    def keelway(self, *words: str) -> bytes:
        return subprocess.run(self.command(*words), capture_output=True, check=True).stdout

    def config(self, at: int) -> Path:
        return Path(self.nodes[at]["data"]).with_name("node.toml")

    def start(self, at: int, binary: Path) -> subprocess.Popen[bytes]:
        config = self.config(at)
        with open(self.nodes[at]["log"], "a") as log:
            node = subprocess.Popen([binary, "node", "run", "--config", config], stdout=log, stderr=log)
        self.stack.callback(self.stack.enter_context(node).kill)
        return node

    def status(self, at: int) -> Any:
        with HTTP.open(f"{self.nodes[at]['admin']}/status", timeout=PATIENCE_S) as page:
            return json.load(page)

    def note(self, step: str) -> None:
        self.steps.append((time.monotonic(), step))

    def install(self, at: int, binary: Path) -> None:
        asking = ["node", "ok-to-stop", self.nodes[at]["name"], "--config", str(self.config(at))]
        wait_until("leave to stop", lambda: self.keelway(*asking))
        seats = self.status(at)["replicas"]
        leads = sum(seat["leads"] for seat in seats)
        self.note(f"{self.nodes[at]['name']} stops ({len(seats)} seats, {leads} leads)")
        self.processes[at].terminate()
        self.processes[at].wait()
        self.note("it starts as " + ("OLD" if binary == self.old else "NEW"))
        self.processes[at] = self.start(at, binary)
        wait_until("a restart", lambda: self.status(at)["ready"])

    def use(self, feature: str, new: Path) -> subprocess.CompletedProcess[str]:
        script = f'keelway() {{ "$0" --home "$HOME" --json "$@"; }}; {feature}'
        env = {**os.environ, "HOME": str(self.home)}
        return subprocess.run(
            ["bash", "-c", script, new], env=env, capture_output=True, text=True, check=False
        )

    def roll(self, new: Path, feature: str | None) -> int | None:
        """Returns the version to which the network was raised."""
        for binary in [new, self.old, new]:
            for at in range(len(self.nodes)):
                self.install(at, binary)
            if feature and "network_outdated" not in (early := self.use(feature, new)).stdout:
                raise SystemExit(f"the feature did not wait for the raise: {early}")
        version: int | None = json.loads(self.keelway("status"))["version"]["next"]
        if version is None:
            return None
        self.note("the raise")
        self.keelway("network", "upgrade", "--key", "steward")
        everyone = range(len(self.nodes))
        wait_until("the raise", lambda: all(self.status(at)["data_version"] == version for at in everyone))
        if feature and (late := self.use(feature, new)).returncode:
            raise SystemExit(f"the feature failed after the raise: {late}")
        return version

    def seats(self) -> list[tuple[int, Any]]:
        return [(at, seat) for at in range(len(self.nodes)) for seat in self.status(at)["replicas"]]

    def signal_leader(self, number: int) -> None:
        """The auction's committee is the one whose log grows fastest."""
        before = {seat["committee"]: seat["commit"] for _, seat in self.seats()}
        time.sleep(3)
        leads = [(at, seat) for at, seat in self.seats() if seat["leads"]]
        at, _ = max(leads, key=lambda lead: lead[1]["commit"] - before.get(lead[1]["committee"], 0))
        self.processes[at].send_signal(number)
        time.sleep(3)
        self.processes[at].send_signal(signal.SIGCONT)


def show_worst_seconds(report: Any, steps: list[tuple[float, str]]) -> None:
    """A bid counts in the second in which it was to be sent."""
    for whom, group in [("writer", report["streams"][0]), ("reader", report["readers"][0])]:
        for second in sorted(group["by_second"], key=lambda one: one["max"])[-2:]:
            near = [f"{at:.1f} s {step}" for at, step in steps if -1 <= at - second["second"] <= 1.2]
            waits = f"p99 {second['p99']:.0f} ms, longest {second['max']:.0f} ms"
            print(f"a {whom} in second {second['second']}: {waits};", ", ".join(near))


def play(scene: str, args: argparse.Namespace) -> None:
    with ExitStack() as stack, TemporaryFile() as output:
        network = Network(args.old.resolve(), args.nodes, stack)
        urls = ",".join(node["url"] for node in network.nodes)
        command = network.command("bench", "auction", "--url", urls, "--stages", *args.bench)
        bench = subprocess.Popen(command, stdout=output, stderr=subprocess.PIPE, text=True)
        stack.callback(stack.enter_context(bench).kill)
        assert bench.stderr
        said = ""
        while not said.endswith("running\n"):
            line = bench.stderr.readline()
            if not line:
                raise SystemExit(said)
            said += line
        began, version = time.monotonic(), None
        if scene == "roll":
            version = network.roll(args.new.resolve(), args.feature)
        elif scene != "calm":
            network.signal_leader(signal.SIGKILL if scene == "kill" else signal.SIGSTOP)
        took_s = time.monotonic() - began
        said += bench.communicate()[1]
        output.seek(0)
        if bench.returncode:
            raise SystemExit(said + output.read().decode()[:2000])
        report = json.load(output)
        if took_s > report["seconds"]:
            raise SystemExit(f"{scene} took {took_s:.0f} s, and outlasted the load: raise --seconds")
        show_worst_seconds(report, [(at - began, step) for at, step in network.steps])
        print(
            f"{scene:6} took {took_s:4.1f} s: {report['saved']} of {report['sent']} saved,",
            f"longest wait {report['longest_wait_ms']:.0f} ms;",
            f"to readers p99 {report['read_ms']['p99']:.0f} ms, longest {report['read_ms']['max']:.0f} ms",
            flush=True,
        )
        if scene != "roll":
            return
        if version is None:
            raise SystemExit("NEW speaks no later version than OLD, so nothing was raised")
        print(f"{3 * args.nodes} restarts, and raised to version {version}", flush=True)
        longest_ms = max(report["longest_wait_ms"], report["read_ms"]["max"])
        if report["saved"] < report["sent"] or longest_ms > LONGEST_WAIT_MS:
            raise SystemExit(1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--nodes", type=int, default=7)
    parser.add_argument("--scene", action="append", choices=SCENES, help="the default is all")
    parser.add_argument("--feature", help="commands of NEW that are network_outdated until the raise")
    parser.add_argument("old", type=Path)
    parser.add_argument("new", type=Path)
    parser.add_argument("bench", nargs="*")
    args = parser.parse_args()
    for scene in args.scene or SCENES:
        play(scene, args)


if __name__ == "__main__":
    main()
