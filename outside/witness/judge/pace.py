"""Whether a rush was held through the faults. It goes by the moments at which writers first had their receipts."""

from bisect import bisect_left
from collections.abc import Iterable, Sequence
from statistics import median

from ..record import Attempt, Rushed

HELD = "rush: held"
OVERALL_SHARE, BEFORE_FAULT_SHARE = 0.99, 0.9


def count_pace(rush: Rushed, attempts: Iterable[Attempt], fault_starts: Sequence[float]) -> dict[str, int]:
    first_receipts: dict[int | None, float] = {}
    for attempt in attempts:
        if attempt.outcome == "saved":
            first_receipts[attempt.seq] = min(attempt.done, first_receipts.get(attempt.seq, attempt.done))
    times, seconds = sorted(first_receipts.values()), rush.end - rush.start

    def saved(start: float, end: float) -> int:
        return bisect_left(times, end) - bisect_left(times, start)

    overall = saved(rush.start, rush.end) / seconds
    each_second = [saved(rush.start + at, rush.start + at + 1) for at in range(int(seconds))]
    before_fault = min((saved(at - 1, at) for at in fault_starts if rush.start <= at <= rush.end), default=0)
    return {
        "rush: seconds from the first fault until the last was made good": round(seconds),
        "rush: saved a second in all that time": round(overall),
        "rush: saved in the median second": round(median(each_second or [0])),
        "rush: fewest saved in the second before a fault": before_fault,
        HELD: overall >= OVERALL_SHARE * rush.rate and before_fault >= BEFORE_FAULT_SHARE * rush.rate,
    }
