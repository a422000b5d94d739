"""Times three workers that book a backlog: `python bench.py [BIDS [LOTS [RUNS]]]`."""

import os
import random
import signal
import sys
import time
from collections.abc import Iterable
from pathlib import Path

from rig import BOOKED, House, open_house, until

PLACES = {"example": "places", "pipe": "keelway_places"}


def processor_s(pids: Iterable[int]) -> float:
    stats = [Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in pids]
    return sum(int(ticks) for stat in stats for ticks in stat[11:13]) / os.sysconf("SC_CLK_TCK")


def run(house: House, kind: str, entries: int) -> tuple[float, dict[str, float]]:
    """Seconds from starting the workers until they have passed so many entries, and each part's work."""
    nodes = [node["pid"] for node in house.nodes]
    before = processor_s(nodes)
    house.db.execute("truncate bids, places, keelway_entries, keelway_places")
    passed = f"select from {PLACES[kind]} having sum(split_part(cursor, ':', 2)::bigint) >= {entries}"
    began = time.monotonic()
    workers = [house.start_worker(kind) for _ in range(3)]
    until(lambda: house.count(passed))
    took = time.monotonic() - began
    sessions = house.db.execute(
        "select pid from pg_stat_activity where pid <> pg_backend_pid() and backend_type = 'client backend'"
    )
    work = {
        "workers": processor_s(worker.pid for worker in workers),
        "PostgreSQL": processor_s(pid for (pid,) in sessions),
        "nodes": processor_s(nodes) - before,
    }
    for worker in workers:
        worker.terminate()
    until(lambda: not house.lag()["workers"])
    return took, work


def main(count: int = 1_000_000, lot_count: int = 5000, runs: int = 3) -> None:
    with open_house() as house:
        lots = house.create(range(lot_count))
        house.cli("pipe", lots[0], "--group", "tables", "--to", house.database)
        # Lot N is bid on 1/N as often as the first.
        bids = sorted(
            house.bid(random.choices(lots, [1 / rank for rank in range(1, lot_count + 1)], k=count))
        )
        entries = count + lot_count * (bids[0][1] - 1)
        for kind in [*BOOKED] * runs:
            took, work = run(house, kind, entries)
            assert sorted(house.db.execute(BOOKED[kind].encode()).fetchall()) == bids
            each = ", ".join(f"{part} {1e6 * seconds / count:.1f}" for part, seconds in work.items())
            print(f"{kind}: {count / took:,.0f} bids a second. Processor µs for each: {each}", flush=True)


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    main(*map(int, sys.argv[1:]))
