#!/usr/bin/env python3
"""Plots p99 against rate. Usage: plot.py RESULTS.json OUT.svg"""

import json
import sys
from collections import defaultdict
from pathlib import Path
from statistics import median

from matplotlib import rcParams
from matplotlib.figure import Figure

from clusters import Json

CEILING_MS = 1000  # slower runs, and those with over 1% unanswered, are drawn here
LABELS = {"keelway": "Keelway", "nats": "NATS, no flush", "nats-flush": "NATS, flush", "etcd": "etcd"}


def plot(report: Json, path: Path) -> None:
    """Each system is drawn at its best way of publishing for each rate: the median, and the range."""
    waits: dict[str, dict[int, dict[str, list[float]]]] = defaultdict(
        lambda: defaultdict(lambda: defaultdict(list))
    )
    for run in report["runs"]:
        system = run["name"].partition("/")[0]
        waits[system][run["rate"]][run["name"]].append(min(run["p99_ms"] or CEILING_MS, CEILING_MS))

    rcParams["svg.fonttype"] = "none"
    figure = Figure(figsize=(8, 4.5), layout="constrained")
    axes = figure.subplots()
    for system, by_rate in waits.items():
        rates = sorted(by_rate)
        best = [min(by_rate[rate].values(), key=median) for rate in rates]
        color = f"C{list(LABELS).index(system)}"
        axes.plot(rates, [median(runs) for runs in best], "o-", color=color, label=LABELS[system])
        axes.fill_between(rates, list(map(min, best)), list(map(max, best)), color=color, alpha=0.2)
    axes.set(yscale="log", ylim=(None, 1.2 * CEILING_MS), xlim=(0, None), xlabel="messages a second")
    axes.set_ylabel(f"p99 wait for the acknowledgement (ms, cut at {CEILING_MS})")
    axes.set_title(f"One log, three replicas, {report['payload']} bytes, {report['cores']} cores in all")
    axes.xaxis.set_major_formatter("{x:,.0f}")
    axes.yaxis.set_major_formatter("{x:g}")
    axes.grid(alpha=0.3)
    axes.legend()
    figure.savefig(path, metadata={"Date": None})


if __name__ == "__main__":
    plot(json.loads(Path(sys.argv[1]).read_text()), Path(sys.argv[2]))
