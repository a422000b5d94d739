"""One bidder's payload must not stop a group from booking the other lots for good.

The database's encoding is LATIN1, and a first run books some bids. One bid then has a euro sign, and another lot gets 5 plain ones.
After three more runs the table must have a row for each bid, and that payload unchanged, in `data` or `bytes`.
A pipe that refuses such a database from the start passes, if it books all in UTF8.
With --control the encoding is UTF8.
"""

from connectorskit import *

with Network() as net, Postgres() as db:
    lots(net, "lot 1", "lot 2")
    db.sql(f"create database house template template0 encoding '{'UTF8' if CONTROL else 'LATIN1'}'")
    pipe, url = ("pipe", "--app", "house", "--group", "books", "--to"), db.url_of(database="house")
    save(net, "early", 5, "lot 1")
    if net.text(*pipe, url)[0]:
        url = db.url
    net.ok("write", "lot 1", "100 \N{EURO SIGN}")
    save(net, "after", 5, "lot 1"), save(net, "other", 5, "lot 2")
    runs = [net.text(*pipe, url) for _ in range(3)]
    rows, euro = db.data(url=url), "100 \N{EURO SIGN}".encode().hex()
    in_hex = "select encode(coalesce(bytes, convert_to(data, 'UTF8')), 'hex') from keelway_entries"
    len(rows) != 16 or euro in db.sql(in_hex, url) or finish(
        True, "the bid with the euro sign is booked as other bytes"
    )
finish(
    len(rows) != 16,
    f"three runs exit {[run[0] for run in runs]}, and the table has {len(rows)} of 16 bids, "
    f"with {sum(row.startswith('other') for row in rows)} of the other lot's 5: {' '.join(runs[-1][2].split())[:220]!r}",
)
