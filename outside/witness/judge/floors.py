"""Judges the floors that nodes named when they declined a read."""

from bisect import bisect_left
from collections.abc import Iterator
from itertools import accumulate
from math import inf

from .namespace import CLOCK_STEP_MS, Namespace


def judge_floors(namespace: Namespace) -> Iterator[tuple[str, str]]:
    floors = sorted(namespace.history.floors, key=lambda floor: floor.done)
    times, highest = [floor.done for floor in floors], [0, *accumulate((floor.seq for floor in floors), max)]
    policy, after_lifting = namespace.policy, dict[float, int]()
    for seen in namespace.history.seen:
        if seen.entries and seen.asked and seen.entries[0][0] < (known := highest[bisect_left(times, seen.asked)]):
            yield "trimmed", f"{seen.stream} got {seen.entries[0][0]}, having asked after {known} was named the floor"
    for floor in floors:
        trimmed = max((seq for at, seq in policy.trims if namespace.first_sent(at) < floor.done), default=0)
        retentions = [one for one in policy.retentions if namespace.first_sent(one.began) < floor.done]
        last_dropped = namespace.entry(floor.seq - 1)
        age_ms = namespace.wall_ms(floor.done) + CLOCK_STEP_MS - last_dropped.time if last_dropped else -inf
        if floor.seq < (known := highest[bisect_left(times, floor.asked)]):
            yield "trimmed", f"the floor went back from {known}: {floor}"
        elif floor.seq <= trimmed:
            continue
        elif not any(floor.seq <= one.ended and age_ms >= one.max_age_ms for one in retentions):
            yield "saved-is-kept", f"no trim or retention allows {floor}"
        elif (lifted := retentions[-1].ended) <= namespace.size_before(floor.asked):
            first = after_lifting.setdefault(lifted, floor.seq)
            if first != floor.seq:
                yield "saved-is-kept", f"the floor was {first} after the retention was lifted at {lifted}: {floor}"
