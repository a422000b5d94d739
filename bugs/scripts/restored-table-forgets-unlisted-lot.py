"""A restore of the database must not silently drop a lot whose listing was trimmed after the group had read it.

A dump is taken. A second lot is listed, its 5 bids are booked, and the catalog is trimmed. The dump is restored, and that lot
gets 5 more bids. The next run must book all 10, or fail. With --control the catalog is not trimmed.
"""

from connectorskit import *

with Network() as net, Postgres() as db:
    lots(net, "old")
    pipe = ("pipe", "--app", "house", "--group", "books", "--to", db.url)
    net.ok(*pipe)
    dump = db.dump()
    lots(net, "lot")
    saved = [*save(net, "early", 5, "lot").values()]
    net.ok(*pipe)
    db.data() == saved or setup_failed("the first bids are not booked")
    if not CONTROL:
        net.ok("ns", "trim", "house", "--below", net.ok("ns", "show", "house")[0]["last_seq"] + 1)
    db.restore(dump)
    saved += save(net, "late", 5, "lot").values()
    code, _, why = net.text(*pipe)
    rows, behind = db.data(), lag(net, "books").get("lag")
finish(
    code == 0 and rows != saved,
    f"the run exits {code} and says {why[:150]!r}; the table has {len(rows)} of {len(saved)} bids, and the lag is {behind}",
)
