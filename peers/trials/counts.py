"""What all of Keelway's nodes together did during a trial, from the rise of their metrics."""

import re
from collections import Counter

from . import Json

METRIC = re.compile(r"^keelway_(\w+) ([\d.e+]+)$", re.MULTILINE)
COUNTS = {
    "messages": "peer_sent_messages_total",
    "socket writes": "peer_socket_writes_total",
    "flushes": "flush_seconds_count",
    "index jobs": "index_seconds_count",
    "reads": "read_seconds_count",
    "checks": "cpu_seconds_count",
    "turns": "turn_seconds_count",
    "batches": "batches_total",
    "link ends": "links",
}


def rise(machines: list[Json]) -> Counter[str]:
    """Over the nodes that served to the end."""
    total: Counter[str] = Counter()
    for machine in machines:
        for node, pages in machine["after"].items():
            before, after = (
                dict(METRIC.findall(read.get("/metrics", ""))) for read in (machine["before"][node], pages)
            )
            total.update(
                {name: int(float(after[name]) - float(before[name])) for name in after.keys() & before}
            )
    return total


def count_lines(machines: list[Json], seconds: int) -> list[str]:
    total = rise(machines)
    rates = [f"{total[metric] / seconds:,.0f} {name}" for name, metric in COUNTS.items() if metric in total]
    return [f"each second: {', '.join(rates)}"] if rates else []
