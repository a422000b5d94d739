"""A worker that settles orders through the proxy, with the places and fences of examples/settle/schema.sql.

`settling.py` runs it with the proxy's URL and the database's. Each close is a row of `bids` with no bidder.
"""

import json
import os
import sys
import time
import urllib.request
from contextlib import suppress
from http.client import HTTPException
from typing import Any

import psycopg

PROXY, DATABASE = sys.argv[1:]
HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))
GROUP = {"group": "clerks", "app": "house", "dead_letter": "dead clerks", "lease_ms": 5000}
OUTAGES = (OSError, HTTPException, psycopg.OperationalError)


def call(method: str, path: str, **body: Any) -> Any:
    headers = {"Authorization": f"Bearer {os.environ['KEELWAY_PROXY_TOKEN']}"}
    request = urllib.request.Request(PROXY + path, json.dumps(body).encode(), headers, method=method)
    with HTTP.open(request, timeout=60) as answer:
        return json.loads(answer.read() or "{}")


def settle(db: psycopg.Connection, path: str) -> None:
    """Returns once another worker has taken over, or the database has gone back."""
    stored: dict[str, str] = {}
    last: list[str] = []
    claim, progress = None, {}
    while True:
        turn = call("POST", path, **progress)
        progress = {"done": turn["turn"]}
        if turn["kind"] == "claimed":
            claim = turn["fence"], turn["shares"]
            db.execute("select raise_fences(%s, %s)", claim)
            stored, last = dict(db.execute("select lot, cursor from places").fetchall()), []
            progress["places"] = [*stored.values()]
        elif claim and turn["kind"] in ("entries", "idle"):
            cursors = {cursor[:64]: cursor for cursor in turn["cursors"]}
            orders = [one for one in turn["entries"] if one["kind"] == "data"]
            rows = [(one["ns"], one["seq"], one["signer"], one["data"].encode()) for one in orders]
            rows += [(one["ns"], one["seq"], None, None) for one in turn["notices"] if one["kind"] == "closed"]
            checked, columns = [*cursors, *last], [[row[at] for row in rows] for at in range(4)]
            values = [*claim, checked, [*map(stored.get, checked)], [*cursors.values()], *columns]
            try:
                [(is_booked,)] = db.execute("select book(%s, %s, %s, %s, %s, %s, %s, %s, %s)", values)
            except (psycopg.DataError, psycopg.IntegrityError) as error:
                progress["rejected"] = str(error)
                continue
            if not is_booked:
                return
            stored.update(cursors)
            last = checked[:1]


while True:
    try:
        with psycopg.connect(DATABASE, autocommit=True, target_session_attrs="read-write") as db:
            joined = call("POST", "/v1/workers", **GROUP, follow=True, own_places=True, closes=True)
            try:
                settle(db, path := f"/v1/workers/{joined['worker']}")
            finally:
                with suppress(*OUTAGES):
                    call("DELETE", path)
    except OUTAGES as error:
        print("joining again after:", error, file=sys.stderr, flush=True)
        time.sleep(0.5)
