#!/usr/bin/env python3
"""Runs one trial of the auction on Keelway or NATS JetStream, over several machines.

Run the same command on every machine at about the same time, changing only --index. It founds a fresh
network, runs the load through each machine's own nodes, and removes all that it made. The first machine
prints the merged result. It needs only Python's standard library, `duel` and the system's binary.
"""

import argparse
import json
import os
import re
import signal
import subprocess
import sys
import time
from dataclasses import dataclass
from pathlib import Path

from trials import WARM_UP_S, Failure, Json, probe
from trials.machine import STEP_LIMIT_S, Machine, Node, add_arguments, call, retry, run
from trials.meter import Meter, sleep_until
from trials.systems import SYSTEMS, operators

# Set-up is given up below this many quiet namespaces a second.
SLOWEST_CREATION_PER_S = 10_000
# The leader is looked up this long before a fault.
AIM_S = 1


@dataclass(frozen=True)
class Fault:
    kind: str
    second: float


def fault(text: str) -> Fault:
    if not (match := re.fullmatch(r"(kill|freeze|operator):(\d+(\.\d+)?)", text)):
        raise argparse.ArgumentTypeError("write kill:SECOND, freeze:SECOND or operator:SECOND")
    return Fault(match[1], float(match[2]))


class Trial:
    def __init__(self, machine: Machine) -> None:
        self.machine, self.args = machine, machine.args
        self.system = SYSTEMS[self.args.system](machine)
        self.serving = list(machine.own)
        self.events: list[str] = []

    def duel(self, *argv: object) -> list[object]:
        urls = ",".join(map(self.system.url, self.serving))
        flags = [f"--urls={urls}", f"--label={self.args.label}", *["--stay"] * self.args.stay]
        return [self.args.duel, self.args.system, *flags, *argv]

    def locate(self, limit_s: float = STEP_LIMIT_S) -> Json:
        return dict(json.loads(call(self.duel("locate"), limit_s)))

    def set_up(self) -> None:
        """Returns with the load generator waiting for its start."""
        machine, args = self.machine, self.args
        self.system.start()
        self.system.wait_ready()
        machine.meeting.gather("waiting for the nodes")
        if machine.index == 0:
            retry("creating the auction", lambda: call(self.duel("create", f"--members={args.members}")))
        machine.meeting.gather("creating the auction")
        passed = ("steps", "drain", "bidders", "quiet", "everyday", "payload")
        flags = {name: getattr(args, name) for name in passed}
        flags |= {"part": machine.index, "parts": len(machine.hosts), "warm-up": WARM_UP_S}
        flags |= {"readers": machine.share(args.readers), "connections": max(args.connections, args.nodes)}
        command = self.duel("run", *(f"--{flag}={value}" for flag, value in flags.items()))
        load = machine.spawn("load", command, stdin=subprocess.PIPE)
        limit_s = STEP_LIMIT_S + args.quiet / SLOWEST_CREATION_PER_S
        deadline = time.monotonic() + limit_s
        while not machine.log("load").endswith("ready"):
            if load.poll() is not None or time.monotonic() > deadline:
                raise Failure(f"the load was not ready within {limit_s:.0f} s: {machine.log('load')}")
            time.sleep(0.02)
        machine.meeting.gather("granting and connecting", limit_s=limit_s + STEP_LIMIT_S)

    def targets(self, committee: Json) -> list[Node]:
        if self.args.fault.kind == "operator":
            owners = operators(self.machine)
            return [node for node in self.serving if owners[node] == 0]
        members = [node for node in self.serving if node.name in committee["members"]]
        try:
            leader = self.locate(AIM_S)["leader"] if members else None
        except Failure:
            self.events.append(f"m{self.machine.index} could not look up the leader, and took the first one")
            leader = committee["leader"]
        return [node for node in members if node.name == leader]

    def strike(self, zero: float, committee: Json) -> None:
        kind, second = self.args.fault.kind, self.args.fault.second
        sleep_until(zero + second - AIM_S)
        targets = self.targets(committee)
        sleep_until(zero + second)
        for node in targets:
            os.kill(
                self.machine.children[node.name].pid, signal.SIGSTOP if kind == "freeze" else signal.SIGKILL
            )
            self.serving.remove(node)
            name = "a node of the largest operator" if kind == "operator" else node.name
            self.events.append(f"{'froze' if kind == 'freeze' else 'killed'} {name} at {second:g} s")

    def probe(self, start: float) -> None:
        """Each machine's probe has the UDP port with the number of its first node's peer port."""
        machine = self.machine
        firsts = machine.nodes[:: self.args.nodes]
        own = f"{self.args.listen}:{firsts[machine.index].peer_port}"
        others = [f"{node.host}:{node.peer_port}" for node in firsts if node.machine != machine.index]
        machine.spawn("probe", [sys.executable, probe.__file__, start, machine.seconds, own, *others])

    def note_changes(self, committee: Json) -> None:
        for node in self.serving:
            if (code := self.machine.children[node.name].poll()) is not None:
                self.events.append(f"{node.name} EXITED with {code}")
        if self.machine.index == 0 and self.serving:
            try:
                if (leader := self.locate(limit_s=2)["leader"]) != committee["leader"]:
                    self.events.append(f"{leader} led at the end")
            except Failure:
                self.events.append("no leader was found at the end")

    def run(self) -> bool:
        machine = self.machine
        self.set_up()
        before = self.system.observe(self.serving)
        located = retry("finding the leader", self.locate) if machine.index == 0 else None
        committee = machine.meeting.gather("starting", located)[0]
        print("go", file=machine.children["load"].stdin, flush=True)
        started = time.monotonic()
        pids = {name: child.pid for name, child in machine.children.items()}
        watched = [*committee["members"], "load"]
        meter = Meter(machine.hosts[machine.index - 1], pids, watched, started + WARM_UP_S, machine.seconds)
        self.probe(started + WARM_UP_S)
        if self.args.fault:
            self.strike(started + WARM_UP_S, committee)
        result = meter.result() | machine.output("load", self.args.drain + STEP_LIMIT_S)
        result |= machine.output("probe", STEP_LIMIT_S)
        machine.meeting.gather("draining", limit_s=self.args.drain + STEP_LIMIT_S)
        result |= {"before": before, "after": self.system.observe(self.serving)}
        self.note_changes(committee)
        result |= {"committee": committee, "events": self.events, "set_up_s": started - machine.began}
        return machine.hand_in(result, STEP_LIMIT_S)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("system", choices=SYSTEMS)
    add("binary", help="a release build of `keelway`, or `nats-server`")
    add_arguments(parser)
    add("--duel", default="duel", help="the load generator")
    add("--payload", type=int, default=64, help="bytes")
    add("--members", type=int, default=5, choices=[3, 5, 7])
    add("--bidders", type=int, default=200_000)
    add("--connections", type=int, default=64, help="for each machine's writers, and at least one a node")
    add("--stay", action="store_true", help="Keelway's clients keep to their nodes, and do not move to hubs")
    add("--quiet", type=int, default=0, help="idle namespaces or streams to create first")
    add("--everyday", type=float, default=500, help="writes a second to the quiet namespaces")
    add("--operators", type=int, default=0, help="of uneven sizes; 0 makes each machine an operator")
    add("--settings", type=Path, help="TOML that each Keelway node's node.toml starts from")
    add(
        "--fault",
        type=fault,
        help="kill:S or freeze:S for the leader, or operator:S for the largest operator",
    )
    add("--drain", type=int, default=15, help="the most seconds to wait for answers after the last write")
    args = parser.parse_args()
    run(args, lambda machine: Trial(machine).run())


if __name__ == "__main__":
    main()
