"""Books every bid of the app "house" in PostgreSQL, exactly once. Run as many of these as you like."""

import os
import sys

import keelway
import psycopg

network, key, *urls = sys.argv[1:]
db = psycopg.connect(os.environ["DATABASE_URL"], autocommit=True)
stored: dict[str, str] = {}


def places(claim: keelway.Claim) -> list[str]:
    db.execute("select raise_fences(%s, %s)", claim)
    stored.clear()
    stored.update({lot: cursor for lot, cursor in db.execute("select lot, cursor from places")})
    return [*stored.values()]


def book(batch: keelway.Batch, checked: list[str]) -> bool:
    bids = [entry for entry in batch.entries if entry.kind == "data"]
    columns = [[getattr(bid, name) for bid in bids] for name in ("ns", "seq", "signer", "data")]
    values = [*batch.claim, checked, [*map(stored.get, checked)], [*batch.cursors.values()], *columns]
    [(is_booked,)] = db.execute("select book(%s, %s, %b, %b, %b, %b, %b, %b, %b)", values)
    return bool(is_booked)


with keelway.connect(urls, network, key=keelway.Key.load(key)) as client:
    while True:
        with client.join("settle", app="house", follow=True, lease=3, places=places) as worker:
            # A restore that undoes any batch undoes the last, so one of its lots is checked too.
            last: list[str] = []
            for batch in worker:
                if not book(batch, [*batch.cursors, *last]):
                    break
                stored.update(batch.cursors)
                last = [*batch.cursors][:1]
