"""What a bare program waits for on this machine, which no system can beat: probe.py START SECONDS OWN OTHER...

START is a monotonic time, and the rest are UDP addresses. At each tick it notes how late it woke, and pings the next other
machine's probe. A long pause counts once for every tick in it, as it would for bids.
"""

import json
import math
import select
import socket
import struct
import sys
import time
from collections import Counter, defaultdict

TICKS_PER_S = 250
# Whether it is an answer, and the tick of the ping.
PING = struct.Struct("?I")
# The last answers get this long.
LINGER_S = 1


def address(text: str) -> tuple[str, int]:
    host, port = text.rsplit(":", 1)
    return socket.gethostbyname(host), int(port)


def histograms(waits: dict[int, float]) -> dict[int, Counter[int]]:
    """For each second, the ticks in each whole millisecond, by its upper end in microseconds."""
    seconds: dict[int, Counter[int]] = defaultdict(Counter)
    for tick, wait in waits.items():
        seconds[tick // TICKS_PER_S][1000 * math.ceil(1000 * wait)] += 1
    return seconds


def main(start: float, seconds: int, own: tuple[str, int], others: list[tuple[str, int]]) -> None:
    sent: dict[int, float] = {}
    trips: dict[int, float] = {}
    with socket.socket(type=socket.SOCK_DGRAM) as link:
        link.bind(own)

        def serve(until: float) -> None:
            while select.select([link], [], [], max(0, until - time.monotonic()))[0]:
                ping, sender = link.recvfrom(PING.size)
                is_answer, tick = PING.unpack(ping)
                if is_answer:
                    trips[tick] = time.monotonic() - sent[tick]
                else:
                    link.sendto(PING.pack(True, tick), sender)

        for tick in range(seconds * TICKS_PER_S):
            serve(start + tick / TICKS_PER_S)
            sent[tick] = time.monotonic()
            link.sendto(PING.pack(False, tick), others[tick % len(others)])
        serve(start + seconds + LINGER_S)
    least: dict[int, float] = defaultdict(lambda: math.inf)
    for tick, trip in trips.items():
        least[tick % len(others)] = min(least[tick % len(others)], trip)
    pauses = {tick: at - start - tick / TICKS_PER_S for tick, at in sent.items()}
    excess = {tick: trip - least[tick % len(others)] for tick, trip in trips.items()}
    print(json.dumps({"pause": histograms(pauses), "trip": histograms(excess)}))


if __name__ == "__main__":
    own, *others = map(address, sys.argv[3:])
    main(float(sys.argv[1]), int(sys.argv[2]), own, others or [own])
