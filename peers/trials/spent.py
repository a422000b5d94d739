"""Prints where a trial's time went, as Markdown: python3 -m trials.spent OUT/LABEL [FROM_SECOND TO_SECOND]"""

import gzip
import itertools
import json
import math
import sys
from pathlib import Path

from . import Json
from .summary import RESULTS, machine_of, members, rate
from .waits import by_second, merged, ms, quantile


def row(*cells: object) -> str:
    return "| " + " | ".join(map(str, cells)) + " |"


def table(heading: list[str], rows: list[list[str]]) -> list[str]:
    return [row(*heading), "|---" + "|--:" * (len(heading) - 1) + "|", *(row(*cells) for cells in rows), ""]


def during(machine: Json, first: int, end: int) -> Json:
    """The machine's result, cut to those seconds."""
    waits = {
        kind: {second: one for second, one in machine[kind].items() if first <= int(second) < end}
        for kind in ("ack", "read", "lag", "pause", "trip")
    }
    return machine | waits | {"samples": machine["samples"][first : end + 1]}


def wait(machines: list[Json], kind: str, share: float) -> float:
    return quantile(merged(by_second(machines, kind)), share)


def spread(machines: list[Json], kind: str) -> list[str]:
    """The typical and the slowest hundredth of all, and then each machine's slowest hundredth in order."""
    each = sorted(p99 for machine in machines if not math.isnan(p99 := wait([machine], kind, 0.99)))
    ranked = [each[math.ceil(share * len(each)) - 1] for share in (0.5, 0.9, 1)]
    return list(map(ms, [wait(machines, kind, 0.5), wait(machines, kind, 0.99), *ranked]))


def queued(machine: Json, name: str) -> float:
    """A thread that ends takes its count with it, so only the rises are added up."""
    samples = machine["samples"]
    rises = (max(0, b["queued_s"][name] - a["queued_s"][name]) for a, b in itertools.pairwise(samples))
    return float(sum(rises) / (samples[-1]["time_s"] - samples[0]["time_s"]))


def cores(machine: Json, seats: list[str]) -> dict[str, float]:
    """What each of a machine's cores did. `queued` counts threads, and is no part of the sum."""
    names = machine["samples"][0]["cpu_s"]
    used = {name: rate(machine, "cpu_s", name) for name in names}
    nodes = [name for name in names if name != "load"]
    return {
        "Member": sum(used[name] for name in nodes if name in seats),
        "Other nodes": sum(used[name] for name in nodes if name not in seats),
        "Of both, in the kernel": sum(rate(machine, "kernel_s", name) for name in nodes),
        "Load": used["load"],
        "Forwarding and the rest": rate(machine, "busy_s") - sum(used.values()),
        "Idle, for a disk": rate(machine, "on_disk_s"),
        "Idle": rate(machine, "idle_s"),
        "Stolen": rate(machine, "stolen_s"),
        "Member's threads queued": sum(queued(machine, name) for name in nodes if name in seats),
    }


def spent(machines: list[Json]) -> str:
    seats = members(machines)
    kinds = {
        "A bare thread wakes": "pause",
        "A bare round trip, over its least": "trip",
        "Sent": "lag",
        "Receipt": "ack",
        "Read": "read",
    }
    heading = ["ms", "Typical", "p99", "The middle machine's p99", "90% of machines", "The last"]
    lines = table(heading, [[name, *spread(machines, kind)] for name, kind in kinds.items()])
    seated = [machine_of(seat) for seat in seats]
    rows = []
    for at in sorted(range(len(machines)), key=lambda at: wait([machines[at]], "ack", 0.99)):
        one = machines[at]
        role = ", leader" if at == seated[0] else ", follower" if at in seated else ""
        waits = [ms(wait([one], kind, 0.99)) for kind in ("ack", "read", "pause", "trip")]
        packets = (rate(one, "packets_in") + rate(one, "packets_out")) / 1e3
        used = [f"{share:.1f}" for share in cores(one, seats).values()]
        rows.append([f"{at} in {one['site']}{role}", *waits, *used, f"{packets:.0f}"])
    heading = [
        "Machine",
        "Receipt p99",
        "Read p99",
        "Pause p99",
        "Trip p99",
        *cores(machines[0], seats),
        "1,000 packets/s",
    ]
    return "\n".join(lines + table(heading, rows))


if __name__ == "__main__":
    trial = json.loads(gzip.decompress(Path(sys.argv[1], RESULTS).read_bytes()))
    first, end = map(int, sys.argv[2:]) if sys.argv[2:] else (0, sys.maxsize - 1)
    print(spent([during(machine, first, end) for machine in trial["machines"]]))
