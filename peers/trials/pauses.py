"""How late a bare thread wakes on this machine, which no system can beat: pauses.py START SECONDS

START is a monotonic time. A wake-up is due at each tick, so a long pause counts once for every tick in it, as it would for bids.
"""

import json
import math
import sys
import time
from collections import Counter, defaultdict

TICKS_PER_S = 500


def main(start: float, seconds: int) -> None:
    waits: dict[int, Counter[int]] = defaultdict(Counter)
    for tick in range(seconds * TICKS_PER_S):
        due = start + tick / TICKS_PER_S
        time.sleep(max(0, due - time.monotonic()))
        waits[tick // TICKS_PER_S][1000 * math.ceil(1000 * (time.monotonic() - due))] += 1
    print(json.dumps({"pause": waits}))


if __name__ == "__main__":
    main(float(sys.argv[1]), int(sys.argv[2]))
