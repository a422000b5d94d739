"""A seek must move a group or be refused.

A job with a cursor file has dealt with five bids. A new group is moved to that cursor, and then books in PostgreSQL.
With --control the seek gives the cursor's number without its root.
"""

from connectorskit import *

with Network() as net, Postgres() as db:
    net.create("lot")
    save(net, "old", 5, "lot")
    net.ok("pipe", "lot", "--cursor", "place", "--exec", "true")
    cursor = (net.home / "place").read_text().strip()
    new = list(save(net, "new", 1, "lot").values())
    place = cursor.rpartition(":")[0] if CONTROL else cursor
    code = net.text("pipe", "lot", "--group", "books", "--new", "--seek", place)[0]
    behind = lag(net, "books", "lot").get("lag")
    net.ok("pipe", "lot", "--group", "books", "--to", db.url)
    rows = db.data()
finish(code == 0 and rows != new, f"the seek exits {code}, the lag is then {behind}, and {len(rows)} bids are booked")
