"""Where bids waited inside Keelway's nodes, from the rise of their metrics during a trial."""

import re
from collections import Counter, defaultdict

from . import Json
from .waits import Waits, ms, quantile

BUCKET = re.compile(r'^keelway_stage_seconds_bucket\{stage="(\w+)",le="([^"]+)"\} (\d+)$', re.MULTILINE)
HEADING = "stage ms, p50/p99 by doubling buckets:"
# How often these stages came about matters too.
COUNTED = ("page_", "gap_")

# For each stage, by its name.
Stages = dict[str, Waits]


def totals(metrics: str) -> Stages:
    stages: Stages = defaultdict(Counter)
    for stage, end_s, so_far in BUCKET.findall(metrics):
        stages[stage][float(end_s) * 1000] = int(so_far) - stages[stage].total()
    return stages


def rises(machines: list[Json]) -> dict[str, Stages]:
    """For each node that served to the end."""
    nodes = {}
    for machine in machines:
        for node, pages in machine["after"].items():
            before, after = (totals(read.get("/metrics", "")) for read in (machine["before"][node], pages))
            nodes[node] = {stage: rise for stage, waits in after.items() if (rise := waits - before[stage])}
    return nodes


def stage_lines(machines: list[Json], members: list[str]) -> list[str]:
    """One column for each of the auction's members, and one for all the other nodes together."""
    nodes = rises(machines)
    columns = {member: nodes.pop(member) for member in members if member in nodes}
    others: Stages = defaultdict(Counter)
    for stages in nodes.values():
        for stage, waits in stages.items():
            others[stage].update(waits)
    columns["others"] = others

    def cell(waits: Waits | None) -> str:
        return f"{ms(quantile(waits, 0.5))}/{ms(quantile(waits, 0.99))}" if waits else "-"

    names = sorted({stage for stages in columns.values() for stage in stages})
    rows = [["", *columns], *([name, *(cell(one.get(name)) for one in columns.values())] for name in names)]
    lines = [f"{row[0]:<16}" + "".join(f"{text:>10}" for text in row[1:]) for row in rows]
    counted = [name for name in names if name.startswith(COUNTED)]
    counts = [
        f"{name} {sum(one.get(name, Counter()).total() for one in columns.values())}" for name in counted
    ]
    return [HEADING, *lines, ", ".join(counts)] if names else []
