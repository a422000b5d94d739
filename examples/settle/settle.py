"""Books every bid of the app "house" in PostgreSQL, exactly once. Run as many of these as you like."""

import os
import sys
import threading
import time
from contextlib import suppress

import keelway
import psycopg

network, key, *urls = sys.argv[1:]
database = os.environ["DATABASE_URL"]
stored: dict[str, str] = {}
# A lot of the last batch. A restore that undoes any batch undoes that one.
last: list[str] = []
booking = threading.Lock()


def places(claim: keelway.Claim) -> list[str]:
    db.execute("select raise_fences(%s, %s)", claim)
    with booking:
        last.clear()
        stored.clear()
        stored.update({lot: cursor for lot, cursor in db.execute("select lot, cursor from places")})
    return [*stored.values()]


def book(batch: keelway.Batch) -> bool:
    checked = [*batch.cursors, *last]
    bids = [entry for entry in batch.entries if entry.kind == "data"]
    columns = [[getattr(bid, name) for bid in bids] for name in ("ns", "seq", "signer", "data")]
    values = [*batch.claim, checked, [*map(stored.get, checked)], [*batch.cursors.values()], *columns]
    [(is_booked,)] = db.execute("select book(%s, %s, %b, %b, %b, %b, %b, %b, %b)", values)
    stored.update(batch.cursors)
    last[:] = checked[:1] if is_booked else []
    return bool(is_booked)


def is_restored() -> bool:
    with booking:
        places = db.execute("select cursor from places where lot = any(%s)", [last])
        return [cursor for (cursor,) in places] != [stored[lot] for lot in last]


def watch(watched: keelway.Batches) -> None:
    """No batch may come to show that the database has gone back."""
    with watched, suppress(psycopg.OperationalError):
        while watched is worker and not is_restored():
            time.sleep(3)


with keelway.connect(urls, network, key=keelway.Key.load(key)) as client:
    while True:
        last.clear()
        try:
            with (
                psycopg.connect(database, autocommit=True, target_session_attrs="read-write") as db,
                client.join("settle", app="house", follow=True, lease=3, places=places) as worker,
            ):
                threading.Thread(target=watch, args=[worker], daemon=True).start()
                for batch in worker:
                    with booking:
                        if not book(batch):
                            break
        except psycopg.OperationalError as outage:
            print("Trying again after:", outage, file=sys.stderr)
            time.sleep(1)
