"""Histograms of waits."""

import math
from collections import Counter, defaultdict

from . import Json

# How many waits fell in each bucket, by the bucket's upper end in milliseconds.
Waits = Counter[float]


def by_second(machines: list[Json], kind: str) -> list[Waits]:
    seconds: dict[int, Waits] = defaultdict(Counter)
    for machine in machines:
        for second, buckets in machine.get(kind, {}).items():
            waits = {math.inf if us == "-1" else int(us) / 1000: n for us, n in buckets.items() if n}
            seconds[int(second)].update(waits)
    return [seconds[second] for second in sorted(seconds)]


def merged(seconds: list[Waits]) -> Waits:
    return sum(seconds, Counter())


def quantile(waits: Waits, share: float) -> float:
    left = share * waits.total()
    for wait in sorted(waits):
        left -= waits[wait]
        if left <= 0:
            return wait
    return math.nan


def ms(wait: float) -> str:
    return f"{wait:.1f}" if wait < 10 else f"{wait:.0f}"
