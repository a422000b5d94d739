"""Judges the floors that nodes named when they declined a read.

The members of 0.1.0 and 0.2.0 each enforced a retention alone. In a run that upgrades, their own answers that were
wrong that way are reported apart. Every answer of the new build is judged in full, against all that the old one said.
"""

from bisect import bisect_left
from collections.abc import Iterator
from itertools import accumulate
from math import inf
from typing import NamedTuple

from .namespace import CLOCK_STEP_MS, Namespace


class Finding(NamedTuple):
    promise: str
    what: str
    by_old_build: bool = False


def judge_floors(namespace: Namespace, upgraded_at: dict[str, float]) -> Iterator[Finding]:
    """`upgraded_at` has the time at which each node's old build had stopped, by its URL."""
    floors = sorted(namespace.history.floors, key=lambda floor: floor.done)
    times, highest = [floor.done for floor in floors], [0, *accumulate((floor.seq for floor in floors), max)]
    policy, after_lifting = namespace.policy, dict[float, int]()
    for seen in namespace.history.seen:
        if seen.entries and seen.asked and seen.entries[0][0] < (known := highest[bisect_left(times, seen.asked)]):
            what = f"{seen.stream} got {seen.entries[0][0]}, having asked after {known} was named the floor"
            # Entries take a majority's certificate, which the new build has only once the old one has stopped.
            is_old = seen.done < max(upgraded_at.values(), default=-inf)
            yield Finding("trimmed", what, is_old and bool(policy.retentions))
    for floor in floors:
        is_old = floor.done < upgraded_at.get(floor.url, -inf)
        trimmed = max((seq for at, seq in policy.trims if namespace.first_sent(at) < floor.done), default=0)
        retentions = [one for one in policy.retentions if namespace.first_sent(one.began) < floor.done]
        last_dropped = namespace.entry(floor.seq - 1)
        age_ms = namespace.wall_ms(floor.done) + CLOCK_STEP_MS - last_dropped.time if last_dropped else -inf
        if floor.seq < (known := highest[bisect_left(times, floor.asked)]):
            yield Finding("trimmed", f"the floor went back from {known}: {floor}", is_old and bool(retentions))
        elif floor.seq <= trimmed:
            continue
        elif not any(floor.seq <= one.ended and age_ms >= one.max_age_ms for one in retentions):
            yield Finding("saved-is-kept", f"no trim or retention allows {floor}")
        elif (lifted := retentions[-1].ended) <= namespace.size_before(floor.asked):
            if (named := after_lifting.setdefault(lifted, floor.seq)) != floor.seq:
                what = f"the floor was {named} after the retention was lifted at {lifted}: {floor}"
                yield Finding("saved-is-kept", what, is_old)
            if is_old:
                # Where the old build named several, only the highest neither goes back nor drops more.
                after_lifting[lifted] = max(named, floor.seq)
