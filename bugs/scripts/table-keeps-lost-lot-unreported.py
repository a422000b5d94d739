"""A pipe must report a lot whose booked bids a recovery has lost.

After a backup, a lot is created and its five bids are booked in PostgreSQL. The network is restored and resumed.
The table still has the bids and the lot's place. With --control the lot is created before the backup.
"""

from connectorskit import *

with Network() as net, Postgres() as db:
    pipe = ("pipe", "--app", "house", "--group", "books", "--to", db.url)
    lots(net, "old", *["new"] * CONTROL)
    net.ok(*pipe)
    group = lag(net, "books")["group"]
    copy_folders(net, "copy")
    [lot] = lots(net, "new")
    save(net, "bid", 5, "new")
    net.ok(*pipe)
    restore(net, "copy", group)
    net.ok("ns", "resume", "house", "--app")
    code, _, said = net.text(*pipe)
    behind, rows = lag(net, "books")["behind"], db.data()
finish(lot not in said, f"with {len(rows)} lost bids in the table, the pipe exits {code} and {len(behind)} lots lag")
