"""Times three workers that book a backlog: `python bench.py [BIDS [LOTS [RUNS]]]`."""

import random
import sys
import time

from rig import BOOKED, House, open_house, until

PLACES = {"example": "places", "pipe": "keelway_places"}


def run(house: House, kind: str, entries: int) -> float:
    """Seconds from starting the workers until their places have passed so many entries."""
    house.db.execute("truncate bids, places, keelway_entries, keelway_places")
    passed = f"select from {PLACES[kind]} having sum(split_part(cursor, ':', 2)::bigint) >= {entries}"
    began = time.monotonic()
    workers = [house.start_worker(kind) for _ in range(3)]
    until(lambda: house.count(passed))
    took = time.monotonic() - began
    for worker in workers:
        worker.terminate()
    until(lambda: not house.lag()["workers"])
    return took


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
            took = run(house, kind, entries)
            assert sorted(house.db.execute(BOOKED[kind].encode()).fetchall()) == bids
            print(f"{kind}: {count / took:,.0f} bids a second", flush=True)


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
