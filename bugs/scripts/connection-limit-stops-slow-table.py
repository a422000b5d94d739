"""A pipe must book a backlog in a slow table, also if its role may have only one connection for each worker.

The table's trigger takes 4 ms a row, and 5,000 bids wait. The pipe follows, with its default settings, for 60 s.
With --control the role may have two connections. A build of 0.5.0 passes.
"""

from connectorskit import *

TRIGGER = """
    create function work() returns trigger as $$ begin perform pg_sleep(0.004); return new; end $$ language plpgsql;
    create trigger work before insert on keelway_entries for each row execute function work();"""

with Network() as net, Postgres() as db:
    db.sql(f"create role clerk login connection limit {1 + CONTROL}; grant all on schema public to clerk")
    pipe = ("pipe", "--app", "house", "--group", "books", "--to", db.url_of(user="clerk"))
    lots(net, "lot")
    net.ok(*pipe)
    db.sql(TRIGGER)
    saved = save(net, "bid", 5000, "lot")
    worker = start(net, *pipe, "--follow")
    wait(lambda: has_ended(worker) or len(db.data()) == len(saved), 60)
    rows, tries = len(db.data()), worker.said().count("no answer came")
finish(rows != len(saved), f"{rows} of {len(saved)} bids are booked, after {tries} tries that were given up")
