"""Adds up the machines' results. To print saved ones again: python3 -m trials.summary OUT/LABEL..."""

import gzip
import json
import math
import sys
from collections import Counter, defaultdict
from pathlib import Path

from . import WARM_UP_S, Json
from .counts import count_lines
from .stages import stage_lines
from .waits import by_second, merged, ms, quantile

RESULTS = "results.json.gz"
SECONDS_SHOWN = 30
MACHINES_SHOWN = 6
# A second's waits are even if their p99 is within so many times their median, and this slack.
EVEN_TIMES = 3
EVEN_SLACK_MS = 500


def violations(machines: list[Json]) -> list[str]:
    """What each machine found, and the first block of entries about which two readers disagree."""
    digests: dict[int, set[int]] = defaultdict(set)
    for machine in machines:
        for reader in machine.get("blocks", []):
            for last, digest in reader.items():
                digests[int(last)].add(digest)
    forks = [
        f"readers differ in the entries before {last}" for last in sorted(digests) if len(digests[last]) > 1
    ]
    return forks[:1] + [found for machine in machines for found in machine.get("violations", [])]


def wait_lines(machines: list[Json], kind: str) -> list[str]:
    seconds = by_second(machines, kind)
    if not (whole := merged(seconds)):
        return []
    stride = math.ceil(len(seconds) / SECONDS_SHOWN)
    p99s = [quantile(second, 0.99) for second in seconds]
    sites = []
    for site in dict.fromkeys(machine["site"] for machine in machines):
        there = merged(by_second([machine for machine in machines if machine["site"] == site], kind))
        sites.append(f"{site} {ms(quantile(there, 0.5))}/{ms(quantile(there, 0.99))}")
    return [
        f"{kind} ms: p50 {ms(quantile(whole, 0.5))} p99 {ms(quantile(whole, 0.99))} worst second {ms(max(p99s))}"
        f" max {ms(max(whole.keys() - {math.inf}, default=math.inf))} never {whole[math.inf]} of {whole.total()}; {', '.join(sites)}",
        f" p99 each {stride} s: "
        + " ".join(ms(max(p99s[at : at + stride])) for at in range(0, len(p99s), stride)),
    ]


def evenness_lines(machines: list[Json], kind: str) -> list[str]:
    """Each second's median beside its p99, if any p99 shows an overload."""
    pairs = [(quantile(second, 0.5), quantile(second, 0.99)) for second in by_second(machines, kind)]
    if not any(p99 > EVEN_SLACK_MS for _, p99 in pairs):
        return []
    uneven = [
        at for at, (p50, p99) in enumerate(pairs) if p99 > EVEN_TIMES * p50 + EVEN_SLACK_MS or p99 == math.inf
    ]
    late = [at for at, (_, p99) in enumerate(pairs) if p99 > EVEN_SLACK_MS]
    shown = range(late[0], min(late[-1] + 1, late[0] + 2 * SECONDS_SHOWN))
    return [
        f" p50/p99 each s from {late[0]}: " + " ".join("/".join(map(ms, pairs[at])) for at in shown),
        f" seconds with a p99 over {EVEN_TIMES} x p50 + {EVEN_SLACK_MS}: {len(uneven)} of {len(pairs)}",
    ]


def rate(machine: Json, counter: str, process: str | None = None) -> float:
    first, last = machine["samples"][0], machine["samples"][-1]
    grown = last[counter][process] - first[counter][process] if process else last[counter] - first[counter]
    return float(grown / (last["time_s"] - first["time_s"]))


def machine_of(node: str) -> int:
    return int(node[1:].split("n")[0])


def members(machines: list[Json]) -> list[str]:
    """The auction's leader comes first."""
    committee = machines[0]["committee"]
    return sorted(committee["members"], key=lambda node: (node != committee["leader"], machine_of(node)))


def load_lines(machines: list[Json]) -> list[str]:
    """The leader's machine comes first, marked with a star, then the other members' and the busiest other."""
    committee = machines[0]["committee"]
    shown = [(machine_of(node), node) for node in members(machines)]
    others = set(range(len(machines))) - {at for at, _ in shown}
    shown += [(at, "") for at in sorted(others, key=lambda at: -rate(machines[at], "busy_s"))[:1]]
    lines = ["node site: its cores, machine's+stolen, kpackets/s in/out, MB/s in/out"]
    for at, node in shown[:MACHINES_SHOWN]:
        machine = machines[at]
        cores = f"{rate(machine, 'cpu_s', node):.1f}" if node in machine["samples"][0]["cpu_s"] else "-"
        lines.append(
            f"{'*' if node == committee['leader'] else ' '}{node or f'm{at}'} {machine['site']}: {cores},"
            f" {rate(machine, 'busy_s'):.1f}+{rate(machine, 'stolen_s'):.1f},"
            f" {rate(machine, 'packets_in') / 1e3:.0f}/{rate(machine, 'packets_out') / 1e3:.0f},"
            f" {rate(machine, 'bytes_in') / 1e6:.0f}/{rate(machine, 'bytes_out') / 1e6:.0f}"
        )
    busy, stolen = ([rate(machine, counter) for machine in machines] for counter in ("busy_s", "stolen_s"))
    used = [(name, rate(one, "cpu_s", name)) for one in machines for name in one["samples"][0]["cpu_s"]]
    load = sum(cores for name, cores in used if name == "load")
    lag = quantile(merged(by_second(machines, "lag")), 0.99)
    lines.append(
        f"cores: all {sum(busy):.1f}, nodes {sum(cores for _, cores in used) - load:.1f}, load {load:.1f},"
        f" stolen {sum(stolen):.1f} (most {max(stolen):.1f}); sender's lag p99 {ms(lag)};"
        f" resent {sum(rate(machine, 'retransmitted') for machine in machines):.0f}/s"
    )
    return lines


def event_lines(machines: list[Json]) -> list[str]:
    counts = Counter(event for machine in machines for event in machine.get("events", []))
    events = [event if count == 1 else f"{count} x {event}" for event, count in counts.items()]
    failures: Counter[str] = sum((Counter(machine.get("failures", {})) for machine in machines), Counter())
    events += [f"{count} x {why}" for why, count in failures.most_common(2)]
    return ["; ".join(events)[:200]] if events else []


def summarize(trial: Json) -> str:
    args, machines = trial["args"], trial["machines"]
    lines = [
        f"== {args['label']}: {Path(args['binary']).name}, {len(machines)}x{args['nodes']} nodes,"
        f" {args['payload']} B, {args['steps']}, set-up {machines[0]['set_up_s']:.1f} s"
    ]
    if broken := violations(machines):
        return "\n".join([*lines, "A PROMISE WAS BROKEN, so this run has no speed:", *broken[:10]])
    for kind in ("read", "ack"):
        lines += wait_lines(machines, kind) + evenness_lines(machines, kind)
    lines += wait_lines(machines, "everyday")[:1]
    lines += wait_lines(machines, "pause")[:1] + wait_lines(machines, "trip")
    lines += load_lines(machines) + event_lines(machines)
    lines += count_lines(machines, len(machines[0]["samples"]) - 1 + WARM_UP_S)
    return "\n".join(lines + stage_lines(machines, members(machines)))


if __name__ == "__main__":
    for folder in sys.argv[1:]:
        print(summarize(json.loads(gzip.decompress(Path(folder, RESULTS).read_bytes()))))
