"""PostgreSQL must get each entry of an app exactly once, also if another app lists one of its lots.

Two apps list one lot, and each has a lot of its own. Each app is piped to the same database, with the default table.
Both pipes must exit 0, and the table must hold each bid once. With --control only the first app lists that lot.
"""

from connectorskit import *

with Network() as net, Postgres() as db:
    lots(net, "clocks", "vase")
    lots(net, "coins", *["vase"] * (not CONTROL), app="featured")
    saved = sorted(bid for name in ("clocks", "vase", "coins") for bid in save(net, name, 3, name).values())
    runs = [
        net.text("pipe", "--app", app, "--group", "books", "--to", db.url) for app in ("house", "featured", "featured")
    ]
    codes, rows = [code for code, _, _ in runs], db.data()
finish(
    any(codes) or rows != saved,
    f"the pipes exit {codes}, with {len(rows)} of {len(saved)} bids booked: {runs[-1][2].partition(chr(10))[0]}",
)
