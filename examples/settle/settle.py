"""Books every bid of the app "house" in PostgreSQL, exactly once. Run as many of these as you like."""

import os
import sys

import keelway
import psycopg

network, key, *urls = sys.argv[1:]
db = psycopg.connect(os.environ["DATABASE_URL"], autocommit=True)


def places(claim: keelway.Claim) -> list[str]:
    db.execute("select raise_fences(%s, %s)", claim)
    return [cursor for (cursor,) in db.execute("select cursor from places")]


with keelway.connect(urls, network, key=keelway.Key.load(key)) as client:
    for batch in client.join("settle", app="house", follow=True, lease=3, places=places):
        bids = [entry for entry in batch.entries if entry.kind == "data"]
        columns = [[getattr(bid, name) for bid in bids] for name in ("ns", "seq", "signer", "data")]
        db.execute(
            "select book(%s, %s, %b, %b, %b, %b, %b)", [*batch.claim, [*batch.cursors.values()], *columns]
        )
