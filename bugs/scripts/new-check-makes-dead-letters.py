"""A check that a migration has got wrong, and that no row meets, must make no dead letters of good orders.

With --control every row meets it.

Cause: a failed check is how a table turns down a bad order, so the worker asks for no further proof (journal/whose-fault.md).
"""

from connectorskit import *

with Network() as net, Postgres() as database:
    net.create("dead")
    lots(net, "lot")
    flags = ("--app", "house", "--group", "books", "--dead-letter", "dead", "--to", database.url)
    net.ok("pipe", *flags)
    database.sql(f"alter table keelway_entries add check ({CONTROL}) not valid")
    net.ok("write", "lot", "--lines", stdin="order 1\norder 2\norder 3\n")
    code = net.text("pipe", *flags)[0]
    letters = sum(line["kind"] == "data" for line in net.ok("read", "dead"))
finish(letters > 0, f"exit {code}, and {letters} of 3 good orders are dead letters")
